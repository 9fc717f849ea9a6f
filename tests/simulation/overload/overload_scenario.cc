#include "tests/simulation/overload/overload_scenario.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "store/scale_duration.h"
#include "tests/database/test_cluster.h"
#include "tests/simulation/overload/limited_store_server.h"

namespace wakedb {
namespace {

constexpr Duration kWarmUpDuration = 3s;
constexpr double kBurstFactor = 5;
// A request of the last period that takes longer has failed.
constexpr Duration kCompletionTimeout = 5s;
constexpr Duration kIdleTimeout = 2s;
constexpr size_t kHotDatabasesPerNode = 2;

TestClusterOptions MakeClusterOptions(const OverloadScenario& scenario) {
  TestClusterOptions options{.regions = {}, .nodes_per_region = scenario.nodes_per_region};
  for (size_t index = 0; index < scenario.region_count; ++index)
    options.regions.push_back(fmt::format("r{}", index));
  if (scenario.wakes_per_second > 0) {
    options.database.idle_timeout = kIdleTimeout;
    options.database.ownership_timeout = 0s;
  }
  // The calibration is too short to include flushes.
  options.database.flush_interval = 1h;
  options.database.flush_tail_bytes = options.database.max_tail_bytes = kGiB;
  options.database.stream.max_retained_slots = 1'000'000;
  return options;
}

class OverloadRun {
 public:
  explicit OverloadRun(const OverloadScenario& scenario)
      : scenario_(scenario), options_(MakeClusterOptions(scenario)) {}

  OverloadOutcome RunPhases(Simulation& simulation) {
    options_.connect_to_bucket = [&](const std::string& region, const auto& bucket,
                                     bool is_remote) {
      return servers_.try_emplace(region, simulation, "store." + region, bucket)
          .first->second.CreateClient(is_remote);
    };
    cluster_.emplace(simulation, options_);
    CreateDatabases();
    for (size_t region = 0; region < scenario_.region_count; ++region) StartRegionLoad(region);
    SpawnFiber([this] { LogStoreRequests(); });
    SleepFor(kWarmUpDuration);
    const StoreUsage normal_usage = CalibrateCapacity();
    auto& fenced_streams =
        RegisterCounter("wakedb_log_fenced_streams_total", "Streams that a seal stopped.");
    const double initial_fenced_count = fenced_streams.Value();
    current_samples_ = &outcome_.before;
    SleepFor(scenario_.period);
    current_samples_ = nullptr;
    SleepFor(1s);  // The trigger must not delay those requests.

    current_samples_ = &outcome_.during;
    const TimePoint trigger_time = GetTime();
    const StoreUsage start_usage = SumUsage();
    ApplyTrigger();
    SleepFor(scenario_.recovery_duration);
    current_samples_ = &outcome_.after;
    SleepFor(scenario_.period);
    current_samples_ = nullptr;
    const double period_count = ToSeconds(GetTime() - trigger_time) / ToSeconds(scenario_.period);
    outcome_.upload_ratio = (SumUsage().uploaded_bytes - start_usage.uploaded_bytes) /
                            period_count / normal_usage.uploaded_bytes;
    outcome_.handshake_ratio = (SumUsage().handshake_count - start_usage.handshake_count) /
                               period_count / std::max<uint64_t>(normal_usage.handshake_count, 1);
    for (const TimePoint deadline = GetTime() + kCompletionTimeout;
         pending_count_ > 0 && GetTime() < deadline;)
      SleepFor(100ms);
    outcome_.fenced_stream_count = fenced_streams.Value() - initial_fenced_count;
    return outcome_;
  }

 private:
  size_t CountHotDatabases() const { return kHotDatabasesPerNode * scenario_.nodes_per_region; }
  // At the normal rate, each has fallen asleep before its next request.
  size_t CountColdDatabases() const {
    return scenario_.wakes_per_second * ToSeconds(2 * kIdleTimeout);
  }
  std::string DrawNodeId(size_t region) const {
    return fmt::format("r{}-{}", region, GenerateRandom() % scenario_.nodes_per_region);
  }
  // The hot databases come first.
  static std::string MakeDatabaseName(size_t region, size_t index) {
    return fmt::format("r{}-db{}", region, index);
  }

  void CreateDatabases() {
    const size_t count = scenario_.region_count * (CountHotDatabases() + CountColdDatabases());
    EXPECT_OK(RunConcurrently(count, 16 * scenario_.region_count, [&](size_t index) -> Status {
      const size_t region = index % scenario_.region_count;
      const std::string name = MakeDatabaseName(region, index / scenario_.region_count);
      RETURN_IF_ERROR(cluster_->CallAdministration(DrawNodeId(region),
                                                   &Administration::CreateDatabase, name,
                                                   DatabaseSettings{options_.regions[region]}));
      RETURN_IF_ERROR(TestCluster::Client(*cluster_, DrawNodeId(region), name)
                          .ExecuteSql({"CREATE TABLE items(id INTEGER PRIMARY KEY, value)"}));
      return {};
    }));
  }

  void StartRegionLoad(size_t region) {
    using enum RequestKind;
    const std::string write_sql =
        fmt::format("REPLACE INTO items VALUES (1, randomblob({}))", scenario_.commit_bytes);
    const auto select_hot = [this](size_t database_region) {
      return MakeDatabaseName(database_region, GenerateRandom() % CountHotDatabases());
    };
    StartLoad(region, kCommit, scenario_.commits_per_second, write_sql,
              std::bind_front(select_hot, region));
    StartLoad(region, kCachedRead, scenario_.commits_per_second, kCountItems,
              std::bind_front(select_hot, region));
    StartLoad(region, kWake, scenario_.wakes_per_second, kInsertItem,
              [this, region, count = size_t{0}]() mutable {
                return MakeDatabaseName(region,
                                        CountHotDatabases() + count++ % CountColdDatabases());
              });
    StartLoad(region, kRemoteRead, scenario_.remote_reads_per_second, kCountItems,
              [this, region, select_hot] {
                return select_hot((region + 1 + GenerateRandom() % (scenario_.region_count - 1)) %
                                  scenario_.region_count);
              });
  }

  // Open loop: slow responses do not reduce the load.
  void StartLoad(size_t region, RequestKind kind, double rate_per_second, const std::string& sql,
                 std::function<std::string()> select_database) {
    if (rate_per_second == 0) return;
    SpawnFiber([=, this, select_database = std::move(select_database)] {
      while (true) {
        const double factor = IsAffected(region) ? load_factor_ : 1;
        SleepFor(AddJitter(ScaleDuration(1s, 1 / (factor * rate_per_second))));
        SpawnFiber([=, this, name = select_database()] { RunRequest(region, kind, name, sql); });
      }
    });
  }

  void RunRequest(size_t region, RequestKind kind, const std::string& name,
                  const std::string& sql) {
    RequestSamples ignored_samples;
    RequestSamples& samples = current_samples_ != nullptr
                                  ? (*current_samples_)[std::to_underlying(kind)]
                                  : ignored_samples;
    const size_t awaited_count = current_samples_ == &outcome_.after ? 1 : 0;
    // It counts as failed until it returns.
    ++samples.failure_count;
    pending_count_ += awaited_count;
    const TimePoint start_time = GetTime();
    const auto result = TestCluster::Client(*cluster_, DrawNodeId(region), name).ExecuteSql({sql});
    pending_count_ -= awaited_count;
    if (result) {
      --samples.failure_count;
      samples.latencies.push_back(GetTime() - start_time);
    } else {
      samples.last_error = result.error().message;
    }
  }

  // Shows which requests sustain an overload of the first region's bucket.
  void LogStoreRequests() {
    for (int second = 1;; ++second) {
      SleepFor(1s);
      std::string line;
      for (const auto& [kind, usage] : servers_.at(options_.regions.front()).TakeUsageByKind())
        line +=
            fmt::format(" | {}: {}, {} kB", kind, usage.request_count, usage.uploaded_bytes / 1000);
      spdlog::info("store_requests second={}{}", second, line);
    }
  }

  StoreUsage SumUsage() const {
    StoreUsage sum;
    for (const auto& [region, server] : servers_) {
      sum.handshake_count += server.GetUsage().handshake_count;
      sum.uploaded_bytes += server.GetUsage().uploaded_bytes;
    }
    return sum;
  }

  // Returns the usage of all buckets in one period.
  StoreUsage CalibrateCapacity() {
    std::map<std::string, StoreUsage> start_usages;
    for (const auto& [region, server] : servers_) start_usages[region] = server.GetUsage();
    SleepFor(scenario_.period);
    StoreUsage sum;
    const Duration busy_time = ScaleDuration(scenario_.period, scenario_.utilization);
    for (auto& [region, server] : servers_) {
      const StoreUsage& start = start_usages[region];
      const uint64_t request_count = server.GetUsage().request_count - start.request_count;
      const uint64_t handshake_count = server.GetUsage().handshake_count - start.handshake_count;
      const uint64_t uploaded_bytes = server.GetUsage().uploaded_bytes - start.uploaded_bytes;
      sum.handshake_count += handshake_count;
      sum.uploaded_bytes += uploaded_bytes;
      if (scenario_.bottleneck == StoreBottleneck::kUplink) {
        server.SetCapacity({.uplink_bytes_per_second = uploaded_bytes / ToSeconds(busy_time)});
        continue;
      }
      const Duration handshake_time =
          scenario_.handshake_cpu_time * static_cast<int64_t>(handshake_count);
      EXPECT_LT(handshake_time, busy_time);
      server.SetCapacity(
          {.request_cpu_time = (busy_time - handshake_time) / static_cast<int64_t>(request_count),
           .handshake_cpu_time = scenario_.handshake_cpu_time});
    }
    return sum;
  }

  bool IsAffected(size_t region) const {
    return region == 0 || scenario_.trigger_affects_all_regions;
  }

  void ApplyTrigger() {
    using enum OverloadTrigger;
    const TimePoint end_time = GetTime() + scenario_.trigger_duration;
    if (scenario_.trigger == kBurst) load_factor_ = kBurstFactor;
    for (size_t index = 0; index < scenario_.region_count && IsAffected(index); ++index) {
      const std::string& region = options_.regions[index];
      if (scenario_.trigger == kPause) servers_.at(region).PauseServer(scenario_.trigger_duration);
      if (scenario_.handshake_delay > 0s)
        servers_.at(region).SetHandshakeDelay(scenario_.handshake_delay);
      if (scenario_.trigger != kLogStall) continue;
      cluster_->GetBucket(region).SetInterceptor([end_time](const auto& request, auto&) {
        if (IsPut(request, "/log/")) SleepUntil(end_time);
      });
    }
    SleepUntil(end_time);
    load_factor_ = 1;
    for (auto& [region, server] : servers_)
      server.SetHandshakeDelay(StoreCapacity().handshake_delay);
  }

  const OverloadScenario scenario_;
  TestClusterOptions options_;
  // By region.
  std::map<std::string, LimitedStoreServer> servers_;
  std::optional<TestCluster> cluster_;
  double load_factor_ = 1;
  OverloadOutcome outcome_;
  // Null outside the measurements.
  PeriodSamples* current_samples_ = nullptr;
  // Of the requests of the last period.
  size_t pending_count_ = 0;
};

}  // namespace

Duration RequestSamples::GetQuantile(double quantile) const {
  if (latencies.empty()) return {};
  std::vector<Duration> sorted = latencies;
  std::ranges::sort(sorted);
  return sorted[static_cast<size_t>(quantile * (sorted.size() - 1))];
}

OverloadOutcome RunOverloadScenario(const OverloadScenario& scenario, uint64_t seed) {
  OverloadOutcome outcome;
  RunSimulation(seed, [&](Simulation& simulation) {
    OverloadRun run(scenario);
    outcome = run.RunPhases(simulation);
  });
  return outcome;
}

}  // namespace wakedb
