#include "database/collection/deleted_databases.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "database/collection/damaged_manifests.h"
#include "database/collection/damaged_records.h"
#include "database/collection/layer_collection.h"
#include "database/common/catalog_entry.h"
#include "database/common/frozen_manifest.h"
#include "log/record_erasure.h"
#include "runtime/sync.h"
#include "storage/deleted_manifest.h"
#include "storage/layer_key.h"
#include "storage/pack/pack_format.h"
#include "storage/relocation_record.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr size_t kListPageSize = 1000;
constexpr size_t kReadConcurrency = 64;

struct DeletedManifest {
  std::string name;
  Manifest manifest;
  // A purge has begun.
  bool is_purged = false;

  bool IsRestorable(WallTime retention_start) const {
    return !is_purged && manifest.GetDeletionTime() > retention_start;
  }
};

struct DamagedManifest {
  ObjectStore* store = nullptr;
  StorageId storage_id;
  Error error;
};

struct ManifestPage {
  std::vector<DeletedManifest> entries;
  std::vector<DamagedManifest> damaged;
  std::optional<std::string> next_cursor;
};

// A name can have had its home in any bucket. A cursor is "<name>/<id>".
Result<ManifestPage> ReadManifestPage(const std::vector<ObjectStore*>& stores,
                                      const std::string& name, const std::string& start_after,
                                      size_t max_count, const StoreContext& context) {
  const std::string root(kDeletedManifestPrefix);
  const std::string prefix = name.empty() ? root : root + name + '/';
  std::vector<std::pair<std::string, ObjectStore*>> locations;
  bool is_truncated = false;
  RETURN_IF_ERROR(RunConcurrently(stores.size(), stores.size(), [&](size_t index) -> Status {
    ASSIGN_OR_RETURN(
        const ObjectListing listing,
        ListPartitionedPaths(*stores[index], prefix, root + start_after, max_count, context));
    for (const ObjectInfo& object : listing.objects)
      locations.emplace_back(object.key, stores[index]);
    is_truncated |= listing.is_truncated;
    return {};
  }));
  std::ranges::sort(locations);
  is_truncated |= locations.size() > max_count;
  locations.resize(std::min(locations.size(), max_count));

  ManifestPage page{std::vector<DeletedManifest>(locations.size())};
  if (is_truncated && !locations.empty())
    page.next_cursor = locations.back().first.substr(root.size());
  RETURN_IF_ERROR(RunConcurrently(locations.size(), kReadConcurrency, [&](size_t index) -> Status {
    const auto& [path, store] = locations[index];
    auto result = ReadDeletedManifest(*store, path, context);
    // One damaged manifest must not block the other databases.
    if (result.HasError(ErrorCode::kCorrupt)) {
      if (const auto storage_id = StorageId::ParseHex(path.substr(path.rfind('/') + 1)))
        page.damaged.push_back({store, *storage_id, std::move(result).error()});
      return {};
    }
    ASSIGN_OR_RETURN(std::optional<Manifest> manifest, std::move(result));
    if (!manifest) return {};
    ASSIGN_OR_RETURN(const bool is_purged,
                     IsDatabasePurged(*store, manifest->GetStorageId(), context));
    page.entries[index] = {path.substr(root.size(), path.rfind('/') - root.size()),
                           *std::move(manifest), is_purged};
    return {};
  }));
  std::erase_if(page.entries, [](const DeletedManifest& entry) { return entry.name.empty(); });
  return page;
}

// Adds the name's damaged manifests to `damaged`, whatever `database_id` is.
Status VisitManifests(const std::vector<ObjectStore*>& stores, const std::string& name,
                      std::optional<DatabaseId> database_id, const StoreContext& context,
                      std::vector<DamagedManifest>& damaged,
                      const std::function<Status(const DeletedManifest&)>& visit_entry) {
  for (std::optional<std::string> cursor = ""; cursor;) {
    ASSIGN_OR_RETURN(const ManifestPage page,
                     ReadManifestPage(stores, name, *cursor, kListPageSize, context));
    for (const DeletedManifest& entry : page.entries) {
      if (!database_id || entry.manifest.database_id == *database_id)
        RETURN_IF_ERROR(visit_entry(entry));
    }
    std::ranges::copy(page.damaged, std::back_inserter(damaged));
    cursor = page.next_cursor;
  }
  return {};
}

// A permanent deletion stores no deleted manifest. Returns the name's tombstone unless its database
// is retired.
Result<std::optional<Manifest>> FindUnpurgedTombstone(const NodeContext& node,
                                                      const std::string& name,
                                                      const StoreContext& context) {
  ASSIGN_OR_RETURN(std::optional<Manifest> tombstone, FindTombstone(node.stores, name, context));
  if (!tombstone) return std::nullopt;
  ASSIGN_OR_RETURN(const bool is_retired,
                   IsDatabaseRetired(node.stores.GetStore(tombstone->home_region),
                                     tombstone->GetStorageId(), context));
  if (is_retired) return std::nullopt;
  if (!tombstone->is_restorable) return tombstone;
  return MakeError(ErrorCode::kPreconditionFailed, "database {} changed during the purge", name);
}

// N5. A frozen manifest counts as live.
Result<std::optional<DatabaseId>> FindLiveDatabaseId(const RegionalStores& stores,
                                                     const std::string& name,
                                                     const StoreContext& context) {
  ASSIGN_OR_RETURN(const CatalogEntry entry, ReadCatalogEntry(stores, name, context));
  if (entry.home == nullptr) return MakeMissingEntryError(name);
  ASSIGN_OR_RETURN(const VersionedManifest stored,
                   ReadManifestOrTombstone(*entry.home, name, context));
  RETURN_IF_ERROR(CheckHomeManifest(stores, name, entry, stored, context));
  if (!stored.manifest.is_tombstone) return stored.manifest.database_id;
  ASSIGN_OR_RETURN(const CatalogEntry later_entry, ReadCatalogEntry(stores, name, context));
  if (later_entry.etag == entry.etag) return std::nullopt;
  return MakeError(ErrorCode::kPreconditionFailed, "database {} changed during the purge", name);
}

// M5: a storage id that a live database has left counts as deleted too. Returns nothing for it.
Result<std::optional<Manifest>> ReconstructDeletedManifest(const RegionalStores& stores,
                                                           ObjectStore& store,
                                                           const DatabaseRecord& record,
                                                           const StoreContext& context) {
  ASSIGN_OR_RETURN(const auto live_id, FindLiveDatabaseId(stores, record.name, context));
  ASSIGN_OR_RETURN(Manifest manifest,
                   ReconstructManifest(stores, store, record.database_id, context));
  if (live_id == manifest.database_id) return std::nullopt;
  return manifest;
}

// Whether `storage_id` counts as deleted under `name`. If its record is damaged, a purge hint or
// `relocation` shows only that its database has had that name.
Result<bool> MayBeDeletedUnderName(ObjectStore& store, const std::string& name,
                                   StorageId storage_id,
                                   const std::optional<RelocationRecord>& relocation,
                                   const StoreContext& context) {
  const Result<DatabaseState> state = ReadDatabaseState(store, storage_id, context);
  if (state.HasError(ErrorCode::kCorrupt)) {
    ASSIGN_OR_RETURN(const bool has_hint,
                     HasObject(store, MakePurgeHintPath(name, storage_id), context));
    if (has_hint || (relocation && relocation->name == name)) return true;
  }
  RETURN_IF_ERROR(state);
  return state->phase == DatabasePhase::kDeleted && state->record.name == name;
}

// A later database of the name replaces that tombstone. The records of `database_id` remain until
// its purge has finished.
Result<std::optional<Manifest>> FindUnpurgedRecord(const NodeContext& node,
                                                   const std::vector<ObjectStore*>& stores,
                                                   const std::string& name, DatabaseId database_id,
                                                   const StoreContext& context) {
  for (ObjectStore* const store : stores) {
    ASSIGN_OR_RETURN(const auto relocation, ReadRelocationRecord(*store, database_id, context));
    for (const StorageId id : relocation ? relocation->storage_ids : std::vector{database_id}) {
      ASSIGN_OR_RETURN(const bool is_candidate,
                       MayBeDeletedUnderName(*store, name, id, relocation, context));
      if (!is_candidate) continue;
      ASSIGN_OR_RETURN(auto manifest,
                       ReconstructDeletedManifest(node.stores, *store, {id, name}, context));
      if (manifest && manifest->database_id != database_id) return std::nullopt;
      return manifest;
    }
  }
  return std::nullopt;
}

// The last storage id of `tombstone` is retired, but an earlier one may not be: no collector visits
// a bucket without nodes.
Result<std::optional<Manifest>> FindUnpurgedRelocationSource(const NodeContext& node,
                                                             const std::string& name,
                                                             const Manifest& tombstone,
                                                             const StoreContext& context) {
  if (tombstone.GetStorageId() == tombstone.database_id) return std::nullopt;
  std::vector<ObjectStore*> stores = node.stores.GetDistinctStores();
  // A purge or a collector has visited the home bucket, so its damaged record is not needed.
  ObjectStore& home = node.stores.GetStore(tombstone.home_region);
  if (ReadRelocationRecord(home, tombstone.database_id, context).HasError(ErrorCode::kCorrupt))
    std::erase(stores, &home);
  return FindUnpurgedRecord(node, stores, name, tombstone.database_id, context);
}

// Returns the ids of the name's databases whose purge may have been interrupted.
Result<std::set<DatabaseId>> FindHintedDatabaseIds(const RegionalStores& stores,
                                                   const std::string& name,
                                                   const StoreContext& context) {
  std::set<DatabaseId> database_ids;
  for (ObjectStore* const store : stores.GetDistinctStores()) {
    ASSIGN_OR_RETURN(const auto storage_ids, ListPurgeHints(*store, name, context));
    for (const StorageId storage_id : storage_ids) {
      ASSIGN_OR_RETURN(const bool is_candidate,
                       MayBeDeletedUnderName(*store, name, storage_id, std::nullopt, context));
      if (!is_candidate) continue;
      ASSIGN_OR_RETURN(const DatabaseId database_id, FindDatabaseId(*store, storage_id, context));
      database_ids.insert(database_id);
    }
  }
  return database_ids;
}

// Keeps only a pack that was built from a layer of the name's live database.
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

Status PurgeStorageIds(const NodeContext& node, ObjectStore& store, const std::string& name,
                       std::span<const StorageId> storage_ids, const StoreContext& context) {
  RETURN_IF_ERROR(DeleteUnusedPacks(store, name, context));
  for (const StorageId storage_id : storage_ids) {
    ASSIGN_OR_RETURN(DatabaseState state,
                     ReadDeletedDatabaseState(store, name, storage_id, context));
    // The deletion has overtaken a relocation from or into this bucket.
    if (state.phase == DatabasePhase::kLive && state.stored.manifest.relocation) {
      RETURN_IF_ERROR(FinishRelocation(node.stores, name, state.stored, context));
      ASSIGN_OR_RETURN(state, ReadDatabaseState(store, storage_id, context));
    } else if (state.phase == DatabasePhase::kCreating) {
      RETURN_IF_ERROR(SwapManifest(store, name, state.stored, context));  // G5
      state.phase = DatabasePhase::kDeleted;
    }
    if (state.phase == DatabasePhase::kUnknown) {
      // The record was lost, or a relocation stopped before it stored one.
      ASSIGN_OR_RETURN(state.record, ReconstructRecord(store, name, storage_id, context));
    } else if (state.phase != DatabasePhase::kDeleted) {
      continue;
    }
    const CollectionContext collection{node.options.collection, store, context};
    RETURN_IF_ERROR(DiscardUnfinishedForks(collection, node.stores, storage_id));
    Status purged = PurgeWithAncestors(collection, state.record);
    // A fork has just released its pin.
    if (purged.HasError(ErrorCode::kNotFound)) purged.error().code = ErrorCode::kUnavailable;
    RETURN_IF_ERROR(purged);
  }
  return {};
}

using StorageLocations = std::vector<std::pair<ObjectStore*, std::vector<StorageId>>>;

// G6. Returns the locations of the database's other objects.
Result<StorageLocations> EraseDatabaseLogs(const NodeContext& node, OwnerControl& control,
                                           const std::string& name, const Manifest& manifest,
                                           const StoreContext& context) {
  const DatabaseId database_id = manifest.database_id;
  ObjectStore& home = node.stores.GetStore(manifest.home_region);
  ASSIGN_OR_RETURN(auto home_record, ReadRelocationRecord(home, database_id, context));
  // The record was lost. The manifest still shows the relocation and the last storage id.
  if (!home_record && manifest.GetStorageId() != database_id)
    home_record = RelocationRecord{name, {database_id, manifest.GetStorageId()}};
  StorageLocations locations;
  std::vector<ObjectStore*> log_stores;
  for (ObjectStore* const store : node.stores.GetDistinctStores()) {
    std::optional<RelocationRecord> record;
    if (home_record && store != &home) {
      ASSIGN_OR_RETURN(record, ReadRelocationRecord(*store, database_id, context));
    }
    if (record) locations.emplace_back(store, record->storage_ids);
    // A reconstructed manifest has no primary region.
    if (record || store == &home || manifest.primary_region.empty() ||
        store == &node.stores.GetStore(manifest.primary_region))
      log_stores.push_back(store);
  }
  // Last, so that a repeated request still finds the deleted manifest.
  locations.emplace_back(&home, home_record ? home_record->storage_ids : std::vector{database_id});
  for (ObjectStore* const store : locations | std::views::keys) {
    ASSIGN_OR_RETURN(const auto regions, ListFormerRegions(*store, database_id, context));
    for (const std::string& region : regions) {
      ObjectStore* const log_store = &node.stores.GetStore(region);
      if (std::ranges::count(log_stores, log_store) == 0) log_stores.push_back(log_store);
    }
  }
  ASSIGN_OR_RETURN(const std::vector<StreamId> unaffected_stream_ids,
                   control.PreparePurge(name, database_id, log_stores, context.deadline));
  for (ObjectStore* const store : log_stores)
    RETURN_IF_ERROR(EraseLogRecords(*store, database_id, unaffected_stream_ids, context));
  return locations;
}

}  // namespace

Result<DeletedDatabaseListing> ListRestorableDatabases(const NodeContext& node,
                                                       const std::string& name,
                                                       const std::string& start_after,
                                                       size_t max_count,
                                                       const StoreContext& context) {
  if (!start_after.empty()) {
    const size_t separator_index = start_after.find('/');
    RETURN_IF_ERROR(ValidateName("cursor", start_after.substr(0, separator_index)));
    RETURN_IF_ERROR(ValidateName("cursor", start_after.substr(separator_index + 1)));
  }
  ASSIGN_OR_RETURN(const WallTime retention_start, ReadRetentionStart(node, context));
  ASSIGN_OR_RETURN(const ManifestPage page, ReadManifestPage(node.stores.GetDistinctStores(), name,
                                                             start_after, max_count, context));
  const auto period =
      std::chrono::ceil<WallTime::duration>(node.options.collection.retention_period);
  for (const DamagedManifest& damaged : page.damaged)
    spdlog::error("manifest_unreadable error={:?}", damaged.error.message);
  DeletedDatabaseListing listing{.next_cursor = page.next_cursor};
  for (const DeletedManifest& entry : page.entries) {
    if (!entry.IsRestorable(retention_start)) continue;
    const Manifest& manifest = entry.manifest;
    listing.databases.push_back({.name = entry.name,
                                 .primary_region = manifest.primary_region,
                                 .token = {manifest.database_id, manifest.snapshot.commit.lsn},
                                 .size_bytes = manifest.snapshot.GetSizeBytes(),
                                 .deletion_time = manifest.GetDeletionTime(),
                                 .expiry_time = manifest.GetDeletionTime() + period});
  }
  return listing;
}

Result<Manifest> FindRestorableManifest(const NodeContext& node, const std::string& name,
                                        std::optional<DatabaseId> database_id,
                                        const StoreContext& context) {
  ASSIGN_OR_RETURN(const WallTime retention_start, ReadRetentionStart(node, context));
  std::optional<Manifest> found;
  std::vector<DamagedManifest> damaged;
  const auto select_entry = [&](const DeletedManifest& entry) -> Status {
    if (!entry.IsRestorable(retention_start)) return {};
    // They can belong to different tenants, so no default is safe.
    if (found) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "several deleted databases had the name {}: select one by its id, "
                       "which `wakedb db list-deleted {}` shows",
                       name, name);
    }
    found = entry.manifest;
    return {};
  };
  // An id is unique, so a match in the name's last bucket makes the other buckets unnecessary.
  if (database_id) {
    ASSIGN_OR_RETURN(const CatalogEntry entry, ReadCatalogEntry(node.stores, name, context));
    if (entry.home != nullptr)
      RETURN_IF_ERROR(
          VisitManifests({entry.home}, name, database_id, context, damaged, select_entry));
  }
  if (!found) {
    const Status visited = VisitManifests(node.stores.GetDistinctStores(), name, database_id,
                                          context, damaged, select_entry);
    RETURN_IF_ERROR(visited);
  }
  // Without an id, the damaged database may be the one that the caller means.
  if (!damaged.empty() && !(found && database_id)) return std::unexpected(damaged.front().error);
  if (found) return *std::move(found);
  return MakeError(ErrorCode::kNotFound,
                   "no deleted database {}{} is within the retention period and unpurged", name,
                   database_id ? " with id " + database_id->ToString() : "");
}

Status PurgeDeletedManifests(const NodeContext& node, OwnerControl& control,
                             const std::string& name, std::optional<DatabaseId> database_id,
                             const std::stop_token& stop_token, bool& has_match,
                             const StoreContext& context) {
  std::multimap<WallTime, Manifest, std::greater<>> manifests;
  std::vector<DamagedManifest> damaged;
  RETURN_IF_ERROR(VisitManifests(
      node.stores.GetDistinctStores(), name, database_id, context, damaged,
      [&](const DeletedManifest& entry) {
        // Purging needs no layer list.
        manifests.emplace(entry.manifest.GetRevocationTime(), entry.manifest)->second.snapshot = {};
        return Status();
      }));
  for (const DamagedManifest& entry : damaged) {
    ASSIGN_OR_RETURN(const Manifest manifest,
                     ReconstructManifest(node.stores, *entry.store, entry.storage_id, context));
    if (database_id.value_or(manifest.database_id) == manifest.database_id)
      manifests.emplace(WallTime(), manifest);
  }
  const auto is_selected = [&](DatabaseId id) {
    return std::ranges::count(manifests | std::views::values, id, &Manifest::database_id) > 0;
  };
  ASSIGN_OR_RETURN(const auto tombstone, FindUnpurgedTombstone(node, name, context));
  if (tombstone && database_id.value_or(tombstone->database_id) == tombstone->database_id &&
      !is_selected(tombstone->database_id)) {
    manifests.emplace(tombstone->GetRevocationTime(), *tombstone);
  }
  ASSIGN_OR_RETURN(const std::set<DatabaseId> candidate_ids,
                   database_id ? Result<std::set<DatabaseId>>(std::set{*database_id})
                               : FindHintedDatabaseIds(node.stores, name, context));
  for (const DatabaseId id : candidate_ids) {
    if (is_selected(id)) continue;
    ASSIGN_OR_RETURN(const auto manifest,
                     FindUnpurgedRecord(node, node.stores.GetDistinctStores(), name, id, context));
    if (manifest) manifests.emplace(WallTime(), *manifest);
  }
  Result<std::optional<Manifest>> relocation_source = std::nullopt;
  if (!database_id) {
    ASSIGN_OR_RETURN(const auto last_tombstone, FindTombstone(node.stores, name, context));
    if (last_tombstone && !is_selected(last_tombstone->database_id))
      relocation_source = FindUnpurgedRelocationSource(node, name, *last_tombstone, context);
  }
  // kCorrupt fails the request only after the name's other databases are purged.
  if (!relocation_source.HasError(ErrorCode::kCorrupt)) {
    RETURN_IF_ERROR(relocation_source);
    if (const auto& manifest = *relocation_source) manifests.emplace(WallTime(), *manifest);
  }
  RETURN_IF_ERROR(CheckNotCancelled(stop_token));
  has_match |= !manifests.empty();
  // The newest first: an undeleted database pins the layers of its predecessor.
  for (const auto& [time, manifest] : manifests)
    RETURN_IF_ERROR(PurgeDatabaseObjects(node, control, name, manifest, context));
  RETURN_IF_ERROR(relocation_source);
  return {};
}

Status PurgeDatabaseObjects(const NodeContext& node, OwnerControl& control, const std::string& name,
                            const Manifest& manifest, const StoreContext& context) {
  ASSIGN_OR_RETURN(const auto locations, EraseDatabaseLogs(node, control, name, manifest, context));
  for (const auto& [store, storage_ids] : locations)
    RETURN_IF_ERROR(PurgeStorageIds(node, *store, name, storage_ids, context));
  return {};
}

Status ResumeLogErasure(const NodeContext& node, OwnerControl& control, ObjectStore& store,
                        const DatabaseRecord& record) {
  const StoreContext context{GetTime() + kPurgeTimeout, StorePriority::kBackground};
  ASSIGN_OR_RETURN(const bool has_hint,
                   HasObject(store, MakePurgeHintPath(record.name, record.database_id), context));
  if (!has_hint) return {};
  ASSIGN_OR_RETURN(const auto manifest,
                   ReconstructDeletedManifest(node.stores, store, record, context));
  if (manifest) RETURN_IF_ERROR(EraseDatabaseLogs(node, control, record.name, *manifest, context));
  return {};
}

}  // namespace wakedb
