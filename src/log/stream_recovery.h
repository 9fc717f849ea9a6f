#pragma once

#include <memory>
#include <vector>

#include "log/record.h"
#include "store/object_store.h"

namespace wakedb {

// The retained records of a stream in which no further segment can land, and whose writer's lease
// has expired. Immutable.
class ClosedStream {
 public:
  virtual ~ClosedStream() = default;

  // T5: returns the gapless run of the database's records in `epoch` after `snapshot_lsn`.
  // Fails with kCorrupt, naming the object, if a damaged or lost slot from `start_slot` on may hold
  // a record of that run.
  virtual Result<std::vector<RecordRef>> CollectCommittedRecords(DatabaseId database_id,
                                                                 Epoch epoch, SlotNumber start_slot,
                                                                 Lsn snapshot_lsn) const = 0;
};

// T1 to T4: seals the stream, reads its retained segments once for all its databases, and waits
// for the writer's lease to expire. Any number of nodes may do so concurrently.
Result<std::shared_ptr<const ClosedStream>> SealStream(ObjectStore& store, StreamId stream_id,
                                                       TimePoint deadline);

}  // namespace wakedb
