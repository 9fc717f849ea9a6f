#include "database/primary/wake_assignments.h"

#include "base/metrics.h"
#include "runtime/runtime.h"

namespace wakedb {
namespace {

// If the assignee has not claimed the database after this time, this node wakes it.
constexpr Duration kClaimTimeout = 1s;
constexpr Duration kAssignmentLifetime = 15s;

}  // namespace

NodeRef WakeAssignments::SelectOtherNode(const std::string& name) {
  static auto& declined_count = RegisterCounter(
      "wakedb_declined_wakes_total", "Wakes that this node passed to a less loaded node.");
  if (!MaySelectOtherNode(name) || !IsPlacedLocally(name)) return nullptr;

  const TimePoint now = GetTime();
  const std::lock_guard lock(mutex_);
  if (!assignments_.contains(name)) {
    if (default_targets_.empty()) return nullptr;
    assignments_[name] = {default_targets_[GenerateRandom() % default_targets_.size()], now};
    declined_count.Increment();
  }
  Assignment& assignment = assignments_[name];
  if (!assignment.first_use_time) assignment.first_use_time = now;
  return IsPendingElsewhere(assignment) ? assignment.assignee : nullptr;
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

void WakeAssignments::SetDefaultTargets(std::vector<NodeRef> targets) {
  const std::lock_guard lock(mutex_);
  default_targets_ = std::move(targets);
}

void WakeAssignments::EraseExpiredAssignments() {
  const TimePoint oldest_time = GetTime() - kAssignmentLifetime;
  const std::lock_guard lock(mutex_);
  std::erase_if(assignments_,
                [&](const auto& entry) { return entry.second.creation_time < oldest_time; });
}

}  // namespace wakedb
