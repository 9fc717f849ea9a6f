#pragma once

#include <absl/strings/string_view.h>

#include <charconv>
#include <concepts>
#include <optional>
#include <string_view>

namespace wakedb {

// Debian's Abseil has its own string_view type.
inline absl::string_view ToAbslView(std::string_view text) { return {text.data(), text.size()}; }
inline std::string_view ToStdView(absl::string_view text) { return {text.data(), text.size()}; }

// Returns nothing unless all of `text` is a decimal number in the range of T.
template <std::integral T>
std::optional<T> ParseDecimal(std::string_view text) {
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

}  // namespace wakedb
