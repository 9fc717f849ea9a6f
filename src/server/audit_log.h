#pragma once

#include <absl/functional/function_ref.h>

#include "http/server.h"

namespace wakedb {

// Calls `handler` for an authorized administration request, and then logs `audit` unless the
// request only reads metadata.
Status RunAuditedRequest(HttpExchange& exchange, absl::FunctionRef<Status(HttpExchange&)> handler);

// Logs `access_denied`, at a limited rate, if `error` is kUnauthenticated or kPermissionDenied.
// `database_name` is empty for administration, and `token` is empty if the client sent none.
void LogAccessDenial(std::string_view database_name, std::string_view token, const Error& error,
                     uint64_t request_id);

}  // namespace wakedb
