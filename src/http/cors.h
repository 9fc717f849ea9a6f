#pragma once

// Cross-origin resource sharing, as in the Fetch standard. A token is an ordinary header, so no
// response allows cookies. An allowed origin is "*" or the exact value of an Origin header.

#include "http/message.h"

namespace wakedb {

// "*" does not cover Authorization.
inline constexpr HttpHeaderView kPreflightHeaders[] = {
    {"Access-Control-Allow-Methods", "*"},
    {"Access-Control-Allow-Headers", "Authorization, *"},
    {"Access-Control-Max-Age", "7200"}};

// Fails unless `origin` is "*", or has the form in which a browser sends it.
Status ValidateAllowedOrigin(std::string_view origin);

bool IsAllowedPreflight(std::span<const std::string> allowed_origins, std::string_view method,
                        std::span<const HttpHeaderView> request_headers);

// Appends to `response_head` the lines that let an allowed origin read the response.
void AppendCorsHeaders(std::string& response_head, std::span<const std::string> allowed_origins,
                       std::span<const HttpHeaderView> request_headers);

}  // namespace wakedb
