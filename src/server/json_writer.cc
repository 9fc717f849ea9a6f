#include "server/json_writer.h"

#include <simdjson.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "runtime/time_slicer.h"

namespace wakedb {
namespace {

bool NeedsEscape(unsigned char byte) { return byte < 0x20 || byte == '"' || byte == '\\'; }

constexpr uint64_t kOnes = 0x0101010101010101;
constexpr uint64_t kHighBits = kOnes * 0x80;

uint64_t LoadWord(const char* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return word;
}

// Returns 0 unless one of the 8 bytes of `word` needs an escape.
uint64_t FindEscapedBytes(uint64_t word) {
  const auto find_bytes_below = [](uint64_t bytes, uint64_t limit) {
    return (bytes - kOnes * limit) & ~bytes & kHighBits;
  };
  return find_bytes_below(word, 0x20) | find_bytes_below(word ^ kOnes * '"', 1) |
         find_bytes_below(word ^ kOnes * '\\', 1);
}

bool IsVerbatimAscii(std::string_view text) {
  if (text.size() < sizeof(uint64_t)) {
    return std::ranges::none_of(
        text, [](unsigned char byte) { return byte >= 0x80 || NeedsEscape(byte); });
  }
  for (size_t offset = 0; offset < text.size(); offset += sizeof(uint64_t)) {
    // The last word overlaps its predecessor.
    const uint64_t word = LoadWord(text.data() + std::min(offset, text.size() - sizeof(uint64_t)));
    if (FindEscapedBytes(word) | (word & kHighBits)) return false;
  }
  return true;
}

// Returns the length of the longest prefix without a byte to escape.
size_t CountVerbatimBytes(std::string_view text) {
  size_t count = 0;
  while (count + sizeof(uint64_t) <= text.size() &&
         FindEscapedBytes(LoadWord(text.data() + count)) == 0) {
    count += sizeof(uint64_t);
  }
  while (count < text.size() && !NeedsEscape(text[count])) ++count;
  return count;
}

void AppendEscaped(std::string& output, std::string_view text) {
  while (true) {
    const size_t count = CountVerbatimBytes(text);
    output.append(text.substr(0, count));
    if (count == text.size()) return;
    const char byte = text[count];
    if (byte == '"' || byte == '\\' || byte == '\n') {
      output += {'\\', byte == '\n' ? 'n' : byte};
    } else {
      constexpr std::string_view kHexDigits = "0123456789abcdef";
      output += {'\\', 'u', '0', '0', kHexDigits[byte >> 4], kHexDigits[byte & 15]};
    }
    text.remove_prefix(count + 1);
  }
}

std::string ReplaceInvalidUtf8(std::string_view text) {
  std::string repaired;
  while (!text.empty()) {
    const int length = std::max(1, std::countl_one(static_cast<unsigned char>(text[0])));
    const std::string_view character = text.substr(0, length);
    const bool is_valid = simdjson::validate_utf8(character);
    repaired += is_valid ? character : "\uFFFD";
    text.remove_prefix(is_valid ? character.size() : 1);
  }
  return repaired;
}

void AppendStringContent(std::string& output, std::string_view text) {
  if (IsVerbatimAscii(text)) {
    output += text;
  } else if (simdjson::validate_utf8(text)) {
    AppendEscaped(output, text);
  } else {
    AppendEscaped(output, ReplaceInvalidUtf8(text));
  }
}

// Returns the size of a prefix of at most kTextSliceBytes that splits no valid character. `text`
// must be longer.
size_t FindSliceSize(std::string_view text) {
  constexpr size_t kMaxCharacterBytes = 4;
  for (size_t size = kTextSliceBytes; size > kTextSliceBytes - kMaxCharacterBytes; --size) {
    if ((text[size] & 0xc0) != 0x80) return size;
  }
  return kTextSliceBytes;
}

}  // namespace

void AppendJsonString(std::string& output, std::string_view text) {
  output += '"';
  while (text.size() > kTextSliceBytes) {
    const size_t size = FindSliceSize(text);
    AppendStringContent(output, text.substr(0, size));
    text.remove_prefix(size);
    EndTextSlice();
  }
  AppendStringContent(output, text);
  output += '"';
}

void JsonAppender::AppendString(std::string_view text) {
  if (text.size() > sizeof(buffer_) || !IsVerbatimAscii(text))
    return AppendJsonString(FlushBuffer(), text);
  *this += '"';
  *this += text;
  *this += '"';
}

void AppendJsonDouble(std::string& output, double value) {
  if (std::isfinite(value)) {
    char digits[32];
    const std::string_view text(digits, std::to_chars(digits, std::end(digits), value).ptr);
    output += text;
    // Parsers that distinguish integers would change the type, and drop the sign of -0.
    if (text.find_first_of(".e") == std::string_view::npos) output += ".0";
  } else {
    output += std::isnan(value) ? "null" : value > 0 ? "1e999" : "-1e999";
  }
}

void AppendJsonError(std::string& output, std::string_view code, std::string_view message) {
  output += R"({"code":)";
  AppendJsonString(output, code);
  output += R"(,"message":)";
  AppendJsonString(output, message);
  output += '}';
}

void AppendJsonError(std::string& output, const Error& error) {
  AppendJsonError(output, GetErrorCodeName(error.code), error.message);
}

std::string QuoteExcerpt(std::string_view text) {
  constexpr size_t kMaxLength = 200;
  std::string quoted;
  AppendJsonString(quoted, text.substr(0, kMaxLength));
  if (text.size() > kMaxLength) quoted += "...";
  return quoted;
}

}  // namespace wakedb
