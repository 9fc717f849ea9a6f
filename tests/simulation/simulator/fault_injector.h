#pragma once

#include "tests/simulation/simulator/node_faults.h"
#include "tests/simulation/simulator/promise_checker.h"
#include "tests/simulation/simulator/scenario.h"

namespace wakedb {

struct FaultTargets {
  Simulation& simulation;
  TestCluster& cluster;
  const TestClusterOptions& options;
  // By node id.
  std::map<std::string, NodeFaults>& node_faults;
  PromiseChecker& checker;
  // The name of a kind of fault that the workload needs, if any.
  std::string_view frequent_kind;
};

// Draws a subset of the fault kinds and injects them, overlapping, during `schedule`. Returns the
// number of faults once all have ended and every node runs again.
size_t InjectFaults(const FaultTargets& targets, const Schedule& schedule);

}  // namespace wakedb
