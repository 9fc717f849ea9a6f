#pragma once

// Paths that start with a database's name, and that sort like the names.

#include <fmt/format.h>

#include <string>
#include <string_view>

namespace wakedb {

// It sorts before every character of a name, which '/' does not.
inline constexpr std::string_view kNameTerminator = "!/";

inline std::string MakeNamePath(std::string_view root, std::string_view name,
                                std::string_view suffix) {
  return fmt::format("{}{}{}{}", root, name, kNameTerminator, suffix);
}

// Sorts after every path of `name`, and before those of the next name.
inline std::string MakeNameCursor(std::string_view root, std::string_view name) {
  return name.empty() ? std::string() : MakeNamePath(root, name, "~");
}

struct NamePath {
  std::string_view name;
  // Empty if the path is malformed.
  std::string_view suffix;
};

inline NamePath SplitNamePath(std::string_view root, std::string_view path) {
  path.remove_prefix(root.size());
  const size_t offset = path.find(kNameTerminator);
  if (offset == path.npos) return {path};
  return {path.substr(0, offset), path.substr(offset + kNameTerminator.size())};
}

}  // namespace wakedb
