#pragma once

#include "database/api/job.h"
#include "database/api/session.h"

namespace wakedb {

// Refuses an invalid name, and a script that `wakedb shell --migration` would refuse for its text.
Status ValidateMigration(const Migration& migration);

struct MigrationTarget {
  std::string database_name;
  DatabaseId database_id;
  // The cluster's.
  FormatLevel format_level = FormatLevel::kNewest;
};

// Runs the migration in one MigrationTransaction with the insertion of its name into the
// MigrationHistory, and runs no statement if that has the name. So a call can be repeated after any
// outcome. `session` must be new, and the caller must then destroy it. Fails with kNotFound if it
// is not of `target.database_id`.
Status ApplyMigration(Session& session, const MigrationTarget& target, const Migration& migration,
                      const std::stop_token& stop_token);

}  // namespace wakedb
