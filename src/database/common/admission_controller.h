#pragma once

#include <stop_token>

#include "database/common/node_context.h"

namespace wakedb {

// Decides whether the node starts work, before anything is spent on it (journal/scheduler.md). It
// combines the queueing delay of RunQueue with the load of memory and of the store. What admitted
// work then holds is limited by ResourceLedger. Every refusal is kOverloaded. Thread-safe.
class AdmissionController {
 public:
  explicit AdmissionController(const NodeContext& node) : node_(node) {}

  // Waits for the turn of the caller's WorkTag, until `deadline` or admission_timeout. A query
  // whose client has gone meanwhile is dropped.
  Status AdmitQuery(std::string_view database_name, TimePoint deadline,
                    const std::stop_token& stop_token) const;
  // The same for the wake of a sleeping database.
  Status AdmitWake(std::string_view database_name) const;
  // Precedes a wake's first store request. Never suspends.
  Status CheckStoreLoad(std::string_view database_name) const;
  // For what only speeds up other work, such as a new replica. Never suspends.
  bool AllowsOptionalWork() const;

 private:
  bool WaitForTurn(TimePoint deadline) const;

  const NodeContext& node_;
};

}  // namespace wakedb
