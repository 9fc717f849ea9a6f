#pragma once

#include "bench/core/cluster.h"
#include "bench/peak/node_router.h"
#include "bench/peak/peak_plan.h"
#include "bench/peak/peak_result.h"

namespace wakedb::bench {

// The system under test.
struct PeakCluster {
  std::unique_ptr<NodeRouter> router;
  // For administration, by region index. Each has all stores.
  std::vector<std::unique_ptr<Cluster>> regions;
};

// Runs this generator's share of the load from `start_time`. Then puts each database that it wrote
// to sleep, drops its caches and reads back every acknowledged write. `save_result` gets the result
// before that too, so that it outlasts a read-back that is interrupted.
Result<PeakResult> RunPeakLoad(const PeakCluster& cluster, const PeakPlan& plan, uint64_t seed,
                               TimePoint start_time,
                               const std::function<Status(PeakResult&)>& save_result);

}  // namespace wakedb::bench
