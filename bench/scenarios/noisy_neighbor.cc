// F2 and M1: reads, commits and wakes of ordinary tenants, alternately alone and beside tenants
// that use as much CPU or memory as they can.

#include <map>

#include "bench/core/hrana.h"
#include "bench/core/workload.h"
#include "bench/dataset/random.h"
#include "bench/scenarios/scenarios.h"
#include "runtime/sync.h"

namespace wakedb::bench {
namespace {

const std::vector<std::string> kNoiseKinds = {"scan",     "write", "function", "heap",
                                              "result",   "body",  "skipped",  "cte",
                                              "sessions", "disk",  "cold"};
constexpr char kSlowFunctionSql[] =
    "SELECT instr(hex(zeroblob(1000000)), hex(zeroblob(50000)) || 'x')";

struct NoisyNeighborOptions {
  std::vector<std::string> noise_kinds = {"scan", "write"};
  size_t noisy_database_count = 1;
  size_t connection_count = 32;
  double read_rate = 5000;
  double commit_rate = 500;
  double wake_rate = 50;
  double seconds = 5;
  size_t round_count = 3;
};

std::string FormatSeries(int64_t row_count) {
  return fmt::format(
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {}) ", row_count);
}

Query BuildNoiseQuery(std::string_view kind, const Table& table, uint64_t seed) {
  if (kind == "scan") {
    const int64_t row_count = 1 + DrawInteger(seed, 0, std::min<int64_t>(table.row_count, 1000000));
    return {fmt::format("SELECT count(*) FROM (SELECT * FROM {} NOT INDEXED LIMIT ?)", table.name),
            {row_count},
            {{row_count}}};
  }
  if (kind == "write") {  // Up to 16 MB, so about half go through the log and half become layers.
    return {FormatSeries(1 + DrawInteger(seed, 0, 16000)) +
            "REPLACE INTO noise SELECT i, randomblob(1000) FROM n"};
  }
  if (kind == "function") return {kSlowFunctionSql, {}, {{int64_t{0}}}};
  const int64_t row_id = 1 + DrawInteger(seed, 0, table.row_count - 1);
  if (kind == "skipped")
    return {fmt::format("SELECT * FROM {} WHERE rowid = {}", table.name, row_id)};
  if (kind == "cte") {  // Ten dependent misses, and then 14 MB.
    return {
        fmt::format("WITH RECURSIVE parent(id, depth) AS (SELECT ?, 0 UNION ALL SELECT 1 + t.rowid "
                    "* 7919 % {1}, depth + 1 FROM parent JOIN {0} t ON t.rowid = parent.id WHERE "
                    "depth < 10), large AS MATERIALIZED (SELECT hex(zeroblob(depth * 700000)) AS "
                    "text FROM parent WHERE depth = 10) SELECT length(text) FROM large",
                    table.name, table.row_count - 1),
        {row_id},
        {{int64_t{14000000}}}};
  }
  if (kind == "sessions" || kind == "disk") {  // 300 KB or 200 MB.
    return {"CREATE TEMP TABLE scratch AS " + FormatSeries(kind == "disk" ? 66000 : 100) +
            "SELECT zeroblob(3000) FROM n"};
  }
  if (kind == "cold") {  // Scattered rows or a range.
    if (DrawInteger(seed, 1, 2) == 0) {
      return {FormatSeries(5000) +
                  fmt::format(
                      "SELECT count(*) FROM n CROSS JOIN {} t ON t.rowid = 1 + (? + i * 7919) % {}",
                      table.name, table.row_count - 1),
              {row_id},
              {{int64_t{5000}}}};
    }
    const int64_t row_count = table.row_count / 10;
    return {
        fmt::format("SELECT count(*) FROM (SELECT * FROM {} NOT INDEXED WHERE rowid > ? LIMIT ?)",
                    table.name),
        {row_id / 2, row_count},
        {{row_count}}};
  }
  if (kind == "heap") {
    return {FormatSeries(50000) + "SELECT length(group_concat(hex(randomblob(500)), '')) FROM n",
            {},
            {{int64_t{50000000}}}};
  }
  if (kind == "result") {
    return {FormatSeries(1000) + "SELECT hex(zeroblob(10000)) FROM n",
            {},
            std::vector<Row>(1000, {std::string(20000, '0')})};
  }
  constexpr int64_t kBodyBytes = 20000000;
  return {"SELECT length(?)", {std::string(kBodyBytes, 'x')}, {{kBodyBytes}}};
}

// Gives up at `deadline`. Only a wrong answer is kCorrupt.
Outcome SendNoise(const Endpoint& node, std::string_view database, std::string_view kind,
                  const Query& query, TimePoint deadline) {
  const bool closes_stream = kind != "sessions" && kind != "disk";
  const std::string body =
      kind != "skipped"
          ? EncodePipeline({&query, 1}, QueryGrouping::kIndependent,
                           {.closes_stream = closes_stream})
          : fmt::format(R"({{"requests":[{{"type":"batch","batch":{{"steps":[)"
                        R"({{"stmt":{{"sql":"{}"}}}},{{"condition":{{"type":"error","step":0}},)"
                        R"("stmt":{{"sql":"{}"}}}}]}}}},{{"type":"close"}}]}})",
                        query.sql, kSlowFunctionSql);
  const TimePoint start_time = GetTime();
  Outcome outcome;
  const auto response = node.SendRequest(BuildPipelineRequest(database, body, {}),
                                         outcome.retry_count, deadline - start_time);
  outcome.latency = GetTime() - start_time;
  if (!response) {
    outcome.status = std::unexpected(response.error());
    SleepUntil(std::min(deadline, GetTime() + 1s));
  } else if (kind != "skipped") {
    outcome.status = CheckPipelineResponse(response->body, {&query, 1});
  }
  return outcome;
}

class NoisyNeighbor {
 public:
  NoisyNeighbor(const NoisyNeighborOptions& options, ScenarioContext& context)
      : options_(options), context_(context), cluster_(context.cluster) {}

  Status RunPhases() {
    ASSIGN_OR_RETURN(
        sleeping_fleet_,
        context_.CreateFleet(context_.source, 2 * options_.round_count * wakes_per_phase_));
    RETURN_IF_ERROR(sleeping_fleet_->SleepDatabases());
    ASSIGN_OR_RETURN(noisy_fleet_,
                     context_.CreateFleet(context_.source, options_.noisy_database_count));
    RETURN_IF_ERROR(RunOnAllWorkers(noisy_fleet_->GetSize(), [&](size_t index) {
      return cluster_.CheckQuery(index, noisy_fleet_->GetName(index),
                                 {"CREATE TABLE noise (id INTEGER PRIMARY KEY, value)"});
    }));
    ASSIGN_OR_RETURN(reads_, Workload::CreateAndWarm(context_, {.key_count = 20}));
    ASSIGN_OR_RETURN(commits_, Workload::CreateAndWarm(
                                   context_, {.kind = OperationKind::kInsert, .key_count = 20}));

    RETURN_IF_ERROR(cluster_.SetStoreProfile(context_.profile));
    for (size_t round = 0; round < options_.round_count; ++round) {
      RETURN_IF_ERROR(MeasureTenants("alone"));
      RETURN_IF_ERROR(MeasureBesideNoise());
    }
    RETURN_IF_ERROR(cluster_.SetStoreProfile("local"));

    Report& report = context_.report;
    report.AddReadBack("commits", commits_->VerifyWrites());
    for (const auto& [name, measurements] : measurements_) {
      const size_t violation_count = report.violations.size();
      report.AddMeasurements(name, measurements);
      // A noisy tenant may be refused, and disconnects at the end of its phase.
      if (name.starts_with("noise_") && measurements.wrong_answer_count == 0)
        report.violations.resize(violation_count);
    }
    for (const std::string name : {"reads", "commits", "wakes"}) {
      report.sections["headline"][name + "_p99_ratio"] =
          GetQuantileMs(measurements_[name + "_beside"].latency, 0.99) /
          GetQuantileMs(measurements_[name + "_alone"].latency, 0.99);
    }
    return {};
  }

 private:
  Status MeasureBesideNoise() {
    constexpr Duration kRampUpDuration = 1s;
    const Table table = std::ranges::max(context_.dataset.ListTables(), {}, &Table::row_count);
    TaskGroup noise;
    for (const std::string& kind : options_.noise_kinds) {
      noise.SpawnTask([&] {
        const ArrivalOptions arrivals{
            .concurrency = options_.connection_count,
            .seconds = options_.seconds + ToSeconds(kRampUpDuration),
            .first_worker_index = tenant_worker_count_ % GetRuntime().GetWorkerCount()};
        const TimePoint deadline = GetTime() + ToDuration(arrivals.seconds);
        MeasureArrivals("noise_" + kind, arrivals, [&](const Arrival& arrival, uint64_t seed) {
          return SendNoise(cluster_.GetNode(arrival.index),
                           noisy_fleet_->GetName(arrival.index % noisy_fleet_->GetSize()), kind,
                           BuildNoiseQuery(kind, table, seed), deadline);
        });
      });
    }
    SleepFor(kRampUpDuration);
    return MeasureTenants("beside");
  }

  Status MeasureTenants(const std::string& phase) {
    TaskGroup wakes;
    wakes.SpawnTask([&] {
      MeasureArrivals("wakes_" + phase,
                      {.rate = options_.wake_rate,
                       .count = wakes_per_phase_,
                       .max_worker_count = tenant_worker_count_},
                      [&](const Arrival& arrival, uint64_t seed) {
                        return cluster_.ExecuteOperation(
                            seed, sleeping_fleet_->GetName(wake_count_++),
                            context_.dataset.BuildOperation(OperationKind::kIndexLookup, seed),
                            arrival.scheduled_time);
                      });
    });
    return RunConcurrently(2, 2, [&](size_t index) -> Status {
      const bool is_read = index == 0;
      const ArrivalOptions arrivals{.rate = is_read ? options_.read_rate : options_.commit_rate,
                                    .concurrency = 4096,
                                    .seconds = options_.seconds,
                                    .max_worker_count = tenant_worker_count_};
      ASSIGN_OR_RETURN(const WorkloadResult result,
                       (is_read ? reads_ : commits_)->RunLoad(arrivals));
      measurements_[(is_read ? "reads_" : "commits_") + phase].MergeFrom(result.measurements);
      return {};
    });
  }

  void MeasureArrivals(const std::string& name, ArrivalOptions arrivals,
                       const std::function<Outcome(const Arrival&, uint64_t seed)>& send) {
    arrivals.seed = HashNumber(context_.seed, run_count_++);
    Recorder recorder;
    RunArrivals(arrivals, [&](const Arrival& arrival) {
      recorder.RecordOutcome(send(arrival, HashNumber(arrivals.seed, arrival.index)));
    });
    measurements_[name].MergeFrom(recorder.MergeWorkers());
  }

  const NoisyNeighborOptions& options_;
  ScenarioContext& context_;
  Cluster& cluster_;
  const size_t wakes_per_phase_ = options_.wake_rate * options_.seconds;
  // The other workers send the noise, whose large messages would delay the measured requests.
  const size_t tenant_worker_count_ = (GetRuntime().GetWorkerCount() + 1) / 2;
  const Fleet* sleeping_fleet_ = nullptr;
  const Fleet* noisy_fleet_ = nullptr;
  std::unique_ptr<Workload> reads_;
  std::unique_ptr<Workload> commits_;
  std::atomic<size_t> wake_count_ = 0;
  uint64_t run_count_ = 0;
  std::map<std::string, Measurements> measurements_;
};

}  // namespace

Scenario ConfigureNoisyNeighbor(CLI::App& command) {
  auto options = std::make_shared<NoisyNeighborOptions>();
  command.description("Ordinary tenants beside tenants that use much CPU or memory");
  command.add_option("--noise", options->noise_kinds, "What the noisy tenants run")
      ->delimiter(',')
      ->take_all()
      ->check(CLI::IsMember(kNoiseKinds));
  AddNumberOption(command, "--noisy-databases", options->noisy_database_count, 1,
                  "Number of noisy tenants");
  AddNumberOption(command, "--connections", options->connection_count, 1,
                  "Closed-loop connections for each kind of noise");
  AddNumberOption(command, "--reads", options->read_rate, 1, "Point reads per second");
  AddNumberOption(command, "--commits", options->commit_rate, 1, "Commits per second");
  AddNumberOption(command, "--wakes", options->wake_rate, 1, "Wakes per second");
  AddNumberOption(command, "--seconds", options->seconds, 1, "Duration of each phase");
  AddNumberOption(command, "--rounds", options->round_count, 1,
                  "Pairs of a quiet and a noisy phase");
  return
      [options](ScenarioContext& context) { return NoisyNeighbor(*options, context).RunPhases(); };
}

}  // namespace wakedb::bench
