#pragma once

// Index keys as byte strings that can be truncated anywhere. In SQLite's record format the types of
// all columns precede the values, so a prefix of a record is not a prefix of its key.
//
//   key    = column*
//   column = serial_type:u8 value  |  (12 for a blob, 13 for text) escaped_value 00
//
// An escaped value has `00 ff` for each zero byte.

#include <string>
#include <string_view>

namespace wakedb {

inline constexpr size_t kMaxKeyPrefixBytes = 127;

struct KeyPrefix {
  // At most kMaxKeyPrefixBytes.
  std::string bytes;
  // Of the whole record.
  size_t column_count = 0;
};

// `record` may be truncated or malformed.
KeyPrefix ExtractKeyPrefix(std::string_view record);

enum class KeyPadding : uint8_t { kLowestBytes, kHighestBytes };

// Returns a valid record that starts with `prefix`, which may be any bytes. `padding` completes a
// truncated value. The other columns are 1, which is also valid as a rowid.
std::string BuildRecordFromPrefix(std::string_view prefix, size_t column_count,
                                  KeyPadding padding = KeyPadding::kLowestBytes);
std::string BuildRecordFromInteger(int64_t first_column, size_t column_count);

}  // namespace wakedb
