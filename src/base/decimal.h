#pragma once

#include <charconv>
#include <concepts>
#include <optional>
#include <string_view>

namespace wakedb {

// Returns nothing unless all of `text` is a decimal number in the range of T.
template <std::integral T>
std::optional<T> ParseDecimal(std::string_view text) {
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

}  // namespace wakedb
