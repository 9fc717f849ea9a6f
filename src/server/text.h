#pragma once

#include <absl/strings/string_view.h>

#include <string_view>

namespace wakedb {

// Debian's Abseil has its own string_view type.
inline absl::string_view ToAbslView(std::string_view text) { return {text.data(), text.size()}; }
inline std::string_view ToStdView(absl::string_view text) { return {text.data(), text.size()}; }

}  // namespace wakedb
