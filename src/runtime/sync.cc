#include "runtime/sync.h"

#include <absl/base/thread_annotations.h>

#include <algorithm>

namespace wakedb {

// The analysis cannot tell which mutex `lock` holds.
bool ConditionVariable::WaitForNotification(std::unique_lock<std::mutex>& lock, TimePoint deadline,
                                            const std::stop_token& stop_token)
    ABSL_NO_THREAD_SAFETY_ANALYSIS {
  Waiter waiter;
  waiter.fiber = &GetRuntime().GetCurrentFiber();
  waiters_.push_back(waiter);
  const std::stop_callback resume_fiber(stop_token, [&] { waiter.fiber->Resume(); });
  while (!waiter.notified && !stop_token.stop_requested() &&
         (deadline == kNoDeadline || GetTime() < deadline)) {
    lock.unlock();
    waiter.fiber->Suspend(deadline);
    lock.lock();
  }
  if (!waiter.notified) waiters_.erase(waiters_.iterator_to(waiter));
  return waiter.notified;
}

bool ConditionVariable::NotifyOne() {
  if (waiters_.empty()) return false;
  Waiter& waiter = waiters_.front();
  waiters_.pop_front();
  waiter.notified = true;
  waiter.fiber->Resume();
  return true;
}

void ConditionVariable::NotifyAll() {
  while (NotifyOne()) {
  }
}

bool Semaphore::AcquirePermit(TimePoint deadline, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  // A notification transfers the permit directly to the waiter.
  if (permit_count_ == 0) return released_.WaitForNotification(lock, deadline, stop_token);
  --permit_count_;
  return true;
}

void Semaphore::ReleasePermit() {
  const std::lock_guard lock(mutex_);
  if (!released_.NotifyOne()) ++permit_count_;
}

size_t Semaphore::GetWaiterCount() {
  const std::lock_guard lock(mutex_);
  return released_.GetWaiterCount();
}

void TaskGroup::SpawnTask(Task task) {
  const std::lock_guard lock(mutex_);
  ++running_count_;
  SpawnFiber([this, task = std::move(task)]() mutable {
    task();
    task = nullptr;  // Its captures may refer to the joiner's locals.
    const std::lock_guard finish_lock(mutex_);
    if (--running_count_ == 0) finished_.NotifyAll();
  });
}

void TaskGroup::JoinAll() {
  std::unique_lock lock(mutex_);
  finished_.WaitUntil(lock, kNoDeadline, [&] { return running_count_ == 0; });
}

Status RunConcurrently(size_t count, size_t concurrency,
                       const std::function<Status(size_t index)>& function) {
  Status first_error;
  size_t next_index = 0;
  const auto run_calls = [&] {
    while (first_error && next_index < count) {
      Status status = function(next_index++);
      if (first_error && !status) first_error = std::move(status);
    }
  };
  TaskGroup group;
  for (size_t i = 1; i < std::min(count, concurrency); ++i) group.SpawnTask(run_calls);
  run_calls();
  group.JoinAll();
  return first_error;
}

}  // namespace wakedb
