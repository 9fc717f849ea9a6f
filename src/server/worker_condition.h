#pragma once

#include "runtime/sync.h"

namespace wakedb {

// A condition variable for state that only the fibers of one worker use, and that needs no lock.
class WorkerCondition {
 public:
  // Returns false if `predicate` is still false at `deadline` or at a stop request.
  template <typename Predicate>
  bool WaitUntil(Predicate predicate, TimePoint deadline = kNoDeadline,
                 const std::stop_token& stop_token = {}) {
    std::unique_lock lock(mutex_);
    return condition_.WaitUntil(lock, deadline, predicate, stop_token);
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
