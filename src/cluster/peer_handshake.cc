#include "cluster/peer_handshake.h"

#include <fmt/format.h>

#include "base/envelope.h"
#include "base/sha256.h"
#include "cluster/delayed_socket.h"
#include "runtime/runtime.h"

namespace wakedb {
namespace {

constexpr size_t kMaxMessageSize = 4 * kKiB;
constexpr Duration kAcceptTimeout = 10s;
// A pause during the handshake must not extend the connection's liveness timeout without bound.
constexpr Duration kMaxRoundTrip = 1s;

struct Hello {
  // This version covers the whole peer protocol.
  static constexpr ObjectFormat kFormat{"WKPH", 1};

  NodeInfo node;
  UniqueId nonce;
  ConnectionKind kind = ConnectionKind::kCalls;

  WAKEDB_FIELDS(node, nonce, kind)
};

struct Proof {
  static constexpr ObjectFormat kFormat{"WKPP", 1};

  std::string mac;
  std::string refusal;

  WAKEDB_FIELDS(mac, refusal)
};

std::string ComputeMac(const std::string& secret, std::string role, const Hello& server_hello,
                       const Hello& client_hello) {
  std::string input = std::move(role);
  WriteFields(input, server_hello, client_hello);
  return std::string(ComputeHmacSha256(secret, input).GetBytes());
}

Status VerifyProof(const Proof& proof, const std::string& expected_mac) {
  if (AreEqualInConstantTime(proof.mac, expected_mac)) return {};
  return MakeError(ErrorCode::kUnauthenticated, "the nodes have different cluster secrets");
}

template <typename Message>
Status WriteMessage(Socket& socket, const Message& message, TimePoint deadline) {
  const std::string envelope = EncodeObject(message);
  std::string length;
  AppendFixed<uint16_t>(length, envelope.size());
  return socket.WriteBytes(length + envelope, deadline);
}

Result<std::string> ReadExactSize(Socket& socket, size_t size, TimePoint deadline) {
  std::string bytes(size, '\0');
  for (std::span<char> remaining = bytes; !remaining.empty();) {
    ASSIGN_OR_RETURN(const size_t read_size, socket.ReadSome(remaining, deadline));
    if (read_size == 0) return MakeError(ErrorCode::kUnavailable, "closed during the handshake");
    remaining = remaining.subspan(read_size);
  }
  return bytes;
}

template <typename Message>
Result<Message> ReadMessage(Socket& socket, TimePoint deadline) {
  ASSIGN_OR_RETURN(const std::string length, ReadExactSize(socket, sizeof(uint16_t), deadline));
  const size_t size = ByteReader(length).ReadFixed<uint16_t>();
  if (size > kMaxMessageSize) {
    return MakeError(ErrorCode::kLimitExceeded, "handshake message of {} bytes exceeds {}", size,
                     kMaxMessageSize);
  }
  ASSIGN_OR_RETURN(const std::string envelope, ReadExactSize(socket, size, deadline));
  return DecodeObject<Message>(envelope, "peer handshake");
}

Result<AuthenticatedSocket> RunClientHandshake(const Hello& client_hello, const NodeInfo& peer,
                                               const PeerNetworkOptions& options,
                                               TimePoint deadline) {
  const auto entry = options.simulated_round_trips.find(peer.region);
  const Duration delay = entry == options.simulated_round_trips.end() ? 0s : entry->second;
  const auto get_step_deadline = [&] {
    return std::min(deadline, GetTime() + options.liveness_timeout + delay);
  };
  ASSIGN_OR_RETURN(auto socket,
                   GetRuntime().GetNetwork().Connect(peer.peer_address, get_step_deadline()));
  if (delay > 0s) socket = CreateDelayedSocket(std::move(socket), delay);
  if (options.tls) {
    ASSIGN_OR_RETURN(socket, options.tls->HandshakeAsClient(
                                 std::move(socket), peer.peer_address.host, get_step_deadline()));
  }
  ASSIGN_OR_RETURN(const auto server_hello, ReadMessage<Hello>(*socket, get_step_deadline()));
  if (server_hello.node.id != peer.id) {
    return MakeError(ErrorCode::kUnavailable, "address {} belongs to node {:?}",
                     peer.peer_address.ToString(), server_hello.node.id);
  }
  // The process may be of another cluster. If it is a successor, its heartbeat introduces it.
  if (server_hello.node.incarnation != peer.incarnation) {
    return MakeError(ErrorCode::kUnavailable, "address {} belongs to another process with that id",
                     peer.peer_address.ToString());
  }

  const std::string& secret = options.cluster_secret;
  const TimePoint send_time = GetTime();
  const Proof client_proof{ComputeMac(secret, "client", server_hello, client_hello)};
  RETURN_IF_ERROR(WriteMessage(*socket, client_hello, get_step_deadline()));
  RETURN_IF_ERROR(WriteMessage(*socket, client_proof, get_step_deadline()));
  ASSIGN_OR_RETURN(const auto proof, ReadMessage<Proof>(*socket, get_step_deadline()));
  if (!proof.refusal.empty()) {
    return MakeError(ErrorCode::kUnavailable, "handshake rejected: {:?}", proof.refusal);
  }
  RETURN_IF_ERROR(VerifyProof(proof, ComputeMac(secret, "server", server_hello, client_hello)));
  return AuthenticatedSocket{std::move(socket), server_hello.node, client_hello.kind,
                             std::min(GetTime() - send_time, kMaxRoundTrip)};
}

}  // namespace

Result<AuthenticatedSocket> ConnectToPeer(const NodeInfo& local_node, const NodeInfo& peer,
                                          ConnectionKind kind, const PeerNetworkOptions& options,
                                          TimePoint deadline) {
  auto result = RunClientHandshake({local_node, GenerateUniqueId(), kind}, peer, options, deadline);
  if (result) return result;
  return MakeError(ErrorCode::kUnavailable, "node {} is unreachable: {}", peer.id,
                   result.error().message);
}

Result<AuthenticatedSocket> AcceptPeer(
    const NodeInfo& local_node, std::unique_ptr<Socket> socket, const PeerNetworkOptions& options,
    const std::function<Status(const NodeInfo&, ConnectionKind)>& admit_connection) {
  const TimePoint deadline = GetTime() + kAcceptTimeout;
  if (options.tls) {
    ASSIGN_OR_RETURN(socket, options.tls->HandshakeAsServer(std::move(socket), deadline));
  }
  const Hello server_hello{local_node, GenerateUniqueId()};
  const TimePoint send_time = GetTime();
  RETURN_IF_ERROR(WriteMessage(*socket, server_hello, deadline));
  ASSIGN_OR_RETURN(const auto client_hello, ReadMessage<Hello>(*socket, deadline));
  ASSIGN_OR_RETURN(const auto proof, ReadMessage<Proof>(*socket, deadline));

  const std::string& secret = options.cluster_secret;
  Status admission = VerifyProof(proof, ComputeMac(secret, "client", server_hello, client_hello));
  if (admission) admission = admit_connection(client_hello.node, client_hello.kind);
  const Proof reply = admission ? Proof{ComputeMac(secret, "server", server_hello, client_hello)}
                                : Proof{.refusal = admission.error().message};
  RETURN_IF_ERROR(WriteMessage(*socket, reply, deadline));
  RETURN_IF_ERROR(admission);
  return AuthenticatedSocket{std::move(socket), client_hello.node, client_hello.kind,
                             std::min(GetTime() - send_time, kMaxRoundTrip)};
}

}  // namespace wakedb
