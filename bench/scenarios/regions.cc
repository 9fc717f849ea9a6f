// W8: the first query on a sleeping database from another region, and there after a move.

#include <spdlog/spdlog.h>

#include "bench/core/arrivals.h"
#include "bench/dataset/random.h"
#include "bench/scenarios/scenarios.h"
#include "bench/scenarios/wake_plan.h"
#include "runtime/runtime.h"

namespace wakedb::bench {
namespace {

struct RegionOptions {
  size_t database_count = 4;
  size_t wake_count = 500;
  double settle_seconds = 600;
};

class RegionScenario {
 public:
  RegionScenario(const RegionOptions& options, ScenarioContext& context)
      : options_(options), context_(context), cluster_(context.cluster) {}

  Status RunPhases() {
    const std::span<NodeProcess> nodes = cluster_.GetProcesses();
    if (nodes.size() <= cluster_.GetNodeCount())
      return MakeError(ErrorCode::kInvalidArgument,
                       "regions needs --cluster with at least 2 regions");
    const auto home_nodes = nodes.first(cluster_.GetNodeCount());
    const auto other_nodes = nodes.last(cluster_.GetNodeCount());
    ASSIGN_OR_RETURN(fleet_, context_.CreateFleet(context_.source, options_.database_count));
    RETURN_IF_ERROR(cluster_.SetStoreProfile(context_.profile));
    // Each wake adds to the working set pack, so the series alternate.
    ASSIGN_OR_RETURN(const auto before,
                     MeasureWakes({{"W1", home_nodes}, {"W8_remote", other_nodes}}));
    RETURN_IF_ERROR(MoveFleet(other_nodes.front().region));
    ASSIGN_OR_RETURN(const auto after,
                     MeasureWakes({{"W8_moved", other_nodes}, {"W8_moved_remote", home_nodes}}));
    context_.report.sections["headline"] = {{"remote_p99_minus_w1_ms", before[1] - before[0]},
                                            {"moved_p99_over_w1", after[0] / before[0]}};
    return cluster_.SetStoreProfile("local");
  }

 private:
  struct Series {
    const char* name;
    std::span<NodeProcess> nodes;
  };

  // Returns the p99 of each series in milliseconds.
  Result<std::vector<double>> MeasureWakes(const std::vector<Series>& series) {
    std::vector<Recorder> recorders(series.size());
    const size_t round_count = (options_.wake_count + fleet_->GetSize() - 1) / fleet_->GetSize();
    RETURN_IF_ERROR(RunOnAllWorkers(fleet_->GetSize(), [&](size_t database_index) -> Status {
      const std::string& name = fleet_->GetName(database_index);
      for (size_t step = 0; step < round_count * series.size(); ++step) {
        const uint64_t key = HashNumber(context_.seed, query_count_++);
        const std::span<NodeProcess> nodes = series[step % series.size()].nodes;
        // The first two variants are those of W1.
        const Operation operation =
            BuildWakeOperation(context_.dataset, kWakeVariants[step / series.size() % 2], key);
        RETURN_IF_ERROR(cluster_.SleepDatabase(name));
        recorders[step % series.size()].RecordOutcome(cluster_.ExecuteOperation(
            nodes[key % nodes.size()].endpoint, name, operation, GetTime()));
      }
      return {};
    }));
    std::vector<double> p99_ms;
    for (size_t index = 0; index < series.size(); ++index) {
      const Measurements measurements = recorders[index].MergeWorkers();
      context_.report.AddMeasurements(series[index].name, measurements);
      p99_ms.push_back(GetQuantileMs(measurements.latency, 0.99));
    }
    return p99_ms;
  }

  Status MoveFleet(const std::string& region) {
    spdlog::info("moving region={}", region);
    const TimePoint start_time = GetTime();
    const double start_cpu_seconds = cluster_.ReadNodeCpuSeconds();
    ASSIGN_OR_RETURN(const StoreCounters start_counters, cluster_.FetchStoreCounters());
    RETURN_IF_ERROR(RunOnAllWorkers(fleet_->GetSize(), [&](size_t index) {
      return cluster_.MoveDatabase(fleet_->GetName(index), region,
                                   start_time + ToDuration(options_.settle_seconds));
    }));
    context_.report.sections["move"] = {
        {"seconds", ToSeconds(GetTime() - start_time)},
        {"node_cpu_seconds", cluster_.ReadNodeCpuSeconds() - start_cpu_seconds}};
    ASSIGN_OR_RETURN(const StoreCounters counters, cluster_.FetchStoreCounters(start_counters));
    context_.report.AddStoreCounters("per_move", counters, fleet_->GetSize());
    // The other regions learn of the move after the status shows it.
    SleepFor(2s);
    return {};
  }

  const RegionOptions& options_;
  ScenarioContext& context_;
  Cluster& cluster_;
  const Fleet* fleet_ = nullptr;
  std::atomic<uint64_t> query_count_ = 0;
};

}  // namespace

Scenario ConfigureRegions(CLI::App& command) {
  auto options = std::make_shared<RegionOptions>();
  command.description("First queries from another region, before and after a move to it");
  AddNumberOption(command, "--databases", options->database_count, 1,
                  "Number of databases. The move stores a copy of the dataset for each");
  AddNumberOption(command, "--count", options->wake_count, 1, "Wakes in each series");
  AddNumberOption(command, "--settle-seconds", options->settle_seconds, 1,
                  "Limit on the time that the data takes to follow the move");
  return
      [options](ScenarioContext& context) { return RegionScenario(*options, context).RunPhases(); };
}

}  // namespace wakedb::bench
