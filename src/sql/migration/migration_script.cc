#include "sql/migration/migration_script.h"

#include "sql/tokenizer.h"

namespace wakedb {
namespace {

// Also true for a statement that does not parse.
bool MayBeginOrEndTransaction(std::string_view sql) {
  Tokenizer tokenizer(sql);
  Token token = tokenizer.ReadFirstToken();
  if (token != "ROLLBACK") return token == "BEGIN" || token == "COMMIT" || token == "END";
  while (!token.EndsStatement() && token != "TO") token = tokenizer.ReadToken();
  return token.EndsStatement();
}

Status ValidateDotCommand(const std::string& line) {
  ASSIGN_OR_RETURN(const DotCommand command, ParseDotCommand(line));
  return MigrationValidator::CheckDotCommand(command);
}

}  // namespace

bool StartsPrismaRedefinition(std::string_view sql) {
  Tokenizer tokenizer(sql);
  for (auto comment = tokenizer.ReadComment(); !comment.empty();
       comment = tokenizer.ReadComment()) {
    if (comment.starts_with("-- RedefineTables")) return true;
  }
  return false;
}

bool EnablesForeignKeys(std::string_view sql) {
  Tokenizer tokenizer(sql);
  if (tokenizer.ReadFirstToken() != "PRAGMA" || tokenizer.ReadToken() != "FOREIGN_KEYS")
    return false;
  tokenizer.ReadToken();  // "=" or "(".
  const Token value{tokenizer.ReadToken().GetUnquotedText()};
  return value == "ON" || value == "1" || value == "TRUE" || value == "YES";
}

Status MigrationValidator::AddStatement(const ScriptStatement& statement) {
  RETURN_IF_ERROR(ValidateLineEnds(statement));
  RETURN_IF_ERROR(ValidateSqlText(statement.sql));
  if (MayBeginOrEndTransaction(statement.sql)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a migration runs as one transaction: remove its BEGIN, COMMIT and ROLLBACK");
  }
  has_statement_ = true;
  // A user may have removed Prisma's PRAGMAs, and kept its comment.
  if (StartsPrismaRedefinition(statement.sql))
    is_in_prisma_redefinition_ = Tokenizer(statement.sql).ReadFirstToken() == "PRAGMA";
  if (EnablesForeignKeys(statement.sql)) is_in_prisma_redefinition_ = false;
  return {};
}

Status MigrationValidator::CheckDotCommand(const DotCommand& command) {
  if (command.kind != DotCommand::Kind::kQuit) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "a migration that ends with .quit or .exit is rolled back: remove the command");
}

Status MigrationValidator::CheckEnd() const {
  if (!has_statement_)
    return MakeError(ErrorCode::kInvalidArgument, "the migration has no statement");
  if (!is_in_prisma_redefinition_) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "no PRAGMA foreign_keys=ON follows -- RedefineTables: the migration may be "
                   "truncated");
}

Status ReadMigrationScript(std::string_view text, ScriptSource source,
                           absl::FunctionRef<Status(ScriptStatement)> visit_statement) {
  StatementSplitter splitter;
  MigrationValidator validator;
  const auto add_statement = [&](ScriptStatement statement) -> Status {
    RETURN_IF_ERROR(AddLineNumber(validator.AddStatement(statement), statement.line_number));
    return visit_statement(std::move(statement));
  };
  TextSlicer slicer;
  for (size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string line = std::string(text.substr(0, text.find('\n'))) + '\n';
    text.remove_prefix(std::min(line.size(), text.size()));
    slicer.CountBytes(line.size());
    if (const std::optional<std::string> command = splitter.TryAppendDotCommand(line)) {
      RETURN_IF_ERROR(AddLineNumber(ValidateDotCommand(*command), line_number));
      continue;
    }
    for (ScriptStatement& statement : splitter.AppendText(line))
      RETURN_IF_ERROR(add_statement(std::move(statement)));
  }
  ScriptStatement last = splitter.TakeRemainder();
  if (source == ScriptSource::kStream)
    RETURN_IF_ERROR(AddLineNumber(CheckNotTruncated(last), last.line_number));
  if (last.has_token) RETURN_IF_ERROR(add_statement(std::move(last)));
  return validator.CheckEnd();
}

}  // namespace wakedb
