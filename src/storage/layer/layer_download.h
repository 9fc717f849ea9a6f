#pragma once

#include "storage/stored_snapshot.h"
#include "store/object_store.h"

namespace wakedb {

// Reads exactly `range` of a layer that the database lists, without verifying it.
Result<std::string> DownloadLayerRange(ObjectStore& store, DatabaseId database_id,
                                       const LayerId& layer_id, ByteRange range,
                                       const StoreContext& context);

}  // namespace wakedb
