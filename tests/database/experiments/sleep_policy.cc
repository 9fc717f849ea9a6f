// Prints one row of the table in journal/sleep-policy.md: one node in virtual time, with bursts of
// requests at heavy-tailed intervals. The same seed gives every policy the same requests.

#include <algorithm>
#include <cmath>
#include <random>

#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

constexpr size_t kDatabaseCount = 300;
constexpr Duration kWarmupDuration = 20min;
constexpr Duration kMeasuredDuration = 40min;

Duration DrawLognormal(std::mt19937_64& random, double median_seconds, double sigma) {
  const double seconds = std::lognormal_distribution(std::log(median_seconds), sigma)(random);
  return std::chrono::duration_cast<Duration>(1s * std::min(seconds, 1e6));
}

class SleepExperiment {
 public:
  explicit SleepExperiment(TestCluster& cluster) : cluster_(cluster) {}

  void RunAndPrint() {
    WAKEDB_CHECK(RunConcurrently(
        kDatabaseCount, 8, [&](size_t index) { return CreateDatabase(std::to_string(index)); }));
    start_time_ = GetTime() + kWarmupDuration;
    TaskGroup tenants;
    for (size_t index = 0; index < kDatabaseCount; ++index)
      tenants.SpawnTask([this, index] { RunTenant(index); });
    SleepUntil(start_time_);
    // The log and the heartbeats cost the same under every policy.
    double put_count = 0;
    cluster_.GetBucket("us").SetInterceptor(
        [&](const InterceptedRequest& request, RequestBehavior&) {
          put_count +=
              IsPut(request, "manifests/") || IsPut(request, "layers/") || IsPut(request, "pack");
        });
    double owned_count = 0;
    constexpr int kSampleCount = 10;
    for (int sample = 1; sample <= kSampleCount; ++sample) {
      SleepUntil(start_time_ + kMeasuredDuration * sample / kSampleCount);
      const auto listing =
          cluster_.CallAdministration("us-0", &Administration::ListDatabases, "", kDatabaseCount);
      for (const DatabaseStatus& status : listing.value().databases)
        owned_count += status.owner_node_id.has_value();
    }
    cluster_.GetBucket("us").SetInterceptor(nullptr);
    tenants.JoinAll();
    const double burst_count = first_latencies_ms_.size();
    std::ranges::sort(first_latencies_ms_);
    fmt::print(
        "bursts={} wake_share={:.2f} puts_per_burst={:.2f} first_request_mean_ms={:.1f} "
        "first_request_p90_ms={:.0f} owned_databases={:.0f}\n",
        burst_count, wake_count_ / burst_count, put_count / burst_count,
        std::reduce(first_latencies_ms_.begin(), first_latencies_ms_.end()) / burst_count,
        first_latencies_ms_.at(burst_count * 0.9), owned_count / kSampleCount);
  }

 private:
  Status CreateDatabase(const std::string& name) {
    RETURN_IF_ERROR(cluster_.CallAdministration("us-0", &Administration::CreateDatabase, name,
                                                DatabaseSettings{}));
    RETURN_IF_ERROR(TestCluster::Client(cluster_, "us-0", name)
                        .ExecuteSql({"CREATE TABLE items(id INTEGER PRIMARY KEY, value)"}));
    return cluster_.CallAdministration("us-0", &Administration::SleepDatabase, name,
                                       CacheDrop::kAll);
  }

  // A burst starts with a read. 70% of the bursts only read.
  void RunTenant(size_t index) {
    std::mt19937_64 random(index);
    TestCluster::Client client(cluster_, "us-0", std::to_string(index));
    for (TimePoint time = GetTime();
         (time += DrawLognormal(random, 180, 2)) < start_time_ + kMeasuredDuration;) {
      const bool has_writes = random() % 10 < 3;
      SleepUntil(time);
      const QueryResult first = client.ExecuteSql({kCountItems}).value();
      if (time >= start_time_) {
        first_latencies_ms_.push_back(1000 * ToSeconds(GetTime() - time));
        wake_count_ += first.response.timing.wake_time > Duration::zero();
      }
      while (random() % 5 != 0) {
        SleepUntil(time += DrawLognormal(random, 1, 1));
        WAKEDB_CHECK(
            client.ExecuteSql({has_writes && random() % 2 == 0 ? kInsertItem : kCountItems}));
      }
    }
  }

  TestCluster& cluster_;
  TimePoint start_time_;
  std::vector<double> first_latencies_ms_;
  size_t wake_count_ = 0;
};

}  // namespace
}  // namespace wakedb

int main(int argc, char** argv) {
  using namespace wakedb;
  if (argc != 3) {
    fmt::print(stderr, "usage: sleep_policy_experiment IDLE_TIMEOUT_SECONDS MAX_OPEN_DATABASES\n");
    return 2;
  }
  TestClusterOptions options{.nodes_per_region = 1};
  options.database.idle_timeout = std::chrono::seconds(std::strtoul(argv[1], nullptr, 10));
  options.database.ownership_timeout = 0s;
  options.database.max_open_databases = std::strtoul(argv[2], nullptr, 10);
  RunWithCluster(options, [](TestCluster& cluster) { SleepExperiment(cluster).RunAndPrint(); });
}
