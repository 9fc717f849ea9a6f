#pragma once

#include <vector>

#include "base/result.h"
#include "runtime/runtime.h"

namespace wakedb {

// Spaces out the wakes of each worker while its run queue is long, so that a node without spare CPU
// keeps serving its awake databases (journal/admission-control.md). Thread-safe.
class WakePacer {
 public:
  // A `target_delay` of zero admits every wake at once.
  explicit WakePacer(Duration target_delay) : target_delay_(target_delay) {}

  // Waits briefly for the caller's turn, or fails at once with kOverloaded.
  Status AdmitWake();

 private:
  struct WorkerState {
    Duration interval{};
    TimePoint next_wake_time = TimePoint::min();
  };

  const Duration target_delay_;
  std::vector<WorkerState> workers_{GetRuntime().GetWorkerCount()};
};

}  // namespace wakedb
