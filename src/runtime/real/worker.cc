#include "runtime/real/worker.h"

#include <ctime>

#include "base/prefetch.h"

namespace wakedb {
namespace {

// For how long a worker starts new work between two polls of the network.
constexpr Duration kAdmissionSlice = 2ms;
// For how long ready fibers can postpone the next slice.
constexpr Duration kMaxAdmissionPause = 1ms;
// Fibers that resume each other within this time after a poll run without another one.
constexpr Duration kMinPollInterval = 200us;
// After this long with queued work, a worker offers one connection per kMigrationInterval.
constexpr Duration kMinBacklogDuration = 4ms;
constexpr Duration kMigrationInterval = 500us;

Duration ReadClock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

TimePoint ReadBootTime() { return TimePoint(ReadClock(CLOCK_BOOTTIME)); }

void WorkerFiber::Suspend(TimePoint deadline) {
  if (std::exchange(resume_pending_, false)) return;
  deadline_ = deadline;
  worker_.ScheduleTimer(*this);
  suspended_ = true;
  context_.SwitchOut();
}

void WorkerFiber::Resume() {
  if (current_worker != &worker_) {
    std::unique_lock lock(worker_.inbox_.mutex);
    worker_.inbox_.resumed_fibers.push_back(this);
    worker_.NotifyWorker(lock);
  } else if (MarkResumed()) {
    worker_.ready_fibers_.push_back(this);
  }
}

void WorkerFiber::RequestAdmission(const AdmissionRequest& request) {
  admission_ = Admission::kRequested;
  admission_position_.tenant = std::hash<std::string_view>()(request.tenant);
  deadline_ = request.deadline;
}

bool WorkerFiber::MarkResumed() {
  if (!suspended_) resume_pending_ = true;
  return std::exchange(suspended_, false);
}

void Worker::RunEventLoop(Runtime& runtime) {
  current_runtime = &runtime;
  current_worker = this;
  while (!stopped_) {
    const TimePoint poll_deadline = PrepareToPoll();
    PollEvents(poll_deadline);
    StartTimeSlice();
    if (poll_deadline != TimePoint::min())
      next_migration_time_ = slice_start_time_ + kMinBacklogDuration;
    RunBatch();
    ResumeExpiredFibers();
    RunAdmissionSlice();
    RunReadyFibers();
  }
  current_worker = nullptr;
  current_runtime = nullptr;
}

void Worker::Stop() {
  stopped_ = true;
  poller_.InterruptPoll();
}

void Worker::SpawnFiber(Task task) {
  if (current_worker != this) {
    std::unique_lock lock(inbox_.mutex);
    inbox_.tasks.emplace_back(std::move(task));
    return NotifyWorker(lock);
  }
  AddReadyFiber(std::move(task));
}

WorkerFiber& Worker::AddReadyFiber(Task task) {
  if (free_fibers_.empty()) free_fibers_.push_back(&fibers_.emplace_back(*this));
  WorkerFiber& fiber = *free_fibers_.back();
  free_fibers_.pop_back();
  fiber.resume_pending_ = false;
  fiber.admission_ = WorkerFiber::Admission::kNone;
  fiber.context_.AssignTask(std::move(task));
  ready_fibers_.push_back(&fiber);
  return fiber;
}

void Worker::YieldFiber() {
  has_yielded_ = true;
  ready_fibers_.push_back(current_fiber_);
  current_fiber_->context_.SwitchOut();
}

void Worker::PrioritizeFibers(absl::FunctionRef<void()> function) {
  const size_t ready_count = ready_fibers_.size();
  function();
  prioritized_fibers_.insert(prioritized_fibers_.end(), ready_fibers_.begin() + ready_count,
                             ready_fibers_.end());
  ready_fibers_.resize(ready_count);
}

bool Worker::WaitUntilReady(PolledDescriptor::Direction& direction, TimePoint deadline) {
  while (!direction.is_ready && ReadBootTime() < deadline) {
    direction.waiter = current_fiber_;
    current_fiber_->Suspend(deadline);
  }
  direction.waiter = nullptr;
  return direction.is_ready;
}

bool Worker::WaitForAdmission(const AdmissionRequest& request) {
  using enum WorkerFiber::Admission;
  WorkerFiber& fiber = *current_fiber_;
  if (fiber.admission_ == kNone) {
    fiber.RequestAdmission(request);
    if (!ResolveAdmission(fiber, ReadBootTime())) fiber.context_.SwitchOut();
  }
  return std::exchange(fiber.admission_, kNone) == kGranted;
}

bool Worker::IsSaturated() const {
  // A single long time slice can queue fewer.
  constexpr size_t kMinQueueLength = 16;
  return admission_queue_.GetLength() >= kMinQueueLength;
}

bool Worker::IsIdle() {
  const std::lock_guard lock(inbox_.mutex);
  return inbox_.is_worker_blocked;
}

bool Worker::TryBeginMigration() {
  if (slice_start_time_ < next_migration_time_) return false;
  next_migration_time_ = slice_start_time_ + kMigrationInterval;
  return true;
}

bool Worker::ResolveAdmission(WorkerFiber& fiber, TimePoint now) {
  using enum WorkerFiber::Admission;
  constexpr size_t kMaxQueueLength = 16384;
  constexpr size_t kMaxTenantLength = 4096;
  if (fiber.admission_ == kRequested) {
    const uint64_t tenant = fiber.admission_position_.tenant;
    if (admission_queue_.GetLength() == 0 && now < admission_end_time_) {
      fiber.admission_ = kGranted;
    } else if (admission_queue_.GetLength() >= kMaxQueueLength ||
               admission_queue_.GetTenantLength(tenant) >= kMaxTenantLength) {
      fiber.admission_ = kRefused;
    } else {
      fiber.admission_ = kQueued;
      fiber.admission_position_ = admission_queue_.PushValue(tenant, &fiber);
    }
  } else if (fiber.admission_ == kQueued && now >= fiber.deadline_) {
    fiber.admission_ = kRefused;
    admission_queue_.EraseValue(fiber.admission_position_);
  }
  if (fiber.admission_ != kQueued) return true;
  ScheduleTimer(fiber);
  fiber.suspended_ = true;
  return false;
}

void Worker::NotifyWorker(std::unique_lock<std::mutex>& lock) {
  const bool is_blocked = std::exchange(inbox_.is_worker_blocked, false);
  lock.unlock();
  if (is_blocked) poller_.InterruptPoll();
}

TimePoint Worker::PrepareToPoll() {
  if (!ready_fibers_.empty() || admission_queue_.GetLength() > 0) return TimePoint::min();
  const std::lock_guard lock(inbox_.mutex);
  if (!inbox_.resumed_fibers.empty() || !inbox_.tasks.empty()) return TimePoint::min();
  inbox_.is_worker_blocked = true;
  return timers_.empty() ? kNoDeadline : timers_.begin()->timer_time_;
}

void Worker::PollEvents(TimePoint deadline) {
  poller_.PollEvents(deadline, running_batch_);
  has_yielded_ = false;
  std::unique_lock lock(inbox_.mutex);
  inbox_.is_worker_blocked = false;
  running_batch_.insert(running_batch_.end(), inbox_.resumed_fibers.begin(),
                        inbox_.resumed_fibers.end());
  inbox_.resumed_fibers.clear();
  std::vector<AbandonableTask> tasks = std::exchange(inbox_.tasks, {});
  lock.unlock();
  for (const WorkerFiber* fiber : running_batch_) PrefetchMemory(fiber, sizeof(*fiber));
  std::erase_if(running_batch_, [](WorkerFiber* fiber) { return !fiber->MarkResumed(); });
  for (AbandonableTask& task : tasks) SpawnFiber(std::exchange(task.function, nullptr));
}

// It also moves outdated entries from the front of the tree, so that they do not end a poll.
void Worker::ResumeExpiredFibers() {
  while (!timers_.empty()) {
    WorkerFiber& fiber = *timers_.begin();
    const bool is_expired = fiber.deadline_ <= slice_start_time_;
    if (fiber.suspended_ && !is_expired && fiber.timer_time_ == fiber.deadline_) return;
    timers_.erase(timers_.begin());
    if (!fiber.suspended_) continue;
    if (is_expired) {
      fiber.Resume();
    } else {
      ScheduleTimer(fiber);
    }
  }
}

// Fibers that become ready during a batch go into the next one.
void Worker::RunReadyFibers() {
  const TimePoint poll_time = slice_start_time_ + kMinPollInterval;
  do {
    running_batch_.swap(ready_fibers_);
    admission_end_time_ = slice_start_time_ + kAdmissionSlice;
    RunBatch();
  } while (!ready_fibers_.empty() && !has_yielded_ && slice_start_time_ < poll_time);
  admission_end_time_ = kNoDeadline;
}

// A message passes through several fibers, and would otherwise wait for one slice at each.
void Worker::RunAdmissionSlice() {
  const Duration pause = slice_start_time_ - last_admission_time_;
  if (!ready_fibers_.empty() && pause < kMaxAdmissionPause) return;
  // A query that misses the cache does most of its work later, so the slice shrinks as that grows.
  constexpr Duration kTargetPause = 10ms;
  const auto divisor = 1 + pause / kTargetPause;
  const TimePoint end_time =
      slice_start_time_ + std::max<Duration>(1ns, kAdmissionSlice / divisor / divisor);
  while (admission_queue_.GetLength() > 0 && !stopped_ && slice_start_time_ < end_time) {
    WorkerFiber& fiber = *admission_queue_.PopValue();
    fiber.admission_ = WorkerFiber::Admission::kGranted;
    fiber.context_.PrefetchStack();
    if (fiber.MarkResumed()) RunFiber(fiber);
  }
  last_admission_time_ = slice_start_time_;
}

// With thousands of connections a fiber's stack is cold, so it is loaded while another fiber runs.
void Worker::RunBatch() {
  if (!running_batch_.empty()) running_batch_.front()->context_.PrefetchStack();
  for (size_t index = 0; index < running_batch_.size() && !stopped_; ++index) {
    if (index + 1 < running_batch_.size()) running_batch_[index + 1]->context_.PrefetchStack();
    RunFiber(*running_batch_[index]);
  }
  running_batch_.clear();
}

void Worker::RunFiber(WorkerFiber& fiber) {
  SwitchToFiber(fiber);
  size_t index = 0;
  while (index < prioritized_fibers_.size() && !stopped_)
    SwitchToFiber(*prioritized_fibers_[index++]);
  prioritized_fibers_.clear();
}

void Worker::SwitchToFiber(WorkerFiber& fiber) {
  if (!ResolveAdmission(fiber, slice_start_time_)) return;
  current_fiber_ = &fiber;
  const Duration initial_cpu_time = slice_start_cpu_time_;
  if (fiber.context_.SwitchIn()) free_fibers_.push_back(&fiber);
  current_fiber_ = nullptr;
  StartTimeSlice();
  fiber.cpu_time_ += slice_start_cpu_time_ - initial_cpu_time;
}

void Worker::StartTimeSlice() {
  slice_start_time_ = ReadBootTime();
  slice_start_cpu_time_ = ReadCpuTime(slice_start_time_);
}

void Worker::ScheduleTimer(WorkerFiber& fiber) {
  if (fiber.deadline_ >= (fiber.is_linked() ? fiber.timer_time_ : kNoDeadline)) return;
  if (fiber.is_linked()) timers_.erase(timers_.iterator_to(fiber));
  fiber.timer_time_ = fiber.deadline_;
  timers_.insert(fiber);
}

// The CPU clock needs a system call, so a recent sample is extrapolated with the elapsed time.
Duration Worker::ReadCpuTime(TimePoint now) {
  constexpr Duration kMaxSampleAge = 500us;
  if (now - cpu_sample_time_ > kMaxSampleAge) {
    cpu_sample_ = ReadClock(CLOCK_THREAD_CPUTIME_ID);
    cpu_sample_time_ = now;
  }
  return cpu_sample_ + (now - cpu_sample_time_);
}

}  // namespace wakedb
