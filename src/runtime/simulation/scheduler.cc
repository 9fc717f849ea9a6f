#include "runtime/simulation/scheduler.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <cmath>

namespace wakedb::simulation {

// A long double represents every int64_t, but converting it is slow.
TimePoint ProcessState::ToLocalTime(Duration simulated_time) const {
  if (clock_rate == 1) return clock_origin + (simulated_time - clock_origin_simulated_time);
  const long double elapsed = (simulated_time - clock_origin_simulated_time).count();
  return clock_origin + Duration(static_cast<int64_t>(elapsed * clock_rate));
}

Duration ProcessState::ToSimulatedTime(TimePoint local_time) const {
  constexpr long double kMaxElapsed = int64_t{1} << 62;
  const long double elapsed = (std::max(local_time, clock_origin) - clock_origin).count();
  return clock_origin_simulated_time +
         Duration(static_cast<int64_t>(std::min(elapsed / clock_rate, kMaxElapsed)));
}

void SimulatedFiber::Suspend(TimePoint deadline) {
  WAKEDB_CHECK(scheduler_.current_fiber_ == this);
  auto& wake_times = scheduler_.fibers_by_wake_time_;
  suspended_ = true;
  if (std::exchange(resume_pending_, false)) {
    Resume();
  } else if (deadline != kNoDeadline) {
    // Time advances even for a past deadline, so that a polling loop cannot stop the clock.
    wake_time_ = std::max(process_->ToSimulatedTime(deadline), scheduler_.now_ + 1ns);
    wake_times.insert(*this);
  }
  context_.SwitchOut();
}

void SimulatedFiber::Resume() {
  if (!std::exchange(suspended_, false)) {
    resume_pending_ = true;
    return;
  }
  auto& wake_times = scheduler_.fibers_by_wake_time_;
  if (is_linked()) wake_times.erase(wake_times.iterator_to(*this));
  scheduler_.ready_fibers_.push_back(this);
}

void Scheduler::RunUntilStopped() {
  while (!stopped_) ready_fibers_.empty() ? AdvanceTime() : DispatchRandomFiber();
}

SimulatedFiber& Scheduler::CreateFiber(ProcessState& process, Task task, WorkTag tag) {
  if (free_fibers_.empty()) free_fibers_.push_back(&fibers_.emplace_back(*this));
  SimulatedFiber& fiber = *free_fibers_.back();
  free_fibers_.pop_back();
  fiber.process_ = &process;
  fiber.id_ = ++spawn_count_;
  fiber.resume_pending_ = false;
  fiber.tag = tag;
  fiber.admission = RunQueue::Admission::kUndecided;
  fiber.context_.AssignTask(std::move(task));
  return fiber;
}

void Scheduler::SpawnFiberAfterAdmission(const AdmissionRequest& request, Task task) {
  ProcessState& process = *current_fiber_->process_;
  process.run_queue.PushRequest(CreateFiber(process, std::move(task), request.tag),
                                process.ToLocalTime(now_), request.deadline,
                                request.first_arrival_time);
}

bool Scheduler::WaitForAdmission(TimePoint deadline) {
  using enum RunQueue::Admission;
  SimulatedFiber& fiber = *current_fiber_;
  ProcessState& process = *fiber.process_;
  if (fiber.admission == kUndecided &&
      process.run_queue.QueueRunningFiber(fiber, process.ToLocalTime(now_), deadline)) {
    fiber.context_.SwitchOut();
  }
  return std::exchange(fiber.admission, kUndecided) == kGranted;
}

void Scheduler::SetPaused(ProcessState& process, bool paused) {
  process.paused = paused;
  if (paused) return;
  std::ranges::copy(std::exchange(process.paused_fibers, {}), std::back_inserter(ready_fibers_));
  ScheduleDispatch(process, now_);
}

void Scheduler::SetClockRate(ProcessState& process, double rate) {
  WAKEDB_CHECK(rate > 0);
  process.clock_origin = process.ToLocalTime(now_);
  process.clock_origin_simulated_time = now_;
  process.clock_rate = rate;
  // After this spurious wake-up each fiber converts its deadline at the new rate.
  for (SimulatedFiber& fiber : fibers_) {
    if (fiber.process_ == &process && fiber.is_linked()) fiber.Resume();
  }
}

void Scheduler::DispatchRandomFiber() {
  std::swap(ready_fibers_[random_() % ready_fibers_.size()], ready_fibers_.back());
  SimulatedFiber& fiber = *ready_fibers_.back();
  ready_fibers_.pop_back();
  if (fiber.process_->killed) return;
  if (fiber.process_->paused) return fiber.process_->paused_fibers.push_back(&fiber);
  fiber.process_->run_queue.PushReady(fiber);
  RunQueuedFibers(*fiber.process_);
}

void Scheduler::RunQueuedFibers(ProcessState& process) {
  while (!stopped_ && !process.killed && !process.paused) {
    if (now_ < process.busy_end_time) return ScheduleDispatch(process, process.busy_end_time);
    const TimePoint now = process.ToLocalTime(now_);
    auto* const fiber = static_cast<SimulatedFiber*>(process.run_queue.PopEntry(now));
    if (fiber == nullptr) {
      const TimePoint run_time = process.run_queue.GetNextRunTime(now);
      if (run_time != kNoDeadline) ScheduleDispatch(process, process.ToSimulatedTime(run_time));
      return;
    }
    const bool has_cost = fiber->tag.work_class != WorkClass::kNode &&
                          fiber->admission != RunQueue::Admission::kRefused;
    const Duration cost = has_cost ? process.time_slice_cost : Duration::zero();
    RunFiber(*fiber);
    process.run_queue.ChargeTimeSlice(cost);
    process.busy_end_time = now_ + cost;
  }
}

void Scheduler::ScheduleDispatch(ProcessState& process, Duration time) {
  time = std::max(time, now_ + 1ns);
  if (time >= process.dispatch_time) return;
  process.dispatch_time = time;
  events_.emplace(time, [this, &process, time] {
    if (process.dispatch_time != time) return;
    process.dispatch_time = Duration::max();
    RunQueuedFibers(process);
  });
}

void Scheduler::RunFiber(SimulatedFiber& fiber) {
  boost::hash_combine(trace_hash_, fiber.id_);
  boost::hash_combine(trace_hash_, now_.count());
  current_fiber_ = &fiber;
  current_runtime = fiber.process_->runtime;
  current_work_tag = fiber.tag;
  if (fiber.context_.SwitchIn()) free_fibers_.push_back(&fiber);
  fiber.tag = std::exchange(current_work_tag, {});
  current_runtime = nullptr;
  current_fiber_ = nullptr;
}

void Scheduler::AdvanceTime() {
  const auto get_wake_time = [&] {
    return fibers_by_wake_time_.empty() ? Duration::max()
                                        : fibers_by_wake_time_.begin()->wake_time_;
  };
  const auto get_event_time = [&] {
    return events_.empty() ? Duration::max() : events_.begin()->first;
  };
  if (events_.empty() && fibers_by_wake_time_.empty()) AbortOnDeadlock();
  now_ = std::min(get_wake_time(), get_event_time());
  while (get_event_time() == now_) events_.extract(events_.begin()).mapped()();
  while (get_wake_time() == now_) fibers_by_wake_time_.begin()->Resume();
}

void Scheduler::AbortOnDeadlock() const {
  std::map<std::string, int> fiber_counts;
  for (const SimulatedFiber& fiber : fibers_) {
    if (fiber.suspended_ && !fiber.process_->killed) ++fiber_counts[fiber.process_->host];
  }
  fmt::print(stderr,
             "simulation deadlock at {:.6f} s: the main task has not returned, and no fiber is "
             "ready or has a deadline; suspended fibers by host: {}\n",
             ToSeconds(now_), fiber_counts);
  std::abort();
}

}  // namespace wakedb::simulation
