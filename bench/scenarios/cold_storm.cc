// A wake storm whose first operations are the applications' first queries, or their migrations.

#include <spdlog/spdlog.h>

#include "bench/cold/suite.h"
#include "bench/core/arrivals.h"
#include "bench/dataset/random.h"
#include "bench/scenarios/scenarios.h"
#include "runtime/sync.h"

namespace wakedb::bench {
namespace {

constexpr Duration kWindowDuration = 5s;

struct ColdStormOptions : SuiteOptions {
  bool use_migrations = false;
  bool is_cached = false;
  double rate = 417;
  size_t count = 25000;
  double spike_factor = 1;
  double spike_seconds = 3;
  uint64_t max_needed_bytes = 1'000'000;
  size_t variant_count = 16;
};

struct StormWake {
  const SqlOperation* operation = nullptr;
  std::string database;
  Outcome outcome;
  // Of its scheduled time.
  int64_t window_index = 0;
};

class ColdStorm {
 public:
  ColdStorm(const ColdStormOptions& options, const RunOptions& run_options, Cluster& cluster)
      : options_(options),
        run_options_(run_options),
        cluster_(cluster),
        report_(CreateReport(run_options, options)) {}

  Status RunPhases() {
    RETURN_IF_ERROR(BuildOperations());
    RETURN_IF_ERROR(CreateForks());
    RETURN_IF_ERROR(cluster_.SetStoreProfile(run_options_.profile));
    ASSIGN_OR_RETURN(const StoreCounters start_counters, cluster_.FetchStoreCounters());
    const double start_cpu_seconds = cluster_.ReadNodeCpuSeconds();
    const DiskCounters start_disk_counters = cluster_.ReadDiskCounters();
    const Duration duration = SendWakes();
    report_.AddDiskCounters("per_wake", cluster_.ReadDiskCounters(start_disk_counters),
                            wakes_.size());
    const double cpu_seconds = cluster_.ReadNodeCpuSeconds() - start_cpu_seconds;
    ASSIGN_OR_RETURN(const StoreCounters counters, cluster_.FetchStoreCounters(start_counters));
    RETURN_IF_ERROR(cluster_.SetStoreProfile("local"));

    report_.AddStoreCounters("per_wake", counters, wakes_.size());
    report_.AddStoreCounters("per_second", counters, ToSeconds(duration));
    if (counters.get_count < wakes_.size())
      report_.violations.emplace_back("the store counted fewer GETs than wakes");
    report_.AddReadBack("writes", VerifyAllWrites());
    ReportWakes(duration, cpu_seconds);
    RETURN_IF_ERROR(report_.WriteOutput(run_options_.json_file));
    return RunOnAllWorkers(wakes_.size(), [&](size_t index) {
      return cluster_.DeleteDatabase(wakes_[index].database);
    });
  }

 private:
  Status AddVariants(const PreparedApplication& application, const OperationTemplate& definition) {
    const size_t variant_count =
        definition.parameter_statements.empty() ? 1 : options_.variant_count;
    std::vector<SqlOperation> variants;
    for (size_t index = 0; index < variant_count; ++index) {
      ASSIGN_OR_RETURN(SqlOperation operation,
                       application.BuildOperation(definition, run_options_.seed + index));
      // Other arguments are unlikely to need a tenth of the bytes.
      if (index == 0 && operation.needed_bytes > 10 * options_.max_needed_bytes) break;
      if (operation.needed_bytes <= options_.max_needed_bytes)
        variants.push_back(std::move(operation));
    }
    if (variants.empty()) {
      ++excluded_count_;
    } else {
      operations_.emplace_back(application.GetSourceName(), std::move(variants));
    }
    return {};
  }

  Status BuildOperations() {
    ASSIGN_OR_RETURN(const auto selection, SelectApplications(options_));
    ASSIGN_OR_RETURN(const auto applications, PrepareApplications(cluster_, selection, options_));
    for (const PreparedApplication& application : applications) {
      for (const OperationTemplate& definition : application.operations) {
        if (definition.is_migration == options_.use_migrations)
          RETURN_IF_ERROR(AddVariants(application, definition));
      }
    }
    if (!operations_.empty()) return {};
    return MakeError(ErrorCode::kInvalidArgument, "no {} matches --filter and --max-needed-bytes",
                     options_.use_migrations ? "migration" : "first query");
  }

  Status CreateForks() {
    wakes_.resize(options_.count + static_cast<size_t>(GetSpikeRate() * options_.spike_seconds));
    const std::string prefix = fmt::format("bench-{:012x}-", GenerateRandom() >> 16);
    for (const auto& [source, variants] : operations_) {
      if (options_.is_cached) RETURN_IF_ERROR(cluster_.CacheDatabase(source));
    }
    spdlog::info("forking count={} prefix={}", wakes_.size(), prefix);
    return RunOnAllWorkers(wakes_.size(), [&](size_t index) -> Status {
      const auto& [source, variants] =
          operations_[DrawInteger(run_options_.seed, index, std::ssize(operations_))];
      wakes_[index] = {&variants[DrawInteger(~run_options_.seed, index, std::ssize(variants))],
                       prefix + std::to_string(index)};
      RETURN_IF_ERROR(cluster_.ForkDatabase(wakes_[index].database, source));
      return options_.is_cached ? cluster_.CacheDatabase(wakes_[index].database)
                                : cluster_.SleepDatabase(wakes_[index].database);
    });
  }

  // In addition to `rate`.
  double GetSpikeRate() const { return options_.rate * (options_.spike_factor - 1); }

  Duration SendWakes() {
    spdlog::info("waking count={} rate={}", wakes_.size(), options_.rate);
    const TimePoint start_time = GetTime();
    const auto send_wakes = [&](std::span<StormWake> wakes, double rate, uint64_t seed) {
      RunArrivals({.rate = rate, .count = wakes.size(), .seed = seed}, [&](const Arrival& arrival) {
        StormWake& wake = wakes[arrival.index];
        wake.window_index = (arrival.scheduled_time - start_time) / kWindowDuration;
        wake.outcome = ExecuteRequests(cluster_.GetNode(HashNumber(seed, ~arrival.index)),
                                       wake.database, wake.operation->requests,
                                       arrival.scheduled_time, Endpoint::kRequestTimeout);
      });
    };
    {
      TaskGroup tasks;
      tasks.SpawnTask([&] {
        SleepFor(ToDuration(options_.count / options_.rate / 3));
        send_wakes(std::span(wakes_).subspan(options_.count), GetSpikeRate(), ~run_options_.seed);
      });
      send_wakes(std::span(wakes_).first(options_.count), options_.rate, run_options_.seed);
    }
    return GetTime() - start_time;
  }

  Result<size_t> VerifyAllWrites() {
    std::atomic<size_t> verified_count = 0;
    RETURN_IF_ERROR(RunOnAllWorkers(wakes_.size(), [&](size_t index) -> Status {
      const StormWake& wake = wakes_[index];
      if (!wake.outcome.status || wake.operation->verification_requests.empty()) return {};
      ++verified_count;
      return VerifyWrites(cluster_, wake.database, *wake.operation);
    }));
    return verified_count.load();
  }

  void ReportWakes(Duration duration, double cpu_seconds) {
    Measurements total;
    std::map<std::string, Measurements> operations;
    std::map<int64_t, Histogram> windows;
    size_t fast_count = 0;
    double needed_bytes = 0;
    for (const StormWake& wake : wakes_) {
      Measurements& measurements = operations[wake.operation->name];
      if (!wake.outcome.status &&
          measurements.GetSuccessCount() == measurements.latency.GetCount()) {
        spdlog::error("first_failure name={} database={} error={:?}", wake.operation->name,
                      wake.database, wake.outcome.status.error().message);
      }
      measurements.RecordOutcome(wake.outcome);
      total.RecordOutcome(wake.outcome);
      windows[wake.window_index].RecordValue(wake.outcome.latency.count());
      fast_count += wake.outcome.status && wake.outcome.latency <= kFirstQueryTarget;
      needed_bytes += wake.operation->needed_bytes;
    }
    for (const auto& [name, measurements] : operations) report_.AddMeasurements(name, measurements);
    report_.AddMeasurements("all", total);
    for (const auto& [index, latency] : windows) {
      report_.sections["timeline"][fmt::format("{} s", index * kWindowDuration / 1s)] = {
          {"count", latency.GetCount()},
          {"p50_ms", GetQuantileMs(latency, 0.5)},
          {"p99_ms", GetQuantileMs(latency, 0.99)}};
    }
    report_.sections["headline"] = {{"operations", operations_.size()},
                                    {"operations_above_max_needed_bytes", excluded_count_},
                                    {"answered", total.GetSuccessCount()},
                                    {"seconds", ToSeconds(duration)},
                                    {"needed_bytes_per_wake", needed_bytes / wakes_.size()},
                                    {"node_cpu_ms_per_wake", 1000 * cpu_seconds / wakes_.size()},
                                    {"percent_within_450_ms", 100.0 * fast_count / wakes_.size()},
                                    {"p50_ms", GetQuantileMs(total.latency, 0.5)},
                                    {"p99_ms", GetQuantileMs(total.latency, 0.99)}};
  }

  const ColdStormOptions& options_;
  const RunOptions& run_options_;
  Cluster& cluster_;
  Report report_;
  // The source database and the variants of each operation.
  std::vector<std::pair<std::string, std::vector<SqlOperation>>> operations_;
  size_t excluded_count_ = 0;
  // Those of the spike come last.
  std::vector<StormWake> wakes_;
};

ClusterCommand ConfigureStorm(CLI::App& command, const ColdStormOptions& defaults) {
  auto options = std::make_shared<ColdStormOptions>(defaults);
  options->AddOptions(command);
  AddNumberOption(command, "--rate", options->rate, 0.01, "Wakes per second");
  AddNumberOption(command, "--count", options->count, 1, "Databases to wake, without the spike");
  command.add_flag("--cached", options->is_cached,
                   "Start with each database on its node's disk. The forks share one copy");
  AddNumberOption(command, "--spike-factor", options->spike_factor, 1,
                  "Multiple of --rate during a spike that starts after a third of the run");
  AddNumberOption(command, "--spike-seconds", options->spike_seconds, 0, "Duration of the spike");
  AddNumberOption(command, "--variants", options->variant_count, 1,
                  "Sets of arguments for each operation");
  command
      .add_option("--max-needed-bytes", options->max_needed_bytes,
                  "Exclude variants for which local SQLite reads more than this size")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""));
  return [options](const RunOptions& run_options, Cluster& cluster) {
    return ColdStorm(*options, run_options, cluster).RunPhases();
  };
}

}  // namespace

ClusterCommand ConfigureColdStorm(CLI::App& command) {
  command.description("An application's first query on each of many sleeping databases");
  return ConfigureStorm(command, {});
}

ClusterCommand ConfigureColdDeploy(CLI::App& command) {
  command.description("An application's migration on each of many sleeping databases");
  return ConfigureStorm(command, {.use_migrations = true, .rate = 334, .count = 20000});
}

}  // namespace wakedb::bench
