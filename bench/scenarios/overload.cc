// X2: a mix of reads, commits and wakes at half of a node's capacity, then at a multiple of it, and
// then at half of it again.

#include <spdlog/spdlog.h>

#include <numeric>

#include "bench/core/hrana.h"
#include "bench/core/workload.h"
#include "bench/dataset/random.h"
#include "bench/scenarios/scenarios.h"
#include "runtime/sync.h"

namespace wakedb::bench {
namespace {

enum RequestKind : uint8_t { kRead, kCommit, kWake, kRequestKindCount };
constexpr const char* kKindNames[] = {"reads", "commits", "wakes"};
constexpr size_t kWarmKeyCount = 50;
constexpr double kNormalLoad = 0.5;
constexpr double kPhaseSeconds = 15;
constexpr double kDrainSeconds = 5;
constexpr size_t kCapacityConcurrency = 1024;

struct OverloadOptions {
  size_t database_count = 250;
  size_t sleeping_count = 4000;
  // These are the ratios of one region's peak.
  double miss_fraction = 0.1;
  double commit_fraction = 0.026;
  double wake_fraction = 0.00027;
  double factor = 3;
  double seconds = 60;
  size_t connection_count = 4096;
};

struct PhaseResult {
  double GetGoodput(size_t kind) const { return answered[kind].latency.GetCount() / seconds; }
  double GetTotalGoodput() const {
    return GetGoodput(kRead) + GetGoodput(kCommit) + GetGoodput(kWake);
  }
  double GetP99Ms(size_t kind) const { return GetQuantileMs(answered[kind].latency, 0.99); }

  std::array<Measurements, kRequestKindCount> answered;
  double seconds = 0;
};

class Overload {
 public:
  Overload(const OverloadOptions& options, ScenarioContext& context)
      : options_(options), context_(context), cluster_(context.cluster) {}

  Status RunPhases() {
    ASSIGN_OR_RETURN(sleeping_fleet_,
                     context_.CreateFleet(context_.source, options_.sleeping_count));
    RETURN_IF_ERROR(sleeping_fleet_->SleepDatabases());
    ASSIGN_OR_RETURN(awake_fleet_, context_.CreateFleet(context_.source, options_.database_count));
    RETURN_IF_ERROR(
        RunOnAllWorkers(options_.database_count * kWarmKeyCount, [&](size_t index) -> Status {
          const size_t database_index = index % options_.database_count;
          const uint64_t key = HashNumber(database_index, index / options_.database_count);
          for (const auto kind : {OperationKind::kPrimaryKeyLookup, OperationKind::kInsert}) {
            RETURN_IF_ERROR(cluster_
                                .ExecuteOperation(0, awake_fleet_->GetName(database_index),
                                                  context_.dataset.BuildOperation(kind, key),
                                                  GetTime())
                                .status);
          }
          return {};
        }));
    RETURN_IF_ERROR(cluster_.SetStoreProfile(context_.profile));

    RunPhase("warm_up", {.concurrency = kCapacityConcurrency, .seconds = kPhaseSeconds});
    const PhaseResult capacity =
        RunPhase("capacity", {.concurrency = kCapacityConcurrency, .seconds = kPhaseSeconds});
    const auto run_at_load = [&](const char* name, double load, double seconds) {
      return RunPhase(name, {.rate = load * capacity.GetTotalGoodput(), .seconds = seconds});
    };
    run_at_load("settle", kNormalLoad, kDrainSeconds);
    const PhaseResult normal = run_at_load("normal", kNormalLoad, 2 * kPhaseSeconds);
    PhaseResult overload;
    // The next phases start on time, however long the backlog of this one lasts.
    TaskGroup phases;
    phases.SpawnTask(
        [&] { overload = run_at_load("overload", options_.factor, options_.seconds); });
    SleepFor(ToDuration(options_.seconds));
    phases.SpawnTask([&] { run_at_load("drain", kNormalLoad, kDrainSeconds); });
    SleepFor(ToDuration(kDrainSeconds));
    const PhaseResult after = run_at_load("after", kNormalLoad, kPhaseSeconds);
    phases.JoinAll();
    // The capacity falls when the cache becomes full, so it is measured on both sides.
    const PhaseResult final_capacity =
        RunPhase("final_capacity", {.concurrency = kCapacityConcurrency, .seconds = kPhaseSeconds});

    Json& headline = context_.report.sections["headline"];
    for (const RequestKind kind : {kRead, kCommit, kWake}) {
      headline[kKindNames[kind]] = {
          {"goodput_ratio",
           overload.GetGoodput(kind) /
               std::midpoint(capacity.GetGoodput(kind), final_capacity.GetGoodput(kind))},
          {"overload_p99_ratio", overload.GetP99Ms(kind) / normal.GetP99Ms(kind)},
          {"after_p99_ratio", after.GetP99Ms(kind) / normal.GetP99Ms(kind)}};
    }
    return cluster_.SetStoreProfile("local");
  }

 private:
  struct KindRecorder {
    Recorder answered;
    std::atomic<uint64_t> refused_count = 0;
    std::atomic<uint64_t> failed_count = 0;
    std::atomic<uint64_t> wrong_count = 0;
    // Arrivals that found every connection of their kind in use.
    std::atomic<uint64_t> unsent_count = 0;
  };

  PhaseResult RunPhase(const std::string& name, ArrivalOptions arrivals) {
    spdlog::info("starting_phase name={}", name);
    arrivals.seed = HashNumber(context_.seed, phase_count_++);
    std::array<KindRecorder, kRequestKindCount> recorders;
    const double start_cpu_seconds = cluster_.ReadNodeCpuSeconds();
    PhaseResult result;
    result.seconds = ToSeconds(RunArrivals(arrivals, [&](const Arrival& arrival) {
      const uint64_t seed = HashNumber(arrivals.seed, arrival.index);
      const double fraction = DrawFraction(seed, 0);
      const RequestKind kind = fraction < options_.wake_fraction ? kWake
                               : fraction < options_.wake_fraction + options_.commit_fraction
                                   ? kCommit
                                   : kRead;
      if (in_flight_counts_[kind]++ < options_.connection_count) {
        SendRequest(kind, seed, arrival.scheduled_time, recorders[kind]);
      } else {
        ++recorders[kind].unsent_count;
      }
      --in_flight_counts_[kind];
    }));
    const double core_count = (cluster_.ReadNodeCpuSeconds() - start_cpu_seconds) / result.seconds;
    for (const RequestKind kind : {kRead, kCommit, kWake}) {
      const KindRecorder& recorder = recorders[kind];
      const Measurements& answered = result.answered[kind] = recorder.answered.MergeWorkers();
      context_.report.sections["phases"][name + "_" + kKindNames[kind]] = {
          {"goodput", result.GetGoodput(kind)},
          {"p50_ms", GetQuantileMs(answered.latency, 0.5)},
          {"p99_ms", result.GetP99Ms(kind)},
          {"lateness_p99_ms", GetQuantileMs(answered.lateness, 0.99)},
          {"mean_gets",
           answered.timing.get_count / std::max<uint64_t>(1, answered.latency.GetCount())},
          {"refused", recorder.refused_count.load()},
          {"failed", recorder.failed_count.load()},
          {"unsent", recorder.unsent_count.load()},
          {"node_cores", core_count}};
      if (recorder.wrong_count > 0)
        context_.report.violations.push_back("wrong answers in phase " + name);
    }
    return result;
  }

  static double DrawFraction(uint64_t seed, uint64_t index) {
    return static_cast<double>(HashNumber(seed, index)) * 0x1p-64;
  }

  // It never retries: the offered load stands for first attempts and retries together.
  void SendRequest(RequestKind kind, uint64_t seed, TimePoint scheduled_time,
                   KindRecorder& recorder) {
    const size_t index =
        kind == kWake ? wake_count_++ : databases_.SelectIndex(HashNumber(seed, 1));
    const Fleet& fleet = kind == kWake ? *sleeping_fleet_ : *awake_fleet_;
    if (index >= fleet.GetSize()) {
      ++recorder.unsent_count;
      return;
    }
    const bool is_cold =
        kind == kWake || (kind == kRead && DrawFraction(seed, 2) < options_.miss_fraction);
    constexpr OperationKind kOperations[] = {OperationKind::kPrimaryKeyLookup,
                                             OperationKind::kInsert, OperationKind::kIndexLookup};
    const Operation operation = context_.dataset.BuildOperation(
        kOperations[kind], is_cold ? seed : HashNumber(index, seed % kWarmKeyCount), seed);
    const std::string body = EncodePipeline(operation.queries);
    Outcome outcome{.lateness = GetTime() - scheduled_time};
    const auto response = node_.SendRequest(BuildPipelineRequest(fleet.GetName(index), body, {}),
                                            outcome.retry_count);
    outcome.latency = GetTime() - scheduled_time;
    if (!response) {
      ++(response.HasError(ErrorCode::kOverloaded) ? recorder.refused_count
                                                   : recorder.failed_count);
    } else if (CheckPipelineResponse(response->body, operation.queries)) {
      ReadPipelineHeaders(response->headers, outcome);
      recorder.answered.RecordOutcome(outcome);
    } else {
      ++recorder.wrong_count;
    }
  }

  static Endpoint CopyWithoutRetries(const Endpoint& node) {
    Endpoint copy = Endpoint::CreateFromUrl(node.GetUrl(), node.GetBearerToken()).value();
    copy.DisableRetries();
    return copy;
  }

  const OverloadOptions& options_;
  ScenarioContext& context_;
  Cluster& cluster_;
  const Endpoint node_ = CopyWithoutRetries(cluster_.GetNode(0));
  const Distribution databases_ =
      Distribution::CreateZipfian(options_.database_count, kDefaultSkew);
  const Fleet* sleeping_fleet_ = nullptr;
  const Fleet* awake_fleet_ = nullptr;
  std::atomic<size_t> wake_count_ = 0;
  std::array<std::atomic<size_t>, kRequestKindCount> in_flight_counts_{};
  uint64_t phase_count_ = 0;
};

}  // namespace

Scenario ConfigureOverload(CLI::App& command) {
  auto options = std::make_shared<OverloadOptions>();
  command.description("Reads, commits and wakes at a multiple of one node's capacity");
  AddNumberOption(command, "--databases", options->database_count, 1, "Awake databases");
  AddNumberOption(command, "--sleeping", options->sleeping_count, 1,
                  "Databases to wake; further wakes are not sent");
  AddNumberOption(command, "--misses", options->miss_fraction, 0,
                  "Fraction of reads with a random key");
  AddNumberOption(command, "--commits", options->commit_fraction, 0,
                  "Fraction of requests that write");
  AddNumberOption(command, "--wakes", options->wake_fraction, 0, "Fraction of requests that wake");
  AddNumberOption(command, "--factor", options->factor, 0,
                  "Offered load, relative to the capacity");
  AddNumberOption(command, "--seconds", options->seconds, 1, "Duration of the overload");
  AddNumberOption(command, "--connections", options->connection_count, 1,
                  "Connections for each kind of request");
  return [options](ScenarioContext& context) { return Overload(*options, context).RunPhases(); };
}

}  // namespace wakedb::bench
