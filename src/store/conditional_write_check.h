#pragma once

#include "store/object_store.h"

namespace wakedb {

// Fencing depends on conditional writes, and some S3-compatible servers silently ignore them. Run
// this at start, on a scheduled store so that transient faults are retried. It writes and deletes
// a few objects with random names. It fails with kPreconditionFailed if the store mishandles
// If-None-Match or If-Match, and with the store's error if the bucket is unusable.
Status CheckConditionalWrites(ObjectStore& store, TimePoint deadline);

// Repeats that check about every `interval`, because a store can change while a node runs. Returns
// the error once two checks in a row have found a defect. An outage decides nothing.
Error WaitForStoreDefect(ObjectStore& store, Duration interval);

// Whether the store refuses If-Match on a missing key, as Amazon S3 does and MinIO does not (G3).
Result<bool> RefusesSwapOfMissingKey(ObjectStore& store, TimePoint deadline);

}  // namespace wakedb
