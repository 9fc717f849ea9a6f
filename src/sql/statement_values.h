#pragma once

// Moves values into and out of a prepared statement.

#include "sql/program.h"
#include "sql/result_writer.h"
#include "sql/sqlite_api.h"

namespace wakedb {

// Binds without copying, so `step` must stay valid until the bindings are cleared. A named argument
// takes precedence over a positional one, and its name may omit the prefix character.
SqlStatus BindArguments(sqlite3_stmt* statement, const Step& step);

SqlStatus WriteColumns(sqlite3_stmt* statement, ResultWriter& writer);
SqlStatus WriteCurrentRow(sqlite3_stmt* statement, ResultWriter& writer);

StatementDescription DescribeStatement(sqlite3_stmt* statement);

}  // namespace wakedb
