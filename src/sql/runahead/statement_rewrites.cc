#include "sql/runahead/statement_rewrites.h"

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

}  // namespace wakedb
