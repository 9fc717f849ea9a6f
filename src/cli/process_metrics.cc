#include "cli/process_metrics.h"

#include <unistd.h>

#include <ctime>
#include <fstream>
#include <mutex>

#include "base/metrics.h"

namespace wakedb {

void UpdateProcessMetrics() {
  static auto& cpu_seconds =
      RegisterCounter("process_cpu_seconds_total", "User and system CPU time.");
  static auto& resident_bytes = RegisterGauge("process_resident_memory_bytes", "Resident memory.");
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  cpu_seconds.Increment(static_cast<double>(std::clock()) / CLOCKS_PER_SEC - cpu_seconds.Value());
  uint64_t virtual_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  resident_bytes.Set(resident_page_count * getpagesize());
}

}  // namespace wakedb
