#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/bytes.h"
#include "server/hrana/request.h"

namespace wakedb {

// The SQL texts of one HTTP stream or WebSocket connection. Copies share the texts.
class SqlStore {
 public:
  static constexpr size_t kMaxTextCount = 1024;
  static constexpr size_t kMaxBytes = 8 * kMiB;
  // Limit on the text that the references of one pipeline expand to.
  static constexpr size_t kMaxExpandedBytes = 64 * kMiB;

  // Applies the pipeline's store_sql and close_sql requests in order, and copies the text into each
  // step that refers to one. Returns the number of bytes copied. The texts are charged to
  // `database_name`, which is empty for a store that ends with the request.
  Result<size_t> ResolveSqlTexts(Pipeline& pipeline, std::string_view database_name);
  bool IsEmpty() const { return texts_.empty(); }

 private:
  Status AddText(int32_t sql_id, std::string sql, std::string_view database_name);

  absl::flat_hash_map<int32_t, SharedBytes> texts_;
  size_t byte_count_ = 0;
  // A text was refused with kOverloaded. Recording each such id would need unbounded memory.
  bool has_refused_text_ = false;
};

}  // namespace wakedb
