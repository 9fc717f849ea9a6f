#pragma once

#include <utility>

#include "sql/script/statement_splitter.h"

namespace wakedb {

// Consecutive statements of a script that have the same effects, results and first error in one
// request as in one request each. See journal/shell-batches.md.
class StatementBatch {
 public:
  // An empty batch accepts any statement.
  bool TryAddStatement(const ScriptStatement& statement);
  std::vector<ScriptStatement> TakeStatements() { return std::exchange(*this, {}).statements_; }

 private:
  // A batch has them in this order.
  enum class Role : uint8_t { kWithoutRows, kQuery, kAlone };

  static Role GetRole(std::string_view sql);

  std::vector<ScriptStatement> statements_;
  Role last_role_ = Role::kWithoutRows;
  size_t sql_bytes_ = 0;
  size_t query_count_ = 0;
};

}  // namespace wakedb
