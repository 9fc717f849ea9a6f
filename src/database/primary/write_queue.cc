#include "database/primary/write_queue.h"

namespace wakedb {
namespace {

constexpr Duration kTimeSlice = 1ms;

}  // namespace

void WriteQueue::Turn::ReleaseToWorker(size_t worker_index) {
  if (std::exchange(is_released_, true)) return;
  const std::lock_guard lock(queue_.mutex_);
  queue_.is_running_ = !queue_.waiters_.empty();
  if (!queue_.is_running_) return;
  GetRuntime().SpawnFiber(worker_index, [self = queue_.shared_from_this()] { self->RunWaiters(); },
                          {WorkClass::kCommit, current_work_tag.tenant});
}

Status WriteQueue::RunInOrder(TimePoint deadline, Function function,
                              const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  if (!is_running_) {
    is_running_ = true;
    lock.unlock();
    Turn turn(*this);
    Status status = function(turn);
    turn.Release();
    return status;
  }
  ResourceCharge charge(Resource::kWaitingQueries);
  RETURN_IF_ERROR(charge.GrowTo(1));
  Waiter waiter{{}, function, deadline};
  // The writes that a hand-off has delayed arrive in any order.
  const auto previous = std::find_if(waiters_.rbegin(), waiters_.rend(), [&](const Waiter& other) {
    return other.deadline <= deadline;
  });
  waiters_.insert(previous.base(), waiter);
  lock.unlock();
  if (!waiter.finished.WaitForValue(deadline, stop_token)) {
    const std::lock_guard timeout_lock(mutex_);
    if (waiter.is_linked()) {
      waiters_.erase(waiters_.iterator_to(waiter));
      RETURN_IF_ERROR(CheckNotCancelled(stop_token));
      return MakeError(ErrorCode::kOverloaded, "timed out waiting for the database's write lock");
    }
  }
  waiter.finished.WaitForValue();
  return std::move(waiter.result);
}

bool WriteQueue::HasWaiters() {
  const std::lock_guard lock(mutex_);
  return !waiters_.empty();
}

void WriteQueue::RunWaiters() {
  TimePoint slice_end = GetTime() + kTimeSlice;
  for (Turn turn(*this); !turn.is_released_;) {
    if (GetTime() >= slice_end) {
      YieldFiber();
      slice_end = GetTime() + kTimeSlice;
    }
    std::unique_lock lock(mutex_);
    if (waiters_.empty()) {
      is_running_ = false;
      return;
    }
    Waiter& waiter = waiters_.front();
    waiters_.pop_front();
    lock.unlock();
    waiter.result = waiter.function(turn);
    lock.lock();
    finished_waiters_.push_back(&waiter);
    // The new fiber runs when this one suspends, so a worker is woken once for many waiters.
    if (finished_waiters_.size() == 1) {
      SpawnFiber([self = shared_from_this()] { self->ResumeFinishedWaiters(); });
    }
  }
}

void WriteQueue::ResumeFinishedWaiters() {
  std::unique_lock lock(mutex_);
  auto resume_waiters = [waiters = std::exchange(finished_waiters_, {})] {
    for (Waiter* waiter : waiters) waiter->finished.SetValue(true);
  };
  lock.unlock();
  if (!is_running_) return resume_waiters();
  // This worker limits the database's throughput, so it wakes one thread instead of all.
  Runtime& runtime = GetRuntime();
  runtime.SpawnFiber((runtime.GetWorkerIndex() + 1) % runtime.GetSharedWorkerCount(),
                     std::move(resume_waiters));
}

}  // namespace wakedb
