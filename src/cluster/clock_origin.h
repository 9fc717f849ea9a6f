#pragma once

#include "base/time.h"

namespace wakedb {

// The origin of a wall clock is its time at which this node's monotonic clock was 0. It stays the
// same until that wall clock is set, so readings from different moments can be compared.
inline WallTime ComputeClockOrigin(WallTime wall_time, TimePoint reading_time) {
  return wall_time - std::chrono::floor<WallTime::duration>(reading_time.time_since_epoch());
}

inline WallTime AdvanceClockOrigin(WallTime origin, TimePoint time) {
  return origin + std::chrono::floor<WallTime::duration>(time.time_since_epoch());
}

}  // namespace wakedb
