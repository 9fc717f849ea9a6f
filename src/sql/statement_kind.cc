#include "sql/statement_kind.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>

#include "sql/pragmas.h"

namespace wakedb {
namespace {

using enum StatementKind;

struct Token {
  // `keyword` is in upper case.
  bool operator==(std::string_view keyword) const {
    return std::ranges::equal(text, keyword, {}, absl::ascii_toupper);
  }

  bool EndsStatement() const { return text.empty() || text == ";"; }

  std::string_view GetUnquotedText() const {
    const bool is_quoted = text.size() >= 2 && std::string_view("'\"`[").contains(text[0]);
    return is_quoted ? text.substr(1, text.size() - 2) : text;
  }

  // Empty at the end of the input.
  std::string_view text;
};

// Splits SQL into words, quoted strings and single characters.
class Tokenizer {
 public:
  explicit Tokenizer(std::string_view sql) : remaining_(sql) {}

  Token ReadToken() {
    SkipSpacesAndComments();
    if (remaining_.empty()) return {};
    const char first = remaining_[0];
    if (first == '[') return {ConsumeThrough("]", 1)};
    if (first == '\'' || first == '"' || first == '`') return {ConsumeThrough({&first, 1}, 1)};
    const size_t word_size =
        std::ranges::find_if_not(remaining_, IsWordCharacter) - remaining_.begin();
    return {ConsumeBytes(std::max<size_t>(word_size, 1))};
  }

  Token ReadFirstToken() {
    Token token = ReadToken();
    while (token == ";") token = ReadToken();
    return token;
  }

  std::string_view GetRemaining() const { return remaining_; }

 private:
  static bool IsWordCharacter(unsigned char character) {
    return absl::ascii_isalnum(character) || character == '_' || character == '$' ||
           character >= 0x80;
  }

  void SkipSpacesAndComments() {
    constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
    while (!remaining_.empty()) {
      if (absl::ascii_isspace(remaining_[0])) {
        ConsumeBytes(1);
      } else if (remaining_.starts_with("--")) {
        ConsumeThrough("\n", 2);
      } else if (remaining_.starts_with("/*")) {
        ConsumeThrough("*/", 2);
      } else if (remaining_.starts_with(kByteOrderMark)) {
        ConsumeBytes(kByteOrderMark.size());
      } else {
        return;
      }
    }
  }

  std::string_view ConsumeBytes(size_t size) {
    const std::string_view bytes = remaining_.substr(0, size);
    remaining_.remove_prefix(bytes.size());
    return bytes;
  }

  std::string_view ConsumeThrough(std::string_view terminator, size_t start_index) {
    const size_t index = std::min(remaining_.find(terminator, start_index), remaining_.size());
    return ConsumeBytes(index + terminator.size());
  }

  std::string_view remaining_;
};

StatementKind ClassifyDataKeyword(Token token) {
  if (token == "SELECT" || token == "VALUES") return kQuery;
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
      if (const StatementKind kind = ClassifyDataKeyword(token); kind != kUnknown) return kind;
    }
    if (token == "(") ++depth;
    if (token == ")") --depth;
    previous = token;
  }
  return kUnknown;
}

StatementKind ClassifyBegin(Tokenizer& tokenizer) {
  Token token = tokenizer.ReadToken();
  if (token == "IMMEDIATE" || token == "EXCLUSIVE") return kBeginWrite;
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
  Token name = tokenizer.ReadToken();
  Token next = tokenizer.ReadToken();
  if (next == ".") {
    name = tokenizer.ReadToken();
    next = tokenizer.ReadToken();
  }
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

}  // namespace

StatementKind ClassifyStatement(std::string_view sql) {
  Tokenizer tokenizer(sql);
  const Token token = tokenizer.ReadFirstToken();
  if (token.EndsStatement()) return kEmpty;
  if (const StatementKind kind = ClassifyDataKeyword(token); kind != kUnknown) return kind;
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

std::optional<uint64_t> FindRowLimit(std::string_view sql) {
  constexpr uint32_t kDefaultRowCount = 20;
  Tokenizer tokenizer(sql);
  const auto read_operand = [&] {
    const std::string_view text = tokenizer.ReadToken().GetUnquotedText();
    uint32_t row_count = kDefaultRowCount;
    std::from_chars(text.begin(), text.end(), row_count);
    return row_count;
  };
  std::optional<uint64_t> row_limit;
  for (Token token = tokenizer.ReadFirstToken(); !token.EndsStatement();
       token = tokenizer.ReadToken()) {
    if (token == "LIMIT") row_limit = std::max<uint64_t>(row_limit.value_or(0), read_operand());
    if (token == "OFFSET" && row_limit) *row_limit += read_operand();
    if (token == "EXISTS" && !row_limit) row_limit = kDefaultRowCount;
  }
  return row_limit;
}

std::string AddIgnoreClauseToUpdate(std::string_view sql) {
  Tokenizer tokenizer(sql);
  if (tokenizer.ReadFirstToken() != "UPDATE") return std::string(sql);
  const std::string_view remaining = tokenizer.GetRemaining();
  if (tokenizer.ReadToken() == "OR") return std::string(sql);
  return std::string("UPDATE OR IGNORE ").append(remaining);
}

bool IsLibsqlBeginReadOnly(std::string_view sql) {
  Tokenizer tokenizer(sql);
  if (tokenizer.ReadFirstToken() != "BEGIN" || tokenizer.ReadToken() != "READONLY") return false;
  return EndsAfterTransactionKeyword(tokenizer);
}

std::string_view SkipStatement(std::string_view sql) {
  Tokenizer tokenizer(sql);
  Token token = tokenizer.ReadFirstToken();
  while (!token.EndsStatement()) token = tokenizer.ReadToken();
  return tokenizer.GetRemaining();
}

}  // namespace wakedb
