// D3 and D4: databases that sleep by their idle timeout and wake many times.

#include <spdlog/spdlog.h>

#include "bench/core/arrivals.h"
#include "bench/dataset/random.h"
#include "bench/scenarios/returning_plan.h"
#include "bench/scenarios/scenarios.h"
#include "runtime/sync.h"

namespace wakedb::bench {
namespace {

constexpr double kSecondsPerMonth = 730 * 3600;
constexpr double kStoreDollarsPerGbMonth = 0.023;
constexpr double kDiskDollarsPerGbMonth = 0.155;
constexpr size_t kTimelineWindowCount = 12;

class ReturningFleet {
 public:
  ReturningFleet(const ReturningFleetOptions& options, ScenarioContext& context)
      : options_(options),
        context_(context),
        cluster_(context.cluster),
        sessions_(PlanReturningFleet(options, context.seed)),
        outcomes_(sessions_.size()) {}

  Status RunPhases() {
    ASSIGN_OR_RETURN(fleet_, context_.CreateFleet(context_.source, options_.database_count));
    RETURN_IF_ERROR(fleet_->SleepDatabases());
    RETURN_IF_ERROR(cluster_.SetStoreProfile(context_.profile));
    spdlog::info("running_sessions count={}", sessions_.size());
    const TimePoint start_time = GetTime();
    RETURN_IF_ERROR(RunConcurrently(2, 2, [&](size_t index) {
      return index == 0 ? RunSessions(start_time) : MeasureCost(start_time);
    }));
    RETURN_IF_ERROR(cluster_.SetStoreProfile("local"));
    RETURN_IF_ERROR(fleet_->SleepDatabases());
    context_.report.AddReadBack("writes", VerifyWrites());
    ReportTimeline();
    return ReportMeasurement();
  }

 private:
  Operation BuildOperation(size_t session_index, size_t step_index) const {
    const SessionStep& step = sessions_[session_index].steps[step_index];
    return context_.dataset.BuildOperation(step.kind, step.key,
                                           /*nonce=*/HashNumber(session_index, step_index));
  }

  const std::string& GetDatabaseName(size_t session_index) const {
    return fleet_->GetName(sessions_[session_index].database_index);
  }

  Status RunSessions(TimePoint start_time) {
    // Each fiber takes the next session and sleeps until it is due.
    const auto run_session = [&](size_t index) {
      RunSession(index, start_time + sessions_[index].start_time);
      return Status();
    };
    return RunOnAllWorkers(sessions_.size(), run_session, ArrivalOptions().concurrency);
  }

  void RunSession(size_t session_index, TimePoint scheduled_time) {
    const Endpoint& node = cluster_.GetNode(HashNumber(context_.seed, session_index));
    const std::string& name = GetDatabaseName(session_index);
    std::vector<Outcome>& outcomes = outcomes_[session_index];
    for (const SessionStep& step : sessions_[session_index].steps) {
      scheduled_time += step.think_time;
      SleepUntil(scheduled_time);
      const Operation operation = BuildOperation(session_index, outcomes.size());
      outcomes.push_back(
          step.is_interactive
              ? cluster_.ExecuteInteractiveTransaction(node, name, operation, scheduled_time)
              : cluster_.ExecuteOperation(node, name, operation, scheduled_time));
      scheduled_time = GetTime();
    }
  }

  // The fills, sleeps and compactions of the measured interval count, whichever session caused
  // them.
  Status MeasureCost(TimePoint start_time) {
    ASSIGN_OR_RETURN(const StoreCounters start_counters, cluster_.FetchStoreCounters());
    SleepUntil(start_time + ToDuration(options_.warmup_seconds));
    ASSIGN_OR_RETURN(const StoreCounters warm_counters, cluster_.FetchStoreCounters());
    ASSIGN_OR_RETURN(warmup_store_, cluster_.FetchStoreCounters(start_counters));
    const double start_cpu_seconds = cluster_.ReadNodeCpuSeconds();
    const DiskCounters warm_disk_counters = cluster_.ReadDiskCounters();
    SleepUntil(start_time + ToDuration(options_.warmup_seconds + options_.seconds));
    disk_ = cluster_.ReadDiskCounters(warm_disk_counters);
    cpu_seconds_ = cluster_.ReadNodeCpuSeconds() - start_cpu_seconds;
    ASSIGN_OR_RETURN(store_, cluster_.FetchStoreCounters(warm_counters));
    cache_capacity_bytes_ = cluster_.SumNodeMetric("wakedb_disk_cache_capacity_bytes");
    cache_used_bytes_ = cluster_.SumNodeMetric("wakedb_disk_cache_used_bytes");
    return {};
  }

  Result<size_t> VerifyWrites() {
    std::atomic<size_t> verified_count = 0;
    RETURN_IF_ERROR(RunOnAllWorkers(sessions_.size(), [&](size_t index) -> Status {
      for (size_t step_index = 0; step_index < outcomes_[index].size(); ++step_index) {
        const Operation operation = BuildOperation(index, step_index);
        if (!operation.IsWrite() || !outcomes_[index][step_index].status) continue;
        RETURN_IF_ERROR(cluster_.CheckQuery(index, GetDatabaseName(index), *operation.read_back));
        ++verified_count;
      }
      return {};
    }));
    return verified_count.load();
  }

  void ReportTimeline() {
    const double window_seconds =
        (options_.warmup_seconds + options_.seconds) / kTimelineWindowCount;
    std::array<Measurements, kTimelineWindowCount> windows;
    for (size_t index = 0; index < sessions_.size(); ++index) {
      const size_t window_index = ToSeconds(sessions_[index].start_time) / window_seconds;
      windows[std::min(window_index, windows.size() - 1)].RecordOutcome(outcomes_[index].front());
    }
    for (size_t index = 0; index < windows.size(); ++index) {
      const Histogram& latency = windows[index].latency;
      context_.report.sections["timeline"][fmt::format("{:g}", index * window_seconds)] = {
          {"count", latency.GetCount()},
          {"first_p50", GetQuantileMs(latency, 0.5)},
          {"first_p99", GetQuantileMs(latency, 0.99)},
          {"first_mean_gets", windows[index].timing.get_count / latency.GetCount()}};
    }
  }

  Status ReportMeasurement() {
    Measurements warmup;
    Measurements first;
    Measurements later;
    double wake_count = 0;
    double new_key_count = 0;
    for (size_t index = 0; index < sessions_.size(); ++index) {
      const bool is_measured = ToSeconds(sessions_[index].start_time) >= options_.warmup_seconds;
      for (size_t step_index = 0; const Outcome& outcome : outcomes_[index]) {
        (!is_measured ? warmup : step_index == 0 ? first : later).RecordOutcome(outcome);
        new_key_count += is_measured && sessions_[index].steps[step_index].is_new_key;
        ++step_index;
      }
      wake_count += is_measured && outcomes_[index].front().timing.wake_ms > 0;
    }
    const double session_count = first.latency.GetCount();
    Report& report = context_.report;
    report.AddMeasurements("warmup", warmup);
    report.AddMeasurements("first", first);
    report.AddMeasurements("later", later);
    report.AddStoreCounters("warmup_total", warmup_store_, 1);
    report.AddStoreCounters("per_second", store_, options_.seconds);
    report.AddStoreCounters("per_session", store_, session_count);
    report.AddDiskCounters("per_session", disk_, session_count);
    report.sections["workload"] = {
        {"busiest_fifth_share", ComputeBusiestFifthShare(sessions_, options_.database_count)},
        {"sessions_that_woke", wake_count / session_count},
        {"new_keys", new_key_count / (session_count + later.latency.GetCount())}};

    // Each fork counts as if it had its own layers.
    ASSIGN_OR_RETURN(const double layer_bytes,
                     cluster_.FetchStatusField(context_.source, "layer_bytes"));
    const double stored_bytes = layer_bytes * options_.database_count;
    const double request_dollars = store_.ComputeDollars() / options_.seconds * kSecondsPerMonth;
    const double storage_dollars = stored_bytes / 1e9 * kStoreDollarsPerGbMonth;
    const double disk_dollars = cache_capacity_bytes_ / 1e9 * kDiskDollarsPerGbMonth;
    report.sections["monthly_dollars"] = {
        {"requests", request_dollars},
        {"storage", storage_dollars},
        {"disks", disk_dollars},
        {"total", request_dollars + storage_dollars + disk_dollars}};
    report.sections["headline"] = {{"stored_bytes", stored_bytes},
                                   {"cache_share", cache_capacity_bytes_ / stored_bytes},
                                   {"cached_share", cache_used_bytes_ / stored_bytes},
                                   {"first_p50_ms", GetQuantileMs(first.latency, 0.5)},
                                   {"first_p99_ms", GetQuantileMs(first.latency, 0.99)},
                                   {"gets_per_session", store_.get_count / session_count},
                                   {"cpu_ms_per_session", 1000 * cpu_seconds_ / session_count}};
    return {};
  }

  const ReturningFleetOptions& options_;
  ScenarioContext& context_;
  Cluster& cluster_;
  const std::vector<PlannedSession> sessions_;
  // By session and step.
  std::vector<std::vector<Outcome>> outcomes_;
  const Fleet* fleet_ = nullptr;
  StoreCounters warmup_store_;
  StoreCounters store_;
  DiskCounters disk_;
  double cpu_seconds_ = 0;
  double cache_capacity_bytes_ = 0;
  double cache_used_bytes_ = 0;
};

}  // namespace

Scenario ConfigureReturningFleet(CLI::App& command) {
  auto options = std::make_shared<ReturningFleetOptions>();
  command.description("Sessions on databases that sleep by their idle timeout and wake many times");
  AddNumberOption(command, "--databases", options->database_count, 5, "Number of databases");
  AddNumberOption(command, "--rate", options->rate, 0.01, "Sessions per second");
  AddNumberOption(
      command, "--min-gap-seconds", options->min_gap_seconds, 0.01,
      "Least time between visits to a database. It must exceed the nodes' idle_timeout");
  AddNumberOption(command, "--warmup-seconds", options->warmup_seconds, 0,
                  "Duration of the load before the measurement");
  AddNumberOption(command, "--seconds", options->seconds, 1, "Duration of the measurement");
  return
      [options](ScenarioContext& context) { return ReturningFleet(*options, context).RunPhases(); };
}

}  // namespace wakedb::bench
