#include "sql/statement_values.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstring>
#include <ranges>

namespace wakedb {
namespace {

constexpr size_t kInlineValueCount = 32;

using Arguments = absl::InlinedVector<const Value*, kInlineValueCount>;

uint32_t GetColumnCount(const Instance& instance) {
  constexpr uint32_t kMaxColumnCount = 2000;
  return std::min(instance.GetSharedState().column_count, kMaxColumnCount);
}

// Adds the name's size to `total_bytes`, whose limit bounds the host's work for one statement.
std::optional<std::string_view> GetParameterName(const CompiledStatement& statement, size_t number,
                                                 size_t& total_bytes) {
  Instance& instance = statement.GetInstance();
  const auto name = instance.ViewText(statement.CallGuest(kGuestGetParameterName, number));
  total_bytes += name.value_or("").size();
  if (total_bytes > instance.GetHeapBytes()) instance.RejectGuest("overlapping parameter names");
  return name;
}

// Hrana forbids an argument that matches no parameter.
SqlStatus MatchNamedArguments(const CompiledStatement& statement, const Step& step,
                              Arguments& arguments) {
  absl::flat_hash_map<std::string_view, const Value*> values;
  for (const auto& [name, value] : step.named_arguments) values[name] = &value;
  auto unmatched = values;
  size_t name_bytes = 0;
  for (size_t index = 0; index < arguments.size(); ++index) {
    const std::string_view name = GetParameterName(statement, index + 1, name_bytes).value_or("");
    if (name.empty()) continue;
    for (const std::string_view key : {name.substr(1), name}) {
      if (const auto found = values.find(key); found != values.end())
        arguments[index] = found->second;
      unmatched.erase(key);
    }
  }
  if (unmatched.empty()) return {};
  return MakeSqlError("ARGS_INVALID", "argument {} matches no parameter",
                      std::ranges::min(unmatched | std::views::keys));
}

// Returns the value of each parameter.
SqlResult<Arguments> MatchArguments(const CompiledStatement& statement, const Step& step) {
  static const Value kNull;
  const size_t argument_count =
      std::max(step.positional_arguments.size(), step.named_arguments.size());
  if (argument_count > statement.parameter_count) {
    return MakeSqlError("ARGS_INVALID", "statement has {} parameters but received {} arguments",
                        statement.parameter_count, argument_count);
  }
  Arguments arguments(statement.parameter_count, statement.is_explain ? &kNull : nullptr);
  for (size_t index = 0; const Value& value : step.positional_arguments)
    arguments[index++] = &value;
  SqlStatus name_status;
  if (!step.named_arguments.empty()) name_status = MatchNamedArguments(statement, step, arguments);
  if (const auto missing = std::ranges::find(arguments, nullptr); missing != arguments.end()) {
    const size_t number = missing - arguments.begin() + 1;
    size_t name_bytes = 0;
    return MakeSqlError(
        "ARGS_INVALID", "parameter {} has no argument",
        GetParameterName(statement, number, name_bytes).value_or(std::to_string(number)));
  }
  RETURN_IF_ERROR(name_status);
  return arguments;
}

std::string_view GetValueBytes(const Value& value) {
  if (const auto* text = std::get_if<std::string>(&value)) return *text;
  if (const auto* blob = std::get_if<Blob>(&value)) return blob->bytes;
  return {};
}

GuestValue EncodeValue(const Value& value, uint32_t bytes_address) {
  if (const auto* integer = std::get_if<int64_t>(&value))
    return {SQLITE_INTEGER, 0, static_cast<uint64_t>(*integer)};
  if (const auto* real = std::get_if<double>(&value))
    return {SQLITE_FLOAT, 0, std::bit_cast<uint64_t>(*real)};
  if (std::holds_alternative<std::monostate>(value)) return {SQLITE_NULL};
  const uint32_t type = std::holds_alternative<Blob>(value) ? SQLITE_BLOB : SQLITE_TEXT;
  return {type, static_cast<uint32_t>(GetValueBytes(value).size()), bytes_address};
}

ValueView DecodeValue(Instance& instance, const GuestValue& value) {
  if (value.type == SQLITE_INTEGER) return static_cast<int64_t>(value.payload);
  if (value.type == SQLITE_FLOAT) return std::bit_cast<double>(value.payload);
  if (value.type == SQLITE_NULL) return std::monostate();
  const std::span bytes = instance.ViewBytes(value.payload, value.size_bytes);
  const std::string_view view(bytes.data(), bytes.size());
  return value.type == SQLITE_TEXT ? ValueView(view) : ValueView(BlobView{view});
}

}  // namespace

SqlResult<GuestBuffer> BindArguments(const CompiledStatement& statement, const Step& step) {
  ASSIGN_OR_RETURN(const Arguments arguments, MatchArguments(statement, step));
  Instance& instance = statement.GetInstance();
  size_t size_bytes = arguments.size() * sizeof(GuestValue);
  size_t bytes_offset = size_bytes;
  for (const Value* value : arguments) size_bytes += GetValueBytes(*value).size();
  GuestBuffer buffer;
  if (size_bytes > kInputBufferBytes) {
    ASSIGN_OR_RETURN(buffer, AllocateGuestBuffer(instance, size_bytes));
  }
  const uint32_t address = buffer ? buffer.GetAddress() : instance.GetInputBufferAddress();
  char* const output = instance.ViewBytes(address, size_bytes).data();
  for (size_t index = 0; index < arguments.size(); ++index) {
    const GuestValue value = EncodeValue(*arguments[index], address + bytes_offset);
    std::memcpy(output + index * sizeof(value), &value, sizeof(value));
    bytes_offset += GetValueBytes(*arguments[index]).copy(output + bytes_offset, value.size_bytes);
  }
  if (statement.CallGuest(kGuestBind, address, arguments.size()) == SQLITE_OK) return buffer;
  const auto error = GetLastSqlError(instance);
  statement.CallGuest(kGuestReset);
  return error;
}

SqlStatus WriteColumns(const CompiledStatement& statement, ResultWriter& writer) {
  Instance& instance = statement.GetInstance();
  absl::InlinedVector<ColumnView, kInlineValueCount> columns;
  size_t size_bytes = 0;
  for (uint32_t index = 0, count = GetColumnCount(instance); index < count; ++index) {
    const auto name = instance.ViewText(statement.CallGuest(kGuestGetColumnName, index));
    if (!name) return MakeSqlError("SQLITE_NOMEM", "out of memory");
    const auto type = instance.ViewText(statement.CallGuest(kGuestGetColumnType, index));
    size_bytes += name->size() + type.value_or("").size();
    if (size_bytes > instance.GetHeapBytes()) instance.RejectGuest("overlapping column names");
    columns.push_back({*name, type});
  }
  writer.VisitColumns({columns.data(), columns.size()});
  return {};
}

SqlStatus VisitCurrentRow(Instance& instance, RowSizeCheck check_size, RowVisitor visit_row) {
  const SharedState& state = instance.GetSharedState();
  const std::span row =
      instance.ViewBytes(state.row_address, GetColumnCount(instance) * sizeof(GuestValue));
  absl::InlinedVector<ValueView, kInlineValueCount> values;
  size_t size_bytes = 0;
  for (size_t offset = 0; offset < row.size(); offset += sizeof(GuestValue)) {
    GuestValue value;
    std::memcpy(&value, &row[offset], sizeof(value));
    size_bytes += value.size_bytes;
    values.push_back(DecodeValue(instance, value));
  }
  RETURN_IF_ERROR(check_size(size_bytes));
  visit_row({values.data(), values.size()});
  return {};
}

StatementDescription DescribeStatement(const CompiledStatement& statement) {
  StatementDescription description{.is_explain = statement.is_explain,
                                   .is_read_only = statement.is_read_only};
  size_t name_bytes = 0;
  for (size_t number = 1; number <= statement.parameter_count; ++number)
    description.parameter_names.emplace_back(GetParameterName(statement, number, name_bytes));
  return description;
}

}  // namespace wakedb
