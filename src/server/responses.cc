#include "server/responses.h"

#include "server/json_writer.h"
#include "server/websocket.h"

namespace wakedb {

int GetHttpStatus(ErrorCode code) {
  switch (code) {
    case ErrorCode::kUnavailable:
    case ErrorCode::kTimeout:
    case ErrorCode::kFenced:
      return 503;
    case ErrorCode::kOverloaded:
      return 429;
    case ErrorCode::kOutcomeUnknown:
      return 504;
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kStreamExpired:
      return 400;
    case ErrorCode::kUnauthenticated:
      return 401;
    case ErrorCode::kPermissionDenied:
      return 403;
    case ErrorCode::kNotFound:
      return 404;
    case ErrorCode::kAlreadyExists:
      return 409;
    case ErrorCode::kPreconditionFailed:
      return 412;
    case ErrorCode::kLimitExceeded:
      return 413;
    case ErrorCode::kCorrupt:
    case ErrorCode::kInternal:
      break;
  }
  return 500;
}

void SendJsonResponse(HttpExchange& exchange, int status, std::string_view body) {
  exchange.SendResponse(status, {&kJsonContentType, 1}, body);
}

void SendErrorResponse(HttpExchange& exchange, const Error& error) {
  std::vector<HttpHeaderView> headers{kJsonContentType};
  if (IsRetryable(error.code)) headers.emplace_back("Retry-After", "1");
  if (error.code == ErrorCode::kUnauthenticated) headers.emplace_back("WWW-Authenticate", "Bearer");
  // RFC 6455, section 4.4.
  if (IsWebSocketUpgrade(exchange.GetRequest()))
    headers.emplace_back("Sec-WebSocket-Version", "13");
  std::string body;
  AppendJsonError(body, error);
  exchange.SendResponse(GetHttpStatus(error.code), headers, body);
}

void SendMethodNotAllowed(HttpExchange& exchange, std::string_view allowed_methods) {
  const HttpHeaderView headers[] = {kJsonContentType, {"Allow", allowed_methods}};
  std::string body;
  AppendJsonError(
      body, "METHOD_NOT_ALLOWED",
      fmt::format("this path accepts {}, not {}", allowed_methods, exchange.GetRequest().method));
  exchange.SendResponse(405, headers, body);
}

}  // namespace wakedb
