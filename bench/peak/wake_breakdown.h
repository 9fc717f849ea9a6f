#pragma once

#include <string>
#include <vector>

#include "bench/core/measurements.h"
#include "bench/core/report.h"

namespace wakedb::bench {

struct WakeSample {
  // Such as "class W4", "source 2" and "node r0-1". The report compares the wakes by these.
  std::vector<std::string> groups;
  double latency_ms = 0;
  double lateness_ms = 0;
  uint64_t retry_count = 0;
  ServerTiming timing;

  WAKEDB_FIELDS(groups, latency_ms, lateness_ms, retry_count, timing)
};

// Adds the table "wake_time", the mean time per cause in each range of latency quantiles, and
// "slowest_wakes", the groups that are most frequent among the slowest 1%.
void AddWakeBreakdown(std::vector<WakeSample> samples, Report& report);

}  // namespace wakedb::bench
