#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <memory>
#include <vector>

#include "runtime/sync.h"

namespace wakedb {

// Runs one database's write transactions one at a time, earliest deadline first. Under contention
// one fiber runs them back to back on behalf of their callers, so that the write lock never waits
// for another worker to be scheduled (journal/commit-path.md). Thread-safe.
class WriteQueue : public std::enable_shared_from_this<WriteQueue> {
 public:
  // A running function's exclusive use of the queue.
  class Turn {
   public:
    // Lets the next function start before this one returns. Callable from any worker.
    void Release() { ReleaseToWorker(worker_index_); }
    void ReleaseToWorker(size_t worker_index);

   private:
    friend class WriteQueue;

    explicit Turn(WriteQueue& queue) : queue_(queue) {}

    WriteQueue& queue_;
    const size_t worker_index_ = GetRuntime().GetWorkerIndex();
    bool is_released_ = false;
  };

  using Function = absl::FunctionRef<Status(Turn&)>;

  // Returns the result of `function`, which may suspend and may run on any worker. Fails with
  // kOverloaded, without calling it, if too many queries wait or `deadline` passes before its turn.
  // A stop request also removes it from the queue.
  Status RunInOrder(TimePoint deadline, Function function, const std::stop_token& stop_token = {});
  bool IsRunning() const { return is_running_; }
  bool HasWaiters();

 private:
  struct Waiter : boost::intrusive::list_base_hook<> {
    Function function;
    TimePoint deadline;
    Status result;
    Future<bool> finished;
  };

  void RunWaiters();
  void ResumeFinishedWaiters();

  std::mutex mutex_;
  // Written under `mutex_`.
  std::atomic<bool> is_running_ = false;
  boost::intrusive::list<Waiter> waiters_ ABSL_GUARDED_BY(mutex_);
  std::vector<Waiter*> finished_waiters_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
