// Skewed load: all databases start on one node, and each request goes to a random node.

#include <csignal>

#include "bench/core/arrivals.h"
#include "bench/dataset/random.h"
#include "bench/scenarios/scenarios.h"
#include "runtime/sync.h"

namespace wakedb::bench {
namespace {

constexpr size_t kKeyCount = 20;

struct SkewOptions {
  size_t database_count = 1;
  bool uses_range_reads = false;
  bool joins_node = false;
  double write_rate = 20;
  size_t window_count = 4;
  ArrivalOptions arrivals{.concurrency = 512, .seconds = 5};
};

class SkewRun {
 public:
  SkewRun(const SkewOptions& options, ScenarioContext& context)
      : options_(options), context_(context) {}

  Status RunWindows() {
    RETURN_IF_ERROR(PrepareDatabases());
    RETURN_IF_ERROR(cluster_.SetStoreProfile(context_.profile));
    Status joined;
    TaskGroup joining;
    for (size_t index = 0; index < options_.window_count; ++index) {
      if (options_.joins_node && index == options_.window_count / 2) {
        joining.SpawnTask([&] {
          joined = cluster_.GetProcesses()[node_count_].RestartAfterExit();
          if (joined) ++node_count_;
        });
      }
      RETURN_IF_ERROR(MeasureWindow(index));
    }
    joining.JoinAll();
    context_.report.sections["headline"] = headline_;
    return joined;
  }

 private:
  Status StopLastNode() {
    if (node_count_ < 2 || cluster_.GetProcesses().empty())
      return MakeError(ErrorCode::kInvalidArgument, "--join needs --cluster and at least 2 nodes");
    const NodeProcess& process = cluster_.GetProcesses()[--node_count_];
    RETURN_IF_ERROR(process.SendSignal(SIGTERM));
    while (process.endpoint.CheckTarget("/healthz", 1s)) SleepFor(50ms);
    return {};
  }

  // Wakes forks until enough of them are on the first node, and warms those.
  Status PrepareDatabases() {
    const size_t fork_count = (2 * options_.database_count + 20) * node_count_;
    ASSIGN_OR_RETURN(const Fleet* fleet, context_.CreateFleet(context_.source, fork_count));
    if (options_.joins_node) RETURN_IF_ERROR(StopLastNode());
    for (size_t index = 0; names_.size() < options_.database_count; ++index) {
      if (index == fork_count) {
        return MakeError(ErrorCode::kUnavailable, "the first node woke only {} of {} forks",
                         names_.size(), fork_count);
      }
      ASSIGN_OR_RETURN(const size_t node_index, cluster_.FindServingNode(fleet->GetName(index)));
      if (node_index == 0) names_.push_back(fleet->GetName(index));
    }
    return RunOnAllWorkers(names_.size() * kKeyCount,
                           [&](size_t index) { return SendRead(index, GetTime()).status; });
  }

  // Also checks that the response is no older than any response before the request.
  Outcome SendOperation(size_t database_index, const Operation& operation,
                        TimePoint scheduled_time) {
    std::atomic<Lsn>& observed_lsn = observed_lsns_[database_index];
    Lsn min_lsn = observed_lsn;
    Outcome outcome = cluster_.ExecuteOperation(GenerateRandom() % node_count_,
                                                names_[database_index], operation, scheduled_time);
    if (outcome.status && outcome.token.lsn < min_lsn) {
      outcome.status = MakeError(ErrorCode::kCorrupt, "a response has LSN {} after one with LSN {}",
                                 outcome.token.lsn, min_lsn);
    }
    while (min_lsn < outcome.token.lsn &&
           !observed_lsn.compare_exchange_weak(min_lsn, outcome.token.lsn)) {
    }
    return outcome;
  }

  Outcome SendRead(uint64_t number, TimePoint scheduled_time) {
    const OperationKind kind =
        options_.uses_range_reads ? OperationKind::kRange : OperationKind::kPrimaryKeyLookup;
    const uint64_t key = HashNumber(context_.seed, number / names_.size() % kKeyCount);
    return SendOperation(number % names_.size(), context_.dataset.BuildOperation(kind, key),
                         scheduled_time);
  }

  // Reads the write back at once.
  Outcome SendWrite(uint64_t number, TimePoint scheduled_time) {
    const Operation write = context_.dataset.BuildOperation(OperationKind::kInsert, number, number);
    Outcome outcome = SendOperation(number % names_.size(), write, scheduled_time);
    if (outcome.status)
      outcome.status =
          SendOperation(number % names_.size(), {{*write.read_back}}, GetTime()).status;
    return outcome;
  }

  Status MeasureWindow(size_t index) {
    ArrivalOptions arrivals = options_.arrivals;
    arrivals.seed = HashNumber(~context_.seed, index);
    Recorder reads;
    Recorder writes;
    std::atomic<uint64_t> replica_read_count = 0;
    TaskGroup writer;
    writer.SpawnTask([&] {
      RunArrivals(
          {.rate = options_.write_rate, .seconds = arrivals.seconds, .seed = ~arrivals.seed},
          [&](const Arrival& arrival) {
            writes.RecordOutcome(
                SendWrite(HashNumber(~arrivals.seed, arrival.index), arrival.scheduled_time));
          });
    });
    const double start_cpu_seconds = cluster_.ReadNodeCpuSeconds();
    const double seconds = ToSeconds(RunArrivals(arrivals, [&](const Arrival& arrival) {
      const Outcome outcome =
          SendRead(HashNumber(arrivals.seed, arrival.index), arrival.scheduled_time);
      reads.RecordOutcome(outcome);
      if (outcome.is_replica) ++replica_read_count;
    }));
    const double cpu_seconds = cluster_.ReadNodeCpuSeconds() - start_cpu_seconds;
    writer.JoinAll();

    std::atomic<size_t> moved_count = 0;
    RETURN_IF_ERROR(RunOnAllWorkers(names_.size(), [&](size_t database_index) -> Status {
      ASSIGN_OR_RETURN(const size_t node_index, cluster_.FindServingNode(names_[database_index]));
      if (node_index != 0) ++moved_count;
      return {};
    }));
    const std::string name =
        fmt::format("from_{:g}_s", static_cast<double>(index) * arrivals.seconds);
    const Measurements measurements = reads.MergeWorkers();
    const auto read_count = static_cast<double>(measurements.GetSuccessCount());
    context_.report.AddMeasurements(name + "_reads", measurements);
    context_.report.AddMeasurements(name + "_writes", writes.MergeWorkers());
    headline_[name] = {{"reads_per_second", read_count / seconds},
                       {"p50_ms", GetQuantileMs(measurements.latency, 0.5)},
                       {"p99_ms", GetQuantileMs(measurements.latency, 0.99)},
                       {"node_cores", cpu_seconds / seconds},
                       {"replica_fraction", static_cast<double>(replica_read_count) / read_count},
                       {"moved_databases", moved_count.load()}};
    return {};
  }

  const SkewOptions& options_;
  ScenarioContext& context_;
  Cluster& cluster_ = context_.cluster;
  // The nodes that receive requests.
  std::atomic<size_t> node_count_ = cluster_.GetNodeCount();
  std::vector<std::string> names_;
  std::vector<std::atomic<Lsn>> observed_lsns_ =
      std::vector<std::atomic<Lsn>>(options_.database_count);
  Json headline_;
};

}  // namespace

Scenario ConfigureSkew(CLI::App& command) {
  auto options = std::make_shared<SkewOptions>();
  command.description("Linearizable reads of databases that all start on one node");
  AddNumberOption(command, "--databases", options->database_count, 1,
                  "Number of equally loaded databases");
  command.add_flag("--range-reads", options->uses_range_reads, "Aggregate 5,000 rows in each read");
  command.add_flag("--join", options->joins_node,
                   "Stop the last node, and start it after half of the windows");
  AddNumberOption(command, "--rate", options->arrivals.rate, 0,
                  "Reads per second; 0 is a closed loop");
  AddNumberOption(command, "--write-rate", options->write_rate, 0.1, "Commits per second");
  AddNumberOption(command, "--concurrency", options->arrivals.concurrency, 1,
                  "Maximum number of reads in flight");
  AddNumberOption(command, "--windows", options->window_count, 1, "Number of measurements");
  AddNumberOption(command, "--seconds", options->arrivals.seconds, 0.1,
                  "Duration of each measurement");
  return [options](ScenarioContext& context) { return SkewRun(*options, context).RunWindows(); };
}

}  // namespace wakedb::bench
