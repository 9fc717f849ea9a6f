#include <unistd.h>

#include "base/identifiers.h"
#include "cli/client/shell.h"
#include "cli/commands.h"

namespace wakedb {
namespace {

struct ShellOptions {
  std::string database_name;
  std::string sql;
  SqlSession::State state;
  bool prints_json = false;
  bool is_migration = false;
};

Status RunShell(SqlSession& session, const ShellOptions& options, bool has_sql_argument) {
  Shell shell(session, options.prints_json);
  if (has_sql_argument) return shell.RunScript(ScriptReader(options.sql), options.is_migration);
  if (options.is_migration || isatty(STDIN_FILENO) == 0)
    return shell.RunScript(ScriptReader(), options.is_migration);
  return shell.RunPrompt(options.database_name);
}

}  // namespace

void AddShellCommand(CLI::App& app) {
  const auto options = std::make_shared<ShellOptions>();
  CLI::App& command = *app.add_subcommand("shell", "Run SQL on a database.");
  command.add_option("name", options->database_name, "Name of the database.")->required();
  const CLI::Option* const sql =
      command.add_option("sql", options->sql, "SQL to run instead of reading stdin.");
  command.add_flag("--json", options->prints_json, "Print each result as one line of JSON.");
  command.add_flag("--migration", options->is_migration,
                   "Run the script as one transaction, and check foreign keys only at its end.");
  command
      .add_option("--max-staleness-ms", options->state.max_staleness_ms,
                  "Allow reads that are this stale.")
      ->check(CLI::Range(0, std::numeric_limits<int>::max()));
  command.add_option("--min-token", options->state.commit_token,
                     "Allow reads of any state that includes this commit token.");
  SetClientAction(command, [options, sql](NodeClient& client) -> Status {
    RETURN_IF_ERROR(ValidateName("database", options->database_name));
    options->state.accepts_token_reads = !options->state.commit_token.empty();
    SqlSession session(client, options->database_name, options->state);
    Status status = RunShell(session, *options, !sql->empty());
    session.CloseStream();
    return status;
  });
}

}  // namespace wakedb
