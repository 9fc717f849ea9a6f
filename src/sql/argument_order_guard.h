#pragma once

#include "sql/program.h"
#include "sql/sqlite_api.h"

namespace wakedb {

// execute() of @tursodatabase/serverless/compat sends an object of named arguments by position, in
// the order of its keys. Fails if `program` is such a request, and that order decides which named
// parameter of `statement` gets which value (journal/bugs/client-141-*.md).
SqlStatus CheckArgumentOrderIsKnown(const CompiledStatement& statement, const Program& program);

}  // namespace wakedb
