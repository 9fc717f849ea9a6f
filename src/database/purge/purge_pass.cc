#include "database/purge/purge_pass.h"

#include <algorithm>

#include "database/collection/damaged_records.h"
#include "database/collection/layer_collection.h"
#include "database/common/frozen_manifest.h"
#include "database/purge/purge_targets.h"
#include "storage/layer_key.h"
#include "storage/pack/pack_format.h"
#include "storage/relocation_record.h"

namespace wakedb {
namespace {

void AddDistinctStore(std::vector<ObjectStore*>& stores, ObjectStore& store) {
  if (std::ranges::count(stores, &store) == 0) stores.push_back(&store);
}

// A primary writes its log to the bucket of its own region. `homes` have had the manifest.
Result<std::vector<ObjectStore*>> FindLogStores(const RegionalStores& stores,
                                                const PurgeTarget& target,
                                                const std::vector<ObjectStore*>& homes,
                                                const StoreContext& context) {
  if (target.primary_region.empty()) return stores.GetDistinctStores();
  std::vector<ObjectStore*> log_stores = homes;
  AddDistinctStore(log_stores, stores.GetStore(target.primary_region));
  for (ObjectStore* const home : homes) {
    ASSIGN_OR_RETURN(const auto regions, ListFormerRegions(*home, target.database_id, context));
    for (const std::string& region : regions) AddDistinctStore(log_stores, stores.GetStore(region));
  }
  return log_stores;
}

// The deletion may have overtaken a relocation from `store`, whose manifest then still looks live.
Status FinishOvertakenRelocation(const RegionalStores& stores, ObjectStore& store,
                                 const PurgeTarget& target, const StoreContext& context) {
  ASSIGN_OR_RETURN(VersionedManifest stored, ReadManifestOrTombstone(store, target.name, context));
  if (!stored.manifest.relocation || stored.manifest.database_id != target.database_id) return {};
  return FinishRelocation(stores, target.name, std::move(stored), context);
}

Status PurgeStorageId(const NodeContext& node, const std::string& name,
                      const StorageLocation& location, const LocationRecorder& record_location,
                      const StoreContext& context) {
  ObjectStore& store = node.stores.GetStore(location.region);
  const StorageId storage_id = location.storage_id;
  const CollectionContext collection{node.options.collection, store, context};
  ASSIGN_OR_RETURN(DatabaseState state, ReadDeletedDatabaseState(store, name, storage_id, context));
  const auto discard_fork = [&](const std::string& pin_path, StorageId fork_id) {
    return DiscardUnfinishedFork(collection, node.stores, pin_path, fork_id,
                                 [&] { return record_location({location.region, fork_id}); });
  };
  if (state.phase == DatabasePhase::kRetired) {
    // A pin may have landed late, and a collector that has overtaken the job cancels no fork.
    RETURN_IF_ERROR(VisitPins(store, storage_id, context, discard_fork));
    return DeleteLateObjects(collection, {storage_id, name});
  }
  if (state.phase == DatabasePhase::kLive) {
    return MakeError(ErrorCode::kUnavailable, "manifest {} still has the purged storage id {}",
                     MakeManifestKey(name), storage_id.ToString());
  }
  // The deletion has overtaken a relocation into this bucket.
  if (state.phase == DatabasePhase::kCreating)
    RETURN_IF_ERROR(SwapManifest(store, name, state.stored, context));  // G5
  // The record was lost, or a relocation stopped before it stored one.
  if (state.phase == DatabasePhase::kUnknown) {
    ASSIGN_OR_RETURN(state.record, ReconstructRecord(store, name, storage_id, context));
  }
  return PurgeWithAncestors(collection, state.record, discard_fork);
}

// An earlier pass may have stopped after it had deleted the pin that led to the fork.
Status PurgeCancelledFork(const NodeContext& node, const StorageLocation& location,
                          const StoreContext& context) {
  ObjectStore& store = node.stores.GetStore(location.region);
  const CollectionContext collection{node.options.collection, store, context};
  ASSIGN_OR_RETURN(const auto state, ReadDatabaseState(store, location.storage_id, context));
  if (state.phase == DatabasePhase::kDeleted) return PurgeDeletedDatabase(collection, state.record);
  if (state.phase != DatabasePhase::kRetired) return {};
  return DeleteLateObjects(collection, {location.storage_id});
}

}  // namespace

Status DeleteUnusedPacks(ObjectStore& store, const std::string& name, const StoreContext& context) {
  ASSIGN_OR_RETURN(const VersionedManifest stored, ReadManifestOrTombstone(store, name, context));
  for (const PackKind kind : kPackKinds) {
    const std::string key = MakePackKey(kind, name);
    if (!stored.manifest.is_tombstone) {
      Result<StoredObject> object = store.GetObject(key, std::nullopt, context);
      if (object.HasError(ErrorCode::kNotFound)) continue;
      RETURN_IF_ERROR(object);
      const Result<DecodedPack> pack = DecodePack(std::move(object->bytes), key);
      const auto is_in_pack = [&](const LayerInfo& layer) {
        return pack->directory.FindLayer(ComputeLayerFingerprint(layer.id)) != nullptr;
      };
      if (pack && std::ranges::any_of(stored.manifest.snapshot.layers, is_in_pack)) continue;
    }
    RETURN_IF_ERROR(store.DeleteObject(key, context));
  }
  return {};
}

Result<std::vector<StorageLocation>> RunPurgePass(const NodeContext& node, OwnerControl& control,
                                                  const PurgeTarget& target,
                                                  std::span<const StorageLocation> known_locations,
                                                  const LocationRecorder& record_location,
                                                  const StoreContext& context) {
  const RegionalStores& stores = node.stores;
  ASSIGN_OR_RETURN(auto locations, FindStorageLocations(stores, target, context));
  std::vector<ObjectStore*> homes;
  for (const StorageLocation& location : locations)
    AddDistinctStore(homes, stores.GetStore(location.region));
  ASSIGN_OR_RETURN(const auto log_stores, FindLogStores(stores, target, homes, context));
  RETURN_IF_ERROR(control.EraseLogRecords(target.name, target.database_id, log_stores, context));
  for (ObjectStore* const home : homes) {
    RETURN_IF_ERROR(FinishOvertakenRelocation(stores, *home, target, context));
    RETURN_IF_ERROR(DeleteUnusedPacks(*home, target.name, context));
  }
  for (const StorageLocation& location : known_locations) {
    if (std::ranges::count(locations, location) == 0)
      RETURN_IF_ERROR(PurgeCancelledFork(node, location, context));
  }
  // The home bucket is last, so that a repeated request still finds the deleted manifest.
  for (const StorageLocation& location : locations) {
    Status purged = PurgeStorageId(node, target.name, location, record_location, context);
    // A fork has just released its pin.
    if (purged.HasError(ErrorCode::kNotFound)) purged.error().code = ErrorCode::kUnavailable;
    RETURN_IF_ERROR(purged);
  }
  return locations;
}

}  // namespace wakedb
