#include "database/collection/damaged_records.h"

#include "database/collection/pins.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

Status ReplaceDamagedRecord(ObjectStore& store, const std::string& name, StorageId storage_id,
                            const StoreContext& context) {
  const std::string key = MakePartitionedKey(MakeDatabaseRecordPath(storage_id));
  const Result<StoredObject> object = store.GetObject(key, std::nullopt, context);
  if (object.HasError(ErrorCode::kNotFound)) return {};
  RETURN_IF_ERROR(object);
  if (DecodeObject<DatabaseRecord>(object->bytes, key)) return {};
  ASSIGN_OR_RETURN(const auto record, ReconstructRecord(store, name, storage_id, context));
  RETURN_IF_ERROR(store.PutObject(key, ShareBytes(EncodeObject(record)),
                                  PutCondition::RequireEtag(object->etag), context));
  return {};
}

}  // namespace

Result<DatabaseRecord> ReconstructRecord(ObjectStore& store, const std::string& name,
                                         StorageId storage_id, const StoreContext& context) {
  DatabaseRecord record{storage_id, name};
  ASSIGN_OR_RETURN(record.pin_path, FindPinPath(store, storage_id, context));
  return record;
}

Result<DatabaseState> ReadDeletedDatabaseState(ObjectStore& store, const std::string& name,
                                               StorageId storage_id, const StoreContext& context) {
  Result<DatabaseState> state = ReadDatabaseState(store, storage_id, context);
  if (!state.HasError(ErrorCode::kCorrupt)) return state;
  RETURN_IF_ERROR(ReplaceDamagedRecord(store, name, storage_id, context));
  return ReadDatabaseState(store, storage_id, context);
}

}  // namespace wakedb
