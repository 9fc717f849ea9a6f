#pragma once

#include "cluster/peer_handshake.h"

namespace wakedb {

// Serves `socket` as a channel on the caller's worker, to which the socket must belong.
std::shared_ptr<PeerChannel> StartPeerChannel(AuthenticatedSocket socket,
                                              Duration liveness_timeout);

}  // namespace wakedb
