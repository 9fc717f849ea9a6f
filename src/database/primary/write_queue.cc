#include "database/primary/write_queue.h"

namespace wakedb {
namespace {

constexpr Duration kTimeSlice = 1ms;
// Prefetching continues while at least one transaction in this many misses a page.
constexpr size_t kPrefetchesPerMiss = 32;
constexpr size_t kMaxPrefetchBudget = 256;
constexpr size_t kMaxRunningPrefetches = 128;

}  // namespace

Status WriteQueue::RunInOrder(TimePoint deadline, absl::FunctionRef<Status()> function,
                              absl::FunctionRef<void()> prefetch,
                              const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  if (!std::exchange(is_running_, true)) {
    prefetch_budget_ = 0;
    lock.unlock();
    Status status = function();
    lock.lock();
    is_running_ = !waiters_.empty();
    if (is_running_)
      SpawnFiber([self = shared_from_this()] { self->RunWaiters(); },
                 {WorkClass::kCommit, current_work_tag.tenant});
    return status;
  }
  ResourceCharge charge(Resource::kWaitingQueries);
  RETURN_IF_ERROR(charge.GrowTo(1));
  Waiter waiter{{}, function};
  waiters_.push_back(waiter);
  if (next_prefetcher_ == waiters_.end()) --next_prefetcher_;
  StartPrefetchesLocked();
  lock.unlock();
  if (!waiter.needs_prefetch.WaitForValue(deadline, stop_token))
    waiter.needs_prefetch.SetValue(false);
  if (*waiter.needs_prefetch.WaitForValue()) {
    prefetch();
    const std::lock_guard prefetch_lock(mutex_);
    --running_prefetch_count_;
    StartPrefetchesLocked();
  }
  if (!waiter.finished.WaitForValue(deadline, stop_token)) {
    const std::lock_guard timeout_lock(mutex_);
    if (waiter.is_linked()) {
      UnlinkWaiterLocked(waiter);
      RETURN_IF_ERROR(CheckNotCancelled(stop_token));
      return MakeError(ErrorCode::kOverloaded, "timed out waiting for the database's write lock");
    }
  }
  waiter.finished.WaitForValue();
  return std::move(waiter.result);
}

void WriteQueue::RequestPrefetches() {
  const std::lock_guard lock(mutex_);
  prefetch_budget_ = std::min(prefetch_budget_ + kPrefetchesPerMiss, kMaxPrefetchBudget);
  StartPrefetchesLocked();
}

void WriteQueue::StartPrefetchesLocked() {
  while (prefetch_budget_ > 0 && running_prefetch_count_ < kMaxRunningPrefetches &&
         next_prefetcher_ != waiters_.end()) {
    --prefetch_budget_;
    if (next_prefetcher_++->needs_prefetch.SetValue(true)) ++running_prefetch_count_;
  }
}

void WriteQueue::UnlinkWaiterLocked(Waiter& waiter) {
  const auto position = waiters_.iterator_to(waiter);
  if (position == next_prefetcher_) ++next_prefetcher_;
  waiters_.erase(position);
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
    UnlinkWaiterLocked(waiter);
    lock.unlock();
    waiter.result = waiter.function();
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
  std::vector<Waiter*> waiters = std::exchange(finished_waiters_, {});
  const bool is_running = is_running_;
  lock.unlock();
  auto resume_waiters = [waiters = std::move(waiters)] {
    for (Waiter* waiter : waiters) {
      waiter->needs_prefetch.SetValue(false);
      waiter->finished.SetValue(true);
    }
  };
  if (!is_running) return resume_waiters();
  // This worker limits the database's throughput, so it wakes one thread instead of all.
  Runtime& runtime = GetRuntime();
  runtime.SpawnFiber((runtime.GetWorkerIndex() + 1) % runtime.GetSharedWorkerCount(),
                     std::move(resume_waiters));
}

}  // namespace wakedb
