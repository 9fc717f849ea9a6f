#include "database/write_queue.h"

namespace wakedb {
namespace {

constexpr Duration kTimeSlice = 1ms;

}  // namespace

Status WriteQueue::RunInOrder(TimePoint deadline, absl::FunctionRef<Status()> function) {
  std::unique_lock lock(mutex_);
  if (!std::exchange(is_running_, true)) {
    lock.unlock();
    Status status = function();
    lock.lock();
    is_running_ = !waiters_.empty();
    if (is_running_) SpawnFiber([self = shared_from_this()] { self->RunWaiters(); });
    return status;
  }
  if (waiters_.size() >= max_waiter_count_) {
    return MakeError(ErrorCode::kOverloaded, "{} transactions already wait for the write lock",
                     max_waiter_count_);
  }
  Waiter waiter{{}, function};
  waiters_.push_back(waiter);
  if (!waiter.finished.WaitForNotification(lock, deadline) && waiter.is_linked()) {
    waiters_.erase(waiters_.iterator_to(waiter));
    return MakeError(ErrorCode::kOverloaded, "timed out waiting for the database's write lock");
  }
  while (!waiter.result) waiter.finished.WaitForNotification(lock);
  return *std::move(waiter.result);
}

void WriteQueue::RunWaiters() {
  for (TimePoint slice_end = GetTime() + kTimeSlice;;) {
    if (GetTime() >= slice_end) {
      YieldFiber();
      slice_end = GetTime() + kTimeSlice;
    }
    std::unique_lock lock(mutex_);
    is_running_ = !waiters_.empty();
    if (!is_running_) return;
    Waiter& waiter = waiters_.front();
    waiters_.pop_front();
    lock.unlock();
    Status status = waiter.function();
    lock.lock();
    waiter.result = std::move(status);
    waiter.finished.NotifyOne();
  }
}

}  // namespace wakedb
