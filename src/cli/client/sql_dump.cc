#include "cli/client/sql_dump.h"

#include <absl/strings/ascii.h>

#include "cli/client/dump_rowids.h"
#include "cli/client/local_database.h"
#include "sql/script/statement_splitter.h"
#include "sql/statement_kind.h"
#include "sql/tokenizer.h"

namespace wakedb {
namespace {

// What AuthorizeAction() knows and learns about the running statement.
struct StatementContext {
  bool is_vacuum = false;
  bool is_rollback = false;
  // The first table or index that it creates.
  std::string created_name;
};

int AuthorizeAction(StatementContext& context, int action, LocalDatabase::Argument first,
                    LocalDatabase::Argument /*second*/) {
  const auto is_named = [&](std::string_view expected) {
    return first && Token{*first} == expected;
  };
  switch (action) {
    case SQLITE_ATTACH:  // VACUUM attaches an unnamed temporary file, and VACUUM INTO a named one.
      return context.is_vacuum && is_named("") ? SQLITE_OK : SQLITE_DENY;
    case SQLITE_TRANSACTION:
      context.is_rollback = is_named("ROLLBACK");
      return context.is_rollback ? SQLITE_DENY : SQLITE_OK;
    case SQLITE_CREATE_INDEX:
    case SQLITE_CREATE_TABLE:
    case SQLITE_CREATE_VTABLE:
      if (context.created_name.empty()) context.created_name = first.value_or("");
      return SQLITE_OK;
    case SQLITE_PRAGMA:
      if (is_named("JOURNAL_MODE") || is_named("SYNCHRONOUS")) return SQLITE_IGNORE;
      return is_named("TEMP_STORE_DIRECTORY") ? SQLITE_DENY : SQLITE_OK;
    default:
      return SQLITE_OK;
  }
}

Status ValidateStatement(const ScriptStatement& statement) {
  Status status = ValidateLineEnds(statement);
  if (status) status = ValidateSqlText(statement.sql);
  return AddLineNumber(std::move(status), statement.line_number);
}

Status ExecuteStatement(LocalDatabase& database, const ScriptStatement& statement,
                        StatementContext& context) {
  RETURN_IF_ERROR(ValidateStatement(statement));
  context = {.is_vacuum = ClassifyStatement(statement.sql) == StatementKind::kVacuum};
  const SqlStatus status = database.ExecuteSql(statement.sql);
  if (status) return {};
  std::string cause = status.error().message;
  // sqlite3 writes this statement also if the last AUTOINCREMENT table has been dropped.
  if (cause == "no such table: sqlite_sequence" &&
      absl::StripAsciiWhitespace(statement.sql) == "DELETE FROM sqlite_sequence;") {
    return {};
  }
  if (status.error().code == "SQLITE_AUTH") {
    cause = context.is_rollback
                ? "ROLLBACK discards a part of the dump: sqlite3 writes it if its source is damaged"
                : "a dump cannot access other files";
  }
  if (!context.created_name.empty())
    cause += fmt::format(" (while creating {:?})", context.created_name);
  return MakeError(ErrorCode::kInvalidArgument, "line {}: {}", statement.line_number, cause);
}

Status CheckSchema(LocalDatabase& database) {
  bool has_schema = false;
  // RESET makes SQLite parse the rows that the dump inserted under writable_schema.
  const SqlStatus status =
      database.ExecuteSql("PRAGMA writable_schema = RESET; SELECT 1 FROM main.sqlite_schema",
                          [&](std::span<const ValueView>) { has_schema = true; });
  if (!status) return MakeError(ErrorCode::kInvalidArgument, "{}", status.error().message);
  if (has_schema) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "the dump creates no table: it is empty or truncated");
}

}  // namespace

Status LoadSqlDump(const ByteSource& source, FILE* database_file, const DumpOptions& options) {
  ASSIGN_OR_RETURN(LinearMemory memory, LinearMemory::CreateMemory());
  LocalDatabase database(std::move(memory), database_file);
  StatementContext context;
  database.SetAuthorizer(std::bind_front(AuthorizeAction, std::ref(context)));
  DumpRowids rowids;
  StatementSplitter splitter;
  size_t transaction_line_number = 0;
  bool ends_with_autocommit_insert = false;
  std::string buffer(64 * kKiB, '\0');
  while (true) {
    ASSIGN_OR_RETURN(const size_t size, source(buffer));
    if (size == 0) break;
    const std::string_view text(buffer.data(), size);
    if (text.contains('\0')) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "expected a UTF-8 SQL dump or the path of a SQLite file: decompress an "
                       "archive, or convert UTF-16 with iconv");
    }
    for (const ScriptStatement& statement : splitter.AppendText(text)) {
      if (!database.IsInTransaction()) transaction_line_number = statement.line_number;
      RETURN_IF_ERROR(ExecuteStatement(database, statement, context));
      rowids.RecordStatement(statement.sql);
      ends_with_autocommit_insert =
          !database.IsInTransaction() && ClassifyStatement(statement.sql) == StatementKind::kInsert;
    }
  }
  const ScriptStatement last = splitter.TakeRemainder();
  RETURN_IF_ERROR(AddLineNumber(CheckNotTruncated(last), last.line_number));
  if (database.IsInTransaction()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "line {}: the transaction has no COMMIT: the dump may be truncated",
                     transaction_line_number);
  }
  RETURN_IF_ERROR(CheckSchema(database));
  if (!options.accepts_new_rowids) RETURN_IF_ERROR(rowids.CheckCopies(database));
  if (ends_with_autocommit_insert) {
    fmt::print(stderr,
               "Warning: the dump ends with the INSERT on line {}, outside a transaction, so "
               "nothing shows that it is complete. Compare that line with its source.\n",
               transaction_line_number);
  }
  return {};
}

}  // namespace wakedb
