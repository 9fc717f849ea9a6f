#include "storage/deleted_manifest.h"

#include "storage/database_record.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr ObjectFormat kPurgeMarkerFormat = {"WKPG", 1};
constexpr ObjectFormat kPurgeHintFormat = {"WKPU", 1};
constexpr ObjectFormat kDeletionMarkerFormat = {"WKDM", 1};

std::string MakePurgeMarkerPath(StorageId storage_id) { return "purged/" + storage_id.ToString(); }

std::string MakePurgeHintPrefix(std::string_view name) {
  return fmt::format("{}{}/", kPurgeHintPrefix, name);
}

}  // namespace

std::string MakeDeletedManifestPath(std::string_view name, StorageId storage_id) {
  return fmt::format("{}{}/{}", kDeletedManifestPrefix, name, storage_id.ToString());
}

std::string MakeDeletionMarkerPath(StorageId storage_id) {
  return "restorable/" + storage_id.ToString();
}

Result<VersionedManifest> ArchiveTombstone(ObjectStore& store, const std::string& name,
                                           VersionedManifest tombstone,
                                           const StoreContext& context) {
  Manifest& manifest = tombstone.manifest;
  if (!manifest.is_restorable) return tombstone;
  RETURN_IF_ERROR(PutImmutableObject(store, MakeDeletionMarkerPath(manifest.GetStorageId()),
                                     EncodeEnvelope(kDeletionMarkerFormat, ""), context));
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

std::string MakePurgeHintPath(std::string_view name, StorageId storage_id) {
  return MakePurgeHintPrefix(name) + storage_id.ToString();
}

Status WritePurgeHint(ObjectStore& store, std::string_view name, StorageId storage_id,
                      const StoreContext& context) {
  return PutImmutableObject(store, MakePurgeHintPath(name, storage_id),
                            EncodeEnvelope(kPurgeHintFormat, ""), context);
}

Result<std::vector<StorageId>> ListPurgeHints(ObjectStore& store, std::string_view name,
                                              const StoreContext& context) {
  const std::string prefix = MakePurgeHintPrefix(name);
  std::vector<StorageId> storage_ids;
  RETURN_IF_ERROR(
      VisitPartitionedPaths(store, prefix, kPartitionCount, context, [&](const ObjectInfo& object) {
        if (const auto storage_id = StorageId::ParseHex(object.key.substr(prefix.size())))
          storage_ids.push_back(*storage_id);
        return Status();
      }));
  return storage_ids;
}

}  // namespace wakedb
