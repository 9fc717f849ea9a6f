#pragma once

// Ownership and error types for SQLite's C interface.

#include <sqlite3.h>

#include <expected>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace wakedb {

struct SqliteDeleter {
  void operator()(sqlite3* handle) const { sqlite3_close(handle); }
  void operator()(sqlite3_stmt* statement) const { sqlite3_finalize(statement); }
};

using SqliteHandle = std::unique_ptr<sqlite3, SqliteDeleter>;
using StatementHandle = std::unique_ptr<sqlite3_stmt, SqliteDeleter>;

// The failure of one step. The connection stays usable.
struct SqlError {
  // A Hrana error code with static storage.
  std::string_view code;
  std::string message;
};

template <typename T>
using SqlResult = std::expected<T, SqlError>;
using SqlStatus = SqlResult<void>;

template <typename... Args>
std::unexpected<SqlError> MakeSqlError(std::string_view code, fmt::format_string<Args...> format,
                                       Args&&... args) {
  return std::unexpected(SqlError{code, fmt::format(format, std::forward<Args>(args)...)});
}

// Returns the error of the last call on `handle`.
std::unexpected<SqlError> GetLastSqlError(sqlite3* handle);

// Runs `sql` and returns the first column of its last row, if it has a row.
SqlResult<std::optional<std::string>> QueryText(sqlite3* handle, const std::string& sql);

using TextRow = std::vector<std::string>;
using TextRows = std::vector<TextRow>;

// Runs only the first statement of `sql`, with `arguments` bound as text. NULL is returned as "".
SqlResult<TextRows> QueryRows(sqlite3* handle, const std::string& sql,
                              std::initializer_list<std::string_view> arguments = {});

// Sets a boolean SQLITE_DBCONFIG_* option.
void SetHandleOption(sqlite3* handle, int option, bool is_enabled);

using SqlFunction = void (*)(sqlite3_context*, int argument_count, sqlite3_value** arguments);

// Defines or replaces a non-deterministic scalar function.
SqlStatus DefineFunction(sqlite3* handle, const char* name, int argument_count,
                         SqlFunction function, void* user_data = nullptr);

}  // namespace wakedb
