#include "storage/manifest.h"

#include "runtime/runtime.h"
#include "store/partitioned_keys.h"

namespace wakedb {

void ConvertToTombstone(Manifest& manifest, DeletionMode mode, WallTime deletion_time) {
  manifest.is_tombstone = true;
  manifest.owner.reset();
  manifest.inherited_tail.reset();
  manifest.inline_tail.clear();
  manifest.is_restorable = mode == DeletionMode::kRestorable;
  if (!manifest.is_restorable)
    manifest.snapshot = {.lineage = {.storage_id = manifest.snapshot.lineage.storage_id}};
  manifest.snapshot.lineage.RecordDrop(deletion_time);
}

Manifest MakeInitialTombstone() {
  const WallTime now = GetWallTime();
  return {.revision = static_cast<uint64_t>(now.time_since_epoch().count()),
          .is_tombstone = true,
          .creation_time = now};
}

std::string MakeManifestKey(std::string_view database_name) {
  return MakePartitionedKey(fmt::format("manifests/{}", database_name));
}

Result<VersionedManifest> ReadManifest(ObjectStore& store, std::string_view database_name,
                                       const StoreContext& context) {
  const std::string key = MakeManifestKey(database_name);
  ASSIGN_OR_RETURN(StoredObject object, store.GetObject(key, std::nullopt, context));
  ASSIGN_OR_RETURN(Manifest manifest, DecodeObject<Manifest>(object.bytes, key));
  return VersionedManifest{std::move(manifest), std::move(object.etag)};
}

Result<VersionedManifest> ReadManifestOrTombstone(ObjectStore& store,
                                                  std::string_view database_name,
                                                  const StoreContext& context) {
  auto stored = ReadManifest(store, database_name, context);
  if (stored.HasError(ErrorCode::kNotFound)) return VersionedManifest{MakeInitialTombstone()};
  return stored;
}

Result<VersionedManifest> SwapManifest(ObjectStore& store, std::string_view database_name,
                                       VersionedManifest update, const StoreContext& context,
                                       UniqueId nonce) {
  ++update.manifest.revision;
  update.manifest.nonce = nonce;
  const PutCondition condition =
      update.etag.empty() ? PutCondition::RequireAbsent() : PutCondition::RequireEtag(update.etag);
  ASSIGN_OR_RETURN(update.etag,
                   store.PutObject(MakeManifestKey(database_name),
                                   ShareBytes(EncodeObject(update.manifest)), condition, context));
  return update;
}

}  // namespace wakedb
