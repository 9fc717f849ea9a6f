#pragma once

// Changes to the text of a speculative statement that let it continue past synthetic data. Each
// returns `sql` unchanged where it does not apply.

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

}  // namespace wakedb
