#include "bench/peak/peak_load.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <ctime>

#include "bench/core/arrivals.h"
#include "bench/peak/awake_period.h"
#include "runtime/sync.h"

namespace wakedb::bench {
namespace {

constexpr Duration kSampleTimeout = 2s;
constexpr size_t kReadBackConcurrency = 128;
constexpr size_t kReadBacksPerRequest = 200;

struct FinishedPeriod {
  PeriodPlan plan;
  std::vector<PeriodWrite> writes;
};

std::optional<std::string> FetchText(const Endpoint& endpoint, std::string target) {
  uint64_t retry_count = 0;
  auto response = endpoint.SendRequest({.target = std::move(target)}, retry_count, kSampleTimeout);
  return response ? std::optional(std::move(response->body)) : std::nullopt;
}

void UpdateSample(const PeakCluster& cluster, ClusterSample& sample) {
  const std::deque<RoutedNode>& nodes = cluster.router->GetNodes();
  const std::span<const Endpoint> stores = cluster.regions[0]->GetStores();
  sample.nodes.resize(nodes.size());
  sample.store_statistics.resize(stores.size());
  TaskGroup requests;
  for (size_t index = 0; index < nodes.size(); ++index) {
    requests.SpawnTask([&, index] {
      sample.nodes[index] = {nodes[index].id};
      const auto metrics = FetchText(nodes[index].endpoint, "/metrics");
      if (!metrics) return;
      std::vector<double> counters;
      for (const auto& [column, name] : kNodeCounters)
        counters.push_back(SumMetric(*metrics, name));
      sample.nodes[index] = {nodes[index].id, std::move(counters),
                             SumMetric(*metrics, "process_resident_memory_bytes"),
                             SumMetric(*metrics, "wakedb_primaries"),
                             SumMetric(*metrics, "wakedb_replicas")};
    });
  }
  for (size_t index = 0; index < stores.size(); ++index) {
    requests.SpawnTask([&, index] {
      if (auto statistics = FetchText(stores[index], "/_stats"))
        sample.store_statistics[index] = *std::move(statistics);
    });
  }
}

Status VerifyWrites(const PeakCluster& cluster, const PeakPlan& plan,
                    const FinishedPeriod& period) {
  const auto& [period_plan, writes] = period;
  RETURN_IF_ERROR(cluster.regions[period_plan.home_region]->SleepDatabase(period_plan.database));
  DatabaseClient client(*cluster.router, period_plan.database);
  Outcome outcome;
  std::vector<Query> queries;
  for (const PeriodWrite& write : writes) {
    queries.push_back(*plan.BuildWrite(period_plan, write.key_index, write.write_index).read_back);
    if (queries.size() < kReadBacksPerRequest && &write != &writes.back()) continue;
    client.SendPipeline(period_plan.home_region,
                        {std::exchange(queries, {}), QueryGrouping::kIndependent}, {},
                        GetTime() + Endpoint::kRequestTimeout, outcome);
    RETURN_IF_ERROR(outcome.status);
  }
  return {};
}

// The read-back is a wake storm without a rate limit, so it can overload the cluster. Databases
// without an answer get further passes, until one verifies none. A wrong answer is final.
void VerifyAllWrites(const PeakCluster& cluster, const PeakPlan& plan,
                     std::vector<FinishedPeriod> periods, PeakResult& result) {
  for (size_t previous_size = 0; !periods.empty() && periods.size() != previous_size;) {
    spdlog::info("verifying_writes databases={}", periods.size());
    previous_size = periods.size();
    std::mutex mutex;
    std::vector<FinishedPeriod> unanswered_periods;
    RunArrivals(
        {.concurrency = kReadBackConcurrency, .count = periods.size()},
        [&](const Arrival& arrival) {
          FinishedPeriod& period = periods[arrival.index];
          const Status status = VerifyWrites(cluster, plan, period);
          const std::lock_guard lock(mutex);
          if (status) {
            result.verified_write_count += period.writes.size();
            return;
          }
          spdlog::error("read_back_failed database={} error={:?}", period.plan.database,
                        status.error().message);
          if (IsRetryable(status.error().code) || status.HasError(ErrorCode::kOutcomeUnknown))
            unanswered_periods.push_back(std::move(period));
        });
    result.unanswered_read_back_count += unanswered_periods.size();
    periods = std::move(unanswered_periods);
  }
}

// Fills `result` with the generator's CPU use and, on generator 0, the samples.
void MonitorLoad(const PeakCluster& cluster, const PeakWorker& worker, PeakResult& result) {
  const PeakOptions& options = worker.plan.GetOptions();
  SleepUntil(worker.measurement_start);
  const std::clock_t start_clock = std::clock();
  ClusterSample sample;
  for (size_t index = 0; options.generator_index == 0 && index <= worker.result.windows.size();
       ++index) {
    SleepUntil(worker.measurement_start + ToDuration(index * options.window_seconds));
    UpdateSample(cluster, sample);
    result.samples.push_back(sample);
  }
  SleepUntil(worker.end_time);
  result.generator_cores = {static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC /
                            options.seconds};
}

}  // namespace

Result<PeakResult> RunPeakLoad(const PeakCluster& cluster, const PeakPlan& plan, uint64_t seed,
                               TimePoint start_time,
                               const std::function<Status(PeakResult&)>& save_result) {
  const PeakOptions& options = plan.GetOptions();
  const TimePoint measurement_start = start_time + ToDuration(options.ramp_seconds);
  PeakWorker prototype{plan, *cluster.router, measurement_start,
                       measurement_start + ToDuration(options.seconds)};
  prototype.result.windows.resize(std::lround(options.seconds / options.window_seconds));
  std::vector<PeakWorker> workers(GetRuntime().GetWorkerCount(), prototype);

  PeakResult result{.generator_indexes = {options.generator_index}};
  std::mutex mutex;
  std::vector<FinishedPeriod> periods;
  std::atomic<bool> is_finished = false;
  TaskGroup health_checks;
  const absl::Cleanup stop_health_checks = [&] { is_finished = true; };
  health_checks.SpawnTask([&] { cluster.router->RunHealthChecks(is_finished); });
  TaskGroup monitor;
  monitor.SpawnTask([&] { MonitorLoad(cluster, prototype, result); });
  SleepUntil(start_time);
  const ArrivalOptions wakes{.rate = options.wakes_per_minute / 60 / options.generator_count,
                             .concurrency = plan.GetOwnDatabaseCount(),
                             .count = plan.GetOwnDatabaseCount(),
                             .seconds = options.ramp_seconds + options.seconds,
                             .seed = HashNumber(seed + 1, options.generator_index)};
  RunArrivals(wakes, [&](const Arrival& arrival) {
    FinishedPeriod period{plan.PlanPeriod(arrival.index)};
    period.writes = AwakePeriod(workers[GetRuntime().GetWorkerIndex()], period.plan)
                        .RunClients(arrival.scheduled_time);
    const std::lock_guard lock(mutex);
    result.acknowledged_write_count += period.writes.size();
    if (!period.writes.empty()) periods.push_back(std::move(period));
  });
  // Keeps the read-back out of the other generators' last window.
  SleepUntil(prototype.end_time + kSampleTimeout);
  monitor.JoinAll();
  for (const PeakWorker& worker : workers) RETURN_IF_ERROR(result.MergeFrom(worker.result));
  RETURN_IF_ERROR(save_result(result));
  VerifyAllWrites(cluster, plan, std::move(periods), result);
  RETURN_IF_ERROR(save_result(result));
  return result;
}

}  // namespace wakedb::bench
