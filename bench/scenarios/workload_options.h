#pragma once

#include "bench/core/workload.h"
#include "bench/scenarios/scenarios.h"

namespace wakedb::bench {

// Adds the options that the scenarios on awake databases share.
inline void AddWorkloadOptions(CLI::App& command, WorkloadOptions& workload,
                               ArrivalOptions& arrivals) {
  AddNumberOption(command, "--databases", workload.database_count, 1, "Number of awake databases");
  AddNumberOption(command, "--keys", workload.key_count, 1, "Keys in each database's working set");
  AddNumberOption(command, "--key-skew", workload.key_skew, 0, "Zipfian exponent of the keys");
  command.add_flag("--random-node", workload.use_random_node,
                   "Send each request to a random node instead of the serving node");
  AddNumberOption(command, "--seconds", arrivals.seconds, 0.1, "Duration of each measurement");
  AddNumberOption(command, "--concurrency", arrivals.concurrency, 1,
                  "Maximum number of requests in flight");
}

}  // namespace wakedb::bench
