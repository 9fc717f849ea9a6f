#include "server/hrana/http_endpoint.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include "runtime/backoff.h"
#include "server/hrana/forwarding.h"
#include "server/hrana/keep_alive.h"
#include "server/hrana/request_decoder.h"
#include "sql/pragmas.h"
#include "sql/program_effects.h"

namespace wakedb {
namespace {

constexpr Duration kExpiryInterval = 1s;
constexpr Duration kFindNodeTimeout = 5s;
// How long the error for a lost response waits until its baton is valid again.
constexpr Duration kReinstateWaitTimeout = 500ms;
constexpr size_t kMaxBatonPrefixBytes = 2 * kKiB;

static_assert(HttpExchange::kBodyPadding >= kJsonPadding);

std::unexpected<Error> MakeNodeStoppedError(const Baton& baton) {
  if (baton.incarnation == UniqueId()) {
    return MakeError(ErrorCode::kStreamExpired,
                     "the stream expired when an earlier request failed: open a new stream");
  }
  return MakeError(ErrorCode::kStreamExpired, "the stream expired because node {} stopped",
                   baton.node_id);
}

bool IsNodeDown(Membership& membership, std::string_view node_id) {
  return std::ranges::any_of(membership.ListNodes(), [&](const NodeStatus& status) {
    return status.node->id == node_id && status.state == NodeState::kDown;
  });
}

// Finds the baton in the start of a body without decoding it. Drivers and responses have it as the
// first field.
std::optional<std::string> FindLeadingBaton(std::string_view body) {
  body = body.substr(0, kMaxBatonPrefixBytes);
  for (const std::string_view token : {"{", R"("baton")", ":", R"(")"}) {
    while (!body.empty() && absl::ascii_isspace(body.front())) body.remove_prefix(1);
    if (!body.starts_with(token)) return std::nullopt;
    body.remove_prefix(token.size());
  }
  if (!body.contains('"')) return std::nullopt;
  return std::string(body.substr(0, body.find('"')));
}

bool IsAccessError(const Error& error) {
  return error.code == ErrorCode::kUnauthenticated || error.code == ErrorCode::kPermissionDenied;
}

// Gives `session` the state that its client assumes after a failed request.
void RecoverSession(Session& session, bool was_in_transaction) {
  if (was_in_transaction) return session.AbortTransaction();
  if (std::optional<SessionCheckpoint> checkpoint = session.CreateCheckpoint()) {
    // Over HTTP, no statement can have been pipelined behind a BEGIN of the failed request.
    checkpoint->is_in_transaction = false;
    session.RestoreCheckpoint(*std::move(checkpoint));
  } else if (session.IsInTransaction()) {
    session.AbortTransaction();
  }
}

}  // namespace

HranaHttpEndpoint::HranaHttpEndpoint(HranaContext& context, PeerNetwork& peers,
                                     Membership& membership, std::string cluster_secret)
    : context_(context),
      peers_(peers),
      membership_(membership),
      cluster_secret_(std::move(cluster_secret)),
      streams_(context.options) {
  SetForwardedRequestHandler(
      peers,
      [this](HttpExchange& exchange, std::string_view database_name) {
        return DispatchRequest(exchange, database_name, /*is_forwarded=*/true);
      },
      [this](BatonEvent event, std::string_view text, std::string_view database_name) -> Status {
        ASSIGN_OR_RETURN(const Baton baton, VerifyBaton(text, database_name, cluster_secret_));
        if (baton.incarnation != peers_.GetLocalNode()->incarnation) return {};
        if (event == BatonEvent::kLostResponse) return streams_.ReinstateBaton(baton);
        streams_.KeepStreamAlive(baton);
        return {};
      });
  SpawnFiberOnAnyWorker([this] {
    while (true) {
      SleepFor(kExpiryInterval);
      streams_.CloseExpiredStreams();
    }
  });
}

Status HranaHttpEndpoint::HandleRequest(HttpExchange& exchange, std::string_view database_name) {
  const HttpRequestHead& head = exchange.GetRequest();
  const Duration interval = GetKeepAliveInterval(context_.options);
  TimePoint report_time = head.arrival_time + interval;
  // The request's, and then the response's.
  std::optional<std::string> baton;
  const auto handle_progress = [&](std::string_view bytes) {
    if (auto leading_baton = FindLeadingBaton(bytes)) baton = std::move(leading_baton);
    if (!baton || GetTime() < report_time) return;
    // After a failure, the transaction times out.
    std::ignore = ReportTransferProgress(head, database_name, *baton);
    report_time = GetTime() + interval;
  };
  exchange.SetProgressHandler(std::ref(handle_progress));
  const absl::Cleanup remove_handler = [&] { exchange.SetProgressHandler(nullptr); };
  return DispatchRequest(exchange, database_name, /*is_forwarded=*/false);
}

Status HranaHttpEndpoint::ReportTransferProgress(const HttpRequestHead& head,
                                                 std::string_view database_name,
                                                 std::string_view baton_text) {
  RETURN_IF_ERROR(
      context_.authenticator.AuthorizeDatabase(FindBearerToken(head.headers), database_name));
  ASSIGN_OR_RETURN(const Baton baton, VerifyBaton(baton_text, database_name, cluster_secret_));
  if (baton.incarnation == peers_.GetLocalNode()->incarnation) {
    streams_.KeepStreamAlive(baton);
    return {};
  }
  // The transfer pauses meanwhile, so it must not wait for the node of a stream that can resume.
  const auto checkpoint = DeserializeValue<SessionCheckpoint>(baton.checkpoint, "baton");
  if (checkpoint && !checkpoint->is_in_transaction) return {};
  ASSIGN_OR_RETURN(const NodeRef node, FindStreamNode(baton));
  return ReportBatonEvent(peers_, *node, BatonEvent::kTransferProgress, database_name, baton_text,
                          GetTime() + GetKeepAliveInterval(context_.options));
}

// @tursodatabase/serverless drops its baton after any other status, and sends its next statement on
// a new stream. Each of its requests is a cursor, or ends with get_autocommit.
bool HranaHttpEndpoint::Request::ReportsInResults(const Error& error) const {
  if (has_lost_response) return true;
  // On a new stream, such a client's next read could miss its own writes.
  const bool needs_stream_token =
      token && !keeps_baton && !hints.min_token && hints.max_staleness > Duration::zero();
  const bool has_session_state =
      needs_stream_token || !checkpoint || !checkpoint->portable.pragmas.empty();
  if ((!has_session_state && is_autocommit) || IsAccessError(error)) return false;
  if (error.code == ErrorCode::kOutcomeUnknown) {
    const ProgramEffects effects = AnalyzeEffects(pipeline.program);
    const bool continues_transaction =
        !is_autocommit && (!effects.may_commit_or_roll_back || effects.leaves_transaction_open);
    const bool needs_baton = continues_transaction || (has_session_state && !keeps_baton);
    if (!needs_baton || pipeline.UsesStoredSql()) return false;
  }
  // The driver sends this after a failed cursor, and hides its status from the application.
  const bool is_autocommit_probe = pipeline.requests.size() == 1 &&
                                   pipeline.requests.front().type == RequestType::kGetAutocommit;
  // The stream cannot resume, and no statement of a transaction can follow.
  if (error.code == ErrorCode::kStreamExpired && !checkpoint && !is_autocommit_probe &&
      (is_autocommit || StartsWithRollback(pipeline.program))) {
    return false;
  }
  if (!is_decoded) return is_version_3;
  return is_cursor || (!pipeline.requests.empty() &&
                       pipeline.requests.back().type == RequestType::kGetAutocommit);
}

// The client then has no baton of the old stream, so nothing can commit its transaction.
bool HranaHttpEndpoint::Request::CanRollBackWithoutStream(const Error& error) const {
  return (checkpoint ? !is_autocommit : pipeline.EndsWithClose()) && !IsAccessError(error) &&
         !pipeline.UsesStoredSql() && IsRollbackOnly(pipeline.program);
}

void HranaHttpEndpoint::DecodeRefusedBody(std::string_view prefix, Request& request) {
  request.pipeline.baton = FindLeadingBaton(prefix);
  if (prefix.size() > kMaxBatonPrefixBytes) return;
  std::string padded(prefix);
  padded.append(kJsonPadding, '\0');
  const std::string_view body(padded.data(), prefix.size());
  if (auto pipeline = request.is_cursor ? DecodeCursorBody(body) : DecodePipelineBody(body)) {
    request.pipeline = *std::move(pipeline);
    request.is_decoded = true;
  }
}

Status HranaHttpEndpoint::ReadRequest(HttpExchange& exchange, Request& request,
                                      std::string_view& body) {
  const HttpRequestHead& head = exchange.GetRequest();
  // ReportsInResults() needs the hints after any refusal.
  const Result<FreshnessHints> hints = ParseFreshnessHeaders(head.headers);
  if (hints) request.hints = *hints;
  ASSIGN_OR_RETURN(request.access, context_.authenticator.AuthorizeDatabase(
                                       FindBearerToken(head.headers), request.database_name));
  RETURN_IF_ERROR(exchange.ChargeConnection(request.database_name));
  const WorkScope scope({current_work_tag.work_class, MakeTenantId(request.database_name)});
  ASSIGN_OR_RETURN(body, exchange.ReadBody(context_.options.max_request_bytes));
  ASSIGN_OR_RETURN(request.pipeline,
                   request.is_cursor ? DecodeCursorBody(body) : DecodePipelineBody(body));
  request.is_decoded = true;
  if (!hints) return std::unexpected(hints.error());
  return {};
}

Status HranaHttpEndpoint::DispatchRequest(HttpExchange& exchange, std::string_view database_name,
                                          bool is_forwarded) {
  const HttpRequestHead& head = exchange.GetRequest();
  Request request{.database_name = database_name,
                  .is_cursor = head.path.ends_with("cursor"),
                  .is_version_3 = !head.path.ends_with("v2/pipeline"),
                  .keeps_baton = IsFromLibsql(head)};
  std::string_view body;
  request.refusal = ReadRequest(exchange, request, body);
  if (!request.refusal) {
    const bool is_stalled = request.refusal.HasError(ErrorCode::kTimeout);
    if (body.empty()) body = exchange.PeekBody(is_stalled ? 0 : kMaxBatonPrefixBytes);
    if (!request.is_decoded) DecodeRefusedBody(body, request);
    if (!request.pipeline.baton || (request.is_decoded && request.pipeline.program.steps.empty()) ||
        !VerifyBaton(*request.pipeline.baton, database_name, cluster_secret_)) {
      return request.refusal;
    }
  }

  const WorkScope scope({current_work_tag.work_class, MakeTenantId(database_name)});
  if (!request.pipeline.baton && request.pipeline.EndsWithClose()) {
    // The stream ends with its first request, so it needs neither the shared table nor a baton.
    HttpStream stream{.session = context_.databases.OpenSession(std::string(database_name))};
    HttpResponder responder(exchange, stream);
    Status status = ExecuteRequest(request, stream, responder);
    return responder.FinishResponse(std::move(status));
  }
  if (!request.pipeline.baton) {
    ASSIGN_OR_RETURN(HttpStream* const stream, streams_.OpenStream(database_name));
    return ServeOnStream(request, *stream, exchange);
  }
  ASSIGN_OR_RETURN(const Baton baton,
                   VerifyBaton(*request.pipeline.baton, database_name, cluster_secret_));
  if (!baton.checkpoint.empty()) {
    ASSIGN_OR_RETURN(request.checkpoint,
                     DeserializeValue<SessionCheckpoint>(baton.checkpoint, "baton"));
  }
  request.is_autocommit =
      request.checkpoint ? !request.checkpoint->is_in_transaction : baton.is_autocommit;
  request.token = request.checkpoint ? request.checkpoint->token : baton.token;
  const bool is_local = baton.incarnation == peers_.GetLocalNode()->incarnation;
  if (!request.refusal) {
    const Error& error = request.refusal.error();
    // The stream learns of the refusal if it may have a transaction. Its node repeats the checks.
    const bool is_stateless = request.checkpoint && !request.checkpoint->is_in_transaction;
    // That node cannot detect a truncated HTTP body whose JSON is complete.
    const bool can_forward = exchange.IsBodyComplete();
    if (is_stateless || (!is_local && !can_forward)) return DetachStream(request, error, exchange);
  }
  if (is_local) {
    const Result<HttpStream*> stream = streams_.AcquireStream(
        baton, database_name, /*is_stateless=*/request.checkpoint && request.is_autocommit);
    if (stream) return ServeOnStream(request, **stream, exchange);
    // In both cases, the client's next baton no longer names this stream.
    if (request.CanRollBackWithoutStream(stream.error()) ||
        (!request.is_autocommit && request.ReportsInResults(stream.error()))) {
      streams_.RollBackCursor(baton);
    }
    return HandleRefusedBaton(request, baton, stream.error(), exchange);
  }
  return is_forwarded ? ResumeStream(request, baton, exchange)
                      : ForwardRequest(request, baton, body, exchange);
}

Status HranaHttpEndpoint::ForwardRequest(Request& request, const Baton& baton,
                                         std::string_view body, HttpExchange& exchange) {
  // Such a stream loses nothing by moving, so it does not wait until its node is known to be down.
  const bool is_stateless = request.checkpoint && !request.checkpoint->is_in_transaction;
  const Result<NodeRef> node = FindStreamNode(baton);
  if (node.HasError(ErrorCode::kStreamExpired) ||
      (is_stateless && (!node || membership_.IsSuspect(baton.node_id)))) {
    return ResumeStream(request, baton, exchange);
  }
  if (!node) return DetachStream(request, node.error(), exchange);
  const bool is_idempotent = is_stateless && request.pipeline.IsKnownStatelessRead();
  // A paused node could execute a forwarded write after the stream's later writes elsewhere.
  // A replaceable one lacks the store, so it would fail a read.
  if (is_stateless && (!is_idempotent || membership_.IsReplaceable(baton.node_id)))
    return MoveStream(request, baton, *node, exchange);
  Result<Status> forwarded =
      ForwardHranaRequest(peers_, **node, request.database_name, body, is_idempotent, exchange);
  if (forwarded) return *forwarded;
  ErrorCode& code = forwarded.error().code;
  if (code == ErrorCode::kUnavailable && (is_stateless || IsNodeDown(membership_, baton.node_id))) {
    return ResumeStream(request, baton, exchange);
  }
  if (code == ErrorCode::kOutcomeUnknown) {
    ReinstateBaton(request, *node);
    if (is_idempotent) code = ErrorCode::kUnavailable;
  }
  return DetachStream(request, std::move(forwarded).error(), exchange);
}

Status HranaHttpEndpoint::MoveStream(Request& request, const Baton& baton, const NodeRef& node,
                                     HttpExchange& exchange) {
  const Result<Status> closed = CloseRemoteStream(peers_, *node, request.database_name,
                                                  exchange.GetRequest(), *request.pipeline.baton);
  if (closed && !*closed) return HandleRefusedBaton(request, baton, closed->error(), exchange);
  Status status = ResumeStream(request, baton, exchange);
  if (!status) ReinstateBaton(request, node);
  return status;
}

Status HranaHttpEndpoint::HandleRefusedBaton(Request& request, const Baton& baton, Error error,
                                             HttpExchange& exchange) {
  request.has_lost_response = error.code == ErrorCode::kStreamExpired && request.keeps_baton &&
                              request.checkpoint && !request.pipeline.program.steps.empty();
  // Any other request could be a proxy's repetition of the one that has run.
  if (request.has_lost_response && request.pipeline.IsKnownStatelessRead())
    return ResumeStream(request, baton, exchange);
  return DetachStream(request, std::move(error), exchange);
}

void HranaHttpEndpoint::ReinstateBaton(const Request& request, const NodeRef& node) {
  const std::stop_source finished;
  SpawnFiber([this, node, finished, name = std::string(request.database_name),
              baton = *request.pipeline.baton] {
    // By then the stream has expired, which has the same effect.
    const TimePoint deadline = GetTime() + context_.options.stream_idle_timeout;
    Backoff backoff;
    while (!ReportBatonEvent(peers_, *node, BatonEvent::kLostResponse, name, baton, deadline) &&
           !IsNodeDown(membership_, node->id) && backoff.WaitBeforeRetry(deadline)) {
    }
    finished.request_stop();
  });
  Future<std::monostate>().WaitForValue(GetTime() + kReinstateWaitTimeout, finished.get_token());
}

Status HranaHttpEndpoint::DetachStream(Request& request, Error error, HttpExchange& exchange) {
  const Pipeline& pipeline = request.pipeline;
  std::optional<SessionCheckpoint>& checkpoint = request.checkpoint;
  const bool is_rollback = request.CanRollBackWithoutStream(error);
  Error resolved_error = error;
  if (checkpoint && checkpoint->is_in_transaction && !pipeline.UsesStoredSql())
    ResolveUnknownOutcome(pipeline.program, resolved_error);
  if (!is_rollback && !request.ReportsInResults(resolved_error))
    return std::unexpected(std::move(error));

  // No process has the zero incarnation, so the next node resumes the stream from the checkpoint.
  // Nothing can commit the old stream's transaction, which times out.
  const NodeInfo& node = *peers_.GetLocalNode();
  if (is_rollback && checkpoint) {
    checkpoint->is_in_transaction = false;
    ResetTransactionPragmas(checkpoint->portable.pragmas);
  }
  Baton new_baton{.node_id = node.id,
                  .region = node.region,
                  .checkpoint = checkpoint ? SerializeValue(*checkpoint) : "",
                  .is_autocommit = request.is_autocommit,
                  .token = request.token};
  if (checkpoint && !checkpoint->is_in_transaction) {
    // The next request can commit, so one node must record that it has used the baton.
    new_baton.incarnation = node.incarnation;
    new_baton.stream_number = streams_.ReserveStreamNumber();
    new_baton.sequence_number = 1;
  }
  const std::string baton = EncodeBaton(std::move(new_baton), request.database_name);
  QueryResponse response = MakeLocalResponse(request.token);
  HttpStream stream{.last_response = response};
  HttpResponder responder(exchange, stream);
  if (is_rollback) {
    response.results = EncodeEmptyResults(pipeline.program, /*is_autocommit=*/true);
    RETURN_IF_ERROR(responder.SetResults(std::move(response), request.is_cursor, pipeline, baton));
  } else {
    RequestMetrics::RecordFailure(resolved_error);
    responder.SetErrorResults(resolved_error, request.is_cursor, pipeline.requests.size(), baton);
  }
  return responder.FinishResponse({});
}

Status HranaHttpEndpoint::ResumeStream(Request& request, const Baton& baton,
                                       HttpExchange& exchange) {
  const Result<HttpStream*> stream =
      request.checkpoint ? streams_.OpenStream(request.database_name) : MakeNodeStoppedError(baton);
  return stream ? ServeOnStream(request, **stream, exchange)
                : DetachStream(request, stream.error(), exchange);
}

Result<NodeRef> HranaHttpEndpoint::FindStreamNode(const Baton& baton) {
  if (baton.incarnation == UniqueId()) return MakeNodeStoppedError(baton);
  Result<NodeRef> node =
      membership_.FindNode(baton.region, baton.node_id, GetTime() + kFindNodeTimeout);
  if (node.HasError(ErrorCode::kNotFound) || (node && (*node)->incarnation != baton.incarnation)) {
    return MakeNodeStoppedError(baton);
  }
  return node;
}

Status HranaHttpEndpoint::ServeOnStream(Request& request, HttpStream& stream,
                                        HttpExchange& exchange) {
  HttpResponder responder(exchange, stream);
  SqlStore previous_sql_store = stream.sql_store;
  if (!stream.session) {
    stream.session = context_.databases.OpenSession(std::string(request.database_name));
    if (request.checkpoint) stream.session->RestoreCheckpoint(*request.checkpoint);
    if (request.token) stream.last_response = MakeLocalResponse(request.token);
  }
  const bool was_in_transaction = stream.session->IsInTransaction();
  Status status = ExecuteRequest(request, stream, responder);
  if (!status && !responder.HasSentBaton()) RecoverSession(*stream.session, was_in_transaction);
  if (status ? !request.pipeline.EndsWithClose() || responder.HasRefusedClose()
             : responder.HasSentBaton()) {
    streams_.ReleaseStream(stream, /*consumes_baton=*/true);
  } else if (!status && request.pipeline.EndsWithClose() &&
             request.CanRollBackWithoutStream(status.error())) {
    streams_.CloseStream(stream);
    return DetachStream(request, std::move(status).error(), exchange);
  } else if (!status && request.pipeline.baton && request.ReportsInResults(status.error())) {
    stream.sql_store = std::move(previous_sql_store);
    RequestMetrics::RecordFailure(status.error());
    responder.SetErrorResults(
        status.error(), request.is_cursor, request.pipeline.requests.size(),
        CreateBaton(request, stream, /*has_checkpoint=*/true, request.is_autocommit));
    status = {};
    streams_.ReleaseStream(stream, /*consumes_baton=*/true);
  } else if (!status && stream.sequence_number > 0) {
    // The client has no other baton for this stream.
    stream.sql_store = std::move(previous_sql_store);
    streams_.ReleaseStream(stream, /*consumes_baton=*/false);
  } else {
    streams_.CloseStream(stream);
  }
  return responder.FinishResponse(std::move(status));
}

Status HranaHttpEndpoint::ExecuteRequest(Request& request, HttpStream& stream,
                                         HttpResponder& responder) {
  Pipeline& pipeline = request.pipeline;
  // A ROLLBACK releases resources, so an overload does not refuse it.
  if (!request.refusal.HasError(ErrorCode::kOverloaded) || !IsRollbackOnly(pipeline.program))
    RETURN_IF_ERROR(request.refusal);
  QueryRequest query{.closes_session = pipeline.EndsWithClose()};
  RETURN_IF_ERROR(responder.ResolveSqlTexts(
      pipeline, query.closes_session ? std::string_view() : request.database_name));
  query.program = std::move(pipeline.program);
  const absl::Cleanup restore_program = [&] { pipeline.program = std::move(query.program); };
  ASSIGN_OR_RETURN(query.freshness, ComputeFreshness(query.program, request.hints));
  request.access.RestrictQuery(query);

  const auto create_baton = [&](HttpResponder::BatonState state) {
    using enum HttpResponder::BatonState;
    const bool has_checkpoint = state == kCheckpoint;
    const bool is_autocommit =
        has_checkpoint ? !stream.session->IsInTransaction() : state == kAutocommit;
    return CreateBaton(request, stream, has_checkpoint, is_autocommit);
  };
  return request.is_cursor ? responder.ExecuteCursor(query, create_baton,
                                                     context_.options.idle_transaction_timeout)
                           : responder.ExecutePipeline(query, pipeline.requests, create_baton);
}

std::string HranaHttpEndpoint::CreateBaton(const Request& request, const HttpStream& stream,
                                           bool has_checkpoint, bool is_autocommit) {
  const NodeInfo& node = *peers_.GetLocalNode();
  Baton baton{node.id, node.region, node.incarnation, stream.stream_number,
              stream.sequence_number + 1};
  if (has_checkpoint && stream.sql_store.IsEmpty()) {
    if (const auto checkpoint = stream.session->CreateCheckpoint())
      baton.checkpoint = SerializeValue(*checkpoint);
  }
  baton.is_autocommit = is_autocommit;
  if (stream.last_response) baton.token = stream.last_response->token;
  return EncodeBaton(std::move(baton), request.database_name);
}

std::string HranaHttpEndpoint::EncodeBaton(Baton baton, std::string_view database_name) {
  if (!baton.checkpoint.empty()) {
    baton.is_autocommit = false;
    baton.token.reset();
  }
  return SignBaton(baton, database_name, cluster_secret_);
}

QueryResponse HranaHttpEndpoint::MakeLocalResponse(const std::optional<CommitToken>& token) const {
  const NodeInfo& node = *peers_.GetLocalNode();
  return {.token = token.value_or(CommitToken()), .node_id = node.id, .region = node.region};
}

}  // namespace wakedb
