#include "server/audit_log.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "base/log_rate_limiter.h"
#include "base/sha256.h"
#include "server/authenticator.h"
#include "server/json_writer.h"
#include "server/responses.h"
#include "server/text.h"

namespace wakedb {
namespace {

// Records the response's status, and the request's body unless it is streamed.
struct RecordingExchange final : HttpExchange {
  explicit RecordingExchange(HttpExchange& wrapped) : exchange(wrapped) {}

  const HttpRequestHead& GetRequest() const override { return exchange.GetRequest(); }
  std::stop_token GetDisconnectToken() override { return exchange.GetDisconnectToken(); }
  std::stop_token GetStopToken() const override { return exchange.GetStopToken(); }
  Result<std::string_view> ReadBody(size_t max_size) override {
    ASSIGN_OR_RETURN(request_body, exchange.ReadBody(max_size));
    return request_body;
  }
  Result<size_t> ReadBodyChunk(std::span<char> buffer) override {
    return exchange.ReadBodyChunk(buffer);
  }
  void SendResponse(int status, std::span<const HttpHeaderView> headers,
                    std::string_view body) override {
    response_status = status;
    exchange.SendResponse(status, headers, body);
  }
  Status BeginResponse(int status, std::span<const HttpHeaderView> headers,
                       std::optional<uint64_t> content_length) override {
    response_status = status;
    return exchange.BeginResponse(status, headers, content_length);
  }
  Status WriteResponseChunk(std::string_view bytes) override {
    return exchange.WriteResponseChunk(bytes);
  }
  Status FinishResponse() override { return exchange.FinishResponse(); }
  Result<std::unique_ptr<Socket>> UpgradeConnection(
      std::span<const HttpHeaderView> headers) override {
    return exchange.UpgradeConnection(headers);
  }

  HttpExchange& exchange;
  std::string_view request_body;
  int response_status = 0;
};

std::string ComputeTokenFingerprint(std::string_view token) {
  if (token.empty()) return "none";
  return absl::BytesToHexString(ToAbslView(ComputeSha256(token).GetBytes().substr(0, 8)));
}

}  // namespace

Status RunAuditedRequest(HttpExchange& exchange, absl::FunctionRef<Status(HttpExchange&)> handler) {
  const HttpRequestHead& head = exchange.GetRequest();
  if (head.method == "GET" && !head.path.ends_with("/export")) return handler(exchange);
  RecordingExchange recorder(exchange);
  Status status = handler(recorder);
  spdlog::info(
      "audit method={} path={:?} query={:?} body={:?} token={} forwarded_for={} status={} "
      "duration_ms={:.0f} request_id={:016x}",
      head.method, head.path, head.query, recorder.request_body,
      ComputeTokenFingerprint(FindBearerToken(head.headers)),
      QuoteExcerpt(FindHeader(head.headers, "X-Forwarded-For").value_or("")),
      status ? recorder.response_status : GetHttpStatus(status.error().code),
      ToMilliseconds(GetTime() - head.arrival_time), head.id);
  return status;
}

void LogAccessDenial(std::string_view database_name, std::string_view token, const Error& error,
                     uint64_t request_id) {
  if (error.code != ErrorCode::kUnauthenticated && error.code != ErrorCode::kPermissionDenied)
    return;
  static LogRateLimiter limiter;
  if (const auto suppressed_count = limiter.AdmitLine(database_name, GetTime())) {
    spdlog::warn("access_denied database={} token={} reason={} request_id={:016x} suppressed={}",
                 QuoteExcerpt(database_name), ComputeTokenFingerprint(token),
                 QuoteExcerpt(error.message), request_id, *suppressed_count);
  }
}

}  // namespace wakedb
