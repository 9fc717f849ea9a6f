#pragma once

#include <optional>
#include <string>

#include "base/serialization.h"
#include "storage/database_cache_policy.h"
#include "storage/database_policy.h"
#include "storage/transaction_mode.h"

namespace wakedb {

// An absent field keeps its value. For a new database it selects the default: the region of the
// fork's source, or else of the node that received the request.
struct DatabaseSettings {
  std::optional<std::string> primary_region;
  std::optional<uint64_t> max_size_bytes;
  std::optional<DatabaseCachePolicy> cache_policy;
  std::optional<TransactionMode> transaction_mode;
  // The fields of DatabasePolicy.
  std::optional<std::vector<std::string>> allowed_regions;
  std::optional<std::optional<Duration>> idle_timeout;
  std::optional<std::optional<Duration>> retention_period;
  std::optional<bool> has_delete_protection;
  std::optional<std::optional<WallTime>> expiry_time;
  std::optional<bool> is_read_only;
  std::optional<std::optional<uint64_t>> max_requests_per_second;
  std::optional<Labels> labels;
  std::optional<bool> allows_backup;

  bool operator==(const DatabaseSettings&) const = default;
  WAKEDB_FIELDS(primary_region, max_size_bytes)
  WAKEDB_FIELDS_V4(cache_policy, transaction_mode, allowed_regions, idle_timeout, retention_period,
                   has_delete_protection, expiry_time, is_read_only, max_requests_per_second,
                   labels, allows_backup)
};

// Selects the databases that match each field that is not empty.
struct DatabaseSelector {
  std::string prefix;
  // The primary region.
  std::string region;
  // A database must have all of them.
  Labels labels;

  bool Matches(std::string_view name, std::string_view primary_region,
               const Labels& database_labels) const {
    return name.starts_with(prefix) && (region.empty() || region == primary_region) &&
           std::ranges::includes(database_labels, labels);
  }

  bool operator==(const DatabaseSelector&) const = default;
  WAKEDB_FIELDS(prefix, region, labels)
};

}  // namespace wakedb
