#include "runtime/real/worker.h"

#include <absl/base/thread_annotations.h>

#include <ctime>
#include <fstream>

#include "base/prefetch.h"

namespace wakedb {
namespace {

// A busy worker polls at the first interval after a fiber has yielded, and otherwise at the second.
constexpr Duration kMinPollInterval = 200us;
constexpr Duration kMaxPollInterval = 1ms;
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
    worker_.ScheduleFiber(*this);
  }
}

bool WorkerFiber::MarkResumed() {
  if (!suspended_) resume_pending_ = true;
  return std::exchange(suspended_, false);
}

void Worker::RunEventLoop(Runtime& runtime) {
  current_runtime = &runtime;
  current_worker = this;
  StartTimeSlice();
  busy_sample_time_ = slice_start_time_;
  while (!stopped_) {
    const TimePoint poll_deadline = PrepareToPoll();
    const TimePoint poll_time = slice_start_time_;
    PollEvents(poll_deadline);
    StartTimeSlice();
    if (poll_deadline != TimePoint::min()) {
      next_migration_time_ = slice_start_time_ + kMinBacklogDuration;
      idle_time_ += slice_start_time_ - poll_time;
    }
    ResumeExpiredFibers();
    RunReadyFibers();
  }
  current_worker = nullptr;
  current_runtime = nullptr;
}

void Worker::Stop() {
  stopped_ = true;
  poller_.InterruptPoll();
}

void Worker::SpawnFiber(Task task, WorkTag tag) {
  if (current_worker != this) {
    std::unique_lock lock(inbox_.mutex);
    inbox_.tasks.emplace_back(AbandonableTask(std::move(task)), tag);
    return NotifyWorker(lock);
  }
  ScheduleFiber(CreateFiber(std::move(task), tag));
}

WorkerFiber& Worker::CreateFiber(Task task, WorkTag tag) {
  if (free_fibers_.empty()) free_fibers_.push_back(&fibers_.emplace_back(*this));
  WorkerFiber& fiber = *free_fibers_.back();
  free_fibers_.pop_back();
  fiber.resume_pending_ = false;
  fiber.tag = tag;
  fiber.admission = RunQueue::Admission::kUndecided;
  fiber.context_.AssignTask(std::move(task));
  return fiber;
}

void Worker::ScheduleFiber(WorkerFiber& fiber) {
  is_prioritizing_ ? prioritized_fibers_.push_back(&fiber) : run_queue_.PushReady(fiber);
}

void Worker::YieldFiber() {
  yielded_fibers_.push_back(current_fiber_);
  current_fiber_->context_.SwitchOut();
}

void Worker::PrioritizeFibers(absl::FunctionRef<void()> function) {
  const bool was_prioritizing = std::exchange(is_prioritizing_, true);
  function();
  is_prioritizing_ = was_prioritizing;
}

bool Worker::WaitUntilReady(PolledDescriptor::Direction& direction, TimePoint deadline) {
  while (!direction.is_ready && ReadBootTime() < deadline) {
    direction.waiter = current_fiber_;
    current_fiber_->Suspend(deadline);
  }
  direction.waiter = nullptr;
  return direction.is_ready;
}

bool Worker::WaitForAdmission(TimePoint deadline) {
  using enum RunQueue::Admission;
  WorkerFiber& fiber = *current_fiber_;
  if (fiber.admission == kUndecided &&
      run_queue_.QueueRunningFiber(fiber, ReadBootTime(), deadline))
    fiber.context_.SwitchOut();
  return std::exchange(fiber.admission, kUndecided) == kGranted;
}

bool Worker::IsIdle() {
  const std::lock_guard lock(inbox_.mutex);
  return inbox_.is_worker_blocked;
}

// The kernel counts neither the time that a hypervisor steals nor that of a throttled cgroup, and
// the time outside idle polls lacks the wait for a CPU at their end. So the larger one counts.
Duration Worker::ReadBusyTime() {
  int64_t running_ns = 0;
  int64_t runnable_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> running_ns >> runnable_ns;
  const Duration scheduled_time = std::chrono::nanoseconds(running_ns + runnable_ns);
  const TimePoint now = ReadBootTime();
  busy_time_ +=
      std::max(scheduled_time - std::exchange(scheduled_time_, scheduled_time),
               now - std::exchange(busy_sample_time_, now) - std::exchange(idle_time_, {}));
  return busy_time_;
}

bool Worker::TryBeginMigration() {
  if (slice_start_time_ < next_migration_time_) return false;
  next_migration_time_ = slice_start_time_ + kMigrationInterval;
  return true;
}

// The analysis cannot tell which mutex `lock` holds.
void Worker::NotifyWorker(std::unique_lock<std::mutex>& lock) ABSL_NO_THREAD_SAFETY_ANALYSIS {
  const bool is_blocked = std::exchange(inbox_.is_worker_blocked, false);
  lock.unlock();
  if (is_blocked) poller_.InterruptPoll();
}

TimePoint Worker::PrepareToPoll() {
  const TimePoint run_time = run_queue_.GetNextRunTime(slice_start_time_);
  if (run_time == TimePoint::min() || !yielded_fibers_.empty()) return TimePoint::min();
  const std::lock_guard lock(inbox_.mutex);
  if (!inbox_.resumed_fibers.empty() || !inbox_.tasks.empty()) return TimePoint::min();
  inbox_.is_worker_blocked = true;
  return timers_.empty() ? run_time : std::min(run_time, timers_.begin()->timer_time_);
}

void Worker::PollEvents(TimePoint deadline) {
  poller_.PollEvents(deadline, polled_fibers_);
  std::unique_lock lock(inbox_.mutex);
  inbox_.is_worker_blocked = false;
  polled_fibers_.insert(polled_fibers_.end(), inbox_.resumed_fibers.begin(),
                        inbox_.resumed_fibers.end());
  inbox_.resumed_fibers.clear();
  auto tasks = std::exchange(inbox_.tasks, {});
  lock.unlock();
  for (const WorkerFiber* fiber : polled_fibers_) PrefetchMemory(fiber, sizeof(*fiber));
  for (WorkerFiber* fiber : polled_fibers_) {
    if (fiber->MarkResumed()) ScheduleFiber(*fiber);
  }
  polled_fibers_.clear();
  for (auto& [task, tag] : tasks) SpawnFiber(std::exchange(task.function, nullptr), tag);
  for (WorkerFiber* fiber : yielded_fibers_) ScheduleFiber(*fiber);
  yielded_fibers_.clear();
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

void Worker::RunReadyFibers() {
  const TimePoint poll_time = slice_start_time_;
  while (!stopped_ && slice_start_time_ - poll_time <
                          (yielded_fibers_.empty() ? kMaxPollInterval : kMinPollInterval)) {
    const TimePoint start_time = slice_start_time_;
    auto* const fiber = static_cast<WorkerFiber*>(run_queue_.PopEntry(start_time));
    if (fiber == nullptr) return;
    // With thousands of connections a stack is cold, so it is loaded while another fiber runs.
    if (const auto* next = static_cast<const WorkerFiber*>(run_queue_.PredictNextEntry()))
      next->context_.PrefetchStack();
    SwitchToFiber(*fiber);
    size_t index = 0;
    while (index < prioritized_fibers_.size() && !stopped_)
      SwitchToFiber(*prioritized_fibers_[index++]);
    prioritized_fibers_.clear();
    run_queue_.ChargeTimeSlice(slice_start_time_ - start_time);
  }
}

void Worker::SwitchToFiber(WorkerFiber& fiber) {
  current_fiber_ = &fiber;
  current_work_tag = fiber.tag;
  const Duration initial_cpu_time = slice_start_cpu_time_;
  if (fiber.context_.SwitchIn()) free_fibers_.push_back(&fiber);
  fiber.tag = std::exchange(current_work_tag, {});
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
