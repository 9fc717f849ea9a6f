#include "tests/simulation/simulator/simulator.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "tests/simulation/simulator/backup_workload.h"
#include "tests/simulation/simulator/driver_workload.h"
#include "tests/simulation/simulator/fault_injector.h"
#include "tests/simulation/simulator/fleet_workload.h"
#include "tests/simulation/simulator/hrana_frontend.h"
#include "tests/simulation/simulator/random_choice.h"
#include "tests/simulation/simulator/restore_workload.h"
#include "tests/simulation/simulator/schema.h"
#include "tests/simulation/simulator/transaction_workload.h"

namespace wakedb {
namespace {

// Once the faults have ended: for one operation to succeed, and for every request to return.
constexpr Duration kRecoveryTimeout = 60s;
constexpr Duration kCompletionTimeout = 5min;
constexpr size_t kIdleDatabaseCount = 12;
// Seeds 4, 12, 20 and so on have idle databases.
constexpr uint64_t kIdleSeedStep = 8;
const std::string kRestoredName = "restored";

using Operation = Status (*)(Workload&, const std::string& node_id,
                             const std::string& database_name);

class SimulatedTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    fmt::print(stderr, "{:10.6f} {}\n", ToSeconds(runtime_.GetTime() - start_time_),
               message.payload);
  }
  void flush_() override {}

  Runtime& runtime_ = GetRuntime();
  const TimePoint start_time_ = GetTime();
};

std::string DrawDatabaseName(const Workload& workload) {
  const bool is_transient = !workload.transient_names.empty() && DrawOneIn(3);
  return DrawElement(is_transient ? workload.transient_names : workload.permanent_names);
}

// Open loop: clients that wait for a stopped node do not reduce the load on the others.
void RunClients(Workload& workload, const Schedule& schedule, Duration mean_interval,
                const std::function<void(const std::string& node_id)>& run_client) {
  TaskGroup clients;
  while (schedule.WaitForNextEvent(mean_interval)) {
    clients.SpawnTask([&] {
      const std::string node_id = DrawElement(workload.cluster.ListNodeIds());
      if (workload.cluster.IsRunning(node_id)) run_client(node_id);
    });
  }
}

void RunSessions(Workload& workload, const Schedule& schedule) {
  if (workload.options.start_frontend) return RunDriverApplications(workload, schedule);
  RunClients(workload, schedule, DrawValue<Duration>({50ms, 100ms, 300ms}),
             [&](const std::string& node_id) {
               RunRandomSession(workload, node_id, DrawDatabaseName(workload));
             });
}

void RunAdministrators(Workload& workload, const Schedule& schedule) {
  std::vector<Operation> operations = {RunInspect};
  for (const Operation operation : {RunExport, RunSleep, RunUpdate, RunRevoke}) {
    if (DrawOneIn(2)) operations.push_back(operation);
  }
  if (!workload.transient_names.empty())
    operations.insert(operations.end(), {RunImport, RunFork, RunFork, RunDelete, RunUndelete});
  RunClients(workload, schedule, DrawValue<Duration>({250ms, 1s}), [&](const std::string& node_id) {
    const Operation operation = DrawElement(operations);
    const bool needs_transient =
        operation == RunImport || operation == RunDelete || operation == RunUndelete;
    // The checker has seen the outcome.
    std::ignore = operation(
        workload, node_id,
        needs_transient ? DrawElement(workload.transient_names) : DrawDatabaseName(workload));
  });
}

// Requests are so rare that the owner of each database retains its claim between them (C9).
void RunIdleDatabase(Workload& workload, const Schedule& schedule, const std::string& name) {
  RunClients(workload, schedule, 3s, [&](const std::string& node_id) {
    // The chain of a write and a flush through another node shows a missed log tail.
    std::ignore = RunSingleWrite(workload, node_id, name);
    SleepFor(1ns + DrawDuration(300ms));
    const std::string other_id = workload.cluster.GetOtherNodeId(node_id);
    const Operation flush = !workload.transient_names.empty() && DrawOneIn(4) ? RunFork : RunExport;
    if (workload.cluster.IsRunning(other_id)) std::ignore = flush(workload, other_id, name);
  });
}

// Moves a database as soon as its data has arrived, so that relocations finish during the faults.
void RunMoves(Workload& workload, const Schedule& schedule) {
  std::map<DatabaseId, std::string> data_regions;
  RunClients(workload, schedule, 100ms, [&](const std::string& node_id) {
    const SentRequest request{DrawDatabaseName(workload)};
    const auto status = workload.cluster.CallAdministration(
        node_id, &Administration::InspectDatabase, request.database_name);
    if (!status) return workload.checker.CheckError(request, status.error());
    const std::string previous =
        std::exchange(data_regions[status->token.database_id], status->data_region);
    if (!previous.empty() && previous != status->data_region) ++workload.event_counts["relocation"];
    if (status->data_region == status->primary_region && workload.cluster.IsRunning(node_id))
      std::ignore = RunUpdate(workload, node_id, request.database_name);
  });
}

// Retries `operation` through one node. Returns false if it fails or the database does not exist.
bool RequireProgress(Workload& workload,
                     const std::function<std::remove_pointer_t<Operation>>& operation,
                     const std::string& database_name) {
  const std::string node_id = DrawElement(workload.cluster.ListNodeIds());
  for (const TimePoint deadline = GetTime() + kRecoveryTimeout;; SleepFor(500ms)) {
    SleepFor(1ns);  // The checker requires only strictly earlier acknowledgements.
    const Status status = operation(workload, node_id, database_name);
    if (status || status.HasError(ErrorCode::kAlreadyExists)) return true;
    if (status.HasError(ErrorCode::kNotFound)) return false;
    if (GetTime() < deadline) continue;
    workload.checker.ReportViolation(fmt::format("no progress: {} through {}: {}", database_name,
                                                 node_id, status.error().message));
    return false;
  }
}

void CreateIdleDatabases(Workload& workload) {
  TaskGroup tasks;
  for (size_t index = 0; index < kIdleDatabaseCount; ++index) {
    tasks.SpawnTask([&, name = workload.idle_names.emplace_back(fmt::format("idle-{}", index))] {
      if (RequireProgress(workload, RunImport, name))
        RequireProgress(workload, RunSingleWrite, name);
    });
  }
  tasks.JoinAll();
  SleepFor(workload.options.database.idle_timeout);
}

void CheckFinalState(Workload& workload, const std::string& name) {
  if (!RequireProgress(workload, RunSingleWrite, name) ||
      !RequireProgress(workload, RunExport, name))
    return;
  workload.checker.CheckFinalToken(workload.last_tokens[name].value());
  // If a move was interrupted, the owner has only now seen it, and the next wake relocates.
  SleepFor(1s);
  if (RequireProgress(workload, RunSingleWrite, name))
    RequireProgress(workload, RunRelocationCheck, name);
}

// `operation` is a method of `transactions`.
bool RequireTransactionProgress(Workload& workload, TransactionWorkload& transactions,
                                Status (TransactionWorkload::*operation)(const std::string&)) {
  const auto run = [&](Workload&, const std::string& node_id, const std::string&) {
    return (transactions.*operation)(node_id);
  };
  return RequireProgress(workload, run, TransactionWorkload::kName);
}

// `transactions` may be null.
void RunPhases(Workload& workload, TransactionWorkload* transactions, const FaultTargets& targets,
               const Schedule& schedule) {
  RestoreWorkload restores(workload, kRestoredName);
  TaskGroup tasks;
  if (transactions != nullptr) {
    tasks.SpawnTask([&] {
      RunClients(workload, schedule, DrawValue<Duration>({15ms, 40ms}),
                 std::bind_front(&TransactionWorkload::RunRandomTransaction, transactions));
    });
  }
  if (DrawOneIn(3)) {
    tasks.SpawnTask([&] {
      RunClients(workload, schedule, 200ms,
                 std::bind_front(&RestoreWorkload::RunRandomOperation, &restores));
    });
  }
  tasks.SpawnTask([&] { RunSessions(workload, schedule); });
  tasks.SpawnTask([&] {
    RunClients(workload, schedule, 500ms, [&](const std::string& node_id) {
      RunReadWithOldToken(workload, node_id, DrawDatabaseName(workload));
    });
  });
  tasks.SpawnTask([&] { RunAdministrators(workload, schedule); });
  for (const std::string& name : workload.idle_names)
    tasks.SpawnTask([&] { RunIdleDatabase(workload, schedule, name); });
  if (workload.runs_fleet_jobs) tasks.SpawnTask([&] { RunFleetWorkload(workload, schedule); });
  if (workload.options.has_backup_store && !workload.transient_names.empty()) {
    tasks.SpawnTask([&] {
      RunClients(workload, schedule, 700ms, [&](const std::string& node_id) {
        std::ignore = RunBackupRestore(workload, node_id, DrawElement(workload.permanent_names));
      });
    });
  }
  if (DrawOneIn(3)) tasks.SpawnTask([&] { RunMoves(workload, schedule); });
  workload.event_counts["fault"] = InjectFaults(targets, schedule);
  tasks.JoinAll();
  for (const auto& [node_id, faults] : targets.node_faults) {
    workload.event_counts["resignation"] += faults.resignation_count;
    workload.event_counts["wall_clock_jump"] += faults.wall_clock_jump_count;
    workload.event_counts["failover_offer"] += faults.failover_offer_count;
  }
  for (const auto* names :
       {&workload.permanent_names, &workload.transient_names, &workload.idle_names}) {
    for (const std::string& name : *names)
      tasks.SpawnTask([&workload, name] { CheckFinalState(workload, name); });
  }
  const auto read_restored = [&](Workload&, const std::string& node_id, const std::string&) {
    return restores.RunFinalRead(node_id);
  };
  RequireProgress(workload, read_restored, kRestoredName);
  if (transactions != nullptr)
    RequireTransactionProgress(workload, *transactions, &TransactionWorkload::CheckFinalState);
  CheckPurgeJobs(workload);
  tasks.JoinAll();
  if (workload.options.has_backup_store) CheckLossOfBuckets(workload);
}

void RetainClaims(TestClusterOptions& options) {
  const DatabaseOptions defaults;
  options.database.idle_timeout = DrawValue<Duration>({1s, 2s});
  options.database.ownership_timeout = defaults.ownership_timeout;
  options.database.max_retained_claims = defaults.max_retained_claims;
  options.database.stream_per_database = false;
}

SeedOutcome RunScenario(Simulation& simulation, uint64_t seed, ClientDefect client_defect) {
  std::map<std::string, NodeFaults> node_faults;
  TestClusterOptions options = DrawClusterOptions();
  options.wrap_store = [&](const std::string& node_id, std::shared_ptr<ObjectStore> store) {
    return CreateFaultyStore(std::move(store), node_faults[node_id]);
  };
  options.wrap_membership = [&](const NodeRef& node, std::unique_ptr<Membership> membership) {
    return CreateFaultyMembership(node, std::move(membership), node_faults[node->id]);
  };
  if (seed % kDriverSeedStep == 1) AddHranaFrontend(options);
  if (seed % kBackupSeedStep == 2) AddBackupStore(options);
  const bool has_idle_databases = seed % kIdleSeedStep == 4;
  if (has_idle_databases) RetainClaims(options);
  TestCluster cluster(simulation, options);

  Workload workload{cluster,
                    options,
                    MakeInitialFile(options.database.default_page_size, DrawOneIn(3)),
                    {"first", "second", "third"}};
  workload.client_defect = client_defect;
  workload.runs_fleet_jobs = seed % kFleetSeedStep == 7;
  workload.permanent_names.resize(DrawValue({1, 2, 3}));
  if (DrawOneIn(2)) workload.transient_names = {"transient-a", "transient-b"};
  for (const std::string& name : workload.permanent_names)
    RequireProgress(workload, RunImport, name);
  RequireProgress(workload, RunImport, kRestoredName);
  TransactionWorkload transactions(workload);
  const bool runs_transactions =
      seed % kTransactionSeedStep == 3 &&
      RequireTransactionProgress(workload, transactions, &TransactionWorkload::CreateDatabase);
  if (has_idle_databases) CreateIdleDatabases(workload);

  const Schedule schedule = DrawSchedule();
  workload.end_time = schedule.end_time;
  Future<bool> finished;
  SpawnFiber([&] {
    RunPhases(workload, runs_transactions ? &transactions : nullptr,
              {simulation, cluster, options, node_faults, workload.checker,
               has_idle_databases ? "mutual_takeover" : ""},
              schedule);
    finished.SetValue(true);
  });
  if (finished.WaitForValue(schedule.end_time + kCompletionTimeout) == nullptr) {
    workload.checker.ReportViolation("no progress: a request or a restart never returned");
  }
  return {workload.checker.GetViolations(), workload.event_counts, simulation.GetTraceHash()};
}

}  // namespace

SeedOutcome SimulateSeed(uint64_t seed, bool prints_log, ClientDefect client_defect) {
  const auto previous_logger = spdlog::default_logger();
  SeedOutcome outcome;
  RunSimulation(seed, [&](Simulation& simulation) {
    spdlog::set_default_logger(
        std::make_shared<spdlog::logger>("simulation", std::make_shared<SimulatedTimeSink>()));
    spdlog::default_logger()->set_level(prints_log ? spdlog::level::debug : spdlog::level::off);
    outcome = RunScenario(simulation, seed, client_defect);
  });
  spdlog::set_default_logger(previous_logger);
  return outcome;
}

}  // namespace wakedb
