#pragma once

// Lets optional or movable work follow the load of its worker (journal/wake-limits.md).

#include "base/time.h"

namespace wakedb {

// A moving average of the share of its time that one worker spends on fibers. Not thread-safe.
class WorkerLoad {
 public:
  void AddBusyTime(Duration duration) { busy_time_ += duration; }
  // Call it before each time slice. It also makes this the load that GetCpuHeadroom() reports.
  // With `has_backlog` the worker counts as fully used: paced admission leaves it some idle time,
  // but optional work would still postpone the requests that wait.
  void UpdateUtilization(TimePoint now, bool has_backlog);

 private:
  TimePoint sample_time_;
  // Since `sample_time_`.
  Duration busy_time_{};
  double utilization_ = 0;
};

// The share of its optional work that the caller's worker can afford: 1 up to a utilization of 65%,
// and 0 at 100% or during a backlog of wakes. In between it falls with the square of the idle time,
// because the delay that further work adds to a queue rises with its inverse.
double GetCpuHeadroom();

// The worker for one of several parallel tasks: the caller's, or a random shared one if the
// caller's lacks headroom. A worker divides its time evenly between databases, so tasks on one busy
// worker get one share of its time, and spread tasks get a share of each worker's.
size_t SelectParallelTaskWorker();

}  // namespace wakedb
