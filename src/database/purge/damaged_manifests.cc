#include "database/purge/damaged_manifests.h"

#include "database/common/catalog_entry.h"
#include "database/revocation_clock.h"
#include "storage/deleted_manifest.h"
#include "storage/relocation_record.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr size_t kReadConcurrency = 256;

// Returns the records of the creators that competed for the name's last tombstone (G5). Records are
// stored by id, so it reads all of them.
Result<std::vector<DatabaseRecord>> FindLatestRecords(ObjectStore& store, const std::string& name,
                                                      const StoreContext& context) {
  std::map<uint64_t, std::vector<DatabaseRecord>> records_by_revision;
  const auto read_record = [&](const ObjectInfo& listed) -> Status {
    const std::string key = MakePartitionedKey(listed.key);
    const Result<StoredObject> object = store.GetObject(key, std::nullopt, context);
    if (object.HasError(ErrorCode::kNotFound)) return {};
    RETURN_IF_ERROR(object);
    ASSIGN_OR_RETURN(const auto record, DecodeObject<DatabaseRecord>(object->bytes, key));
    if (record.name == name) records_by_revision[record.tombstone_revision].push_back(record);
    return {};
  };
  RETURN_IF_ERROR(VisitPartitionedPaths(store, std::string(kDatabaseRecordPrefix), kReadConcurrency,
                                        context, read_record));
  if (records_by_revision.empty()) return std::vector<DatabaseRecord>();
  return std::move(records_by_revision.rbegin()->second);
}

// The damaged manifest may be frozen (M2). Returns false if its relocation has committed.
Result<bool> CancelRelocations(const RegionalStores& stores, ObjectStore& home,
                               const std::string& name, const StoreContext& context) {
  for (ObjectStore* const store : stores.GetDistinctStores()) {
    if (store == &home) continue;
    ASSIGN_OR_RETURN(VersionedManifest stored, ReadManifestOrTombstone(*store, name, context));
    if (!stored.manifest.is_tombstone) return false;
    if (!stored.etag.empty())
      RETURN_IF_ERROR(SwapManifest(*store, name, std::move(stored), context));
  }
  return true;
}

}  // namespace

Result<Manifest> ReconstructManifest(const RegionalStores& stores, ObjectStore& store,
                                     StorageId storage_id, const StoreContext& context) {
  Manifest manifest;
  ASSIGN_OR_RETURN(manifest.database_id, FindDatabaseId(store, storage_id, context));
  if (storage_id != GetInitialStorageId(manifest.database_id))
    manifest.snapshot.lineage.storage_id = storage_id;
  manifest.home_region = stores.FindRegion(store);
  return manifest;
}

Result<std::vector<Manifest>> ReplaceDamagedManifest(const NodeContext& node, OwnerControl& control,
                                                     const std::string& name,
                                                     std::optional<DatabaseId> database_id,
                                                     const std::stop_token& stop_token,
                                                     const StoreContext& context) {
  std::vector<Manifest> manifests;
  ASSIGN_OR_RETURN(const CatalogEntry entry, ReadCatalogEntry(node.stores, name, context));
  if (entry.home == nullptr) return manifests;
  ObjectStore& home = *entry.home;
  const std::string key = MakeManifestKey(name);
  const Result<StoredObject> object = home.GetObject(key, std::nullopt, context);
  if (object.HasError(ErrorCode::kNotFound)) return manifests;
  RETURN_IF_ERROR(object);
  if (DecodeObject<Manifest>(object->bytes, key)) return manifests;

  ASSIGN_OR_RETURN(const auto records, FindLatestRecords(home, name, context));
  for (const DatabaseRecord& record : records) {
    ASSIGN_OR_RETURN(manifests.emplace_back(),
                     ReconstructManifest(node.stores, home, record.database_id, context));
  }
  if (database_id && std::ranges::count(manifests, *database_id, &Manifest::database_id) == 0) {
    return MakeError(ErrorCode::kNotFound, "database {} does not have id {}", name,
                     database_id->ToString());
  }
  ASSIGN_OR_RETURN(const bool is_cancelled, CancelRelocations(node.stores, home, name, context));
  if (!is_cancelled || manifests.empty()) return std::vector<Manifest>();
  for (const DatabaseRecord& record : records)
    RETURN_IF_ERROR(WritePurgeHint(home, name, record.database_id, context));
  RETURN_IF_ERROR(CheckNotCancelled(stop_token));
  RETURN_IF_ERROR(control.FenceUnknownOwner(name, context.deadline));
  RETURN_IF_ERROR(SynchronizeRevocationClock(node, context.deadline));
  VersionedManifest tombstone{manifests.front(), object->etag};
  const WallTime now = node.clock.GetCurrentTime();
  ConvertToTombstone(tombstone.manifest, DeletionMode::kPermanent, node.clock);
  // Exceeds the lost revision, which must not be reused (G5). That may have started from a clock
  // that was ahead.
  tombstone.manifest.revision = std::max<uint64_t>(
      now.time_since_epoch().count(), records.front().tombstone_revision + kLostRevisionCount);
  RETURN_IF_ERROR(SwapManifest(home, name, std::move(tombstone), context));
  return manifests;
}

}  // namespace wakedb
