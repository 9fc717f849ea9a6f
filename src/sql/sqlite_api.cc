#include "sql/sqlite_api.h"

namespace wakedb {
namespace {

std::string_view GetResultCodeName(int extended_code) {
  if (extended_code == SQLITE_BUSY_SNAPSHOT) return "SQLITE_BUSY_SNAPSHOT";
#define WAKEDB_CODE_NAME(code) \
  case code:                   \
    return #code
  switch (extended_code & 0xff) {
    WAKEDB_CODE_NAME(SQLITE_ABORT);
    WAKEDB_CODE_NAME(SQLITE_AUTH);
    WAKEDB_CODE_NAME(SQLITE_BUSY);
    WAKEDB_CODE_NAME(SQLITE_CANTOPEN);
    WAKEDB_CODE_NAME(SQLITE_CONSTRAINT);
    WAKEDB_CODE_NAME(SQLITE_CORRUPT);
    WAKEDB_CODE_NAME(SQLITE_FULL);
    WAKEDB_CODE_NAME(SQLITE_INTERNAL);
    WAKEDB_CODE_NAME(SQLITE_INTERRUPT);
    WAKEDB_CODE_NAME(SQLITE_IOERR);
    WAKEDB_CODE_NAME(SQLITE_LOCKED);
    WAKEDB_CODE_NAME(SQLITE_MISMATCH);
    WAKEDB_CODE_NAME(SQLITE_MISUSE);
    WAKEDB_CODE_NAME(SQLITE_NOMEM);
    WAKEDB_CODE_NAME(SQLITE_NOTADB);
    WAKEDB_CODE_NAME(SQLITE_RANGE);
    WAKEDB_CODE_NAME(SQLITE_READONLY);
    WAKEDB_CODE_NAME(SQLITE_SCHEMA);
    WAKEDB_CODE_NAME(SQLITE_TOOBIG);
    default:
      return "SQLITE_ERROR";
  }
#undef WAKEDB_CODE_NAME
}

}  // namespace

std::unexpected<SqlError> GetLastSqlError(sqlite3* handle) {
  return std::unexpected(
      SqlError{GetResultCodeName(sqlite3_extended_errcode(handle)), sqlite3_errmsg(handle)});
}

SqlResult<std::optional<std::string>> QueryText(sqlite3* handle, const std::string& sql) {
  std::optional<std::string> text;
  const auto store_row = [](void* output, int, char** values, char**) {
    if (values[0] != nullptr) *static_cast<std::optional<std::string>*>(output) = values[0];
    return SQLITE_OK;
  };
  if (sqlite3_exec(handle, sql.c_str(), store_row, &text, nullptr) != SQLITE_OK) {
    return GetLastSqlError(handle);
  }
  return text;
}

SqlResult<TextRows> QueryRows(sqlite3* handle, const std::string& sql,
                              std::initializer_list<std::string_view> arguments) {
  sqlite3_stmt* statement = nullptr;
  if (sqlite3_prepare_v3(handle, sql.c_str(), -1, 0, &statement, nullptr) != SQLITE_OK) {
    return GetLastSqlError(handle);
  }
  const StatementHandle owner(statement);
  for (int index = 0; const std::string_view argument : arguments) {
    if (sqlite3_bind_text64(statement, ++index, argument.data(), argument.size(), SQLITE_STATIC,
                            SQLITE_UTF8) != SQLITE_OK) {
      return GetLastSqlError(handle);
    }
  }
  TextRows rows;
  while (true) {
    const int code = sqlite3_step(statement);
    if (code == SQLITE_DONE) return rows;
    if (code != SQLITE_ROW) return GetLastSqlError(handle);
    TextRow& row = rows.emplace_back(sqlite3_column_count(statement));
    for (size_t index = 0; index < row.size(); ++index) {
      if (sqlite3_column_type(statement, index) == SQLITE_NULL) continue;
      const unsigned char* text = sqlite3_column_text(statement, index);
      if (text == nullptr) return GetLastSqlError(handle);
      row[index] = reinterpret_cast<const char*>(text);
    }
  }
}

void SetHandleOption(sqlite3* handle, int option, bool is_enabled) {
  WAKEDB_CHECK(sqlite3_db_config(handle, option, int{is_enabled}, nullptr) == SQLITE_OK);
}

SqlStatus DefineFunction(sqlite3* handle, const char* name, int argument_count,
                         SqlFunction function, void* user_data) {
  const int code =
      sqlite3_create_function(handle, name, argument_count, SQLITE_UTF8 | SQLITE_INNOCUOUS,
                              user_data, function, nullptr, nullptr);
  if (code != SQLITE_OK) return GetLastSqlError(handle);
  return {};
}

}  // namespace wakedb
