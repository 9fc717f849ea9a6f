#include "cli/heap_preallocation.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "base/metrics.h"
#include "runtime/real/process_memory.h"
#include "sandbox/linear_memory.h"

namespace wakedb {
namespace {

// SQLite connections cannot use this memory, so most of the limit must remain.
constexpr size_t kMemoryLimitDivisor = 4;
// Under a limit of 2 GiB, the pinned heap multiplied an overloaded node's refusals by 7.
constexpr size_t kMinLimitBytes = 8 * kGiB;
// About what one thread's wakes allocate within the default idle_timeout.
constexpr size_t kMaxBytesPerThread = 2 * kGiB;
// SQLite connections get up to half as much again. One thread has about 200 at the peak.
constexpr size_t kHeapBytesPerConnection = 2 * kHugePageBytes;
constexpr size_t kMaxConnectionsPerThread = 256;
constexpr size_t kStepBytes = 64 * kMiB;
constexpr int kLowestPriorityNiceValue = 19;

prometheus::Gauge& GetPendingBytesGauge() {
  static auto& gauge = RegisterGauge("wakedb_memory_preallocation_pending_bytes",
                                     "Memory that preallocate_memory has yet to make resident.");
  return gauge;
}

}  // namespace

size_t ComputePreallocatedBytes(const ServeConfig& config) {
  const bool is_enabled = config.preallocation_mode == "auto"
                              ? !IsLoopbackHost(config.node.http.address.host)
                              : config.preallocation_mode == "on";
  if (!is_enabled || config.node.database.memory_limit_bytes < kMinLimitBytes) return 0;
  return std::min(config.node.database.memory_limit_bytes / kMemoryLimitDivisor,
                  config.thread_count * kMaxBytesPerThread);
}

size_t ComputePreallocatedConnectionCount(const ServeConfig& config) {
  return std::min(ComputePreallocatedBytes(config) / kHeapBytesPerConnection,
                  config.thread_count * kMaxConnectionsPerThread);
}

bool PrefaultMemory(std::span<char> memory, size_t min_unused_bytes) {
  const size_t page_bytes = getpagesize();
  while (!memory.empty() && ReadUnusedMachineMemoryBytes() >= min_unused_bytes) {
    const size_t step_bytes = std::min(memory.size(), kStepBytes);
    // MADV_POPULATE_WRITE would hold the lock of the address space while this thread is preempted.
    for (size_t offset = 0; offset < step_bytes; offset += page_bytes)
      std::atomic_ref(memory[offset]).fetch_add(0);
    memory = memory.subspan(step_bytes);
    GetPendingBytesGauge().Decrement(step_bytes);
  }
  return memory.empty();
}

void StartHeapPreallocation(std::span<char> heap, size_t connection_count) {
  if (heap.empty()) return;
  // Mapping them takes that lock too.
  std::vector<std::span<char>> huge_pages = MapHugePageMemories(connection_count);
  const size_t size_bytes = heap.size() + huge_pages.size() * kHugePageBytes;
  spdlog::info("preallocating_memory size_bytes={}", size_bytes);
  GetPendingBytesGauge().Set(size_bytes);
  std::thread([heap, huge_pages = std::move(huge_pages)] {
    setpriority(PRIO_PROCESS, 0, kLowestPriorityNiceValue);  // On Linux it applies to the thread.
    // Several nodes with the default memory_limit must not exhaust one machine.
    const size_t min_unused_bytes = heap.size();
    PrefaultMemory(heap, min_unused_bytes);
    for (const std::span<char> huge_page : huge_pages) {
      if (!PrefaultMemory(huge_page, min_unused_bytes)) break;
      AddHugePageMemory(huge_page);
    }
    GetPendingBytesGauge().Set(0);
  }).detach();
}

}  // namespace wakedb
