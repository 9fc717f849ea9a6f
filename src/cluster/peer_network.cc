#include "cluster/peer_network.h"

#include "cluster/peer_channel.h"
#include "cluster/peer_client.h"
#include "cluster/peer_server.h"

namespace wakedb {
namespace {

class TcpPeerNetwork final : public PeerNetwork {
 public:
  TcpPeerNetwork(NodeInfo local_node, PeerNetworkOptions options,
                 std::unique_ptr<Listener> listener)
      : local_node_(std::make_shared<const NodeInfo>(std::move(local_node))),
        options_(std::move(options)),
        listener_(std::move(listener)) {}

  void ServeSocket(std::unique_ptr<Socket> socket) {
    server_.ServeSocket(*local_node_, std::move(socket));
  }

  const NodeRef& GetLocalNode() const override { return local_node_; }

  void SetCancellableCallHandler(PeerMethod method, CancellableCallHandler handler) override {
    server_.SetCallHandler(method, std::move(handler));
  }

  void SetChannelHandler(ChannelHandler handler) override {
    server_.SetChannelHandler(std::move(handler));
  }

  void SetRefusalHandler(RefusalHandler handler) override {
    client_.SetRefusalHandler(std::move(handler));
  }

  void SetPeerFilter(PeerFilter filter) override { server_.SetPeerFilter(std::move(filter)); }

  Result<std::string> CallPeer(const NodeInfo& node, PeerMethod method, std::string_view request,
                               TimePoint deadline, const ByteSink* chunk_sink,
                               const CallOptions& options) override {
    return client_.CallPeer(node, method, request, deadline, chunk_sink, options);
  }

  void PrepareConnections(const NodeRef& node) override { client_.PrepareConnections(node); }

  Result<std::shared_ptr<PeerChannel>> OpenChannel(const NodeInfo& node,
                                                   TimePoint deadline) override {
    ASSIGN_OR_RETURN(auto socket, ConnectToPeer(*local_node_, node, ConnectionKind::kChannel,
                                                options_, deadline));
    return StartPeerChannel(std::move(socket), options_.liveness_timeout);
  }

  void DrainCalls(TimePoint deadline) override { server_.DrainCalls(deadline); }

 private:
  const NodeRef local_node_;
  const PeerNetworkOptions options_;
  PeerClient client_{*local_node_, options_};
  PeerServer server_{options_};
  const std::unique_ptr<Listener> listener_;
};

}  // namespace

Result<std::unique_ptr<PeerNetwork>> StartPeerNetwork(NodeInfo local_node,
                                                      PeerNetworkOptions options) {
  if (options.cluster_secret.empty() || options.liveness_timeout <= 0s) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "cluster_secret must not be empty and liveness_timeout must be positive");
  }
  // The node's identity needs the listener's port, so a connection can arrive before it exists.
  const auto started = std::make_shared<Future<TcpPeerNetwork*>>();
  const auto serve_socket = [started](std::unique_ptr<Socket> socket) {
    (*started->WaitForValue())->ServeSocket(std::move(socket));
  };
  ASSIGN_OR_RETURN(auto listener,
                   GetRuntime().GetNetwork().Listen(options.listen_address, serve_socket));
  if (local_node.peer_address.port == 0) local_node.peer_address.port = listener->GetAddress().port;
  auto network = std::make_unique<TcpPeerNetwork>(std::move(local_node), std::move(options),
                                                  std::move(listener));
  started->SetValue(network.get());
  return network;
}

}  // namespace wakedb
