// P1: point reads of uniformly random rows of awake databases, so that most of them miss the cache.

#include "bench/scenarios/workload_options.h"

namespace wakedb::bench {
namespace {

struct MissesOptions {
  WorkloadOptions workload{
      .database_count = 200, .key_count = 4'000'000, .has_cold_keys = true, .key_skew = 0};
  ArrivalOptions arrivals{.rate = 5000, .concurrency = 8192, .seconds = 15};
  double warmup_seconds = 5;
};

Status RunMisses(const MissesOptions& options, ScenarioContext& context) {
  ArrivalOptions warmup = options.arrivals;
  warmup.seconds = options.warmup_seconds;
  // The same reads at the same rate, but cached, give the cost that is not due to the miss.
  ASSIGN_OR_RETURN(
      const auto cached_workload,
      Workload::CreateAndWarm(context, {.database_count = options.workload.database_count,
                                        .key_count = 20,
                                        .use_random_node = options.workload.use_random_node}));
  ASSIGN_OR_RETURN(const WorkloadResult cached, cached_workload->RunLoad(warmup));
  RETURN_IF_ERROR(cached_workload->GetFleet().SleepDatabases());

  ASSIGN_OR_RETURN(const auto workload, Workload::CreateAndWarm(context, options.workload));
  RETURN_IF_ERROR(context.cluster.SetStoreProfile(context.profile));
  ASSIGN_OR_RETURN(const WorkloadResult ramp, workload->RunLoad(warmup));
  ASSIGN_OR_RETURN(const WorkloadResult result, workload->RunLoad(options.arrivals));

  Report& report = context.report;
  report.AddMeasurements("cached", cached.measurements);
  report.AddMeasurements("warmup", ramp.measurements);
  report.AddMeasurements("random", result.measurements);
  report.AddStoreCounters("per_second", result.store, result.seconds);
  // A read that waited for the store needed at least one page, so the costs are upper bounds.
  const double miss_count = result.measurements.miss_count;
  const double read_count = result.measurements.GetSuccessCount();
  const double cached_read_us = 1e6 * cached.node_cores / cached.GetThroughput();
  const double node_us = 1e6 * result.node_cores * result.seconds;
  report.sections["headline"] = {
      {"reads_per_second", result.GetThroughput()},
      {"miss_percent", 100 * miss_count / read_count},
      {"node_cores", result.node_cores},
      {"generator_cores", result.generator_cores},
      {"cpu_us_per_cached_read", cached_read_us},
      {"cpu_us_per_read", node_us / read_count},
      {"cpu_us_per_miss", (node_us - cached_read_us * read_count) / miss_count},
      {"gets_per_miss", result.store.get_count / miss_count},
      {"bytes_per_miss", result.store.get_bytes / miss_count},
      {"p50_ms", GetQuantileMs(result.measurements.latency, 0.5)},
      {"p99_ms", GetQuantileMs(result.measurements.latency, 0.99)}};
  return {};
}

}  // namespace

Scenario ConfigureMisses(CLI::App& command) {
  auto options = std::make_shared<MissesOptions>();
  command.description("Random point reads that miss the cache");
  AddWorkloadOptions(command, options->workload, options->arrivals);
  AddNumberOption(command, "--rate", options->arrivals.rate, 1, "Reads per second");
  AddNumberOption(command, "--warmup-seconds", options->warmup_seconds, 0.1,
                  "Duration of the cached reads, and of the load before the measurement");
  return [options](ScenarioContext& context) { return RunMisses(*options, context); };
}

}  // namespace wakedb::bench
