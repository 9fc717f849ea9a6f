#include "database/backup/lost_databases.h"

#include "cluster/heartbeat.h"
#include "database/backup/backup_point.h"
#include "database/backup/backup_updater.h"
#include "database/backup/restored_layers.h"
#include "database/common/catalog_entry.h"
#include "runtime/sync.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr Duration kProbeTimeout = 5s;
// A page of 1000 backups then takes at most four timeouts.
constexpr size_t kProbeConcurrency = 256;

// Neither field is set if this cluster has no such database.
struct DatabaseProbe {
  bool is_available = false;
  // A region whose bucket does not return the database's manifest or log.
  std::optional<std::string> failed_region;
};

std::string MakeReplacementPrefix(DatabaseId original_id) {
  return fmt::format("backup-replacements/{}/", original_id.ToString());
}

// The regions in a backup's record can be outdated, so it follows the catalog.
Result<DatabaseProbe> ProbeDatabase(const NodeContext& node, const std::string& name,
                                    DatabaseId database_id, const BackupCluster& cluster) {
  if (cluster.DiffersFrom(node.options.backup.cluster)) return DatabaseProbe();
  const RegionalStores& stores = node.stores;
  ASSIGN_OR_RETURN(const auto home_region, ReadCatalogRegion(stores, name, MakeBackupContext()));
  if (!home_region) return DatabaseProbe();
  const StoreContext context{.deadline = GetTime() + kProbeTimeout, .fails_if_unreachable = true};
  ObjectStore& home = stores.GetStore(*home_region);
  const Result<VersionedManifest> stored = ReadManifest(home, name, context);
  if (!stored || stored->manifest.IsPlaceholder())
    return DatabaseProbe{.failed_region = home_region};
  const Manifest& manifest = stored->manifest;
  if (manifest.is_tombstone || manifest.database_id != database_id) return DatabaseProbe();
  if (const std::optional<Relocation>& relocation = manifest.relocation;
      relocation && !ReadManifest(stores.GetStore(relocation->target_region), name, context))
    return DatabaseProbe{.failed_region = relocation->target_region};
  // The bucket of an owner's stream has a heartbeat of its region, unless it was replaced.
  if (const auto& owner = manifest.owner; owner && &stores.GetStore(owner->region) != &home) {
    const auto heartbeats = stores.GetStore(owner->region)
                                .ListObjects(MakeHeartbeatKey(owner->region, ""), "", 1, context);
    if (!heartbeats || heartbeats->objects.empty())
      return DatabaseProbe{.failed_region = owner->region};
  }
  return DatabaseProbe{.is_available = true};
}

// Returns why `replacement` cannot take the place of the backup of `original`, or nothing if it
// can.
Result<std::optional<std::string>> FindReplacementDefect(const NodeContext& node, Catalog& catalog,
                                                         const BackupRecord& original,
                                                         const BackupReplacement& replacement) {
  const StoreContext context = MakeBackupContext();
  const Result<VersionedManifest> live = catalog.FindManifest(replacement.name, context);
  if (!live.HasError(ErrorCode::kNotFound)) RETURN_IF_ERROR(live);
  if (!live || live->manifest.database_id != replacement.database_id)
    return "is not a live database of this cluster";
  const Manifest& manifest = live->manifest;
  ASSIGN_OR_RETURN(const bool is_restore_pending,
                   HasRestoreRecord(node.stores.GetStore(manifest.home_region),
                                    GetInitialStorageId(manifest.database_id), context));
  if (is_restore_pending) return "does not have all its layers yet";
  if (!FindExclusion(node.options.backup, manifest.policy)) {
    ASSIGN_OR_RETURN(const StoredBackup backup,
                     ReadBackup(*node.options.backup.store, manifest.database_id, context));
    if (!backup.record.has_snapshot) return "has no complete backup of its own yet";
  }
  ASSIGN_OR_RETURN(const BackupPoint last,
                   FindBackupPoint(node, {original.name, original.database_id}, context.deadline));
  if (replacement.lsn >= last.GetLastLsn()) return std::nullopt;
  return fmt::format("lacks the commits from LSN {} to {}", replacement.lsn + 1, last.GetLastLsn());
}

Status CheckIsReplaced(const NodeContext& node, Catalog& catalog, const BackupRecord& original) {
  ObjectStore& store = *node.options.backup.store;
  bool is_replaced = false;
  std::optional<Error> failure;
  std::string reason = "it has not been restored since it was lost";
  const auto check_replacement = [&](const ObjectInfo& object) -> Status {
    const std::string key = MakePartitionedKey(object.key);
    ASSIGN_OR_RETURN(const auto stored, store.GetObject(key, std::nullopt, MakeBackupContext()));
    ASSIGN_OR_RETURN(const auto replacement, DecodeObject<BackupReplacement>(stored.bytes, key));
    RETURN_IF_ERROR(ValidateName("database", replacement.name));
    ASSIGN_OR_RETURN(const auto defect,
                     FindReplacementDefect(node, catalog, original, replacement));
    is_replaced |= !defect;
    if (defect) reason = fmt::format("its restore {} {}", replacement.name, *defect);
    return {};
  };
  RETURN_IF_ERROR(
      VisitPartitionedPaths(store, MakeReplacementPrefix(original.database_id), kPartitionCount,
                            MakeBackupContext(), [&](const ObjectInfo& object) {
                              // One suitable replacement suffices.
                              if (const Status checked = check_replacement(object); !checked)
                                failure = checked.error();
                              return Status();
                            }));
  if (is_replaced) return {};
  if (failure) return std::unexpected(*failure);
  return MakeError(ErrorCode::kPreconditionFailed,
                   "the backup may be the only copy of database {}, because {}: restore it "
                   "completely, or give force to discard the database",
                   original.name, reason);
}

}  // namespace

Status ProbeDatabases(const NodeContext& node, std::vector<BackupDescription>& backups) {
  return RunConcurrently(backups.size(), kProbeConcurrency, [&](size_t index) -> Status {
    BackupDescription& backup = backups[index];
    if (backup.deletion_time != WallTime()) return {};
    ASSIGN_OR_RETURN(const DatabaseProbe probe,
                     ProbeDatabase(node, backup.name, backup.database_id, backup.cluster));
    backup.is_local |= probe.is_available;
    if (!probe.failed_region) return {};
    backup.unavailable_regions = {*probe.failed_region};
    for (const auto& [region, store] : node.stores.stores_by_region) {
      if (region != *probe.failed_region &&
          store.get() == &node.stores.GetStore(*probe.failed_region))
        backup.unavailable_regions.push_back(region);
    }
    return {};
  });
}

Status RecordReplacement(const NodeContext& node, const BackupRecord& original,
                         const BackupReplacement& replacement) {
  if (original.deletion_time != WallTime()) return {};
  ASSIGN_OR_RETURN(const DatabaseProbe probe,
                   ProbeDatabase(node, original.name, original.database_id, original.cluster));
  if (probe.is_available) return {};
  return PutImmutableObject(
      *node.options.backup.store,
      MakeReplacementPrefix(original.database_id) + replacement.database_id.ToString(),
      EncodeObject(replacement), MakeBackupContext());
}

Result<std::optional<Manifest>> FindAvailableManifest(const NodeContext& node, Catalog& catalog,
                                                      const BackupRecord& record) {
  if (record.cluster.DiffersFrom(node.options.backup.cluster)) return std::nullopt;
  ASSIGN_OR_RETURN(const DatabaseProbe probe,
                   ProbeDatabase(node, record.name, record.database_id, record.cluster));
  if (probe.failed_region) return std::nullopt;
  auto manifest = FindBackedUpManifest(node, catalog, {record.name, record.database_id}, record);
  // The probe has not tested the bucket of a deleted database.
  if (!manifest && !probe.is_available) return std::nullopt;
  return manifest;
}

Result<StoredBackup> CheckBackupDeletion(const NodeContext& node, Catalog& catalog,
                                         const BackupDeletion& deletion) {
  const std::string& name = deletion.database_name;
  ObjectStore& store = *node.options.backup.store;
  ASSIGN_OR_RETURN(StoredBackup stored,
                   ReadBackup(store, deletion.database_id, MakeBackupContext()));
  if (stored.record.name != name || stored.record.erased_storage_ids.empty()) {
    ASSIGN_OR_RETURN(stored, FindBackup(store, {name, deletion.database_id}, MakeBackupContext()));
  }
  const BackupRecord& record = stored.record;
  // Nothing here shows whether another cluster still runs.
  if (record.cluster.DiffersFrom(node.options.backup.cluster) &&
      deletion.cluster_id != record.cluster.FormatId()) {
    return MakeError(ErrorCode::kPreconditionFailed,
                     "database {} belongs to another cluster, with store {}: give its id {} as "
                     "cluster, but only if that cluster is lost",
                     name, record.cluster.store_url, record.cluster.FormatId());
  }
  if (record.deletion_time != WallTime()) return stored;
  ASSIGN_OR_RETURN(const DatabaseProbe probe,
                   ProbeDatabase(node, name, record.database_id, record.cluster));
  if (!probe.failed_region) {
    ASSIGN_OR_RETURN(const std::optional<Manifest> manifest,
                     FindBackedUpManifest(node, catalog, {name, record.database_id}, record));
    if (manifest && !manifest->is_tombstone) {
      return MakeError(ErrorCode::kAlreadyExists,
                       "database {} is live: set its field backup to false instead", name);
    }
    // The deletion has not reached the record yet.
    if (manifest) return stored;
    ASSIGN_OR_RETURN(const bool is_purged, HasPurgeJob(node, record.database_id));
    if (is_purged) return stored;
  }
  if (record.IsActive() && !deletion.is_forced)
    RETURN_IF_ERROR(CheckIsReplaced(node, catalog, record));
  return stored;
}

}  // namespace wakedb
