#pragma once

#include <fmt/compile.h>

#include <charconv>
#include <cstring>
#include <iterator>
#include <string>
#include <string_view>
#include <utility>

#include "base/result.h"

namespace wakedb {

// Appends a quoted JSON string. Each byte that is not part of valid UTF-8 becomes U+FFFD. It
// yields in a text of more than kTextSliceBytes.
void AppendJsonString(std::string& output, std::string_view text);

// Appends the shortest text that parses back to `value`. Infinities are 1e999 and -1e999.
void AppendJsonDouble(std::string& output, double value);

inline constexpr size_t kMaxIntegerLength = 20;

template <std::integral T>
void AppendJsonInteger(std::string& output, T value) {
  char digits[kMaxIntegerLength];
  output.append(digits, std::to_chars(digits, std::end(digits), value).ptr - digits);
}

// Collects short appends to a string, each of which would otherwise be two calls. `output` is
// complete after its destruction.
class JsonAppender {
 public:
  explicit JsonAppender(std::string& output) : output_(output) {}
  JsonAppender(const JsonAppender&) = delete;
  ~JsonAppender() { FlushBuffer(); }

  // Inlining makes the size of a literal a constant.
  [[gnu::always_inline]] void operator+=(std::string_view text) {
    if (text.size() > sizeof(buffer_) - size_) {
      FlushBuffer() += text;
    } else if (!text.empty()) {
      std::memcpy(buffer_ + size_, text.data(), text.size());
      size_ += text.size();
    }
  }
  [[gnu::always_inline]] void operator+=(char character) { *this += {&character, 1}; }

  // Like AppendJsonString().
  void AppendString(std::string_view text);

  void AppendInteger(std::integral auto value) {
    if (sizeof(buffer_) - size_ < kMaxIntegerLength) FlushBuffer();
    size_ = fmt::format_to(buffer_ + size_, FMT_COMPILE("{}"), value) - buffer_;
  }

  // Returns the output, to which the caller may then append directly.
  std::string& FlushBuffer() { return output_.append(buffer_, std::exchange(size_, 0)); }

 private:
  std::string& output_;
  size_t size_ = 0;
  char buffer_[512];
};

// Appends {"code": ..., "message": ...}.
void AppendJsonError(std::string& output, std::string_view code, std::string_view message);
void AppendJsonError(std::string& output, const Error& error);

// Returns a short prefix of a client's text, quoted and escaped, for an error message.
std::string QuoteExcerpt(std::string_view text);

}  // namespace wakedb
