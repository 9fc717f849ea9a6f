#include "database/jobs/fleet_action.h"

#include "database/common/manifest_conditions.h"
#include "database/jobs/migration.h"

namespace wakedb {
namespace {

// Exceeds the timeouts of a deletion and a purge together.
constexpr Duration kActionTimeout = 5min;
constexpr Duration kMaxBacklogWait = 1s;
constexpr Duration kBacklogPollInterval = 50ms;

struct ActionMessage {
  FleetJobRequest request;
  SelectedDatabase database;
  // Absent from a worker of release 0.4.0, which sends `request.migration` instead.
  std::optional<JobId> job_id;

  WAKEDB_FIELDS(request, database)
  WAKEDB_FIELDS_V5(job_id)
};

// A migration replaces no manifest, so its conditions are checked when it starts.
Status CheckMayMigrate(const FleetServices& services, const std::string& name,
                       const DatabaseSelector& selector, const RequestConditions& conditions) {
  // A prefix cannot stop matching.
  if (!selector.region.empty() || !selector.labels.empty()) {
    ASSIGN_OR_RETURN(const VersionedManifest stored,
                     services.catalog.FindManifest(
                         name, {.deadline = GetTime() + services.node.options.request_timeout,
                                .fails_if_unreachable = true}));
    RETURN_IF_ERROR(CheckSelector(name, stored.manifest, conditions));
  }
  return services.job_monitor.CheckRequestIsActive(conditions, JobMonitor::kMaxStaleness);
}

Status ApplyRequest(const FleetServices& services, std::optional<JobId> job_id,
                    const FleetJobRequest& request, const SelectedDatabase& database,
                    const std::stop_token& stop_token) {
  const auto& [name, database_id, region] = database;
  if (database_id == DatabaseId())
    return MakeError(ErrorCode::kCorrupt, "the manifest of database {} is damaged", name);
  // Tenants' wakes come first.
  for (const TimePoint end_time = GetTime() + kMaxBacklogWait;
       GetRuntime().HasWakeBacklog() && GetTime() < end_time;) {
    SleepFor(AddJitter(kBacklogPollInterval));
  }
  const RequestConditions conditions{.stop_token = stop_token,
                                     .database_id = database_id,
                                     .selector = request.selector,
                                     .job_id = job_id};
  if (request.kind == FleetJobKind::kMigrate) {
    std::shared_ptr<const Migration> stored;
    if (job_id) {
      ASSIGN_OR_RETURN(stored, services.job_monitor.ReadMigration(*job_id));
    }
    const Migration& migration = stored ? *stored : request.migration;
    const PoolReservation memory =
        services.limits->ReserveMigration(request, migration, stop_token);
    RETURN_IF_ERROR(CheckNotCancelled(stop_token));
    RETURN_IF_ERROR(CheckMayMigrate(services, name, request.selector, conditions));
    return ApplyMigration(*services.open_session(name),
                          {name, database_id, services.node.GetFormatLevel()}, migration,
                          stop_token);
  }
  const auto administration = services.bind_administration(conditions);
  if (request.kind == FleetJobKind::kDelete) return administration->DeleteDatabase(name);
  if (request.kind == FleetJobKind::kPatch) {
    RETURN_IF_ERROR(administration->UpdateDatabase(name, request.settings));
  } else {
    RETURN_IF_ERROR(administration->DeleteAndPurgeDatabase(name));
  }
  return {};
}

}  // namespace

Status RunFleetAction(const FleetServices& services, JobId job_id, const FleetJobRequest& request,
                      const SelectedDatabase& database, const std::stop_token& stop_token) {
  const NodeContext& node = services.node;
  const NodeRef peer = node.membership.GetPlacement(database.primary_region, database.name);
  // Release 0.4.0 would check neither the selector nor the job, and would run a migration with
  // foreign key actions and without the final check.
  if (!peer || peer->id == node.GetLocalNode().id || peer->GetFormatLevel() < FormatLevel::kV5)
    return ApplyRequest(services, job_id, request, database, stop_token);
  // The peer enforces a migration's statement timeouts, and the connection detects its failure.
  const TimePoint deadline =
      request.kind == FleetJobKind::kMigrate ? kNoDeadline : GetTime() + kActionTimeout;
  RETURN_IF_ERROR(node.peers.CallPeer(
      *peer, PeerMethod::kRunFleetAction, SerializeValue(ActionMessage{request, database, job_id}),
      deadline, nullptr, {.stop_token = stop_token, .format_level = FormatLevel::kV5}));
  return {};
}

Result<std::string> HandleFleetAction(const FleetServices& services, std::string_view message,
                                      const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(const auto action, DeserializeValue<ActionMessage>(message, "job action"));
  RETURN_IF_ERROR(
      ApplyRequest(services, action.job_id, action.request, action.database, stop_token));
  return std::string();
}

}  // namespace wakedb
