#pragma once

#include "runtime/sync.h"

namespace wakedb {

// A condition variable for state that only the fibers of one worker use, and that needs no lock.
class WorkerCondition {
 public:
  // Returns false if `predicate` is still false at `deadline`.
  template <typename Predicate>
  bool WaitUntil(Predicate predicate, TimePoint deadline = kNoDeadline) {
    std::unique_lock lock(mutex_);
    return condition_.WaitUntil(lock, deadline, predicate);
  }

  void NotifyAll() {
    const std::lock_guard lock(mutex_);
    condition_.NotifyAll();
  }

 private:
  std::mutex mutex_;
  ConditionVariable condition_;
};

}  // namespace wakedb
