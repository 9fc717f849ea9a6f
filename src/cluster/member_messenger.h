#pragma once

#include "cluster/cluster_view.h"

namespace wakedb {

// Exchanges heartbeats with the other nodes, as probes and as announcements
// (PeerMethod::kMembership). It lives as long as the process. Thread-safe.
class MemberMessenger {
 public:
  MemberMessenger(PeerNetwork& peers, ClusterView& view, const MembershipOptions& options)
      : peers_(peers), view_(view), options_(options) {}

  // Needs the view's lock.
  void SetNextSlotSource(Membership::NextSlotSource source) { get_next_slot_ = std::move(source); }

  Result<std::string> HandleRequest(std::string_view request);
  // Never suspends. The future is set when every node has answered or failed. `stopped_heartbeat`
  // is another node's, which this one has just seen stop.
  std::shared_ptr<Future<bool>> AnnounceToAll(std::optional<Heartbeat> stopped_heartbeat = {});
  // Returns once the node needs no more probes.
  void RunProbes(const NodeRef& node);

 private:
  std::string EncodeMessage(const NodeInfo& recipient,
                            const std::optional<Heartbeat>& stopped_heartbeat = {});
  // An answer has the `request_time` at which this node sent its request. Returns the sender.
  Result<NodeInfo> HandleMessage(std::string_view bytes, std::optional<TimePoint> request_time);
  Status ExchangeMessages(const NodeInfo& node,
                          const std::optional<Heartbeat>& stopped_heartbeat = {});

  PeerNetwork& peers_;
  ClusterView& view_;
  const MembershipOptions options_;
  Membership::NextSlotSource get_next_slot_ = [] { return std::nullopt; };
};

}  // namespace wakedb
