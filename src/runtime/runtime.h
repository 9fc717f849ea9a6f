#pragma once

// The clock, scheduler, randomness, network and disk of one process. Product code reaches the
// operating system only through this interface, so a whole cluster also runs in the deterministic
// simulation (runtime/simulation/).
//
// All product code runs on fibers. A fiber stays on the worker thread where it started and runs
// until it suspends. A std::mutex is never held across a suspension.
//
// Shutdown is crash-only: when a runtime stops, its fibers are abandoned without unwinding. An
// object that lives as long as the process therefore does not stop its background fibers. A fiber
// that uses a shorter-lived object holds a shared_ptr to it or is joined by a TaskGroup.

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>

#include "base/identifiers.h"
#include "base/time.h"
#include "runtime/memory_budget.h"
#include "runtime/work_tag.h"

namespace wakedb {

class Disk;
class Network;

using Task = std::move_only_function<void()>;

// The primitive below runtime/sync.h. Other code uses the classes there.
class Fiber {
 public:
  // Suspends this fiber, which must be the caller, until Resume() or `deadline`. It can return
  // spuriously. A Resume() that arrives before the suspension is not lost.
  virtual void Suspend(TimePoint deadline) = 0;
  // Callable from any worker while the fiber has not finished. Never suspends the caller.
  virtual void Resume() = 0;

 protected:
  ~Fiber() = default;
};

class Runtime {
 public:
  static constexpr Duration kMinPauseDuration = 1s;

  virtual ~Runtime() = default;

  virtual TimePoint GetTime() = 0;
  virtual WallTime GetWallTime() = 0;
  // A time that is not before the last forward step of the wall clock against GetTime(). Such a
  // step is the only sign of a pause that a hypervisor has hidden from GetTime().
  virtual TimePoint DetectLastClockStep() { return TimePoint::min(); }
  // When the process last resumed after it had not run for at least kMinPauseDuration.
  virtual TimePoint DetectLastPauseEnd() = 0;
  // The total time for which the caller's worker has run or waited for a CPU. It takes system
  // calls.
  virtual Duration ReadWorkerBusyTime() = 0;
  // Cryptographically secure in production, seeded in the simulation.
  virtual uint64_t GenerateRandom() = 0;

  // The workers are, in index order: the shared ones, which accept connections; those with a low
  // scheduling priority; and at most one system worker. Each group has its own RunBlocking() pool.
  virtual size_t GetWorkerCount() = 0;
  virtual size_t GetSharedWorkerCount() = 0;
  virtual size_t GetLowPriorityWorkerCount() { return 0; }
  // The worker for heartbeats, leases and the log writer, which runs no tenant's code. If the
  // runtime has none, worker 0 stands in for it.
  virtual size_t GetSystemWorkerIndex() { return 0; }
  virtual size_t GetWorkerIndex() = 0;
  virtual Fiber& GetCurrentFiber() = 0;
  // A clock that advances while the current fiber uses a CPU. It stands still in the simulation.
  virtual Duration GetFiberCpuTime() = 0;
  // Queues `task` on a new fiber. Never suspends the caller or runs `task` inline.
  virtual void SpawnFiber(size_t worker_index, Task task, WorkTag tag = {}) = 0;
  // Lets the worker poll the network and run its other fibers.
  virtual void YieldFiber() = 0;
  // Calls `function`, which must not suspend. The fibers of this worker that it spawns or resumes
  // may run as soon as the caller suspends, before other ready fibers.
  virtual void PrioritizeFibers(absl::FunctionRef<void()> function) { function(); }
  // Call it before starting a request. A busy worker queues the caller under its WorkTag. Returns
  // false if RunQueue refuses it, which happens at `deadline` at the latest.
  virtual bool WaitForAdmission(TimePoint deadline) = 0;
  // Queues `task` on a new fiber of the caller's worker, which waits for admission before it starts
  // and so holds no stack meanwhile. Its first WaitForAdmission() returns the outcome at once.
  virtual void SpawnFiberAfterAdmission(const AdmissionRequest& request, Task task) = 0;
  // Whether wakes wait for the caller's worker, so that optional work would delay them.
  virtual bool HasWakeBacklog() = 0;
  // While the caller's worker has a backlog, returns the index of an idle shared worker that should
  // take one of its connections, at a limited rate (journal/worker-balance.md).
  virtual std::optional<size_t> SelectMigrationTarget() { return std::nullopt; }
  // Runs blocking or CPU-heavy `task` on a thread pool and suspends the caller until it returns.
  // `task` must not use the runtime.
  virtual void RunBlocking(Task task) = 0;

  virtual Network& GetNetwork() = 0;
  virtual Disk& GetDisk() = 0;

  virtual size_t ReadResidentBytes() = 0;
  // Makes each worker return its unused memory to the operating system. Never suspends.
  virtual void ReleaseFreeMemory() = 0;
  MemoryBudget& GetMemoryBudget() { return memory_budget_; }
  const std::shared_ptr<ResourceLedger>& GetLedger() const { return ledger_; }

 private:
  MemoryBudget memory_budget_;
  const std::shared_ptr<ResourceLedger> ledger_ = std::make_shared<ResourceLedger>();
};

// Set by a runtime before it switches to one of its fibers.
inline thread_local constinit Runtime* current_runtime = nullptr;

inline Runtime& GetRuntime() { return *current_runtime; }
inline TimePoint GetTime() { return GetRuntime().GetTime(); }
inline WallTime GetWallTime() { return GetRuntime().GetWallTime(); }
inline uint64_t GenerateRandom() { return GetRuntime().GenerateRandom(); }
inline UniqueId GenerateUniqueId() { return {GenerateRandom(), GenerateRandom()}; }
inline void YieldFiber() { GetRuntime().YieldFiber(); }
inline void RunBlocking(Task task) { GetRuntime().RunBlocking(std::move(task)); }

// Starts a detached fiber on the caller's worker. By default it is part of the caller's work.
inline void SpawnFiber(Task task, WorkTag tag = current_work_tag) {
  GetRuntime().SpawnFiber(GetRuntime().GetWorkerIndex(), std::move(task), tag);
}

// Starts a detached fiber on a random shared worker, to spread background work.
inline void SpawnFiberOnAnyWorker(Task task, WorkTag tag = {}) {
  const size_t worker_index = GenerateRandom() % GetRuntime().GetSharedWorkerCount();
  GetRuntime().SpawnFiber(worker_index, std::move(task), tag);
}

// Starts a detached fiber where no tenant can delay it. It must never run for long.
inline void SpawnSystemFiber(Task task) {
  GetRuntime().SpawnFiber(GetRuntime().GetSystemWorkerIndex(), std::move(task));
}

// Returns the index of a random low-priority worker, or the caller's if there is none.
inline size_t SelectLowPriorityWorker() {
  const size_t count = GetRuntime().GetLowPriorityWorkerCount();
  return count == 0 ? GetRuntime().GetWorkerIndex()
                    : GetRuntime().GetSharedWorkerCount() + GenerateRandom() % count;
}

inline void SleepUntil(TimePoint deadline) {
  while (GetTime() < deadline) GetRuntime().GetCurrentFiber().Suspend(deadline);
}

inline void SleepFor(Duration duration) { SleepUntil(GetTime() + duration); }

// Returns a uniformly random duration between 0.5 and 1.5 times `duration`.
inline Duration AddJitter(Duration duration) {
  return duration / 2 + Duration(GenerateRandom() % (duration.count() + 1));
}

}  // namespace wakedb
