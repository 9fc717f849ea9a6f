#pragma once

// Internal to runtime/real.

#include <atomic>
#include <boost/intrusive/set.hpp>
#include <deque>
#include <mutex>
#include <vector>

#include "runtime/fiber_context.h"
#include "runtime/real/poller.h"
#include "runtime/run_queue.h"

namespace wakedb {

class Worker;

inline thread_local constinit Worker* current_worker = nullptr;

TimePoint ReadBootTime();

// A worker reuses its fibers and never frees one, so a Resume() from another thread that arrives
// after the task has finished is at worst a spurious wake-up.
class WorkerFiber final : public Fiber,
                          public RunQueue::Entry,
                          public boost::intrusive::set_base_hook<> {
 public:
  explicit WorkerFiber(Worker& worker) : worker_(worker) {}

  void Suspend(TimePoint deadline) override;
  void Resume() override;
  using boost::intrusive::set_base_hook<>::is_linked;

  bool operator<(const WorkerFiber& other) const { return timer_time_ < other.timer_time_; }

 private:
  friend class Worker;

  // Returns whether the fiber was suspended, so that the caller must now schedule it.
  bool MarkResumed();

  Worker& worker_;
  bool suspended_ = false;
  bool resume_pending_ = false;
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
  Worker(size_t index, std::shared_ptr<SparseTenantFilter> sparse_tenants)
      : index_(index), run_queue_(std::move(sparse_tenants)) {}

  // Runs on the calling thread until Stop().
  void RunEventLoop(Runtime& runtime);
  void Stop();
  void SpawnFiber(Task task, WorkTag tag = {});
  void YieldFiber();
  void PrioritizeFibers(absl::FunctionRef<void()> function);
  bool WaitForAdmission(TimePoint deadline);
  bool IsIdle();
  // See Runtime::ReadWorkerBusyTime().
  Duration ReadBusyTime();
  // Returns true at most once per interval, and only while the worker has a backlog.
  bool TryBeginMigration();
  // Any thread may call it.
  bool HasSteadyReads(TimePoint now) const { return run_queue_.HasSteadyReads(now); }
  bool HasWakeBacklog() const { return run_queue_.HasWakeBacklog(slice_start_time_); }
  void SpawnFiberAfterAdmission(const AdmissionRequest& request, Task task) {
    run_queue_.PushRequest(CreateFiber(std::move(task), request.tag), slice_start_time_,
                           request.deadline, request.first_arrival_time);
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
    std::vector<std::pair<AbandonableTask, WorkTag>> tasks;
    bool is_worker_blocked = false;
  };

  WorkerFiber& CreateFiber(Task task, WorkTag tag);
  void ScheduleFiber(WorkerFiber& fiber);
  // Releases `lock`, which holds the inbox's mutex.
  void NotifyWorker(std::unique_lock<std::mutex>& lock);
  // Returns until when the next poll may block.
  TimePoint PrepareToPoll();
  // Schedules the fibers that have yielded, or that the network or another thread has resumed.
  void PollEvents(TimePoint deadline);
  void ResumeExpiredFibers();
  // Returns when the next poll is due.
  void RunReadyFibers();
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
  RunQueue run_queue_;
  // These bypass the run queue, and their time is charged like that of the fiber before them.
  std::vector<WorkerFiber*> prioritized_fibers_;
  bool is_prioritizing_ = false;
  std::vector<WorkerFiber*> yielded_fibers_;
  std::vector<WorkerFiber*> polled_fibers_;
  WorkerFiber* current_fiber_ = nullptr;
  // Postponed by each poll that starts with nothing to run.
  TimePoint next_migration_time_;
  // When the last poll or fiber returned.
  TimePoint slice_start_time_;
  // Readings of the thread's CPU clock.
  Duration slice_start_cpu_time_{};
  Duration cpu_sample_{};
  TimePoint cpu_sample_time_;
  // The result of the last ReadBusyTime(), its time, and the kernel's count at that time.
  Duration busy_time_{};
  TimePoint busy_sample_time_;
  Duration scheduled_time_{};
  // In polls that may block, since `busy_sample_time_`.
  Duration idle_time_{};
  std::atomic<bool> stopped_ = false;
};

}  // namespace wakedb
