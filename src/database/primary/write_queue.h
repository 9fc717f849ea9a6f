#pragma once

#include <absl/functional/function_ref.h>

#include <boost/intrusive/list.hpp>
#include <memory>
#include <vector>

#include "runtime/sync.h"

namespace wakedb {

// Runs one database's write transactions one at a time, in arrival order. Under contention one
// fiber runs them back to back on behalf of their callers, so that the write lock never waits for
// another worker to be scheduled (journal/commit-path.md). Thread-safe.
class WriteQueue : public std::enable_shared_from_this<WriteQueue> {
 public:
  // Returns the result of `function`, which may suspend and may run on any worker. Fails with
  // kOverloaded, without calling it, if too many queries wait or `deadline` passes before its turn.
  // A stop request also removes it from the queue.
  // After RequestPrefetches() the waiting caller may run `prefetch`, even beside `function`.
  Status RunInOrder(
      TimePoint deadline, absl::FunctionRef<Status()> function,
      absl::FunctionRef<void()> prefetch = [] {}, const std::stop_token& stop_token = {});
  // Reports that a function or prefetch waited for pages, so the next waiters probably will too.
  void RequestPrefetches();

 private:
  struct Waiter : boost::intrusive::list_base_hook<> {
    absl::FunctionRef<Status()> function;
    Status result;
    Future<bool> needs_prefetch;
    Future<bool> finished;
  };

  void StartPrefetchesLocked();
  void UnlinkWaiterLocked(Waiter& waiter);
  void RunWaiters();
  void ResumeFinishedWaiters();

  std::mutex mutex_;
  bool is_running_ = false;
  boost::intrusive::list<Waiter> waiters_;
  std::vector<Waiter*> finished_waiters_;
  // The first waiter that has not started its prefetch.
  boost::intrusive::list<Waiter>::iterator next_prefetcher_ = waiters_.end();
  size_t prefetch_budget_ = 0;
  size_t running_prefetch_count_ = 0;
};

}  // namespace wakedb
