#include "database/balancing/load_projection.h"

#include <algorithm>

namespace wakedb {
namespace {

// No move takes its target above this.
constexpr double kMaxTargetPercent = 70;
// Nodes that differ by less are balanced.
constexpr double kMinDifferencePercent = 20;
// A share of wakes grows from 0 to 1 over so many points. A wake's load lasts for many intervals,
// so all or none of them would overshoot (journal/wakes-on-second-node.md).
constexpr double kWakeShareRangePercent = 20;

}  // namespace

LoadProjection::LoadProjection(double local_percent, const std::vector<PeerLoad>& peers)
    : local_percent_(local_percent) {
  for (const auto& [node, load] : peers) {
    if (load.utilization_percent >= kOverloadPercent) ++overloaded_count_;
    targets_.push_back(
        {node, static_cast<double>(load.utilization_percent), load.accepts_databases});
  }
}

bool LoadProjection::CanMove(const Target& target, double percent) const {
  return target.accepts_databases &&
         target.percent + percent <=
             std::min(kMaxTargetPercent, local_percent_ - kMinDifferencePercent);
}

std::vector<NodeRef> LoadProjection::ListTargets() const {
  std::vector<NodeRef> nodes;
  for (const Target& target : targets_) {
    if (CanMove(target, 0)) nodes.push_back(target.node);
  }
  return nodes;
}

std::vector<WakeShare> LoadProjection::ListWakeShares() const {
  std::vector<WakeShare> shares;
  for (const Target& target : targets_) {
    const double margin_percent =
        std::min({local_percent_ - (kOverloadPercent - kWakeShareRangePercent),
                  local_percent_ - kMinDifferencePercent - target.percent,
                  kMaxTargetPercent - target.percent});
    const double fraction = std::clamp(margin_percent / kWakeShareRangePercent, 0.0, 1.0);
    shares.push_back({target.node, target.accepts_databases ? fraction : 0});
  }
  return shares;
}

NodeRef LoadProjection::PlanMove(double percent) {
  const auto target = std::ranges::min_element(targets_, {}, [](const Target& candidate) {
    return std::pair(!candidate.accepts_databases, candidate.percent);
  });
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
