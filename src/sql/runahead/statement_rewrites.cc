#include "sql/runahead/statement_rewrites.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <utility>

#include "sql/tokenizer.h"

namespace wakedb {
namespace {

// Skips parentheses and their contents.
Token ReadOuterToken(Tokenizer& tokenizer) {
  for (int64_t depth = 0;;) {
    const Token token = tokenizer.ReadToken();
    depth += token == "(";
    if (depth == 0 || token.EndsStatement()) return token;
    depth -= token == ")";
  }
}

std::string InsertAfterToken(std::string_view sql, Token token, std::string_view text) {
  return std::string(sql).insert(token.text.end() - sql.begin(), text);
}

// Returns the token before `keyword`, or an empty one if the statement ends first.
Token SkipThroughKeyword(Tokenizer& tokenizer, std::string_view keyword) {
  for (Token previous;;) {
    const Token token = ReadOuterToken(tokenizer);
    if (token.EndsStatement()) return {};
    if (token == keyword) return previous;
    previous = token;
  }
}

// Skips IF EXISTS or IF NOT EXISTS, and returns whether one was there.
bool SkipExistenceClause(Tokenizer& tokenizer) {
  if (Tokenizer(tokenizer).ReadToken() != "IF") return false;
  SkipThroughKeyword(tokenizer, "EXISTS");
  return true;
}

std::string BuildIndexSourceScan(Tokenizer tokenizer) {
  const bool is_conditional = SkipExistenceClause(tokenizer);
  const std::string index_name(SkipThroughKeyword(tokenizer, "ON").GetUnquotedText());
  std::string scan = fmt::format("SELECT count(*) FROM {} NOT INDEXED", tokenizer.ReadToken().text);
  if (!is_conditional) return scan;
  return fmt::format(
      "SELECT ({}) WHERE '{}' COLLATE NOCASE NOT IN (SELECT name FROM sqlite_master)", scan,
      absl::StrReplaceAll(index_name, {{"'", "''"}}));
}

}  // namespace

std::string AddIgnoreClause(std::string_view sql) {
  Tokenizer tokenizer(sql);
  Token token = tokenizer.ReadFirstToken();
  while (!token.EndsStatement() && token != "INSERT" && token != "UPDATE" && token != "INTO")
    token = ReadOuterToken(tokenizer);
  if (token.EndsStatement() || token == "INTO" || tokenizer.ReadToken() == "OR")
    return std::string(sql);
  return InsertAfterToken(sql, token, " OR IGNORE ");
}

std::string UseLeftJoins(std::string_view sql) {
  std::string result;
  Tokenizer tokenizer(sql);
  const char* copied_end = sql.begin();
  Token previous = tokenizer.ReadFirstToken();
  for (Token token = previous; !token.EndsStatement();
       previous = std::exchange(token, tokenizer.ReadToken())) {
    if (token != "JOIN" || previous == "LEFT" || previous == "RIGHT" || previous == "FULL" ||
        previous == "OUTER")
      continue;
    const Token first = previous == "INNER" || previous == "CROSS" ? previous : token;
    result.append(copied_end, first.text.begin()).append("LEFT JOIN");
    copied_end = token.text.end();
  }
  return result.append(copied_end, sql.end());
}

std::string RaiseLimit(std::string_view sql) {
  Tokenizer tokenizer(sql);
  // The row count follows the keyword, or the comma of `LIMIT offset, count`.
  Token predecessor;
  for (Token token = tokenizer.ReadFirstToken(); !token.EndsStatement();
       token = ReadOuterToken(tokenizer)) {
    if (token == "LIMIT" || (token == "," && predecessor == "LIMIT")) predecessor = token;
  }
  return predecessor.text.empty() ? std::string(sql)
                                  : InsertAfterToken(sql, predecessor, " 1000000 + ");
}

std::string RewriteSchemaChange(std::string_view sql) {
  Tokenizer tokenizer(sql);
  const Token verb = tokenizer.ReadFirstToken();
  Token object = tokenizer.ReadToken();
  if (object == "UNIQUE" || object == "TEMP" || object == "TEMPORARY")
    object = tokenizer.ReadToken();
  if (verb == "CREATE" && object == "INDEX") return BuildIndexSourceScan(tokenizer);
  if (object != "TABLE") return "";
  const bool is_conditional = SkipExistenceClause(tokenizer);
  if (verb == "DROP") return fmt::format("DELETE FROM {}", tokenizer.GetRemaining());
  if (verb != "CREATE" || is_conditional || SkipThroughKeyword(tokenizer, "AS").text.empty())
    return "";
  return std::string(tokenizer.GetRemaining());
}

std::string_view FindSourceQuery(std::string_view insert_sql) {
  constexpr std::string_view kKeyword = "SELECT";
  Tokenizer tokenizer(insert_sql);
  tokenizer.ReadFirstToken();
  if (SkipThroughKeyword(tokenizer, kKeyword).text.empty()) return "";
  return insert_sql.substr(insert_sql.size() - tokenizer.GetRemaining().size() - kKeyword.size());
}

}  // namespace wakedb
