#include "http/cors.h"

#include <algorithm>

namespace wakedb {
namespace {

std::optional<std::string_view> FindAllowedOrigin(std::span<const std::string> allowed_origins,
                                                  std::span<const HttpHeaderView> headers) {
  const std::optional<std::string_view> origin = FindHeader(headers, "Origin");
  if (!origin) return std::nullopt;
  for (const std::string& allowed : allowed_origins) {
    if (allowed == *origin || allowed == "*") return allowed;
  }
  return std::nullopt;
}

}  // namespace

Status ValidateAllowedOrigin(std::string_view origin) {
  if (origin == "*") return {};
  constexpr std::string_view kSeparator = "://";
  const std::string_view scheme = origin.substr(0, origin.find(kSeparator));
  const std::string_view authority =
      origin.substr(std::min(origin.size(), scheme.size() + kSeparator.size()));
  const auto is_valid_part = [](std::string_view part) {
    return !part.empty() &&
           part.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789+-._:[]") == part.npos;
  };
  const bool has_default_port = (scheme == "http" && authority.ends_with(":80")) ||
                                (scheme == "https" && authority.ends_with(":443"));
  if (is_valid_part(scheme) && is_valid_part(authority) && !has_default_port) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "expected \"*\" or SCHEME://HOST[:PORT] in lower case, without a path, wildcard "
                   "or default port, got {:?}",
                   origin);
}

bool IsAllowedPreflight(std::span<const std::string> allowed_origins, std::string_view method,
                        std::span<const HttpHeaderView> request_headers) {
  return method == "OPTIONS" && FindHeader(request_headers, "Access-Control-Request-Method") &&
         FindAllowedOrigin(allowed_origins, request_headers);
}

void AppendCorsHeaders(std::string& response_head, std::span<const std::string> allowed_origins,
                       std::span<const HttpHeaderView> request_headers) {
  if (allowed_origins.empty()) return;
  AppendHeader(response_head, "Vary", "Origin");
  if (const auto origin = FindAllowedOrigin(allowed_origins, request_headers)) {
    AppendHeader(response_head, "Access-Control-Allow-Origin", *origin);
    AppendHeader(response_head, "Access-Control-Expose-Headers", "*");
  }
}

}  // namespace wakedb
