#include "cli/client/sql_dump.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <sqlite3.h>

#include "cli/client/statement_splitter.h"
#include "sql/statement_kind.h"

namespace wakedb {
namespace {

// What AuthorizeAction() knows and learns about the running statement.
struct StatementContext {
  bool is_vacuum = false;
  bool is_rollback = false;
  // The first table or index that it creates.
  std::string created_name;
};

int AuthorizeAction(void* statement_context, int action, const char* first, const char* second,
                    const char* /*schema*/, const char* /*trigger*/) {
  auto& context = *static_cast<StatementContext*>(statement_context);
  const auto is_named = [](const char* name, const char* expected) {
    return name != nullptr && sqlite3_stricmp(name, expected) == 0;
  };
  switch (action) {
    case SQLITE_ATTACH:  // VACUUM attaches an unnamed temporary file, and VACUUM INTO a named one.
      return context.is_vacuum && is_named(first, "") ? SQLITE_OK : SQLITE_DENY;
    case SQLITE_TRANSACTION:
      context.is_rollback = is_named(first, "ROLLBACK");
      return context.is_rollback ? SQLITE_DENY : SQLITE_OK;
    case SQLITE_CREATE_INDEX:
    case SQLITE_CREATE_TABLE:
    case SQLITE_CREATE_VTABLE:
      if (context.created_name.empty()) context.created_name = first;
      return SQLITE_OK;
    case SQLITE_FUNCTION:
      return is_named(second, "load_extension") || is_named(second, "fts3_tokenizer") ? SQLITE_DENY
                                                                                      : SQLITE_OK;
    case SQLITE_PRAGMA:
      if (is_named(first, "journal_mode") || is_named(first, "synchronous")) return SQLITE_IGNORE;
      return is_named(first, "temp_store_directory") ? SQLITE_DENY : SQLITE_OK;
    default:
      return SQLITE_OK;
  }
}

Status ValidateStatement(const ScriptStatement& statement) {
  Status status = ValidateLineEnds(statement);
  if (status) status = ValidateSqlText(statement.sql);
  if (status) return {};
  return MakeError(ErrorCode::kInvalidArgument, "line {}: {}", statement.line_number,
                   status.error().message);
}

Status ExecuteStatement(sqlite3* database, const ScriptStatement& statement,
                        StatementContext& context) {
  RETURN_IF_ERROR(ValidateStatement(statement));
  context = {.is_vacuum = ClassifyStatement(statement.sql) == StatementKind::kVacuum};
  const int code = sqlite3_exec(database, statement.sql.c_str(), nullptr, nullptr, nullptr);
  if (code == SQLITE_OK) return {};
  std::string cause = sqlite3_errmsg(database);
  // sqlite3 writes this statement also if the last AUTOINCREMENT table has been dropped.
  if (cause == "no such table: sqlite_sequence" &&
      absl::StripAsciiWhitespace(statement.sql) == "DELETE FROM sqlite_sequence;") {
    return {};
  }
  if (code == SQLITE_AUTH) {
    cause = context.is_rollback
                ? "ROLLBACK discards a part of the dump: sqlite3 writes it if its source is damaged"
                : "a dump cannot access other files";
  }
  if (!context.created_name.empty())
    cause += fmt::format(" (while creating {:?})", context.created_name);
  return MakeError(ErrorCode::kInvalidArgument, "line {}: {}", statement.line_number, cause);
}

Status CheckSchema(sqlite3* database) {
  bool has_schema = false;
  const auto record_row = [](void* flag, int, char**, char**) {
    *static_cast<bool*>(flag) = true;
    return 0;
  };
  // RESET makes SQLite parse the rows that the dump inserted under writable_schema.
  if (sqlite3_exec(database, "PRAGMA writable_schema = RESET; SELECT 1 FROM main.sqlite_schema",
                   record_row, &has_schema, nullptr) != SQLITE_OK) {
    return MakeError(ErrorCode::kInvalidArgument, "{}", sqlite3_errmsg(database));
  }
  if (has_schema) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "the dump creates no table: it is empty or truncated");
}

}  // namespace

Status LoadSqlDump(const ByteSource& source, sqlite3* database) {
  StatementContext context;
  sqlite3_set_authorizer(database, AuthorizeAction, &context);
  const absl::Cleanup remove_authorizer = [&] {
    sqlite3_set_authorizer(database, nullptr, nullptr);
  };
  StatementSplitter splitter;
  size_t transaction_line_number = 0;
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
      if (sqlite3_get_autocommit(database) != 0) transaction_line_number = statement.line_number;
      RETURN_IF_ERROR(ExecuteStatement(database, statement, context));
    }
  }
  if (const ScriptStatement last = splitter.TakeRemainder(); last.line_number != 0) {
    if (last.has_ambiguous_comment) return ValidateStatement(last);
    return MakeError(ErrorCode::kInvalidArgument,
                     "line {}: the statement has no closing semicolon: the dump may be truncated",
                     last.line_number);
  }
  if (sqlite3_get_autocommit(database) == 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "line {}: the transaction has no COMMIT: the dump may be truncated",
                     transaction_line_number);
  }
  return CheckSchema(database);
}

}  // namespace wakedb
