#pragma once

#include <optional>
#include <string>

#include "base/serialization.h"
#include "storage/database_cache_policy.h"
#include "storage/transaction_mode.h"

namespace wakedb {

// An absent field keeps its value. For a new database it selects the default: the region of the
// fork's source, or else of the node that received the request.
struct DatabaseSettings {
  std::optional<std::string> primary_region;
  std::optional<uint64_t> max_size_bytes;
  std::optional<DatabaseCachePolicy> cache_policy;
  std::optional<TransactionMode> transaction_mode;

  bool operator==(const DatabaseSettings&) const = default;
  WAKEDB_FIELDS(primary_region, max_size_bytes)
  WAKEDB_FIELDS_V4(cache_policy, transaction_mode)
};

}  // namespace wakedb
