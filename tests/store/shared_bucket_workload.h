#pragma once

// One region's bucket behind a link that all nodes of a fleet share. The region's nodes commit and
// wake databases. The other nodes keep replicas, which restart when their primary's commits stall.

#include "tests/store/fleet_workload.h"

namespace wakedb {

struct SharedBucketWorkload {
  uint64_t seed = 1;
  // As in LinkOptions.
  double link_bytes_per_second = 100e6;
  bool is_link_fair = false;
  size_t local_node_count = 11;
  size_t remote_node_count = 121;
  // Each is read once a second, and replaced every 20 s. Together they need half of the link.
  size_t replica_count = 800;
  // All replicas restart at once at the end of this phase.
  Duration warm_up_duration = 20s;
  // From that restart.
  Duration duration = 40s;
};

// Of the requests that started in one period.
struct SharedBucketPeriod {
  LatencySamples commits;
  LatencySamples wakes;
  // A read fails if its replica is not open.
  LatencySamples replica_reads;
  size_t takeover_count = 0;
};

inline constexpr Duration kSharedBucketPeriod = 10s;

// The first period starts with the restart of the replicas.
std::vector<SharedBucketPeriod> RunSharedBucketWorkload(const SharedBucketWorkload& workload);

}  // namespace wakedb
