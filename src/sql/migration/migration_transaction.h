#pragma once

// The transaction of a migration, in the shell and in a job. Foreign keys run no actions in it, and
// are checked at its end (journal/one-migration-implementation.md).

#include <functional>

#include "base/result.h"
#include "sql/migration/migration_writes.h"
#include "sql/program.h"

namespace wakedb {

// A value that is not TEXT is an empty string.
using StepRows = std::vector<std::vector<std::string>>;

// Runs the steps in order on one session, until one fails. Their arguments are positional and TEXT.
// Returns the rows of each step.
using StepExecutor = std::function<Result<std::vector<StepRows>>(std::vector<Step> steps)>;

// After any error, the caller must end the session or roll back.
class MigrationTransaction {
 public:
  // Takes the write lock, and leaves foreign keys off for the rest of the session.
  static Result<MigrationTransaction> BeginTransaction(StepExecutor execute_steps);

  // Call it for each statement that the caller runs on the session.
  void RecordStatement(std::string_view sql) { writes_.AddStatement(sql); }

  // Fails if a parent key is missing or not unique, or if a table that the statements can affect
  // has a row without its parent row.
  Status CheckAndCommit() const;

 private:
  explicit MigrationTransaction(StepExecutor execute_steps)
      : execute_steps_(std::move(execute_steps)) {}

  Result<std::set<std::string>> SelectAffectedTables() const;
  Status CheckChildRows(const std::set<std::string>& tables) const;

  StepExecutor execute_steps_;
  MigrationWrites writes_;
};

}  // namespace wakedb
