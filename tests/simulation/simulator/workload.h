#pragma once

#include "tests/database/test_cluster.h"
#include "tests/simulation/simulator/promise_checker.h"

namespace wakedb {

// By event name, such as "replica_read".
using EventCounts = std::map<std::string, uint64_t>;

// A client that breaks the documented rules, to show that the checks can fail.
enum class ClientDefect : uint8_t {
  kNone,
  // The application sends one ROLLBACK, and continues even if that fails.
  kSingleRollback,
  // The application commits although a statement may not have reached its stream.
  kCommitsAfterBrokenConnection,
  // The driver keeps its first URL.
  kIgnoresBaseUrl,
};

// What the clients of one simulation share.
struct Workload {
  TestCluster& cluster;
  const TestClusterOptions& options;
  std::string initial_file;
  // These databases are never deleted.
  std::vector<std::string> permanent_names;
  // These are deleted, and created again by imports and forks.
  std::vector<std::string> transient_names;
  // These sleep between most of their requests, and are never deleted.
  std::vector<std::string> idle_names;

  // Sessions start no transaction after this time.
  TimePoint end_time;

  ClientDefect client_defect = ClientDefect::kNone;
  bool runs_fleet_jobs = false;

  PromiseChecker checker;
  EventCounts event_counts;
  WriteId last_write_id = 0;
  // By database name: the token of the latest response to any client.
  std::map<std::string, std::optional<CommitToken>> last_tokens;
  // Where the backups are restored after the loss of `cluster`.
  std::optional<TestCluster> new_cluster;
};

// Fails if the statement did, and reports an error that no fault explains.
Status CheckStepResult(PromiseChecker& checker, const StepResult& step);

// Runs a few random reads and transactions in one session.
void RunRandomSession(Workload& workload, const std::string& node_id,
                      const std::string& database_name);
// Returns the error if the write was not acknowledged.
Status RunSingleWrite(Workload& workload, const std::string& node_id,
                      const std::string& database_name);

// Reads with an authentication token that every revocation ends.
void RunReadWithOldToken(Workload& workload, const std::string& node_id,
                         const std::string& database_name);

// Each calls the Administration function of that name and checks its outcome.
Status RunImport(Workload& workload, const std::string& node_id, const std::string& database_name);
Status RunExport(Workload& workload, const std::string& node_id, const std::string& database_name);
Status RunSleep(Workload& workload, const std::string& node_id, const std::string& database_name);
Status RunUpdate(Workload& workload, const std::string& node_id, const std::string& database_name);
Status RunInspect(Workload& workload, const std::string& node_id, const std::string& database_name);
Status RunDelete(Workload& workload, const std::string& node_id, const std::string& database_name);
Status RunRevoke(Workload& workload, const std::string& node_id, const std::string& database_name);
// Undeletes one of the name's deleted databases, sometimes after purging it.
Status RunUndelete(Workload& workload, const std::string& node_id,
                   const std::string& database_name);
// `database_name` is the source. The fork gets a transient name.
Status RunFork(Workload& workload, const std::string& node_id, const std::string& database_name);
// Fails until the database is in the bucket of its primary region, and then verifies its history.
Status RunRelocationCheck(Workload& workload, const std::string& node_id,
                          const std::string& database_name);

// Once the faults have ended, every job must advance until it ends or waits for a long grace
// period. One that has ended must have purged each of its storage ids.
void CheckPurgeJobs(Workload& workload);

}  // namespace wakedb
