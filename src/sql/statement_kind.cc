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

StatementKind ClassifyBegin(Tokenizer& tokenizer) {
  Token token = tokenizer.ReadToken();
  if (token == "IMMEDIATE" || token == "EXCLUSIVE" || token == "CONCURRENT") return kBeginWrite;
  if (token == "READONLY") return kBeginReadOnly;
  if (token == "DEFERRED") token = tokenizer.ReadToken();
  // SQLite parses READONLY as a transaction name, which it ignores.
  return token == "TRANSACTION" && tokenizer.ReadToken() == "READONLY" ? kBeginReadOnly
                                                                       : kBeginDeferred;
}

// The keyword TRANSACTION is optional.
bool EndsAfterTransactionKeyword(Tokenizer& tokenizer) {
  Token token = tokenizer.ReadToken();
  if (token == "TRANSACTION") token = tokenizer.ReadToken();
  return token.EndsStatement();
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
  if (token == "BEGIN") return ClassifyBegin(tokenizer);
  if (token == "COMMIT" || token == "END" || token == "ROLLBACK") {
    return EndsAfterTransactionKeyword(tokenizer) ? kEndTransaction : kOtherTransactionControl;
  }
  if (token == "SAVEPOINT" || token == "RELEASE") return kOtherTransactionControl;
  if (token == "PRAGMA") return ClassifyPragma(tokenizer);
  if (token == "EXPLAIN") return kExplain;
  if (token == "VACUUM") return ClassifyVacuum(tokenizer);
  for (const std::string_view keyword : {"CREATE", "DROP", "ALTER", "ANALYZE", "REINDEX"}) {
    if (token == keyword) return kOtherWrite;
  }
  return kUnknown;
}

bool BeginsTransaction(std::string_view sql) {
  const Token keyword = Tokenizer(sql).ReadFirstToken();
  return keyword == "BEGIN" || keyword == "SAVEPOINT";
}

bool IsValidName(Token token) {
  const unsigned char first = token.text.front();
  if (first == '[') return token.text.ends_with(']');
  if (first == '\'' || first == '"' || first == '`')
    return std::ranges::count(token.text, token.text.front()) % 2 == 0;
  if (!absl::ascii_isalpha(first) && first != '_' && first < 0x80) return false;
  Tokenizer reserved_words(
      "ADD ALL ALTER AND AS AUTOINCREMENT BETWEEN CASE CHECK COLLATE COMMIT CONSTRAINT CREATE "
      "DEFAULT DEFERRABLE DELETE DISTINCT DROP ELSE ESCAPE EXCEPT EXISTS FOREIGN FROM GROUP HAVING "
      "IN INDEX INSERT INTERSECT INTO IS ISNULL JOIN LIMIT NOT NOTHING NOTNULL NULL ON OR ORDER "
      "PRIMARY REFERENCES RETURNING SELECT SET TABLE THEN TO TRANSACTION UNION UNIQUE UPDATE USING "
      "VALUES WHEN WHERE");
  while (!reserved_words.GetRemaining().empty()) {
    if (token == reserved_words.ReadToken().text) return false;
  }
  return true;
}

bool IsCommitOrRollback(std::string_view sql) {
  Tokenizer tokenizer(sql);
  Token token = tokenizer.ReadFirstToken();
  if (token != "COMMIT" && token != "END" && token != "ROLLBACK") return false;
  token = tokenizer.ReadToken();
  if (token != "TRANSACTION") return token.EndsStatement();
  token = tokenizer.ReadToken();
  return token.EndsStatement() || (IsValidName(token) && tokenizer.ReadToken().EndsStatement());
}

const char* FindBeginSubstitute(std::string_view sql) {
  Tokenizer tokenizer(sql);
  if (tokenizer.ReadFirstToken() != "BEGIN") return nullptr;
  const Token mode = tokenizer.ReadToken();
  if (!EndsAfterTransactionKeyword(tokenizer)) return nullptr;
  if (mode == "CONCURRENT") return "BEGIN IMMEDIATE";
  return mode == "READONLY" ? "BEGIN" : nullptr;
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
