#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "database/common/node_context.h"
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

  explicit CpuIsolation(const NodeContext& node)
      : options_(node.options),
        node_budget_(node.long_program_budget),
        read_permits_(options_.max_isolated_reads) {}

  // Calls `function`, possibly on another worker. If the database becomes isolated before the call
  // has committed or streamed anything, the call fails and is repeated. The result sink always runs
  // on the caller's worker. A stop request ends the program after its current time slice.
  Status RunProgram(ProgramKind kind, ExecutionContext& context, const std::stop_token& stop_token,
                    ProgramFunction function);

  bool IsIsolated() const { return budget_.IsExhausted(); }
  // Returns a worker on which the database's programs run now, unless the caller's is one.
  std::optional<size_t> SelectOtherWorker() const;

 private:
  class MeteredHost;

  Status RunIsolated(ProgramKind kind, ExecutionContext& context, const std::stop_token& stop_token,
                     ProgramFunction function);
  Status AcquireReadPermit(const std::stop_token& stop_token);
  // Gives the programs that cannot leave the shared workers one time slice at a time.
  void WaitForTimeSlice();

  const DatabaseOptions& options_;
  const TimePoint creation_time_ = GetTime();
  CpuBudget& node_budget_;
  CpuBudget budget_{/*core_count=*/0.1};
  std::mutex mutex_;
  TimePoint next_slice_time_ = TimePoint::min();
  Semaphore read_permits_;
};

}  // namespace wakedb
