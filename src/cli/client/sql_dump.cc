#include "cli/client/sql_dump.h"

#include <absl/cleanup/cleanup.h>
#include <sqlite3.h>

#include "cli/client/statement_splitter.h"

namespace wakedb {
namespace {

// `created_name` is a std::string that receives the name of the first table or index created.
int AuthorizeAction(void* created_name, int action, const char* first, const char* second,
                    const char* /*schema*/, const char* /*trigger*/) {
  const auto is_named = [](const char* name, const char* expected) {
    return name != nullptr && sqlite3_stricmp(name, expected) == 0;
  };
  switch (action) {
    case SQLITE_ATTACH:  // VACUUM attaches an unnamed temporary file, and VACUUM INTO a named one.
      return is_named(first, "") ? SQLITE_OK : SQLITE_DENY;
    case SQLITE_CREATE_INDEX:
    case SQLITE_CREATE_TABLE:
    case SQLITE_CREATE_VTABLE:
      if (auto& name = *static_cast<std::string*>(created_name); name.empty()) name = first;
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

Status ExecuteStatement(sqlite3* database, const ScriptStatement& statement,
                        std::string& created_name) {
  std::string cause;
  if (const Status status = ValidateSqlText(statement.sql); !status) {
    cause = status.error().message;
  } else {
    created_name.clear();
    const int code = sqlite3_exec(database, statement.sql.c_str(), nullptr, nullptr, nullptr);
    if (code == SQLITE_OK) return {};
    cause = code == SQLITE_AUTH ? "a dump cannot access other files" : sqlite3_errmsg(database);
    if (!created_name.empty()) cause += fmt::format(" (while creating {:?})", created_name);
  }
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
                   "the dump creates no table: it is empty, truncated or ends with ROLLBACK");
}

}  // namespace

Status LoadSqlDump(const ByteSource& source, sqlite3* database) {
  std::string created_name;
  sqlite3_set_authorizer(database, AuthorizeAction, &created_name);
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
      RETURN_IF_ERROR(ExecuteStatement(database, statement, created_name));
    }
  }
  if (const size_t line_number = splitter.TakeRemainder().line_number; line_number != 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "line {}: the statement has no closing semicolon: the dump may be truncated",
                     line_number);
  }
  if (sqlite3_get_autocommit(database) == 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "line {}: the transaction has no COMMIT: the dump may be truncated",
                     transaction_line_number);
  }
  return CheckSchema(database);
}

}  // namespace wakedb
