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
  Status HandleRequest(HttpExchange& exchange, std::string_view database_name) {
    return DispatchRequest(exchange, database_name, /*is_forwarded=*/false);
  }

 private:
  struct Request {
    std::string_view database_name;
    bool is_cursor = false;
    DatabaseAccess access;
    FreshnessHints hints;
    Pipeline pipeline;
    // From the baton.
    std::optional<SessionCheckpoint> checkpoint;
  };

  Status DispatchRequest(HttpExchange& exchange, std::string_view database_name, bool is_forwarded);
  // Passes the request to the baton's node, or resumes its stream here if that node is unreachable.
  Status ForwardRequest(Request& request, const Baton& baton, std::string_view body,
                        HttpExchange& exchange);
  Status ResumeStream(Request& request, const Baton& baton, HttpExchange& exchange);
  Result<NodeRef> FindStreamNode(const Baton& baton);
  // Serves the request on an acquired stream of `streams_`, and releases or closes it.
  Status ServeOnStream(Request& request, HttpStream& stream, HttpExchange& exchange);
  Status ExecuteRequest(Request& request, HttpStream& stream, HttpResponder& responder);

  HranaContext& context_;
  PeerNetwork& peers_;
  Membership& membership_;
  const std::string cluster_secret_;
  StreamTable streams_;
};

}  // namespace wakedb
