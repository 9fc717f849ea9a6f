#include "database/purge/purge_targets.h"

#include <map>
#include <ranges>

#include "database/collection/deleted_databases.h"
#include "database/common/catalog_entry.h"
#include "database/purge/damaged_manifests.h"
#include "database/purge/import_markers.h"
#include "runtime/sync.h"
#include "storage/database_record.h"
#include "storage/deleted_manifest.h"
#include "storage/relocation_record.h"

namespace wakedb {
namespace {

std::unexpected<Error> MakeChangeError(const std::string& name) {
  return MakeError(ErrorCode::kPreconditionFailed, "database {} changed during the purge", name);
}

Status VisitStores(const RegionalStores& stores, const std::function<Status(ObjectStore&)>& visit) {
  const std::vector<ObjectStore*> distinct = stores.GetDistinctStores();
  return RunConcurrently(distinct.size(), distinct.size(),
                         [&](size_t index) { return visit(*distinct[index]); });
}

// N5: returns the name's live or frozen manifest, or a tombstone that proves that it has none.
Result<Manifest> ReadHomeManifest(const RegionalStores& stores, const std::string& name,
                                  const StoreContext& context) {
  ASSIGN_OR_RETURN(const CatalogEntry entry, ReadCatalogEntry(stores, name, context));
  if (entry.home == nullptr) return MakeMissingEntryError(name);
  ASSIGN_OR_RETURN(VersionedManifest stored, ReadManifestOrTombstone(*entry.home, name, context));
  RETURN_IF_ERROR(CheckHomeManifest(stores, name, entry, stored, context));
  if (stored.manifest.is_tombstone) {
    ASSIGN_OR_RETURN(const CatalogEntry later_entry, ReadCatalogEntry(stores, name, context));
    if (later_entry.etag != entry.etag) return MakeChangeError(name);
  }
  return std::move(stored.manifest);
}

// Whether `storage_id` has the phase kDeleted under `name`, which it also has after a relocation
// (M5). If its record is damaged, a purge hint shows only that its database has had that name.
Result<bool> MayBeDeletedUnderName(ObjectStore& store, const std::string& name,
                                   StorageId storage_id, const StoreContext& context) {
  const Result<DatabaseState> state = ReadDatabaseState(store, storage_id, context);
  if (state.HasError(ErrorCode::kCorrupt)) {
    ASSIGN_OR_RETURN(const bool has_hint,
                     HasObject(store, MakePurgeHintPath(name, storage_id), context));
    if (has_hint) return true;
  }
  RETURN_IF_ERROR(state);
  return state->phase == DatabasePhase::kDeleted && state->record.name == name;
}

Result<PurgeTarget> ReconstructTarget(const RegionalStores& stores, ObjectStore& store,
                                      const std::string& name, StorageId storage_id,
                                      const StoreContext& context) {
  ASSIGN_OR_RETURN(const Manifest manifest,
                   ReconstructManifest(stores, store, storage_id, context));
  return MakePurgeTarget(name, manifest);
}

// Also true if a damaged relocation record hides the answer. The pass then reports that record.
Result<bool> HasUnretiredStorageId(const RegionalStores& stores, const PurgeTarget& target,
                                   const StoreContext& context) {
  const auto locations = FindStorageLocations(stores, target, context);
  if (locations.HasError(ErrorCode::kCorrupt)) return true;
  RETURN_IF_ERROR(locations);
  for (const auto& [region, storage_id] : *locations) {
    ASSIGN_OR_RETURN(const bool is_retired,
                     IsDatabaseRetired(stores.GetStore(region), storage_id, context));
    if (!is_retired) return true;
  }
  return false;
}

bool MayFollowAnotherDatabase(const Manifest& manifest) {
  // The replacement of a damaged manifest (C6) has lost its revocation time and primary region.
  if (manifest.database_id != DatabaseId() && manifest.primary_region.empty()) return true;
  return manifest.revocation_time != WallTime() && !manifest.is_first_deletion;  // R1
}

// Collects the databases that had one name. An earlier source describes a database better than a
// later one, so it takes precedence.
class TargetSearch {
 public:
  TargetSearch(const RegionalStores& stores, const std::string& name,
               std::optional<DatabaseId> database_id, const StoreContext& context)
      : stores_(stores), name_(name), database_id_(database_id), context_(context) {}

  Result<std::vector<PurgeTarget>> FindTargets() {
    ASSIGN_OR_RETURN(const auto last_tombstone, FindTombstone(stores_, name_, context_));
    if (last_tombstone && last_tombstone->is_restorable) return MakeChangeError(name_);
    if (last_tombstone) AddCandidate(MakePurgeTarget(name_, *last_tombstone), Evidence::kTombstone);
    if (!IsComplete())
      RETURN_IF_ERROR(SearchBuckets(last_tombstone && !MayFollowAnotherDatabase(*last_tombstone) &&
                                    last_tombstone->database_id != DatabaseId()));
    if (database_id_ && !IsComplete())
      RETURN_IF_ERROR(VisitStores(stores_, std::bind_front(&TargetSearch::FindById, this)));
    if (!database_id_) RETURN_IF_ERROR(FindCancelledImports(last_tombstone));
    return SelectTargets();
  }

 private:
  enum class Evidence : uint8_t {
    // Its first storage id has the phase kDeleted. Its creation may have been cancelled before the
    // name had a catalog entry, or else kPastExistence holds.
    kCreationRecord,
    // The database has been live. It may be live now.
    kPastExistence,
    kTombstone,
    kDeletedManifest,
  };

  struct Candidate {
    PurgeTarget target;
    Evidence evidence = Evidence::kCreationRecord;
  };

  bool IsComplete() const { return database_id_ && !candidates_.empty(); }

  void AddCandidate(const PurgeTarget& target, Evidence evidence) {
    const DatabaseId id = target.database_id;
    if (database_id_.value_or(id) != id) return;
    Candidate& candidate = candidates_.try_emplace(id, target).first->second;
    candidate.evidence = std::max(candidate.evidence, evidence);
  }

  // P3: listings are needed only if a database may have replaced the manifest of another.
  // If the name's last database `is_first`, another bucket can add no target, and may be
  // unreachable.
  Status SearchBuckets(bool is_first) {
    std::vector<Manifest> tombstones;
    std::vector<ObjectStore*> used_stores;
    bool was_reused = false;
    RETURN_IF_ERROR(VisitStores(stores_, [&](ObjectStore& store) -> Status {
      const auto stored = ReadManifestOrTombstone(store, name_, context_);
      if (is_first && !stored && IsBucketUnreachable(stored.error())) return {};
      if (!stored.HasError(ErrorCode::kCorrupt)) RETURN_IF_ERROR(stored);
      const bool has_database = stored && stored->manifest.database_id != DatabaseId();
      const bool may_hide_database = !stored || MayFollowAnotherDatabase(stored->manifest);
      was_reused |= may_hide_database;
      if (has_database || may_hide_database) used_stores.push_back(&store);
      if (has_database && stored->manifest.is_tombstone) tombstones.push_back(stored->manifest);
      return {};
    }));
    if (was_reused || used_stores.empty()) RETURN_IF_ERROR(FindDeletedManifests());
    for (Manifest& tombstone : tombstones) {
      // A relocation may have left it, and the database may have moved again.
      tombstone.primary_region.clear();
      AddCandidate(MakePurgeTarget(name_, tombstone), Evidence::kPastExistence);
    }
    if (!was_reused || database_id_) return {};
    for (ObjectStore* const store : used_stores) RETURN_IF_ERROR(FindHintedDatabases(*store));
    return {};
  }

  Status FindDeletedManifests() {
    ASSIGN_OR_RETURN(const auto manifests,
                     ReadDeletedManifests(stores_.GetDistinctStores(), name_, context_));
    for (const DeletedManifest& entry : manifests.entries)
      AddCandidate(MakePurgeTarget(name_, entry.manifest), Evidence::kDeletedManifest);
    for (const DamagedManifest& entry : manifests.damaged) {
      ASSIGN_OR_RETURN(const PurgeTarget target,
                       ReconstructTarget(stores_, *entry.store, name_, entry.storage_id, context_));
      AddCandidate(target, Evidence::kDeletedManifest);
    }
    return {};
  }

  Status FindHintedDatabases(ObjectStore& store) {
    ASSIGN_OR_RETURN(const auto storage_ids, ListPurgeHints(store, name_, context_));
    for (const StorageId storage_id : storage_ids) {
      ASSIGN_OR_RETURN(const bool is_candidate,
                       MayBeDeletedUnderName(store, name_, storage_id, context_));
      if (!is_candidate) continue;
      ASSIGN_OR_RETURN(const PurgeTarget target,
                       ReconstructTarget(stores_, store, name_, storage_id, context_));
      AddCandidate(target, Evidence::kPastExistence);
    }
    return {};
  }

  Status FindById(ObjectStore& store) {
    const DatabaseId id = *database_id_;
    const PurgeTarget target{name_, id, GetInitialStorageId(id), stores_.FindRegion(store)};
    ASSIGN_OR_RETURN(const auto relocation, ReadRelocationRecord(store, id, context_));
    ASSIGN_OR_RETURN(const bool is_candidate,
                     relocation ? Result<bool>(relocation->name == name_)
                                : MayBeDeletedUnderName(store, name_, target.storage_id, context_));
    if (is_candidate)
      AddCandidate(target, relocation ? Evidence::kPastExistence : Evidence::kCreationRecord);
    return {};
  }

  Status FindCancelledImports(const std::optional<Manifest>& last_tombstone) {
    ASSIGN_OR_RETURN(const auto locations, ListImportMarkers(stores_, name_, context_));
    for (const auto& [region, id] : locations) {
      ObjectStore& store = stores_.GetStore(region);
      Result<DatabaseState> state = ReadDatabaseState(store, id, context_);
      if (state.HasError(ErrorCode::kCorrupt)) continue;
      RETURN_IF_ERROR(state);
      // R1 would cancel an import during which a database of the name was deleted.
      if (state->phase == DatabasePhase::kCreating && last_tombstone &&
          last_tombstone->GetRevocationTime() > state->stored.manifest.GetRevocationTime()) {
        RETURN_IF_ERROR(SwapManifest(store, name_, state->stored, context_));  // G5
        state = ReadDatabaseState(store, id, context_);
        RETURN_IF_ERROR(state);
      }
      if (state->phase == DatabasePhase::kDeleted)
        AddCandidate({name_, GetUnrelocatedDatabaseId(id), id, region}, Evidence::kCreationRecord);
    }
    return {};
  }

  // P1, after the evidence was read.
  Result<bool> IsLive(const Candidate& candidate) {
    const PurgeTarget& target = candidate.target;
    if (candidate.evidence == Evidence::kCreationRecord) {
      ASSIGN_OR_RETURN(const CatalogEntry entry, ReadCatalogEntry(stores_, name_, context_));
      // The entry may instead be lost. A database that has left its first storage id and is not
      // deleted has a relocation record (M5).
      if (entry.home == nullptr) {
        ASSIGN_OR_RETURN(const auto relocation,
                         ReadRelocationRecord(stores_.GetStore(target.home_region),
                                              target.database_id, context_));
        if (!relocation) return false;
      }
    }
    ASSIGN_OR_RETURN(const Manifest home, ReadHomeManifest(stores_, name_, context_));
    if (home.database_id != target.database_id) return false;
    // It was deleted during the search, and its deleted manifest may not be stored yet (D1).
    if (home.is_tombstone && home.is_restorable) return MakeChangeError(name_);
    return !home.is_tombstone;
  }

  Result<std::vector<PurgeTarget>> SelectTargets() {
    std::vector<PurgeTarget> targets;
    for (const Candidate& candidate : candidates_ | std::views::values) {
      const auto& [target, evidence] = candidate;
      if (evidence != Evidence::kDeletedManifest) {
        ASSIGN_OR_RETURN(const bool has_objects, HasUnretiredStorageId(stores_, target, context_));
        if (!has_objects) continue;
      }
      if (evidence <= Evidence::kPastExistence) {
        ASSIGN_OR_RETURN(const bool is_live, IsLive(candidate));
        if (is_live) continue;
      }
      targets.push_back(target);
    }
    return targets;
  }

  const RegionalStores& stores_;
  const std::string& name_;
  const std::optional<DatabaseId> database_id_;
  const StoreContext& context_;
  std::map<DatabaseId, Candidate> candidates_;
};

}  // namespace

PurgeTarget MakePurgeTarget(const std::string& name, const Manifest& manifest) {
  return {name, manifest.database_id, manifest.GetStorageId(), manifest.home_region,
          manifest.primary_region};
}

Result<std::vector<StorageLocation>> FindStorageLocations(const RegionalStores& stores,
                                                          const PurgeTarget& target,
                                                          const StoreContext& context) {
  const DatabaseId database_id = target.database_id;
  ObjectStore& home = stores.GetStore(target.home_region);
  auto home_record = ReadRelocationRecord(home, database_id, context);
  if (home_record.HasError(ErrorCode::kCorrupt)) {
    // A purge or a collector has then visited the home bucket, so the record is not needed.
    ASSIGN_OR_RETURN(const bool is_retired, IsDatabaseRetired(home, target.storage_id, context));
    if (is_retired) home_record = RelocationRecord{target.name, {target.storage_id}};
  }
  ASSIGN_OR_RETURN(std::optional<RelocationRecord> record, std::move(home_record));
  // The record was lost. The storage id still shows the relocation.
  if (!record && target.storage_id != GetInitialStorageId(database_id))
    record = RelocationRecord{target.name, {GetInitialStorageId(database_id), target.storage_id}};

  std::vector<StorageLocation> locations;
  const auto add_locations = [&](ObjectStore& store, const std::vector<StorageId>& storage_ids) {
    for (const StorageId id : storage_ids) locations.push_back({stores.FindRegion(store), id});
  };
  const auto add_recorded_locations = [&](ObjectStore& store) -> Status {
    if (&store == &home) return {};
    ASSIGN_OR_RETURN(const auto other_record, ReadRelocationRecord(store, database_id, context));
    if (other_record) add_locations(store, other_record->storage_ids);
    return {};
  };
  if (record) RETURN_IF_ERROR(VisitStores(stores, add_recorded_locations));
  add_locations(home, record ? record->storage_ids : std::vector{GetInitialStorageId(database_id)});
  return locations;
}

Result<std::vector<PurgeTarget>> FindPurgeTargets(const RegionalStores& stores,
                                                  const std::string& name,
                                                  std::optional<DatabaseId> database_id,
                                                  const StoreContext& context) {
  return TargetSearch(stores, name, database_id, context).FindTargets();
}

Result<std::optional<PurgeTarget>> FindInterruptedPurge(const RegionalStores& stores,
                                                        ObjectStore& store, const std::string& name,
                                                        StorageId storage_id,
                                                        const StoreContext& context) {
  ASSIGN_OR_RETURN(const bool is_candidate,
                   MayBeDeletedUnderName(store, name, storage_id, context));
  if (!is_candidate) return std::nullopt;
  ASSIGN_OR_RETURN(PurgeTarget target, ReconstructTarget(stores, store, name, storage_id, context));
  ASSIGN_OR_RETURN(const Manifest home, ReadHomeManifest(stores, name, context));
  if (home.database_id == target.database_id) {
    if (!home.is_tombstone || home.is_restorable) return std::nullopt;
    target = MakePurgeTarget(name, home);
  }
  // After the home manifest: a restorable deletion has stored its marker by then (D1).
  ASSIGN_OR_RETURN(const auto locations, FindStorageLocations(stores, target, context));
  for (const auto& [region, id] : locations) {
    for (const std::string& path :
         {MakeDeletionMarkerPath(id), MakeDeletedManifestPath(name, id)}) {
      ASSIGN_OR_RETURN(const bool is_stored, HasObject(stores.GetStore(region), path, context));
      if (is_stored) return std::nullopt;
    }
  }
  if (home.database_id != DatabaseId()) return target;
  // G5: that tombstone may replace the database's lost manifest, unless it never left `store`.
  ASSIGN_OR_RETURN(const VersionedManifest local, ReadManifestOrTombstone(store, name, context));
  const bool has_own_tombstone =
      local.manifest.is_tombstone && local.manifest.database_id == target.database_id;
  if (has_own_tombstone && locations.size() == 1) return target;
  return std::nullopt;
}

}  // namespace wakedb
