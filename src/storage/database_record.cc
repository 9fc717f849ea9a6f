#include "storage/database_record.h"

#include <algorithm>

#include "base/error_effect.h"
#include "storage/layer_key.h"
#include "storage/relocation_record.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr ObjectFormat kRetirementFormat = {"WKRT", 1};
constexpr ObjectFormat kCreationMarkerFormat = {"WKCM", 1};

std::string MakeRetirementPath(StorageId storage_id) { return "retired/" + storage_id.ToString(); }

std::string MakeCreationMarkerPath(std::string_view name, uint64_t tombstone_revision) {
  return fmt::format("created/{}/{}", name, tombstone_revision);
}

DatabasePhase DeterminePhase(const DatabaseRecord& record, const Manifest& manifest) {
  if (!manifest.is_tombstone && manifest.GetStorageId() == record.database_id) {
    return DatabasePhase::kLive;
  }
  return manifest.revision > record.tombstone_revision ? DatabasePhase::kDeleted
                                                       : DatabasePhase::kCreating;
}

}  // namespace

std::string MakeDatabaseRecordPath(StorageId storage_id) {
  return fmt::format("{}{}", kDatabaseRecordPrefix, storage_id.ToString());
}

Result<DatabaseState> ReadDatabaseState(ObjectStore& store, StorageId storage_id,
                                        const StoreContext& context) {
  const std::string key = MakePartitionedKey(MakeDatabaseRecordPath(storage_id));
  const Result<StoredObject> object = store.GetObject(key, std::nullopt, context);
  if (object.HasError(ErrorCode::kNotFound)) {
    ASSIGN_OR_RETURN(const bool is_retired, IsDatabaseRetired(store, storage_id, context));
    return DatabaseState{is_retired ? DatabasePhase::kRetired : DatabasePhase::kUnknown};
  }
  RETURN_IF_ERROR(object);
  DatabaseState state;
  ASSIGN_OR_RETURN(state.record, DecodeObject<DatabaseRecord>(object->bytes, key));
  ASSIGN_OR_RETURN(state.stored, ReadManifestOrTombstone(store, state.record.name, context));
  // The tombstone is stored before the record. Without this check the id would seem to be in
  // creation, and garbage collection would cancel it and delete its layers.
  if (state.stored.etag.empty()) return MakeMissingManifestError(state.record.name);
  RETURN_IF_ERROR(CheckCreationIsUnfinished(store, state.record.name, state.stored, context));
  state.phase = DeterminePhase(state.record, state.stored.manifest);
  return state;
}

Result<DatabaseState> ReadStateByDatabaseId(ObjectStore& store, DatabaseId database_id,
                                            const StoreContext& context) {
  ASSIGN_OR_RETURN(DatabaseState state,
                   ReadDatabaseState(store, GetInitialStorageId(database_id), context));
  if (state.phase == DatabasePhase::kLive && state.stored.manifest.IsLive()) return state;
  // M5: after the state, because the record is stored before the database leaves.
  ASSIGN_OR_RETURN(const auto record, ReadRelocationRecord(store, database_id, context));
  if (!record) return state;
  ASSIGN_OR_RETURN(VersionedManifest stored, ReadManifestOrTombstone(store, record->name, context));
  const bool is_live = !stored.manifest.is_tombstone && stored.manifest.database_id == database_id;
  return DatabaseState{.phase = is_live ? DatabasePhase::kLive : DatabasePhase::kDeleted,
                       .record = {GetInitialStorageId(database_id), record->name},
                       .stored = std::move(stored)};
}

Status MarkCreationFinished(ObjectStore& store, std::string_view name, uint64_t tombstone_revision,
                            const StoreContext& context) {
  return PutImmutableObject(store, MakeCreationMarkerPath(name, tombstone_revision),
                            EncodeEnvelope(kCreationMarkerFormat, ""), context);
}

Status CheckCreationIsUnfinished(ObjectStore& store, const std::string& name,
                                 const VersionedManifest& stored, const StoreContext& context) {
  const Manifest& manifest = stored.manifest;
  if (manifest.database_id != DatabaseId() || manifest.IsPlaceholder()) return {};
  ASSIGN_OR_RETURN(const bool is_finished,
                   HasObject(store, MakeCreationMarkerPath(name, manifest.revision), context));
  if (!is_finished) return {};
  // Otherwise the creation has finished since `stored` was read.
  ASSIGN_OR_RETURN(const VersionedManifest current, ReadManifestOrTombstone(store, name, context));
  if (current.manifest.revision != manifest.revision) return {};
  return MakeMissingManifestError(name);
}

Result<bool> IsDatabaseRetired(ObjectStore& store, StorageId storage_id,
                               const StoreContext& context) {
  return HasObject(store, MakeRetirementPath(storage_id), context);
}

Status MarkDatabaseRetired(ObjectStore& store, StorageId storage_id, const StoreContext& context,
                           std::string_view name) {
  return PutImmutableObject(store, MakeRetirementPath(storage_id),
                            EncodeEnvelope(kRetirementFormat, name), context);
}

Result<std::string> ReadRetiredName(ObjectStore& store, StorageId storage_id,
                                    const StoreContext& context) {
  const std::string key = MakePartitionedKey(MakeRetirementPath(storage_id));
  ASSIGN_OR_RETURN(const StoredObject object, store.GetObject(key, std::nullopt, context));
  ASSIGN_OR_RETURN(const std::string_view name,
                   DecodeEnvelope(kRetirementFormat, object.bytes, key));
  return std::string(name);
}

Status CheckLayerIsCurrent(ObjectStore& store, DatabaseId database_id, const LayerId& layer_id,
                           const StoreContext& context) {
  ASSIGN_OR_RETURN(const DatabaseState state, ReadStateByDatabaseId(store, database_id, context));
  if (state.phase < DatabasePhase::kLive) return {};
  if (state.phase == DatabasePhase::kLive) {
    const StoredSnapshot& snapshot = state.stored.manifest.snapshot;
    if (std::ranges::count(snapshot.layers, layer_id, &LayerInfo::id) > 0 ||
        (layer_id.database_id == snapshot.GetStorageId(database_id) &&
         layer_id.GetPosition() >= snapshot.lineage.floor)) {
      return {};
    }
  }
  return MakeError(ErrorCode::kUnavailable,
                   "the snapshot has expired: layer {} was garbage collected",
                   MakeLayerKey(layer_id));
}

Status PutImmutableObject(ObjectStore& store, std::string_view path, std::string bytes,
                          const StoreContext& context) {
  auto etag = store.PutObject(MakePartitionedKey(path), ShareBytes(std::move(bytes)), {}, context);
  if (!etag) RuleOutCommit(etag.error());
  RETURN_IF_ERROR(etag);
  return {};
}

Result<bool> HasObject(ObjectStore& store, std::string_view path, const StoreContext& context) {
  const auto object = store.GetObject(MakePartitionedKey(path), std::nullopt, context);
  if (object.HasError(ErrorCode::kNotFound)) return false;
  RETURN_IF_ERROR(object);
  return true;
}

}  // namespace wakedb
