#pragma once

#include <algorithm>
#include <vector>

#include "runtime/sync.h"

namespace wakedb {

// Measures the fraction of time that the shared workers run or wait for a CPU. Its constructor and
// its method suspend.
class UtilizationMeter {
 public:
  // Since the previous call, or the construction.
  double MeasureUtilization() {
    const Duration previous_busy_time = std::exchange(busy_time_, ReadTotalBusyTime());
    const TimePoint previous_time = std::exchange(sample_time_, GetTime());
    return std::clamp(ToSeconds(busy_time_ - previous_busy_time) /
                          ToSeconds(sample_time_ - previous_time) /
                          GetRuntime().GetSharedWorkerCount(),
                      0.0, 1.0);
  }

 private:
  static Duration ReadTotalBusyTime() {
    std::vector<Future<Duration>> busy_times(GetRuntime().GetSharedWorkerCount());
    for (size_t index = 0; index < busy_times.size(); ++index) {
      GetRuntime().SpawnFiber(
          index, [&, index] { busy_times[index].SetValue(GetRuntime().ReadWorkerBusyTime()); });
    }
    Duration total{};
    for (Future<Duration>& busy_time : busy_times) total += *busy_time.WaitForValue();
    return total;
  }

  Duration busy_time_ = ReadTotalBusyTime();
  TimePoint sample_time_ = GetTime();
};

}  // namespace wakedb
