#include "server/hrana/http_endpoint.h"

#include "server/hrana/forwarding.h"
#include "server/hrana/request_decoder.h"

namespace wakedb {
namespace {

constexpr Duration kExpiryInterval = 1s;
constexpr Duration kFindNodeTimeout = 5s;

static_assert(HttpExchange::kBodyPadding >= kJsonPadding);

std::unexpected<Error> MakeNodeStoppedError(const Baton& baton) {
  return MakeError(ErrorCode::kStreamExpired, "the stream expired because node {} stopped",
                   baton.node_id);
}

bool IsNodeDown(Membership& membership, std::string_view node_id) {
  return std::ranges::any_of(membership.ListNodes(), [&](const NodeStatus& status) {
    return status.node->id == node_id && status.state == NodeState::kDown;
  });
}

// False if a step refers to stored SQL, whose text is unknown here.
bool IsStatelessRead(const Pipeline& pipeline) {
  const auto has_own_sql = [](const HranaRequest& request) {
    return request.sql_references.empty();
  };
  return std::ranges::all_of(pipeline.requests, has_own_sql) && IsStatelessRead(pipeline.program);
}

// Prepares `session` for another request with the baton of a failed one. Returns false if the
// stream must be closed instead.
bool RecoverSession(Session& session, bool was_in_transaction, const Error& error) {
  std::optional<SessionCheckpoint> checkpoint = session.CreateCheckpoint();
  // A refusal that did not reach the session leaves its transaction and temporary objects intact.
  if (IsRetryable(error.code) && (was_in_transaction || !checkpoint)) return true;
  if (!checkpoint) return false;
  // Over HTTP, no statement can have been pipelined behind a BEGIN of the failed request.
  checkpoint->is_in_transaction = was_in_transaction;
  session.RestoreCheckpoint(*std::move(checkpoint));
  return true;
}

}  // namespace

HranaHttpEndpoint::HranaHttpEndpoint(HranaContext& context, PeerNetwork& peers,
                                     Membership& membership, std::string cluster_secret)
    : context_(context),
      peers_(peers),
      membership_(membership),
      cluster_secret_(std::move(cluster_secret)),
      streams_(context.options) {
  SetForwardedRequestHandler(peers, [this](HttpExchange& exchange, std::string_view database_name) {
    return DispatchRequest(exchange, database_name, /*is_forwarded=*/true);
  });
  SpawnFiberOnAnyWorker([this] {
    while (true) {
      SleepFor(kExpiryInterval);
      streams_.CloseExpiredStreams();
    }
  });
}

Status HranaHttpEndpoint::DispatchRequest(HttpExchange& exchange, std::string_view database_name,
                                          bool is_forwarded) {
  const HttpRequestHead& head = exchange.GetRequest();
  Request request{.database_name = database_name, .is_cursor = head.path.ends_with("cursor")};
  ASSIGN_OR_RETURN(request.access, context_.authenticator.AuthorizeDatabase(
                                       FindBearerToken(head.headers), database_name));
  RETURN_IF_ERROR(exchange.ChargeConnection(database_name));
  const WorkScope scope({current_work_tag.work_class, MakeTenantId(database_name)});
  ASSIGN_OR_RETURN(const std::string_view body,
                   exchange.ReadBody(context_.options.max_request_bytes));
  ASSIGN_OR_RETURN(request.hints, ParseFreshnessHeaders(head.headers));
  ASSIGN_OR_RETURN(request.pipeline,
                   request.is_cursor ? DecodeCursorBody(body) : DecodePipelineBody(body));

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
  if (baton.incarnation == peers_.GetLocalNode()->incarnation) {
    ASSIGN_OR_RETURN(HttpStream* const stream, streams_.AcquireStream(baton, database_name));
    return ServeOnStream(request, *stream, exchange);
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
  RETURN_IF_ERROR(node);
  const bool is_idempotent = is_stateless && IsStatelessRead(request.pipeline);
  Result<Status> forwarded =
      ForwardHranaRequest(peers_, **node, request.database_name, body, is_idempotent, exchange);
  if (forwarded) return *forwarded;
  ErrorCode& code = forwarded.error().code;
  if (code == ErrorCode::kUnavailable && (is_stateless || IsNodeDown(membership_, baton.node_id))) {
    return ResumeStream(request, baton, exchange);
  }
  if (code == ErrorCode::kOutcomeUnknown && is_idempotent) code = ErrorCode::kUnavailable;
  return std::unexpected(std::move(forwarded).error());
}

Status HranaHttpEndpoint::ResumeStream(Request& request, const Baton& baton,
                                       HttpExchange& exchange) {
  if (!request.checkpoint) return MakeNodeStoppedError(baton);
  ASSIGN_OR_RETURN(HttpStream* const stream, streams_.OpenStream(request.database_name));
  return ServeOnStream(request, *stream, exchange);
}

Result<NodeRef> HranaHttpEndpoint::FindStreamNode(const Baton& baton) {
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
  }
  const std::optional<SessionCheckpoint> checkpoint = stream.session->CreateCheckpoint();
  const bool was_in_transaction = checkpoint && checkpoint->is_in_transaction;
  Status status = ExecuteRequest(request, stream, responder);
  if (status ? !request.pipeline.EndsWithClose() : responder.HasSentBaton()) {
    streams_.ReleaseStream(stream, /*consumes_baton=*/true);
  } else if (!status && stream.sequence_number > 0 &&
             RecoverSession(*stream.session, was_in_transaction, status.error())) {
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
  QueryRequest query{.closes_session = pipeline.EndsWithClose()};
  RETURN_IF_ERROR(stream.sql_store.ResolveSqlTexts(
      pipeline, query.closes_session ? std::string_view() : request.database_name));
  query.program = std::move(pipeline.program);
  ASSIGN_OR_RETURN(query.freshness, ComputeFreshness(query.program, request.hints));
  request.access.RestrictQuery(query);

  const auto create_baton = [&](bool has_checkpoint) {
    const NodeInfo& node = *peers_.GetLocalNode();
    Baton baton{node.id, node.region, node.incarnation, stream.stream_number,
                stream.sequence_number + 1};
    if (has_checkpoint && stream.sql_store.IsEmpty() &&
        membership_.GetFormatLevel() >= FormatLevel::kV2) {
      if (const auto checkpoint = stream.session->CreateCheckpoint())
        baton.checkpoint = SerializeValue(*checkpoint);
    }
    return SignBaton(baton, request.database_name, cluster_secret_);
  };
  return request.is_cursor ? responder.ExecuteCursor(query, create_baton)
                           : responder.ExecutePipeline(query, pipeline.requests, create_baton);
}

}  // namespace wakedb
