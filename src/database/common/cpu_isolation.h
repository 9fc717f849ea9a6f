#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "database/api/options.h"
#include "runtime/sync.h"

namespace wakedb {

// Accounts for the CPU time of one database's long programs, and runs all its programs on the
// low-priority workers while it is over its share (journal/tenant-isolation.md). Thread-safe.
class CpuIsolation {
 public:
  enum class ProgramKind : uint8_t {
    kStatelessRead,
    kUnbound,  // It starts on a pooled connection.
    kBound,    // Its connection has session state, so it cannot be restarted.
  };

  // Must discard its connection if it fails.
  using ProgramFunction = absl::FunctionRef<Status(ExecutionContext&)>;

  explicit CpuIsolation(const DatabaseOptions& options)
      : options_(options), read_permits_(options.max_isolated_reads) {}

  // Calls `function`, possibly on another worker. If the database becomes isolated before the call
  // has committed or streamed anything, the call fails and is repeated. The result sink always runs
  // on the caller's worker. A stop request ends the program after its current time slice.
  Status RunProgram(ProgramKind kind, ExecutionContext& context, const std::stop_token& stop_token,
                    ProgramFunction function);

  bool IsIsolated() const {
    const TimePoint end_time = isolation_end_time_;
    return end_time != TimePoint::min() && GetTime() < end_time;
  }
  // Returns a worker on which the database's programs run now, unless the caller's is one.
  std::optional<size_t> SelectOtherWorker() const;

 private:
  class MeteredHost;

  Status RunIsolated(ProgramKind kind, ExecutionContext& context, const std::stop_token& stop_token,
                     ProgramFunction function);
  Status AcquireReadPermit(const std::stop_token& stop_token);
  void ChargeCpuTime(Duration cpu_time);
  // Gives the programs that cannot leave the shared workers one time slice at a time.
  void WaitForTimeSlice();

  const DatabaseOptions& options_;
  // Written under `mutex_`.
  std::atomic<TimePoint> isolation_end_time_ = TimePoint::min();
  std::mutex mutex_;
  TimePoint next_slice_time_ = TimePoint::min();
  Semaphore read_permits_;
};

}  // namespace wakedb
