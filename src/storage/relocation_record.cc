#include "storage/relocation_record.h"

#include <algorithm>

#include "storage/layer_key.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

std::string MakeRelocationKey(DatabaseId database_id) {
  return MakePartitionedKey("relocated/" + database_id.ToString());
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
