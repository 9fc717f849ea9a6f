#pragma once

// The names of the migrations that jobs have applied to a database.

#include "sql/drop_table_guard.h"
#include "sql/migration/migration_transaction.h"

namespace wakedb {

// Schema tools drop the tables that they do not know, apart from those with the prefix "libsql_".
// So the names are in libsql_wakedb_migrations. Release 0.4.0 uses the table wakedb_migrations:
// below format level 5 that gets the names too, and from then on it is a view.
class MigrationHistory {
 public:
  // `execute_steps` has a write transaction.
  explicit MigrationHistory(StepExecutor execute_steps)
      : execute_steps_(std::move(execute_steps)) {}

  // Writes nothing, so the migration's statements see the same state and counters as in the shell.
  Result<bool> HasName(const std::string& name) const;
  // Also copies the names that release 0.4.0 has stored.
  Status AddName(const std::string& name, FormatLevel level) const;

 private:
  struct Tables {
    bool has_current_table = false;
    // "table", "view" or empty.
    std::string legacy_type;
  };

  Result<Tables> FindTables() const;

  StepExecutor execute_steps_;
};

// Fails if `table` is the table of release 0.4.0 and has the only record of a migration.
SqlStatus CheckDropKeepsMigrationHistory(Instance& instance, const DroppedTable& table);

bool IsMigrationHistoryTable(const DroppedTable& table);
// Drops that table and its view, because a view without its table fails every ALTER TABLE that
// renames something or drops a column. The caller must roll back after an error.
SqlStatus DropMigrationHistory(Instance& instance);

}  // namespace wakedb
