#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "runtime/network.h"

namespace wakedb {

using HttpHeaderView = std::pair<std::string_view, std::string_view>;
using HttpHeaders = std::vector<std::pair<std::string, std::string>>;

bool EqualsIgnoringCase(std::string_view left, std::string_view right);

// Returns the first header called `name`, compared case-insensitively.
std::optional<std::string_view> FindHeader(std::span<const HttpHeaderView> headers,
                                           std::string_view name);
std::optional<std::string_view> FindHeader(const HttpHeaders& headers, std::string_view name);

constexpr bool CanStatusHaveBody(int status) {
  return status >= 200 && status != 204 && status != 304;
}

// Appends one header line. CR, LF and NUL become spaces, so neither argument can start a new line.
void AppendHeader(std::string& head, std::string_view name, std::string_view value);

// Writes one chunk of a chunked body. Empty `bytes` ends the body.
Status WriteChunk(Socket& socket, std::string_view bytes, TimePoint deadline);

}  // namespace wakedb
