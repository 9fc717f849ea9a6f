#pragma once

// Lets optional or movable work follow the load of the workers (journal/wake-scheduling.md).

#include <atomic>
#include <span>

#include "base/time.h"

namespace wakedb {

// A moving average of the share of its time that one worker spends on fibers. Only
// GetUtilization() is thread-safe.
class WorkerLoad {
 public:
  void AddBusyTime(Duration duration) { busy_time_ += duration; }
  // Call it before each time slice. It also makes this the load that GetCpuHeadroom() reports.
  void UpdateUtilization(TimePoint now);
  // From 0 to 1, as of the last update.
  double GetUtilization() const { return utilization_.load(std::memory_order_relaxed); }

 private:
  TimePoint sample_time_;
  // Since `sample_time_`.
  Duration busy_time_{};
  alignas(64) std::atomic<double> utilization_ = 0;
};

// By worker index. A runtime whose shared workers have their own CPUs sets it on each of them.
inline thread_local constinit std::span<const WorkerLoad* const> shared_worker_loads;

// The share of its optional work that the caller's worker can afford: 1 up to a utilization of 65%,
// and falling linearly to 0 at 100%.
double GetCpuHeadroom();

// Returns the caller's worker, unless that lacks headroom and its current partner is less busy.
// Partners change every few milliseconds, so one batch of work goes to one worker.
size_t SelectLessLoadedWorker();

}  // namespace wakedb
