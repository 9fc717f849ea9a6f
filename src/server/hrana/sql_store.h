#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>

#include "base/bytes.h"
#include "server/hrana/request.h"

namespace wakedb {

// Bounds the bytes of SQL text that a node keeps between requests. Thread-safe.
class StoredSqlBudget {
 public:
  explicit StoredSqlBudget(size_t max_bytes) : max_bytes_(max_bytes) {}

  // The text counts against the budget, which must outlive it, until it is destroyed.
  Result<SharedBytes> AllocateText(std::string sql);

 private:
  const size_t max_bytes_;
  std::atomic<size_t> used_bytes_ = 0;
};

// The SQL texts of one HTTP stream or WebSocket connection. Copies share the texts.
class SqlStore {
 public:
  static constexpr size_t kMaxTextCount = 1024;
  static constexpr size_t kMaxBytes = 8 * kMiB;
  // Limit on the text that the references of one pipeline expand to.
  static constexpr size_t kMaxExpandedBytes = 64 * kMiB;

  // Applies the pipeline's store_sql and close_sql requests in order, and copies the text into each
  // step that refers to one. Returns the number of bytes copied. `budget` is null for a store that
  // ends with the request.
  Result<size_t> ResolveSqlTexts(Pipeline& pipeline, StoredSqlBudget* budget);
  bool IsEmpty() const { return texts_.empty(); }

 private:
  Status AddText(int32_t sql_id, std::string sql, StoredSqlBudget* budget);

  absl::flat_hash_map<int32_t, SharedBytes> texts_;
  size_t byte_count_ = 0;
};

}  // namespace wakedb
