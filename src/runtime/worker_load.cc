#include "runtime/worker_load.h"

#include <algorithm>
#include <cmath>

#include "runtime/runtime.h"

namespace wakedb {
namespace {

constexpr Duration kMinSampleDuration = 10ms;
// A few store round trips, because a wake's work arrives in one burst for each.
constexpr Duration kSmoothingDuration = 100ms;
constexpr double kMaxFullHeadroomUtilization = 0.65;

thread_local constinit double current_utilization = 0;

}  // namespace

void WorkerLoad::UpdateUtilization(TimePoint now, bool has_backlog) {
  if (const Duration elapsed_time = now - sample_time_; elapsed_time >= kMinSampleDuration) {
    const double sample = ToSeconds(std::exchange(busy_time_, {})) / ToSeconds(elapsed_time);
    const double retained_share =
        std::exp(-ToSeconds(elapsed_time) / ToSeconds(kSmoothingDuration));
    utilization_ = std::lerp(std::min(sample, 1.0), utilization_, retained_share);
    sample_time_ = now;
  }
  current_utilization = has_backlog ? 1 : utilization_;
}

double GetCpuHeadroom() {
  const double idle_ratio = (1 - current_utilization) / (1 - kMaxFullHeadroomUtilization);
  return std::min(1.0, idle_ratio * idle_ratio);
}

size_t SelectParallelTaskWorker() {
  const size_t index = GetRuntime().GetWorkerIndex();
  const size_t count = GetRuntime().GetSharedWorkerCount();
  // Moving a task costs two thread wake-ups.
  if (index >= count || count < 2 || GetCpuHeadroom() == 1) return index;
  return GenerateRandom() % count;
}

}  // namespace wakedb
