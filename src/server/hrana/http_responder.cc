#include "server/hrana/http_responder.h"

#include "runtime/time_slicer.h"
#include "server/json_writer.h"
#include "server/responses.h"
#include "sql/argument_order_guard.h"
#include "sql/program_effects.h"
#include "sql/statement_kind.h"

namespace wakedb {
namespace {

// The headers can name a commit only if they wait for it.
constexpr size_t kMaxBytesBeforeCommit = 256 * kMiB;
// A cursor that changes its session has a checkpoint only at its end. Larger results stream anyway.
constexpr size_t kMaxEventBytesBeforeCheckpoint = 256 * kKiB;

// Whether a step from `first_index` on can commit, or can replace the snapshot of a cursor's reads.
bool MayAdvanceToken(const Program& program, size_t first_index) {
  TextSlicer slicer;
  return std::ranges::any_of(std::span(program.steps).subspan(first_index), [&](const Step& step) {
    slicer.CountBytes(step.sql.size());
    const StatementKind kind = ClassifyStatement(step.sql);
    return IsWrite(kind) || IsBegin(kind) || kind == StatementKind::kEndTransaction ||
           kind == StatementKind::kOtherTransactionControl;
  });
}

std::unexpected<Error> MakeRolledBackError() {
  return MakeError(ErrorCode::kStreamExpired,
                   "a later request has rolled back the cursor's transaction");
}

void RequestStopAfter(Duration delay, const std::stop_source& stop_source) {
  SpawnFiber([delay, stop_source] {
    Future<std::monostate>().WaitForValue(GetTime() + delay, stop_source.get_token());
    stop_source.request_stop();
  });
}

// Returns an empty string if the request waited for no wake, store request or other region.
std::string FormatServerTiming(const QueryTiming& timing, TimePoint arrival_time) {
  if (timing.wake_time + timing.page_wait_time + timing.commit_wait_time == Duration::zero() &&
      timing.store_request_count + timing.store_round_count + timing.cross_region_round_count ==
          0) {
    return {};
  }
  return fmt::format(
      "total;dur={:.3f}, cpu;dur={:.3f}, wake;dur={:.3f}, pages;dur={:.3f}, commit;dur={:.3f}, "
      "rounds;desc={}, gets;desc={}, cross-region;desc={}",
      ToMilliseconds(GetTime() - arrival_time), ToMilliseconds(timing.cpu_time),
      ToMilliseconds(timing.wake_time), ToMilliseconds(timing.page_wait_time),
      ToMilliseconds(timing.commit_wait_time), timing.store_round_count, timing.store_request_count,
      timing.cross_region_round_count);
}

}  // namespace

template <typename Send>
auto HttpResponder::CallWithHeaders(Send send) const {
  if (!response_ || !response_->HasToken()) return send(std::span(&kJsonContentType, 1));
  const std::string token = response_->token.ToString();
  const std::string served_by = FormatServedBy(*response_);
  const std::string timing =
      FormatServerTiming(response_->timing, exchange_.GetRequest().arrival_time);
  const HttpHeaderView headers[] = {kJsonContentType,
                                    {kCommitTokenHeader, token},
                                    {"Wakedb-Served-By", served_by},
                                    {"Server-Timing", timing}};
  return send(std::span(headers, std::size(headers) - (timing.empty() ? 1 : 0)));
}

Status HttpResponder::ResolveSqlTexts(Pipeline& pipeline, std::string_view database_name) {
  ASSIGN_OR_RETURN(expanded_sql_bytes_,
                   stream_.sql_store.ResolveSqlTexts(pipeline, database_name, sql_reservation_));
  return {};
}

Status HttpResponder::ExecuteProgram(const QueryRequest& query, const ResultSink* sink) {
  ASSIGN_OR_RETURN(response_, stream_.session->ExecuteQuery(query, sink));
  // The request is not copied again, and its reservations could get the response refused.
  exchange_.MarkBodyResident();
  sql_reservation_.ShrinkTo(expanded_sql_bytes_);
  RecordResponse();
  return {};
}

void HttpResponder::RecordResponse() {
  stream_.last_response = {.token = response_->token,
                           .node_id = response_->node_id,
                           .region = response_->region,
                           .is_replica = response_->is_replica};
}

void HttpResponder::RecordWrites(const ProgramEffects& effects, bool was_in_transaction) {
  stream_.may_have_written = (was_in_transaction && stream_.may_have_written) || effects.may_write;
}

Status HttpResponder::EncodePipelineResults(const Program& program) {
  pipeline_encoder_.SetExtendedErrorCodes(has_extended_error_codes_);
  return pipeline_encoder_.EncodeResults(std::move(response_->results), program);
}

Status HttpResponder::ExecuteVersion1Request(QueryRequest& query, const HranaRequest& request) {
  query.stop_token = exchange_.GetStopToken();
  RETURN_IF_ERROR(ExecuteProgram(query, nullptr));
  RETURN_IF_ERROR(EncodePipelineResults(query.program));
  if (const auto error = pipeline_encoder_.FindError(request)) {
    http_status_ = 400;
    body_ = *error;
  } else {
    body_ = pipeline_encoder_.BuildMessage([&](std::string& output) {
      output += '{';
      pipeline_encoder_.AppendResultField(output, request);
      output += '}';
    });
  }
  return {};
}

Status HttpResponder::ExecutePipeline(QueryRequest& query, std::span<const HranaRequest> requests,
                                      std::span<const StepRefusal> refusals,
                                      HandleFactory create_handle) {
  query.stop_token = exchange_.GetStopToken();
  bool is_rolled_back = false;
  if (query.program.steps.empty() && stream_.last_response) {
    // Closing a stream must work without a round trip to the primary.
    response_ = stream_.last_response;
  } else {
    const bool was_in_transaction = stream_.session->IsInTransaction();
    RETURN_IF_ERROR(ExecuteProgram(query, nullptr));
    RETURN_IF_ERROR(EncodePipelineResults(query.program));
    if (response_->is_in_transaction) {
      const bool is_same_transaction = was_in_transaction && !pipeline_encoder_.HasAutocommitStep();
      RecordWrites(AnalyzeEffects(query.program), is_same_transaction);
      if (!is_same_transaction) stream_.libsql_limit.EndTransaction();
    }
    for (const StepRefusal& refusal : refusals)
      pipeline_encoder_.SetStepError(refusal.step_index, refusal.code, refusal.message);
    is_rolled_back = CheckCloseRequest(requests, was_in_transaction);
  }
  SessionCheckpoint checkpoint = stream_.session->CreateCheckpoint();
  if (is_rolled_back) ResetTransactionPragmas(checkpoint.portable.pragmas);
  body_ = pipeline_encoder_.FormatPipelineBody(
      requests, create_handle(std::move(checkpoint), query.closes_session && !has_refused_close_));
  return {};
}

// The libsql driver appends get_autocommit and close to a batch that it expects to end in
// autocommit mode, and drops its baton unless one of the three fails. If the close rolled back a
// transaction silently, the rest of that transaction would autocommit.
bool HttpResponder::CheckCloseRequest(std::span<const HranaRequest> requests,
                                      bool was_in_transaction) {
  using enum RequestType;
  constexpr RequestType kTypes[] = {kBatch, kGetAutocommit, kClose};
  if (!std::ranges::equal(requests, kTypes, {}, &HranaRequest::type) ||
      pipeline_encoder_.IsAutocommit(requests[1])) {
    return false;
  }
  // The driver reports only the first failed request.
  std::string error(pipeline_encoder_.FindStepError(requests[0]).value_or(""));
  if (!was_in_transaction && !error.empty()) {
    // The driver takes that result for its state after the close.
    if (IsFromLibsql(exchange_.GetRequest())) pipeline_encoder_.SetAutocommit(requests[1]);
    return true;
  }
  if (error.empty()) {
    AppendJsonError(error,
                    {ErrorCode::kStreamExpired,
                     "the request closes its stream inside a transaction, which is rolled "
                     "back. With libsql, use exec(\"BEGIN\") and prepare statements after it"});
  }
  pipeline_encoder_.SetCloseError(std::move(error));
  has_refused_close_ = was_in_transaction;
  if (has_refused_close_) stream_.session->AbortTransaction();
  return true;
}

Status HttpResponder::ExecuteCursor(QueryRequest& query, HandleFactory create_handle,
                                    Duration idle_timeout) {
  const bool is_stateless_read = stream_.session->RunsAsStatelessRead(query.program);
  const ProgramEffects effects = AnalyzeEffects(query.program);
  const bool is_in_transaction = stream_.session->IsInTransaction();
  RecordWrites(effects, is_in_transaction);
  const bool may_hold_lock =
      stream_.may_have_written &&
      (effects.leaves_transaction_open || (is_in_transaction && !effects.may_commit_or_roll_back));
  const bool has_no_commit =
      is_in_transaction ? !effects.may_end_transaction : IsStatelessRead(query.program);
  const bool keeps_checkpoint =
      has_no_commit && !effects.may_assign_pragma && !effects.may_create_temporary_state;
  // Decided at the first chunk, whose head has the token for the headers.
  std::optional<bool> is_withheld;
  size_t event_bytes = 0;
  std::stop_source stop_source;
  query.stop_token = stop_source.get_token();
  // A client that has the baton closes a cursor by disconnecting, and then continues its stream.
  // Stopping any program but a stateless read would roll back its transaction.
  bool is_disconnected = false;
  const auto handle_disconnect = [&] {
    if (std::exchange(is_disconnected, true)) return;
    if (is_streaming_ && !is_stateless_read)
      return RequestStopAfter(kCursorWaitTimeout, stop_source);
    stop_source.request_stop();
  };
  const std::stop_callback on_disconnect(exchange_.GetStopToken(), handle_disconnect);
  CursorEncoder encoder(body_);
  encoder.SetExtendedErrorCodes(has_extended_error_codes_);
  // A driver that reads only the first row would take the write for a success.
  encoder.DiscardFailedWrites(&query.program);
  // A write that blocks must not keep the transaction's lock after its ROLLBACK was acknowledged.
  TaskGroup writer;
  const auto create_early_handle = [&] {
    SessionCheckpoint checkpoint = stream_.session->CreateCheckpoint();
    if (!keeps_checkpoint) {
      // Only this node will know the state after the program.
      checkpoint.ApplyEvent(StreamEvent::kLocalStateCreation);
      checkpoint.ApplyEvent(encoder.IsAutocommit() ? StreamEvent::kAutocommitResult
                                                   : StreamEvent::kTransactionResult);
    }
    return create_handle(std::move(checkpoint), /*is_closed=*/false);
  };
  const auto write_events = [&](std::string_view events) -> Status {
    if (has_idle_cursor_ || stream_.rollback_token.stop_requested()) return MakeRolledBackError();
    if (is_disconnected) return CheckNotCancelled(query.stop_token);
    RETURN_IF_ERROR(body_reservation_.GrowTo(GetAppendBytes(body_, events)));
    RETURN_IF_ERROR(encoder.EncodeEvents(events));
    body_reservation_.MarkResident();
    if (!is_withheld.has_value()) {
      // Without a commit, only a write that has not started advances the token, by moving to the
      // head.
      const size_t first_index =
          encoder.GetStepIndex() + (has_no_commit && encoder.HasColumns() ? 1 : 0);
      is_withheld =
          (is_in_transaction || !has_no_commit) &&
          MayAdvanceToken(query.program, std::min(first_index, query.program.steps.size()));
    }
    if (*is_withheld) return CheckWithheldBody();
    event_bytes += events.size();
    if (!keeps_checkpoint && event_bytes <= kMaxEventBytesBeforeCheckpoint) return {};
    encoder.DiscardFailedWrites(nullptr);
    bool is_sent = is_streaming_ || BeginCursorResponse(create_early_handle());
    if (is_sent && (is_in_transaction || may_hold_lock)) {
      ASSIGN_OR_RETURN(is_sent,
                       SendEntriesUntilRollback(
                           writer, may_hold_lock ? std::optional(idle_timeout) : std::nullopt));
    } else if (is_sent) {
      is_sent = SendCursorEntries().has_value();
    }
    if (!is_sent) handle_disconnect();
    return {};
  };
  const auto write_head = [&](QueryResponse head) {
    response_ = std::move(head);
    RecordResponse();
    return Status();
  };
  const ResultSink sink{write_events, write_head};
  const Status executed = ExecuteProgram(query, &sink);
  stop_source.request_stop();  // Ends the fiber of RequestStopAfter().
  writer.JoinAll();
  RETURN_IF_ERROR(executed);
  // A client that closed only its output must not take the remaining entries for the whole result.
  if (is_disconnected)
    return MakeError(ErrorCode::kOutcomeUnknown, "the cursor's client disconnected");
  RETURN_IF_ERROR(ReserveResponseMemory(body_reservation_,
                                        GetAppendBytes(body_, response_->results), query.program));
  RETURN_IF_ERROR(encoder.EncodeEvents(response_->results));
  body_reservation_.MarkResident();
  // The connection forgets a failed COMMIT at the driver's probe, which is a statement.
  stream_.accepts_rollback = is_in_transaction && !response_->is_in_transaction &&
                             encoder.HasFailedStep() && IsServerlessCursor(query.program);
  if (!is_streaming_)
    PrependBatonLine(create_handle(stream_.session->CreateCheckpoint(), /*is_closed=*/false));
  AppendFinalToken();
  return {};
}

Status HttpResponder::CheckWithheldBody() const {
  if (body_.size() > kMaxBytesBeforeCommit) {
    return MakeError(ErrorCode::kLimitExceeded,
                     "a cursor that can commit after its first rows is limited to {} bytes: send "
                     "the query and the commit in separate requests",
                     kMaxBytesBeforeCommit);
  }
  return {};
}

void HttpResponder::AppendFinalToken() {
  body_.resize(body_.rfind('}'));
  AppendTokenFields(body_, *response_);
  body_ += "}\n";
}

void HttpResponder::SetErrorResults(const Error& error, const HranaHttpRequest& request,
                                    StreamState state, const StreamHandle& handle) {
  response_ = stream_.last_response;
  std::string error_field = R"("error":)";
  AppendJsonError(error_field, error);
  if (request.is_cursor) {
    // The libsql driver reports the code and message only of a step's error.
    body_ = R"({"type":"step_error","step":0,)" + error_field + "}\n";
    CursorEncoder(body_).EncodeError(error);
    return PrependBatonLine(handle);
  }
  body_ = "{";
  AppendBatonFields(body_, handle);
  body_ += R"(,"results":[)";
  const std::vector<HranaRequest>& requests = request.pipeline.requests;
  const size_t result_count = request.is_decoded ? requests.size() : kServerlessRequestCount;
  for (size_t index = 0; index < result_count; ++index) {
    if (index > 0) body_ += ',';
    if (index > 0 && request.FollowsUrl() && requests[index].type == RequestType::kGetAutocommit) {
      body_ += R"({"type":"ok","response":{"type":"get_autocommit","is_autocommit":)";
      body_ += state.IsInTransaction() ? "false}}" : "true}}";
    } else {
      body_.append(R"({"type":"error",)").append(error_field) += '}';
    }
  }
  body_ += "]}";
}

Status HttpResponder::SetResults(QueryResponse response, const HranaHttpRequest& request,
                                 const StreamHandle& handle) {
  const Pipeline& pipeline = request.pipeline;
  response_ = std::move(response);
  body_.clear();
  if (request.is_cursor) {
    RETURN_IF_ERROR(CursorEncoder(body_).EncodeEvents(response_->results));
    PrependBatonLine(handle);
    AppendFinalToken();
    return {};
  }
  ResponseEncoder encoder;
  RETURN_IF_ERROR(encoder.EncodeEvents(response_->results, pipeline.program.steps.size()));
  body_ = encoder.FormatPipelineBody(pipeline.requests, handle);
  return {};
}

Status HttpResponder::FinishResponse(Status status) {
  if (!is_streaming_) {
    RETURN_IF_ERROR(status);
    CallWithHeaders([&](auto headers) { exchange_.SendResponse(http_status_, headers, body_); });
    return {};
  }
  if (!status) CursorEncoder(body_).EncodeError(status.error());
  // A write fails only if the client is gone.
  if (exchange_.WriteResponseChunk(body_)) std::ignore = exchange_.FinishResponse();
  return {};
}

void HttpResponder::PrependBatonLine(const StreamHandle& handle) {
  std::string line = "{";
  AppendBatonFields(line, handle);
  body_.insert(0, line + "}\n");
}

Status HttpResponder::BeginCursorResponse(const StreamHandle& handle) {
  is_streaming_ = true;
  PrependBatonLine(handle);
  return CallWithHeaders(
      [&](auto headers) { return exchange_.BeginResponse(200, headers, std::nullopt); });
}

Status HttpResponder::SendCursorEntries() {
  // The last line is held back, in case it is the one that has to carry the token.
  const size_t last_line_index = body_.rfind('\n', body_.size() - 2) + 1;
  if (last_line_index == 0) return {};
  // Its first byte is sent. A proxy can hide that the connection broke after this write, and
  // @tursodatabase/serverless then fails only if its last line is incomplete.
  const size_t size = last_line_index + 1;
  RETURN_IF_ERROR(exchange_.WriteResponseChunk(std::string_view(body_).substr(0, size)));
  body_.erase(0, size);
  sent_bytes_ += size;
  return {};
}

Result<bool> HttpResponder::SendEntriesUntilRollback(TaskGroup& writer,
                                                     std::optional<Duration> idle_timeout) {
  const auto sent = std::make_shared<Future<Status>>();
  writer.SpawnTask([this, sent] { sent->SetValue(SendCursorEntries()); });
  for (TimePoint start_time = GetTime();; start_time = stream_.cursor_progress_time) {
    const TimePoint deadline = idle_timeout ? start_time + *idle_timeout : kNoDeadline;
    if (const Status* const status = sent->WaitForValue(deadline, stream_.rollback_token))
      return status->has_value();
    if (stream_.rollback_token.stop_requested()) return MakeRolledBackError();
    if (stream_.cursor_progress_time.load() <= start_time) {
      has_idle_cursor_ = true;
      return MakeError(
          ErrorCode::kStreamExpired,
          "the transaction was rolled back: its cursor was not read for idle_transaction_timeout");
    }
  }
}

}  // namespace wakedb
