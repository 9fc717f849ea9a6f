#pragma once

#include <atomic>
#include <vector>

#include "base/prefetch.h"
#include "database/common/statement_statistics.h"
#include "runtime/runtime.h"
#include "storage/usage.h"

namespace wakedb {

// The usage of an awake database is stored at least this often, which bounds what a crash loses.
inline constexpr Duration kUsageCheckpointInterval = 5min;

// Counts the programs of one primary or replica exactly. Each worker writes only its own cache
// line, without a locked instruction (journal/usage-accounting.md). Thread-safe.
class UsageMeter final : public UsageObserver {
 public:
  UsageMeter(DatabaseId database_id, StatementStatistics& statements)
      : database_id_(database_id), statements_(statements) {}

  // Call it when a program has ended.
  void RecordProgram(uint64_t rows_written, bool counts_as_request) {
    WorkerCounters& counters = counters_[GetRuntime().GetWorkerIndex()];
    AddAmount(counters.request_count, counts_as_request ? 1 : 0);
    AddAmount(counters.rows_written, rows_written);
  }

  void RecordWork(Duration cpu_time, uint64_t page_read_count) override {
    WorkerCounters& counters = counters_[GetRuntime().GetWorkerIndex()];
    AddAmount(counters.pages_read, page_read_count);
    AddAmount(counters.cpu_time_ns, cpu_time / 1ns);
  }

  void RecordStatement(std::string_view sql, const StatementProgress& progress) override {
    statements_.RecordStatement(database_id_, sql, progress);
  }

  void PrefetchCounters() const {
    PrefetchMemory(&counters_[GetRuntime().GetWorkerIndex()], sizeof(WorkerCounters));
  }

  Usage SumCounters() const {
    Usage usage;
    uint64_t cpu_time_ns = 0;
    for (const WorkerCounters& counters : counters_) {
      usage += {counters.request_count, counters.rows_written, counters.pages_read};
      cpu_time_ns += counters.cpu_time_ns;
    }
    usage.cpu_time_us = cpu_time_ns / 1000;
    return usage;
  }

 private:
  struct alignas(64) WorkerCounters {
    std::atomic<uint64_t> request_count;
    std::atomic<uint64_t> rows_written;
    std::atomic<uint64_t> pages_read;
    std::atomic<uint64_t> cpu_time_ns;
  };

  static void AddAmount(std::atomic<uint64_t>& counter, uint64_t amount) {
    counter.store(counter.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
  }

  const DatabaseId database_id_;
  StatementStatistics& statements_;
  std::vector<WorkerCounters> counters_{GetRuntime().GetWorkerCount()};
};

}  // namespace wakedb
