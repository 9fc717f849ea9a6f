// R1: warm point reads, first at the closed-loop peak and then open-loop at a fixed rate.

#include "bench/scenarios/workload_options.h"

namespace wakedb::bench {
namespace {

struct ReadsOptions {
  WorkloadOptions workload;
  ArrivalOptions arrivals{.concurrency = 512, .seconds = 10};
};

Json AddPhase(Report& report, const std::string& name, const WorkloadResult& result) {
  report.AddMeasurements(name, result.measurements);
  report.AddStoreCounters(name + "_per_second", result.store, result.seconds);
  return {{"reads_per_second", result.GetThroughput()},
          {"node_cores", result.node_cores},
          {"generator_cores", result.generator_cores},
          {"reads_per_node_core", result.GetThroughput() / result.node_cores},
          {"p99_ms", GetQuantileMs(result.measurements.latency, 0.99)}};
}

Status RunReads(const ReadsOptions& options, ScenarioContext& context) {
  ASSIGN_OR_RETURN(const auto workload, Workload::CreateAndWarm(context, options.workload));
  RETURN_IF_ERROR(context.cluster.SetStoreProfile(context.profile));
  Json headline;
  ArrivalOptions arrivals = options.arrivals;
  if (arrivals.rate == 0) {
    ASSIGN_OR_RETURN(const WorkloadResult peak, workload->RunLoad(arrivals));
    headline["closed_loop"] = AddPhase(context.report, "closed_loop", peak);
    arrivals.rate = std::max(1.0, peak.GetThroughput() / 2);
  }
  ASSIGN_OR_RETURN(const WorkloadResult result, workload->RunLoad(arrivals));
  headline["open_loop"] = AddPhase(context.report, "open_loop", result);
  context.report.sections["headline"] = headline;
  return {};
}

}  // namespace

Scenario ConfigureReads(CLI::App& command) {
  auto options = std::make_shared<ReadsOptions>();
  command.description("Warm point reads");
  AddWorkloadOptions(command, options->workload, options->arrivals);
  AddNumberOption(command, "--rate", options->arrivals.rate, 0,
                  "Reads per second; 0 measures the closed-loop peak and then runs at half of it");
  return [options](ScenarioContext& context) { return RunReads(*options, context); };
}

}  // namespace wakedb::bench
