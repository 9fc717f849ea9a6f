#include "database/caching/cache_peers.h"

#include "cluster/placement.h"

namespace wakedb {
namespace {

constexpr Duration kRefreshInterval = 100ms;

}  // namespace

std::vector<CachePeer> CachePeers::RankNodes(std::string_view name) {
  std::unique_lock lock(mutex_);
  if (GetTime() >= refresh_time_) RefreshNodes();
  std::vector<CachePeer> peers = peers_;
  lock.unlock();
  const uint64_t database_hash = ComputeChecksum(name);
  std::ranges::sort(peers, std::greater(), [&](const CachePeer& peer) {
    return ComputePlacementScore(peer.node->id, database_hash);
  });
  return peers;
}

void CachePeers::RefreshNodes() {
  refresh_time_ = GetTime() + kRefreshInterval;
  const NodeInfo& local_node = node_.GetLocalNode();
  const std::vector<CachePeer> previous_peers = std::exchange(peers_, {});
  for (const NodeStatus& status : node_.membership.ListNodes()) {
    const NodeInfo& peer = *status.node;
    if (peer.region != local_node.region) continue;
    const auto previous =
        std::ranges::find(previous_peers, peer.incarnation,
                          [](const auto& entry) { return entry.node->incarnation; });
    peers_.push_back({.node = status.node,
                      .is_callable = peer.id != local_node.id && status.state != NodeState::kDown &&
                                     peer.GetFormatLevel() >= FormatLevel::kV4 &&
                                     !node_.membership.IsSuspect(peer.id),
                      .is_serving = status.IsServing(),
                      .health = previous != previous_peers.end()
                                    ? previous->health
                                    : std::make_shared<SourceHealth>()});
  }
}

}  // namespace wakedb
