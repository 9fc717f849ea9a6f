#include "server/hrana/http_endpoint.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include "base/checksum.h"
#include "base/error_effect.h"
#include "base/sha256.h"
#include "runtime/backoff.h"
#include "server/hrana/forwarding.h"
#include "server/hrana/keep_alive.h"
#include "server/hrana/request_decoder.h"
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

bool HasStatement(const Program& program) {
  return std::ranges::any_of(program.steps, [](const Step& step) {
    return step.kind == Step::Kind::kExecute || step.kind == Step::Kind::kSequence;
  });
}

// Returns the node that records the use of a baton whose own node cannot. All nodes of a region
// that agree on its members select the same one.
NodeRef SelectBatonRecorder(Membership& membership, const NodeRef& local_node, const Baton& baton,
                            std::string_view baton_text) {
  NodeRef recorder = local_node;
  Sha256Digest highest_score;
  for (const NodeStatus& status : membership.ListNodes()) {
    const NodeInfo& node = *status.node;
    if (node.region != local_node->region || status.state != NodeState::kActive ||
        node.incarnation == baton.incarnation || membership.IsSuspect(node.id)) {
      continue;
    }
    const Sha256Digest score = ComputeHmacSha256(node.id, baton_text);
    if (score.bytes <= highest_score.bytes) continue;
    highest_score = score;
    recorder = status.node;
  }
  return recorder;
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
      [this](HttpExchange& exchange, std::string_view database_name, StreamUrl url) {
        return DispatchRequest(exchange, database_name, std::move(url), /*is_forwarded=*/true);
      },
      [this](BatonEvent event, std::string_view text, std::string_view database_name) -> Status {
        ASSIGN_OR_RETURN(const Baton baton, VerifyBaton(text, database_name, cluster_secret_));
        if (baton.incarnation != peers_.GetLocalNode()->incarnation) {
          if (event == BatonEvent::kLostResponse) streams_.ReleaseForeignBaton(text);
          return {};
        }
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

Status HranaHttpEndpoint::HandleRequest(HttpExchange& exchange, std::string_view database_name,
                                        StreamUrl url) {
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
  return DispatchRequest(exchange, database_name, std::move(url), /*is_forwarded=*/false);
}

Status HranaHttpEndpoint::HandleVersion1Request(HttpExchange& exchange,
                                                std::string_view database_name,
                                                const UrlOptions& options) {
  Request request{
      {.database_name = database_name, .url = {.options = options}, .is_version_1 = true}};
  std::string_view body;
  RETURN_IF_ERROR(ReadRequest(exchange, request, body));
  const WorkScope scope({current_work_tag.work_class, MakeTenantId(database_name)});
  HttpStream stream;
  OpenSession(request, stream);
  HttpResponder responder(exchange, stream);
  return responder.FinishResponse(ExecuteRequest(request, stream, responder));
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
  if (baton.checkpoint.state.IsMovable()) return {};
  ASSIGN_OR_RETURN(const NodeRef node, FindStreamNode(baton));
  return ReportBatonEvent(peers_, *node, BatonEvent::kTransferProgress, database_name, baton_text,
                          GetTime() + GetKeepAliveInterval(context_.options));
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
  request.body_bytes = body.size();
  const auto decode_body = !request.is_version_1
                               ? (request.is_cursor ? DecodeCursorBody : DecodePipelineBody)
                           : head.path.ends_with("batch") ? DecodeVersion1Batch
                                                          : DecodeVersion1Execute;
  ASSIGN_OR_RETURN(request.pipeline, decode_body(body));
  request.is_decoded = true;
  if (!hints) return std::unexpected(hints.error());
  return {};
}

Status HranaHttpEndpoint::DispatchRequest(HttpExchange& exchange, std::string_view database_name,
                                          StreamUrl url, bool is_forwarded) {
  const HttpRequestHead& head = exchange.GetRequest();
  Request request{{.database_name = database_name,
                   .url = std::move(url),
                   .is_cursor = head.path.ends_with("cursor"),
                   .is_version_3 = !head.path.ends_with("v2/pipeline"),
                   .keeps_baton = IsFromLibsql(head),
                   .keeps_commit_tokens = FindHeader(head.headers, "Wakedb-Client").has_value()}};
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
  if (!request.pipeline.baton) return StartStream(request, exchange);
  ASSIGN_OR_RETURN(const Baton baton,
                   VerifyBaton(*request.pipeline.baton, database_name, cluster_secret_));
  request.checkpoint = baton.checkpoint;
  if (baton.sequence_number > 0 && membership_.GetFormatLevel() >= FormatLevel::kV5)
    request.key = {.hash = ComputeChecksum(body)};
  const StreamState& state = request.checkpoint.state;
  const bool is_local = baton.incarnation == peers_.GetLocalNode()->incarnation;
  if (!request.refusal) {
    const Error& error = request.refusal.error();
    // The stream learns of the refusal if it may have a transaction. Its node repeats the checks.
    // That node cannot detect a truncated HTTP body whose JSON is complete.
    const bool can_forward = exchange.IsBodyComplete();
    if (state.IsMovable() || (!is_local && !can_forward))
      return DetachStream(request, error, exchange);
  }
  if (is_local) {
    const Result<HttpStream*> stream = streams_.AcquireStream(baton, database_name);
    if (stream) return ServeOnStream(request, **stream, exchange);
    // In both cases, the client's next baton no longer names this stream.
    if (CanRollBackWithoutStream(request, stream.error()) ||
        (state.IsInTransaction() && ReportsInResults(request, stream.error()))) {
      streams_.RollBackCursor(baton);
    }
    return HandleRefusedBaton(request, baton, stream.error(), exchange);
  }
  if (!is_forwarded) return ForwardRequest(request, baton, body, exchange);
  if (request.key) request.key->is_orphaned = true;
  return ClaimAndResumeStream(request, baton, exchange);
}

Status HranaHttpEndpoint::StartStream(Request& request, HttpExchange& exchange) {
  SessionCheckpoint& checkpoint = request.checkpoint;
  if (!request.url.encoded_checkpoint.empty()) {
    ASSIGN_OR_RETURN(checkpoint, cipher_.DecryptCheckpoint(request.url.encoded_checkpoint,
                                                           request.database_name));
    checkpoint.ApplyEvent(StreamEvent::kBatonLoss);
  }
  // The client may have lost the baton of a transaction that its URL does not show, and libsql
  // closes its stream even with a COMMIT that fails. An error of the ROLLBACK would hide the cause.
  const bool is_single_request = request.pipeline.EndsWithClose();
  if ((!is_single_request || request.keeps_baton) && !checkpoint.state.IsInTransaction() &&
      StartsWithRollback(request.pipeline.program))
    checkpoint.state.phase = TransactionPhase::kEndedInDoubt;
  if (is_single_request) {
    // The stream ends with its first request, so it needs neither the shared table nor a baton.
    HttpStream stream;
    OpenSession(request, stream);
    HttpResponder responder(exchange, stream);
    Status status = ExecuteRequest(request, stream, responder);
    return status ? responder.FinishResponse({})
                  : DetachStream(request, std::move(status).error(), exchange);
  }
  const Result<HttpStream*> stream = streams_.OpenStream(request.database_name);
  return stream ? ServeOnStream(request, **stream, exchange)
                : DetachStream(request, stream.error(), exchange);
}

Status HranaHttpEndpoint::ForwardRequest(Request& request, const Baton& baton,
                                         std::string_view body, HttpExchange& exchange) {
  // Such a stream loses nothing by moving, so it does not wait until its node is known to be down.
  const bool is_stateless = request.checkpoint.state.IsMovable();
  const Result<NodeRef> node = FindStreamNode(baton);
  if (node.HasError(ErrorCode::kStreamExpired) ||
      (is_stateless && (!node || membership_.IsSuspect(baton.node_id)))) {
    return ResumeOrphanedStream(request, baton, exchange);
  }
  if (!node) return DetachStream(request, node.error(), exchange);
  const bool is_idempotent = is_stateless && request.pipeline.IsKnownStatelessRead();
  // A paused node could execute a forwarded write after the stream's later writes elsewhere.
  // A replaceable one lacks the store, so it would fail a read.
  if (is_stateless && (!is_idempotent || membership_.IsReplaceable(baton.node_id)))
    return MoveStream(request, baton, *node, exchange);
  Result<Status> forwarded = ForwardHranaRequest(peers_, **node, request.database_name, request.url,
                                                 body, is_idempotent, exchange);
  if (forwarded) return *forwarded;
  if (forwarded.HasError(ErrorCode::kUnavailable) &&
      (is_stateless || IsNodeDown(membership_, baton.node_id))) {
    return ResumeOrphanedStream(request, baton, exchange);
  }
  Error& error = forwarded.error();
  if (GetEffect(error) == ErrorEffect::kUnknown) ReinstateBaton(request, *node);
  if (is_idempotent) RuleOutCommit(error);
  return DetachStream(request, std::move(error), exchange);
}

Status HranaHttpEndpoint::MoveStream(Request& request, const Baton& baton, const NodeRef& node,
                                     HttpExchange& exchange) {
  const Result<Status> closed = CloseRemoteStream(peers_, *node, request.database_name,
                                                  exchange.GetRequest(), *request.pipeline.baton);
  if (closed && !*closed) return HandleRefusedBaton(request, baton, closed->error(), exchange);
  const bool is_orphaned = !closed && node->incarnation == baton.incarnation;
  Status status = is_orphaned ? ResumeOrphanedStream(request, baton, exchange)
                              : ResumeStream(request, baton, exchange);
  if (!status) ReinstateBaton(request, node);
  return status;
}

Status HranaHttpEndpoint::ResumeOrphanedStream(Request& request, const Baton& baton,
                                               HttpExchange& exchange) {
  const Pipeline& pipeline = request.pipeline;
  if (!request.refusal || !request.checkpoint.state.IsResumable() ||
      (!pipeline.UsesStoredSql() && !AnalyzeEffects(pipeline.program).may_write)) {
    return ResumeStream(request, baton, exchange);
  }
  if (request.key) request.key->is_orphaned = true;
  const NodeRef local_node = peers_.GetLocalNode();
  const NodeRef recorder = SelectBatonRecorder(membership_, local_node, baton, *pipeline.baton);
  return recorder->id == local_node->id ? ClaimAndResumeStream(request, baton, exchange)
                                        : MoveStream(request, baton, recorder, exchange);
}

Status HranaHttpEndpoint::ClaimAndResumeStream(Request& request, const Baton& baton,
                                               HttpExchange& exchange) {
  // Before release 0.5.0, two detached streams could have equal batons, which have this number.
  if (baton.sequence_number == 0) return ResumeStream(request, baton, exchange);
  const std::string& baton_text = *request.pipeline.baton;
  if (Status claimed = streams_.ClaimForeignBaton(baton_text); !claimed)
    return HandleRefusedBaton(request, baton, std::move(claimed).error(), exchange);
  Status status = ResumeStream(request, baton, exchange);
  if (!status) streams_.ReleaseForeignBaton(baton_text);
  return status;
}

Status HranaHttpEndpoint::HandleRefusedBaton(Request& request, const Baton& baton, Error error,
                                             HttpExchange& exchange) {
  request.has_lost_response = error.code == ErrorCode::kStreamExpired && request.keeps_baton &&
                              request.checkpoint.state.IsResumable() &&
                              !request.pipeline.program.steps.empty();
  // Any other request could be a proxy's repetition of the one that has run.
  if (request.has_lost_response && request.pipeline.IsKnownStatelessRead())
    return ResumeStream(request, baton, exchange);
  return DetachStream(request, std::move(error), exchange);
}

void HranaHttpEndpoint::ReinstateBaton(const Request& request, const NodeRef& node) {
  const std::stop_source finished;
  SpawnFiber([this, node, finished, name = std::string(request.database_name),
              baton = *request.pipeline.baton] {
    // By then the record of the baton's use has expired, which has the same effect.
    const TimePoint deadline = GetTime() + GetUsedBatonRetentionTime(context_.options);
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
  const StreamState& state = request.checkpoint.state;
  const bool is_rollback = CanRollBackWithoutStream(request, error);
  Error resolved_error = error;
  if (state.IsResumable() && state.IsInTransaction() && !state.IsInDoubt() &&
      !pipeline.UsesStoredSql()) {
    ResolveUnknownOutcome(pipeline.program, resolved_error);
  }
  const auto replacement =
      is_rollback ? std::nullopt : FindReplacementCheckpoint(request, resolved_error);
  if (!is_rollback && !replacement && !ReportsInResults(request, resolved_error))
    return std::unexpected(std::move(error));

  // No process has the zero incarnation, so the next node resumes the stream from the checkpoint.
  // Nothing can commit the old stream's transaction, which times out.
  const NodeInfo& node = *peers_.GetLocalNode();
  Baton new_baton{.node_id = node.id,
                  .region = node.region,
                  .stream_number = GenerateRandom(),
                  .sequence_number = 1,
                  .checkpoint = replacement.value_or(request.checkpoint)};
  if (is_rollback) new_baton.checkpoint.ApplyEvent(StreamEvent::kTransactionEnd);
  const StreamState new_state = new_baton.checkpoint.state;
  if (new_state.IsMovable()) {
    // The next request can commit, so one node must record that it has used the baton.
    new_baton.incarnation = node.incarnation;
    new_baton.stream_number = streams_.ReserveStreamNumber();
  }
  QueryResponse response = MakeLocalResponse(new_baton.checkpoint.token);
  const StreamHandle handle =
      EncodeHandle(request, std::move(new_baton), is_rollback && pipeline.EndsWithClose());
  HttpStream stream{.last_response = response};
  HttpResponder responder(exchange, stream);
  if (is_rollback) {
    response.results = EncodeEmptyResults(pipeline.program, /*is_autocommit=*/true);
    RETURN_IF_ERROR(responder.SetResults(std::move(response), request, handle));
  } else {
    RequestMetrics::RecordFailure(resolved_error, exchange.GetRequest().id);
    responder.SetErrorResults(resolved_error, request, new_state, handle);
  }
  return responder.FinishResponse({});
}

Status HranaHttpEndpoint::ResumeStream(Request& request, const Baton& baton,
                                       HttpExchange& exchange) {
  const Result<HttpStream*> stream = request.checkpoint.state.IsResumable()
                                         ? streams_.OpenStream(request.database_name)
                                         : MakeNodeStoppedError(baton);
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
    OpenSession(request, stream);
    stream.accepts_rollback = request.pipeline.baton.has_value();
  }
  Session& session = *stream.session;
  const TransactionPhase request_phase = session.GetState().phase;
  if (stream.accepts_rollback && HasStatement(request.pipeline.program)) {
    stream.accepts_rollback = false;
    // The session ends an aborted transaction without a connection.
    if (!session.IsInTransaction() && StartsWithRollback(request.pipeline.program))
      session.AbortTransaction();
  }
  // A COMMIT loses no write, however late it is.
  if (Status admitted =
          stream.libsql_limit.AdmitRequest(context_.options, request.body_bytes, GetTime());
      !admitted && request.refusal && !EndsTransaction(request.pipeline.program)) {
    request.refusal = std::move(admitted);
  }
  Status status = ExecuteRequest(request, stream, responder);
  if (!status && request.keeps_baton && IsRepeatedRequestError(status.error()))
    request.has_lost_response = true;
  if (!status) stream.libsql_limit.ExplainError(status.error());
  if (!status && !responder.HasSentBaton()) session.AcknowledgeError(request_phase);
  if (request.keeps_baton && request.is_version_3) {
    if (session.GetState().phase == TransactionPhase::kOpen &&
        stream.libsql_limit.IsUnexpectedTransaction(request.pipeline.program)) {
      session.AbortTransaction();
    }
    stream.libsql_limit.RecordResponse(request.database_name, session.GetState().phase,
                                       stream.may_have_written, responder.GetBodyBytes(),
                                       GetTime());
  }
  if (status ? !request.pipeline.EndsWithClose() || responder.HasRefusedClose()
             : responder.HasSentBaton()) {
    streams_.ReleaseStream(stream, /*consumes_baton=*/true);
  } else if (!status &&
             (!request.pipeline.baton || FindReplacementCheckpoint(request, status.error()) ||
              (request.pipeline.EndsWithClose() &&
               CanRollBackWithoutStream(request, status.error())))) {
    streams_.CloseStream(stream);
    return DetachStream(request, std::move(status).error(), exchange);
  } else if (!status && ReportsInResults(request, status.error())) {
    stream.sql_store = std::move(previous_sql_store);
    RequestMetrics::RecordFailure(status.error(), exchange.GetRequest().id);
    responder.SetErrorResults(
        status.error(), request, session.GetState(),
        CreateHandle(request, stream, session.CreateCheckpoint(), /*is_closed=*/false));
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
  QueryRequest query{.closes_session = pipeline.EndsWithClose(),
                     .request_id = responder.GetRequestId()};
  RETURN_IF_ERROR(responder.ResolveSqlTexts(
      pipeline, query.closes_session ? std::string_view() : request.database_name));
  query.program = std::move(pipeline.program);
  // No copy of a plain COMMIT finds the transaction again.
  if (request.key && (stream.session->GetState().phase != TransactionPhase::kOpen ||
                      AnalyzeEffects(query.program).may_write)) {
    query.repeatable = {*request.key, request.checkpoint.token.value_or(CommitToken()).lsn};
  }
  const absl::Cleanup restore_program = [&] { pipeline.program = std::move(query.program); };
  if (stream.session->GetState().phase != TransactionPhase::kOpen)
    RETURN_IF_ERROR(CheckTransactionIsVisible(request, query.program));
  if (request.keeps_baton && (request.url.options.max_staleness || request.access.max_staleness)) {
    if (const auto bound = FindDescribedBound(query.program)) request.url.LowerMaxStaleness(*bound);
  }
  Duration default_staleness =
      request.url.options.GetDefaultStaleness(request.access, *stream.session, query.program);
  // Without stream URLs, two drivers would lose their session and then miss their own writes.
  if (default_staleness > Duration::zero() && (membership_.GetFormatLevel() < FormatLevel::kV4 ||
                                               MayLackOwnCommits(request, query.program))) {
    default_staleness = Duration::zero();
  }
  // The driver that sends probes keeps its commit token only with a URL.
  ASSIGN_OR_RETURN(query.freshness, ComputeFreshness(query.program, request.hints,
                                                     /*ignores_probes=*/!request.url.prefix.empty(),
                                                     default_staleness));
  stream.libsql_limit.RestrictSnapshotAge(query.freshness);
  request.access.RestrictQuery(query);
  responder.SetExtendedErrorCodes(request.url.options.has_extended_error_codes);
  if (request.is_version_1)
    return responder.ExecuteVersion1Request(query, pipeline.requests.front());

  const auto create_handle = [&](SessionCheckpoint checkpoint, bool is_closed) {
    return CreateHandle(request, stream, std::move(checkpoint), is_closed);
  };
  if (request.is_cursor)
    return responder.ExecuteCursor(query, create_handle, context_.options.idle_transaction_timeout);
  return responder.ExecutePipeline(query, pipeline.requests,
                                   RefuseAmbiguousSteps(request, query.program), create_handle);
}

void HranaHttpEndpoint::OpenSession(const Request& request, HttpStream& stream) {
  stream.session = context_.databases.OpenSession(std::string(request.database_name));
  stream.session->RestoreCheckpoint(request.checkpoint);
  if (request.checkpoint.token) stream.last_response = MakeLocalResponse(request.checkpoint.token);
}

StreamHandle HranaHttpEndpoint::CreateHandle(const Request& request, const HttpStream& stream,
                                             SessionCheckpoint checkpoint, bool is_closed) {
  // Only libsql uses a URL after it has closed its stream.
  if (is_closed && !request.keeps_baton && !request.FollowsUrl()) return {};
  if (!stream.sql_store.IsEmpty()) checkpoint.ApplyEvent(StreamEvent::kLocalStateCreation);
  const NodeInfo& node = *peers_.GetLocalNode();
  return EncodeHandle(request,
                      {node.id, node.region, node.incarnation, stream.stream_number,
                       stream.sequence_number + 1, std::move(checkpoint)},
                      is_closed);
}

StreamHandle HranaHttpEndpoint::EncodeHandle(const Request& request, Baton baton, bool is_closed) {
  const std::string& prefix = request.url.prefix;
  StreamHandle handle;
  if (is_closed) {
    baton.checkpoint.ApplyEvent(StreamEvent::kRestart);
  } else {
    // Another node can see the cluster's level rise first.
    handle.baton = SignBaton(baton, request.database_name, cluster_secret_,
                             prefix.empty() ? membership_.GetFormatLevel() : FormatLevel::kV4);
  }
  if (!prefix.empty()) {
    handle.base_url =
        fmt::format("{}{}{}/", prefix, kStreamSegment,
                    cipher_.EncryptCheckpoint(baton.checkpoint, request.database_name));
  }
  return handle;
}

QueryResponse HranaHttpEndpoint::MakeLocalResponse(const std::optional<CommitToken>& token) const {
  const NodeInfo& node = *peers_.GetLocalNode();
  return {.token = token.value_or(CommitToken()), .node_id = node.id, .region = node.region};
}

}  // namespace wakedb
