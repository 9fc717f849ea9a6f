#include "database/common/catalog.h"

#include "database/common/retry.h"
#include "runtime/sync.h"
#include "storage/deleted_manifest.h"
#include "storage/pack/wake_packs.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr std::string_view kCatalogPrefix = "catalog/";
constexpr Duration kBucketSearchTimeout = 1s;

struct CatalogEntry {
  static constexpr ObjectFormat kFormat = {"WKCT", 1};

  std::string home_region;
  UniqueId nonce;

  WAKEDB_FIELDS(home_region, nonce)
};

std::string MakeCatalogPath(std::string_view name) {
  return fmt::format("{}{}", kCatalogPrefix, name);
}

struct StoredEntry {
  // Null if the name has no entry.
  ObjectStore* home = nullptr;
  std::string etag;
};

Result<StoredEntry> ReadEntry(const RegionalStores& stores, const std::string& name,
                              const StoreContext& context) {
  const std::string key = MakePartitionedKey(MakeCatalogPath(name));
  const auto object = stores.default_store->GetObject(key, std::nullopt, context);
  if (object.HasError(ErrorCode::kNotFound)) return StoredEntry();
  RETURN_IF_ERROR(object);
  ASSIGN_OR_RETURN(const auto entry, DecodeObject<CatalogEntry>(object->bytes, key));
  return StoredEntry{&stores.GetStore(entry.home_region), object->etag};
}

Result<VersionedManifest> ReadTombstone(ObjectStore& store, const std::string& name,
                                        const StoreContext& context) {
  ASSIGN_OR_RETURN(VersionedManifest stored, ReadManifestOrTombstone(store, name, context));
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
  return MakeError(ErrorCode::kCorrupt, "catalog entry {} is missing", MakePartitionedKey(path));
}

}  // namespace

std::unexpected<Error> MakeNameInUseError(std::string_view name) {
  return MakeError(ErrorCode::kAlreadyExists, "database {} already exists", name);
}

ObjectStore* Catalog::GetLikelyHome(const std::string& name) {
  return remote_homes_.FindHint(name).value_or(&node_.GetLocalStore());
}

std::shared_ptr<WakePacks> Catalog::PrefetchWakePacks(const std::string& name) {
  std::shared_ptr<WakePacks> packs = node_.storage.CreateWakePacks(name);
  packs->StartFetches(*GetLikelyHome(name));
  return packs;
}

Result<VersionedManifest> Catalog::FindManifest(const std::string& name,
                                                const StoreContext& context, RoundCounts* rounds) {
  const auto count_round = [&](const ObjectStore* store) {
    if (rounds != nullptr) *rounds += {1, store != &node_.GetLocalStore()};
  };
  ObjectStore* const likely_home = GetLikelyHome(name);
  count_round(likely_home);
  ASSIGN_OR_RETURN(VersionedManifest stored, ReadManifestOrTombstone(*likely_home, name, context));
  if (!stored.manifest.is_tombstone) return stored;

  ASSIGN_OR_RETURN(const StoredEntry entry, ReadEntry(node_.stores, name, context));
  count_round(node_.stores.default_store.get());
  if (ObjectStore* const home = entry.home) {
    if (home != likely_home) remote_homes_.StoreHint(name, home);
    if (home != likely_home || stored.etag.empty()) {
      count_round(home);
      ASSIGN_OR_RETURN(stored, ReadManifestOrTombstone(*home, name, context));
      // A tombstone is stored before the entry, and no manifest is ever deleted (G3).
      if (stored.etag.empty()) return MakeMissingManifestError(name);
      if (!stored.manifest.is_tombstone) return stored;
    }
  } else {
    RETURN_IF_ERROR(CheckEntryWasNotLost(node_.stores, *likely_home, name, context));
  }
  return MakeError(ErrorCode::kNotFound, "database {} does not exist", name);
}

// Points the catalog entry at `home_region`, and returns the tombstone there as it was before. A
// later creator rewrites that tombstone before it changes the entry, which cancels the reservation.
Result<VersionedManifest> Catalog::ReserveName(const DatabaseRecord& record,
                                               const std::string& home_region,
                                               const StoreContext& context) {
  const std::string& name = record.name;
  ObjectStore& home = node_.stores.GetStore(home_region);
  ASSIGN_OR_RETURN(const StoredEntry stored_entry, ReadEntry(node_.stores, name, context));
  ASSIGN_OR_RETURN(VersionedManifest tombstone, ReadTombstone(home, name, context));
  // A cancelled creator must not cancel the one that cancelled it.
  if (tombstone.manifest.revision != record.tombstone_revision) return tombstone;
  if (stored_entry.home != nullptr && stored_entry.home != &home) {
    ASSIGN_OR_RETURN(VersionedManifest previous, ReadTombstone(*stored_entry.home, name, context));
    if (previous.manifest.GetRevocationTime() > tombstone.manifest.GetRevocationTime()) {
      // R1: a database of this name was deleted during this creation, which cancels it.
      return SwapManifest(home, name, std::move(tombstone), context);
    }
    RETURN_IF_ERROR(SwapManifest(*stored_entry.home, name, std::move(previous), context));
  }
  const CatalogEntry entry{home_region, GenerateUniqueId()};
  RETURN_IF_ERROR(node_.stores.default_store->PutObject(
      MakePartitionedKey(MakeCatalogPath(name)), ShareBytes(EncodeObject(entry)),
      stored_entry.home != nullptr ? PutCondition::RequireEtag(stored_entry.etag)
                                   : PutCondition::RequireAbsent(),
      context));
  return tombstone;
}

// Returns a stored tombstone in `home` that is archived (D1) and has the name's revocation time
// (R1). The first object of a name is a tombstone, so a missing manifest is never an unfinished
// creation.
Result<VersionedManifest> Catalog::PrepareTombstone(ObjectStore& home, const std::string& name,
                                                    const StoreContext& context) {
  ASSIGN_OR_RETURN(const StoredEntry entry, ReadEntry(node_.stores, name, context));
  ASSIGN_OR_RETURN(VersionedManifest tombstone, ReadTombstone(home, name, context));
  ASSIGN_OR_RETURN(tombstone, ArchiveTombstone(home, name, std::move(tombstone), context));
  VersionedManifest previous = tombstone;
  if (entry.home != nullptr && entry.home != &home) {
    ASSIGN_OR_RETURN(previous, ReadTombstone(*entry.home, name, context));
    RETURN_IF_ERROR(ArchiveTombstone(*entry.home, name, previous, context));
  }
  // A tombstone in place of a lost manifest would let garbage collection delete its layers.
  if (previous.etag.empty()) {
    if (entry.home != nullptr) return MakeMissingManifestError(name);
    RETURN_IF_ERROR(CheckEntryWasNotLost(node_.stores, home, name, context));
  }
  const WallTime revocation_time = previous.manifest.GetRevocationTime();
  if (std::max(revocation_time, tombstone.manifest.GetRevocationTime()) > WallTime())
    RETURN_IF_ERROR(node_.RequireUpgradedCluster("reusing the name of a deleted database"));
  if (revocation_time > tombstone.manifest.GetRevocationTime()) {
    tombstone.manifest.revocation_time = revocation_time;
  } else if (!tombstone.etag.empty()) {
    return tombstone;
  }
  return SwapManifest(home, name, std::move(tombstone), context);
}

Status Catalog::FinishDeletion(const std::string& name, const StoreContext& context) {
  return RetryUntilDeadline(context.deadline, ErrorCode::kUnavailable, [&]() -> Status {
    ASSIGN_OR_RETURN(const StoredEntry entry, ReadEntry(node_.stores, name, context));
    if (entry.home == nullptr) return {};
    ASSIGN_OR_RETURN(VersionedManifest stored, ReadManifestOrTombstone(*entry.home, name, context));
    RETURN_IF_ERROR(ArchiveTombstone(*entry.home, name, std::move(stored), context));
    return {};
  });
}

Result<DatabaseRecord> Catalog::BeginCreation(const std::string& name, const Manifest& manifest,
                                              std::string pin_path, const StoreContext& context) {
  ObjectStore& home = node_.stores.GetStore(manifest.home_region);
  ASSIGN_OR_RETURN(const VersionedManifest tombstone,
                   RetryUntilDeadline(context.deadline, ErrorCode::kUnavailable,
                                      [&] { return PrepareTombstone(home, name, context); }));
  DatabaseRecord record{manifest.database_id, name, tombstone.manifest.revision,
                        std::move(pin_path)};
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
  auto result = RetryUntilDeadline(
      context.deadline, ErrorCode::kUnavailable, [&]() -> Result<VersionedManifest> {
        ASSIGN_OR_RETURN(const VersionedManifest tombstone,
                         ReserveName(record, manifest.home_region, context));
        is_cancelled = tombstone.manifest.revision != record.tombstone_revision;
        // Ends the retries.
        if (is_cancelled) return MakeNameInUseError(name);
        VersionedManifest created{manifest, tombstone.etag};
        created.manifest.creation_time = GetWallTime();
        created.manifest.revision = tombstone.manifest.revision;
        created.manifest.epoch = tombstone.manifest.epoch;
        created.manifest.revocation_time = tombstone.manifest.GetRevocationTime();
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
  if (!may_exist) return result;
  auto stored = ReadManifest(home, name, context);
  if (stored && stored->manifest.database_id == manifest.database_id) {
    // The stored manifest may already show later commits, or a deletion.
    return VersionedManifest{manifest};
  }
  return MakeError(ErrorCode::kOutcomeUnknown, "{}", result.error().message);
}

Result<Catalog::NamePage> Catalog::ListNames(const std::string& start_after, size_t max_count,
                                             const StoreContext& context) {
  ASSIGN_OR_RETURN(const ObjectListing listing,
                   ListPartitionedPaths(*node_.stores.default_store, MakeCatalogPath(""),
                                        MakeCatalogPath(start_after), max_count, context));
  NamePage page{.is_truncated = listing.is_truncated};
  for (const ObjectInfo& object : listing.objects) {
    page.names.push_back(object.key.substr(kCatalogPrefix.size()));
  }
  return page;
}

}  // namespace wakedb
