#pragma once

#include "database/api/job.h"
#include "database/api/session.h"

namespace wakedb {

// Refuses an empty migration, and a statement that would begin or end a transaction.
Status ValidateMigration(const Migration& migration);

// Runs the migration in one transaction with the insertion of its name into the table
// wakedb_migrations, and succeeds without effect if that has the name. So a call can be repeated
// after any outcome. `session` must be new. Fails with kNotFound if it is not of `database_id`.
Status ApplyMigration(Session& session, const std::string& database_name, DatabaseId database_id,
                      const Migration& migration);

}  // namespace wakedb
