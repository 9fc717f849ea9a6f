#pragma once

// Internal to runtime/real.

#include <atomic>
#include <boost/intrusive/set.hpp>
#include <deque>
#include <mutex>
#include <vector>

#include "base/fair_queue.h"
#include "runtime/fiber_context.h"
#include "runtime/real/poller.h"

namespace wakedb {

class Worker;

inline thread_local constinit Worker* current_worker = nullptr;

TimePoint ReadBootTime();

// A worker reuses its fibers and never frees one, so a Resume() from another thread that arrives
// after the task has finished is at worst a spurious wake-up.
class WorkerFiber final : public Fiber, public boost::intrusive::set_base_hook<> {
 public:
  explicit WorkerFiber(Worker& worker) : worker_(worker) {}

  void Suspend(TimePoint deadline) override;
  void Resume() override;

  bool operator<(const WorkerFiber& other) const { return timer_time_ < other.timer_time_; }

 private:
  friend class Worker;

  // The worker does not switch to a fiber in state kRequested or kQueued.
  enum class Admission : uint8_t { kNone, kRequested, kQueued, kGranted, kRefused };

  void RequestAdmission(const AdmissionRequest& request);
  // Returns whether the fiber was suspended, so that the caller must now schedule it.
  bool MarkResumed();

  Worker& worker_;
  bool suspended_ = false;
  bool resume_pending_ = false;
  Admission admission_ = Admission::kNone;
  FairQueue<WorkerFiber*>::Position admission_position_{};
  TimePoint deadline_;
  // Its key in the worker's timer tree, which is never after `deadline_` while it is suspended. It
  // stays linked when it resumes, so a connection does not rebalance the tree for each request.
  TimePoint timer_time_;
  // Of its finished time slices.
  Duration cpu_time_{};
  FiberContext context_;
};

// One thread's event loop and fibers. Only SpawnFiber(), IsIdle() and Stop() are thread-safe.
class Worker {
 public:
  explicit Worker(size_t index) : index_(index) {}

  // Runs on the calling thread until Stop().
  void RunEventLoop(Runtime& runtime);
  void Stop();
  void SpawnFiber(Task task);
  void YieldFiber();
  void PrioritizeFibers(absl::FunctionRef<void()> function);
  bool WaitForAdmission(const AdmissionRequest& request);
  bool IsSaturated() const;
  bool IsIdle();
  // Returns true at most once per interval, and only while the worker has a backlog.
  bool TryBeginMigration();
  void SpawnFiberAfterAdmission(const AdmissionRequest& request, Task task) {
    AddReadyFiber(std::move(task)).RequestAdmission(request);
  }
  // Suspends the current fiber until `direction.is_ready`. Returns false at `deadline`.
  bool WaitUntilReady(PolledDescriptor::Direction& direction, TimePoint deadline);
  Duration GetFiberCpuTime() {
    return current_fiber_->cpu_time_ + ReadCpuTime(ReadBootTime()) - slice_start_cpu_time_;
  }

  size_t GetIndex() const { return index_; }
  WorkerFiber& GetCurrentFiber() { return *current_fiber_; }
  const Poller& GetPoller() const { return poller_; }

 private:
  friend class WorkerFiber;

  // What other threads ask of the worker.
  struct alignas(64) Inbox {
    std::mutex mutex;
    std::vector<WorkerFiber*> resumed_fibers;
    // Like any abandoned task, one that never reaches the worker must not be destroyed.
    std::vector<AbandonableTask> tasks;
    bool is_worker_blocked = false;
  };

  WorkerFiber& AddReadyFiber(Task task);
  // Advances the admission state of `fiber`. Returns false, and marks it suspended, if it must
  // wait.
  bool ResolveAdmission(WorkerFiber& fiber, TimePoint now);
  // Releases `lock`, which holds the inbox's mutex.
  void NotifyWorker(std::unique_lock<std::mutex>& lock);
  // Returns until when the next poll may block.
  TimePoint PrepareToPoll();
  // Fills `running_batch_` with the fibers that the network or another thread has resumed.
  void PollEvents(TimePoint deadline);
  void ResumeExpiredFibers();
  void RunReadyFibers();
  void RunAdmissionSlice();
  void RunBatch();
  // Needs a call of StartTimeSlice() since the last poll.
  // Also runs the fibers that it prioritizes.
  void RunFiber(WorkerFiber& fiber);
  void SwitchToFiber(WorkerFiber& fiber);
  void StartTimeSlice();
  void ScheduleTimer(WorkerFiber& fiber);
  Duration ReadCpuTime(TimePoint now);

  Inbox inbox_;
  const size_t index_;
  std::deque<WorkerFiber> fibers_;
  Poller poller_;
  boost::intrusive::multiset<WorkerFiber> timers_;
  std::vector<WorkerFiber*> free_fibers_;
  std::vector<WorkerFiber*> ready_fibers_;
  std::vector<WorkerFiber*> prioritized_fibers_;
  std::vector<WorkerFiber*> running_batch_;
  WorkerFiber* current_fiber_ = nullptr;
  FairQueue<WorkerFiber*> admission_queue_;
  // After this time the running batch admits no new work.
  TimePoint admission_end_time_ = kNoDeadline;
  // When the last admission slice ended.
  TimePoint last_admission_time_;
  // Postponed by each poll that starts with nothing to run.
  TimePoint next_migration_time_;
  // When the last poll or fiber returned.
  TimePoint slice_start_time_;
  // Readings of the thread's CPU clock.
  Duration slice_start_cpu_time_{};
  Duration cpu_sample_{};
  TimePoint cpu_sample_time_;
  // Whether a fiber has yielded since the last poll.
  bool has_yielded_ = false;
  std::atomic<bool> stopped_ = false;
};

}  // namespace wakedb
