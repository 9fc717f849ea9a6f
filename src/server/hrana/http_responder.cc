#include "server/hrana/http_responder.h"

#include "server/responses.h"

namespace wakedb {
namespace {

// Returns an empty string if the request waited for neither a wake nor the store.
std::string FormatServerTiming(const QueryTiming& timing) {
  if (timing.wake_time + timing.page_wait_time + timing.commit_wait_time == Duration::zero() &&
      timing.store_request_count == 0) {
    return {};
  }
  return fmt::format(
      "wake;dur={:.3f}, pages;dur={:.3f}, commit;dur={:.3f}, rounds;desc={}, gets;desc={}",
      ToMilliseconds(timing.wake_time), ToMilliseconds(timing.page_wait_time),
      ToMilliseconds(timing.commit_wait_time), timing.store_round_count,
      timing.store_request_count);
}

}  // namespace

Status HttpResponder::ExecutePipeline(Session& session, const QueryRequest& query,
                                      std::span<const HranaRequest> requests,
                                      const std::optional<std::string>& next_baton) {
  ResponseEncoder encoder;
  if (!query.program.steps.empty()) {
    ASSIGN_OR_RETURN(response_, session.ExecuteQuery(query, nullptr));
    RETURN_IF_ERROR(encoder.EncodeEvents(response_->results, query.program.steps.size()));
  }
  body_ = encoder.FormatPipelineBody(requests, next_baton);
  return {};
}

Status HttpResponder::ExecuteCursor(Session& session, const QueryRequest& query,
                                    const std::optional<std::string>& next_baton) {
  body_ += '{';
  AppendBatonFields(body_, next_baton);
  body_ += "}\n";
  CursorEncoder encoder(body_);
  const ByteSink sink = [&](std::string_view events) -> Status {
    RETURN_IF_ERROR(encoder.EncodeEvents(events));
    return SendCursorEntries();
  };
  ASSIGN_OR_RETURN(response_, session.ExecuteQuery(query, &sink));
  RETURN_IF_ERROR(encoder.EncodeEvents(response_->results));
  // A streamed response's headers precede the token, so the last line carries it.
  body_.resize(body_.rfind('}'));
  AppendTokenFields(body_, *response_);
  body_ += "}\n";
  return {};
}

Status HttpResponder::FinishResponse(Status status) {
  if (!is_streaming_) {
    if (status) SendWholeResponse();
    return status;
  }
  if (!status) CursorEncoder(body_).EncodeError(status.error());
  // A write fails only if the client is gone.
  if (exchange_.WriteResponseChunk(body_)) std::ignore = exchange_.FinishResponse();
  return {};
}

Status HttpResponder::SendCursorEntries() {
  // The last line is held back, in case it is the one that has to carry the token.
  const size_t size = body_.rfind('\n', body_.size() - 2) + 1;
  if (size == 0) return {};
  if (!std::exchange(is_streaming_, true)) {
    RETURN_IF_ERROR(exchange_.BeginResponse(200, {&kJsonContentType, 1}, std::nullopt));
  }
  RETURN_IF_ERROR(exchange_.WriteResponseChunk(std::string_view(body_).substr(0, size)));
  body_.erase(0, size);
  return {};
}

void HttpResponder::SendWholeResponse() {
  if (!response_) return SendJsonResponse(exchange_, 200, body_);
  const std::string token = response_->token.ToString();
  const std::string served_by = FormatServedBy(*response_);
  const std::string timing = FormatServerTiming(response_->timing);
  const HttpHeaderView headers[] = {kJsonContentType,
                                    {kCommitTokenHeader, token},
                                    {"Wakedb-Served-By", served_by},
                                    {"Server-Timing", timing}};
  exchange_.SendResponse(200, {headers, std::size(headers) - (timing.empty() ? 1 : 0)}, body_);
}

}  // namespace wakedb
