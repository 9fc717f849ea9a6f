#pragma once

// @tursodatabase/serverless sends some objects of named arguments by position. See
// journal/bugs/client-141-*.md and client-506-*.md.

#include "sql/program.h"
#include "sql/sqlite_api.h"

namespace wakedb {

inline constexpr std::string_view kMisnumberedParameterMessage =
    "SQLite numbers a parameter such as $2 by its first occurrence, and @tursodatabase/serverless "
    "omits the names of its arguments. Use ? parameters with an array, such as ?2";

// That driver appends such a step to each cursor. It shows whether a transaction is open.
bool IsAutocommitProbe(const Step& step);
bool IsServerlessCursor(const Program& program);

// Whether the positional arguments of `step` differ from each other, and its SQL has a named
// parameter such as $2 whose number is not its index.
bool HasMisnumberedParameter(const Step& step);

// Fails if `program` is a cursor of that driver, and the order of an object's keys or their numbers
// decide which named parameter of `statement` gets which value.
SqlStatus CheckArgumentOrderIsKnown(const CompiledStatement& statement, const Program& program);

}  // namespace wakedb
