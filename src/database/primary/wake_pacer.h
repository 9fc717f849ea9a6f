#pragma once

#include <memory>
#include <set>
#include <vector>

#include "database/common/node_context.h"
#include "runtime/sync.h"

namespace wakedb {

// Limits the concurrent wakes of each worker, and lowers the limit while its run queue is long. A
// node without spare CPU then finishes the wakes that it starts, and keeps serving its awake
// databases (journal/admission-control.md). Thread-safe.
class WakePacer {
 public:
  class Permit;

  // A `wake_pacing_delay` of zero admits every wake at once.
  explicit WakePacer(const NodeContext& node) : node_(node) {}

  // Waits briefly or fails with kOverloaded. The caller destroys the permit after the wake's first
  // query.
  Result<std::shared_ptr<Permit>> AcquirePermit(std::string_view database_name);

 private:
  struct WorkerState {
    // Whether another wake may start. A long first query stops counting.
    bool HasCapacity() const;

    std::mutex mutex;
    ConditionVariable released;
    double concurrency_limit = 64;
    std::multiset<TimePoint> start_times;
  };

  void AdjustLimit(WorkerState& worker);

  const NodeContext& node_;
  const Duration target_delay_ = node_.options.wake_pacing_delay;
  std::vector<WorkerState> workers_{GetRuntime().GetWorkerCount()};
};

}  // namespace wakedb
