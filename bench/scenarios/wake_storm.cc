// W1 to W7: each database of a sleeping fleet is woken once, with nothing in memory.

#include <spdlog/spdlog.h>

#include "bench/core/workload.h"
#include "bench/dataset/random.h"
#include "bench/scenarios/scenarios.h"
#include "bench/scenarios/wake_plan.h"
#include "bench/scenarios/wake_report.h"
#include "runtime/sync.h"

namespace wakedb::bench {
namespace {

constexpr char kLayerBytesMetric[] = "wakedb_layer_written_bytes_total";
constexpr char kCompactionBytesMetric[] = "wakedb_compaction_written_bytes_total";

struct WakeStormOptions {
  double rate = 417;
  size_t count = 25000;
  std::vector<double> class_weights = {30, 30, 20, 10, 10};
  double window_seconds = 5;
  bool use_fresh_forks = false;
  bool is_cached = false;
  // 0 means `count`.
  size_t previous_period_count = 0;
  double history_seconds = 0;
  double history_rate = 5000;
  size_t history_key_count = 100000;
  std::string history_output_name;
  size_t background_database_count = 100;
  double background_read_rate = 0;
  double background_commit_rate = 0;
};

struct BackgroundLoad {
  std::string name;
  double rate = 0;
  std::unique_ptr<Workload> workload;
};

class WakeStorm {
 public:
  WakeStorm(const WakeStormOptions& options, ScenarioContext& context)
      : options_(options), context_(context), cluster_(context.cluster) {}

  Status RunPhases() {
    if (std::ranges::max(options_.class_weights) == 0) {
      return MakeError(ErrorCode::kInvalidArgument, "--mix needs a positive weight");
    }
    ASSIGN_OR_RETURN(const std::string source, WriteHistory());
    RETURN_IF_ERROR(CreateSleepingFleet(source));
    result_.is_cached = options_.is_cached;
    if (options_.is_cached) {
      RETURN_IF_ERROR(cluster_.CacheDatabase(source));
      RETURN_IF_ERROR(RunOnAllWorkers(fleet_->GetSize(), [&](size_t index) {
        return cluster_.CacheDatabase(fleet_->GetName(index));
      }));
    }
    RETURN_IF_ERROR(AddBackgroundLoad("reads", OperationKind::kPrimaryKeyLookup,
                                      options_.background_read_rate));
    RETURN_IF_ERROR(
        AddBackgroundLoad("commits", OperationKind::kInsert, options_.background_commit_rate));

    RETURN_IF_ERROR(cluster_.SetStoreProfile(context_.profile));
    RETURN_IF_ERROR(MeasureBeforeStorm());
    spdlog::info("waking count={} rate={}", options_.count, options_.rate);
    RETURN_IF_ERROR(MeasureCostPerDatabase("per_wake_and_sleep", [&]() -> Status {
      RETURN_IF_ERROR(RunConcurrently(2, 2, [&](size_t index) {
        return index == 0 ? WakeFleet()
                          : RunBackgroundLoads("during", options_.count / options_.rate);
      }));
      RETURN_IF_ERROR(cluster_.SetStoreProfile("local"));
      return fleet_->SleepDatabases();
    }));

    context_.report.AddReadBack("W5", VerifyWakeWrites());
    for (const BackgroundLoad& load : background_loads_) {
      context_.report.AddReadBack(load.name, load.workload->VerifyWrites());
    }
    return ReportWakeStorm(result_, context_);
  }

 private:
  uint64_t GetDatabaseSeed(size_t index) const { return HashNumber(context_.seed, index); }

  Operation BuildOperation(size_t index) const {
    const WakeVariant& variant = kWakeVariants[result_.wakes[index].variant_index];
    // W2 repeats a query of the database whose previous period this one has.
    const size_t seed_index = variant.kind ? index : index % GetPreviousPeriodCount();
    return BuildWakeOperation(context_.dataset, variant, GetDatabaseSeed(seed_index));
  }

  size_t GetPreviousPeriodCount() const {
    const size_t limit = options_.previous_period_count;
    return limit == 0 ? options_.count : std::min(limit, options_.count);
  }

  Status CreateSleepingFleet(const std::string& source) {
    ASSIGN_OR_RETURN(fleet_, context_.CreateFleet(source, GetPreviousPeriodCount()));
    RETURN_IF_ERROR(MeasureCostPerDatabase("per_previous_period", [&] {
      return options_.use_fresh_forks ? fleet_->SleepDatabases() : RunPreviousPeriods();
    }));
    if (fleet_->GetSize() == options_.count) return {};
    ASSIGN_OR_RETURN(Fleet forks, Fleet::CreateForks(cluster_, fleet_->GetNames(), options_.count));
    fleet_ = &context_.fleets.emplace_back(std::move(forks));
    return fleet_->SleepDatabases();
  }

  // Reports the store requests and node CPU time of `run_phase`, and returns the request totals.
  Result<StoreCounters> MeasureCostPerDatabase(const std::string& name,
                                               const std::function<Status()>& run_phase) {
    ASSIGN_OR_RETURN(const StoreCounters start_counters, cluster_.FetchStoreCounters());
    const double start_cpu_seconds = cluster_.ReadNodeCpuSeconds();
    const DiskCounters start_disk_counters = cluster_.ReadDiskCounters();
    RETURN_IF_ERROR(run_phase());
    const double cpu_seconds = cluster_.ReadNodeCpuSeconds() - start_cpu_seconds;
    ASSIGN_OR_RETURN(const StoreCounters counters, cluster_.FetchStoreCounters(start_counters));
    context_.report.AddStoreCounters(name, counters, fleet_->GetSize());
    context_.report.AddDiskCounters(name, cluster_.ReadDiskCounters(start_disk_counters),
                                    fleet_->GetSize());
    context_.report.sections["node_cpu_ms"][name] = 1000 * cpu_seconds / fleet_->GetSize();
    return counters;
  }

  // Returns the database to fork. The writes run on the measured profile, because the store's
  // latency determines how far flushes and compaction fall behind.
  Result<std::string> WriteHistory() {
    if (options_.history_seconds == 0) return context_.source;
    ASSIGN_OR_RETURN(const auto workload,
                     Workload::CreateAndWarm(context_, {.kind = OperationKind::kInsert,
                                                        .database_count = 1,
                                                        .key_count = options_.history_key_count,
                                                        .key_skew = 0}));
    RETURN_IF_ERROR(cluster_.SetStoreProfile(context_.profile));
    spdlog::info("writing_history seconds={}", options_.history_seconds);
    ASSIGN_OR_RETURN(const StoreCounters start_counters, cluster_.FetchStoreCounters());
    const double start_layer_bytes = cluster_.SumNodeMetric(kLayerBytesMetric);
    const double start_compaction_bytes = cluster_.SumNodeMetric(kCompactionBytesMetric);
    ASSIGN_OR_RETURN(const WorkloadResult history,
                     workload->RunLoad({.rate = options_.history_rate,
                                        .concurrency = 4096,
                                        .seconds = options_.history_seconds}));
    RETURN_IF_ERROR(workload->GetFleet().SleepDatabases());
    RETURN_IF_ERROR(cluster_.SetStoreProfile("local"));
    ASSIGN_OR_RETURN(const StoreCounters counters, cluster_.FetchStoreCounters(start_counters));
    context_.report.AddStoreCounters("history", counters, 1);
    const double layer_bytes = cluster_.SumNodeMetric(kLayerBytesMetric) - start_layer_bytes;
    const double compaction_bytes =
        cluster_.SumNodeMetric(kCompactionBytesMetric) - start_compaction_bytes;
    context_.report.sections["history_layers"] = {
        {"flush_bytes", layer_bytes - compaction_bytes},
        {"compaction_bytes", compaction_bytes},
        {"write_amplification", layer_bytes / (layer_bytes - compaction_bytes)}};
    if (!options_.history_output_name.empty()) {
      RETURN_IF_ERROR(
          cluster_.ForkDatabase(options_.history_output_name, workload->GetFleet().GetName(0)));
    }
    context_.report.AddReadBack("history", workload->VerifyWrites());
    context_.report.AddMeasurements("history", history.measurements);
    return workload->GetFleet().GetName(0);
  }

  Status RunPreviousPeriods() {
    spdlog::info("running_previous_awake_periods count={}", fleet_->GetSize());
    return RunOnAllWorkers(fleet_->GetSize(), [&](size_t index) -> Status {
      const std::string& name = fleet_->GetName(index);
      for (const Operation& operation :
           BuildPreviousPeriod(context_.dataset, GetDatabaseSeed(index))) {
        RETURN_IF_ERROR(cluster_.ExecuteOperation(index, name, operation, GetTime()).status);
      }
      return cluster_.SleepDatabase(name);
    });
  }

  Status AddBackgroundLoad(std::string name, OperationKind kind, double rate) {
    if (rate == 0) return {};
    ASSIGN_OR_RETURN(
        auto workload,
        Workload::CreateAndWarm(
            context_, {.kind = kind, .database_count = options_.background_database_count}));
    background_loads_.push_back({std::move(name), rate, std::move(workload)});
    return {};
  }

  Status RunBackgroundLoads(std::string_view phase, double seconds) {
    return RunConcurrently(background_loads_.size(), 2, [&](size_t index) -> Status {
      const BackgroundLoad& load = background_loads_[index];
      ASSIGN_OR_RETURN(
          const WorkloadResult result,
          load.workload->RunLoad({.rate = load.rate, .concurrency = 4096, .seconds = seconds}));
      context_.report.AddMeasurements(fmt::format("{}_{}", load.name, phase), result.measurements);
      return {};
    });
  }

  Status MeasureBeforeStorm() {
    const TimePoint start = GetTime();
    const Duration duration = background_loads_.empty() ? 2s : 10s;
    ASSIGN_OR_RETURN(const StoreCounters start_counters, cluster_.FetchStoreCounters());
    RETURN_IF_ERROR(RunBackgroundLoads("before", ToSeconds(duration)));
    SleepUntil(start + duration);
    ASSIGN_OR_RETURN(const StoreCounters counters, cluster_.FetchStoreCounters(start_counters));
    const double seconds = ToSeconds(GetTime() - start);
    context_.report.AddStoreCounters("per_second_before", counters, seconds);
    result_.other_gets_per_second = counters.get_count / seconds;
    return {};
  }

  Status WakeFleet() {
    ASSIGN_OR_RETURN(result_.store, MeasureCostPerDatabase("per_wake", [&] {
                       SendWakes();
                       return Status();
                     }));
    return {};
  }

  void SendWakes() {
    const Distribution variants = CreateVariantDistribution(options_.class_weights);
    result_.wakes.resize(options_.count);
    const ArrivalOptions arrivals{
        .rate = options_.rate, .count = options_.count, .seed = context_.seed};
    result_.window_seconds = options_.window_seconds;
    const TimePoint start_time = GetTime();
    result_.seconds = ToSeconds(RunArrivals(arrivals, [&](const Arrival& arrival) {
      const uint64_t seed = GetDatabaseSeed(arrival.index);
      Wake& wake = result_.wakes[arrival.index];
      wake.variant_index = variants.SelectIndex(seed);
      wake.window_index =
          (arrival.scheduled_time - start_time) / ToDuration(options_.window_seconds);
      wake.outcome =
          cluster_.ExecuteOperation(/*node_index=*/seed, fleet_->GetName(arrival.index),
                                    BuildOperation(arrival.index), arrival.scheduled_time);
    }));
  }

  // The fleet has slept again, so each write is read from the store.
  Result<size_t> VerifyWakeWrites() {
    std::atomic<size_t> verified_count = 0;
    RETURN_IF_ERROR(RunOnAllWorkers(options_.count, [&](size_t index) -> Status {
      const Operation operation = BuildOperation(index);
      if (!operation.IsWrite() || !result_.wakes[index].outcome.status) return {};
      ++verified_count;
      return cluster_.CheckQuery(index, fleet_->GetName(index), *operation.read_back);
    }));
    return verified_count.load();
  }

  const WakeStormOptions& options_;
  ScenarioContext& context_;
  Cluster& cluster_;
  const Fleet* fleet_ = nullptr;
  std::vector<BackgroundLoad> background_loads_;
  WakeStormResult result_;
};

}  // namespace

Scenario ConfigureWakeStorm(CLI::App& command) {
  auto options = std::make_shared<WakeStormOptions>();
  command.description("The first query on each of many sleeping databases");
  AddNumberOption(command, "--rate", options->rate, 0.01, "Wakes per second");
  AddNumberOption(command, "--count", options->count, 1, "Number of databases to wake");
  command.add_option("--mix", options->class_weights, "Weights of the classes W1 to W5")
      ->delimiter(',')
      ->expected(kWakeClassCount)
      ->check(CLI::Range(0.0, 1e9).description(""));
  AddNumberOption(command, "--window-seconds", options->window_seconds, 0.1,
                  "Interval of the timeline");
  command.add_flag("--fresh-forks", options->use_fresh_forks,
                   "Give the databases no previous awake period, so W2 reads new keys too");
  command.add_flag("--cached", options->is_cached,
                   "Start with each database on its node's disk. The forks share one copy");
  AddNumberOption(command, "--previous-periods", options->previous_period_count, 0,
                  "Run only this many previous awake periods, and wake forks of those databases, "
                  "which shortens the set-up. 0 runs one for each database");
  AddNumberOption(command, "--history-seconds", options->history_seconds, 0,
                  "Duration of random writes before forking");
  AddNumberOption(command, "--history-rate", options->history_rate, 1,
                  "Writes per second of the history");
  AddNumberOption(command, "--history-keys", options->history_key_count, 1,
                  "Uniformly chosen parent rows that the history writes to");
  command.add_option("--history-output", options->history_output_name,
                     "Keep the database after the history under this name, for --source");
  AddNumberOption(command, "--background-reads", options->background_read_rate, 0,
                  "Point reads per second on awake databases, before and during the storm");
  AddNumberOption(command, "--background-commits", options->background_commit_rate, 0,
                  "Commits per second on awake databases, before and during the storm");
  AddNumberOption(command, "--background-databases", options->background_database_count, 1,
                  "Awake databases for each background load");
  return [options](ScenarioContext& context) { return WakeStorm(*options, context).RunPhases(); };
}

}  // namespace wakedb::bench
