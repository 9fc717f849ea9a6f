// F1, the wake after a crash, and a rolling restart.

#include <spdlog/spdlog.h>

#include <csignal>

#include "bench/core/workload.h"
#include "bench/dataset/random.h"
#include "bench/scenarios/scenarios.h"
#include "bench/scenarios/write_history.h"
#include "runtime/sync.h"

namespace wakedb::bench {
namespace {

constexpr Duration kReadinessInterval = 100ms;
constexpr Duration kRecoveryTimeout = 60s;
constexpr size_t kKeysPerDatabase = 4;
// The load continues this long after the failed node is resumed or restarted.
constexpr int kResumedSeconds = 8;
// Wake packs are written in the background after a sleep.
constexpr Duration kPackUploadTime = 2s;
// Longer than the store keeps an idle connection.
constexpr Duration kConnectionExpiryTime = 10s;

struct FailoverOptions {
  std::string fault = "kill";
  size_t databases_per_node = 500;
  double rate_per_node = 1700;
  // Long enough to fill the retained log: 3,000 slots at one per 14 ms.
  int warmup_seconds = 45;
  int fault_seconds = 30;
  int interactive_percent = 0;
  bool probes_with_reads = false;
  bool measures_cost = false;
};

class FailoverRun {
 public:
  FailoverRun(const FailoverOptions& options, ScenarioContext& context, const Fleet& fleet)
      : options_(options),
        context_(context),
        cluster_(context.cluster),
        fleet_(fleet),
        nodes_(cluster_.GetProcesses().first(cluster_.GetNodeCount())),
        is_ready_(nodes_.size()),
        histories_(fleet.GetSize()) {
    for (std::atomic<bool>& is_ready : is_ready_) is_ready = true;
  }

  Status RunPhases() {
    RETURN_IF_ERROR(
        RunOnAllWorkers(fleet_.GetSize(), std::bind_front(&FailoverRun::PrepareDatabase, this)));
    RETURN_IF_ERROR(cluster_.SetStoreProfile(context_.profile));
    for (NodeProcess& node : nodes_) node.endpoint.DisableRetries();
    RETURN_IF_ERROR(options_.measures_cost ? CompareCostWithWakes() : RunLoadWithFault());
    RETURN_IF_ERROR(cluster_.SetStoreProfile("local"));
    context_.report.AddReadBack("all", VerifyWrites());
    ReportMeasurements();
    return {};
  }

 private:
  Status PrepareDatabase(size_t index) {
    const std::string& name = fleet_.GetName(index);
    RETURN_IF_ERROR(
        cluster_.CheckQuery(index, name, {.sql = "CREATE TABLE bench_writes (id INTEGER)"}));
    for (size_t key = 0; key < kKeysPerDatabase; ++key)
      RETURN_IF_ERROR(SendWrite(SelectNode(), index, GetTime()).status);
    ASSIGN_OR_RETURN(const size_t node_index, cluster_.FindServingNode(name));
    const std::lock_guard lock(mutex_);
    if (node_index == nodes_.size() - 1) affected_indexes_.push_back(index);
    return {};
  }

  // Selects a random node among those whose last readiness check passed, as a load balancer does.
  size_t SelectNode() const {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (is_ready_[index]) indexes.push_back(index);
    }
    return indexes.empty() ? 0 : indexes[GenerateRandom() % indexes.size()];
  }

  Outcome SendWrite(size_t node_index, size_t index, TimePoint scheduled_time) {
    const int64_t id = histories_[index].AllocateId();
    Operation operation = context_.dataset.BuildOperation(
        OperationKind::kInsert, HashNumber(context_.seed + index, id % kKeysPerDatabase), id);
    operation.queries.push_back({.sql = "INSERT INTO bench_writes VALUES (?)", .arguments = {id}});
    const Endpoint& node = nodes_[node_index].endpoint;
    const std::string& name = fleet_.GetName(index);
    Outcome outcome =
        std::cmp_less(GenerateRandom() % 100, options_.interactive_percent)
            ? cluster_.ExecuteInteractiveTransaction(node, name, operation, scheduled_time)
            : cluster_.ExecuteOperation(node, name, operation, scheduled_time);
    if (outcome.status) histories_[index].RecordAcknowledgement(id);
    return outcome;
  }

  Status RunLoadWithFault() {
    spdlog::info("starting_load fault={} warmup_seconds={}", options_.fault,
                 options_.warmup_seconds);
    const int seconds = options_.warmup_seconds + options_.fault_seconds +
                        (options_.fault == "restart" ? 0 : kResumedSeconds);
    const TimePoint fault_time = GetTime() + options_.warmup_seconds * 1s;
    const TimePoint end_time = GetTime() + seconds * 1s;
    Status status;
    TaskGroup tasks;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      tasks.SpawnTask([&, index] {
        for (; GetTime() < end_time; SleepFor(kReadinessInterval))
          is_ready_[index] = nodes_[index].CheckReadiness();
      });
    }
    tasks.SpawnTask([&] {
      SleepUntil(fault_time);
      status = options_.fault == "restart" ? RestartNodes(end_time) : FailLastNode();
    });
    SendWrites(seconds, fault_time);
    tasks.JoinAll();
    return status;
  }

  void SendWrites(int seconds, TimePoint fault_time) {
    const auto databases = Distribution::CreateZipfian(fleet_.GetSize(), kDefaultSkew);
    RunArrivals({.rate = options_.rate_per_node * nodes_.size(),
                 .seconds = static_cast<double>(seconds),
                 .seed = context_.seed},
                [&](const Arrival& arrival) {
                  // Every fifth write is round-robin, so that each database stays awake with a log
                  // tail.
                  const size_t index =
                      arrival.index % 5 == 0
                          ? arrival.index / 5 % fleet_.GetSize()
                          : databases.SelectIndex(HashNumber(~context_.seed, arrival.index));
                  const Outcome outcome = SendWrite(SelectNode(), index, arrival.scheduled_time);
                  (GetTime() < fault_time ? writes_before_ : writes_during_).RecordOutcome(outcome);
                });
  }

  // Without other load, everything that the survivors spend is due to the affected databases.
  Status CompareCostWithWakes() {
    SendWrites(options_.warmup_seconds, kNoDeadline);
    const auto sleep_database = [&](size_t index) {
      return cluster_.SleepDatabase(fleet_.GetName(index));
    };
    RETURN_IF_ERROR(RunOnAllWorkers(fleet_.GetSize(), [&](size_t index) {
      return std::ranges::count(affected_indexes_, index) > 0 ? Status() : sleep_database(index);
    }));
    SleepFor(kPackUploadTime);
    RETURN_IF_ERROR(ReportFailedNode());
    RETURN_IF_ERROR(nodes_.back().SendSignal(SIGKILL));
    RETURN_IF_ERROR(MeasureProbeCost("takeover", recoveries_));
    RETURN_IF_ERROR(nodes_.back().RestartAfterExit());
    RETURN_IF_ERROR(fleet_.SleepDatabases());
    RETURN_IF_ERROR(nodes_.back().SendSignal(SIGTERM));
    SleepFor(kConnectionExpiryTime);
    Recorder wakes;
    RETURN_IF_ERROR(MeasureProbeCost("wake", wakes));
    context_.report.AddMeasurements("wake", wakes.MergeWorkers());
    return nodes_.back().RestartAfterExit();
  }

  Status MeasureProbeCost(const std::string& label, Recorder& recorder) {
    const auto read_cpu_seconds = [&] {
      double seconds = 0;
      for (const NodeProcess& node : nodes_.first(nodes_.size() - 1))
        seconds += node.ReadCpuSeconds();
      return seconds;
    };
    ASSIGN_OR_RETURN(StoreCounters counters, cluster_.FetchStoreCounters());
    const double start_cpu_seconds = read_cpu_seconds();
    ProbeAffectedDatabases(GetTime(), recorder);
    ASSIGN_OR_RETURN(counters, cluster_.FetchStoreCounters(counters));
    const double count = affected_indexes_.size();
    context_.report.sections["cost_per_database"][label] = {
        {"cpu_ms", 1000 * (read_cpu_seconds() - start_cpu_seconds) / count},
        {"gets", counters.get_count / count},
        {"puts", counters.put_count / count},
        {"get_kb", counters.get_bytes / 1000 / count},
        {"put_kb", counters.put_bytes / 1000 / count},
        {"handshakes", counters.handshake_count / count}};
    return {};
  }

  Status RestartNodes(TimePoint end_time) {
    const Duration interval = (end_time - GetTime()) / std::ssize(nodes_);
    for (NodeProcess& node : nodes_) {
      const TimePoint start_time = GetTime();
      RETURN_IF_ERROR(node.SendSignal(SIGTERM));
      RETURN_IF_ERROR(node.RestartAfterExit());
      context_.report.sections["restart_seconds"][node.endpoint.GetUrl()] =
          ToSeconds(GetTime() - start_time);
      if (GetTime() > end_time)
        return MakeError(ErrorCode::kTimeout, "the restarts took longer than --fault-seconds {}",
                         options_.fault_seconds);
      SleepUntil(start_time + interval);
    }
    return {};
  }

  Status ReportFailedNode() {
    for (const char* metric : {"wakedb_primaries", "wakedb_log_tail_bytes"}) {
      ASSIGN_OR_RETURN(context_.report.sections["failed_node"][metric],
                       nodes_.back().FetchMetric(metric));
    }
    return {};
  }

  Status FailLastNode() {
    const bool is_pause = options_.fault == "pause";
    NodeProcess& node = nodes_.back();
    RETURN_IF_ERROR(ReportFailedNode());
    const TimePoint fault_time = GetTime();
    RETURN_IF_ERROR(node.SendSignal(is_pause ? SIGSTOP : SIGKILL));
    TaskGroup probes;
    probes.SpawnTask([&] { ProbeAffectedDatabases(fault_time, recoveries_); });
    SleepUntil(fault_time + options_.fault_seconds * 1s);
    return is_pause ? node.SendSignal(SIGCONT) : node.RestartAfterExit();
  }

  void ProbeAffectedDatabases(TimePoint start_time, Recorder& recorder) {
    // Signal delivery is asynchronous, and the node must not answer a probe.
    SleepFor(10ms);
    TaskGroup probes;
    for (const size_t index : affected_indexes_)
      probes.SpawnTask(
          [&, index] { recorder.RecordOutcome(ProbeUntilAnswered(index, start_time)); });
  }

  Outcome ProbeUntilAnswered(size_t index, TimePoint fault_time) {
    const size_t surviving_node = index % (nodes_.size() - 1);
    const Operation read = context_.dataset.BuildOperation(OperationKind::kIndexLookup,
                                                           HashNumber(context_.seed - 1, index));
    for (;; SleepFor(AddJitter(100ms))) {
      Outcome outcome =
          options_.probes_with_reads
              ? cluster_.ExecuteOperation(surviving_node, fleet_.GetName(index), read, fault_time)
              : SendWrite(surviving_node, index, fault_time);
      if (outcome.status || outcome.status.HasError(ErrorCode::kCorrupt) ||
          outcome.latency > kRecoveryTimeout)
        return outcome;
    }
  }

  Result<size_t> VerifyWrites() {
    RETURN_IF_ERROR(fleet_.SleepDatabases());
    std::atomic<size_t> total_count = 0;
    RETURN_IF_ERROR(RunOnAllWorkers(fleet_.GetSize(), [&](size_t index) -> Status {
      const std::string& name = fleet_.GetName(index);
      ASSIGN_OR_RETURN(const auto rows, cluster_.FetchRows(name, "SELECT id FROM bench_writes"));
      const Result<size_t> count = histories_[index].CheckStoredIds(rows);
      if (!count)
        return MakeError(ErrorCode::kCorrupt, "database {}: {}", name, count.error().message);
      total_count += *count;
      return {};
    }));
    return total_count.load();
  }

  void ReportMeasurements() {
    Report& report = context_.report;
    Measurements during = writes_during_.MergeWorkers();
    // While a node fails, a refusal or an unknown outcome is no violation.
    const uint64_t error_count = std::exchange(during.failure_count, 0);
    if (options_.fault == "restart" && error_count > 0)
      report.violations.push_back(
          fmt::format("{} client errors in a rolling restart", error_count));
    const Measurements recoveries = recoveries_.MergeWorkers();
    report.AddMeasurements("writes_before_fault", writes_before_.MergeWorkers());
    report.AddMeasurements("writes_during_fault", during);
    report.sections["latency"]["writes_during_fault"]["failed"] = error_count;
    report.AddMeasurements("recovery", recoveries);
    report.sections["headline"] = {{"client_errors", error_count},
                                   {"recovery_p50_ms", GetQuantileMs(recoveries.latency, 0.5)},
                                   {"recovery_p99_ms", GetQuantileMs(recoveries.latency, 0.99)}};
  }

  const FailoverOptions& options_;
  ScenarioContext& context_;
  Cluster& cluster_;
  const Fleet& fleet_;
  const std::span<NodeProcess> nodes_;
  std::vector<std::atomic<bool>> is_ready_;
  std::vector<WriteHistory> histories_;
  std::mutex mutex_;
  // The databases of the last node.
  std::vector<size_t> affected_indexes_;
  Recorder writes_before_;
  Recorder writes_during_;
  Recorder recoveries_;
};

}  // namespace

Scenario ConfigureFailover(CLI::App& command) {
  auto options = std::make_shared<FailoverOptions>();
  command.description("Writes while one node is killed or paused, or all are restarted in turn");
  command.add_option("--fault", options->fault)->check(CLI::IsMember({"kill", "pause", "restart"}));
  AddNumberOption(command, "--databases-per-node", options->databases_per_node, 1,
                  "Mean number of awake databases on each node");
  AddNumberOption(command, "--rate-per-node", options->rate_per_node, 1,
                  "Mean commits per second on each node");
  AddNumberOption(command, "--warmup-seconds", options->warmup_seconds, 0,
                  "Duration of the load before the fault");
  AddNumberOption(command, "--fault-seconds", options->fault_seconds, 1,
                  "Duration of the outage, or of all restarts together");
  command
      .add_option("--interactive-percent", options->interactive_percent,
                  "Share of the writes that commit in a second request")
      ->check(CLI::Range(0, 100));
  command.add_flag("--probe-with-reads", options->probes_with_reads,
                   "Measure recovery with a lookup of a new key instead of a write");
  command.add_flag(
      "--measure-cost", options->measures_cost,
      "Stop the load before a kill, and compare the takeover's cost with that of wakes");
  return [options](ScenarioContext& context) -> Status {
    const size_t node_count = context.cluster.GetNodeCount();
    if (node_count < 2 || context.cluster.GetProcesses().empty()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "failover needs --cluster with at least 2 nodes per region");
    }
    ASSIGN_OR_RETURN(const Fleet* fleet,
                     context.CreateFleet(context.source, options->databases_per_node * node_count));
    return FailoverRun(*options, context, *fleet).RunPhases();
  };
}

}  // namespace wakedb::bench
