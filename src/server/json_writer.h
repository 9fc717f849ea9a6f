#pragma once

#include <charconv>
#include <iterator>
#include <string>
#include <string_view>

#include "base/result.h"

namespace wakedb {

// Appends a quoted JSON string. Each byte that is not part of valid UTF-8 becomes U+FFFD.
void AppendJsonString(std::string& output, std::string_view text);

// Appends the shortest text that parses back to `value`. Infinities are 1e999 and -1e999.
void AppendJsonDouble(std::string& output, double value);

template <std::integral T>
void AppendJsonInteger(std::string& output, T value) {
  char digits[24];
  output.append(digits, std::to_chars(digits, std::end(digits), value).ptr - digits);
}

// Appends {"code": ..., "message": ...}.
void AppendJsonError(std::string& output, std::string_view code, std::string_view message);
void AppendJsonError(std::string& output, const Error& error);

// Returns a short prefix of a client's text, quoted and escaped, for an error message.
std::string QuoteExcerpt(std::string_view text);

}  // namespace wakedb
