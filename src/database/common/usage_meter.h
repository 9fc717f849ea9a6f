#pragma once

#include <atomic>
#include <vector>

#include "base/prefetch.h"
#include "runtime/runtime.h"
#include "storage/snapshot.h"
#include "storage/usage.h"

namespace wakedb {

// The usage of an awake database is stored at least this often, which bounds what a crash loses.
inline constexpr Duration kUsageCheckpointInterval = 5min;

// Counts the programs of one primary or replica exactly. Each worker writes only its own cache
// line, without a locked instruction (journal/usage-accounting.md). Thread-safe.
class UsageMeter {
 public:
  void RecordProgram(const ReadContext& context, uint64_t rows_written, bool counts_as_request) {
    WorkerCounters& counters = counters_[GetRuntime().GetWorkerIndex()];
    const auto add_amount = [](std::atomic<uint64_t>& counter, uint64_t amount) {
      counter.store(counter.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
    };
    add_amount(counters.request_count, counts_as_request ? 1 : 0);
    add_amount(counters.rows_written, rows_written);
    add_amount(counters.pages_read, context.page_read_count);
    // The CPU clock is extrapolated between samples, so it can step back.
    add_amount(counters.cpu_time_ns, std::max(context.cpu_time, Duration::zero()) / 1ns);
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

  std::vector<WorkerCounters> counters_{GetRuntime().GetWorkerCount()};
};

}  // namespace wakedb
