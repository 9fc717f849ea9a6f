#include "database/backup/backup_collection.h"

#include <algorithm>

#include "database/backup/backup_log.h"
#include "database/collection/layer_collection.h"
#include "database/collection/object_scan.h"
#include "storage/deleted_manifest.h"
#include "storage/layer_key.h"
#include "storage/restore_history.h"

namespace wakedb {
namespace {

// One visit in this many lists the layers although no snapshot has expired.
constexpr uint64_t kVisitsPerFullVisit = 16;

// Returns the pinned layers.
Result<std::set<LayerId>> DeleteUnpinnedLayers(
    ObjectStore& store, StorageId storage_id, const std::function<bool(const LayerId&)>& is_garbage,
    const StoreContext& context) {
  constexpr size_t kDeleteConcurrency = 16;
  ASSIGN_OR_RETURN(const LayerSizes layers, ListStoredLayers(store, storage_id, context));
  Result<std::set<LayerId>> pinned = ListPinnedLayers(store, storage_id, context);
  // A released pin has been deleted since the listing.
  if (pinned.HasError(ErrorCode::kNotFound)) pinned.error().code = ErrorCode::kUnavailable;
  RETURN_IF_ERROR(pinned);
  std::vector<std::string> keys;
  for (const auto& [layer_id, size_bytes] : layers) {
    if (is_garbage(layer_id) && !pinned->contains(layer_id)) keys.push_back(MakeLayerKey(layer_id));
  }
  RETURN_IF_ERROR(RunConcurrently(keys.size(), kDeleteConcurrency, [&](size_t index) {
    return store.DeleteObject(keys[index], context);
  }));
  return pinned;
}

// No purge separates a relocated fork from its source (P6), so its backup stops sharing by itself.
Status CopySharedLayers(const CollectionContext& context, BackupUpdater& updater,
                        StoredBackup& stored, const StoredSnapshot& oldest) {
  const StorageId storage_id = stored.record.storage_id;
  std::vector<LayerTransfer> transfers;
  for (const LayerInfo& layer : oldest.layers) {
    if (layer.id.database_id == storage_id) continue;
    ASSIGN_OR_RETURN(const bool is_erased,
                     IsDatabasePurged(context.store, layer.id.database_id, context.request));
    if (is_erased)
      transfers.push_back({layer.id, MakeInheritedCopyId(layer.id, storage_id), layer.size_bytes});
  }
  RETURN_IF_ERROR(RunLayerTransfers(transfers, [&](const LayerTransfer& transfer) {
    return TransferLayer(context.store, context.store, transfer, updater.GetLargeBuffers());
  }));
  const auto rename_layers = [&](BackupRecord& record) {
    if (record.storage_id != storage_id) return Status();
    for (const LayerTransfer& transfer : transfers)
      std::ranges::replace(record.inherited_layer_ids, transfer.source_id, transfer.target_id);
    return Status();
  };
  return UpdateBackup(context.store, stored, rename_layers, MakeBackupContext());
}

// G4, for the backup.
Status CollectActiveBackup(const CollectionContext& context, BackupUpdater& updater,
                           StoredBackup& stored, Duration period) {
  ObjectStore& store = context.store;
  const BackupRecord initial = stored.record;
  const StorageId storage_id = initial.storage_id;
  const uint64_t min_version = initial.manifest.min_retained_version;
  const auto is_retained = [&](Lsn, WallTime time) { return !context.HasElapsed(time, period); };
  HistoryCursor cursor{initial.TranslateSnapshot(initial.manifest.snapshot)};
  const Status sought = SeekHistory(store, is_retained, min_version, context.request, cursor);
  if (sought.HasError(ErrorCode::kCorrupt)) {
    // An erasure or another collector may have deleted the history since the record was read.
    ASSIGN_OR_RETURN(stored, ReadBackup(store, initial.database_id, context.request));
    if (stored.record.storage_id != storage_id ||
        stored.record.manifest.min_retained_version != min_version)
      return {};
  }
  RETURN_IF_ERROR(sought);
  const StoredSnapshot oldest = initial.TranslateSnapshot(std::move(cursor.snapshot));
  const auto is_shared = [&](const LayerId& id) { return id.database_id != storage_id; };
  const bool shares_layers = std::ranges::any_of(oldest.layers, is_shared, &LayerInfo::id);
  if (shares_layers && initial.manifest.GetStorageId() != GetInitialStorageId(initial.database_id))
    RETURN_IF_ERROR(CopySharedLayers(context, updater, stored, oldest));
  const bool may_release_pin = initial.may_hold_pin && !shares_layers;
  if (oldest.lineage.version == min_version && !may_release_pin &&
      GenerateRandom() % kVisitsPerFullVisit != 0)
    return {};

  // B3: a log of an ended epoch receives nothing that the snapshot or a later owner lacks.
  std::map<StreamId, Epoch> ended_logs;
  for (const BackupLogEntry& entry : initial.logs) {
    if (entry.epoch >= initial.manifest.epoch) continue;
    ASSIGN_OR_RETURN(const bool is_empty, IsBackupLogEmpty(store, entry.log_id, context.request));
    if (is_empty) ended_logs[entry.log_id] = entry.epoch;
  }
  const auto expire_versions = [&](BackupRecord& record) {
    if (record.storage_id != storage_id) return Status();
    uint64_t& version = record.manifest.min_retained_version;
    version = std::max(version, oldest.lineage.version);
    std::erase_if(record.logs, [&](const BackupLogEntry& entry) {
      const auto ended = ended_logs.find(entry.log_id);
      return ended != ended_logs.end() && ended->second == entry.epoch;
    });
    return Status();
  };
  RETURN_IF_ERROR(UpdateBackup(store, stored, expire_versions, MakeBackupContext()));
  // By the nonce, so that it keeps the copy that another node is making of a shared layer.
  std::set<uint64_t> retained_nonces;
  for (const LayerInfo& layer : oldest.layers) retained_nonces.insert(layer.id.nonce);
  const auto is_garbage = [&](const LayerId& id) {
    return id.GetPosition() < oldest.lineage.floor && !retained_nonces.contains(id.nonce);
  };
  ASSIGN_OR_RETURN(const std::set<LayerId> pinned,
                   DeleteUnpinnedLayers(store, storage_id, is_garbage, context.request));
  if (!may_release_pin || std::ranges::any_of(pinned, is_shared)) return {};
  RETURN_IF_ERROR(MarkDatabaseRetired(store, MakePinHolderId(storage_id), context.request));
  const auto forget_pin = [&](BackupRecord& record) {
    if (record.storage_id == storage_id) record.may_hold_pin = false;
    return Status();
  };
  return UpdateBackup(store, stored, forget_pin, MakeBackupContext());
}

// G4: a release raises the floor without a new version, so the copy can have an earlier floor.
void AdoptFloor(const Manifest& manifest, BackupRecord& record) {
  const SnapshotLineage& current = manifest.snapshot.lineage;
  SnapshotLineage& copied = record.manifest.snapshot.lineage;
  if (record.has_snapshot && copied.version == current.version)
    copied.floor = std::max(copied.floor, current.floor);
}

Status VisitBackup(const NodeContext& node, BackupUpdater& updater,
                   const ManifestHandler& request_update, const CollectionContext& context,
                   const std::string& component, std::span<const ObjectInfo> /*records*/) {
  ASSIGN_OR_RETURN(const DatabaseId database_id, ParsePathId(component));
  ASSIGN_OR_RETURN(StoredBackup stored, ReadBackup(context.store, database_id, context.request));
  const BackupRecord& record = stored.record;
  // It repairs what a crash has interrupted, and restarts a backup that was erased while its
  // database was unreachable. It fails for a database whose bucket is lost.
  if (!record.is_purged && (record.IsActive() || record.deletion_time == WallTime())) {
    if (auto update = updater.UpdateSettings({record.name, database_id})) {
      stored = std::move(update->stored);
      if (update->manifest && record.IsActive() && !record.has_snapshot)
        request_update(record.name, *update->manifest);
      if (update->manifest) AdoptFloor(*update->manifest, stored.record);
    }
  }
  if (!record.erased_storage_ids.empty())
    RETURN_IF_ERROR(FinishBackupErasure(context.store, stored, context.request));
  if (!record.IsActive()) return {};
  const Duration period =
      record.manifest.policy.retention_period.value_or(context.options.retention_period) +
      context.options.grace_period;
  if (record.deletion_time != WallTime() && context.HasElapsed(record.deletion_time, period)) {
    RETURN_IF_ERROR(PurgeBackup(node, database_id, context.request));
    return {};
  }
  return record.has_snapshot ? CollectActiveBackup(context, updater, stored, period) : Status();
}

Status VisitLog(const CollectionContext& context, const std::string& component,
                std::span<const ObjectInfo> segments) {
  ASSIGN_OR_RETURN(const StreamId log_id, ParsePathId(component));
  return CollectBackupLog(context, log_id, segments);
}

// For a record that is marked as erased.
Result<bool> EraseBackupContent(ObjectStore& store, StoredBackup& stored,
                                const StoreContext& context) {
  RETURN_IF_ERROR(EraseBackupTail(store, stored, context));
  // P5: a copy may have landed since the previous pass.
  if (const StorageId storage_id = stored.record.retired_storage_id; storage_id != StorageId()) {
    const auto is_garbage = [](const LayerId&) { return true; };
    RETURN_IF_ERROR(DeleteUnpinnedLayers(store, storage_id, is_garbage, context));
  }
  return FinishBackupErasure(store, stored, context);
}

}  // namespace

Result<bool> FinishBackupErasure(ObjectStore& store, StoredBackup& stored,
                                 const StoreContext& context) {
  const BackupRecord initial = stored.record;
  for (const StorageId storage_id : initial.erased_storage_ids) {
    const auto is_garbage = [](const LayerId&) { return true; };
    ASSIGN_OR_RETURN(const auto pinned,
                     DeleteUnpinnedLayers(store, storage_id, is_garbage, context));
    const auto is_shared = [&](const LayerId& id) { return id.database_id != storage_id; };
    if (std::ranges::none_of(pinned, is_shared))
      RETURN_IF_ERROR(MarkDatabaseRetired(store, MakePinHolderId(storage_id), context));
    if (!pinned.empty()) {
      RETURN_IF_ERROR(MarkDatabasePurged(store, storage_id, context));
      continue;
    }
    RETURN_IF_ERROR(MarkDatabaseRetired(store, storage_id, context));
    const auto forget_id = [&](BackupRecord& record) {
      std::erase(record.erased_storage_ids, storage_id);
      record.retired_storage_id = storage_id;
      return Status();
    };
    RETURN_IF_ERROR(UpdateBackup(store, stored, forget_id, context));
  }
  return stored.record.erased_storage_ids.empty();
}

Result<bool> EraseBackup(ObjectStore& store, StoredBackup stored, const StoreContext& context) {
  const auto mark_erased = [storage_id = stored.record.storage_id](BackupRecord& record) {
    if (record.storage_id == storage_id) record.MarkErased();
    return Status();
  };
  RETURN_IF_ERROR(UpdateBackup(store, stored, mark_erased, context));
  // A new backup shows that the database has returned, and needs its log records.
  if (stored.record.IsActive()) return FinishBackupErasure(store, stored, context);
  return EraseBackupContent(store, stored, context);
}

Result<bool> PurgeBackup(const NodeContext& node, DatabaseId database_id,
                         const StoreContext& context) {
  if (!node.options.backup.store) return true;
  ObjectStore& store = *node.options.backup.store;
  ASSIGN_OR_RETURN(StoredBackup stored, ReadBackup(store, database_id, context));
  const auto mark_purged = [](BackupRecord& record) {
    record.MarkErased();
    record.is_purged = true;
    return Status();
  };
  RETURN_IF_ERROR(UpdateBackup(store, stored, mark_purged, context));
  return EraseBackupContent(store, stored, context);
}

void StartBackupCollection(const NodeContext& node, BackupUpdater& updater,
                           const ManifestHandler& request_update) {
  const CollectionOptions& options = node.options.collection;
  std::vector<ObjectScan> scans = {
      {kBackupRecordPrefix, 1, options.pass_interval,
       std::bind_front(VisitBackup, std::cref(node), std::ref(updater), request_update)},
      {kBackupLogPrefix, 1, options.stream_pass_interval, VisitLog},
      {kLayerPrefix, 1, options.pass_interval, VisitLateObjects},
      {kPinPrefix, kForkIdComponentIndex, options.pass_interval, VisitLateObjects},
  };
  for (ObjectScan& scan : scans) {
    scan.scans_backup_store = true;
    SpawnFiberOnAnyWorker([&node, scan] { RunObjectScan(node, scan); }, {WorkClass::kBackground});
  }
}

}  // namespace wakedb
