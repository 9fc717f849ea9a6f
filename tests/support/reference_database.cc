#include "tests/support/reference_database.h"

#include "sql/sqlite_api.h"

namespace wakedb {
namespace {

void BindValue(sqlite3_stmt* statement, int index, const Value& value) {
  if (const auto* integer = std::get_if<int64_t>(&value)) {
    sqlite3_bind_int64(statement, index, *integer);
  } else if (const auto* real = std::get_if<double>(&value)) {
    sqlite3_bind_double(statement, index, *real);
  } else if (const auto* text = std::get_if<std::string>(&value)) {
    sqlite3_bind_text(statement, index, text->data(), text->size(), SQLITE_STATIC);
  } else if (const auto* blob = std::get_if<Blob>(&value)) {
    sqlite3_bind_blob(statement, index, blob->bytes.data(), blob->bytes.size(), SQLITE_STATIC);
  }
}

Value ReadColumn(sqlite3_stmt* statement, int index) {
  const auto copy_bytes = [&](const void* bytes) {
    return std::string(
        std::string_view(static_cast<const char*>(bytes), sqlite3_column_bytes(statement, index)));
  };
  const int type = sqlite3_column_type(statement, index);
  if (type == SQLITE_INTEGER) return int64_t{sqlite3_column_int64(statement, index)};
  if (type == SQLITE_FLOAT) return sqlite3_column_double(statement, index);
  if (type == SQLITE_TEXT) return copy_bytes(sqlite3_column_text(statement, index));
  if (type == SQLITE_BLOB) return Blob{copy_bytes(sqlite3_column_blob(statement, index))};
  return {};
}

// Returns an empty string if the results are equal.
std::string DescribeDifference(const StepResult& expected, const StepResult& actual) {
  if (expected.error_code != actual.error_code || expected.error_message != actual.error_message) {
    return fmt::format("expected error '{} {}', got '{} {}'", expected.error_code,
                       expected.error_message, actual.error_code, actual.error_message);
  }
  if (expected.rows != actual.rows) {
    return fmt::format("rows differ: expected {}, got {}", expected.rows.size(),
                       actual.rows.size());
  }
  if (!expected.error_code.empty()) return {};
  if (expected.column_names != actual.column_names) return "column names differ";
  if (expected.summary.is_autocommit != actual.summary.is_autocommit)
    return "is_autocommit differs";
  if (expected.summary.affected_row_count != actual.summary.affected_row_count) {
    return fmt::format("expected affected_row_count {}, got {}",
                       expected.summary.affected_row_count, actual.summary.affected_row_count);
  }
  return {};
}

bool ChangesRows(sqlite3_stmt* statement) {
  const std::string_view sql = sqlite3_sql(statement);
  for (const char* keyword : {"INSERT", "REPLACE", "UPDATE", "DELETE", "WITH"}) {
    if (sql.starts_with(keyword)) return sqlite3_stmt_readonly(statement) == 0;
  }
  return false;
}

}  // namespace

ReferenceDatabase::ReferenceDatabase(std::string_view file_bytes) {
  sqlite3* handle = nullptr;
  WAKEDB_CHECK(sqlite3_open(":memory:", &handle) == SQLITE_OK);
  handle_.reset(handle);
  if (const size_t size = file_bytes.size(); size > 0) {
    auto* copy =
        static_cast<unsigned char*>(std::memcpy(sqlite3_malloc64(size), file_bytes.begin(), size));
    constexpr int kFlags = SQLITE_DESERIALIZE_FREEONCLOSE | SQLITE_DESERIALIZE_RESIZEABLE;
    WAKEDB_CHECK(sqlite3_deserialize(handle, "main", copy, size, size, kFlags) == SQLITE_OK);
  }
  WAKEDB_CHECK(sqlite3_exec(handle, "PRAGMA foreign_keys = ON", nullptr, nullptr, nullptr) ==
               SQLITE_OK);
}

std::vector<StepResult> ReferenceDatabase::ExecuteProgram(const Program& program) {
  std::vector<StepResult> results;
  for (const Step& step : program.steps) {
    StepResult result{.step_index = static_cast<uint32_t>(results.size())};
    const int code = step.kind == Step::Kind::kSequence
                         ? sqlite3_exec(handle_.get(), step.sql.c_str(), nullptr, nullptr, nullptr)
                         : ExecuteStatement(step, result);
    if (code != SQLITE_OK) {
      const SqlError error = {GetResultCodeName(sqlite3_extended_errcode(handle_.get())),
                              sqlite3_errmsg(handle_.get())};
      result.error_code = error.code;
      result.error_message = error.message;
    }
    result.summary.is_autocommit = sqlite3_get_autocommit(handle_.get()) != 0;
    results.push_back(std::move(result));
  }
  return results;
}

int ReferenceDatabase::ExecuteStatement(const Step& step, StepResult& result) {
  sqlite3_stmt* statement = nullptr;
  const int code = sqlite3_prepare_v2(handle_.get(), step.sql.c_str(), -1, &statement, nullptr);
  if (statement == nullptr) return code;
  for (int index = 0; const Value& value : step.positional_arguments)
    BindValue(statement, ++index, value);
  while (sqlite3_step(statement) == SQLITE_ROW) {
    Row& row = result.rows.emplace_back();
    for (int index = 0; index < sqlite3_column_count(statement); ++index)
      row.push_back(ReadColumn(statement, index));
  }
  for (int index = 0; index < sqlite3_column_count(statement); ++index) {
    result.column_names.emplace_back(sqlite3_column_name(statement, index));
  }
  if (ChangesRows(statement)) result.summary.affected_row_count = sqlite3_changes64(handle_.get());
  return sqlite3_finalize(statement);
}

Program ReferenceDatabase::MakeDumpProgram() {
  Program dump = MakeProgram({"PRAGMA integrity_check", "PRAGMA user_version",
                              "SELECT type, name, sql FROM sqlite_schema ORDER BY name"});
  const std::vector<StepResult> tables = ExecuteProgram(MakeProgram({R"(
      SELECT printf('SELECT * FROM "%w" NOT INDEXED', name) FROM pragma_table_list
      WHERE schema = 'main' AND type IN ('table', 'virtual') AND name != 'sqlite_schema'
      ORDER BY name)"}));
  for (const Row& row : tables[0].rows)
    dump.steps.push_back({.sql = std::get<std::string>(row[0])});
  return dump;
}

std::string ReferenceDatabase::SerializeFile() {
  sqlite3_int64 size = 0;
  unsigned char* bytes = sqlite3_serialize(handle_.get(), "main", &size, 0);
  std::string file(bytes, bytes + size);
  sqlite3_free(bytes);
  return file;
}

Status CompareResults(const Program& program, const std::vector<StepResult>& expected,
                      const std::vector<StepResult>& actual) {
  if (expected.size() != actual.size()) {
    return MakeError(ErrorCode::kInternal, "expected {} step results, got {}", expected.size(),
                     actual.size());
  }
  for (size_t index = 0; index < expected.size(); ++index) {
    const std::string difference = DescribeDifference(expected[index], actual[index]);
    if (!difference.empty()) {
      return MakeError(ErrorCode::kInternal, "step {} ({}): {}", index, program.steps[index].sql,
                       difference);
    }
  }
  return {};
}

}  // namespace wakedb
