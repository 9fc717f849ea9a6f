#include "bench/dataset/sqlite_file.h"

namespace wakedb::bench {
namespace {

int BindValue(sqlite3_stmt* statement, int index, const Value& value) {
  const auto* text = std::get_if<std::string>(&value);
  return text ? sqlite3_bind_text(statement, index, text->data(), text->size(), SQLITE_STATIC)
              : sqlite3_bind_int64(statement, index, std::get<int64_t>(value));
}

Row ReadRow(sqlite3_stmt* statement) {
  Row row;
  for (int column = 0; column < sqlite3_column_count(statement); ++column) {
    if (sqlite3_column_type(statement, column) == SQLITE_INTEGER) {
      row.emplace_back(int64_t{sqlite3_column_int64(statement, column)});
    } else if (sqlite3_column_type(statement, column) == SQLITE_FLOAT) {
      row.emplace_back(sqlite3_column_double(statement, column));
    } else {
      const auto* text = reinterpret_cast<const char*>(sqlite3_column_text(statement, column));
      row.push_back(text ? Value(text) : Value(std::monostate()));
    }
  }
  return row;
}

}  // namespace

Result<SqliteFile> SqliteFile::OpenFile(const std::string& path, const char* vfs_name) {
  sqlite3* connection = nullptr;
  const int result_code =
      sqlite3_open_v2(path.c_str(), &connection,
                      SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX, vfs_name);
  SqliteFile file;
  file.connection_.reset(connection);
  RETURN_IF_ERROR(file.CheckResultCode(result_code, path));
  return file;
}

Status SqliteFile::ExecuteScript(const std::string& sql) {
  return CheckResultCode(sqlite3_exec(connection_.get(), sql.c_str(), nullptr, nullptr, nullptr),
                         sql);
}

Result<std::vector<Row>> SqliteFile::ExecuteStatement(const std::string& sql,
                                                      const Row& arguments) {
  auto& statement = statements_[sql];
  if (!statement) {
    sqlite3_stmt* prepared = nullptr;
    RETURN_IF_ERROR(CheckResultCode(
        sqlite3_prepare_v2(connection_.get(), sql.c_str(), -1, &prepared, nullptr), sql));
    statement.reset(prepared);
  }
  int index = 0;
  for (const Value& argument : arguments) {
    RETURN_IF_ERROR(CheckResultCode(BindValue(statement.get(), ++index, argument), sql));
  }
  std::vector<Row> rows;
  while (sqlite3_step(statement.get()) == SQLITE_ROW) rows.push_back(ReadRow(statement.get()));
  RETURN_IF_ERROR(CheckResultCode(sqlite3_reset(statement.get()), sql));
  return rows;
}

Status SqliteFile::CheckResultCode(int result_code, std::string_view context) const {
  if (result_code == SQLITE_OK) return {};
  return MakeError(ErrorCode::kInternal, "{}: {}", sqlite3_errmsg(connection_.get()), context);
}

}  // namespace wakedb::bench
