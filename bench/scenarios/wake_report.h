#pragma once

#include <vector>

#include "bench/core/scenario.h"

namespace wakedb::bench {

struct Wake {
  // In kWakeVariants.
  size_t variant_index = 0;
  Outcome outcome;
  // Of its scheduled time.
  size_t window_index = 0;
};

struct WakeStormResult {
  std::vector<Wake> wakes;
  double seconds = 0;
  StoreCounters store;
  // Heartbeats and background load, measured just before the storm.
  double other_gets_per_second = 0;
  double window_seconds = 0;
  // Whether the databases started on their nodes' disks.
  bool is_cached = false;
};

// Adds the storm's figures to the context's report, and a violation if the wakes were not cold.
Status ReportWakeStorm(const WakeStormResult& result, ScenarioContext& context);

}  // namespace wakedb::bench
