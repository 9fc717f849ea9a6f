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
  ASSIGN_OR_RETURN(const std::string_view body,
                   exchange.ReadBody(context_.options.max_request_bytes));
  ASSIGN_OR_RETURN(request.hints, ParseFreshnessHeaders(head.headers));
  ASSIGN_OR_RETURN(request.pipeline,
                   request.is_cursor ? DecodeCursorBody(body) : DecodePipelineBody(body));

  if (!request.pipeline.baton && request.pipeline.EndsWithClose()) {
    // The stream ends with its first request, so it needs neither the shared table nor a baton.
    HttpStream stream;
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
  if (baton.incarnation == peers_.GetLocalNode()->incarnation) {
    ASSIGN_OR_RETURN(HttpStream* const stream,
                     streams_.AcquireStream(baton.stream_number, baton.sequence_number));
    return ServeOnStream(request, *stream, exchange);
  }
  if (is_forwarded) return MakeNodeStoppedError(baton);
  ASSIGN_OR_RETURN(const NodeRef node, FindStreamNode(baton));
  Status status = ForwardHranaRequest(peers_, *node, database_name, body, exchange);
  if (status.HasError(ErrorCode::kUnavailable) && IsNodeDown(membership_, baton.node_id)) {
    return MakeNodeStoppedError(baton);
  }
  return status;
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
  Status status = ExecuteRequest(request, stream, responder);
  if (status && !request.pipeline.EndsWithClose()) {
    streams_.ReleaseStream(stream, /*consumes_baton=*/true);
  } else if (!status && IsRetryable(status.error().code) && request.pipeline.baton) {
    // The baton stays valid after a refusal. The session decides whether the stream can continue.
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
      pipeline, query.closes_session ? nullptr : &context_.sql_budget));
  query.program = std::move(pipeline.program);
  ASSIGN_OR_RETURN(query.freshness, ComputeFreshness(query.program, request.hints));
  request.access.RestrictQuery(query);

  std::optional<std::string> next_baton;
  if (!query.closes_session) {
    const NodeInfo& node = *peers_.GetLocalNode();
    next_baton = SignBaton(
        {node.id, node.region, node.incarnation, stream.stream_number, stream.sequence_number + 1},
        request.database_name, cluster_secret_);
  }
  if (!stream.session) {
    stream.session = context_.databases.OpenSession(std::string(request.database_name));
  }
  return request.is_cursor ? responder.ExecuteCursor(query, next_baton)
                           : responder.ExecutePipeline(query, pipeline.requests, next_baton);
}

}  // namespace wakedb
