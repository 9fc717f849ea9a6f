#pragma once

// The handshake of a peer connection, after TLS if that is configured. Each message is a 2-byte
// length and a versioned envelope.
//
//   server: Hello      its identity and a nonce
//   client: Hello      its identity, a nonce and the connection's kind
//   client: Proof      HMAC-SHA256 of its role and both Hellos, keyed with the cluster secret
//   server: Proof      the same for its role, or a refusal
//
// The client proves first, so an unauthenticated client learns nothing derived from the secret.

#include "cluster/peer_network.h"

namespace wakedb {

enum class ConnectionKind : uint8_t {
  kCalls,
  kChannel,
  // Calls between two system workers.
  kSystemCalls,
  kMaxValue = kSystemCalls,
};

struct AuthenticatedSocket {
  std::unique_ptr<Socket> socket;
  NodeInfo peer;
  ConnectionKind kind = ConnectionKind::kCalls;
  Duration round_trip{};
};

// Connects only to the incarnation that `peer` names.
// Every failure is kUnavailable. Each step is limited to the liveness timeout.
Result<AuthenticatedSocket> ConnectToPeer(const NodeInfo& local_node, const NodeInfo& peer,
                                          ConnectionKind kind, const PeerNetworkOptions& options,
                                          TimePoint deadline);

// `admit_connection` runs once the client is authenticated. Its error is sent as the refusal.
Result<AuthenticatedSocket> AcceptPeer(
    const NodeInfo& local_node, std::unique_ptr<Socket> socket, const PeerNetworkOptions& options,
    const std::function<Status(const NodeInfo&, ConnectionKind)>& admit_connection);

}  // namespace wakedb
