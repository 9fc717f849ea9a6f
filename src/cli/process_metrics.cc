#include "cli/process_metrics.h"

#include <ctime>
#include <mutex>

#include "base/metrics.h"
#include "runtime/real/process_memory.h"

namespace wakedb {

void UpdateProcessMetrics() {
  static auto& cpu_seconds =
      RegisterCounter("process_cpu_seconds_total", "User and system CPU time.");
  static auto& resident_bytes = RegisterGauge("process_resident_memory_bytes", "Resident memory.");
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  cpu_seconds.Increment(static_cast<double>(std::clock()) / CLOCKS_PER_SEC - cpu_seconds.Value());
  resident_bytes.Set(ReadProcessResidentBytes());
}

}  // namespace wakedb
