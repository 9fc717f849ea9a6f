#include "cli/client/statement_batch.h"

#include "base/bytes.h"
#include "sql/statement_kind.h"
#include "sql/tokenizer.h"

namespace wakedb {
namespace {

constexpr size_t kMaxStatementCount = 5000;
constexpr size_t kMaxSqlBytes = 1 * kMiB;
// No result is printed before the last one has arrived.
constexpr size_t kMaxQueryCount = 100;

bool HasReturningClause(std::string_view sql) {
  Tokenizer tokenizer(sql);
  for (Token token = tokenizer.ReadFirstToken(); !token.EndsStatement();
       token = tokenizer.ReadToken()) {
    if (token == "RETURNING") return true;
  }
  return false;
}

}  // namespace

StatementBatch::Role StatementBatch::GetRole(std::string_view sql) {
  // A malformed hint fails its whole request, and a valid one applies to all of it.
  if (sql.contains("/*+") || !ValidateSqlText(sql)) return Role::kAlone;
  const StatementKind kind = ClassifyStatement(sql);
  if (kind == StatementKind::kQuery) return Role::kQuery;
  const Token keyword = Tokenizer(sql).ReadFirstToken();
  const bool has_no_rows = IsBegin(kind) || kind == StatementKind::kEndTransaction ||
                           (IsRowChange(kind) && !HasReturningClause(sql)) || keyword == "CREATE" ||
                           keyword == "DROP" || keyword == "ALTER";
  return has_no_rows ? Role::kWithoutRows : Role::kAlone;
}

bool StatementBatch::TryAddStatement(const ScriptStatement& statement) {
  const Role role = GetRole(statement.sql);
  // No write follows a query, because printing its result can fail.
  const bool fits = role != Role::kAlone && role >= last_role_ &&
                    statements_.size() < kMaxStatementCount && query_count_ < kMaxQueryCount &&
                    sql_bytes_ + statement.sql.size() <= kMaxSqlBytes;
  if (!fits && !statements_.empty()) return false;
  statements_.push_back(statement);
  last_role_ = role;
  sql_bytes_ += statement.sql.size();
  if (role == Role::kQuery) ++query_count_;
  return true;
}

}  // namespace wakedb
