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
// Moving work costs two thread wake-ups, so a smaller difference does not pay.
constexpr double kMinUtilizationDifference = 0.03;
constexpr Duration kPartnerDuration = 4ms;

thread_local constinit double current_utilization = 0;

}  // namespace

void WorkerLoad::UpdateUtilization(TimePoint now) {
  if (const Duration elapsed_time = now - sample_time_; elapsed_time >= kMinSampleDuration) {
    const double sample = ToSeconds(std::exchange(busy_time_, {})) / ToSeconds(elapsed_time);
    const double retained_share =
        std::exp(-ToSeconds(elapsed_time) / ToSeconds(kSmoothingDuration));
    utilization_.store(std::lerp(std::min(sample, 1.0), GetUtilization(), retained_share),
                       std::memory_order_relaxed);
    sample_time_ = now;
  }
  current_utilization = GetUtilization();
}

double GetCpuHeadroom() {
  return std::min(1.0, (1 - current_utilization) / (1 - kMaxFullHeadroomUtilization));
}

size_t SelectLessLoadedWorker() {
  const size_t index = GetRuntime().GetWorkerIndex();
  const size_t count = shared_worker_loads.size();
  if (index >= count || count < 2 || GetCpuHeadroom() == 1) return index;
  // All workers use the same offset, so none receives the work of several others at once.
  const size_t offset = 1 + GetTime().time_since_epoch() / kPartnerDuration % (count - 1);
  const size_t partner_index = (index + offset) % count;
  const double difference =
      current_utilization - shared_worker_loads[partner_index]->GetUtilization();
  return difference >= kMinUtilizationDifference ? partner_index : index;
}

}  // namespace wakedb
