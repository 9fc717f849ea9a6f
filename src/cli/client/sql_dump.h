#pragma once

#include <cstdio>

#include "base/bytes.h"

namespace wakedb {

struct DumpOptions {
  // Omits the checks for copies of the rowids that the dump renumbers.
  bool accepts_new_rowids = false;
};

// Executes the SQL of `source` on the empty `database_file`, with no access to other files. Fails
// if a statement fails, naming its line, if the dump ends inside a statement or transaction, if it
// creates nothing, or if it has copies of rowids that it omits. Prints a warning to stderr if its
// last statement inserts rows outside a transaction.
Status LoadSqlDump(const ByteSource& source, FILE* database_file, const DumpOptions& options);

}  // namespace wakedb
