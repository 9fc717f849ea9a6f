#include "base/identifiers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <charconv>

namespace wakedb {

std::optional<UniqueId> UniqueId::ParseHex(std::string_view text) {
  if (text.size() != 32 || text.find_first_not_of("0123456789abcdef") != std::string_view::npos) {
    return std::nullopt;
  }
  UniqueId id;
  std::from_chars(text.begin(), text.begin() + 16, id.high, 16);
  std::from_chars(text.begin() + 16, text.end(), id.low, 16);
  return id;
}

std::string UniqueId::ToString() const { return fmt::format("{:016x}{:016x}", high, low); }

Status ValidateName(std::string_view kind, std::string_view name) {
  constexpr size_t kMaxLength = 128;
  const auto is_allowed = [](char c) { return absl::ascii_isalnum(c) || c == '_' || c == '-'; };
  if (!name.empty() && name.size() <= kMaxLength && std::ranges::all_of(name, is_allowed))
    return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "{} name \"{}\" must be 1 to {} characters from [A-Za-z0-9_-]", kind,
                   absl::CHexEscape(std::string(name.substr(0, kMaxLength + 1))), kMaxLength);
}

}  // namespace wakedb
