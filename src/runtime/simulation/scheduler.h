#pragma once

// Internal to runtime/simulation.

#include <boost/intrusive/set.hpp>
#include <deque>
#include <map>
#include <random>
#include <vector>

#include "runtime/fiber_context.h"
#include "runtime/run_queue.h"

namespace wakedb::simulation {

class Scheduler;
class SimulatedFiber;

// What the scheduler knows of a process. Simulated time is a Duration since the simulation began.
struct ProcessState {
  TimePoint ToLocalTime(Duration simulated_time) const;
  Duration ToSimulatedTime(TimePoint local_time) const;

  Runtime* runtime = nullptr;
  std::string host;
  bool killed = false;
  bool paused = false;
  // Ready to run when the pause ends.
  std::vector<SimulatedFiber*> paused_fibers;
  RunQueue run_queue;
  // As in SimulatedProcess::SetTimeSliceCost().
  Duration time_slice_cost{};
  // Until then its last time slice occupies the process.
  Duration busy_end_time{};
  // When an event next continues with `run_queue`.
  Duration dispatch_time = Duration::max();
  // The clock showed `clock_origin` at `clock_origin_simulated_time`.
  TimePoint clock_origin;
  Duration clock_origin_simulated_time{};
  double clock_rate = 1;
};

class SimulatedFiber final : public Fiber,
                             public RunQueue::Entry,
                             public boost::intrusive::set_base_hook<> {
 public:
  explicit SimulatedFiber(Scheduler& scheduler) : scheduler_(scheduler) {}

  void Suspend(TimePoint deadline) override;
  void Resume() override;
  using boost::intrusive::set_base_hook<>::is_linked;

  bool operator<(const SimulatedFiber& other) const { return wake_time_ < other.wake_time_; }

 private:
  friend class Scheduler;

  Scheduler& scheduler_;
  ProcessState* process_ = nullptr;
  FiberContext context_;
  uint64_t id_ = 0;
  Duration wake_time_{};
  bool suspended_ = false;
  bool resume_pending_ = false;
};

// Runs ready fibers in a seeded order, and advances simulated time when none is ready. The stacks
// of a killed process stay mapped, because objects shared by a test may still link to them.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}

  void RunUntilStopped();
  void Stop() { stopped_ = true; }

  void SpawnFiber(ProcessState& process, Task task, WorkTag tag = {}) {
    ready_fibers_.push_back(&CreateFiber(process, std::move(task), tag));
  }
  // These two are as in Runtime, for the process of the current fiber.
  void SpawnFiberAfterAdmission(const AdmissionRequest& request, Task task);
  bool WaitForAdmission(TimePoint deadline);
  // Runs `event` outside any fiber after `delay`.
  void ScheduleEvent(Duration delay, Task event) {
    events_.emplace(now_ + delay, std::move(event));
  }
  void SetPaused(ProcessState& process, bool paused);
  void SetClockRate(ProcessState& process, double rate);

  Duration GetSimulatedTime() const { return now_; }
  Fiber& GetCurrentFiber() { return *current_fiber_; }
  uint64_t GetTraceHash() const { return trace_hash_; }
  size_t GetFiberCount() const { return fibers_.size() - free_fibers_.size(); }
  uint64_t GenerateRandom() { return random_(); }
  Duration GenerateDelay(Duration min_delay, Duration max_delay) {
    return min_delay + Duration(random_() % (max_delay - min_delay).count());
  }

 private:
  SimulatedFiber& CreateFiber(ProcessState& process, Task task, WorkTag tag);
  // Passes it through the run queue of its process, where it waits only if time slices have a cost.
  void DispatchRandomFiber();
  void RunQueuedFibers(ProcessState& process);
  void ScheduleDispatch(ProcessState& process, Duration time);
  void RunFiber(SimulatedFiber& fiber);
  void AdvanceTime();
  [[noreturn]] void AbortOnDeadlock() const;

  std::mt19937_64 random_;
  Duration now_{};
  std::deque<SimulatedFiber> fibers_;
  std::vector<SimulatedFiber*> free_fibers_;
  std::vector<SimulatedFiber*> ready_fibers_;
  boost::intrusive::multiset<SimulatedFiber> fibers_by_wake_time_;
  std::multimap<Duration, Task> events_;
  SimulatedFiber* current_fiber_ = nullptr;
  uint64_t spawn_count_ = 0;
  uint64_t trace_hash_ = 0;
  bool stopped_ = false;

  friend class SimulatedFiber;
};

}  // namespace wakedb::simulation
