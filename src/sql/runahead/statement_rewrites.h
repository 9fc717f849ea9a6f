#pragma once

// Changes to the text of a speculative statement that let it run, or continue past synthetic data.
// Unless stated otherwise, each returns `sql` unchanged where it does not apply.

#include <string>
#include <string_view>

namespace wakedb {

// Adds OR IGNORE to an INSERT or UPDATE without a conflict clause, because a synthetic NULL would
// violate NOT NULL. The clause also applies to the statement's triggers.
std::string AddIgnoreClause(std::string_view sql);

// Turns inner joins into left joins. A key is never found in a synthetic index leaf, so an inner
// join would not reach the tables after it.
std::string UseLeftJoins(std::string_view sql);

// Raises the outermost LIMIT, which synthetic rows exhaust if they satisfy a filter that the real
// ones fail, such as `deleted_at IS NULL`.
std::string RaiseLimit(std::string_view sql);

// Returns a query or row change that reads the same pages as CREATE INDEX, CREATE TABLE ... AS or
// DROP TABLE. Returns an empty string for any other statement.
std::string RewriteSchemaChange(std::string_view sql);

// Returns the query of INSERT ... SELECT, or else an empty string.
std::string_view FindSourceQuery(std::string_view insert_sql);

}  // namespace wakedb
