#include "bench/peak/database_client.h"

#include "server/jwt.h"

namespace wakedb::bench {
namespace {

constexpr Duration kReadAttemptTimeout = 3s;
// Outlasts a pause of 30 s, so that the answers of a deposed primary are checked too.
constexpr Duration kWriteAttemptTimeout = 40s;
// The value of the nodes' Retry-After header.
constexpr Duration kRefusalDelay = 1s;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

DatabaseClient::DatabaseClient(const NodeRouter& router, std::string database)
    : router_(router), database_(std::move(database)) {
  const std::string& private_key = router.GetOptions().private_key_pem;
  if (private_key.empty()) return;
  const int64_t issue_seconds = (GetWallTime() - 1h).time_since_epoch() / 1s;
  token_ = SignJwt(fmt::format(R"({{"id":"{}","iat":{}}})", database_, issue_seconds), private_key)
               .value();
}

Result<std::string> DatabaseClient::SendAttempt(const RoutedNode& node,
                                                const EncodedPipeline& pipeline,
                                                const Freshness& freshness, Duration timeout,
                                                Outcome& outcome) {
  if (uses_websocket_) {
    std::shared_ptr<WebSocketSession> session = sessions_[&node];
    if (!session || session->IsClosed()) {
      session = sessions_[&node] = std::make_shared<WebSocketSession>(
          node.endpoint, database_, token_.empty() ? node.endpoint.GetBearerToken() : token_);
    }
    return session->SendRequest(EncodeRequestFields(pipeline.queries, freshness),
                                GetTime() + timeout, outcome);
  }
  HttpRequest request = BuildPipelineRequest(database_, pipeline.body, freshness);
  if (!token_.empty()) request.headers.emplace_back("Authorization", "Bearer " + token_);
  ASSIGN_OR_RETURN(HttpResponse response,
                   node.endpoint.SendRequest(std::move(request), outcome.retry_count, timeout));
  ReadPipelineHeaders(response.headers, outcome);
  return std::move(response.body);
}

void DatabaseClient::SendPipeline(size_t region_index, const EncodedPipeline& pipeline,
                                  const Freshness& freshness, TimePoint deadline,
                                  Outcome& outcome) {
  const bool is_write = pipeline.grouping == QueryGrouping::kTransaction;
  std::string last_error;
  for (; GetTime() < deadline; SleepFor(AddJitter(kRetryDelay)), ++outcome.retry_count) {
    const RoutedNode* const node = router_.SelectNode(region_index, database_);
    if (node == nullptr) continue;
    const Result<std::string> body = SendAttempt(
        *node, pipeline, freshness, is_write ? kWriteAttemptTimeout : kReadAttemptTimeout, outcome);
    if (body) {
      outcome.status = CheckPipelineResponse(*body, pipeline.queries, pipeline.grouping);
      return;
    }
    const ErrorCode code = body.error().code;
    if (!IsRetryable(code) && (is_write || code != ErrorCode::kOutcomeUnknown)) {
      outcome.status = std::unexpected(body.error());
      return;
    }
    last_error = body.error().message;
    if (code == ErrorCode::kOverloaded) SleepFor(kRefusalDelay);
  }
  outcome.status = MakeError(ErrorCode::kTimeout, "no answer before the deadline; last error: {}",
                             last_error.empty() ? "none" : last_error);
}

}  // namespace wakedb::bench
