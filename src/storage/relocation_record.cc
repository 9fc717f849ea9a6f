#include "storage/relocation_record.h"

#include <algorithm>

#include "storage/database_record.h"
#include "storage/layer_key.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr std::string_view kRelocationPrefix = "relocated/";
constexpr size_t kReadConcurrency = 128;

std::string MakeRelocationKey(DatabaseId database_id) {
  return MakePartitionedKey(std::string(kRelocationPrefix) + database_id.ToString());
}

constexpr ObjectFormat kFormerRegionFormat = {"WKFR", 1};

std::string MakeFormerRegionPrefix(DatabaseId database_id) {
  return fmt::format("former-regions/{}/", database_id.ToString());
}

}  // namespace

Result<std::optional<RelocationRecord>> ReadRelocationRecord(ObjectStore& store,
                                                             DatabaseId database_id,
                                                             const StoreContext& context) {
  const std::string key = MakeRelocationKey(database_id);
  const Result<StoredObject> object = store.GetObject(key, std::nullopt, context);
  if (object.HasError(ErrorCode::kNotFound)) return std::nullopt;
  RETURN_IF_ERROR(object);
  ASSIGN_OR_RETURN(RelocationRecord record, DecodeObject<RelocationRecord>(object->bytes, key));
  return record;
}

Result<DatabaseId> FindDatabaseId(ObjectStore& store, StorageId storage_id,
                                  const StoreContext& context) {
  DatabaseId found_id = GetUnrelocatedDatabaseId(storage_id);
  const auto check_record = [&](const ObjectInfo& object) -> Status {
    const auto database_id = DatabaseId::ParseHex(object.key.substr(kRelocationPrefix.size()));
    if (!database_id) return {};
    ASSIGN_OR_RETURN(const auto record, ReadRelocationRecord(store, *database_id, context));
    if (record && std::ranges::count(record->storage_ids, storage_id) > 0) found_id = *database_id;
    return {};
  };
  RETURN_IF_ERROR(VisitPartitionedPaths(store, std::string(kRelocationPrefix), kReadConcurrency,
                                        context, check_record));
  return found_id;
}

Status ExtendRelocationRecord(ObjectStore& store, DatabaseId database_id, const std::string& name,
                              StorageId storage_id, const StoreContext& context) {
  const std::string key = MakeRelocationKey(database_id);
  const Result<StoredObject> object = store.GetObject(key, std::nullopt, context);
  RelocationRecord record{name};
  PutCondition condition = PutCondition::RequireAbsent();
  if (!object.HasError(ErrorCode::kNotFound)) {
    RETURN_IF_ERROR(object);
    ASSIGN_OR_RETURN(record, DecodeObject<RelocationRecord>(object->bytes, key));
    condition = PutCondition::RequireEtag(object->etag);
  }
  if (std::ranges::count(record.storage_ids, storage_id) > 0) return {};
  record.storage_ids.push_back(storage_id);
  RETURN_IF_ERROR(store.PutObject(key, ShareBytes(EncodeObject(record)), condition, context));
  return {};
}

Status MarkFormerRegion(ObjectStore& home, DatabaseId database_id, const std::string& region,
                        const StoreContext& context) {
  return PutImmutableObject(home, MakeFormerRegionPrefix(database_id) + region,
                            EncodeEnvelope(kFormerRegionFormat, ""), context);
}

Result<std::vector<std::string>> ListFormerRegions(ObjectStore& home, DatabaseId database_id,
                                                   const StoreContext& context) {
  const std::string prefix = MakeFormerRegionPrefix(database_id);
  std::vector<std::string> regions;
  RETURN_IF_ERROR(
      VisitPartitionedPaths(home, prefix, kPartitionCount, context, [&](const ObjectInfo& object) {
        regions.push_back(object.key.substr(prefix.size()));
        return Status();
      }));
  return regions;
}

LayerId MakeRelocatedLayerId(LayerId id, StorageId storage_id) {
  id.original_fingerprint = ComputeLayerFingerprint(id);
  id.database_id = storage_id;
  return id;
}

void RenameSnapshotObjects(StorageId storage_id, StoredSnapshot& snapshot) {
  for (LayerInfo& layer : snapshot.layers) layer.id = MakeRelocatedLayerId(layer.id, storage_id);
  for (HistoryLink& link : snapshot.lineage.history)
    link.object_id = MakeRelocatedLayerId(link.object_id, storage_id);
  snapshot.lineage.storage_id = storage_id;
}

}  // namespace wakedb
