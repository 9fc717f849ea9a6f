#pragma once

// Each function adds its scenario's options to `command` and returns the scenario, which runs after
// they are parsed. main.cc lists them.

#include <CLI/CLI.hpp>

#include "bench/core/scenario.h"

namespace wakedb::bench {

Scenario ConfigureWakeStorm(CLI::App& command);
Scenario ConfigureReturningFleet(CLI::App& command);
Scenario ConfigureReads(CLI::App& command);
Scenario ConfigureMisses(CLI::App& command);
Scenario ConfigureSkew(CLI::App& command);
Scenario ConfigureRoofline(CLI::App& command);
Scenario ConfigureInterfaces(CLI::App& command);
Scenario ConfigureCommits(CLI::App& command);
Scenario ConfigureTransactions(CLI::App& command);
Scenario ConfigureOverload(CLI::App& command);
Scenario ConfigureNoisyNeighbor(CLI::App& command);
Scenario ConfigureIdleMemory(CLI::App& command);
Scenario ConfigureReplicas(CLI::App& command);
Scenario ConfigureRegions(CLI::App& command);
Scenario ConfigureFailover(CLI::App& command);
ClusterCommand ConfigureWarmSql(CLI::App& command);
ClusterCommand ConfigureColdSql(CLI::App& command);
ClusterCommand ConfigureColdWrites(CLI::App& command);
ClusterCommand ConfigureColdSearch(CLI::App& command);
ClusterCommand ConfigureColdStorm(CLI::App& command);
ClusterCommand ConfigureColdDeploy(CLI::App& command);
ClusterCommand ConfigurePeak(CLI::App& command);
std::function<Status()> ConfigurePeakMerge(CLI::App& command);

template <typename Number>
void AddNumberOption(CLI::App& command, const char* name, Number& value, double minimum,
                     const char* description) {
  command.add_option(name, value, description)->check(CLI::Range(minimum, 1e9).description(""));
}

}  // namespace wakedb::bench
