#include "database/primary/wake_assignments.h"

#include "base/metrics.h"
#include "cluster/placement.h"
#include "runtime/runtime.h"

namespace wakedb {
namespace {

// If the assignee has not claimed the database after this time, this node wakes it.
constexpr Duration kClaimTimeout = 1s;
constexpr Duration kAssignmentLifetime = 15s;

void CountDeclinedWake() {
  static auto& declined_count = RegisterCounter(
      "wakedb_declined_wakes_total", "Wakes that this node passed to a less loaded node.");
  declined_count.Increment();
}

}  // namespace

NodeRef WakeAssignments::SelectOtherNode(const std::string& name) {
  if (!MaySelectOtherNode(name) || !IsPlacedLocally(name)) return nullptr;

  const TimePoint now = GetTime();
  const std::lock_guard lock(mutex_);
  if (!assignments_.contains(name)) {
    if (default_targets_.empty()) return nullptr;
    assignments_[name] = {*SelectPlacement(default_targets_, name, &NodeInfo::id), now};
    CountDeclinedWake();
  }
  Assignment& assignment = assignments_[name];
  if (!assignment.first_use_time) assignment.first_use_time = now;
  return IsPendingElsewhere(assignment) ? assignment.assignee : nullptr;
}

NodeRef WakeAssignments::SelectSecondNode(const std::string& name) {
  NodeRef target;
  if (const std::lock_guard lock(mutex_); shares_.empty() || assignments_.contains(name)) {
    return nullptr;
  } else if (!default_targets_.empty()) {
    target = *SelectPlacement(default_targets_, name, &NodeInfo::id);
  } else {
    const WakeShare& second = *SelectPlacement(
        shares_, name, [](const WakeShare& share) -> std::string_view { return share.node->id; });
    if (second.fraction > 0 && GenerateRandom() % 1024 < second.fraction * 1024)
      target = second.node;
  }
  return target && IsPlacedLocally(name) ? target : nullptr;
}

void WakeAssignments::PassWake(const std::string& name, NodeRef assignee) {
  CountDeclinedWake();
  const TimePoint now = GetTime();
  const std::lock_guard lock(mutex_);
  assignments_[name] = {std::move(assignee), now, now};
}

bool WakeAssignments::IsPendingElsewhere(const Assignment& assignment) const {
  return assignment.assignee->id != node_.GetLocalNode().id &&
         (!assignment.first_use_time || GetTime() - *assignment.first_use_time <= kClaimTimeout);
}

bool WakeAssignments::IsPlacedLocally(const std::string& name) const {
  const NodeRef placement = node_.membership.GetPlacement(node_.GetLocalNode().region, name);
  return placement && placement->id == node_.GetLocalNode().id;
}

bool WakeAssignments::MaySelectOtherNode(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto entry = assignments_.find(name);
  return entry == assignments_.end() ? !default_targets_.empty()
                                     : IsPendingElsewhere(entry->second);
}

bool WakeAssignments::IsAssignedLocally(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto entry = assignments_.find(name);
  return entry != assignments_.end() && entry->second.assignee->id == node_.GetLocalNode().id;
}

void WakeAssignments::AssignWake(const std::string& name, NodeRef assignee) {
  const std::lock_guard lock(mutex_);
  assignments_[name] = {std::move(assignee), GetTime()};
}

void WakeAssignments::SetTargets(std::vector<NodeRef> default_targets,
                                 std::vector<WakeShare> shares) {
  const std::lock_guard lock(mutex_);
  default_targets_ = std::move(default_targets);
  shares_ = std::move(shares);
}

void WakeAssignments::EraseExpiredAssignments() {
  const TimePoint oldest_time = GetTime() - kAssignmentLifetime;
  const std::lock_guard lock(mutex_);
  std::erase_if(assignments_,
                [&](const auto& entry) { return entry.second.creation_time < oldest_time; });
}

}  // namespace wakedb
