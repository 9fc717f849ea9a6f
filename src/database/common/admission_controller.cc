#include "database/common/admission_controller.h"

#include <algorithm>

#include "runtime/refusal.h"
#include "runtime/sync.h"

namespace wakedb {
namespace {

bool HasDrainingNeighbor(const NodeContext& node) {
  return std::ranges::any_of(node.membership.ListNodes(), [&](const NodeStatus& status) {
    return status.state == NodeState::kDraining &&
           status.node->region == node.GetLocalNode().region;
  });
}

}  // namespace

Status AdmissionController::AdmitQuery(std::string_view database_name, TimePoint deadline,
                                       const std::stop_token& stop_token) const {
  if (!WaitForTurn(deadline)) {
    static RefusalReporter reporter("query_cpu");
    return reporter.RefuseRequest(database_name, "the node has no CPU time for the query");
  }
  RETURN_IF_ERROR(CheckNotCancelled(stop_token));
  return GetRuntime().GetMemoryBudget().CheckUsage(MemoryBudget::kQuery, database_name);
}

Status AdmissionController::AdmitWake(std::string_view database_name) const {
  static RefusalReporter reporter("wake_cpu");
  RETURN_IF_ERROR(GetRuntime().GetMemoryBudget().CheckUsage(MemoryBudget::kWake, database_name));
  if (WaitForTurn(kNoDeadline)) return {};
  return reporter.RefuseRequest(database_name, "the node has no CPU time for another wake");
}

Status AdmissionController::CheckStoreLoad(std::string_view database_name) const {
  static RefusalReporter reporter("store");
  // A drain causes a burst of wakes that ends by itself, and must show clients no error.
  if (!node_.GetLocalStore().IsOverloaded() || HasDrainingNeighbor(node_)) return {};
  return reporter.RefuseRequest(database_name, "the object store or the link to it is overloaded");
}

bool AdmissionController::AllowsOptionalWork() const {
  return !GetRuntime().GetMemoryBudget().IsAbove(MemoryBudget::kWake) &&
         !node_.GetLocalStore().IsOverloaded();
}

bool AdmissionController::WaitForTurn(TimePoint deadline) const {
  const Duration timeout = node_.options.admission_timeout;
  return timeout == Duration::zero() ||
         GetRuntime().WaitForAdmission(std::min(deadline, GetTime() + timeout));
}

}  // namespace wakedb
