#include "database/jobs/fleet_action.h"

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

  WAKEDB_FIELDS(request, database)
};

Status ApplyRequest(const FleetServices& services, const FleetJobRequest& request,
                    const SelectedDatabase& database) {
  const auto& [name, database_id, region] = database;
  if (database_id == DatabaseId())
    return MakeError(ErrorCode::kCorrupt, "the manifest of database {} is damaged", name);
  // Tenants' wakes come first.
  for (const TimePoint end_time = GetTime() + kMaxBacklogWait;
       GetRuntime().HasWakeBacklog() && GetTime() < end_time;) {
    SleepFor(AddJitter(kBacklogPollInterval));
  }
  if (request.kind == FleetJobKind::kMigrate) {
    return ApplyMigration(*services.open_session(name),
                          {name, database_id, services.node.GetFormatLevel()}, request.migration,
                          {});
  }
  const auto administration = services.bind_administration({.database_id = database_id});
  if (request.kind == FleetJobKind::kDelete) return administration->DeleteDatabase(name);
  if (request.kind == FleetJobKind::kPatch) {
    RETURN_IF_ERROR(administration->UpdateDatabase(name, request.settings));
  } else {
    RETURN_IF_ERROR(administration->DeleteAndPurgeDatabase(name));
  }
  return {};
}

}  // namespace

Status RunFleetAction(const FleetServices& services, const FleetJobRequest& request,
                      const SelectedDatabase& database) {
  const NodeContext& node = services.node;
  const NodeRef peer = node.membership.GetPlacement(database.primary_region, database.name);
  if (!peer || peer->id == node.GetLocalNode().id) return ApplyRequest(services, request, database);
  const bool is_migration = request.kind == FleetJobKind::kMigrate;
  // Release 0.4.0 would run a migration with foreign key actions, and without the final check.
  if (is_migration && peer->GetFormatLevel() < FormatLevel::kV5)
    return ApplyRequest(services, request, database);
  // The peer enforces a migration's statement timeouts, and the connection detects its failure.
  RETURN_IF_ERROR(node.peers.CallPeer(
      *peer, PeerMethod::kRunFleetAction, SerializeValue(ActionMessage{request, database}),
      is_migration ? kNoDeadline : GetTime() + kActionTimeout, nullptr));
  return {};
}

Result<std::string> HandleFleetAction(const FleetServices& services, std::string_view message) {
  ASSIGN_OR_RETURN(const auto action, DeserializeValue<ActionMessage>(message, "job action"));
  RETURN_IF_ERROR(ApplyRequest(services, action.request, action.database));
  return std::string();
}

}  // namespace wakedb
