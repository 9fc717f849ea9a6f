#pragma once

#include <functional>
#include <stop_token>

#include "database/common/first_attempt_quota.h"
#include "database/common/hint_cache.h"
#include "database/common/node_context.h"

namespace wakedb {

// Decides whether the node starts work, before anything is spent on it (journal/scheduler.md). It
// combines the queueing delay of RunQueue with the load of memory and of the store. What admitted
// work then holds is limited by ResourceLedger. Every refusal is kOverloaded. Thread-safe.
class AdmissionController {
 public:
  using WakeHandler = std::move_only_function<void(Status)>;

  explicit AdmissionController(const NodeContext& node) : node_(node) {}

  // Waits for the turn of the caller's WorkTag, until `deadline` or admission_timeout. A query
  // whose client has gone meanwhile is dropped.
  Status AdmitQuery(std::string_view database_name, TimePoint deadline,
                    const std::stop_token& stop_token) const;
  // The same for the wake of a sleeping database, whose query arrived at `arrival_time`. `handler`
  // gets the outcome on a new fiber of the caller's worker. A wake that was refused before keeps
  // its position, so that a storm is served in the order of first attempts. A fifth of the turns
  // remains for new wakes, whose clients may never retry. Never suspends.
  void RequestWake(const std::string& database_name, TimePoint arrival_time, WakeHandler handler);
  // Counts a query against max_waiting_queries while the result lives, because each holds a
  // connection (journal/takeover.md). Refuses none around the drain of a node of the region.
  Result<std::shared_ptr<void>> ChargeWaitingQuery(std::string_view database_name) const;
  // Precedes a wake's first store request.
  Status WaitForStoreCapacity(const std::string& database_name, TimePoint arrival_time);
  // Waits until `count_primaries` is below max_open_databases.
  Status WaitForPrimaryCapacity(std::string_view database_name, TimePoint arrival_time,
                                absl::FunctionRef<size_t()> count_primaries) const;

 private:
  struct RefusedWake {
    TimePoint first_arrival_time;
    TimePoint expiry_time;
  };

  bool WaitForTurn(TimePoint deadline) const;
  TimePoint FindFirstArrivalTime(const std::string& database_name, TimePoint arrival_time);
  void RecordRefusedWake(const std::string& database_name, TimePoint arrival_time);

  const NodeContext& node_;
  HintCache<RefusedWake> refused_wakes_;
  FirstAttemptQuota first_attempt_quota_;
};

// For what only speeds up other work, such as a new replica. Never suspends.
bool AllowsOptionalWork(const NodeContext& node);

}  // namespace wakedb
