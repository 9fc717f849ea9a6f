#include "storage/key_prefix.h"

#include "storage/btree_page.h"

namespace wakedb {
namespace {

constexpr uint8_t kConstantOneType = 9;
constexpr uint8_t kEmptyBlobType = 12;
constexpr uint8_t kEmptyTextType = 13;

// Removes an escaped value and its terminator from `prefix`, and appends the value to `output`.
// Returns false if the value is truncated.
bool ConsumeEscapedValue(std::string_view& prefix, std::string& output) {
  while (!prefix.empty()) {
    const char byte = prefix.front();
    prefix.remove_prefix(1);
    if (byte == '\0') {
      if (!prefix.starts_with('\xff')) return true;
      prefix.remove_prefix(1);
    }
    output.push_back(byte);
  }
  return false;
}

}  // namespace

KeyPrefix ExtractKeyPrefix(std::string_view record) {
  std::string_view header = record;
  uint64_t header_size = 0;
  if (!ConsumeSqliteVarint(header, header_size) || header_size > record.size()) return {};
  std::string_view values = record.substr(header_size);
  KeyPrefix prefix;
  for (uint64_t type = 0;
       header.size() > record.size() - header_size && ConsumeSqliteVarint(header, type);) {
    ++prefix.column_count;
    const std::string_view value = values.substr(0, GetSerialTypeSize(type));
    values.remove_prefix(value.size());
    if (prefix.bytes.size() >= kMaxKeyPrefixBytes) continue;
    const bool is_escaped = type >= kEmptyBlobType;
    prefix.bytes.push_back(static_cast<char>(is_escaped ? kEmptyBlobType + type % 2 : type));
    for (const char byte : value.substr(0, kMaxKeyPrefixBytes)) {
      prefix.bytes.push_back(byte);
      if (is_escaped && byte == '\0') prefix.bytes.push_back('\xff');
    }
    if (is_escaped) prefix.bytes.push_back('\0');
  }
  prefix.bytes.resize(std::min(prefix.bytes.size(), kMaxKeyPrefixBytes));
  return prefix;
}

std::string BuildRecordFromPrefix(std::string_view prefix, size_t column_count,
                                  KeyPadding padding) {
  const bool pads_high = padding == KeyPadding::kHighestBytes;
  std::string types;
  std::string values;
  for (size_t column_index = 0; column_index < column_count; ++column_index) {
    uint64_t type = kConstantOneType;
    if (!prefix.empty()) {
      type = std::min(static_cast<uint8_t>(prefix.front()), kEmptyTextType);
      prefix.remove_prefix(1);
    }
    const size_t offset = values.size();
    if (type >= kEmptyBlobType) {
      if (!ConsumeEscapedValue(prefix, values) && pads_high) values.push_back('\xff');
      type += 2 * (values.size() - offset);
    } else {
      values += prefix.substr(0, GetSerialTypeSize(type));
      prefix.remove_prefix(values.size() - offset);
      values.resize(offset + GetSerialTypeSize(type), pads_high ? '\xff' : '\0');
    }
    AppendSqliteVarint(types, type);
  }
  std::string record;
  // The size includes its own varint.
  AppendSqliteVarint(record, types.size() + (types.size() < 0x7f ? 1 : 2));
  return record.append(types).append(values);
}

std::string BuildRecordFromInteger(int64_t first_column, size_t column_count) {
  const uint64_t magnitude = first_column < 0 ? ~first_column : first_column;
  char type = 1;
  while (magnitude >> (8 * GetSerialTypeSize(type) - 1) != 0) ++type;
  std::string prefix(1, type);
  for (size_t byte_index = GetSerialTypeSize(type); byte_index-- > 0;) {
    prefix.push_back(static_cast<char>(first_column >> (8 * byte_index)));
  }
  return BuildRecordFromPrefix(prefix, column_count);
}

}  // namespace wakedb
