#pragma once

#include "bench/cold/suite.h"

namespace wakedb::bench {

// One operation on a new fork with nothing cached.
struct ColdRun {
  Outcome outcome;
  // The store's own counters, from the first request until the last answer.
  StoreCounters store;
  // The latency divided by the bound of target Q2.
  double bound_ratio = 0;
  // For a table of the report.
  Json row;
};

// The cluster must have no other load. An error of the operation itself is in `outcome.status`.
Result<ColdRun> MeasureColdRun(Cluster& cluster, const std::string& source,
                               const SqlOperation& operation, const std::string& profile,
                               Duration timeout);

}  // namespace wakedb::bench
