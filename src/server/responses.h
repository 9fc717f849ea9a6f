#pragma once

#include "http/server.h"

namespace wakedb {

// @libsql/client reads an error's code only if the content type has no parameter.
inline constexpr HttpHeaderView kJsonContentType{"Content-Type", "application/json"};
inline constexpr std::string_view kCommitTokenHeader = "Wakedb-Commit-Token";

int GetHttpStatus(ErrorCode code);

void SendJsonResponse(HttpExchange& exchange, int status, std::string_view body);

// Sends {"code", "message"} with the status that tells the client whether to retry.
void SendErrorResponse(HttpExchange& exchange, const Error& error);

// `allowed_methods` is the value of the Allow header.
void SendMethodNotAllowed(HttpExchange& exchange, std::string_view allowed_methods);

}  // namespace wakedb
