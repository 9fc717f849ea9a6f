#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/bytes.h"
#include "runtime/memory_budget.h"
#include "server/hrana/request.h"

namespace wakedb {

// The SQL texts of one HTTP stream or WebSocket connection. Copies share the texts.
class SqlStore {
 public:
  static constexpr size_t kMaxTextCount = 1024;
  static constexpr size_t kMaxBytes = 8 * kMiB;
  // Limit on the text that the references of one pipeline expand to.
  static constexpr size_t kMaxExpandedBytes = 64 * kMiB;

  SqlStore() = default;
  // While the store is within `max_deferring_bytes`, a text that Resource::kStoredSql refuses is
  // charged to kDeferredSql. Statements that refer to it fail until kStoredSql accepts it.
  explicit SqlStore(size_t max_deferring_bytes) : max_deferring_bytes_(max_deferring_bytes) {}

  // Applies the pipeline's store_sql and close_sql requests in order, and copies the text into each
  // step that refers to one. Returns the number of bytes copied. The texts are charged to
  // `database_name`, which is empty for a store that ends with the request.
  // `reservation` first grows as for a request that contains the copies. An error copies nothing.
  Result<size_t> ResolveSqlTexts(Pipeline& pipeline, std::string_view database_name,
                                 MemoryReservation& reservation);
  bool IsEmpty() const { return texts_.empty(); }

 private:
  Status AddText(int32_t sql_id, const std::string& sql, std::string_view database_name);

  absl::flat_hash_map<int32_t, SharedBytes> texts_;
  size_t byte_count_ = 0;
  size_t max_deferring_bytes_ = 0;
  // The texts that are charged to Resource::kDeferredSql.
  absl::flat_hash_set<int32_t> deferred_ids_;
};

}  // namespace wakedb
