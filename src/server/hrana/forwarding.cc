#include "server/hrana/forwarding.h"

#include "cluster/message_stream.h"
#include "runtime/runtime.h"
#include "server/freshness_hints.h"
#include "server/json_writer.h"

namespace wakedb {
namespace {

// The remote node limits each statement, and the peer network detects a dead node.
constexpr Duration kForwardTimeout = 24h;
// The forwarding node holds a chunk until its client has read it.
constexpr size_t kMaxChunkBytes = 1 * kMiB;
// The paths of ReportBatonEvent(), indexed by BatonEvent. The body is the baton.
constexpr std::string_view kBatonEventPaths[] = {"lost-response", "transfer-progress"};

struct ForwardedRequest {
  std::string database_name;
  std::string path;
  HttpHeaders headers;
  std::string body;
  // Always set: without it, release 0.3.0 does not use ForwardedResponse::error.
  bool accepts_error_field = false;
  StreamUrl url;
  uint64_t request_id = 0;

  WAKEDB_FIELDS(database_name, path, headers, body)
  WAKEDB_FIELDS_V2(accepts_error_field)
  WAKEDB_FIELDS_V4(url, request_id)
};

// The call's response or, if the body is streamed, its first chunk.
struct ForwardedResponse {
  int status = 0;
  HttpHeaders headers;
  std::string body;
  // The handler's error, which replaces the other fields.
  std::optional<Error> error;

  WAKEDB_FIELDS(status, headers, body)
  WAKEDB_FIELDS_V2(error)
};

std::vector<HttpHeaderView> MakeHeaderViews(const HttpHeaders& headers) {
  return {headers.begin(), headers.end()};
}

std::string EncodeResponse(int status, std::span<const HttpHeaderView> headers,
                           std::string_view body) {
  return SerializeValue(
      ForwardedResponse{status, HttpHeaders(headers.begin(), headers.end()), std::string(body)});
}

class ForwardedExchange final : public HttpExchange {
 public:
  ForwardedExchange(ForwardedRequest& request, const ByteSink& chunk_sink,
                    const std::stop_token& stop_token)
      : chunk_sink_(chunk_sink),
        stop_token_(stop_token),
        headers_(MakeHeaderViews(request.headers)),
        head_{.method = "POST",
              .path = request.path,
              .headers = headers_,
              .content_length = request.body.size(),
              .id = request.request_id},
        padded_body_(std::move(request.body)) {
    padded_body_.append(kBodyPadding, '\0');
  }

  const HttpRequestHead& GetRequest() const override { return head_; }
  std::stop_token GetStopToken() const override { return stop_token_; }

  // The forwarding node has applied the size limit.
  Result<std::string_view> ReadBody(size_t max_bytes) override {
    RETURN_IF_ERROR(fiber_charge_.GrowTo(1));
    RETURN_IF_ERROR(ReserveRequestMemory(reservation_, *head_.content_length));
    return PeekBody(max_bytes);
  }

  std::string_view PeekBody(size_t) override {
    return std::string_view(padded_body_).substr(0, *head_.content_length);
  }

  void MarkBodyResident() override { reservation_.MarkResident(); }

  Result<size_t> ReadBodyChunk(std::span<char>) override {
    return MakeError(ErrorCode::kInternal, "the body of a forwarded request cannot be streamed");
  }

  void SendResponse(int status, std::span<const HttpHeaderView> headers,
                    std::string_view body) override {
    if (body.size() <= kMaxChunkBytes) {
      response_ = EncodeResponse(status, headers, body);
    } else if (BeginResponse(status, headers, body.size()) && WriteResponseChunk(body)) {
      response_.emplace();
    }
  }

  Status BeginResponse(int status, std::span<const HttpHeaderView> headers,
                       std::optional<uint64_t>) override {
    return chunk_sink_(EncodeResponse(status, headers, ""));
  }

  Status WriteResponseChunk(std::string_view bytes) override {
    while (!bytes.empty()) {
      const std::string_view part = bytes.substr(0, FindPartSize(bytes, kMaxChunkBytes));
      RETURN_IF_ERROR(chunk_sink_(part));
      bytes.remove_prefix(part.size());
    }
    return {};
  }

  Status FinishResponse() override {
    response_.emplace();
    return {};
  }

  Result<std::unique_ptr<Socket>> UpgradeConnection(std::span<const HttpHeaderView>) override {
    return MakeError(ErrorCode::kInternal, "a forwarded request cannot be upgraded");
  }

  Result<std::string> TakeResponse() {
    if (!response_) return MakeError(ErrorCode::kOutcomeUnknown, "the response was interrupted");
    return std::move(*response_);
  }

 private:
  const ByteSink& chunk_sink_;
  const std::stop_token& stop_token_;
  const std::vector<HttpHeaderView> headers_;
  const HttpRequestHead head_;
  std::string padded_body_;
  ResourceCharge fiber_charge_{Resource::kRequestFibers};
  MemoryReservation reservation_{kExemptRequestBytes};
  std::optional<std::string> response_;
};

}  // namespace

Result<Status> ForwardHranaRequest(PeerNetwork& peers, const NodeInfo& node,
                                   std::string_view database_name, const StreamUrl& url,
                                   std::string_view body, bool is_idempotent,
                                   HttpExchange& exchange) {
  const HttpRequestHead& head = exchange.GetRequest();
  HttpHeaders headers(head.headers.begin(), head.headers.end());
  headers.emplace_back(kSendTimeHeader, std::to_string(GetWallTime().time_since_epoch() / 1ms));
  const std::string request = SerializeValue(
      ForwardedRequest{std::string(database_name), std::string(head.path), std::move(headers),
                       std::string(body), /*accepts_error_field=*/true, url, head.id},
      node.GetFormatLevel());
  const auto decode_response = [](std::string_view bytes) {
    return DeserializeValue<ForwardedResponse>(bytes, "forwarded response");
  };
  bool is_streaming = false;
  ResourceCharge response_charge(Resource::kMemory);
  // Refuses a database whose unsent responses exceed its share.
  if (is_idempotent) RETURN_IF_ERROR(response_charge.GrowTo(1, database_name));
  const ByteSink chunk_sink = [&](std::string_view chunk) -> Status {
    if (std::exchange(is_streaming, true)) return exchange.WriteResponseChunk(chunk);
    response_charge.SetAmount(MessageStream::kCallWindowSize + kMaxChunkBytes, database_name);
    ASSIGN_OR_RETURN(const ForwardedResponse response, decode_response(chunk));
    return exchange.BeginResponse(response.status, MakeHeaderViews(response.headers), std::nullopt);
  };
  const Result<std::string> reply =
      peers.CallPeer(node, PeerMethod::kForwardHranaRequest, request, GetTime() + kForwardTimeout,
                     &chunk_sink, {exchange.GetStopToken(), is_idempotent});
  if (is_streaming) {
    // An unfinished response closes the connection, which tells the client that it is truncated.
    if (reply) std::ignore = exchange.FinishResponse();
    return Result<Status>(std::in_place);
  }
  if (!reply) return std::unexpected(reply.error());
  ASSIGN_OR_RETURN(const ForwardedResponse response, decode_response(*reply));
  if (response.error) return Result<Status>(std::in_place, std::unexpected(*response.error));
  response_charge.SetAmount(2 * reply->size(), database_name);
  exchange.SendResponse(response.status, MakeHeaderViews(response.headers), response.body);
  return Result<Status>(std::in_place);
}

Result<Status> CloseRemoteStream(PeerNetwork& peers, const NodeInfo& node,
                                 std::string_view database_name, const HttpRequestHead& head,
                                 std::string_view baton) {
  ForwardedRequest request{std::string(database_name), "/v2/pipeline",
                           HttpHeaders(head.headers.begin(), head.headers.end()), R"({"baton":)",
                           /*accepts_error_field=*/true};
  AppendJsonString(request.body, baton);
  request.body += R"(,"requests":[{"type":"close"}]})";
  ASSIGN_OR_RETURN(const std::string reply,
                   peers.CallPeer(node, PeerMethod::kForwardHranaRequest,
                                  SerializeValue(request, node.GetFormatLevel()),
                                  GetTime() + kForwardTimeout, nullptr, {}));
  ASSIGN_OR_RETURN(const auto response,
                   DeserializeValue<ForwardedResponse>(reply, "forwarded response"));
  if (response.error) return Result<Status>(std::in_place, std::unexpected(*response.error));
  return Result<Status>(std::in_place);
}

Status ReportBatonEvent(PeerNetwork& peers, const NodeInfo& node, BatonEvent event,
                        std::string_view database_name, std::string_view baton,
                        TimePoint deadline) {
  const ForwardedRequest request{.database_name = std::string(database_name),
                                 .path = std::string(kBatonEventPaths[std::to_underlying(event)]),
                                 .body = std::string(baton),
                                 .accepts_error_field = true};
  RETURN_IF_ERROR(peers.CallPeer(node, PeerMethod::kForwardHranaRequest,
                                 SerializeValue(request, node.GetFormatLevel()), deadline, nullptr,
                                 {}));
  return {};
}

void SetForwardedRequestHandler(PeerNetwork& peers, ForwardedRequestHandler handler,
                                BatonEventHandler event_handler) {
  peers.SetCancellableCallHandler(
      PeerMethod::kForwardHranaRequest,
      [handler = std::move(handler), event_handler = std::move(event_handler)](
          std::string_view bytes, const ByteSink& chunk_sink,
          const std::stop_token& stop_token) -> Result<std::string> {
        ASSIGN_OR_RETURN(auto request,
                         DeserializeValue<ForwardedRequest>(bytes, "forwarded request"));
        if (const auto* const path = std::ranges::find(kBatonEventPaths, request.path);
            path != std::end(kBatonEventPaths)) {
          const auto event = static_cast<BatonEvent>(path - kBatonEventPaths);
          RETURN_IF_ERROR(event_handler(event, request.body, request.database_name));
          return std::string();
        }
        ForwardedExchange exchange(request, chunk_sink, stop_token);
        const Status status = handler(exchange, request.database_name, std::move(request.url));
        if (!status) return SerializeValue(ForwardedResponse{.error = status.error()});
        return exchange.TakeResponse();
      });
}

}  // namespace wakedb
