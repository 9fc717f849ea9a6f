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

// Runs one operation at a time. The cluster must have no other load.
class ColdRunner {
 public:
  ColdRunner(Cluster& cluster, std::string profile, Duration timeout)
      : cluster_(cluster), profile_(std::move(profile)), timeout_(timeout) {}

  // An error of the operation itself is in `outcome.status`.
  Result<ColdRun> MeasureOperation(const std::string& source, const SqlOperation& operation);

 private:
  Cluster& cluster_;
  std::string profile_;
  Duration timeout_;
  bool previous_run_failed_ = false;
};

}  // namespace wakedb::bench
