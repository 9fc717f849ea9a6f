#include "tests/simulation/simulator/backup_workload.h"

#include <spdlog/spdlog.h>

#include "database/common/retry.h"
#include "tests/simulation/simulator/random_choice.h"
#include "tests/simulation/simulator/schema.h"

namespace wakedb {
namespace {

constexpr Duration kMaxLag = 10s;
constexpr Duration kRecoveryTimeout = 60s;

Status CheckRestoredContent(Workload& workload, TestCluster& cluster, const std::string& name,
                            DatabaseId database_id, TimePoint loss_time) {
  const auto restored =
      cluster.CallAdministration("new-0", &Administration::RestoreBackup, name,
                                 BackupSelection{name, database_id}, DatabaseSettings());
  if (!restored.HasError(ErrorCode::kAlreadyExists)) RETURN_IF_ERROR(restored);
  std::string file;
  const auto ignore_start = [](uint64_t, const CommitToken&) { return Status(); };
  const auto append_bytes = [&](std::string_view bytes) {
    file.append(bytes);
    return Status();
  };
  RETURN_IF_ERROR(cluster.CallAdministration("new-0", &Administration::ExportDatabase, name,
                                             ignore_start, append_bytes, /*is_raw=*/true));
  ASSIGN_OR_RETURN(const std::vector<WriteId> write_ids, ReadWriteIdsFromFile(file));
  const CommitToken token{database_id, write_ids.size()};
  if (restored && restored->restored_commit->token != token)
    return MakeError(ErrorCode::kInternal, "the content is that of {}", token.ToString());
  workload.checker.RecordPrefix(database_id, write_ids);
  workload.checker.CheckBackupToken(token, loss_time - kMaxLag);
  ++workload.event_counts["restore_after_loss"];
  return {};
}

}  // namespace

void AddBackupStore(TestClusterOptions& options) {
  options.has_backup_store = true;
  options.database.backup.interval = DrawValue<Duration>({50ms, 1s});
  options.database.backup.scan_interval = DrawValue<Duration>({1s, 30s});
}

Status RunBackupRestore(Workload& workload, const std::string& node_id,
                        const std::string& database_name) {
  ASSIGN_OR_RETURN(const DatabaseStatus source,
                   workload.cluster.CallAdministration(node_id, &Administration::InspectDatabase,
                                                       database_name));
  if (!workload.cluster.IsRunning(node_id) || !source.backup) return {};
  const std::optional<CommitToken>& shown_token = source.backup->token;
  const SentRequest creation{DrawElement(workload.transient_names)};
  const auto restored = workload.cluster.CallAdministration(
      node_id, &Administration::RestoreBackup, creation.database_name,
      BackupSelection{database_name}, DatabaseSettings{DrawElement(workload.options.regions)});
  spdlog::info("restore_backup database={} source={} outcome={:?}", creation.database_name,
               database_name, restored ? "ok" : restored.error().message);
  if (restored.HasError(ErrorCode::kAlreadyExists)) return {};
  if (restored.HasError(ErrorCode::kNotFound)) {
    if (shown_token) workload.checker.ReportViolation("lost backup: " + restored.error().message);
    return {};
  }
  if (!restored) workload.checker.CheckError(creation, restored.error());
  RETURN_IF_ERROR(restored);
  const CommitToken& token = restored->restored_commit->token;
  if (shown_token && token.lsn < shown_token->lsn) {
    workload.checker.ReportViolation(fmt::format("lost backup: it ends at {}, but has shown {}",
                                                 token.ToString(), shown_token->ToString()));
  }
  workload.checker.RecordCreation(creation, restored->token.database_id);
  workload.checker.RecordFork({database_name, {std::nullopt, token}}, restored->token);
  ++workload.event_counts["restore_backup"];
  return {};
}

void CheckLossOfBuckets(Workload& workload) {
  TestCluster& cluster = workload.cluster;
  const std::vector<std::string> node_ids = cluster.ListNodeIds();
  std::map<std::string, DatabaseId> database_ids;
  for (const auto* names : {&workload.permanent_names, &workload.transient_names}) {
    for (const std::string& name : *names) {
      const auto status =
          cluster.CallAdministration(node_ids.front(), &Administration::InspectDatabase, name);
      if (status) database_ids[name] = status->token.database_id;
    }
  }
  const TimePoint loss_time = GetTime() + kMaxLag + 5s;
  TaskGroup writers;
  for (const auto& [name, database_id] : database_ids) {
    writers.SpawnTask([&, name] {
      for (; GetTime() < loss_time; SleepFor(DrawDuration(1s)))
        std::ignore = RunSingleWrite(workload, DrawElement(node_ids), name);
    });
  }
  SleepUntil(loss_time);
  for (const std::string& region : workload.options.regions)
    cluster.GetBucket(region).SetOutage(true);
  for (const std::string& node_id : node_ids) cluster.KillNode(node_id);
  writers.JoinAll();

  TestClusterOptions options{.regions = {"new"}, .nodes_per_region = 1, .has_backup_store = true};
  options.backup_store = cluster.GetBackupStore();
  // Its nodes run until the simulation ends.
  TestCluster& new_cluster = workload.new_cluster.emplace(cluster.GetSimulation(), options);
  for (const auto& [name, database_id] : database_ids) {
    const Status checked = RetryUntilDeadline(
        GetTime() + kRecoveryTimeout, ErrorCode::kTimeout,
        [&] { return CheckRestoredContent(workload, new_cluster, name, database_id, loss_time); });
    if (!checked) {
      workload.checker.ReportViolation(
          fmt::format("lost backup: {}: {}", name, checked.error().message));
    }
  }
}

}  // namespace wakedb
