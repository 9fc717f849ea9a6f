#pragma once

#include <span>
#include <vector>

#include "base/identifiers.h"
#include "store/object_store.h"

namespace wakedb {

struct ListedSegment {
  StreamId stream_id;
  SlotNumber slot = 0;
  uint64_t size_bytes = 0;
};

// Returns the slots of every stream in `store` that are not seals.
Result<std::vector<ListedSegment>> ListSegments(ObjectStore& store, const StoreContext& context);

// Returns each stream once. Their writers could copy a stored record into a later slot.
std::vector<StreamId> CollectStreamIds(std::span<const ListedSegment> segments);

// G6: erases a deleted database's records. It needs neither the streams' writers nor their other
// databases.
Status EraseRecordsInSegments(ObjectStore& store, DatabaseId database_id,
                              std::span<const ListedSegment> segments, const StoreContext& context);

}  // namespace wakedb
