#include "database/administration/database_creator.h"

#include <absl/cleanup/cleanup.h>

#include "database/administration/settings_rules.h"
#include "database/backup/backup_point.h"
#include "database/backup/lost_databases.h"
#include "database/collection/deleted_databases.h"
#include "database/collection/fork_point.h"
#include "database/collection/layer_collection.h"
#include "database/common/database_copy.h"
#include "database/common/region_restriction.h"
#include "database/jobs/expiration.h"
#include "database/listing/database_index.h"
#include "database/purge/import_markers.h"
#include "database/revocation_clock.h"
#include "database/stored_schema.h"
#include "runtime/backoff.h"
#include "storage/database_file.h"
#include "storage/pack/wake_packs.h"

namespace wakedb {
namespace {

constexpr Duration kDiscardTimeout = 3s;

// Whether no commit after `snapshot` can be the one that `source` selects.
bool ContainsTarget(const StoredSnapshot& snapshot, const ForkSource& source) {
  return source.token ? source.token->lsn <= snapshot.commit.lsn
                      : source.timestamp && *source.timestamp < snapshot.commit.commit_time;
}

// Refuses a backup that this cluster knows to be purged, or not to be the one that a name means.
Status CheckBackupSelection(const AdministrationContext& context, const BackupSelection& selection,
                            const BackupRecord& backup) {
  const std::string& name = selection.database_name;
  ASSIGN_OR_RETURN(const bool is_purged, HasPurgeJob(context.node, backup.database_id));
  if (is_purged) return MakeError(ErrorCode::kNotFound, "database {} was purged", name);
  if (selection.database_id) return {};
  std::optional<DatabaseId> last_id;
  if (const Result<VersionedManifest> live = context.FindManifest(name)) {
    last_id = live->manifest.database_id;
  } else if (live.HasError(ErrorCode::kNotFound)) {
    ASSIGN_OR_RETURN(const auto tombstone,
                     FindTombstone(context.node.stores, name, MakeStepContext()));
    if (tombstone) last_id = tombstone->database_id;
  }
  // The name's manifest may be lost together with a successor that has no backup.
  if (last_id ? *last_id == backup.database_id : backup.deletion_time == WallTime()) return {};
  return MakeError(
      ErrorCode::kInvalidArgument,
      "the backup of the name {} {} that of an earlier database: select it by its id {}", name,
      last_id ? "is" : "may be", backup.database_id.ToString());
}

// Returns a manifest with the commits that the original of `backup` has now, if it is available.
Result<std::optional<Manifest>> FlushOriginal(const AdministrationContext& context,
                                              const BackupRecord& backup, TimePoint deadline) {
  ASSIGN_OR_RETURN(std::optional<Manifest> manifest,
                   FindAvailableManifest(context.node, context.catalog, backup));
  if (!manifest || manifest->is_tombstone || !manifest->owner) return manifest;
  Result<VersionedManifest> flushed = context.control.FlushDatabase(backup.name, deadline);
  // Damage is a reason for a restore.
  if (flushed.HasError(ErrorCode::kCorrupt)) return manifest;
  if (flushed ? flushed->manifest.database_id != backup.database_id
              : flushed.HasError(ErrorCode::kNotFound))
    return FindAvailableManifest(context.node, context.catalog, backup);
  RETURN_IF_ERROR(flushed);
  return std::move(flushed->manifest);
}

// Waits until the backup has the commits up to the timestamp of `selection`. Sets `original` if
// that needs its manifest.
Result<BackupPoint> SelectBackupPoint(const AdministrationContext& context,
                                      const BackupSelection& selection,
                                      std::optional<Manifest>& original) {
  const TimePoint deadline = MakeDeadline();
  for (Backoff backoff(1s, 250ms);;) {
    ASSIGN_OR_RETURN(BackupPoint backup, FindBackupPoint(context.node, selection, MakeDeadline()));
    // Its records and snapshots can have request keys, which the restore would store.
    if (backup.record.cluster.IsKnown())
      RETURN_IF_ERROR(context.node.RequireUpgradedCluster("this backup", FormatLevel::kV5));
    RETURN_IF_ERROR(CheckBackupSelection(context, selection, backup.record));
    if (!backup.MayEndBeforeTimestamp()) return backup;
    if (!original || original->database_id != backup.record.database_id) {
      ASSIGN_OR_RETURN(original, FlushOriginal(context, backup.record, deadline));
    }
    const Status checked = CheckTimestampIsCovered(context.node, backup, original);
    if (checked) return backup;
    if (!original || context.conditions.stop_token.stop_requested() ||
        !backoff.WaitBeforeRetry(deadline))
      return std::unexpected(checked.error());
  }
}

}  // namespace

Result<DatabaseStatus> DatabaseCreator::CreateDatabase(const std::string& name,
                                                       const DatabaseSettings& settings) {
  ASSIGN_OR_RETURN(Manifest manifest, PrepareManifest(name, settings));
  RETURN_IF_ERROR(CheckAllowedRegions(context_.node, name, manifest));
  ASSIGN_OR_RETURN(const WallTime commit_time, context_.node.clock.GetCommitTime());
  manifest.snapshot = {context_.node.options.default_page_size, {.commit_time = commit_time}};
  ASSIGN_OR_RETURN(const auto record,
                   context_.catalog.BeginCreation(name, manifest, "", MakeStepContext()));
  return RegisterDatabase(record, manifest);
}

Result<DatabaseStatus> DatabaseCreator::ForkDatabase(const std::string& name,
                                                     const ForkSource& source,
                                                     const DatabaseSettings& settings) {
  RETURN_IF_ERROR(ValidateName("database", source.database_name));
  for (const TimePoint deadline = MakeDeadline();;) {
    ASSIGN_OR_RETURN(Manifest manifest, PrepareManifest(name, settings));
    ASSIGN_OR_RETURN(const WallTime start_time, context_.node.clock.GetCommitTime());
    ASSIGN_OR_RETURN(VersionedManifest parent, context_.FindManifest(source.database_name));
    // An earlier state must stay reachable if damage prevents the flush.
    if (parent.manifest.owner && !ContainsTarget(parent.manifest.snapshot, source)) {
      ASSIGN_OR_RETURN(parent, context_.FlushDatabase(source.database_name));
    }
    auto fork =
        CreateFork(name, std::move(manifest), settings, source, parent.manifest, start_time);
    if (!fork.HasError(ErrorCode::kUnavailable) || GetTime() >= deadline) return fork;
    // A relocation of the source invalidates the pin.
    const auto current = context_.FindManifest(source.database_name);
    if (!current || current->manifest.GetStorageId() == parent.manifest.GetStorageId()) return fork;
  }
}

Result<DatabaseStatus> DatabaseCreator::ImportDatabase(const std::string& name,
                                                       const ByteSource& file,
                                                       const DatabaseSettings& settings) {
  ASSIGN_OR_RETURN(Manifest manifest, PrepareManifest(name, settings));
  RETURN_IF_ERROR(CheckAllowedRegions(context_.node, name, manifest));
  const absl::Cleanup drop_pages = [&] { context_.DropDisallowedPages(manifest); };
  // Refuses a name in use before the upload instead of after it.
  if (const auto existing = context_.FindManifest(name); !existing.HasError(ErrorCode::kNotFound)) {
    RETURN_IF_ERROR(existing);
    return MakeNameInUseError(name);
  }
  ASSIGN_OR_RETURN(const auto record,
                   context_.catalog.BeginCreation(name, manifest, "", MakeStepContext()));
  absl::Cleanup discard_objects = [&] { DiscardCreation(record, manifest.home_region); };
  const StorageLocation location{manifest.home_region, GetInitialStorageId(manifest.database_id)};
  const bool has_marker = context_.node.GetFormatLevel() >= FormatLevel::kV4;
  if (has_marker)
    RETURN_IF_ERROR(WriteImportMarker(context_.node.stores, name, location, MakeStepContext()));
  const WorkScope scope({WorkClass::kBackground, MakeTenantId(name)});
  bool is_export = false;
  auto snapshot =
      ImportDatabaseFile(context_.node.stores.GetStore(manifest.home_region), manifest.database_id,
                         PrepareImportSource(file, is_export), manifest.max_size_bytes,
                         context_.node.options.storage, &context_.node.storage.GetTransferLimits());
  // An unconfirmed layer upload creates no database.
  if (snapshot.HasError(ErrorCode::kOutcomeUnknown))
    snapshot.error().code = ErrorCode::kUnavailable;
  ASSIGN_OR_RETURN(manifest.snapshot, std::move(snapshot));
  RETURN_IF_ERROR(CheckImportedSchema(context_.node, manifest, is_export));
  ASSIGN_OR_RETURN(manifest.snapshot.commit.commit_time, context_.node.clock.GetCommitTime());
  std::move(discard_objects).Cancel();
  ASSIGN_OR_RETURN(DatabaseStatus status, RegisterDatabase(record, manifest));
  if (has_marker)
    std::ignore =
        DeleteImportMarker(context_.node.stores, name, location, {GetTime() + kDiscardTimeout});
  // After a failure, the first sleep builds the pack.
  ReadContext context{MakeDeadline(), StorePriority::kBackground};
  std::ignore =
      OpenManifestPages(context_.node, manifest, context_.node.storage.CreateWakePacks(name))
          ->UpdateWakePacks(context);
  return status;
}

Result<DatabaseStatus> DatabaseCreator::UndeleteDatabase(const UndeleteRequest& request) {
  const std::string& deleted_name = request.source.database_name;
  const std::string name = request.new_name.value_or(deleted_name);
  RETURN_IF_ERROR(ValidateName("database", deleted_name));
  ASSIGN_OR_RETURN(Manifest manifest, PrepareManifest(name, {}));
  RETURN_IF_ERROR(context_.catalog.FinishPendingChange(deleted_name, MakeStepContext()));
  ASSIGN_OR_RETURN(
      const Manifest deleted,
      FindRestorableManifest(context_.node, deleted_name, request.database_id, MakeStepContext()));
  RETURN_IF_ERROR(WritePredecessor(
      context_.node.stores, manifest.database_id,
      {deleted.database_id, {deleted.home_region, deleted.GetStorageId()}}, MakeStepContext()));
  return CreateFork(name, std::move(manifest), {}, request.source, deleted,
                    context_.node.clock.GetCurrentTime());
}

Result<DatabaseStatus> DatabaseCreator::RestoreBackup(const std::string& name,
                                                      const BackupSelection& selection,
                                                      const DatabaseSettings& settings) {
  const NodeContext& node = context_.node;
  ASSIGN_OR_RETURN(Manifest manifest, PrepareManifest(name, settings));
  if (const auto existing = context_.FindManifest(name); !existing.HasError(ErrorCode::kNotFound)) {
    if (existing) return MakeNameInUseError(name);
    const Result<CatalogEntry> entry = ReadCatalogEntry(node.stores, name, MakeStepContext());
    if (!entry || entry->home == nullptr) return std::unexpected(existing.error());
    // The name would have two writers if that bucket returned.
    return MakeError(ErrorCode::kAlreadyExists,
                     "the name {} may be in use, so restore under another: {}", name,
                     existing.error().message);
  }
  std::optional<Manifest> original;
  ASSIGN_OR_RETURN(BackupPoint backup, SelectBackupPoint(context_, selection, original));
  // Like an undeleted database, it takes the original's place.
  Manifest source = backup.record.manifest;
  source.is_tombstone = true;
  source.primary_region = manifest.primary_region;
  InheritSettings(node, selection.database_name, source, manifest);
  ApplySettings(settings, manifest);
  RETURN_IF_ERROR(CheckForkRegions(name, manifest.policy, selection.database_name, source.policy));
  RETURN_IF_ERROR(CheckAllowedRegions(node, name, manifest));
  const absl::Cleanup drop_pages = [&] { context_.DropDisallowedPages(manifest); };
  // The backup may lack the last revocation.
  RETURN_IF_ERROR(SynchronizeRevocationClock(node, MakeDeadline()));
  manifest.revocation_time = node.clock.GetRevocationTime();

  ObjectStore& home = node.stores.GetStore(manifest.home_region);
  const DatabaseId database_id = manifest.database_id;
  ASSIGN_OR_RETURN(const auto record,
                   context_.catalog.BeginCreation(name, manifest, "", MakeStepContext()));
  // B8: after a failure, the copier only releases the pin.
  const absl::Cleanup copy_layers = [&] {
    context_.backups.GetRestoreCopier().RequestCopy(manifest.home_region,
                                                    GetInitialStorageId(database_id));
  };
  absl::Cleanup discard_objects = [&] { DiscardCreation(record, manifest.home_region); };
  const StoredSnapshot pinned = backup.point.base;
  RETURN_IF_ERROR(WriteRestoreRecord(home, GetInitialStorageId(database_id), backup.point.base,
                                     MakeStepContext()));
  RETURN_IF_ERROR(PinBackupSnapshot(*node.options.backup.store, backup.record, pinned, database_id,
                                    MakeStepContext()));
  const bool has_unread_records = backup.reader.has_value();
  ASSIGN_OR_RETURN(manifest.snapshot, BuildRestoredSnapshot(node, home, database_id, backup,
                                                            context_.conditions.stop_token));
  if (has_unread_records) RETURN_IF_ERROR(CheckTimestampIsCovered(node, backup, original));
  RETURN_IF_ERROR(
      RecordReplacement(node, backup.record, {name, database_id, backup.GetCommit().lsn}));
  RETURN_IF_ERROR(CheckNotCancelled(context_.conditions.stop_token));
  std::move(discard_objects).Cancel();
  ASSIGN_OR_RETURN(DatabaseStatus status, RegisterDatabase(record, manifest));
  const CommitInfo& commit = backup.GetCommit();
  status.restored_commit = {{source.database_id, commit.lsn}, commit.commit_time};
  return status;
}

Result<DatabaseStatus> DatabaseCreator::CreateFork(const std::string& name, Manifest manifest,
                                                   const DatabaseSettings& settings,
                                                   const ForkSource& source, const Manifest& parent,
                                                   WallTime flush_start_time) {
  manifest.home_region = parent.home_region;
  InheritSettings(context_.node, source.database_name, parent, manifest);
  ApplySettings(settings, manifest);
  RETURN_IF_ERROR(CheckForkRegions(name, manifest.policy, source.database_name, parent.policy));
  RETURN_IF_ERROR(CheckAllowedRegions(context_.node, name, manifest));
  const absl::Cleanup drop_pages = [&] { context_.DropDisallowedPages(manifest); };

  ObjectStore& store = context_.node.stores.GetStore(manifest.home_region);
  ASSIGN_OR_RETURN(const ForkPoint point,
                   FindForkPoint(context_.node, parent, source, flush_start_time, MakeStepContext(),
                                 context_.node.storage.GetTransferLimits().forks, MakeDeadline()));
  const StorageId source_id = parent.GetStorageId();
  const uint64_t version = point.base.lineage.version;
  ASSIGN_OR_RETURN(const auto record,
                   context_.catalog.BeginCreation(
                       name, manifest,
                       MakePinPath(source_id, version, GetInitialStorageId(manifest.database_id)),
                       MakeStepContext()));
  absl::Cleanup discard_objects = [&] { DiscardCreation(record, manifest.home_region); };
  // G4: the pin counts only if the snapshot is still retained after the pin is stored.
  RETURN_IF_ERROR(WritePin(store, record.pin_path, point.base, MakeStepContext()));
  RETURN_IF_ERROR(
      CheckVersionIsRetained(store, source.database_name, parent, version, MakeStepContext()));
  // Large records may need longer than one request on a slow link.
  const TimePoint deadline =
      point.permit ? GetTime() + context_.node.options.sql.write_statement_timeout : MakeDeadline();
  ASSIGN_OR_RETURN(manifest.snapshot, BuildForkSnapshot(context_.node.storage, store,
                                                        manifest.database_id, point, deadline));
  // An abandoned undelete could otherwise revert its client's later deletion.
  if (parent.is_tombstone) RETURN_IF_ERROR(CheckNotCancelled(context_.conditions.stop_token));
  std::move(discard_objects).Cancel();
  ASSIGN_OR_RETURN(DatabaseStatus status, RegisterDatabase(record, manifest));
  // The packs under a deleted database's name can be those of a later database. A fork of an
  // earlier state must not store later pages, which a purge of the source would not erase.
  if (!parent.is_tombstone && !source.token && !source.timestamp)
    context_.node.storage.CreateWakePacks(name)->CopyPacks(store, source.database_name,
                                                           MakeStepContext());
  context_.relocations.RequestRelocation(name, manifest);
  return status;
}

Result<Manifest> DatabaseCreator::PrepareManifest(const std::string& name,
                                                  const DatabaseSettings& settings) {
  RETURN_IF_ERROR(ValidateName("database", name));
  RETURN_IF_ERROR(ValidateSettings(context_.node, settings));
  RETURN_IF_ERROR(context_.node.clock.CheckLead());
  Manifest manifest{.database_id = GenerateUniqueId(),
                    .primary_region = context_.node.GetLocalNode().region};
  ApplySettings(settings, manifest);
  manifest.home_region = manifest.primary_region;
  return manifest;
}

// For a creation whose manifest will never be stored. Its pin would keep a purged source's
// layers, and its record would cancel a later creation (G5). Garbage collection repeats this.
void DatabaseCreator::DiscardCreation(const DatabaseRecord& record,
                                      const std::string& home_region) {
  std::ignore = PurgeWithAncestors({context_.node.options.collection,
                                    context_.node.stores.GetStore(home_region),
                                    {GetTime() + kDiscardTimeout}},
                                   record);
}

Result<DatabaseStatus> DatabaseCreator::RegisterDatabase(const DatabaseRecord& record,
                                                         const Manifest& manifest) {
  const auto register_database = [&]() -> Result<VersionedManifest> {
    const StoreContext request = MakeStepContext();
    RETURN_IF_ERROR(WriteIndexMarker(
        context_.node, record.name, is_upgraded_ ? MarkerKind::kBase : MarkerKind::kChange,
        MakeIndexSummary(manifest.primary_region, manifest.policy.labels), request));
    return context_.catalog.RegisterDatabase(record, manifest, request);
  };
  const auto stored = register_database();
  const bool has_objects = !record.pin_path.empty() || !manifest.snapshot.layers.empty();
  if (has_objects && !stored && !stored.HasError(ErrorCode::kOutcomeUnknown))
    DiscardCreation(record, manifest.home_region);
  RETURN_IF_ERROR(stored);
  context_.catalog.PublishLocation(record.name, manifest.GetLocation());
  context_.backups.RequestUpdate(record.name, manifest);
  if (manifest.cache_policy == DatabaseCachePolicy::kAlways)
    context_.caches.ApplyPolicy(record.name, manifest);
  RETURN_IF_ERROR(ScheduleExpiration(context_.node, record.name, manifest));
  return context_.DescribeManifest(record.name, stored->manifest);
}

}  // namespace wakedb
