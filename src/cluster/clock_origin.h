#pragma once

#include <optional>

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

// What the other nodes' wall clocks show, as origins.
struct PeerClocks {
  // The median of their upper bounds. It outlasts those nodes, and is absent until one has
  // answered.
  std::optional<WallTime> median_origin;
  // The clocks of a majority of all nodes have at least and at most these origins. The local node
  // counts as a dissenter, so they are unbounded with fewer than two peers.
  WallTime min_majority_origin = WallTime::min();
  WallTime max_majority_origin = WallTime::max();
};

}  // namespace wakedb
