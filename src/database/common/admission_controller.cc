#include "database/common/admission_controller.h"

#include <algorithm>

#include "runtime/backoff.h"
#include "runtime/fiber_context.h"
#include "runtime/refusal.h"
#include "runtime/sync.h"

namespace wakedb {
namespace {

// All waits of a wake end this long after its query arrived, so that a refusal takes at most 500
// ms.
constexpr Duration kMaxWakeWait = 460ms;
constexpr Duration kMinWakeWait = 30ms;
constexpr Duration kPollInterval = 20ms;
// The wakes that a drain causes outlast the drained process.
constexpr Duration kDrainGracePeriod = 5s;
// A client that follows Retry-After returns well within this time.
constexpr Duration kRefusedWakeLifetime = 5s;

bool PollForCapacity(TimePoint arrival_time, absl::FunctionRef<bool()> has_capacity) {
  for (Backoff backoff(kPollInterval, kPollInterval); !has_capacity();) {
    if (!backoff.WaitBeforeRetry(arrival_time + kMaxWakeWait)) return false;
  }
  return true;
}

}  // namespace

Status AdmissionController::AdmitQuery(std::string_view database_name, TimePoint deadline,
                                       const std::stop_token& stop_token) const {
  if (!HasStackCapacity()) {
    static RefusalReporter reporter("stacks");
    return reporter.RefuseRequest(database_name, "the node's stacks are near vm.max_map_count");
  }
  if (!WaitForTurn(deadline)) {
    static RefusalReporter reporter("query_cpu");
    return reporter.RefuseRequest(database_name, "the node has no CPU time for the query");
  }
  RETURN_IF_ERROR(CheckNotCancelled(stop_token));
  const MemoryBudget& budget = GetRuntime().GetMemoryBudget();
  RETURN_IF_ERROR(budget.CheckUsage(MemoryBudget::kQuery, database_name));
  return budget.CheckHeadroom(database_name);
}

void AdmissionController::RequestWake(const std::string& database_name, TimePoint arrival_time,
                                      WakeHandler handler) {
  const WorkTag tag{WorkClass::kWake, MakeTenantId(database_name)};
  TimePoint order_time = FindFirstArrivalTime(database_name, arrival_time);
  const bool is_retry = order_time != arrival_time;
  if (!is_retry && first_attempt_quota_.TakeTurn(GenerateRandom)) order_time = TimePoint::min();
  Task task = [this, database_name, arrival_time, is_retry,
               handler = std::move(handler)]() mutable {
    static RefusalReporter reporter("wake_cpu");
    Status status =
        WaitForTurn(kNoDeadline)
            ? GetRuntime().GetMemoryBudget().CheckUsage(MemoryBudget::kWake, database_name)
            : reporter.RefuseRequest(database_name, "the node has no CPU time for another wake");
    if (!status) RecordRefusedWake(database_name, arrival_time);
    if (status && is_retry) first_attempt_quota_.RecordAdmittedRetry();
    handler(std::move(status));
  };
  const Duration timeout = node_.options.admission_timeout;
  if (timeout == Duration::zero()) return SpawnFiber(std::move(task), tag);
  // A query that has used up its time elsewhere still gets a turn that is free.
  const TimePoint deadline =
      std::max(arrival_time + std::min(timeout, kMaxWakeWait), GetTime() + kMinWakeWait);
  GetRuntime().SpawnFiberAfterAdmission({tag, deadline, order_time}, std::move(task));
}

Result<std::shared_ptr<void>> AdmissionController::ChargeWaitingQuery(
    std::string_view database_name) const {
  auto charge = std::make_shared<ResourceCharge>(Resource::kWaitingQueries);
  if (node_.membership.GetLastDrainTime() > GetTime() - kDrainGracePeriod) {
    charge->SetAmount(1, database_name);
  } else {
    RETURN_IF_ERROR(charge->GrowTo(1, database_name));
  }
  return charge;
}

Status AdmissionController::WaitForStoreCapacity(const std::string& database_name,
                                                 TimePoint arrival_time) {
  static RefusalReporter reporter("store");
  // A drain causes a burst of wakes that ends by itself, and must show clients no error.
  const auto has_capacity = [&] {
    return !node_.GetLocalStore().IsOverloaded() ||
           node_.membership.GetLastDrainTime() == kNoDeadline;
  };
  if (PollForCapacity(arrival_time, has_capacity)) return {};
  RecordRefusedWake(database_name, arrival_time);
  return reporter.RefuseRequest(database_name, "the object store or the link to it is overloaded");
}

Status AdmissionController::WaitForPrimaryCapacity(
    std::string_view database_name, TimePoint arrival_time,
    absl::FunctionRef<size_t()> count_primaries) const {
  static RefusalReporter reporter("awake_databases");
  const size_t max_count = node_.options.max_open_databases;
  if (PollForCapacity(arrival_time, [&] { return count_primaries() < max_count; })) return {};
  return reporter.RefuseRequest(database_name, fmt::format("node {} already has {} awake databases",
                                                           node_.GetLocalNode().id, max_count));
}

TimePoint AdmissionController::FindFirstArrivalTime(const std::string& database_name,
                                                    TimePoint arrival_time) {
  const std::optional<RefusedWake> refused = refused_wakes_.FindHint(database_name);
  return refused && GetTime() < refused->expiry_time ? refused->first_arrival_time : arrival_time;
}

void AdmissionController::RecordRefusedWake(const std::string& database_name,
                                            TimePoint arrival_time) {
  refused_wakes_.StoreHint(database_name, {FindFirstArrivalTime(database_name, arrival_time),
                                           GetTime() + kRefusedWakeLifetime});
}

bool AdmissionController::WaitForTurn(TimePoint deadline) const {
  const Duration timeout = node_.options.admission_timeout;
  return timeout == Duration::zero() ||
         GetRuntime().WaitForAdmission(std::min(deadline, GetTime() + timeout));
}

bool AllowsOptionalWork(const NodeContext& node) {
  return !GetRuntime().GetMemoryBudget().IsAbove(MemoryBudget::kWake) &&
         !node.GetLocalStore().IsOverloaded();
}

}  // namespace wakedb
