#include "storage/layer/layer_download.h"

#include "base/metrics.h"
#include "storage/database_record.h"
#include "storage/layer_key.h"

namespace wakedb {

Result<std::string> DownloadLayerRange(ObjectStore& store, DatabaseId database_id,
                                       const LayerId& layer_id, ByteRange range,
                                       const StoreContext& context) {
  static auto& request_count =
      RegisterCounter("wakedb_layer_reads_total", "Ranged GETs of layers.");
  static auto& byte_count =
      RegisterCounter("wakedb_layer_read_bytes_total", "Bytes read from layers.");
  request_count.Increment();
  Result<StoredObject> object = store.GetObject(MakeLayerKey(layer_id), range, context);
  // Absence never means "empty" (G4).
  if (object.HasError(ErrorCode::kNotFound)) {
    RETURN_IF_ERROR(CheckLayerIsCurrent(store, database_id, layer_id, context));
    return MakeLayerError(layer_id, "the object is missing");
  }
  if (!object) return std::unexpected(std::move(object).error());
  if (object->bytes.size() != range.size)
    return MakeLayerError(layer_id, "the object is truncated");
  byte_count.Increment(range.size);
  return std::move(object->bytes);
}

}  // namespace wakedb
