#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace wakedb {

using HttpHeaderView = std::pair<std::string_view, std::string_view>;
using HttpHeaders = std::vector<std::pair<std::string, std::string>>;

// Returns the first header called `name`, compared case-insensitively.
std::optional<std::string_view> FindHeader(std::span<const HttpHeaderView> headers,
                                           std::string_view name);
std::optional<std::string_view> FindHeader(const HttpHeaders& headers, std::string_view name);

}  // namespace wakedb
