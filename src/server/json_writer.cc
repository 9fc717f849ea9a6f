#include "server/json_writer.h"

#include <simdjson.h>

#include <bit>
#include <cmath>
#include <cstring>

namespace wakedb {
namespace {

bool NeedsEscape(unsigned char byte) { return byte < 0x20 || byte == '"' || byte == '\\'; }

// Returns the length of the longest prefix without a byte to escape, testing 8 bytes at a time.
size_t CountVerbatimBytes(std::string_view text) {
  constexpr uint64_t kOnes = 0x0101010101010101;
  const auto has_byte_below = [](uint64_t word, uint64_t limit) {
    return (word - kOnes * limit) & ~word & kOnes * 0x80;
  };
  size_t count = 0;
  for (; count + sizeof(uint64_t) <= text.size(); count += sizeof(uint64_t)) {
    uint64_t word = 0;
    std::memcpy(&word, text.data() + count, sizeof(word));
    if (has_byte_below(word, 0x20) | has_byte_below(word ^ kOnes * '"', 1) |
        has_byte_below(word ^ kOnes * '\\', 1)) {
      break;
    }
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

bool IsValidUtf8(std::string_view text) {
  // For short ASCII text this loop is cheaper than the call.
  if (text.size() <= 16) {
    unsigned char all_bits = 0;
    for (const char byte : text) all_bits |= byte;
    if (all_bits < 0x80) return true;
  }
  return simdjson::validate_utf8(text);
}

std::string ReplaceInvalidUtf8(std::string_view text) {
  std::string repaired;
  while (!text.empty()) {
    const int length = std::max(1, std::countl_one(static_cast<unsigned char>(text[0])));
    const std::string_view character = text.substr(0, length);
    const bool is_valid = IsValidUtf8(character);
    repaired += is_valid ? character : "\uFFFD";
    text.remove_prefix(is_valid ? character.size() : 1);
  }
  return repaired;
}

}  // namespace

void AppendJsonString(std::string& output, std::string_view text) {
  output += '"';
  if (IsValidUtf8(text)) {
    AppendEscaped(output, text);
  } else {
    AppendEscaped(output, ReplaceInvalidUtf8(text));
  }
  output += '"';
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
