#include "database/collection/layer_collection.h"

#include <algorithm>

#include "database/collection/damaged_records.h"
#include "database/common/retry.h"
#include "storage/deleted_manifest.h"
#include "storage/layer_key.h"
#include "storage/relocation_record.h"
#include "storage/restore_history.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr size_t kListPageSize = 1000;
constexpr Duration kSwapTimeout = 30s;
// Raising min_retained_version costs a PUT, so it waits for this many versions, bytes of garbage,
// or retention periods without a commit (journal/garbage-collection.md).
constexpr uint64_t kBatchVersionCount = 32;
constexpr uint64_t kBatchBytes = 64 * kMiB;
constexpr int kIdlePeriodCount = 8;

Status RaiseMinRetainedVersion(const CollectionContext& context, const DatabaseRecord& record,
                               uint64_t version) {
  return RetryUntilDeadline(GetTime() + kSwapTimeout, ErrorCode::kUnavailable, [&]() -> Status {
    ASSIGN_OR_RETURN(auto stored, ReadManifest(context.store, record.name, context.request));
    Manifest& manifest = stored.manifest;
    // D3: a deleted database retains the versions that its last manifest retained.
    if (manifest.is_tombstone || manifest.GetStorageId() != record.database_id)
      return MakeError(ErrorCode::kNotFound, "database {} was deleted", record.name);
    if (manifest.min_retained_version >= version) return {};
    manifest.min_retained_version = version;
    RETURN_IF_ERROR(SwapManifest(context.store, record.name, std::move(stored), context.request));
    return {};
  });
}

// Release 0.2.0 deletes a pin without its copy.
Result<bool> HasPinOrCopy(const CollectionContext& context, const std::string& path) {
  ASSIGN_OR_RETURN(const bool has_pin, HasObject(context.store, path, context.request));
  if (has_pin) return true;
  return HasObject(context.store, MakePinCopyPath(path), context.request);
}

Status DeletePin(const CollectionContext& context, const std::string& path) {
  RETURN_IF_ERROR(context.DeletePaths(std::array{MakePinCopyPath(path)}));
  return context.DeletePaths(std::array{path});
}

// Deletes the `candidates` that no fork pins and, with `releases_pin`, the database's own pin
// unless a fork inherits layers through it. `pinned` must have been listed after the manifest or a
// purge marker began to refuse new pins on all of them.
Status DeleteUnpinnedObjects(const CollectionContext& context, const DatabaseRecord& record,
                             const LayerSizes& candidates, const std::set<LayerId>& pinned,
                             bool releases_pin) {
  std::vector<std::string> paths;
  for (const auto& [layer_id, size_bytes] : candidates) {
    if (!pinned.contains(layer_id)) paths.push_back(MakeLayerPath(layer_id));
  }
  const auto is_inherited = [&](const LayerId& id) { return id.database_id != record.database_id; };
  if (releases_pin && std::ranges::none_of(pinned, is_inherited))
    RETURN_IF_ERROR(DeletePin(context, record.pin_path));
  return context.DeletePaths(paths);
}

// A database that returns to this bucket replaces the tombstone with the time at which it left.
// The record of its next storage id here was stored after that time.
Result<bool> HasReturnedWithinGracePeriod(const CollectionContext& context,
                                          const DatabaseState& state) {
  const Manifest& manifest = state.stored.manifest;
  if (manifest.GetStorageId() == GetInitialStorageId(manifest.database_id)) return false;
  ASSIGN_OR_RETURN(const auto record,
                   ReadRelocationRecord(context.store, manifest.database_id, context.request));
  if (!record) return false;
  const auto own_id = std::ranges::find(record->storage_ids, state.record.database_id);
  const auto next_id = std::ranges::next(own_id, 1, record->storage_ids.end());
  if (next_id == record->storage_ids.end()) return false;
  ASSIGN_OR_RETURN(const ObjectListing listing,
                   context.store.ListObjects(MakePartitionedKey(MakeDatabaseRecordPath(*next_id)),
                                             "", 1, context.request));
  return !listing.objects.empty() &&
         !context.HasElapsed(listing.objects.front().modified_time, context.options.grace_period);
}

// Whether the database is restorable, or was within the grace period. If its deleted manifest may
// be lost, an upper bound replaces the deletion time.
Result<bool> IsDeletedDatabaseRetained(const CollectionContext& context,
                                       const DatabaseState& state) {
  const auto is_retained = [&](WallTime deletion_time, const Manifest& last_manifest) {
    const CollectionOptions& options = context.options;
    const bool is_own = last_manifest.GetStorageId() == state.record.database_id;
    return !context.HasElapsed(
        deletion_time,
        GetRetentionPeriod(options, is_own ? last_manifest.policy : DatabasePolicy()) +
            options.grace_period);
  };
  const std::string& name = state.record.name;
  const StorageId storage_id = state.record.database_id;
  ASSIGN_OR_RETURN(const std::optional<Manifest> deleted,
                   ReadDeletedManifest(context.store, MakeDeletedManifestPath(name, storage_id),
                                       context.request));
  if (deleted) return is_retained(deleted->GetDeletionTime(), *deleted);
  const Manifest& manifest = state.stored.manifest;
  ASSIGN_OR_RETURN(const bool has_marker,
                   HasObject(context.store, MakeDeletionMarkerPath(storage_id), context.request));
  // R1: the revocation time of the name's later databases is at least the deletion time.
  if (has_marker) return is_retained(manifest.GetRevocationTime(), manifest);
  // Release 0.2.0 stores no marker. Its deleted manifest may be lost, unless a relocation or a
  // purge wrote the tombstone.
  if (manifest.GetStorageId() != storage_id || manifest.location_hint) return false;
  ASSIGN_OR_RETURN(const bool has_purge_hint,
                   HasObject(context.store, MakePurgeHintPath(name, storage_id), context.request));
  return !has_purge_hint && is_retained(manifest.GetDeletionTime(), manifest);
}

// Returns whether no layer is pinned. `discard_fork` may be null.
Result<bool> PurgeLayers(const CollectionContext& context, const DatabaseRecord& record,
                         const PinVisitor& discard_fork = nullptr) {
  // While forks pin its layers, each pass comes here again, and must cost no PUT.
  ASSIGN_OR_RETURN(const bool is_purged,
                   IsDatabasePurged(context.store, record.database_id, context.request));
  if (!is_purged)
    RETURN_IF_ERROR(MarkDatabasePurged(context.store, record.database_id, context.request));
  ASSIGN_OR_RETURN(const auto candidates,
                   ListStoredLayers(context.store, record.database_id, context.request));
  bool may_be_pinned = !discard_fork;
  const auto visit_pin = [&](const std::string& pin_path, StorageId fork_id) {
    may_be_pinned = true;
    return discard_fork(pin_path, fork_id);
  };
  if (discard_fork)
    RETURN_IF_ERROR(VisitPins(context.store, record.database_id, context.request, visit_pin));
  std::set<LayerId> pinned;
  if (may_be_pinned) {
    ASSIGN_OR_RETURN(pinned, ListPinnedLayers(context.store, record.database_id, context.request));
  }
  RETURN_IF_ERROR(
      DeleteUnpinnedObjects(context, record, candidates, pinned, !record.pin_path.empty()));
  return pinned.empty();
}

// Deletes the objects by which a purge or an undeletion finds the storage id.
Status DeleteNamedObjects(const CollectionContext& context, const DatabaseRecord& record) {
  // The name of an ancestor with a damaged record is unknown.
  if (record.name.empty()) return {};
  for (const std::string& path : {MakeDeletionMarkerPath(record.database_id),
                                  MakeDeletedManifestPath(record.name, record.database_id),
                                  MakePurgeHintPath(record.name, record.database_id)}) {
    RETURN_IF_ERROR(context.store.DeleteObject(MakePartitionedKey(path), context.request));
  }
  return {};
}

Status FinishPurge(const CollectionContext& context, const DatabaseRecord& record,
                   bool is_unpinned) {
  // After the layers, so that a repeated purge request still finds the database.
  RETURN_IF_ERROR(DeleteNamedObjects(context, record));
  if (!is_unpinned) return {};
  RETURN_IF_ERROR(
      MarkDatabaseRetired(context.store, record.database_id, context.request, record.name));
  return context.DeletePaths(std::array{MakeDatabaseRecordPath(record.database_id)});
}

// The purge marker proves the deletion, also if the record or the name's manifest is damaged.
Result<DatabaseState> ReadPurgedDatabaseState(const CollectionContext& context,
                                              StorageId storage_id) {
  Result<DatabaseState> state = ReadDatabaseState(context.store, storage_id, context.request);
  if (!state.HasError(ErrorCode::kCorrupt)) return state;
  ASSIGN_OR_RETURN(auto record, ReconstructRecord(context.store, "", storage_id, context.request));
  return DatabaseState{DatabasePhase::kDeleted, std::move(record)};
}

}  // namespace

Result<LayerSizes> ListStoredLayers(ObjectStore& store, StorageId storage_id,
                                    const StoreContext& context) {
  const std::string prefix = fmt::format("{}{}/", kLayerPrefix, storage_id.ToString());
  LayerSizes layers;
  std::string cursor;
  while (true) {
    ASSIGN_OR_RETURN(const ObjectListing listing,
                     ListPartitionedPaths(store, prefix, cursor, kListPageSize, context));
    for (const ObjectInfo& object : listing.objects) {
      if (const auto layer_id = ParseLayerPath(object.key)) layers[*layer_id] = object.size;
    }
    if (!listing.is_truncated) return layers;
    cursor = listing.objects.back().key;
  }
}

Status CollectLiveDatabase(const CollectionContext& context, const DatabaseState& state,
                           CollectionScope scope) {
  const bool finds_orphans = scope != CollectionScope::kDroppedLayers;
  const Manifest& manifest = state.stored.manifest;
  const CollectionOptions& options = context.options;
  const Duration period = GetRetentionPeriod(options, manifest.policy) + options.grace_period;
  const bool is_idle =
      context.HasElapsed(manifest.snapshot.commit.commit_time, period, kIdlePeriodCount);
  const auto is_batch_complete = [&](const StoredSnapshot& snapshot) {
    return is_idle || scope == CollectionScope::kAllGarbage ||
           snapshot.lineage.version >= manifest.min_retained_version + kBatchVersionCount;
  };
  const auto is_due = [&](const StoredSnapshot& snapshot) {
    return snapshot.lineage.drop_version > manifest.min_retained_version &&
           is_batch_complete(snapshot);
  };
  if (!finds_orphans && !is_due(manifest.snapshot)) return {};

  const auto is_retained = [&](Lsn, WallTime time) { return !context.HasElapsed(time, period); };
  HistoryCursor cursor{manifest.snapshot};
  RETURN_IF_ERROR(SeekHistory(context.store, is_retained, manifest.min_retained_version,
                              context.request, cursor));
  const StoredSnapshot& oldest = cursor.snapshot;
  if ((!finds_orphans && !is_due(oldest)) ||
      !context.HasElapsed(oldest.lineage.drop_time, options.grace_period)) {
    return {};
  }

  // A later snapshot has only layers of the oldest one, and objects from its floor upward.
  ASSIGN_OR_RETURN(auto candidates,
                   ListStoredLayers(context.store, manifest.GetStorageId(), context.request));
  std::erase_if(candidates, [&](const auto& entry) {
    return entry.first.GetPosition() >= oldest.lineage.floor;
  });
  bool releases_pin = !state.record.pin_path.empty();
  for (const LayerInfo& layer : oldest.layers) {
    candidates.erase(layer.id);
    if (layer.id.database_id != manifest.GetStorageId()) releases_pin = false;
  }
  if (releases_pin) {
    ASSIGN_OR_RETURN(releases_pin, HasPinOrCopy(context, state.record.pin_path));
  }
  if (candidates.empty() && !releases_pin && !is_due(oldest)) return {};
  uint64_t garbage_bytes = 0;
  for (const auto& [layer_id, size_bytes] : candidates) garbage_bytes += size_bytes;
  if (!is_batch_complete(oldest) && garbage_bytes < kBatchBytes) return {};
  RETURN_IF_ERROR(RaiseMinRetainedVersion(context, state.record, oldest.lineage.version));
  ASSIGN_OR_RETURN(const auto pinned,
                   ListPinnedLayers(context.store, state.record.database_id, context.request));
  return DeleteUnpinnedObjects(context, state.record, candidates, pinned, releases_pin);
}

Status CollectDeletedDatabase(const CollectionContext& context, const DatabaseState& state,
                              const std::function<Status()>& prepare_collection) {
  const DatabaseRecord& record = state.record;
  const Manifest& manifest = state.stored.manifest;
  if (manifest.is_restorable) {
    RETURN_IF_ERROR(ArchiveTombstone(context.store, record.name, state.stored, context.request));
  }
  const CollectionOptions& options = context.options;
  if (manifest.GetStorageId() == record.database_id &&
      !context.HasElapsed(manifest.GetDeletionTime(), options.grace_period)) {
    return {};
  }
  ASSIGN_OR_RETURN(const bool has_returned, HasReturnedWithinGracePeriod(context, state));
  if (has_returned) return {};
  ASSIGN_OR_RETURN(const bool is_retained, IsDeletedDatabaseRetained(context, state));
  if (is_retained) {
    // Only an interrupted purge is continued.
    ASSIGN_OR_RETURN(const bool is_purged,
                     IsDatabasePurged(context.store, record.database_id, context.request));
    if (!is_purged) return {};
  }
  RETURN_IF_ERROR(prepare_collection());
  return PurgeDeletedDatabase(context, record);
}

Status PurgeDeletedDatabase(const CollectionContext& context, const DatabaseRecord& record) {
  ASSIGN_OR_RETURN(const bool is_unpinned, PurgeLayers(context, record));
  return FinishPurge(context, record, is_unpinned);
}

Status DiscardUnfinishedFork(const CollectionContext& context, const RegionalStores& stores,
                             const std::string& pin_path, StorageId fork_id,
                             const std::function<Status()>& prepare_deletion) {
  ObjectStore& store = context.store;
  const auto discard_fork = [&]() -> Status {
    ASSIGN_OR_RETURN(const DatabaseState state, ReadDatabaseState(store, fork_id, context.request));
    if (state.phase == DatabasePhase::kRetired) return DeletePin(context, pin_path);
    const DatabaseRecord& record = state.record;
    // A fork that was live is in the name's manifest, or has left one of these objects (D1, M5).
    if (state.phase == DatabasePhase::kUnknown || state.phase == DatabasePhase::kLive ||
        GetInitialStorageId(state.stored.manifest.database_id) == fork_id)
      return {};
    // The lost manifest may have been the fork's. The entry is read before those objects, because
    // it leaves a fork's bucket only after they are stored.
    const Manifest& manifest = state.stored.manifest;
    if (manifest.IsPlaceholder() || manifest.ReplacesLostRevision(record.tombstone_revision)) {
      ASSIGN_OR_RETURN(const bool is_home,
                       IsHomeManifest(stores, store, record.name, state.stored, context.request));
      if (is_home) return {};
    }
    for (const std::string& path :
         {MakeDeletionMarkerPath(fork_id), MakeDeletedManifestPath(record.name, fork_id),
          MakePurgeHintPath(record.name, fork_id)}) {
      ASSIGN_OR_RETURN(const bool is_stored, HasObject(store, path, context.request));
      if (is_stored) return {};
    }
    ASSIGN_OR_RETURN(
        const auto relocation,
        ReadRelocationRecord(store, GetUnrelocatedDatabaseId(fork_id), context.request));
    if (relocation) return {};
    // After those checks: a deleted fork has this phase too if the name's tombstone was lost and
    // replaced with a lower revision.
    if (state.phase == DatabasePhase::kCreating)
      RETURN_IF_ERROR(SwapManifest(store, record.name, state.stored, context.request));
    RETURN_IF_ERROR(prepare_deletion());
    return PurgeDeletedDatabase(context, record);
  };
  Status status = discard_fork();
  // A damaged fork keeps its pin.
  return status.HasError(ErrorCode::kCorrupt) ? Status() : status;
}

Status DeleteLateObjects(const CollectionContext& context, const DatabaseRecord& record) {
  ASSIGN_OR_RETURN(const auto layers,
                   ListStoredLayers(context.store, record.database_id, context.request));
  RETURN_IF_ERROR(DeleteUnpinnedObjects(context, record, layers, {}, /*releases_pin=*/false));
  return DeleteNamedObjects(context, record);
}

Status PurgeWithAncestors(const CollectionContext& context, const DatabaseRecord& record,
                          const PinVisitor& discard_fork) {
  ASSIGN_OR_RETURN(const bool is_unpinned, PurgeLayers(context, record, discard_fork));
  std::vector<std::pair<DatabaseRecord, bool>> chain = {{record, is_unpinned}};
  while (const auto source_id = ParsePinSourceId(chain.back().first.pin_path)) {
    ASSIGN_OR_RETURN(const bool is_purged,
                     IsDatabasePurged(context.store, *source_id, context.request));
    if (!is_purged) break;
    ASSIGN_OR_RETURN(const auto source, ReadPurgedDatabaseState(context, *source_id));
    if (source.phase != DatabasePhase::kDeleted) break;
    ASSIGN_OR_RETURN(const bool is_source_unpinned, PurgeLayers(context, source.record));
    chain.emplace_back(source.record, is_source_unpinned);
  }
  // Ancestors first, so that a repeated request still finds the rest of the chain.
  for (; !chain.empty(); chain.pop_back())
    RETURN_IF_ERROR(FinishPurge(context, chain.back().first, chain.back().second));
  return {};
}

}  // namespace wakedb
