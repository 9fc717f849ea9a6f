#include "sql/transaction_control.h"

namespace wakedb {
namespace {

using Kind = TransactionControl::Kind;
using BeginMode = TransactionControl::BeginMode;

// Whether SQLite's grammar accepts `token` as a name.
bool IsValidName(Token token) {
  if (token.EndsStatement()) return false;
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

// Skips [TRANSACTION [name]] from `token` on. Returns the name, which SQLite ignores.
Token SkipTransactionClause(Token& token, Tokenizer& tokenizer) {
  if (token != "TRANSACTION") return {};
  token = tokenizer.ReadToken();
  return IsValidName(token) ? std::exchange(token, tokenizer.ReadToken()) : Token();
}

TransactionControl ParseBegin(Tokenizer& tokenizer) {
  constexpr std::pair<std::string_view, BeginMode> kModes[] = {
      {"DEFERRED", BeginMode::kDeferred},
      {"IMMEDIATE", BeginMode::kImmediate},
      {"EXCLUSIVE", BeginMode::kExclusive},
      {"CONCURRENT", BeginMode::kConcurrent},
      {"READONLY", BeginMode::kReadOnly}};
  TransactionControl begin{Kind::kBegin};
  Token token = tokenizer.ReadToken();
  for (const auto& [keyword, mode] : kModes) {
    if (token != keyword) continue;
    begin.begin_mode = mode;
    token = tokenizer.ReadToken();
    break;
  }
  const Token name = SkipTransactionClause(token, tokenizer);
  begin.is_well_formed = token.EndsStatement();
  if (begin.begin_mode == BeginMode::kConcurrent || begin.begin_mode == BeginMode::kReadOnly) {
    begin.is_well_formed &= name.text.empty();
    if (begin.is_well_formed)
      begin.substitute_sql = begin.begin_mode == BeginMode::kReadOnly ? "BEGIN" : "BEGIN IMMEDIATE";
  } else if (begin.begin_mode == BeginMode::kDeferred && name == "READONLY") {
    begin.begin_mode = BeginMode::kReadOnly;
  }
  return begin;
}

TransactionControl ParseSavepointName(Kind kind, Tokenizer& tokenizer) {
  Token name = tokenizer.ReadToken();
  if (kind != Kind::kSavepoint && name == "SAVEPOINT") name = tokenizer.ReadToken();
  return {.kind = kind,
          .is_well_formed = IsValidName(name) && tokenizer.ReadToken().EndsStatement(),
          .savepoint_name = name};
}

}  // namespace

TransactionControl ParseTransactionControl(std::string_view sql) {
  Tokenizer tokenizer(sql);
  const Token keyword = tokenizer.ReadFirstToken();
  if (keyword == "BEGIN") return ParseBegin(tokenizer);
  if (keyword == "SAVEPOINT") return ParseSavepointName(Kind::kSavepoint, tokenizer);
  if (keyword == "RELEASE") return ParseSavepointName(Kind::kRelease, tokenizer);
  const bool is_rollback = keyword == "ROLLBACK";
  if (!is_rollback && keyword != "COMMIT" && keyword != "END") return {};
  Token token = tokenizer.ReadToken();
  SkipTransactionClause(token, tokenizer);
  if (is_rollback && token == "TO") return ParseSavepointName(Kind::kRollbackTo, tokenizer);
  return {is_rollback ? Kind::kRollback : Kind::kCommit, token.EndsStatement()};
}

bool BeginsTransaction(std::string_view sql) {
  const Kind kind = ParseTransactionControl(sql).kind;
  return kind == Kind::kBegin || kind == Kind::kSavepoint;
}

}  // namespace wakedb
