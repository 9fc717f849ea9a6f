#include "cli/client/shell.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "cli/client/line_editor.h"
#include "cli/client/local_file.h"
#include "cli/client/terminal_output.h"
#include "sql/statement_kind.h"
#include "sql/tokenizer.h"

namespace wakedb {
namespace {

using Json = NodeClient::Json;

// An open transaction can block every other writer, so an unattended prompt lets it expire.
constexpr Duration kIdleTransactionTimeout = 60s;

constexpr std::string_view kHelpText = R"(End each SQL statement with a semicolon.
.tables [PATTERN]            List tables and views. PATTERN is as in LIKE.
.schema [PATTERN]            Show the CREATE statements of the matching tables.
.mode table|json             Set the output format.
.freshness linearizable|MS   Set how stale a read may be.
.status                      Show the commit token and the node that answered last.
.help                        Show this text.
.quit                        Exit, rolling back an open transaction.
)";

std::string FormatTableValue(const Json& value) {
  if (value.at("type") == "null") return "NULL";
  if (value["type"] == "blob") {
    std::string bytes;
    absl::Base64Unescape(value.at("base64").get<std::string>(), &bytes);
    return "x'" + absl::BytesToHexString(bytes) + "'";
  }
  const Json& content = value.at("value");
  return content.is_string() ? content.get<std::string>() : content.dump();
}

std::string FormatJsonValue(const Json& value) {
  if (value.at("type") == "null") return "null";
  if (value["type"] == "blob") {
    auto base64 = value.at("base64").get<std::string>();
    base64.resize((base64.size() + 3) / 4 * 4, '=');
    return Json{{"base64", base64}}.dump();
  }
  return value["type"] == "text" ? value.at("value").dump() : FormatTableValue(value);
}

std::string FormatResultAsTable(const Json& result) {
  std::vector<TableRow> rows(2);
  for (const Json& column : result.at("cols")) {
    rows[0].push_back(column.at("name").get<std::string>());
    rows[1].emplace_back(rows[0].back().size(), '-');
  }
  for (const Json& values : result.at("rows")) {
    std::ranges::transform(values, std::back_inserter(rows.emplace_back()), FormatTableValue);
  }
  return FormatTable(std::move(rows));
}

// Builds text, because a Json object would drop one of two columns with the same name.
std::string FormatResultAsJson(const Json& result) {
  std::vector<std::string> rows;
  for (const Json& values : result.at("rows")) {
    std::vector<std::string> fields;
    for (const Json& column : result.at("cols")) {
      fields.push_back(column.at("name").dump() + ':' + FormatJsonValue(values.at(fields.size())));
    }
    rows.push_back(fmt::format("{{{}}}", fmt::join(fields, ",")));
  }
  return fmt::format("[{}]\n", fmt::join(rows, ","));
}

// Whether `sql` can destroy more rows if it has lost its end, such as a WHERE clause.
bool OverwritesOrDeletesRows(std::string_view sql) {
  if (!IsRowChange(ClassifyStatement(sql))) return false;
  Tokenizer tokenizer(sql);
  Token previous;
  for (Token token = tokenizer.ReadToken(); !token.text.empty();
       previous = std::exchange(token, tokenizer.ReadToken())) {
    if (token == "UPDATE" || token == "DELETE" || (previous == "REPLACE" && token == "INTO"))
      return true;
  }
  return false;
}

// A dump creates its virtual tables, such as those of FTS5, by writing to sqlite_schema.
Error AddImportHint(Error error) {
  if (error.message.contains("writable_schema"))
    error.message += ". Load a dump with `wakedb db import NAME FILE`";
  return error;
}

}  // namespace

Status Shell::RunScript(ScriptReader input, bool is_migration) {
  is_script_ = true;
  Status status = is_migration ? BeginMigration() : Status();
  if (status) status = RunLines(input);
  if (status && is_migration) status = validator_.CheckEnd();
  // A redefinition of Prisma commits only at its PRAGMA, because its input may be truncated.
  if (status && is_migration) status = CommitMigration();
  // A retry would repeat the statements that took effect.
  if (!status && session_.MayHaveCommitted()) status.error().code = ErrorCode::kInvalidArgument;
  if (!status || !session_.IsInTransaction()) return status;
  return MakeError(ErrorCode::kInvalidArgument,
                   "the input ended without COMMIT: the transaction was rolled back");
}

Status Shell::RunLines(ScriptReader& input) {
  const auto read_line = [&]() -> Result<std::optional<std::string>> {
    ASSIGN_OR_RETURN(const bool has_line, input.PollLine());
    // The script's producer may await the results so far.
    if (!has_line) RETURN_IF_ERROR(FlushBatch());
    return input.ReadLine();
  };
  Status status;
  while (status && !has_quit_) {
    const Result<std::optional<std::string>> line = read_line();
    if (line && !*line) break;
    status = line ? ProcessLine(**line) : std::unexpected(line.error());
  }
  if (status) status = RunRemainder(input.GetSource());
  // These statements precede an error that the shell itself has found.
  if (Status flushed = FlushBatch(); !flushed) status = std::move(flushed);
  if (status || command_line_number_ == 0) return status;
  if (last_failed_line_number_ > command_line_number_) {
    return MakeError(status.error().code, "lines {} to {}: {}", command_line_number_,
                     last_failed_line_number_, status.error().message);
  }
  return MakeError(status.error().code, "line {}: {}", command_line_number_,
                   status.error().message);
}

Status Shell::RunRemainder(ScriptSource source) {
  const ScriptStatement last = splitter_.TakeRemainder();
  command_line_number_ = last.line_number;
  // Outside a migration, `echo "SELECT 1" | wakedb shell NAME` needs no semicolon.
  if (source == ScriptSource::kStream &&
      (migration_ || !last.has_token || OverwritesOrDeletesRows(last.sql))) {
    RETURN_IF_ERROR(CheckNotTruncated(last));
  }
  return last.has_token ? RunStatement(last) : Status();
}

Result<std::vector<StepRows>> Shell::ExecuteSteps(const std::vector<Step>& steps) {
  std::vector<StepRows> results;
  for (const Step& step : steps) {
    Json arguments = Json::array();
    for (const Value& value : step.positional_arguments)
      arguments.push_back({{"type", "text"}, {"value", std::get<std::string>(value)}});
    ASSIGN_OR_RETURN(const Json result,
                     session_.ExecuteStatement(step.sql, arguments, step.returns_rows));
    StepRows& rows = results.emplace_back();
    for (const Json& values : result.at("rows")) {
      std::vector<std::string>& row = rows.emplace_back();
      for (const Json& value : values)
        row.push_back(value.at("type") == "text" ? value.at("value").get<std::string>() : "");
    }
  }
  return results;
}

Status Shell::BeginMigration() {
  ASSIGN_OR_RETURN(migration_, MigrationTransaction::BeginTransaction(
                                   std::bind_front(&Shell::ExecuteSteps, this)));
  return {};
}

Status Shell::CommitMigration() {
  RETURN_IF_ERROR(FlushBatch());
  RETURN_IF_ERROR(migration_->CheckAndCommit());
  migration_.reset();
  is_in_prisma_redefinition_ = false;
  return {};
}

Status Shell::RunPrompt(const std::string& database_name) {
  ASSIGN_OR_RETURN(StdioFile terminal_output, OpenTerminalOutput());
  LineEditor editor(std::move(terminal_output), [&](Duration idle_time) {
    if (!session_.IsInTransaction() || idle_time <= kIdleTransactionTimeout)
      session_.SendKeepAlive();
  });
  RETURN_IF_ERROR(editor.CheckTypeahead());
  // Reports a wrong URL, token or name. Without `editor`, a line pasted meanwhile could be
  // truncated.
  RETURN_IF_ERROR(session_.ExecuteStatement("SELECT 1"));
  fmt::print(stderr, "Connected to {}. Enter .help for the commands.\n", database_name);
  while (!has_quit_) {
    const std::string label = database_name + (session_.IsInTransaction() ? "*" : "");
    std::string line;
    const LineEditor::Outcome outcome = editor.ReadLine(
        fmt::format("{:>{}}> ", splitter_.IsIncomplete() ? "..." : label, label.size()), line);
    if (outcome != LineEditor::Outcome::kLine) {
      has_quit_ = outcome == LineEditor::Outcome::kEndOfInput;
      splitter_.TakeRemainder();
      skips_next_statement_ = false;
    } else if (const Status status = ProcessLine(line); !status) {
      fmt::print(stderr, "Error: {}\n", status.error().message);
    }
  }
  if (session_.IsInTransaction()) fmt::print(stderr, "The open transaction was rolled back.\n");
  return {};
}

Status Shell::ProcessLine(const std::string& line) {
  command_line_number_ = ++line_count_;
  if (const std::optional<std::string> command = splitter_.TryAppendDotCommand(line)) {
    RETURN_IF_ERROR(FlushBatch());
    return RunDotCommand(*command);
  }
  Status status;
  for (const ScriptStatement& statement : splitter_.AppendText(line)) {
    if (std::exchange(skips_next_statement_, false)) {
      status = MakeError(ErrorCode::kInvalidArgument,
                         "the statement was not run: it starts on the line of a failed statement");
    }
    if (status) {
      status = RunStatement(statement);
    } else {
      session_.RecordSkippedStatement(statement.sql);
    }
  }
  if (!status) skips_next_statement_ = splitter_.IsIncomplete();
  return status;
}

Status Shell::RunStatement(const ScriptStatement& statement) {
  command_line_number_ = statement.line_number;
  if (Status status = ValidateLineEnds(statement); !status) {
    session_.RecordSkippedStatement(statement.sql);
    return status;
  }
  if (is_script_ && StartsPrismaRedefinition(statement.sql)) {
    RETURN_IF_ERROR(FlushBatch());
    if (!session_.IsInTransaction()) {
      RETURN_IF_ERROR(BeginMigration());
      is_in_prisma_redefinition_ = true;
    }
  }
  // SQLite ignores PRAGMA foreign_keys inside a transaction.
  if (is_in_prisma_redefinition_ && EnablesForeignKeys(statement.sql))
    RETURN_IF_ERROR(CommitMigration());
  if (migration_) {
    RETURN_IF_ERROR(validator_.AddStatement(statement));
    migration_->RecordStatement(statement.sql);
  }
  while (!batch_.TryAddStatement(statement)) RETURN_IF_ERROR(FlushBatch());
  return is_script_ ? Status() : FlushBatch();
}

Status Shell::FlushBatch() {
  const std::vector<ScriptStatement> statements = batch_.TakeStatements();
  const size_t current_line_number = command_line_number_;
  for (size_t index = 0; index < statements.size();) {
    command_line_number_ = statements[index].line_number;
    auto batch = session_.ExecuteBatch(std::span(statements).subspan(index));
    if (!batch) {
      last_failed_line_number_ = statements.back().line_number;
      return std::unexpected(AddImportHint(batch.error()));
    }
    for (const Json& result : batch->results) {
      command_line_number_ = statements[index++].line_number;
      if (result.at("cols").empty()) continue;
      RETURN_IF_ERROR(WriteStandardOutput(prints_json_ ? FormatResultAsJson(result)
                                                       : FormatResultAsTable(result)));
    }
    if (batch->status) continue;
    command_line_number_ = statements[index].line_number;
    return std::unexpected(AddImportHint(batch->status.error()));
  }
  command_line_number_ = current_line_number;
  return {};
}

Status Shell::RunDotCommand(const std::string& line) {
  ASSIGN_OR_RETURN(const DotCommand command, ParseDotCommand(line));
  if (migration_) RETURN_IF_ERROR(MigrationValidator::CheckDotCommand(command));
  SqlSession::State& state = session_.GetState();
  switch (command.kind) {
    using enum DotCommand::Kind;
    case kHelp:
      return WriteStandardOutput(kHelpText);
    case kStatus:
      return WriteStandardOutput(
          FormatTable({{"token", state.commit_token}, {"served_by", state.served_by}}));
    case kTables:
      return PrintSchemaQuery(
          "SELECT name FROM sqlite_schema WHERE type IN ('table', 'view') AND name LIKE ? "
          "AND name NOT GLOB 'sqlite_*' ORDER BY name",
          command.argument);
    case kSchema:
      return PrintSchemaQuery(
          "SELECT sql || ';' AS sql FROM sqlite_schema WHERE sql NOT NULL AND tbl_name LIKE ?",
          command.argument);
    case kMode:
      prints_json_ = command.argument == "json";
      break;
    case kFreshness:
      // Also for 0: without a header, the token's default bound would apply.
      state.max_staleness_ms = command.max_staleness_ms;
      break;
    case kQuit:
      has_quit_ = true;
      break;
  }
  return {};
}

Status Shell::PrintSchemaQuery(const std::string& sql, const std::string& pattern) {
  const Json argument = {{"type", "text"}, {"value", pattern.empty() ? "%" : pattern}};
  ASSIGN_OR_RETURN(const Json result, session_.ExecuteStatement(sql, Json::array({argument})));
  if (prints_json_) return WriteStandardOutput(FormatResultAsJson(result));
  std::string text;
  for (const Json& values : result.at("rows")) text += FormatTableValue(values.at(0)) + '\n';
  return WriteStandardOutput(EscapeControlCharacters(text, "\t\r\n"));
}

}  // namespace wakedb
