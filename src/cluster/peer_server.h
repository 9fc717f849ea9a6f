#pragma once

#include <array>
#include <atomic>
#include <list>

#include "cluster/message_stream.h"

namespace wakedb {

// The answering side of PeerNetwork. Thread-safe. `options` must outlive it.
class PeerServer {
 public:
  explicit PeerServer(const PeerNetworkOptions& options);

  // Runs the handshake and serves the connection.
  void ServeSocket(const NodeInfo& local_node, std::unique_ptr<Socket> socket);

  void SetCallHandler(PeerMethod method, PeerNetwork::CancellableCallHandler handler);
  void SetChannelHandler(PeerNetwork::ChannelHandler handler);
  void SetPeerFilter(PeerNetwork::PeerFilter filter);
  void DrainCalls(TimePoint deadline);

 private:
  struct InboundCalls;

  // Only one worker uses each, so they do not share cache lines.
  struct alignas(64) WorkerLoad {
    size_t handshake_count = 0;
    size_t call_count = 0;
    size_t request_size = 0;
  };

  Status AdmitConnection(const NodeInfo& peer, ConnectionKind kind);
  PeerNetwork::ChannelHandler GetChannelHandler();
  void ServeCalls(AuthenticatedSocket socket);
  Status HandleFrame(const std::shared_ptr<InboundCalls>& calls, const Frame& frame);
  Status StartCall(const std::shared_ptr<InboundCalls>& calls, const Frame& frame);

  const PeerNetworkOptions& options_;
  std::vector<WorkerLoad> load_by_worker_;
  // These point into call_handler_storage_, which only grows, so a call takes no shared lock.
  std::array<std::atomic<const PeerNetwork::CancellableCallHandler*>, UINT8_MAX + 1>
      call_handlers_{};
  std::atomic<bool> draining_ = false;
  // Immutable once `has_filter_` is set.
  PeerNetwork::PeerFilter filter_;
  std::atomic<bool> has_filter_ = false;

  std::mutex mutex_;
  std::list<PeerNetwork::CancellableCallHandler> call_handler_storage_;
  PeerNetwork::ChannelHandler channel_handler_;
  std::list<PeerConnection*> call_connections_;
  // Includes admitted connections that are still finishing their handshake.
  size_t call_connection_count_ = 0;
  ConditionVariable connection_ended_;
};

}  // namespace wakedb
