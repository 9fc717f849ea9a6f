// Usage: store_experiments get-hedging | put-hedging | throttling | congestion | partitions |
// few-objects | shared-bucket | tls-triggers | shared-link | overhead

#include <fmt/ranges.h>

#include <future>
#include <map>

#include "runtime/real/real_runtime.h"
#include "runtime/sync.h"
#include "store/s3_signer.h"
#include "tests/store/shared_bucket_workload.h"
#include "tests/store/tls_fleet_workload.h"
#include "tests/support/forwarding_store.h"

namespace wakedb {
namespace {

using Quantiles = std::vector<double>;

std::string FormatLatency(const LatencySamples& samples) {
  return fmt::format("{:.0f} / {:.0f}", samples.GetQuantileMs(0.5), samples.GetQuantileMs(0.99));
}

// Runs each row's simulation on its own thread.
template <typename Input>
void PrintRows(const std::vector<Input>& inputs, const auto& format_row) {
  std::vector<std::future<std::string>> rows;
  rows.reserve(inputs.size());
  for (const Input& input : inputs)
    rows.push_back(std::async(std::launch::async, format_row, input));
  for (auto& row : rows) fmt::print("{}", row.get());
}

void CompareGetHedging() {
  fmt::print("| Quantiles | Round 1 | Index lookup | Join | All | GET/s | MB/s | $/hour |\n");
  PrintRows<Quantiles>(
      {{},
       {0.95},
       {0.9},
       {0.75},
       {0.5},
       {0.25},
       {0},
       {0.75, 0.95},
       {0.5, 0.9},
       {0.25, 0.75},
       {0, 0.9},
       {0, 0.5},
       {0, 0}},
      [](const Quantiles& quantiles) {
        const FleetResult result =
            RunFleetWorkload({.scheduler = {.get_hedge_quantiles = quantiles},
                              .duration = 60s,
                              .commits_per_second = 0});
        return fmt::format("| {} | {} | {} | {} | {} | {:.0f} | {:.0f} | {:.1f} |\n", quantiles,
                           FormatLatency(result.first_rounds), FormatLatency(result.index_lookups),
                           FormatLatency(result.joins), FormatLatency(result.wakes),
                           result.gets_per_second, result.get_bytes_per_second / 1e6,
                           result.gets_per_second * 3600 * 0.4e-6);
      });
}

void ComparePutHedging() {
  fmt::print("| Profile | Quantiles | Commit | p99.9 | PUT/s | GET/s | $/hour |\n");
  for (const char* profile : {"standard", "express"}) {
    PrintRows<Quantiles>(
        {{}, {0.98}, {0.95}, {0.9}, {0.75}, {0.5}, {0}}, [&](const Quantiles& quantiles) {
          const FleetResult result =
              RunFleetWorkload({.profile = profile,
                                .scheduler = {.put_hedge_quantiles = quantiles},
                                .duration = 60s,
                                .wakes_per_second = 0});
          return fmt::format(
              "| {} | {} | {} | {:.0f} | {:.0f} | {:.0f} | {:.1f} |\n", profile, quantiles,
              FormatLatency(result.commits), result.commits.GetQuantileMs(0.999),
              result.puts_per_second, result.gets_per_second,
              (result.puts_per_second * 5e-6 + result.gets_per_second * 0.4e-6) * 3600);
        });
  }
}

void MeasureThrottling() {
  fmt::print(
      "| Load | Commit | Claim | Flush | Wake | Wakes done | Failed | Time to failure | Useful "
      "GET/s | GET/s | PUT/s |\n");
  const std::vector<std::pair<std::string_view, FleetWorkload>> workloads = {
      {"standard, peak", {}},
      {"standard, 3 x peak", {.wakes_per_second = 1250}},
      {"faulty, peak", {.profile = "faulty"}},
      {"throttled, 333 lookups/s",
       {.profile = "throttled", .wakes_per_second = 333, .only_index_lookups = true}},
      {"throttled, 200 mixed/s", {.profile = "throttled", .wakes_per_second = 200}},
      {"throttled, 640 mixed/s", {.profile = "throttled", .wakes_per_second = 640}},
      {"the same, 3 nodes", {.profile = "throttled", .node_count = 3, .wakes_per_second = 640}},
      {"throttled, 2,750 lookups/s",
       {.profile = "throttled", .wakes_per_second = 2750, .only_index_lookups = true}},
  };
  PrintRows(workloads, [](const auto& input) {
    auto [name, workload] = input;
    workload.duration = 30s;
    const FleetResult result = RunFleetWorkload(workload);
    return fmt::format("| {} | {} | {} | {} | {} | {} | {} | {} | {:.0f} | {:.0f} | {:.0f} |\n",
                       name, FormatLatency(result.commits), FormatLatency(result.claims),
                       FormatLatency(result.flushes), FormatLatency(result.wakes),
                       result.wakes.successes.size(), result.wakes.failure_count,
                       FormatLatency(result.refusals), result.useful_gets_per_second,
                       result.gets_per_second, result.puts_per_second);
  });
}

// One node, whose link of 200 MB/s carries 150 wakes/s without hedges.
void MeasureCongestion() {
  fmt::print(
      "| Load | Commit | Wake | Wakes/s | Failed/s | Time to failure | Useful GET/s | GET/s | "
      "Timeouts |\n");
  std::vector<std::pair<std::string, FleetWorkload>> workloads;
  const FleetWorkload base{.node_count = 1, .duration = 30s, .commits_per_second = 80};
  for (const bool is_fair : {false, true}) {
    for (const auto& [initial_rate, rate] :
         {std::pair{20, 40}, {20, 100}, {20, 150}, {20, 450}, {20, 1500}, {450, 100}}) {
      FleetWorkload workload = base;
      workload.wakes_per_second = rate;
      workload.link = {.is_fair = is_fair};
      workload.initial_duration = 20s;
      workload.initial_wakes_per_second = initial_rate;
      workloads.emplace_back(fmt::format("{}, {} then {}/s", is_fair ? "fair" : "FIFO",
                                         workload.initial_wakes_per_second, rate),
                             workload);
    }
  }
  for (const auto& [initial_profile, profile] :
       {std::pair{"local", "standard"}, {"standard", "faulty"}}) {
    FleetWorkload workload = base;
    workload.initial_duration = 20s;
    workload.initial_wakes_per_second = workload.wakes_per_second = 150;
    workload.initial_profile = initial_profile;
    workload.profile = profile;
    workloads.emplace_back(fmt::format("no link limit, {} then {}", initial_profile, profile),
                           workload);
  }
  PrintRows(workloads, [](const auto& input) {
    const FleetResult result = RunFleetWorkload(input.second);
    const double seconds = ToSeconds(input.second.duration);
    return fmt::format("| {} | {} | {} | {:.0f} | {:.1f} | {} | {:.0f} | {:.0f} | {} |\n",
                       input.first, FormatLatency(result.commits), FormatLatency(result.wakes),
                       result.wakes.successes.size() / seconds,
                       result.wakes.failure_count / seconds, FormatLatency(result.refusals),
                       result.useful_gets_per_second, result.gets_per_second, result.timeout_count);
  });
}

void MeasureHotPartition() {
  fmt::print(
      "| Nodes | Hot wakes/s | Other wakes | Failed | Hot wakes | Done | Failed | Commit |\n");
  PrintRows<std::pair<size_t, double>>(
      {{3, 0}, {3, 150}, {3, 640}, {24, 150}, {24, 640}}, [](const auto& input) {
        const auto [node_count, hot_rate] = input;
        const FleetResult result = RunFleetWorkload({.node_count = node_count,
                                                     .duration = 30s,
                                                     .wakes_per_second = 200,
                                                     .commits_per_second = 200,
                                                     .hot_wakes_per_second = hot_rate});
        return fmt::format("| {} | {} | {} | {} | {} | {} | {} | {} |\n", node_count, hot_rate,
                           FormatLatency(result.wakes), result.wakes.failure_count,
                           FormatLatency(result.hot_wakes), result.hot_wakes.successes.size(),
                           result.hot_wakes.failure_count, FormatLatency(result.commits));
      });
}

// Without hedges, 417 wakes/s use 85% of the rate limit of the fullest partition.
void MeasureFewObjects() {
  fmt::print("| Wakes/s | Seed | Wake | Join | Index lookup | Failed | GET/s |\n");
  PrintRows<std::pair<double, uint64_t>>(
      {{300, 1}, {300, 2}, {417, 1}, {417, 2}}, [](const auto& input) {
        const auto [rate, seed] = input;
        const FleetResult result = RunFleetWorkload({.seed = seed,
                                                     .node_count = 3,
                                                     .wakes_per_second = rate,
                                                     .commits_per_second = 0,
                                                     .reads_few_objects = true});
        return fmt::format("| {} | {} | {} | {} | {} | {} | {:.0f} |\n", rate, seed,
                           FormatLatency(result.wakes), FormatLatency(result.joins),
                           FormatLatency(result.index_lookups), result.wakes.failure_count,
                           result.gets_per_second);
      });
}

class InstantStore final : public ForwardingStore {
 public:
  Result<StoredObject> GetObject(const std::string&, std::optional<ByteRange>,
                                 const StoreContext&) override {
    return StoredObject{};
  }
};

void MeasureSharedBucket() {
  fmt::print(
      "| Link | Replicas | Seconds | Commit | Failed | Wake | Failed | Replica reads served | "
      "Takeovers |\n");
  std::vector<SharedBucketWorkload> workloads;
  for (const bool is_fair : {false, true}) {
    for (const size_t replica_count : {800, 3200})
      workloads.push_back(
          {.is_link_fair = is_fair, .replica_count = replica_count, .duration = 60s});
  }
  PrintRows(workloads, [](const SharedBucketWorkload& workload) {
    std::string rows;
    Duration end_time{};
    for (const SharedBucketPeriod& period : RunSharedBucketWorkload(workload)) {
      rows += fmt::format("| {} | {} | {} | {} | {} | {} | {} | {} | {} |\n",
                          workload.is_link_fair ? "Fair" : "FIFO", workload.replica_count,
                          ToSeconds(end_time += kSharedBucketPeriod), FormatLatency(period.commits),
                          period.commits.failure_count, FormatLatency(period.wakes),
                          period.wakes.failure_count, period.replica_reads.successes.size(),
                          period.takeover_count);
    }
    return rows;
  });
}

void MeasureTlsTriggers() {
  fmt::print(
      "| Nodes | Utilization | Trigger | Normal | Recovery, s | Failed | Handshakes | Attempts per "
      "request |\n");
  for (const TlsFleetWorkload& fleet :
       std::vector<TlsFleetWorkload>{{.local_node_count = 1},
                                     {.local_node_count = 10},
                                     {.local_node_count = 10, .utilization = 0.25},
                                     {.local_node_count = 60},
                                     {.local_node_count = 11, .remote_node_count = 121}}) {
    PrintRows<std::pair<Duration, double>>(
        {{1s, 1}, {3s, 1}, {10s, 1}, {3s, 5}}, [&](const auto& trigger) {
          TlsFleetWorkload workload = fleet;
          std::tie(workload.trigger_duration, workload.load_factor) = trigger;
          workload.duration = 20s;
          const TlsFleetResult result = RunTlsFleetWorkload(workload);
          const TlsFleetSecond sum = result.SumSeconds();
          return fmt::format(
              "| {} + {} | {} | {} s, load x {} | {} | {} | {} | {} | {:.2f} |\n",
              fleet.local_node_count, fleet.remote_node_count, fleet.utilization,
              ToSeconds(trigger.first), trigger.second, FormatLatency(result.normal.requests),
              result.GetRecoverySeconds(), sum.requests.failure_count, sum.handshake_count,
              static_cast<double>(sum.attempt_count) /
                  static_cast<double>(sum.requests.successes.size() + sum.requests.failure_count));
        });
  }
}

// The link carries 150 wakes/s. The rows are of the 10 s that follow 30 s at 450 wakes/s.
void MeasureSharedLink() {
  fmt::print("| Nodes | Link | Wakes/s | Commit | Wake | Useful GET/s | Timeouts |\n");
  std::vector<FleetWorkload> workloads;
  for (const auto& [node_count, is_fair] :
       {std::pair<size_t, bool>{1, false}, {4, false}, {11, false}, {11, true}, {40, false}}) {
    for (const double rate : {450, 100}) {
      workloads.push_back({.node_count = node_count,
                           .duration = 10s,
                           .wakes_per_second = rate,
                           .commits_per_second = 80,
                           .link = LinkOptions{.is_fair = is_fair},
                           .shares_link = true,
                           .warm_up_wakes_per_second = 50,
                           .initial_duration = 30s,
                           .initial_wakes_per_second = 450});
    }
  }
  PrintRows(workloads, [](const FleetWorkload& workload) {
    const FleetResult result = RunFleetWorkload(workload);
    return fmt::format("| {} | {} | {} | {} | {} | {:.0f} | {} |\n", workload.node_count,
                       workload.link->is_fair ? "Fair" : "FIFO", workload.wakes_per_second,
                       FormatLatency(result.commits), FormatLatency(result.wakes),
                       result.useful_gets_per_second, result.timeout_count);
  });
}

void MeasureOverhead() {
  constexpr size_t kCallCount = 200000;
  for (const size_t worker_count : {1, 2, 4, 8}) {
    RunOnRealRuntime({.worker_count = worker_count}, [&] {
      const auto store = CreateScheduledStore(std::make_shared<InstantStore>());
      const TimePoint start_time = GetTime();
      const auto finished = std::make_shared<Semaphore>(0);
      for (size_t worker = 0; worker < worker_count; ++worker) {
        GetRuntime().SpawnFiber(worker, [store, finished] {
          WAKEDB_CHECK(RunConcurrently(kCallCount, 64, [&](size_t index) -> Status {
            RETURN_IF_ERROR(store->GetObject("key", ByteRange{0, 1},
                                             {.deadline = kNoDeadline, .tenant = index}));
            return {};
          }));
          finished->ReleasePermit();
        });
      }
      for (size_t worker = 0; worker < worker_count; ++worker) finished->AcquirePermit();
      fmt::print("{} workers: {:.0f} GET/s\n", worker_count,
                 worker_count * kCallCount / ToSeconds(GetTime() - start_time));
    });
  }
  RunOnRealRuntime({}, [] {
    S3Signer signer(S3Credentials{"access-key", "secret-key"}, "us-east-1");
    const TimePoint start_time = GetTime();
    for (size_t i = 0; i < kCallCount; ++i) {
      HttpRequest request{.target = "/bucket/7/layers/0123456789abcdef0123456789abcdef",
                          .headers = {{"host", "localhost"}, {"range", "bytes=0-65535"}}};
      signer.SignRequest(request, GetWallTime());
    }
    fmt::print("signature: {:.1f} us\n", ToSeconds(GetTime() - start_time) * 1e6 / kCallCount);
  });
}

}  // namespace
}  // namespace wakedb

int main(int argc, char** argv) {
  const std::map<std::string, void (*)()> experiments = {
      {"get-hedging", wakedb::CompareGetHedging},     {"put-hedging", wakedb::ComparePutHedging},
      {"throttling", wakedb::MeasureThrottling},      {"congestion", wakedb::MeasureCongestion},
      {"partitions", wakedb::MeasureHotPartition},    {"few-objects", wakedb::MeasureFewObjects},
      {"shared-bucket", wakedb::MeasureSharedBucket}, {"overhead", wakedb::MeasureOverhead},
      {"tls-triggers", wakedb::MeasureTlsTriggers},   {"shared-link", wakedb::MeasureSharedLink}};
  if (argc != 2 || !experiments.contains(argv[1])) {
    fmt::print(stderr,
               "usage: store_experiments "
               "get-hedging|put-hedging|throttling|congestion|partitions|few-objects|"
               "shared-bucket|tls-triggers|shared-link|overhead\n");
    return 2;
  }
  experiments.at(argv[1])();
}
