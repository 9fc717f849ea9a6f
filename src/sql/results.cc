#include "sql/results.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>

#include "sql/result_writer.h"

namespace wakedb {

template <>
struct Codec<std::string_view> {
  static void Write(std::string& output, std::string_view value) {
    AppendLengthPrefixed(output, value);
  }
  static void Read(ByteReader& reader, std::string_view& value) {
    value = reader.ReadLengthPrefixed();
  }
};

namespace {

enum class EventKind : uint8_t {
  kStepBegin,
  kColumns,
  kRow,
  kDescription,
  kStepEnd,
  kStepError,
  kMaxValue = kStepError,
};

std::string_view GetTextOrBlob(const ValueView& value) {
  if (const auto* text = std::get_if<std::string_view>(&value)) return *text;
  const auto* blob = std::get_if<BlobView>(&value);
  return blob != nullptr ? blob->bytes : std::string_view();
}

// Stores the bytes of Codec<ValueView>, without a capacity check for each.
char* StoreValue(char* output, const ValueView& value) {
  output = StoreVarint(output, value.index());
  if (std::holds_alternative<std::monostate>(value)) return output;
  if (const auto* integer = std::get_if<int64_t>(&value))
    return StoreVarint(output, EncodeZigzag(*integer));
  if (const auto* real = std::get_if<double>(&value)) {
    return std::ranges::copy(std::bit_cast<std::array<char, sizeof(double)>>(*real), output).out;
  }
  const std::string_view bytes = GetTextOrBlob(value);
  output = StoreVarint(output, bytes.size());
  return output + bytes.copy(output, bytes.size());
}

template <typename T>
void DecodeEvent(ByteReader& reader, ResultVisitor& visitor,
                 void (ResultVisitor::*visit)(std::span<const T>)) {
  absl::InlinedVector<T, 32> elements;
  uint64_t count = ReadBoundedVarint(reader, reader.GetRemaining().size());
  for (; count > 0 && !reader.HasFailed(); --count) ReadFields(reader, elements.emplace_back());
  if (!reader.HasFailed()) (visitor.*visit)({elements.data(), elements.size()});
}

template <typename... Parameters>
void DecodeEvent(ByteReader& reader, ResultVisitor& visitor,
                 void (ResultVisitor::*visit)(Parameters...)) {
  std::tuple<std::remove_cvref_t<Parameters>...> arguments;
  std::apply(
      [&](auto&... fields) {
        ReadFields(reader, fields...);
        if (!reader.HasFailed()) (visitor.*visit)(fields...);
      },
      arguments);
}

}  // namespace

void ResultWriter::VisitStepBegin(uint32_t step_index) {
  WriteFields(output_, EventKind::kStepBegin, step_index);
}

void ResultWriter::VisitColumns(std::span<const ColumnView> columns) {
  WriteFields(output_, EventKind::kColumns, columns.size());
  for (const ColumnView& column : columns) WriteFields(output_, column);
}

void ResultWriter::VisitRow(std::span<const ValueView> values) {
  WriteFields(output_, EventKind::kRow, values.size());
  const size_t initial_size = output_.size();
  size_t max_size = initial_size;
  for (const ValueView& value : values)
    max_size += 1 + kMaxLeb128Bytes + GetTextOrBlob(value).size();
  output_.resize_and_overwrite(max_size, [&](char* bytes, size_t) {
    char* end = bytes + initial_size;
    for (const ValueView& value : values) end = StoreValue(end, value);
    return end - bytes;
  });
}

void ResultWriter::VisitDescription(const StatementDescription& description) {
  WriteFields(output_, EventKind::kDescription, description);
}

void ResultWriter::VisitStepEnd(const StepSummary& summary) {
  WriteFields(output_, EventKind::kStepEnd, summary);
}

void ResultWriter::VisitStepError(std::string_view code, std::string_view message) {
  WriteFields(output_, EventKind::kStepError, code, message);
}

Status DecodeResults(std::string_view events, ResultVisitor& visitor) {
  ByteReader reader(events);
  while (!reader.IsAtEnd()) {
    EventKind kind{};
    ReadFields(reader, kind);
    switch (kind) {
      case EventKind::kStepBegin:
        DecodeEvent(reader, visitor, &ResultVisitor::VisitStepBegin);
        break;
      case EventKind::kColumns:
        DecodeEvent(reader, visitor, &ResultVisitor::VisitColumns);
        break;
      case EventKind::kRow:
        DecodeEvent(reader, visitor, &ResultVisitor::VisitRow);
        break;
      case EventKind::kDescription:
        DecodeEvent(reader, visitor, &ResultVisitor::VisitDescription);
        break;
      case EventKind::kStepEnd:
        DecodeEvent(reader, visitor, &ResultVisitor::VisitStepEnd);
        break;
      case EventKind::kStepError:
        DecodeEvent(reader, visitor, &ResultVisitor::VisitStepError);
        break;
    }
  }
  if (reader.HasFailed()) {
    return MakeError(ErrorCode::kCorrupt, "result events are malformed ({} bytes)", events.size());
  }
  return {};
}

}  // namespace wakedb
