#pragma once

#include "base/bytes.h"

struct sqlite3;

namespace wakedb {

// Executes the SQL of `source` on the empty `database`, with no access to other files. Fails if a
// statement fails, naming its line, if the dump ends inside a statement or transaction, or if it
// creates nothing.
Status LoadSqlDump(const ByteSource& source, sqlite3* database);

}  // namespace wakedb
