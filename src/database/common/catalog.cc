#include "database/common/catalog.h"

#include "base/checksum.h"
#include "database/common/catalog_entry.h"
#include "database/common/frozen_manifest.h"
#include "database/common/monthly_usage.h"
#include "database/common/retry.h"
#include "runtime/sync.h"
#include "storage/deleted_manifest.h"
#include "storage/pack/wake_packs.h"
#include "storage/relocation_record.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr Duration kBucketSearchTimeout = 1s;

// Finishes the relocation of a frozen manifest, and then fails with kPreconditionFailed, because
// the catalog entry may have changed.
Result<VersionedManifest> ReadUnfrozenManifest(const RegionalStores& stores, ObjectStore& store,
                                               const std::string& name,
                                               const StoreContext& context) {
  ASSIGN_OR_RETURN(VersionedManifest stored, ReadManifestOrTombstone(store, name, context));
  if (!stored.manifest.relocation) return stored;
  const Status finished = FinishRelocation(stores, name, std::move(stored), context);
  if (!finished.HasError(ErrorCode::kOutcomeUnknown)) RETURN_IF_ERROR(finished);
  return MakeError(ErrorCode::kPreconditionFailed, "database {} is changing its bucket", name);
}

Result<VersionedManifest> ReadTombstone(const RegionalStores& stores, ObjectStore& store,
                                        const std::string& name, const StoreContext& context) {
  ASSIGN_OR_RETURN(VersionedManifest stored, ReadUnfrozenManifest(stores, store, name, context));
  if (!stored.manifest.is_tombstone) return MakeNameInUseError(name);
  return stored;
}

// For a name without a catalog entry or a live manifest in `checked_store`: fails with kCorrupt if
// another bucket has one. A bucket that does not answer in time is skipped, so that its outage
// does not block the creation of databases elsewhere.
Status CheckEntryWasNotLost(const RegionalStores& stores, ObjectStore& checked_store,
                            const std::string& name, const StoreContext& context) {
  const StoreContext search_context{std::min(context.deadline, GetTime() + kBucketSearchTimeout)};
  bool has_live_manifest = false;
  TaskGroup reads;
  for (ObjectStore* const store : stores.GetDistinctStores()) {
    if (store == &checked_store) continue;
    reads.SpawnTask([&, store] {
      const auto stored = ReadManifest(*store, name, search_context);
      has_live_manifest |= stored && !stored->manifest.is_tombstone;
    });
  }
  reads.JoinAll();
  if (!has_live_manifest) return {};
  // A concurrent creation has stored its entry by now.
  const std::string path = MakeCatalogPath(name);
  ASSIGN_OR_RETURN(const bool has_entry, HasObject(*stores.default_store, path, context));
  if (has_entry) return {};
  return MakeMissingEntryError(name);
}

// M4 without the frozen manifest. While the entry is unchanged, a live manifest in another bucket
// shows that a relocation to it has committed.
Status RepairCatalogEntry(const RegionalStores& stores, const std::string& name,
                          const std::string& home_region, const StoreContext& context) {
  ObjectStore& home = stores.GetStore(home_region);
  ASSIGN_OR_RETURN(const CatalogEntry entry, ReadCatalogEntry(stores, name, context));
  if (entry.home == nullptr || entry.home == &home) return {};
  ASSIGN_OR_RETURN(const auto source, ReadManifestOrTombstone(*entry.home, name, context));
  if (!source.etag.empty() && !source.manifest.IsPlaceholder()) return {};
  ASSIGN_OR_RETURN(const VersionedManifest target, ReadManifest(home, name, context));
  if (!target.manifest.IsLive()) return {};
  return SwapCatalogEntry(stores, name, entry, home_region, context);
}

// N7. The creation does not wait for it, and after a failure only lacks that protection.
void StartCreationMarker(const NodeContext& node, ObjectStore& home, const DatabaseRecord& record) {
  if (node.GetFormatLevel() < FormatLevel::kV5) return;
  SpawnFiber([&home, record, deadline = GetTime() + node.options.request_timeout] {
    std::ignore = MarkCreationFinished(home, record.name, record.tombstone_revision,
                                       {deadline, StorePriority::kFlush});
  });
}

// The serial store requests that find one name's live manifest.
struct ManifestLookup {
  const NodeContext& node;
  const std::string& name;
  const StoreContext& context;
  RoundCounts* rounds;

  void CountRound(const ObjectStore& store) const {
    if (rounds != nullptr) *rounds += {1, &store != &node.GetLocalStore()};
  }

  std::unexpected<Error> MakeNotFoundError() const {
    return MakeError(ErrorCode::kNotFound, "database {} does not exist", name);
  }

  // The database may have left `store`, so an outage there must not fail the lookup.
  std::optional<VersionedManifest> ReadHintedBucket(ObjectStore& store) const {
    CountRound(store);
    StoreContext hint_context = context;
    hint_context.deadline = std::min(context.deadline, GetTime() + kBucketSearchTimeout);
    Result<VersionedManifest> stored = ReadManifest(store, name, hint_context);
    if (!stored || !stored->manifest.IsLive()) return std::nullopt;
    return *std::move(stored);
  }

  // N5: a tombstone proves absence only if the entry pointed to it before and after the read.
  Result<VersionedManifest> FollowCatalogEntry() const {
    for (std::string tombstone_entry_etag; GetTime() < context.deadline;) {
      CountRound(*node.stores.default_store);
      ASSIGN_OR_RETURN(const CatalogEntry entry, ReadCatalogEntry(node.stores, name, context));
      if (entry.home == nullptr)
        RETURN_IF_ERROR(CheckEntryWasNotLost(node.stores, node.GetLocalStore(), name, context));
      if (entry.home == nullptr || entry.etag == tombstone_entry_etag) return MakeNotFoundError();
      CountRound(*entry.home);
      auto stored = ReadUnfrozenManifest(node.stores, *entry.home, name, context);
      if (stored.HasError(ErrorCode::kPreconditionFailed)) continue;
      if (!stored || stored->manifest.IsLive()) return stored;
      const Status checked = CheckHomeManifest(node.stores, name, entry, *stored, context);
      if (checked.HasError(ErrorCode::kPreconditionFailed)) continue;
      RETURN_IF_ERROR(checked);
      tombstone_entry_etag = entry.etag;
    }
    return MakeError(ErrorCode::kUnavailable, "timed out locating database {}", name);
  }

  // If the live manifest is in another bucket after the damaged local object was read, that object
  // is a tombstone, and is replaced.
  Result<VersionedManifest> BypassDamagedHint(const Error& damage) const {
    ObjectStore& store = node.GetLocalStore();
    const std::string key = MakeManifestKey(name);
    const Result<StoredObject> object = store.GetObject(key, std::nullopt, context);
    Result<VersionedManifest> stored = FollowCatalogEntry();
    // The object may be a live manifest whose catalog entry was lost.
    if (stored.HasError(ErrorCode::kNotFound)) return std::unexpected(damage);
    if (!stored || !object || DecodeObject<Manifest>(object->bytes, key)) return stored;
    VersionedManifest tombstone{MakeInitialTombstone(), object->etag};
    tombstone.manifest.location_hint = stored->manifest.GetLocation();
    std::ignore = SwapManifest(store, name, std::move(tombstone), context);
    return stored;
  }
};

}  // namespace

std::unexpected<Error> MakeNameInUseError(std::string_view name) {
  return MakeError(ErrorCode::kAlreadyExists, "database {} already exists", name);
}

std::shared_ptr<WakePacks> Catalog::PrefetchWakePacks(const std::string& name) {
  std::shared_ptr<WakePacks> packs = node_.storage.CreateWakePacks(name);
  if (!missing_names_.FindLookupTime(name)) packs->StartFetches(node_.GetLocalStore());
  return packs;
}

Result<VersionedManifest> Catalog::FindManifest(const std::string& name,
                                                const StoreContext& context, RoundCounts* rounds) {
  ASSIGN_OR_RETURN(auto stored, FindManifestOrHint(name, nullptr, context, rounds));
  return std::move(stored).value();
}

Result<std::optional<VersionedManifest>> Catalog::FindManifestOrHint(
    const std::string& name, const std::function<bool(const LocationHint&)>& accept_hint,
    const StoreContext& context, RoundCounts* rounds) {
  const ManifestLookup lookup{node_, name, context, rounds};
  if (const std::optional<ObjectStore*> home = remote_homes_.FindHint(name)) {
    if (auto stored = lookup.ReadHintedBucket(**home)) return stored;
    InvalidateLocation(name);
  }
  ObjectStore& local_store = node_.GetLocalStore();
  lookup.CountRound(local_store);
  Result<VersionedManifest> local_result = ReadManifestOrTombstone(local_store, name, context);
  if (local_result.HasError(ErrorCode::kCorrupt)) {
    ASSIGN_OR_RETURN(VersionedManifest stored, lookup.BypassDamagedHint(local_result.error()));
    return stored;
  }
  ASSIGN_OR_RETURN(VersionedManifest local, std::move(local_result));
  if (local.manifest.IsLive()) return local;
  // M4 needs the catalog, but a live manifest in the target is authoritative without it.
  if (const std::optional<Relocation>& relocation = local.manifest.relocation) {
    if (auto stored = lookup.ReadHintedBucket(node_.stores.GetStore(relocation->target_region))) {
      publisher_.SpawnBoundedTask([this, name](const StoreContext& task_context) {
        std::ignore = FinishPendingChange(name, task_context);
      });
      return stored;
    }
  }

  // Returns the bucket of `location` if it is remote.
  const auto cache_home = [&](const LocationHint& location) -> ObjectStore* {
    ObjectStore* const home = &node_.stores.GetStore(location.home_region);
    if (home == &local_store) return nullptr;
    remote_homes_.StoreHint(name, home);
    return home;
  };
  const std::optional<LocationHint>& hint = local.manifest.location_hint;
  if (ObjectStore* const home = hint ? cache_home(*hint) : nullptr) {
    if (accept_hint && accept_hint(*hint)) return std::nullopt;
    if (auto stored = lookup.ReadHintedBucket(*home)) {
      if (stored->manifest.GetLocation() != hint)
        publisher_.PublishLocation(name, stored->manifest.GetLocation(), {&local_store});
      return stored;
    }
    InvalidateLocation(name);
  }
  Result<VersionedManifest> stored = lookup.FollowCatalogEntry();
  if (hint && stored.HasError(ErrorCode::kNotFound))
    publisher_.PublishLocation(name, std::nullopt, {&local_store});
  RETURN_IF_ERROR(stored);
  if (const LocationHint location = stored->manifest.GetLocation(); cache_home(location))
    publisher_.PublishLocation(name, location, {&local_store});
  return *std::move(stored);
}

void Catalog::RefreshLocationHint(const std::string& name) {
  publisher_.SpawnBoundedTask([this, name](const StoreContext& context) {
    InvalidateLocation(name);
    std::ignore = FindManifest(name, context);
  });
}

// Points the catalog entry at `home_region`, and returns the tombstone there as it was before. A
// later creator rewrites that tombstone before it changes the entry, which cancels the reservation.
Result<VersionedManifest> Catalog::ReserveName(const DatabaseRecord& record,
                                               const std::string& home_region,
                                               const StoreContext& context) {
  const std::string& name = record.name;
  ObjectStore& home = node_.stores.GetStore(home_region);
  ASSIGN_OR_RETURN(const CatalogEntry stored_entry, ReadCatalogEntry(node_.stores, name, context));
  ASSIGN_OR_RETURN(VersionedManifest tombstone, ReadTombstone(node_.stores, home, name, context));
  // A cancelled creator must not cancel the one that cancelled it.
  if (tombstone.manifest.revision != record.tombstone_revision) return tombstone;
  if (stored_entry.home != nullptr && stored_entry.home != &home) {
    ASSIGN_OR_RETURN(VersionedManifest previous,
                     ReadTombstone(node_.stores, *stored_entry.home, name, context));
    RETURN_IF_ERROR(CheckHomeManifest(node_.stores, name, stored_entry, previous, context));
    if (previous.manifest.GetRevocationTime() > tombstone.manifest.GetRevocationTime()) {
      // R1: a database of this name was deleted during this creation, which cancels it.
      return SwapManifest(home, name, std::move(tombstone), context);
    }
    RETURN_IF_ERROR(SwapManifest(*stored_entry.home, name, std::move(previous), context));
  }
  RETURN_IF_ERROR(SwapCatalogEntry(node_.stores, name, stored_entry, home_region, context));
  return tombstone;
}

// Returns a stored tombstone in `home` that is archived (D1) and has the name's revocation time
// (R1). The first object of a name is a tombstone, so a missing manifest is never an unfinished
// creation.
Result<VersionedManifest> Catalog::PrepareTombstone(const std::string& home_region,
                                                    const std::string& name,
                                                    const StoreContext& context) {
  ObjectStore& home = node_.stores.GetStore(home_region);
  ASSIGN_OR_RETURN(const CatalogEntry entry, ReadCatalogEntry(node_.stores, name, context));
  ASSIGN_OR_RETURN(VersionedManifest tombstone, ReadTombstone(node_.stores, home, name, context));
  ASSIGN_OR_RETURN(tombstone, ArchiveTombstone(home, name, std::move(tombstone), context));
  VersionedManifest previous = tombstone;
  if (entry.home != nullptr && entry.home != &home) {
    ASSIGN_OR_RETURN(previous, ReadTombstone(node_.stores, *entry.home, name, context));
    RETURN_IF_ERROR(ArchiveTombstone(*entry.home, name, previous, context));
  }
  // A tombstone in place of a lost manifest would let garbage collection delete its layers.
  if (entry.home == nullptr) {
    RETURN_IF_ERROR(CheckEntryWasNotLost(node_.stores, home, name, context));
  } else {
    RETURN_IF_ERROR(CheckHomeManifest(node_.stores, name, entry, previous, context));
  }
  if (!previous.manifest.usage_months.empty())
    RETURN_IF_ERROR(ArchiveFinalUsage(node_.stores, name, context));
  const WallTime revocation_time = previous.manifest.GetRevocationTime();
  // Packs are stored by name, so the new database would keep and copy those of the deleted one.
  if (revocation_time > WallTime()) {
    for (const PackKind kind : kPackKinds)
      RETURN_IF_ERROR(home.DeleteObject(MakePackKey(kind, name), context));
  }
  const bool was_missing = tombstone.etag.empty();
  // N6: a create-only PUT can land after the loss of a manifest, so it stores a placeholder.
  if (was_missing) {
    tombstone.manifest.primary_region = home_region;
    ASSIGN_OR_RETURN(tombstone, SwapManifest(home, name, std::move(tombstone), context));
    tombstone.manifest.primary_region.clear();
  }
  if (revocation_time > tombstone.manifest.GetRevocationTime()) {
    tombstone.manifest.revocation_time = revocation_time;
  } else if (tombstone.manifest.IsPlaceholder()) {
    // N6. It is another creator's, or the name's entry was lost, unless a database was created
    // after `entry` was read.
    ASSIGN_OR_RETURN(const auto later_entry, ReadCatalogEntry(node_.stores, name, context));
    if (later_entry.etag != entry.etag)
      return MakeError(ErrorCode::kPreconditionFailed, "database {} has a concurrent creation",
                       name);
    tombstone.manifest.location_hint.reset();
    tombstone.manifest.primary_region.clear();
  } else if (!was_missing) {
    return tombstone;
  }
  return SwapManifest(home, name, std::move(tombstone), context);
}

Result<Relocation> Catalog::BeginRelocation(const std::string& name, const Manifest& manifest,
                                            const StoreContext& context) {
  const RegionalStores& stores = node_.stores;
  RETURN_IF_ERROR(stores.VerifyRegion(manifest.primary_region, context));
  ObjectStore& source = stores.GetStore(manifest.home_region);
  ObjectStore& target = stores.GetStore(manifest.primary_region);
  ASSIGN_OR_RETURN(const CatalogEntry entry, ReadCatalogEntry(stores, name, context));
  if (entry.home == nullptr) return MakeMissingEntryError(name);
  if (entry.home != &source) {
    RETURN_IF_ERROR(ReadUnfrozenManifest(stores, *entry.home, name, context));
    return MakeError(ErrorCode::kPreconditionFailed, "database {} has changed its bucket", name);
  }
  ASSIGN_OR_RETURN(VersionedManifest tombstone, ReadTombstone(stores, target, name, context));
  if (tombstone.etag.empty()) tombstone.manifest.primary_region = manifest.primary_region;  // N6
  ASSIGN_OR_RETURN(tombstone, tombstone.etag.empty()
                                  ? SwapManifest(target, name, tombstone, context)
                                  : ArchiveTombstone(target, name, tombstone, context));
  // Only one manifest ever replaces this revision, so the id is never reused.
  const uint64_t revision = tombstone.manifest.revision;
  std::string inputs;
  WriteFields(inputs, manifest.GetStorageId(), manifest.primary_region, revision);
  const StorageId storage_id{ComputeChecksum(inputs, 1), ComputeChecksum(inputs, 2)};
  // Release 0.2.0 replaces a lost tombstone with revision 1, which can repeat a cancelled id.
  ASSIGN_OR_RETURN(const bool is_purged, IsDatabasePurged(target, storage_id, context));
  if (is_purged) {
    RETURN_IF_ERROR(SwapManifest(target, name, std::move(tombstone), context));
    return MakeError(ErrorCode::kPreconditionFailed, "storage id {} of database {} was purged",
                     storage_id.ToString(), name);
  }
  RETURN_IF_ERROR(
      ExtendRelocationRecord(source, manifest.database_id, name, manifest.GetStorageId(), context));
  RETURN_IF_ERROR(ExtendRelocationRecord(target, manifest.database_id, name, storage_id, context));
  RETURN_IF_ERROR(PutImmutableObject(target, MakeDatabaseRecordPath(storage_id),
                                     EncodeObject(DatabaseRecord{storage_id, name, revision}),
                                     context));
  return Relocation{manifest.primary_region, storage_id, revision};
}

Status Catalog::FinishPendingChange(const std::string& name, const StoreContext& context) {
  return RetryUntilDeadline(context.deadline, ErrorCode::kUnavailable, [&]() -> Status {
    ASSIGN_OR_RETURN(const CatalogEntry entry, ReadCatalogEntry(node_.stores, name, context));
    if (entry.home == nullptr) return {};
    ASSIGN_OR_RETURN(VersionedManifest stored,
                     ReadUnfrozenManifest(node_.stores, *entry.home, name, context));
    RETURN_IF_ERROR(ArchiveTombstone(*entry.home, name, std::move(stored), context));
    return {};
  });
}

void Catalog::FinishPastRelocation(const std::string& name, const Manifest& manifest) {
  const StorageId storage_id = manifest.GetStorageId();
  if (storage_id == GetInitialStorageId(manifest.database_id) ||
      finished_relocations_.FindHint(name) == storage_id)
    return;
  publisher_.SpawnBoundedTask(
      [this, name, storage_id, home_region = manifest.home_region](const StoreContext& context) {
        if (FinishPendingChange(name, context) &&
            RepairCatalogEntry(node_.stores, name, home_region, context))
          finished_relocations_.StoreHint(name, storage_id);
      });
}

Result<DatabaseRecord> Catalog::BeginCreation(const std::string& name, const Manifest& manifest,
                                              std::string pin_path, const StoreContext& context) {
  ObjectStore& home = node_.stores.GetStore(manifest.home_region);
  ASSIGN_OR_RETURN(const VersionedManifest tombstone,
                   RetryUntilDeadline(context.deadline, ErrorCode::kUnavailable, [&] {
                     return PrepareTombstone(manifest.home_region, name, context);
                   }));
  DatabaseRecord record{GetInitialStorageId(manifest.database_id), name,
                        tombstone.manifest.revision, std::move(pin_path)};
  RETURN_IF_ERROR(PutImmutableObject(home, MakeDatabaseRecordPath(record.database_id),
                                     EncodeObject(record), context));
  return record;
}

Result<VersionedManifest> Catalog::RegisterDatabase(const DatabaseRecord& record,
                                                    const Manifest& manifest,
                                                    const StoreContext& context) {
  const std::string& name = record.name;
  bool is_cancelled = false;
  ObjectStore& home = node_.stores.GetStore(manifest.home_region);
  bool may_exist = false;
  bool is_first_database = false;
  auto result = RetryUntilDeadline(
      context.deadline, ErrorCode::kUnavailable, [&]() -> Result<VersionedManifest> {
        ASSIGN_OR_RETURN(const VersionedManifest tombstone,
                         ReserveName(record, manifest.home_region, context));
        is_cancelled = tombstone.manifest.revision != record.tombstone_revision;
        is_first_database = tombstone.manifest.database_id == DatabaseId();
        // Ends the retries.
        if (is_cancelled) return MakeNameInUseError(name);
        VersionedManifest created{manifest, tombstone.etag};
        created.manifest.creation_time = GetWallTime();
        created.manifest.revision = tombstone.manifest.revision;
        created.manifest.epoch = tombstone.manifest.epoch;
        created.manifest.revocation_time =
            std::max(manifest.revocation_time, tombstone.manifest.GetRevocationTime());
        auto swapped = SwapManifest(home, name, std::move(created), context);
        if (swapped || swapped.HasError(ErrorCode::kPreconditionFailed)) return swapped;
        // No retry: if this one landed and the database was then deleted, its id would be reused.
        may_exist = true;
        return MakeError(ErrorCode::kInternal, "{}", swapped.error().message);
      });
  if (is_cancelled) {
    return MakeError(
        ErrorCode::kUnavailable,
        "the creation of database {} was cancelled by a timeout or a concurrent creation", name);
  }
  missing_names_.RecordHit(name);
  if (result && is_first_database) StartCreationMarker(node_, home, record);
  if (!may_exist) return result;
  auto stored = ReadManifest(home, name, context);
  if (stored && stored->manifest.database_id == manifest.database_id) {
    if (is_first_database) StartCreationMarker(node_, home, record);
    // The stored manifest may already show later commits, or a deletion.
    return VersionedManifest{manifest};
  }
  return MakeError(ErrorCode::kOutcomeUnknown, "{}", result.error().message);
}

}  // namespace wakedb
