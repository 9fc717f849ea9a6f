#pragma once

#include "tests/database/test_cluster.h"

namespace wakedb {

// Requests and faults start in two active periods. In the idle period between them, long faults
// continue and timeouts expire at little CPU cost.
struct Schedule {
  TimePoint idle_start_time;
  TimePoint idle_end_time;
  TimePoint end_time;

  // Sleeps for `mean_interval` on average, and through the idle period. Returns false at the end.
  bool WaitForNextEvent(Duration mean_interval) const;
};

// The schedule starts now.
Schedule DrawSchedule();

// Each setting is either its default or an extreme value.
TestClusterOptions DrawClusterOptions();

}  // namespace wakedb
