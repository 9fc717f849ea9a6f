#pragma once

#include "cli/client/script_reader.h"
#include "cli/client/sql_session.h"
#include "cli/client/statement_batch.h"
#include "sql/migration/migration_script.h"
#include "sql/migration/migration_transaction.h"

namespace wakedb {

// Runs SQL and dot commands on a session, and prints the results to stdout.
class Shell {
 public:
  Shell(SqlSession& session, bool prints_json) : session_(session), prints_json_(prints_json) {}

  // Stops at the first error, which names its line. Ending inside a transaction is an error. With
  // `is_migration`, the script is one transaction whose foreign keys run no actions and are checked
  // at its end. Otherwise, that applies only to Prisma's RedefineTables step.
  Status RunScript(ScriptReader input, bool is_migration);

  // Reads from the terminal, and continues after errors.
  Status RunPrompt(const std::string& database_name);

 private:
  Status RunLines(ScriptReader& input);
  // Handles the text after the last semicolon.
  Status RunRemainder(ScriptSource source);
  Status BeginMigration();
  Status CommitMigration();
  // The StepExecutor of a migration.
  Result<std::vector<StepRows>> ExecuteSteps(const std::vector<Step>& steps);
  // `line` includes its newline.
  Status ProcessLine(const std::string& line);
  // In a script, the statement can stay in `batch_`.
  Status RunStatement(const ScriptStatement& statement);
  // Runs `batch_`, and empties it also after an error.
  Status FlushBatch();
  Status RunDotCommand(const std::string& line);
  // Prints the single column of `sql`, which takes `pattern` as its argument.
  Status PrintSchemaQuery(const std::string& sql, const std::string& pattern);

  SqlSession& session_;
  bool prints_json_;
  bool has_quit_ = false;
  bool is_script_ = false;
  // Present inside a migration.
  std::optional<MigrationTransaction> migration_;
  MigrationValidator validator_;
  bool is_in_prisma_redefinition_ = false;
  // The incomplete statement started on a line after a statement that failed.
  bool skips_next_statement_ = false;
  StatementSplitter splitter_;
  StatementBatch batch_;
  size_t line_count_ = 0;
  // Where the last statement or dot command started.
  size_t command_line_number_ = 0;
  // After a failed request with several statements, where the last of them started.
  size_t last_failed_line_number_ = 0;
};

}  // namespace wakedb
