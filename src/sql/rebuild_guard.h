#pragma once

#include "sql/drop_table_guard.h"

namespace wakedb {

// With the dialect sqlite, `drizzle-kit push` copies a table into `__new_NAME` and drops it on
// another stream, without a transaction. For a DROP TABLE in autocommit mode whose session has
// changed no row: fails if that copy exists and has other rows (journal/schema-migrations.md).
SqlStatus CheckRebuildCopyIsCurrent(Instance& instance, const DroppedTable& table);

}  // namespace wakedb
