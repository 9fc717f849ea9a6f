#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace wakedb {

// libSQL's ALTER TABLE [schema.]table ALTER COLUMN column TO definition. The views point into the
// parsed text.
struct AlterColumnStatement {
  std::optional<std::string> schema;
  std::string table;
  std::string column;
  // It starts with the column's new name.
  std::string_view definition;
};

// Returns nothing unless the first statement of `sql` has that form.
std::optional<AlterColumnStatement> ParseAlterColumn(std::string_view sql);

// Returns the part of a CREATE TABLE statement that defines the column at `column_index`.
std::string_view FindColumnDefinition(std::string_view create_sql, size_t column_index);

// Returns the expression of each CHECK constraint of a column, with its parentheses.
std::vector<std::string_view> ListCheckExpressions(std::string_view definition);

// Whether `definition` has `keyword`, which is in upper case, as a token.
bool HasKeyword(std::string_view definition, std::string_view keyword);

}  // namespace wakedb
