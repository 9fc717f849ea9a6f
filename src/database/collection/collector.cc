#include "database/collection/collector.h"

#include "database/collection/layer_collection.h"
#include "database/collection/object_scan.h"
#include "database/collection/pins.h"
#include "database/collection/stream_collection.h"
#include "database/common/catalog_entry.h"
#include "database/common/frozen_manifest.h"
#include "database/purge/damaged_manifests.h"
#include "storage/deleted_manifest.h"
#include "storage/pack/pack_format.h"
#include "storage/relocation_record.h"

namespace wakedb {
namespace {

// Orphans and wrong location hints are rare, and finding them takes one request per partition or
// bucket, so one visit in this many does.
constexpr uint64_t kVisitsPerFullVisit = 16;

using Objects = std::span<const ObjectInfo>;

struct CollectorServices {
  const NodeContext& node;
  Catalog& catalog;
  OwnerControl& control;
  PurgeService& purges;
  ManifestHandler handle_live_database;
};

StoreContext MakeLookupContext(const NodeContext& node) {
  return {GetTime() + node.options.request_timeout, StorePriority::kBackground};
}

// A relocation may take longer than `creation_timeout`, and its next attempt reuses the copies.
bool IsRelocationTarget(const CollectorServices& services, const CollectionContext& context,
                        const std::string& name) {
  const Result<VersionedManifest> stored =
      services.catalog.FindManifest(name, MakeLookupContext(services.node));
  return stored &&
         &services.node.stores.GetStore(stored->manifest.primary_region) == &context.store;
}

// G5: a delayed PUT can replace a lost manifest. Its tombstone names no database, so it looks like
// that of a cancelled creation or relocation.
Status CheckManifestWasNotLost(const CollectorServices& services, const CollectionContext& context,
                               const DatabaseState& state) {
  const Manifest& manifest = state.stored.manifest;
  if (manifest.database_id != DatabaseId()) return {};
  const std::string& name = state.record.name;
  const StorageId storage_id = state.record.database_id;
  ASSIGN_OR_RETURN(const bool is_purged,
                   IsDatabasePurged(context.store, storage_id, context.request));
  if (is_purged) return {};
  const NodeContext& node = services.node;
  const bool is_replacement = manifest.ReplacesLostRevision(state.record.tombstone_revision);
  // Fails while the entry points to a source that is frozen for this storage id (M4).
  if (is_replacement)
    RETURN_IF_ERROR(services.catalog.FinishPendingChange(name, MakeLookupContext(node)));
  ASSIGN_OR_RETURN(const bool is_home, IsHomeManifest(node.stores, context.store, name,
                                                      state.stored, MakeLookupContext(node)));
  if (!is_home) return {};
  const bool is_lost = is_replacement || manifest.IsPlaceholder();
  ASSIGN_OR_RETURN(const DatabaseId database_id,
                   FindDatabaseId(context.store, storage_id, context.request));
  // The entry points to a relocation's target only after the commit (M4).
  if (!is_lost && GetInitialStorageId(database_id) == storage_id) return {};
  return MakeError(ErrorCode::kCorrupt,
                   "a tombstone has replaced the lost manifest {} of database id {}",
                   MakeManifestKey(name), database_id.ToString());
}

// G5: a new revision of the tombstone fences the creator. The next pass treats the id as deleted.
Status CancelCreation(const CollectorServices& services, const CollectionContext& context,
                      DatabaseState state) {
  const DatabaseRecord& record = state.record;
  Manifest& manifest = state.stored.manifest;
  if (manifest.revision < record.tombstone_revision) {
    // It replaces a lost manifest. That may have been live, unless the name has had a database here
    // since, or has its home elsewhere.
    if (manifest.database_id == DatabaseId()) {
      const StoreContext lookup_context = MakeLookupContext(services.node);
      RETURN_IF_ERROR(services.catalog.FinishPendingChange(record.name, lookup_context));
      ASSIGN_OR_RETURN(const CatalogEntry entry,
                       ReadCatalogEntry(services.node.stores, record.name, lookup_context));
      if (entry.home == nullptr || entry.home == &context.store) return {};
    }
    manifest.revision = record.tombstone_revision + kLostRevisionCount;
  }
  RETURN_IF_ERROR(
      SwapManifest(context.store, record.name, std::move(state.stored), context.request));
  return {};
}

Status VisitDatabase(const CollectorServices& services, const CollectionContext& context,
                     const std::string& component, Objects records) {
  ASSIGN_OR_RETURN(const StorageId storage_id, ParsePathId(component));
  ASSIGN_OR_RETURN(const auto state, ReadDatabaseState(context.store, storage_id, context.request));
  if (state.phase == DatabasePhase::kDeleted) {
    RETURN_IF_ERROR(CheckManifestWasNotLost(services, context, state));
    return CollectDeletedDatabase(context, state, [&] {
      return services.purges.PrepareCollection(context.store, state.record);
    });
  }
  if (state.phase == DatabasePhase::kCreating &&
      context.HasElapsed(records.front().modified_time, context.options.creation_timeout) &&
      !IsRelocationTarget(services, context, state.record.name)) {
    return CancelCreation(services, context, state);
  }
  if (state.phase != DatabasePhase::kLive) return {};
  const NodeContext& node = services.node;
  const std::string& name = state.record.name;
  const Manifest& manifest = state.stored.manifest;
  if (manifest.relocation)
    return FinishRelocation(node.stores, name, state.stored, context.request);
  const bool is_full_visit = GenerateRandom() % kVisitsPerFullVisit == 0;
  if (is_full_visit) services.catalog.PublishLocation(name, manifest.GetLocation());
  const std::optional<Owner>& owner = manifest.owner;
  if (owner && node.membership.IsStreamAbandoned(owner->region, owner->node_id, owner->stream_id,
                                                 GetTime() + node.options.request_timeout)) {
    return RecoverDatabase(services.control, state);
  }
  services.handle_live_database(name, manifest);
  Status pin_status = CheckRequiredPins(context.store, name, manifest, context.request);
  RETURN_IF_ERROR(CollectLiveDatabase(
      context, state, is_full_visit ? CollectionScope::kOrphans : CollectionScope::kDroppedLayers));
  return pin_status;
}

Status VisitStream(const CollectorServices& services, const CollectionContext& context,
                   const std::string& component, Objects slots) {
  ASSIGN_OR_RETURN(const StreamId stream_id, ParsePathId(component));
  return CollectStream(context, services.node, services.catalog, services.control, stream_id,
                       slots);
}

// A hint's path is "purge-hints/<name>/<storage id>".
Status VisitPurgeHint(const CollectorServices& services, const CollectionContext& context,
                      const std::string& component, Objects hints) {
  ASSIGN_OR_RETURN(const StorageId storage_id, ParsePathId(component));
  const std::string path = hints.front().key.substr(kPurgeHintPrefix.size());
  RETURN_IF_ERROR(
      services.purges.ResumePurge(context.store, path.substr(0, path.find('/')), storage_id));
  return VisitLateObjects(context, component, hints);
}

Status VisitUncollectedDeletion(const CollectorServices& services, const CollectionContext& context,
                                const std::string& /*component*/, Objects manifests) {
  return services.purges.CollectDeletedManifest(context, manifests.front().key);
}

// A pack is a cache, so deleting that of a database re-created meanwhile costs only time.
Status VisitWakePack(const CollectionContext& context, const std::string& name, Objects packs) {
  ASSIGN_OR_RETURN(const auto stored,
                   ReadManifestOrTombstone(context.store, name, context.request));
  if (!stored.manifest.is_tombstone) return {};
  return context.DeletePaths(std::array{packs.front().key});
}

}  // namespace

void StartGarbageCollection(const NodeContext& node, Catalog& catalog, OwnerControl& control,
                            PurgeService& purges, const ManifestHandler& handle_live_database) {
  const CollectionOptions& options = node.options.collection;
  const auto bind_node = [&](auto visit) {
    return std::bind_front(visit,
                           CollectorServices{node, catalog, control, purges, handle_live_database});
  };
  const std::vector<ObjectScan> scans = {
      {kDatabaseRecordPrefix, 1, options.pass_interval, bind_node(VisitDatabase)},
      {"log/", 1, options.stream_pass_interval, bind_node(VisitStream)},
      {kLayerPrefix, 1, options.pass_interval, VisitLateObjects},
      {kPinPrefix, kForkIdComponentIndex, options.pass_interval, VisitLateObjects},
      {kDeletedManifestPrefix, 2, options.pass_interval, VisitLateObjects,
       /*scans_backup_store=*/false, bind_node(VisitUncollectedDeletion)},
      {kPurgeHintPrefix, 2, options.pass_interval, bind_node(VisitPurgeHint),
       /*scans_backup_store=*/false, bind_node(VisitPurgeHint)},
      {GetPackPrefix(kWorkingSetPack), 1, options.pass_interval, VisitWakePack},
      {GetPackPrefix(kTreePack), 1, options.pass_interval, VisitWakePack},
  };
  for (const ObjectScan& scan : scans) {
    SpawnFiberOnAnyWorker([&node, scan] { RunObjectScan(node, scan); }, {WorkClass::kBackground});
  }
}

}  // namespace wakedb
