#pragma once

// The rules for the text of a migration, in `wakedb shell --migration` and in a job
// (journal/one-migration-implementation.md).

#include <absl/functional/function_ref.h>

#include "sql/script/dot_command.h"
#include "sql/script/statement_splitter.h"

namespace wakedb {

// Prisma copies, drops and renames tables from the first of these statements to the second, and
// generates no transaction around them.
bool StartsPrismaRedefinition(std::string_view sql);
bool EnablesForeignKeys(std::string_view sql);

// Refuses a script that would not run completely and as one transaction.
class MigrationValidator {
 public:
  Status AddStatement(const ScriptStatement& statement);
  static Status CheckDotCommand(const DotCommand& command);
  // Call it after the last statement.
  Status CheckEnd() const;

 private:
  bool has_statement_ = false;
  bool is_in_prisma_redefinition_ = false;
};

// Splits and validates `text` as the shell does, and skips its dot commands. Stops at the first
// error of `visit_statement`. Other errors name their line.
Status ReadMigrationScript(std::string_view text, ScriptSource source,
                           absl::FunctionRef<Status(ScriptStatement)> visit_statement);

}  // namespace wakedb
