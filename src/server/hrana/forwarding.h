#pragma once

// Carries an HTTP request to the node that holds its stream, and the response back.

#include "cluster/peer_network.h"
#include "http/server.h"
#include "server/hrana/stream_url.h"

namespace wakedb {

using ForwardedRequestHandler =
    std::function<Status(HttpExchange& exchange, std::string_view database_name, StreamUrl url)>;

// `body` is the body already read from `exchange`. Returns the status of the remote handler, or a
// transport error of PeerNetwork::CallPeer(). After either error, no response has been sent.
Result<Status> ForwardHranaRequest(PeerNetwork& peers, const NodeInfo& node,
                                   std::string_view database_name, const StreamUrl& url,
                                   std::string_view body, bool is_idempotent,
                                   HttpExchange& exchange);

// Closes the stream of `baton` on `node`, with the credentials in `head`. Returns like the above.
Result<Status> CloseRemoteStream(PeerNetwork& peers, const NodeInfo& node,
                                 std::string_view database_name, const HttpRequestHead& head,
                                 std::string_view baton);

enum class BatonEvent : uint8_t {
  // The response to the baton's request has not reached the client.
  kLostResponse,
  // The baton's request, or the response that has the baton, is in transfer.
  kTransferProgress,
};

// Reports `event` to `node`, which holds the stream of `baton`.
Status ReportBatonEvent(PeerNetwork& peers, const NodeInfo& node, BatonEvent event,
                        std::string_view database_name, std::string_view baton, TimePoint deadline);

using BatonEventHandler =
    std::function<Status(BatonEvent event, std::string_view baton, std::string_view database_name)>;

void SetForwardedRequestHandler(PeerNetwork& peers, ForwardedRequestHandler handler,
                                BatonEventHandler event_handler);

}  // namespace wakedb
