#include "database/balancing/load_projection.h"

#include <algorithm>

namespace wakedb {
namespace {

// No move takes its target above this.
constexpr double kMaxTargetPercent = 70;
// Nodes that differ by less are balanced.
constexpr double kMinDifferencePercent = 20;

}  // namespace

LoadProjection::LoadProjection(double local_percent, const std::vector<PeerLoad>& peers)
    : local_percent_(local_percent) {
  for (const auto& [node, load] : peers) {
    if (load.utilization_percent >= kOverloadPercent) ++overloaded_count_;
    if (load.accepts_databases)
      targets_.push_back({node, static_cast<double>(load.utilization_percent)});
  }
}

bool LoadProjection::CanMove(const Target& target, double percent) const {
  return target.percent + percent <=
         std::min(kMaxTargetPercent, local_percent_ - kMinDifferencePercent);
}

std::vector<NodeRef> LoadProjection::ListTargets() const {
  std::vector<NodeRef> nodes;
  for (const Target& target : targets_) {
    if (CanMove(target, 0)) nodes.push_back(target.node);
  }
  return nodes;
}

NodeRef LoadProjection::PlanMove(double percent) {
  const auto target = std::ranges::min_element(targets_, {}, &Target::percent);
  return target != targets_.end() && PlanMoveTo(*target->node, percent) ? target->node : nullptr;
}

bool LoadProjection::PlanMoveTo(const NodeInfo& node, double percent) {
  const auto target = std::ranges::find_if(
      targets_, [&](const Target& candidate) { return candidate.node->id == node.id; });
  if (target == targets_.end() || !CanMove(*target, percent)) return false;
  local_percent_ -= percent;
  // The other overloaded nodes select the same target at the same time.
  target->percent += percent * overloaded_count_;
  return true;
}

}  // namespace wakedb
