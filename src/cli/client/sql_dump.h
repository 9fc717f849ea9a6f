#pragma once

#include <cstdio>

#include "base/bytes.h"

namespace wakedb {

// Executes the SQL of `source` on the empty `database_file`, with no access to other files. Fails
// if a statement fails, naming its line, if the dump ends inside a statement or transaction, if it
// creates nothing, or if a full-text index refers to rowids that it omits.
Status LoadSqlDump(const ByteSource& source, FILE* database_file);

}  // namespace wakedb
