#pragma once

#include "server/freshness_hints.h"
#include "server/hrana/baton.h"
#include "server/hrana/context.h"
#include "server/hrana/http_responder.h"
#include "server/hrana/stream_table.h"

namespace wakedb {

// Hrana over HTTP. It lives as long as the process. Thread-safe.
class HranaHttpEndpoint {
 public:
  // The references must outlive the endpoint.
  HranaHttpEndpoint(HranaContext& context, PeerNetwork& peers, Membership& membership,
                    std::string cluster_secret);

  // Serves a POST whose path ends in "pipeline" or "cursor". After an error, no response has been
  // sent.
  Status HandleRequest(HttpExchange& exchange, std::string_view database_name, StreamUrl url);
  // The same for "v1/execute" or "v1/batch".
  Status HandleVersion1Request(HttpExchange& exchange, std::string_view database_name,
                               const UrlOptions& options);

 private:
  struct Request : HranaHttpRequest {
    DatabaseAccess access;
    // An error that was found before the request reached its stream.
    Status refusal;
  };

  // Keeps the transaction of `baton_text` alive, on whichever node has its stream.
  Status ReportTransferProgress(const HttpRequestHead& head, std::string_view database_name,
                                std::string_view baton_text);
  Status DispatchRequest(HttpExchange& exchange, std::string_view database_name, StreamUrl url,
                         bool is_forwarded);
  // Serves a request without a baton, on a stream that starts with the checkpoint of its URL.
  Status StartStream(Request& request, HttpExchange& exchange);
  // Sets `body` if all of it was read.
  Status ReadRequest(HttpExchange& exchange, Request& request, std::string_view& body);
  // Decodes a small body, or else only its baton. `prefix` can be incomplete or malformed.
  static void DecodeRefusedBody(std::string_view prefix, Request& request);
  // For a request that has not reached its stream, or whose response was lost. If the client can be
  // given a new baton, it is one that no longer names that stream. Otherwise returns `error`.
  Status DetachStream(Request& request, Error error, HttpExchange& exchange);
  // For a request whose stream refused its baton with `error`.
  Status HandleRefusedBaton(Request& request, const Baton& baton, Error error,
                            HttpExchange& exchange);
  // Makes the baton of a request valid again that `node` may have consumed without a response for
  // the client.
  void ReinstateBaton(const Request& request, const NodeRef& node);
  // Passes the request to the baton's node, or resumes its stream here if that node is unreachable.
  Status ForwardRequest(Request& request, const Baton& baton, std::string_view body,
                        HttpExchange& exchange);
  // Closes a stream without a transaction on `node`, and resumes it here.
  Status MoveStream(Request& request, const Baton& baton, const NodeRef& node,
                    HttpExchange& exchange);
  // For a baton whose node has stopped or is unreachable, or that names none. Before a write,
  // another node records its use, so that a proxy's repetition of the request is refused.
  Status ResumeOrphanedStream(Request& request, const Baton& baton, HttpExchange& exchange);
  // Records the use of such a baton on this node.
  Status ClaimAndResumeStream(Request& request, const Baton& baton, HttpExchange& exchange);
  Status ResumeStream(Request& request, const Baton& baton, HttpExchange& exchange);
  Result<NodeRef> FindStreamNode(const Baton& baton);
  // Serves the request on an acquired stream of `streams_`, and releases or closes it.
  Status ServeOnStream(Request& request, HttpStream& stream, HttpExchange& exchange);
  Status ExecuteRequest(Request& request, HttpStream& stream, HttpResponder& responder);
  // Gives `stream` a session with the request's checkpoint.
  void OpenSession(const Request& request, HttpStream& stream);
  StreamHandle CreateHandle(const Request& request, const HttpStream& stream,
                            SessionCheckpoint checkpoint, bool is_closed);
  StreamHandle EncodeHandle(const Request& request, Baton baton, bool is_closed);
  // Returns the origin of a response that no database has given.
  QueryResponse MakeLocalResponse(const std::optional<CommitToken>& token) const;

  HranaContext& context_;
  PeerNetwork& peers_;
  Membership& membership_;
  const std::string cluster_secret_;
  const CheckpointCipher cipher_{cluster_secret_};
  StreamTable streams_;
};

}  // namespace wakedb
