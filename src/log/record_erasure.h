#pragma once

#include <span>

#include "base/identifiers.h"
#include "store/object_store.h"

namespace wakedb {

// G6: erases a deleted database's records from the slots of every stream in `store`, except the
// groups of `skipped_stream_ids`. It needs neither the streams' writers nor their other databases.
Status EraseLogRecords(ObjectStore& store, DatabaseId database_id,
                       std::span<const StreamId> skipped_stream_ids, const StoreContext& context);

}  // namespace wakedb
