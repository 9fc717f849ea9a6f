// R2 and R3: one database with a high write rate, and a replica in each other region.

#include <spdlog/spdlog.h>

#include "bench/core/arrivals.h"
#include "bench/dataset/random.h"
#include "bench/scenarios/replicated_database.h"
#include "bench/scenarios/scenarios.h"
#include "runtime/sync.h"

namespace wakedb::bench {
namespace {

// The measured lag exceeds the real lag by up to this interval and one local request.
constexpr Duration kPollInterval = 2ms;
constexpr Duration kBoundMargin = 100ms;
// Polling continues this long after the last write.
constexpr Duration kMaxLag = 5s;
constexpr double kQuietWriteRate = 20;
constexpr double kSessionRate = 50;
constexpr size_t kQueriesPerKey = ReplicatedDatabase::kQueriesPerKey;

struct ReplicasOptions {
  double write_rate = 5000;
  double read_rate = 300;
  size_t key_count = 500;
  double seconds = 30;
  size_t warmup_seconds = 15;
  bool weakens_reads = false;
};

struct ReplicaShare {
  std::atomic<uint64_t> read_count = 0;
  std::atomic<uint64_t> replica_count = 0;

  void RecordOutcome(const Outcome& outcome) {
    ++read_count;
    if (outcome.is_replica) ++replica_count;
  }
  double GetPercent() const { return 100.0 * replica_count / read_count; }
};

struct Region {
  const NodeProcess* node = nullptr;
  Duration round_trip = 1h;
  LsnTimeline visibility;
  ReplicaShare share;

  Freshness GetBound() const { return {.max_staleness = round_trip + kBoundMargin}; }
};

// Sums over a set of nodes.
struct ResourceUsage {
  double cpu_seconds = 0;
  double pushed_bytes = 0;
  double skip_count = 0;
  double store_bytes = 0;
  double store_request_count = 0;
};

Result<ResourceUsage> FetchUsage(std::span<const NodeProcess> nodes,
                                 const ResourceUsage& start = {}) {
  constexpr std::pair<const char*, double ResourceUsage::*> kMetrics[] = {
      {"wakedb_replication_sent_bytes_total", &ResourceUsage::pushed_bytes},
      {"wakedb_replica_skips_total", &ResourceUsage::skip_count},
      {"wakedb_store_bytes_total", &ResourceUsage::store_bytes},
      {"wakedb_store_attempts_total", &ResourceUsage::store_request_count}};
  ResourceUsage usage{-start.cpu_seconds, -start.pushed_bytes, -start.skip_count,
                      -start.store_bytes, -start.store_request_count};
  for (const NodeProcess& node : nodes) {
    usage.cpu_seconds += node.ReadCpuSeconds();
    for (const auto& [name, field] : kMetrics) {
      ASSIGN_OR_RETURN(const double value, node.FetchMetric(name));
      usage.*field += value;
    }
  }
  return usage;
}

class ReplicasRun {
 public:
  ReplicasRun(const ReplicasOptions& options, ScenarioContext& context, const Fleet& fleet)
      : options_(options),
        context_(context),
        nodes_(context.cluster.GetProcesses()),
        hot_(context, fleet.GetName(0), options.key_count, options.weakens_reads),
        quiet_(context, fleet.GetName(1), 1, options.weakens_reads),
        regions_(nodes_.size() - 1) {
    for (size_t index = 0; index < regions_.size(); ++index)
      regions_[index].node = &nodes_[index + 1];
  }

  Status RunPhases() {
    RETURN_IF_ERROR(WarmOwner());
    RETURN_IF_ERROR(context_.cluster.SetStoreProfile(context_.profile));
    MeasureForwarding();
    MeasureWarming();
    return MeasureSteadyState();
  }

 private:
  const Endpoint& GetOwner() const { return nodes_[0].endpoint; }
  Region& SelectRegion(uint64_t number) { return regions_[number % regions_.size()]; }
  double GetTotalReadRate() const { return options_.read_rate * regions_.size(); }

  // `handler` also receives 32 random bits.
  void StartArrivals(TaskGroup& tasks, double rate, double seconds,
                     std::function<void(const Arrival&, uint32_t)> handler) {
    tasks.SpawnTask([rate, seconds, handler = std::move(handler),
                     seed = HashNumber(~context_.seed, ++process_count_)] {
      RunArrivals({.rate = rate, .seconds = seconds, .seed = seed}, [&](const Arrival& arrival) {
        handler(arrival, HashNumber(seed, arrival.index));
      });
    });
  }

  void StartWrites(TaskGroup& tasks, ReplicatedDatabase& database, double rate, double seconds) {
    StartArrivals(tasks, rate, seconds, [&](const Arrival& arrival, uint32_t random) {
      writes_.RecordOutcome(database.SendWrite(GetOwner(), random, arrival.scheduled_time));
    });
  }

  // A miss under the write lock stalls all writers. Each key therefore gets enough inserts to split
  // its index page, which reads the page's siblings.
  Status WarmOwner() {
    RETURN_IF_ERROR(hot_.CreateWriteTable());
    RETURN_IF_ERROR(quiet_.CreateWriteTable());
    RETURN_IF_ERROR(quiet_.SendWrite(GetOwner(), 0, GetTime()).status);
    Recorder writes;
    RunArrivals(
        {.concurrency = 1024, .count = options_.key_count * 150}, [&](const Arrival& arrival) {
          writes.RecordOutcome(hot_.SendWrite(GetOwner(), arrival.index, arrival.scheduled_time));
        });
    context_.report.AddMeasurements("setup_writes", writes.MergeWorkers());
    return RunOnAllWorkers(options_.key_count * kQueriesPerKey, [&](size_t index) {
      return hot_.SendRead(GetOwner(), index, {}, GetTime()).status;
    });
  }

  // Linearizable reads create no replica. The fastest one gives the region's round trip.
  void MeasureForwarding() {
    Recorder reads;
    std::mutex mutex;
    TaskGroup tasks;
    StartArrivals(tasks, GetTotalReadRate(), 3, [&](const Arrival& arrival, uint32_t random) {
      Region& region = SelectRegion(arrival.index);
      const Outcome outcome =
          hot_.SendRead(region.node->endpoint, random, {}, arrival.scheduled_time);
      reads.RecordOutcome(outcome);
      const std::lock_guard lock(mutex);
      region.round_trip = std::min<Duration>(region.round_trip, outcome.latency / 1ms * 1ms);
    });
    tasks.JoinAll();
    context_.report.AddMeasurements("forwarded_reads", reads.MergeWorkers());
    quiet_region_.node = regions_[0].node;
    quiet_region_.round_trip = regions_[0].round_trip;
  }

  // Each region cycles through the working set, so its first pass repeats no query.
  void MeasureWarming() {
    Recorder forwarded_reads;
    Recorder replica_reads;
    std::vector<ReplicaShare> shares(options_.warmup_seconds);
    const TimePoint start_time = GetTime();
    TaskGroup tasks;
    StartWrites(tasks, hot_, options_.write_rate, shares.size());
    StartArrivals(tasks, GetTotalReadRate(), shares.size(), [&](const Arrival& arrival, uint32_t) {
      const Region& region = SelectRegion(arrival.index);
      const Outcome outcome = hot_.SendRead(region.node->endpoint, arrival.index / regions_.size(),
                                            region.GetBound(), arrival.scheduled_time);
      (outcome.is_replica ? replica_reads : forwarded_reads).RecordOutcome(outcome);
      const size_t second = (arrival.scheduled_time - start_time) / 1s;
      shares[std::min(second, shares.size() - 1)].RecordOutcome(outcome);
    });
    StartPolling(tasks, quiet_, quiet_region_, start_time + std::ssize(shares) * 1s);
    tasks.JoinAll();
    context_.report.AddMeasurements("cold_forwarded_reads", forwarded_reads.MergeWorkers());
    context_.report.AddMeasurements("cold_replica_reads", replica_reads.MergeWorkers());
    for (size_t second = 0; second < shares.size(); ++second) {
      context_.report.sections["warming"]["replica_percent"][fmt::format("{}s", second + 1)] =
          shares[second].GetPercent();
    }
  }

  void StartPolling(TaskGroup& tasks, ReplicatedDatabase& database, Region& region,
                    TimePoint end_time) {
    tasks.SpawnTask([&, end_time] {
      for (; GetTime() < end_time; SleepFor(kPollInterval)) {
        const Outcome outcome = database.SendRead(region.node->endpoint, 1,
                                                  ReplicatedDatabase::kAnyFreshness, GetTime());
        polls_.RecordOutcome(outcome);
        if (outcome.is_replica) region.visibility.RecordLsn(outcome.token.lsn, GetTime());
      }
    });
  }

  void SendBoundedRead(ReplicatedDatabase& database, Region& region, size_t query_index,
                       const Arrival& arrival) {
    const Outcome outcome = database.SendRead(region.node->endpoint, query_index, region.GetBound(),
                                              arrival.scheduled_time);
    bounded_reads_.RecordOutcome(outcome);
    region.share.RecordOutcome(outcome);
  }

  // Writes through any region, then reads that write in two regions with its highest token.
  void RunSession(const Arrival& arrival, size_t key_index) {
    Outcome outcome = hot_.SendWrite(nodes_[arrival.index % nodes_.size()].endpoint, key_index,
                                     arrival.scheduled_time);
    session_writes_.RecordOutcome(outcome);
    for (int step = 0; step < 2 && outcome.status; ++step) {
      outcome = hot_.SendRead(SelectRegion(HashNumber(key_index, step)).node->endpoint, 0,
                              {std::nullopt, outcome.token}, GetTime());
      session_reads_.RecordOutcome(outcome);
      session_share_.RecordOutcome(outcome);
    }
  }

  void RunSteadyLoad() {
    TaskGroup tasks;
    StartWrites(tasks, hot_, options_.write_rate, options_.seconds);
    StartWrites(tasks, quiet_, kQuietWriteRate, options_.seconds);
    StartArrivals(tasks, GetTotalReadRate(), options_.seconds,
                  [&](const Arrival& arrival, uint32_t random) {
                    SendBoundedRead(hot_, SelectRegion(arrival.index), random, arrival);
                  });
    StartArrivals(tasks, options_.read_rate, options_.seconds,
                  [&](const Arrival& arrival, uint32_t) {
                    SendBoundedRead(quiet_, quiet_region_, 1, arrival);
                  });
    StartArrivals(tasks, kSessionRate, options_.seconds,
                  std::bind_front(&ReplicasRun::RunSession, this));
  }

  Status MeasureSteadyState() {
    spdlog::info("measuring seconds={}", options_.seconds);
    ASSIGN_OR_RETURN(ResourceUsage owner, FetchUsage(nodes_.first(1)));
    ASSIGN_OR_RETURN(ResourceUsage replicas, FetchUsage(nodes_.subspan(1)));
    ASSIGN_OR_RETURN(StoreCounters store, context_.cluster.FetchStoreCounters());
    const TimePoint start_time = GetTime();
    const TimePoint end_time =
        start_time + std::chrono::round<Duration>(options_.seconds * 1s) + kMaxLag;
    TaskGroup pollers;
    for (Region& region : regions_) StartPolling(pollers, hot_, region, end_time);
    StartPolling(pollers, quiet_, quiet_region_, end_time);
    RunSteadyLoad();
    const double seconds = ToSeconds(GetTime() - start_time);
    ASSIGN_OR_RETURN(owner, FetchUsage(nodes_.first(1), owner));
    ASSIGN_OR_RETURN(replicas, FetchUsage(nodes_.subspan(1), replicas));
    ASSIGN_OR_RETURN(store, context_.cluster.FetchStoreCounters(store));
    pollers.JoinAll();

    Report& report = context_.report;
    report.AddMeasurements("writes", writes_.MergeWorkers());
    report.AddMeasurements("bounded_reads", bounded_reads_.MergeWorkers());
    report.AddMeasurements("session_writes", session_writes_.MergeWorkers());
    report.AddMeasurements("session_reads", session_reads_.MergeWorkers());
    report.AddMeasurements("polls", polls_.MergeWorkers());
    report.AddStoreCounters("per_second", store, seconds);
    double commit_count = 0;
    double max_excess_ms = -INFINITY;
    double min_percent = 100;
    for (const Region& region : regions_) {
      const Histogram lag = ReportRegion(region.node->region, hot_, region, start_time);
      commit_count = lag.GetCount();
      max_excess_ms =
          std::max(max_excess_ms, GetQuantileMs(lag, 0.99) - ToSeconds(region.round_trip) * 500);
      min_percent = std::min(min_percent, region.share.GetPercent());
    }
    ReportRegion("quiet_database", quiet_, quiet_region_, start_time);
    const double replica_count = regions_.size();
    report.sections["headline"] = {
        {"commits_per_second", commit_count / seconds},
        {"owner_cores", owner.cpu_seconds / seconds},
        {"cores_per_replica", replicas.cpu_seconds / seconds / replica_count},
        {"pushed_bytes_per_commit_and_replica", owner.pushed_bytes / commit_count / replica_count},
        {"store_bytes_per_commit_and_replica", replicas.store_bytes / commit_count / replica_count},
        {"store_requests_per_second_and_replica",
         replicas.store_request_count / seconds / replica_count},
        {"store_dollars_per_hour", store.ComputeDollars() / seconds * 3600},
        {"snapshot_skips", owner.skip_count},
        {"session_replica_percent", session_share_.GetPercent()},
        {"max_p99_lag_over_half_rtt_ms", max_excess_ms},
        {"min_replica_percent", min_percent}};
    return {};
  }

  Histogram ReportRegion(const std::string& name, const ReplicatedDatabase& database,
                         const Region& region, TimePoint start_time) {
    Histogram lag =
        database.GetAcknowledgements().ComputeLag(region.visibility, start_time, GetTime());
    context_.report.sections["replicas"][name] = {{"rtt_ms", region.round_trip / 1ms},
                                                  {"lag_p50_ms", GetQuantileMs(lag, 0.5)},
                                                  {"lag_p99_ms", GetQuantileMs(lag, 0.99)},
                                                  {"lag_max_ms", GetQuantileMs(lag, 1)},
                                                  {"replica_percent", region.share.GetPercent()}};
    return lag;
  }

  const ReplicasOptions& options_;
  ScenarioContext& context_;
  // The owner, then one node for each of `regions_`.
  const std::span<const NodeProcess> nodes_;
  ReplicatedDatabase hot_;
  // Shares the connection to the first replica region with `hot_`.
  ReplicatedDatabase quiet_;
  std::vector<Region> regions_;
  Region quiet_region_;
  uint64_t process_count_ = 0;
  Recorder writes_;
  Recorder bounded_reads_;
  Recorder session_writes_;
  Recorder session_reads_;
  Recorder polls_;
  ReplicaShare session_share_;
};

}  // namespace

Scenario ConfigureReplicas(CLI::App& command) {
  auto options = std::make_shared<ReplicasOptions>();
  command.description("One database with a high write rate and a replica in each other region");
  AddNumberOption(command, "--rate", options->write_rate, 1, "Commits per second");
  AddNumberOption(command, "--read-rate", options->read_rate, 1, "Reads per second in each region");
  AddNumberOption(command, "--keys", options->key_count, 1, "Keys in the working set");
  AddNumberOption(command, "--seconds", options->seconds, 1, "Duration of the measurement");
  AddNumberOption(command, "--warmup-seconds", options->warmup_seconds, 1,
                  "Duration of the load on cold replicas before the measurement");
  command.add_flag("--weaken-reads", options->weakens_reads,
                   "Omit the bounds and tokens from requests, to show that the checks then fail");
  return [options](ScenarioContext& context) -> Status {
    if (context.cluster.GetNodeCount() != 1 || context.cluster.GetProcesses().size() < 2) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "replicas needs --cluster with at least 2 regions of 1 node each");
    }
    ASSIGN_OR_RETURN(const Fleet* fleet, context.CreateFleet(context.source, 2));
    return ReplicasRun(*options, context, *fleet).RunPhases();
  };
}

}  // namespace wakedb::bench
