#include "storage/deleted_manifest.h"

#include "storage/database_record.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr ObjectFormat kPurgeMarkerFormat = {"WKPG", 1};

std::string MakePurgeMarkerPath(StorageId storage_id) { return "purged/" + storage_id.ToString(); }

}  // namespace

std::string MakeDeletedManifestPath(std::string_view name, StorageId storage_id) {
  return fmt::format("{}{}/{}", kDeletedManifestPrefix, name, storage_id.ToString());
}

Result<VersionedManifest> ArchiveTombstone(ObjectStore& store, const std::string& name,
                                           VersionedManifest tombstone,
                                           const StoreContext& context) {
  Manifest& manifest = tombstone.manifest;
  if (!manifest.is_restorable) return tombstone;
  RETURN_IF_ERROR(PutImmutableObject(store, MakeDeletedManifestPath(name, manifest.GetStorageId()),
                                     EncodeObject(manifest), context));
  manifest.is_restorable = false;
  manifest.snapshot = {.lineage = {.drop_time = manifest.GetDeletionTime(),
                                   .storage_id = manifest.snapshot.lineage.storage_id}};
  return SwapManifest(store, name, std::move(tombstone), context);
}

Result<std::optional<Manifest>> ReadDeletedManifest(ObjectStore& store, std::string_view path,
                                                    const StoreContext& context) {
  const std::string key = MakePartitionedKey(path);
  const Result<StoredObject> object = store.GetObject(key, std::nullopt, context);
  if (object.HasError(ErrorCode::kNotFound)) return std::nullopt;
  RETURN_IF_ERROR(object);
  ASSIGN_OR_RETURN(Manifest manifest, DecodeObject<Manifest>(object->bytes, key));
  return manifest;
}

Status MarkDatabasePurged(ObjectStore& store, StorageId storage_id, const StoreContext& context) {
  return PutImmutableObject(store, MakePurgeMarkerPath(storage_id),
                            EncodeEnvelope(kPurgeMarkerFormat, ""), context);
}

Result<bool> IsDatabasePurged(ObjectStore& store, StorageId storage_id,
                              const StoreContext& context) {
  return HasObject(store, MakePurgeMarkerPath(storage_id), context);
}

}  // namespace wakedb
