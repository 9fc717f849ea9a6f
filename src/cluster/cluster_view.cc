#include "cluster/cluster_view.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <shared_mutex>

#include "base/metrics.h"

namespace wakedb {
namespace {

void ReportViewChange(const std::vector<NodeStatus>& previous,
                      const std::vector<NodeStatus>& current) {
  constexpr std::array kStateNames = {"active", "draining", "down"};
  for (const NodeStatus& status : current) {
    const auto is_unchanged = [&](const NodeStatus& other) {
      return other.node == status.node && other.state == status.state &&
             other.is_clock_ahead == status.is_clock_ahead &&
             other.has_resigned == status.has_resigned;
    };
    if (std::ranges::any_of(previous, is_unchanged)) continue;
    spdlog::info("node_state node={} region={} state={}{}{}", status.node->id, status.node->region,
                 kStateNames[std::to_underlying(status.state)],
                 status.is_clock_ahead ? " clock=ahead" : "",
                 status.has_resigned ? " resigned=true" : "");
  }
  for (const NodeState state : {NodeState::kActive, NodeState::kDraining, NodeState::kDown}) {
    RegisterGauge("wakedb_cluster_nodes", "Nodes in this node's view of the cluster.",
                  {{"state", kStateNames[std::to_underlying(state)]}})
        .Set(std::ranges::count(current, state, &NodeStatus::state));
  }
}

}  // namespace

void ClusterView::RefreshConclusions() {
  for (auto& [id, member] : detector_.GetMembers()) {
    if (member.is_probed || !detector_.NeedsProbes(member)) continue;
    member.is_probed = true;
    start_probes_(member.node);
  }
  RefreshStoppedIds();
  const bool have_suspects_changed = suspects_.RefreshSuspects(detector_, local_node_->region);
  std::vector<NodeStatus> nodes = detector_.ListNodes();
  if (nodes == nodes_ && !have_suspects_changed) return;
  ReportViewChange(nodes_, nodes);
  nodes_ = std::move(nodes);
  const bool has_draining_node = std::ranges::any_of(nodes_, [&](const NodeStatus& status) {
    return status.state == NodeState::kDraining && status.node->region == local_node_->region;
  });
  last_drain_time_ = has_draining_node ? kNoDeadline : std::min(last_drain_time_.load(), GetTime());
  placement_.SetNodes(SelectPlaceableNodes());
}

void ClusterView::RefreshPeerClock() {
  const PeerClocks clocks = detector_.ComputePeerClocks();
  if (clocks.median_origin) peer_clock_origin_ = *clocks.median_origin;
  min_majority_origin_ = clocks.min_majority_origin;
  max_majority_origin_ = clocks.max_majority_origin;
}

PeerClocks ClusterView::GetPeerClocks() const {
  const WallTime origin = peer_clock_origin_;
  return {origin == WallTime::min() ? std::nullopt : std::optional(origin), min_majority_origin_,
          max_majority_origin_};
}

bool ClusterView::HasHeartbeatStopped(std::string_view node_id) {
  const std::shared_lock lock(stopped_ids_mutex_);
  return std::ranges::binary_search(stopped_ids_, node_id);
}

bool ClusterView::IsReplaceable(std::string_view node_id) {
  const std::shared_lock lock(stopped_ids_mutex_);
  return std::ranges::binary_search(replaceable_ids_, node_id);
}

void ClusterView::RefreshStoppedIds() {
  std::vector<std::string> ids;
  std::vector<std::string> replaceable_ids;
  for (const auto& [id, member] : detector_.GetMembers()) {
    if (member.has_stopped) ids.push_back(id);
    if (detector_.IsReplaceable(member)) replaceable_ids.push_back(id);
  }
  if (ids == stopped_ids_ && replaceable_ids == replaceable_ids_) return;
  const std::lock_guard lock(stopped_ids_mutex_);
  stopped_ids_ = std::move(ids);
  replaceable_ids_ = std::move(replaceable_ids);
}

std::vector<NodeStatus> ClusterView::SelectPlaceableNodes() const {
  std::vector<NodeStatus> nodes = nodes_;
  std::erase_if(nodes, [&](const NodeStatus& status) {
    if (suspects_.IsSuspect(status.node->id)) return true;
    if (status.state != NodeState::kActive || !IsOutdated(*status.node)) return false;
    spdlog::error("node_outdated node={} format_level={}", status.node->id,
                  std::to_underlying(status.node->GetFormatLevel()));
    return true;
  });
  return nodes;
}

}  // namespace wakedb
