#include "database/backup/backup_updater.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "database/collection/pins.h"
#include "database/common/retry.h"
#include "database/jobs/job_store.h"
#include "storage/compaction_policy.h"
#include "storage/deleted_manifest.h"
#include "storage/layer_key.h"
#include "storage/restore_history.h"

namespace wakedb {
namespace {

constexpr uint64_t kMaxSmallBytes = 16 * kMiB;
// Bounds the recursion through a chain of forks that have no backup yet.
constexpr int kMaxForkDepth = 4;

// By the name in the home bucket. The values are those of LayerTransfer::size_bytes.
using ObjectSizes = std::map<LayerId, uint64_t>;

void ApplyManifest(const NodeContext& node, const Manifest& manifest,
                   const std::optional<SlotReservation>& reservation, BackupRecord& record) {
  const BackupOptions& options = node.options.backup;
  if (FindExclusion(options, manifest.policy)) return record.MarkErased();
  if (!record.IsActive()) {
    if (record.is_purged || manifest.is_tombstone) return;
    record.storage_id = GenerateUniqueId();
    record.may_hold_pin = HasInheritedLayers(manifest.snapshot, manifest.GetStorageId());
  }
  if (node.GetFormatLevel() >= FormatLevel::kV5 && options.cluster.IsKnown() &&
      record.cluster.id != options.cluster.id)
    record.cluster = options.cluster;
  Manifest& settings = record.manifest;
  settings.database_id = manifest.database_id;
  settings.snapshot.lineage.storage_id = manifest.snapshot.lineage.storage_id;
  settings.home_region = manifest.home_region;
  settings.creation_time = manifest.creation_time;
  settings.primary_region = manifest.primary_region;
  settings.max_size_bytes = manifest.max_size_bytes;
  settings.cache_policy = manifest.cache_policy;
  settings.transaction_mode = manifest.transaction_mode;
  settings.policy = manifest.policy;
  if (manifest.is_tombstone) record.deletion_time = manifest.GetDeletionTime();
  if (reservation && !manifest.is_tombstone)
    ReserveSlots(*reservation, manifest.epoch, node.GetFormatLevel(), record.logs);
  // Otherwise the write of the next snapshot trims them.
  if (record.has_snapshot && settings.snapshot.lineage.version >= manifest.snapshot.lineage.version)
    TrimSlotRanges(manifest, record.GetSnapshotLsn(), node.GetFormatLevel(), record.logs);
}

// Adds what the history of `manifest` needs after the snapshot `base_version`. It makes no request
// for a single flush.
Status AddHistoryObjects(ObjectStore& home, const Manifest& manifest, uint64_t base_version,
                         ObjectSizes& objects) {
  for (HistoryCursor cursor{manifest.snapshot}; !cursor.snapshot.lineage.history.empty();) {
    const HistoryLink link = cursor.snapshot.lineage.history.back();
    if (link.base_version < base_version) break;
    objects[link.object_id] = link.offset + link.base_size_bytes + link.records_size_bytes;
    for (uint32_t index = 0; index < link.part_count; ++index) {
      LayerId part_id = link.object_id;
      part_id.nonce = link.first_part_nonce + index;
      objects[part_id] = 0;
    }
    if (link.base_version == base_version) break;
    const uint64_t newer_version = cursor.snapshot.lineage.version;
    const auto is_after_base = [&](Lsn lsn, WallTime) { return lsn >= link.end_lsn; };
    RETURN_IF_ERROR(
        SeekHistory(home, is_after_base, link.base_version, MakeBackupContext(), cursor));
    if (cursor.snapshot.lineage.version == newer_version) break;
    for (const LayerInfo& layer : cursor.snapshot.layers)
      objects.try_emplace(layer.id, layer.size_bytes);
  }
  return {};
}

}  // namespace

Result<BackupUpdate> BackupUpdater::UpdateSettings(
    const BackupSubject& subject, const std::optional<SlotReservation>& reservation) {
  const StoreContext context = reservation ? MakeBackupLogContext() : MakeBackupContext();
  return RetryUntilDeadline(
      context.deadline, ErrorCode::kUnavailable, [&]() -> Result<BackupUpdate> {
        BackupUpdate update;
        BackupRecord& record = update.stored.record;
        ASSIGN_OR_RETURN(update.stored, ReadBackup(*store_, subject.database_id, context));
        // The manifest is read after each version of the record: a node that has changed it
        // meanwhile may have found nothing to do.
        while (true) {
          ASSIGN_OR_RETURN(update.manifest,
                           FindBackedUpManifest(node_, catalog_, subject, record, context));
          const std::string previous_bytes = SerializeValue(record);
          const bool was_active = record.IsActive();
          if (update.manifest) {
            ApplyManifest(node_, *update.manifest, reservation, record);
          } else if (was_active && !record.cluster.DiffersFrom(node_.options.backup.cluster)) {
            // A node without `backup_store` may have run the whole job.
            ASSIGN_OR_RETURN(record.is_purged, HasPurgeJob(node_, subject.database_id));
            if (record.is_purged) record.MarkErased();
          }
          if (SerializeValue(record) == previous_bytes) break;
          record.name = subject.name;
          if (!was_active && record.IsActive()) {
            // R1: a name's deletion gives each later database a revocation time.
            if (update.manifest->revocation_time != WallTime())
              RETURN_IF_ERROR(UpdateFormerBackups(subject));
            RETURN_IF_ERROR(WriteBackupName(*store_, subject.name, subject.database_id, context));
          }
          RETURN_IF_ERROR(SwapBackup(*store_, update.stored, context));
        }
        return update;
      });
}

Status BackupUpdater::UpdateFormerBackups(const BackupSubject& subject) {
  constexpr size_t kListPageSize = 1000;
  for (std::optional<std::string> cursor = ""; cursor;) {
    ASSIGN_OR_RETURN(const BackupListing page, ListBackups(*store_, subject.name, *cursor,
                                                           kListPageSize, MakeBackupContext()));
    for (const BackupDescription& backup : page.backups) {
      if (backup.database_id == subject.database_id || backup.deletion_time != WallTime() ||
          backup.cluster.DiffersFrom(node_.options.backup.cluster))
        continue;
      // The failure of an earlier database's bucket must not leave this one without a backup.
      std::ignore = UpdateSettings({subject.name, backup.database_id});
    }
    cursor = page.next_cursor;
  }
  return {};
}

Result<bool> HasPurgeJob(const NodeContext& node, DatabaseId database_id) {
  const Result<StoredJob> job = ReadJob(node.stores, database_id, MakeBackupContext());
  if (!job.HasError(ErrorCode::kNotFound)) RETURN_IF_ERROR(job);
  return job.has_value();
}

Result<std::optional<Manifest>> FindBackedUpManifest(const NodeContext& node, Catalog& catalog,
                                                     const BackupSubject& subject,
                                                     const BackupRecord& record,
                                                     const StoreContext& context) {
  Result<VersionedManifest> live = catalog.FindManifest(subject.name, context);
  if (!live.HasError(ErrorCode::kNotFound)) RETURN_IF_ERROR(live);
  if (live && live->manifest.database_id == subject.database_id) return std::move(live->manifest);
  if (!record.IsActive()) return std::nullopt;
  const bool has_location = !subject.home_region.empty();
  ObjectStore& home =
      node.stores.GetStore(has_location ? subject.home_region : record.manifest.home_region);
  ASSIGN_OR_RETURN(VersionedManifest last, ReadManifestOrTombstone(home, subject.name, context));
  if (last.manifest.is_restorable && last.manifest.database_id == subject.database_id)
    return std::move(last.manifest);
  const StorageId storage_id = has_location ? subject.storage_id : record.manifest.GetStorageId();
  return ReadDeletedManifest(home, MakeDeletedManifestPath(subject.name, storage_id), context);
}

Result<bool> BackupUpdater::CopySnapshot(BackupUpdate& update, Size size, int fork_depth) {
  const auto is_current = [&](const BackupRecord& record) {
    return record.has_snapshot &&
           record.manifest.snapshot.lineage.version >= update.manifest->snapshot.lineage.version;
  };
  BackupRecord initial = update.stored.record;
  if (!update.manifest || !initial.IsActive() || is_current(initial)) return true;
  const Manifest& manifest = *update.manifest;
  // The scan of the home bucket copies it instead.
  if (!manifest.policy.AllowsRegion(node_.GetLocalNode().region) &&
      &node_.stores.GetStore(manifest.home_region) != &node_.GetLocalStore())
    return true;

  if (!initial.has_snapshot) {
    ASSIGN_OR_RETURN(const auto shared_layers, PinSourceBackup(update, size, fork_depth));
    if (!shared_layers) return false;
    for (const LayerInfo& layer : manifest.snapshot.layers) {
      if (layer.id.database_id == manifest.GetStorageId()) continue;
      const auto shared = std::ranges::find_if(*shared_layers, [&](const LayerInfo& other) {
        return other.id.original_fingerprint == ComputeLayerFingerprint(layer.id);
      });
      initial.inherited_layer_ids.push_back(
          shared != shared_layers->end() ? shared->id
                                         : MakeInheritedCopyId(layer.id, initial.storage_id));
    }
  }

  bool has_history = initial.has_snapshot &&
                     initial.manifest.snapshot.lineage.version >= manifest.min_retained_version;
  Result<bool> is_copied = CopyObjects(manifest, initial, has_history, size);
  // Lost history must not stop the backup of the current state.
  if (is_copied.HasError(ErrorCode::kCorrupt) && std::exchange(has_history, false)) {
    spdlog::warn("backup_history_skipped database={} error={:?}", initial.name,
                 is_copied.error().message);
    is_copied = CopyObjects(manifest, initial, has_history, size);
  }
  if (is_copied && !*is_copied) return false;
  if (!is_copied) {
    ASSIGN_OR_RETURN(update.stored, ReadBackup(*store_, initial.database_id, MakeBackupContext()));
    if (update.stored.record.storage_id == initial.storage_id) return is_copied;
  }

  bool is_stored = false;
  const auto store_snapshot = [&](BackupRecord& record) {
    // The erasure may have ended before the last layer was stored.
    if (record.storage_id != initial.storage_id &&
        std::ranges::count(record.erased_storage_ids, initial.storage_id) == 0)
      record.erased_storage_ids.push_back(initial.storage_id);
    // Another node's first snapshot may share other layers.
    const bool is_same_backup =
        record.storage_id == initial.storage_id && record.has_snapshot == initial.has_snapshot;
    is_stored = is_same_backup || is_current(record) || !record.IsActive();
    if (!is_same_backup || is_current(record)) return Status();
    if (!record.has_snapshot) record.inherited_layer_ids = initial.inherited_layer_ids;
    record.has_snapshot = true;
    record.manifest.snapshot = manifest.snapshot;
    record.manifest.epoch = manifest.epoch;
    if (!has_history) record.manifest.min_retained_version = manifest.snapshot.lineage.version;
    TrimSlotRanges(manifest, record.GetSnapshotLsn(), node_.GetFormatLevel(), record.logs);
    return Status();
  };
  RETURN_IF_ERROR(UpdateBackup(*store_, update.stored, store_snapshot, MakeBackupContext()));
  if (is_stored) return true;
  return MakeError(ErrorCode::kUnavailable, "the backup of database {} has changed during a copy",
                   initial.name);
}

Result<std::optional<std::vector<LayerInfo>>> BackupUpdater::PinSourceBackup(
    const BackupUpdate& update, Size size, int fork_depth) {
  const BackupRecord& record = update.stored.record;
  const Manifest& manifest = *update.manifest;
  using Layers = std::optional<std::vector<LayerInfo>>;
  const auto pin_layers = [&]() -> Result<Layers> {
    ObjectStore& home = node_.stores.GetStore(manifest.home_region);
    ASSIGN_OR_RETURN(const DatabaseState fork,
                     ReadDatabaseState(home, manifest.GetStorageId(), MakeBackupContext()));
    const std::optional<StorageId> source_id = ParsePinSourceId(fork.record.pin_path);
    if (!source_id) return Layers(std::in_place);
    ASSIGN_OR_RETURN(const auto state, ReadDatabaseState(home, *source_id, MakeBackupContext()));
    const bool is_live = state.phase == DatabasePhase::kLive;
    ASSIGN_OR_RETURN(BackupUpdate source,
                     UpdateSettings({is_live ? state.record.name : record.name,
                                     is_live ? state.stored.manifest.database_id
                                             : GetUnrelocatedDatabaseId(*source_id)}));
    if (fork_depth < kMaxForkDepth) {
      ASSIGN_OR_RETURN(const bool is_copied, CopySnapshot(source, size, fork_depth + 1));
      if (!is_copied) return Layers();
    }
    const BackupRecord& source_record = source.stored.record;
    if (!source_record.has_snapshot) return Layers(std::in_place);
    StoredSnapshot snapshot = source_record.TranslateSnapshot(source_record.manifest.snapshot);
    RETURN_IF_ERROR(PinBackupSnapshot(*store_, source_record, snapshot,
                                      MakePinHolderId(record.storage_id), MakeBackupContext()));
    return Layers(std::move(snapshot.layers));
  };
  if (!record.may_hold_pin) return Layers(std::in_place);
  Result<Layers> layers = pin_layers();
  // The fork may not need what is damaged.
  return layers.HasError(ErrorCode::kCorrupt) ? Layers(std::in_place) : std::move(layers);
}

Result<bool> BackupUpdater::CopyObjects(const Manifest& manifest, const BackupRecord& record,
                                        bool has_history, Size size) {
  ObjectStore& home = node_.stores.GetStore(manifest.home_region);
  ObjectSizes objects;
  uint64_t total_bytes = 0;
  for (const LayerInfo& layer : manifest.snapshot.layers) objects[layer.id] = layer.size_bytes;
  if (has_history) {
    RETURN_IF_ERROR(
        AddHistoryObjects(home, manifest, record.manifest.snapshot.lineage.version, objects));
  }
  std::set<LayerId> copied_ids;
  for (const LayerInfo& layer : record.manifest.snapshot.layers)
    copied_ids.insert(record.TranslateLayerId(layer.id));
  std::vector<LayerTransfer> transfers;
  for (const auto& [layer_id, size_bytes] : objects) {
    const LayerId target_id = record.TranslateLayerId(layer_id);
    if (target_id.database_id != record.storage_id || copied_ids.contains(target_id)) continue;
    // Another node may need the history entry that follows a layer, unless that precedes every
    // epoch.
    const bool has_known_size = has_history || target_id.epoch == 0;
    const StoredSnapshot& snapshot = manifest.snapshot;
    const auto layer = std::ranges::find(snapshot.layers, layer_id, &LayerInfo::id);
    transfers.push_back({layer_id, target_id, has_known_size ? size_bytes : 0,
                         layer != snapshot.layers.end() ? &*layer : nullptr, snapshot.page_size});
    total_bytes += size_bytes > 0 ? size_bytes : node_.options.storage.upload_part_bytes;
  }
  if (size == Size::kSmall && total_bytes > kMaxSmallBytes) return false;
  std::unique_lock lock(large_copy_mutexes_[record.database_id.low % large_copy_mutexes_.size()],
                        std::defer_lock);
  if (size == Size::kLarge) lock.lock();
  RETURN_IF_ERROR(RunLayerTransfers(std::move(transfers), [&](const LayerTransfer& transfer) {
    if (size == Size::kSmall) return TransferLayer(home, *store_, transfer, small_buffers_);
    const Status checked = CheckNotErased(record);
    return checked ? TransferLayer(home, *store_, transfer, large_buffers_) : checked;
  }));
  return true;
}

Status BackupUpdater::CheckNotErased(const BackupRecord& record) {
  ASSIGN_OR_RETURN(const StoredBackup current,
                   ReadBackup(*store_, record.database_id, MakeBackupContext()));
  if (current.record.storage_id == record.storage_id) return {};
  return MakeError(ErrorCode::kUnavailable, "the backup of database {} was erased during a copy",
                   record.name);
}

}  // namespace wakedb
