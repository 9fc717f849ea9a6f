#include "sql/alter_column_syntax.h"

#include "sql/qualified_name.h"
#include "sql/tokenizer.h"

namespace wakedb {
namespace {

// Returns the tokens before `terminator`: the first "," or ")" outside parentheses, or the end of
// the statement.
std::string_view ReadListItem(Tokenizer& tokenizer, Token& terminator) {
  Token token = tokenizer.ReadToken();
  const char* const begin = token.text.data();
  const char* end = begin;
  for (size_t depth = 0; !token.EndsStatement(); token = tokenizer.ReadToken()) {
    if (depth == 0 && (token == "," || token == ")")) break;
    if (token == "(") ++depth;
    if (token == ")") --depth;
    end = token.text.data() + token.text.size();
  }
  terminator = token;
  return {begin, end};
}

}  // namespace

std::optional<AlterColumnStatement> ParseAlterColumn(std::string_view sql) {
  Tokenizer tokenizer(sql);
  if (tokenizer.ReadFirstToken() != "ALTER" || tokenizer.ReadToken() != "TABLE")
    return std::nullopt;
  auto [schema, table, token] = ReadQualifiedName(tokenizer);
  AlterColumnStatement statement{.table = table.GetIdentifier()};
  if (!schema.text.empty()) statement.schema = schema.GetIdentifier();
  if (token != "ALTER" || tokenizer.ReadToken() != "COLUMN") return std::nullopt;
  statement.column = tokenizer.ReadToken().GetIdentifier();
  if (tokenizer.ReadToken() != "TO") return std::nullopt;
  statement.definition = ReadListItem(tokenizer, token);
  if (statement.definition.empty() || !token.EndsStatement()) return std::nullopt;
  return statement;
}

std::string_view FindColumnDefinition(std::string_view create_sql, size_t column_index) {
  Tokenizer tokenizer(create_sql);
  Token token = tokenizer.ReadToken();
  while (!token.EndsStatement() && token != "(") token = tokenizer.ReadToken();
  for (size_t index = 0; index < column_index; ++index) ReadListItem(tokenizer, token);
  return ReadListItem(tokenizer, token);
}

std::vector<std::string_view> ListCheckExpressions(std::string_view definition) {
  std::vector<std::string_view> expressions;
  Tokenizer tokenizer(definition);
  for (Token token = tokenizer.ReadToken(); !token.EndsStatement(); token = tokenizer.ReadToken()) {
    if (token != "CHECK") continue;
    const char* const start = tokenizer.ReadToken().text.data();
    for (int64_t depth = 1; depth > 0 && !token.EndsStatement();) {
      token = tokenizer.ReadToken();
      if (token == "(") ++depth;
      if (token == ")") --depth;
    }
    if (token == ")") expressions.emplace_back(start, token.text.data() + 1);
  }
  return expressions;
}

bool HasKeyword(std::string_view definition, std::string_view keyword) {
  Tokenizer tokenizer(definition);
  for (Token token = tokenizer.ReadToken(); !token.EndsStatement(); token = tokenizer.ReadToken()) {
    if (token == keyword) return true;
  }
  return false;
}

}  // namespace wakedb
