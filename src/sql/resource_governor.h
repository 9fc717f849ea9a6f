#pragma once

#include <optional>
#include <utility>

#include "runtime/memory_budget.h"
#include "runtime/runtime.h"
#include "sql/connection.h"
#include "sql/program_meter.h"
#include "sql/sqlite_api.h"

namespace wakedb {

class SqlAuthorizer;

// False in the simulation, where a timer tick must have no effect so that a seed replays.
inline bool CanPreemptFibers() { return GetRuntime().GetFiberCpuTime() != Duration::zero(); }

// Enforces one connection's limits on memory, temporary storage and time, and keeps the errors that
// SQLite's result codes cannot carry.
class ResourceGovernor {
 public:
  ResourceGovernor(const SqlOptions& options, const SqlAuthorizer& authorizer)
      : options_(options), authorizer_(authorizer) {}

  const SqlOptions& GetOptions() const { return options_; }
  ProgramMeter& GetMeter() { return meter_; }

  // Charges the connection to the database of the current fiber, or fails with kOverloaded.
  Status AdmitConnection();

  // Between these calls, the program's memory is reserved in the budget of the process. A refusal
  // is a fatal error.
  void StartProgram(ExecutionContext& context);
  void FinishProgram(bool is_in_transaction);
  bool IsRunningProgram() const { return context_ != nullptr; }
  InputSource* GetInputs() const { return context_ != nullptr ? context_->inputs : nullptr; }
  // Covers the heap, the buffers and the results. Returns false after a refusal.
  bool ReserveMemory(size_t added_result_bytes = 0);
  // Fails with kOverloaded if the node has no memory for another query, because the exempt bytes of
  // hundreds of admitted programs add up. A session with a transaction or temporary objects is
  // refused later, and never if `is_small_program`. Other programs of a large holder are refused
  // earlier.
  Status CheckResidentMemory(bool is_small_program) const;
  // Counts bytes written to the write set, which buffers them.
  void RecordBufferedBytes(size_t size_bytes);

  // These return false if the growth would exceed a limit.
  bool AdmitHeapSize(size_t size_bytes);
  // `buffer_delta_bytes` is the part that can stay in memory.
  bool ChargeTemporaryStorage(int64_t delta_bytes, int64_t buffer_delta_bytes);
  void SetDatabaseSize(uint64_t size_bytes) { database_bytes_ = size_bytes; }

  // Starts the time slice after which the fiber yields, and returns the current time.
  TimePoint StartTimeSlice();
  // Yields if a program's time slice has ended. Call it after at most about 10 us of work.
  void YieldIfDue();
  // Whether the program has finished a time slice.
  bool HasYielded() const { return has_yielded_; }

  // Sets the deadline of the program's ReadContext.
  void StartTimeout(Duration timeout);
  // Returns false if that deadline has passed, so that SQLite must interrupt the statement.
  bool CheckDeadline();
  // Records a fatal error if SQLite does not react to the deadline. `is_stalled` means that it is
  // in one long operation.
  void EnforceDeadline(bool is_stalled);
  // Follows each read of a page, also one that has failed.
  void RecordPageWait(Duration wait_time) { max_page_wait_ = std::max(max_page_wait_, wait_time); }
  // Like RecordFatalError(), for a read of a page. A timeout stays retryable only if the store, and
  // not the statement's size, has caused it.
  int RecordReadError(Error error);

  bool HasLimitError() const { return limit_error_.has_value(); }
  // Returns and clears the description of the limit that was last exceeded.
  std::optional<SqlError> TakeLimitError() { return std::exchange(limit_error_, std::nullopt); }

  // Keeps the first error that makes the connection unusable. Returns SQLITE_IOERR.
  int RecordFatalError(Error error);
  const Status& GetFatalStatus() const { return fatal_status_; }

 private:
  size_t GetHeldBytes() const;
  // What the program has allocated, without its results.
  size_t GetAddedBytes() const;
  // Keeps a long program's memory from counting both as reserved and as resident.
  void MarkEarlierBytesResident();

  const SqlOptions options_;
  const SqlAuthorizer& authorizer_;
  size_t heap_bytes_ = 0;
  // Null outside a program.
  ExecutionContext* context_ = nullptr;
  ProgramMeter meter_;
  ResourceCharge connection_charge_{Resource::kSqlConnections};
  // What the connection holds between programs.
  ResourceCharge memory_charge_{Resource::kMemory};
  MemoryReservation reservation_;
  size_t initial_heap_bytes_ = 0;
  size_t initial_charged_bytes_ = 0;
  size_t buffered_bytes_ = 0;
  // The size of the program at its last check of the resident set.
  size_t checked_bytes_ = 0;
  // Of GetAddedBytes(). The second replaces the first at `resident_time_`.
  size_t resident_bytes_ = 0;
  size_t pending_resident_bytes_ = 0;
  TimePoint resident_time_;
  // What earlier programs of the open transaction have buffered.
  size_t uncommitted_bytes_ = 0;
  uint64_t temporary_bytes_ = 0;
  uint64_t database_bytes_ = 0;
  size_t scratch_buffer_bytes_ = 0;
  Duration timeout_{};
  // As StartTimeout() has set it. The host can lower the deadline for a wait.
  TimePoint initial_deadline_;
  // Since StartTimeout().
  Duration max_page_wait_{};
  TimePoint slice_start_;
  TimePoint last_check_time_;
  // Consecutive calls of YieldIfDue() that read the same time.
  uint32_t same_time_count_ = 0;
  bool has_yielded_ = false;
  // As of the end of the previous program.
  bool is_in_transaction_ = false;
  std::optional<SqlError> limit_error_;
  Status fatal_status_;
};

}  // namespace wakedb
