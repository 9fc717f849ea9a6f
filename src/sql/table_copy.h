#pragma once

#include <vector>

#include "sql/tokenizer.h"

namespace wakedb {

// If `sql` starts with `INSERT INTO name (a, b) SELECT a, b FROM`, in which both lists have the
// same tokens, returns the names in the second list. Otherwise the result is empty.
inline std::vector<std::string_view> FindCopiedColumns(std::string_view sql) {
  constexpr size_t kMaxColumnCount = 2000;  // SQLITE_MAX_COLUMN
  Tokenizer tokenizer(sql);
  if (tokenizer.ReadFirstToken() != "INSERT" || tokenizer.ReadToken() != "INTO") return {};
  tokenizer.ReadToken();
  if (tokenizer.ReadToken() != "(") return {};
  std::vector<std::string_view> columns;
  Token separator;
  do {
    columns.push_back(tokenizer.ReadToken().text);
    separator = tokenizer.ReadToken();
  } while (separator == "," && columns.size() < kMaxColumnCount);
  if (separator != ")" || tokenizer.ReadToken() != "SELECT") return {};
  for (std::string_view& column : columns) {
    const std::string_view source = tokenizer.ReadToken().text;
    if (source != column || tokenizer.ReadToken() != (&column == &columns.back() ? "FROM" : ","))
      return {};
    column = source;
  }
  return columns;
}

}  // namespace wakedb
