#pragma once

// Synchronization that suspends a fiber instead of blocking its thread. Every class works across
// workers. Only the functions that wait suspend the caller. A wait that takes a `stop_token` treats
// a stop request like its deadline.

#include <boost/intrusive/list.hpp>
#include <functional>
#include <mutex>
#include <optional>
#include <stop_token>

#include "base/result.h"
#include "runtime/runtime.h"

namespace wakedb {

// The error is retryable, because work that is dropped before it commits has no effect.
inline Status CheckNotCancelled(const std::stop_token& stop_token) {
  if (!stop_token.stop_requested()) return {};
  return MakeError(
      ErrorCode::kUnavailable,
      "the request was cancelled: its client disconnected, or it reached a paused node");
}

// Every call, notifications included, needs the mutex that guards the awaited state.
class ConditionVariable {
 public:
  // Releases `lock` while suspended. Returns false if `deadline` passed without a notification.
  bool WaitForNotification(std::unique_lock<std::mutex>& lock, TimePoint deadline = kNoDeadline,
                           const std::stop_token& stop_token = {});

  // Returns false if `predicate` is still false at `deadline`.
  template <typename Predicate>
  bool WaitUntil(std::unique_lock<std::mutex>& lock, TimePoint deadline, Predicate predicate,
                 const std::stop_token& stop_token = {}) {
    while (!predicate()) {
      if (!WaitForNotification(lock, deadline, stop_token)) return predicate();
    }
    return true;
  }

  // Wakes the oldest waiter. Returns false if there is none.
  bool NotifyOne();
  void NotifyAll();
  size_t GetWaiterCount() const { return waiters_.size(); }

 private:
  struct Waiter : boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::normal_link>> {
    Fiber* fiber = nullptr;
    bool notified = false;
  };

  boost::intrusive::list<Waiter> waiters_;
};

// A value that is set once and awaited by any number of fibers.
template <typename T>
class Future {
 public:
  // The first value wins. Returns whether this call set it.
  bool SetValue(T value) {
    const std::lock_guard lock(mutex_);
    if (value_) return false;
    value_.emplace(std::move(value));
    ready_.NotifyAll();
    return true;
  }

  // Returns null if `deadline` passes first. The value lives as long as this object.
  T* WaitForValue(TimePoint deadline = kNoDeadline, const std::stop_token& stop_token = {}) {
    std::unique_lock lock(mutex_);
    const auto has_value = [&] { return value_.has_value(); };
    return ready_.WaitUntil(lock, deadline, has_value, stop_token) ? &*value_ : nullptr;
  }

 private:
  std::mutex mutex_;
  ConditionVariable ready_;
  std::optional<T> value_;
};

// Calls `function` on a new fiber of worker `worker_index`, and returns its result.
template <typename Function>
auto RunOnWorker(size_t worker_index, WorkTag tag, Function function) {
  Future<decltype(function())> result;
  GetRuntime().SpawnFiber(worker_index, [&] { result.SetValue(function()); }, tag);
  return std::move(*result.WaitForValue());
}

// Counting semaphore that serves its waiters in arrival order.
class Semaphore {
 public:
  explicit Semaphore(size_t permit_count) : permit_count_(permit_count) {}

  // Returns false if `deadline` passes first.
  bool AcquirePermit(TimePoint deadline = kNoDeadline, const std::stop_token& stop_token = {});
  void ReleasePermit();
  size_t GetWaiterCount();

 private:
  std::mutex mutex_;
  ConditionVariable released_;
  size_t permit_count_;
};

// A mutex that may be held across suspensions. Use it with std::lock_guard.
class FiberMutex {
 public:
  void lock() { semaphore_.AcquirePermit(); }
  void unlock() { semaphore_.ReleasePermit(); }

 private:
  Semaphore semaphore_{1};
};

// Fibers on the caller's worker that are joined on destruction, so they may capture locals.
class TaskGroup {
 public:
  ~TaskGroup() { JoinAll(); }

  void SpawnTask(Task task);
  void JoinAll();

 private:
  std::mutex mutex_;
  ConditionVariable finished_;
  size_t running_count_ = 0;
};

// Calls `function` for each index below `count` on at most `concurrency` fibers of the caller's
// worker. After the first error it starts no further call, and returns that error.
Status RunConcurrently(size_t count, size_t concurrency,
                       const std::function<Status(size_t index)>& function);

}  // namespace wakedb
