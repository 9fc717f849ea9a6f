#include "sql/statement_kind.h"

#include "sql/pragmas.h"
#include "sql/qualified_name.h"
#include "sql/tokenizer.h"

namespace wakedb {
namespace {

using enum StatementKind;

// Whether `tokenizer` is at the start of the column list of a common table expression.
bool StartsColumnList(Tokenizer tokenizer) {
  Token token = tokenizer.ReadToken();
  while (!token.EndsStatement() && token != "(" && token != ")") token = tokenizer.ReadToken();
  if (token != ")" || tokenizer.ReadToken() != "AS") return false;
  token = tokenizer.ReadToken();
  if (token == "NOT") token = tokenizer.ReadToken();
  if (token == "MATERIALIZED") token = tokenizer.ReadToken();
  return token == "(";
}

// Whether the rest of the statement uses FTS3's optimize() or pragma_optimize, which write.
bool CallsOptimize(std::string_view sql) {
  // Most queries need no tokenizing. The first test ends at the next statement of a script.
  if (!sql.contains(';') && !sql.contains('z') && !sql.contains('Z')) return false;
  Tokenizer tokenizer(sql);
  bool expects_table = false;
  bool is_function_name = false;
  for (Token token = tokenizer.ReadToken(); !token.EndsStatement(); token = tokenizer.ReadToken()) {
    const Token name{token.GetUnquotedText()};
    if ((is_function_name && token == "(" && !StartsColumnList(tokenizer)) ||
        (expects_table && name == "PRAGMA_OPTIMIZE"))
      return true;
    is_function_name = !expects_table && name == "OPTIMIZE";
    expects_table = token == "FROM" || token == "JOIN";
  }
  return false;
}

// `remaining_sql` follows `token`.
StatementKind ClassifyDataKeyword(Token token, std::string_view remaining_sql) {
  if (token == "SELECT" || token == "VALUES")
    return CallsOptimize(remaining_sql) ? kOtherWrite : kQuery;
  if (token == "INSERT" || token == "REPLACE") return kInsert;
  if (token == "UPDATE" || token == "DELETE") return kUpdateOrDelete;
  return kUnknown;
}

// The main keyword follows the closing parenthesis of the last common table expression.
StatementKind ClassifyWith(Tokenizer& tokenizer) {
  int64_t depth = 0;
  Token previous;
  for (Token token = tokenizer.ReadToken(); !token.EndsStatement(); token = tokenizer.ReadToken()) {
    if (depth == 0 && previous == ")") {
      if (const StatementKind kind = ClassifyDataKeyword(token, tokenizer.GetRemaining());
          kind != kUnknown)
        return kind;
    }
    if (token == "(") ++depth;
    if (token == ")") --depth;
    previous = token;
  }
  return kUnknown;
}

StatementKind ClassifyTransactionControl(const TransactionControl& control) {
  using enum TransactionControl::BeginMode;
  if (control.kind != TransactionControl::Kind::kBegin)
    return control.IsCommitOrRollback() ? kEndTransaction : kOtherTransactionControl;
  if (control.begin_mode == kReadOnly) return kBeginReadOnly;
  return control.begin_mode == kDeferred ? kBeginDeferred : kBeginWrite;
}

StatementKind ClassifyPragma(Tokenizer& tokenizer) {
  const auto [schema, name, next] = ReadQualifiedName(tokenizer);
  const PragmaRule* rule = FindPragmaRule(name.GetUnquotedText());
  if (rule == nullptr) return kUnknown;
  const bool has_argument = !next.EndsStatement();
  if (rule->WritesDatabase(has_argument)) return kOtherWrite;
  return rule->policy == PragmaPolicy::kSession && has_argument ? kSessionPragmaAssignment
                                                                : kReadPragma;
}

StatementKind ClassifyVacuum(Tokenizer& tokenizer) {
  for (Token token = tokenizer.ReadToken(); !token.EndsStatement(); token = tokenizer.ReadToken()) {
    if (token == "INTO") return kUnknown;
  }
  return kVacuum;
}

// `tokenizer` is positioned after `token`, the first of its statement.
bool HasTriggerBody(Token token, Tokenizer tokenizer) {
  for (const std::string_view keyword : {"EXPLAIN", "QUERY", "PLAN"}) {
    if (token == keyword) token = tokenizer.ReadToken();
  }
  if (token != "CREATE") return false;
  token = tokenizer.ReadToken();
  if (token == "TEMP" || token == "TEMPORARY") token = tokenizer.ReadToken();
  return token == "TRIGGER";
}

}  // namespace

StatementKind ClassifyStatement(std::string_view sql) {
  Tokenizer tokenizer(sql);
  const Token token = tokenizer.ReadFirstToken();
  if (token.EndsStatement()) return kEmpty;
  if (const StatementKind kind = ClassifyDataKeyword(token, tokenizer.GetRemaining());
      kind != kUnknown)
    return kind;
  if (token == "WITH") return ClassifyWith(tokenizer);
  if (const TransactionControl control = ParseTransactionControl(sql);
      control.kind != TransactionControl::Kind::kNone)
    return ClassifyTransactionControl(control);
  if (token == "PRAGMA") return ClassifyPragma(tokenizer);
  if (token == "EXPLAIN") return kExplain;
  if (token == "VACUUM") return ClassifyVacuum(tokenizer);
  for (const std::string_view keyword : {"CREATE", "DROP", "ALTER", "ANALYZE", "REINDEX"}) {
    if (token == keyword) return kOtherWrite;
  }
  return kUnknown;
}

std::string_view SkipStatement(std::string_view sql) {
  Tokenizer tokenizer(sql);
  Token token = tokenizer.ReadFirstToken();
  if (HasTriggerBody(token, tokenizer)) {
    // The END of a CASE expression never follows a semicolon.
    for (Token previous; !token.text.empty() && (previous != ";" || token != "END");)
      previous = std::exchange(token, tokenizer.ReadToken());
  }
  while (!token.EndsStatement()) token = tokenizer.ReadToken();
  return tokenizer.GetRemaining();
}

}  // namespace wakedb
