#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "log/slot_index.h"
#include "log/stream_objects.h"

namespace wakedb {

// T4: leases are safe while no node's monotonic clock runs more than this much faster than
// another's.
inline constexpr int kClockRateMarginPercent = 10;

// The retained records of a stream in which no further segment can land. Immutable.
class ClosedStream {
 public:
  virtual ~ClosedStream() = default;

  // T5: returns the gapless run of the database's records in `epoch` after `snapshot_lsn`.
  // Fails with kCorrupt, naming the object, if a damaged or lost slot from `start_slot` on may hold
  // a record of that run, or if the run was trimmed because its manifest has changed.
  virtual Result<std::vector<RecordRef>> CollectCommittedRecords(DatabaseId database_id,
                                                                 Epoch epoch, SlotNumber start_slot,
                                                                 Lsn snapshot_lsn,
                                                                 TimePoint deadline) const = 0;

  // Returns the compressed size of the database's retained records in `epoch` after `snapshot_lsn`.
  virtual uint64_t GetStoredSize(DatabaseId database_id, Epoch epoch, Lsn snapshot_lsn) const = 0;

  // Returns the lowest and highest retained LSN of each database and epoch, uncommitted records
  // included. Fails with kCorrupt if the databases of a damaged or lost slot are unknown.
  virtual Result<std::vector<RecordRange>> ListRecordRanges() const = 0;

  // Raises the trim mark to `e`, deletes the slots below it and replaces the segments above it with
  // seals (G2). The caller must first check G1: for each of ListRecordRanges(), a manifest shows
  // that the epoch has ended.
  virtual Status TrimSegments(ObjectStore& store, TimePoint deadline) const = 0;
};

struct SealedStream {
  std::shared_ptr<const ClosedStream> stream;
  TimePoint lease_expiry_time;

  // T4. Until it succeeds, the caller may read `stream` but must not trim it or change a manifest.
  Status WaitForLeaseExpiry(TimePoint deadline) const;
};

// What a reader knew of a stream at `read_time`. It is usable at any age: slots at or above the
// trim mark do not change while a manifest needs them (G2).
struct ScannedStream {
  TrimMark mark;
  SlotIndex slots;
  TimePoint read_time;
  // False if `slots` only show the end of the stream.
  bool is_complete = false;
};

struct ScanOptions {
  // Whether seals are expected to wait for it. Otherwise it yields to other requests.
  bool is_urgent = false;
  // The writer's next slot, as it reported within the last second. If the end is not near it, it
  // costs one round trip.
  std::optional<SlotNumber> end_slot_hint;
  // If set, it receives the few slots that show the end of the stream, before the others are read.
  std::function<void(ScannedStream)> handle_end_found;
  std::shared_ptr<ChunkBudget> budget = std::make_shared<ChunkBudget>();
};

// Reads the retained slots of a stream and writes nothing, so a live writer is not disturbed.
Result<ScannedStream> ScanStream(ObjectStore& store, StreamId stream_id, TimePoint deadline,
                                 const ScanOptions& options = {});

struct SealOptions {
  // Null, or slots that need not be read again.
  const ScannedStream* scanned = nullptr;
  // If set, it is called after the first T2. It returns null, or a replacement for `scanned`.
  std::function<const ScannedStream*()> handle_sealed;
  std::shared_ptr<ChunkBudget> budget = std::make_shared<ChunkBudget>();
};

// T1 to T3, for a caller that has work to do during T4.
Result<SealedStream> SealStreamWithoutLeaseWait(ObjectStore& store, StreamId stream_id,
                                                TimePoint deadline,
                                                const SealOptions& options = {});

// T1 to T4: seals the stream, reads its retained segments once for all its databases, and waits
// for the writer's lease to expire. Any number of nodes may do so concurrently.
Result<std::shared_ptr<const ClosedStream>> SealStream(ObjectStore& store, StreamId stream_id,
                                                       TimePoint deadline);

}  // namespace wakedb
