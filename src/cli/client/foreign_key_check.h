#pragma once

// The check at the end of a migration that has run without foreign key enforcement.

#include "cli/client/migration_writes.h"
#include "cli/client/sql_session.h"

namespace wakedb {

// Call it at the start of the migration's transaction. The result knows the existing triggers.
Result<MigrationWrites> StartMigrationWrites(SqlSession& session);

// Fails if a parent key is missing or not unique, or if a table that `writes` can affect has a row
// without its parent row.
Status CheckForeignKeys(SqlSession& session, const MigrationWrites& writes);

}  // namespace wakedb
