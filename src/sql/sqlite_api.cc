#include "sql/sqlite_api.h"

#include "runtime/memory_budget.h"
#include "sql/statement_values.h"
#include "sql/table_copy.h"

namespace wakedb {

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

namespace {

constexpr uint32_t kMaxParameterCount = 32766;
// A message can quote a value of any size.
constexpr size_t kMaxMessageBytes = 4 * kKiB;
constexpr size_t kMaxQueryResultBytes = 64 * kMiB;

std::optional<std::string> FormatValue(const ValueView& value) {
  if (const auto* integer = std::get_if<int64_t>(&value)) return std::to_string(*integer);
  if (const auto* real = std::get_if<double>(&value)) return fmt::format("{}", *real);
  if (const auto* text = std::get_if<std::string_view>(&value)) return std::string(*text);
  if (const auto* blob = std::get_if<BlobView>(&value)) return std::string(blob->bytes);
  return std::nullopt;
}

}  // namespace

SqlStatus VisitRows(const CompiledStatement& statement, RowVisitor visit_row) {
  size_t total_bytes = 0;
  MemoryReservation reservation;
  const auto check_size = [&](size_t size_bytes) -> SqlStatus {
    total_bytes += sizeof(TextRow) + size_bytes;
    if (total_bytes > kMaxQueryResultBytes) {
      return MakeSqlError("SQLITE_NOMEM", "schema query exceeds the limit of {} bytes",
                          kMaxQueryResultBytes);
    }
    if (const Status status = reservation.GrowTo(total_bytes); !status)
      return MakeSqlError("SQLITE_NOMEM", "{}", status.error().message);
    return {};
  };
  while (true) {
    const uint32_t code = statement.CallGuest(kGuestStep, /*second=*/true);
    if (code == SQLITE_DONE) return {};
    if (code != SQLITE_ROW) return GetLastSqlError(statement.GetInstance());
    RETURN_IF_ERROR(VisitCurrentRow(statement.GetInstance(), check_size, visit_row));
  }
}

std::unexpected<SqlError> GetLastSqlError(Instance& instance) {
  const std::string_view code = GetResultCodeName(instance.CallGuest(kGuestGetErrorCode));
  const auto message = instance.ViewText(instance.CallGuest(kGuestGetErrorMessage));
  return std::unexpected(
      SqlError{code, std::string(message.value_or("").substr(0, kMaxMessageBytes))});
}

SqlResult<GuestBuffer> AllocateGuestBuffer(Instance& instance, size_t size_bytes) {
  GuestBuffer buffer(instance,
                     instance.CallGuest(kGuestAllocate, std::min<size_t>(size_bytes, UINT32_MAX)));
  if (buffer && !instance.ViewBytes(buffer.GetAddress(), size_bytes).empty()) return buffer;
  return MakeSqlError("SQLITE_NOMEM", "out of memory");
}

SqlResult<CompiledStatement> GuestScript::CompileStatement(size_t& offset) {
  if (!text_) {
    ASSIGN_OR_RETURN(text_, AllocateGuestBuffer(instance_, sql_.size() + 1));
    const std::span text = instance_.ViewBytes(text_.GetAddress(), sql_.size() + 1);
    text[sql_.copy(text.data(), sql_.size())] = '\0';
  }
  // SQLite takes an unknown name in double quotes for a string, so a table's rebuild would fill
  // that column with its own name. A name in backticks must exist.
  for (const std::string_view column : FindCopiedColumns(std::string_view(sql_).substr(offset))) {
    if (!column.starts_with('"') || column.find_first_of("\"`", 1) != column.size() - 1) continue;
    const std::span name =
        instance_.ViewBytes(text_.GetAddress() + (column.data() - sql_.data()), column.size());
    if (!name.empty()) name.front() = name.back() = '`';
  }
  if (instance_.CallGuest(kGuestPrepare, text_.GetAddress() + offset) != SQLITE_OK ||
      instance_.IsStopped()) {
    return GetLastSqlError(instance_);
  }
  const SharedState& state = instance_.GetSharedState();
  offset = std::min(sql_.size(), offset + std::max(1u, state.consumed_sql_bytes));
  return CompiledStatement{{instance_, state.statement},
                           state.statement_bytes,
                           std::min(state.parameter_count, kMaxParameterCount),
                           state.is_explain != 0,
                           state.is_read_only != 0,
                           state.column_count > 0};
}

SqlResult<CompiledStatement> CompileStatement(Instance& instance, std::string_view sql) {
  size_t offset = 0;
  ASSIGN_OR_RETURN(CompiledStatement statement,
                   GuestScript(instance, sql).CompileStatement(offset));
  if (!statement) return MakeSqlError("SQL_NO_STATEMENT", "SQL contains no statement");
  return statement;
}

SqlResult<std::optional<std::string>> QueryText(Instance& instance, const std::string& sql) {
  std::optional<std::string> text;
  GuestScript script(instance, sql);
  for (size_t offset = 0; offset < sql.size();) {
    ASSIGN_OR_RETURN(const CompiledStatement statement, script.CompileStatement(offset));
    if (!statement) break;
    RETURN_IF_ERROR(VisitRows(statement, [&](std::span<const ValueView> values) {
      if (!values.empty()) text = FormatValue(values[0]);
    }));
  }
  return text;
}

SqlResult<TextRows> QueryRows(Instance& instance, const std::string& sql,
                              std::initializer_list<std::string_view> arguments) {
  ASSIGN_OR_RETURN(const CompiledStatement statement, CompileStatement(instance, sql));
  Step step;
  for (const std::string_view argument : arguments)
    step.positional_arguments.emplace_back(std::string(argument));
  ASSIGN_OR_RETURN(const GuestBuffer buffer, BindArguments(statement, step));
  TextRows rows;
  RETURN_IF_ERROR(VisitRows(statement, [&](std::span<const ValueView> values) {
    TextRow& row = rows.emplace_back();
    for (size_t index = 0; index < std::min(row.size(), values.size()); ++index)
      row[index] = FormatValue(values[index]).value_or("");
  }));
  return rows;
}

void SetHandleOption(Instance& instance, int option, bool is_enabled) {
  instance.CallGuest(kGuestSetOption, option, is_enabled);
}

}  // namespace wakedb
