#pragma once

#include <optional>
#include <vector>

#include "log/slot_index.h"
#include "log/stream_objects.h"
#include "runtime/sync.h"

namespace wakedb {

struct FollowedRecords {
  // The gapless run after `applied_lsn`. The records are committed, but the owner may not have
  // shown them yet.
  std::vector<RecordRef> records;
  // When the sweep began, or TimePoint::min() if `records` is only the start of the run.
  TimePoint complete_as_of;
  // Keep it as long as `records`.
  PoolReservation reservation;
};

// Waits for the memory to read and decode chunks of `stored_bytes`.
using BufferReserver = std::function<Result<PoolReservation>(uint64_t stored_bytes)>;

// F4: reads a live stream by GET for the replicas that are cut off from its writer. All databases
// of the stream share one follower and its sweeps. Thread-safe. `store` must outlive it.
class StreamFollower {
 public:
  StreamFollower(ObjectStore& store, StreamId stream_id,
                 std::shared_ptr<ChunkBudget> budget = std::make_shared<ChunkBudget>())
      : objects_(store, stream_id), index_(stream_id, std::move(budget)) {}

  // Returns the database's records from a sweep that began at or after `min_sweep_time`, which must
  // not be in the future. It sweeps only if the last sweep is older. A sweep that the trim mark
  // overtakes restarts at the mark, so trimmed records can be absent.
  //
  // The copy is therefore fresh as of `complete_as_of` only if a manifest GET sent after this call
  // returns shows the same epoch and owner, and a snapshot LSN that the copy has reached.
  Result<FollowedRecords> ReadRecords(DatabaseId database_id, Epoch epoch, SlotNumber start_slot,
                                      Lsn applied_lsn, TimePoint min_sweep_time, TimePoint deadline,
                                      const BufferReserver& reserve_buffers = nullptr);

 private:
  // Returns the chunks and the time of their sweep.
  Result<std::pair<ChunkRun, TimePoint>> FindChunks(DatabaseId database_id, Epoch epoch,
                                                    SlotNumber start_slot, Lsn applied_lsn,
                                                    TimePoint min_sweep_time, TimePoint deadline);
  Status SweepStream(const StoreContext& context);
  // Reads through one window past the first empty slot, and returns that slot.
  Result<SlotNumber> ReadPastFirstEmptySlot(const StoreContext& context);
  // Reads the slots in [first_slot, end_slot) that are not in the index.
  Status ReadSlots(SlotNumber first_slot, SlotNumber end_slot, const StoreContext& context);

  const StreamObjects objects_;
  // Guards the members below, across suspensions.
  Semaphore access_{1};
  SlotIndex index_;
  std::optional<TrimMark> mark_;
  // Every retained slot below it is in the index.
  SlotNumber next_slot_ = 0;
  // Unset unless the last sweep completed.
  std::optional<TimePoint> sweep_time_;
};

}  // namespace wakedb
