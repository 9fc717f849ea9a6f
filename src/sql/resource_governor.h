#pragma once

#include <boost/intrusive/list.hpp>
#include <optional>
#include <utility>

#include "base/prefetch.h"
#include "runtime/memory_budget.h"
#include "sql/connection.h"
#include "sql/execution_guard.h"
#include "sql/sqlite_api.h"
#include "sql/sqlite_page_cache.h"
#include "sql/vfs_file.h"

namespace wakedb {

// Enforces one connection's limits on memory, stack, temporary storage and time, and keeps the
// errors that SQLite's result codes cannot carry. It tracks the connection's heap blocks and files,
// to release them even if SQLite cannot be called again.
//
// SQLite's allocator and xOpen have no connection argument, so they use the thread's current
// governor. Every SQLite call on the connection needs an Activation, and every suspension inside
// one goes through RunSuspending(). No governor is therefore current when fibers switch.
class ResourceGovernor {
 public:
  class Activation {
   public:
    explicit Activation(ResourceGovernor& governor)
        : previous_(std::exchange(current_, &governor)) {}
    Activation(const Activation&) = delete;
    ~Activation() { current_ = previous_; }

   private:
    ResourceGovernor* previous_;
  };

  // Precedes each heap block of SQLite, in the same allocation from malloc().
  struct BlockHeader : boost::intrusive::list_base_hook<
                           boost::intrusive::link_mode<boost::intrusive::normal_link>> {
    int32_t size_bytes = 0;
    // The governor's allocation count before this block.
    uint32_t sequence_number = 0;
  };

  explicit ResourceGovernor(const SqlOptions& options) : options_(options) {}
  ~ResourceGovernor();

  static ResourceGovernor* GetCurrent() { return current_; }

  template <typename Function>
  static auto RunSuspending(Function function) {
    current_->execution_guard_.AbandonIfOverLimit();
    struct Restorer {
      ~Restorer() { current_ = governor; }
      ResourceGovernor* governor;
    } const restorer{std::exchange(current_, nullptr)};
    return function();
  }

  const SqlOptions& GetOptions() const { return options_; }
  ExecutionGuard& GetExecutionGuard() { return execution_guard_; }
  PageCacheControl& GetPageCacheControl() { return page_cache_control_; }

  // Starts loading the memory that the next allocation and transaction use into the CPU's caches.
  void PrefetchState() const;

  // Between these calls, the program's memory is reserved in the budget of the process. A refusal
  // is a fatal error.
  void StartProgram(ExecutionContext& context);
  void FinishProgram();
  // Covers the heap, the results and `pending_bytes` more. Returns false after a refusal.
  bool ReserveMemory(int64_t pending_bytes = 0);
  // Counts bytes written to the write set or a scratch file, which buffer them.
  void RecordBufferedBytes(size_t size_bytes);

  void AddBlock(BlockHeader& header);
  void RemoveBlock(BlockHeader& header);
  // It wraps around.
  uint32_t GetAllocationCount() const { return allocation_count_; }
  // Lists the first blocks, other than short strings, that remain of those allocated since
  // GetAllocationCount() returned `initial_count`.
  PrefetchList ListBlocksSince(uint32_t initial_count) const;
  VfsFile* AddFile(std::unique_ptr<VfsFile> file);
  void DestroyFile(VfsFile* file);

  // These return false, and charge nothing, if a positive `delta_bytes` would exceed a limit.
  bool MayAllocate(int64_t delta_bytes);
  bool ChargeTemporaryStorage(int64_t delta_bytes);
  size_t GetMemoryBytes() const { return memory_bytes_; }
  void SetDatabaseSize(uint64_t size_bytes) { database_bytes_ = size_bytes; }

  // Starts the time slice after which the fiber yields, and returns the current time.
  TimePoint StartTimeSlice();
  // Yields if the time slice has ended. Call it after at most about 10 us of work.
  void YieldIfDue();
  // Returns false if `deadline`, which is `timeout` after the statement's start, has passed.
  bool CheckDeadline(TimePoint deadline, Duration timeout);

  // Returns and clears the description of the limit that was last exceeded.
  std::optional<SqlError> TakeLimitError() { return std::exchange(limit_error_, std::nullopt); }

  // Keeps the first error that makes the connection unusable. Returns SQLITE_IOERR.
  int RecordFatalError(Error error);
  const Status& GetFatalStatus() const { return fatal_status_; }

 private:
  static inline thread_local constinit ResourceGovernor* current_ = nullptr;

  const SqlOptions options_;
  ExecutionGuard execution_guard_;
  PageCacheControl page_cache_control_;
  boost::intrusive::list<BlockHeader> blocks_;
  std::vector<std::unique_ptr<VfsFile>> files_;
  int64_t memory_bytes_ = 0;
  uint32_t allocation_count_ = 0;
  // Null outside a program.
  ExecutionContext* context_ = nullptr;
  MemoryReservation reservation_;
  int64_t initial_memory_bytes_ = 0;
  size_t buffered_bytes_ = 0;
  uint64_t temporary_bytes_ = 0;
  uint64_t database_bytes_ = 0;
  // Empty until the first program runs, so that opening a connection never suspends.
  std::optional<TimePoint> slice_start_;
  TimePoint last_check_time_;
  // Consecutive calls of YieldIfDue() that read the same time.
  uint32_t same_time_count_ = 0;
  std::optional<SqlError> limit_error_;
  Status fatal_status_;
};

}  // namespace wakedb
