#include "server/hrana/http_responder.h"

#include "server/responses.h"
#include "sql/statement_kind.h"

namespace wakedb {
namespace {

// The headers can name a commit only if they wait for it.
constexpr size_t kMaxBytesBeforeCommit = 32 * kMiB;

bool MayCommit(const Program& program) {
  return std::ranges::any_of(program.steps, [](const Step& step) {
    const StatementKind kind = ClassifyStatement(step.sql);
    return kind != StatementKind::kQuery && !IsBegin(kind);
  });
}

// Returns an empty string if the request waited for no wake, store request or other region.
std::string FormatServerTiming(const QueryTiming& timing) {
  if (timing.wake_time + timing.page_wait_time + timing.commit_wait_time == Duration::zero() &&
      timing.store_request_count + timing.store_round_count + timing.cross_region_round_count ==
          0) {
    return {};
  }
  return fmt::format(
      "wake;dur={:.3f}, pages;dur={:.3f}, commit;dur={:.3f}, rounds;desc={}, gets;desc={}, "
      "cross-region;desc={}",
      ToMilliseconds(timing.wake_time), ToMilliseconds(timing.page_wait_time),
      ToMilliseconds(timing.commit_wait_time), timing.store_round_count, timing.store_request_count,
      timing.cross_region_round_count);
}

}  // namespace

template <typename Send>
auto HttpResponder::CallWithHeaders(Send send) const {
  if (!response_) return send(std::span(&kJsonContentType, 1));
  const std::string token = response_->token.ToString();
  const std::string served_by = FormatServedBy(*response_);
  const std::string timing = FormatServerTiming(response_->timing);
  const HttpHeaderView headers[] = {kJsonContentType,
                                    {kCommitTokenHeader, token},
                                    {"Wakedb-Served-By", served_by},
                                    {"Server-Timing", timing}};
  return send(std::span(headers, std::size(headers) - (timing.empty() ? 1 : 0)));
}

Status HttpResponder::ExecuteProgram(const QueryRequest& query, const ResultSink* sink) {
  ASSIGN_OR_RETURN(response_, stream_.session->ExecuteQuery(query, sink));
  if (!query.closes_session) {
    stream_.last_response = {.token = response_->token,
                             .node_id = response_->node_id,
                             .region = response_->region,
                             .is_replica = response_->is_replica};
  }
  return {};
}

Status HttpResponder::ExecutePipeline(QueryRequest& query, std::span<const HranaRequest> requests,
                                      const std::optional<std::string>& next_baton) {
  query.stop_token = exchange_.GetStopToken();
  ResponseEncoder encoder;
  if (query.program.steps.empty() && stream_.last_response) {
    // Closing a stream must work without a round trip to the primary.
    response_ = stream_.last_response;
  } else {
    RETURN_IF_ERROR(ExecuteProgram(query, nullptr));
    RETURN_IF_ERROR(encoder.EncodeEvents(response_->results, query.program.steps.size()));
  }
  body_ = encoder.FormatPipelineBody(requests, next_baton);
  return {};
}

Status HttpResponder::ExecuteCursor(QueryRequest& query,
                                    const std::optional<std::string>& next_baton) {
  query.stop_token = exchange_.GetStopToken();
  body_ += '{';
  AppendBatonFields(body_, next_baton);
  body_ += "}\n";
  CursorEncoder encoder(body_);
  const bool may_commit =
      !stream_.session->RunsAsStatelessRead(query.program) && MayCommit(query.program);
  const auto write_events = [&](std::string_view events) -> Status {
    RETURN_IF_ERROR(encoder.EncodeEvents(events));
    const bool waits_for_commit = may_commit && !is_streaming_ &&
                                  body_.size() <= kMaxBytesBeforeCommit &&
                                  body_reservation_.GrowTo(body_.capacity());
    return waits_for_commit ? Status() : SendCursorEntries();
  };
  const auto write_head = [&](QueryResponse head) {
    response_ = std::move(head);
    return Status();
  };
  const ResultSink sink{write_events, write_head};
  RETURN_IF_ERROR(ExecuteProgram(query, &sink));
  RETURN_IF_ERROR(encoder.EncodeEvents(response_->results));
  // A step can see a newer state after the headers have been sent.
  body_.resize(body_.rfind('}'));
  AppendTokenFields(body_, *response_);
  body_ += "}\n";
  return {};
}

Status HttpResponder::FinishResponse(Status status) {
  if (!is_streaming_) {
    RETURN_IF_ERROR(status);
    CallWithHeaders([&](auto headers) { exchange_.SendResponse(200, headers, body_); });
    return {};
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
    RETURN_IF_ERROR(CallWithHeaders(
        [&](auto headers) { return exchange_.BeginResponse(200, headers, std::nullopt); }));
  }
  RETURN_IF_ERROR(exchange_.WriteResponseChunk(std::string_view(body_).substr(0, size)));
  body_.erase(0, size);
  return {};
}

}  // namespace wakedb
