#pragma once

#include <span>
#include <vector>

#include "base/identifiers.h"
#include "store/object_store.h"

namespace wakedb {

// G6: erases a deleted database's records from the slots of every stream in `store`, except the
// groups of `skipped_stream_ids`. It needs neither the streams' writers nor their other databases.
Status EraseLogRecords(ObjectStore& store, DatabaseId database_id,
                       std::span<const StreamId> skipped_stream_ids, const StoreContext& context);

// Returns the streams whose writers could copy a stored record into a later slot.
Result<std::vector<StreamId>> ListStreamsWithSegments(ObjectStore& store,
                                                      const StoreContext& context);

}  // namespace wakedb
