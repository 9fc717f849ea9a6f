// Prints one row of the tables in journal/one-round-wake.md: a region of four nodes and a distant
// one in virtual time, on the profile s3. The same seed gives every design the same requests.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <random>

#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

constexpr Duration kWarmupDuration = 12min;
constexpr Duration kMeasuredDuration = 10min;
// After the event.
constexpr Duration kWindowDuration = 30s;
const std::string kFailingNodeId = "us-3";

struct Scenario {
  size_t database_count = 2000;
  // none, crash or drain, at the start of the measured time.
  std::string event = "none";
};

Duration DrawLognormal(std::mt19937_64& random, double median_seconds, double sigma) {
  const double seconds = std::lognormal_distribution(std::log(median_seconds), sigma)(random);
  return std::chrono::duration_cast<Duration>(1s * std::min(seconds, 1e6));
}

class WakeExperiment {
 public:
  WakeExperiment(TestCluster& cluster, Scenario scenario)
      : cluster_(cluster), scenario_(std::move(scenario)) {}

  void RunAndPrint() {
    WAKEDB_CHECK(RunConcurrently(scenario_.database_count, 32, [&](size_t index) {
      return CreateDatabase(std::to_string(index));
    }));
    start_time_ = GetTime() + kWarmupDuration;
    TaskGroup tenants;
    for (size_t index = 0; index < scenario_.database_count; ++index)
      tenants.SpawnTask([this, index] { RunTenant(index); });
    SleepUntil(start_time_);
    double get_count = 0;
    double put_count = 0;
    cluster_.GetBucket("us").SetInterceptor(
        [&](const InterceptedRequest& request, RequestBehavior&) {
          if (request.key.contains("manifests/") && request.priority != StorePriority::kBackground)
            ++(IsWrite(request.operation) ? put_count : get_count);
        });
    if (scenario_.event == "crash") cluster_.KillNode(kFailingNodeId);
    if (scenario_.event == "drain") cluster_.StopNode(kFailingNodeId, 30s);
    const Duration event_duration = GetTime() - start_time_;
    SleepUntil(start_time_ + kMeasuredDuration);
    cluster_.GetBucket("us").SetInterceptor(nullptr);
    tenants.JoinAll();
    fmt::print("wakes={} failures={} manifest_gets={:.2f} manifest_puts={:.2f} event_ms={:.0f}\n",
               wake_count_, failure_count_, get_count / wake_count_, put_count / wake_count_,
               ToMilliseconds(event_duration));
    for (auto& [kind, latencies_ms] : latencies_ms_) {
      std::ranges::sort(latencies_ms);
      const auto get_quantile = [&](double quantile) {
        return latencies_ms[quantile * (latencies_ms.size() - 1)];
      };
      fmt::print("  {}: count={} p50={:.0f} p90={:.0f} p99={:.0f} max={:.0f} above_500ms={}\n",
                 kind, latencies_ms.size(), get_quantile(0.5), get_quantile(0.9),
                 get_quantile(0.99), get_quantile(1),
                 latencies_ms.end() - std::ranges::upper_bound(latencies_ms, 500));
    }
  }

 private:
  Status CreateDatabase(const std::string& name) {
    RETURN_IF_ERROR(cluster_.CallAdministration("us-0", &Administration::CreateDatabase, name,
                                                DatabaseSettings{}));
    TestCluster::Client client(cluster_, "us-0", name);
    for (const std::string& sql :
         {std::string("CREATE TABLE items(id INTEGER PRIMARY KEY, value)"), kCountItems}) {
      RETURN_IF_ERROR(client.ExecuteSql({sql}));
      RETURN_IF_ERROR(cluster_.CallAdministration("us-0", &Administration::SleepDatabase, name,
                                                  CacheDrop::kNone));
    }
    return {};
  }

  // Each request wakes its database. A fifth write, and a tenth read from the distant region.
  void RunTenant(size_t index) {
    std::mt19937_64 random(index);
    for (TimePoint time = GetTime() + 1s * (random() % 300); time < start_time_ + kMeasuredDuration;
         time += 65s + DrawLognormal(random, 90, 1.3)) {
      const uint64_t choice = random() % 10;
      const std::string kind = choice < 2 ? "write" : choice == 2 ? "distant read" : "read";
      SleepUntil(time);
      const bool is_ok =
          TestCluster::Client(cluster_, choice == 2 ? "eu-0" : "us-0", std::to_string(index))
              .ExecuteSql({choice < 2 ? kInsertItem : kCountItems}, {choice == 2 ? 1s : 0s})
              .has_value();
      if (time < start_time_) continue;
      ++wake_count_;
      failure_count_ += !is_ok;
      const double latency_ms = ToMilliseconds(GetTime() - time);
      latencies_ms_[kind].push_back(latency_ms);
      if (choice >= 8) LoadPage(index, time);
      if (scenario_.event != "none" && choice != 2)
        latencies_ms_[time < start_time_ + kWindowDuration ? "first 30 s" : "later"].push_back(
            latency_ms);
    }
  }

  // Four more serial reads follow the first.
  void LoadPage(size_t index, TimePoint start_time) {
    TestCluster::Client client(cluster_, "us-0", std::to_string(index));
    for (int read_index = 0; read_index < 4; ++read_index)
      failure_count_ += !client.ExecuteSql({kCountItems});
    latencies_ms_["page load"].push_back(ToMilliseconds(GetTime() - start_time));
  }

  TestCluster& cluster_;
  const Scenario scenario_;
  TimePoint start_time_;
  std::map<std::string, std::vector<double>> latencies_ms_;
  size_t wake_count_ = 0;
  size_t failure_count_ = 0;
};

}  // namespace
}  // namespace wakedb

int main(int argc, char** argv) {
  using namespace wakedb;
  Scenario scenario;
  TestClusterOptions options{.regions = {"us", "eu"},
                             .nodes_per_region = 4,
                             .store_profile = "s3",
                             .has_disk_cache = true};
  int ownership_seconds = options.database.ownership_timeout / 1s;
  CLI::App parser;
  parser.add_option("--database-count", scenario.database_count);
  parser.add_option("--event", scenario.event)->check(CLI::IsMember({"none", "crash", "drain"}));
  parser.add_option("--wake-from-cached-manifest", options.database.wake_from_cached_manifest);
  parser.add_option("--max-inline-tail-bytes", options.database.max_inline_tail_bytes);
  parser.add_option("--ownership-seconds", ownership_seconds);
  CLI11_PARSE(parser, argc, argv);
  options.database.ownership_timeout = 1s * ownership_seconds;
  RunWithCluster(options,
                 [&](TestCluster& cluster) { WakeExperiment(cluster, scenario).RunAndPrint(); });
}
