#pragma once

#include <map>
#include <set>
#include <tuple>

#include "log/chunk_run.h"

namespace wakedb {

// The slots that a reader has fetched from one stream, kept compressed and indexed by database.
// Chunks that `budget` has no room for stay in the store.
// Const methods may run concurrently. Copies share the contents of the slots.
class SlotIndex {
 public:
  explicit SlotIndex(StreamId stream_id,
                     std::shared_ptr<ChunkBudget> budget = std::make_shared<ChunkBudget>())
      : stream_id_(stream_id), budget_(std::move(budget)) {}

  ChunkBudget& GetBudget() const { return *budget_; }

  // The first content of a slot wins. Add an empty slot only if it is known to have been deleted.
  // A copy that exceeds the budget is ignored.
  void AddSlot(SlotNumber slot, SlotContent content);
  // Also drops the later copies of those slots' records. Unless a slot below `slot` is added again,
  // the index then never holds a record without every later one that it has held (F4).
  void DropSlotsBelow(SlotNumber slot);

  // Returns null if `slot` was not added.
  const SlotContent* FindSlot(SlotNumber slot) const;
  // False if `slot` was added, or is confirmed and repeated by an added one (T3).
  bool NeedsSlot(SlotNumber slot) const;
  bool HasSealFrom(SlotNumber slot) const;
  // The writer confirmed every slot below the returned one.
  SlotNumber GetConfirmedWatermark() const { return confirmed_watermark_; }

  // Returns the gapless run of the database's chunks in `epoch` after `after_lsn`. Fails with
  // kCorrupt if an unreadable slot from `start_slot` on may continue the run. `start_slot` must be
  // at least a trim mark that was read after all slots, or trimmed slots appear to be lost.
  Result<ChunkRun> FindChunks(DatabaseId database_id, Epoch epoch, SlotNumber start_slot,
                              Lsn after_lsn) const;

  uint64_t GetStoredSize(DatabaseId database_id, Epoch epoch, Lsn after_lsn) const;

  // Returns the lowest and highest LSN of each database and epoch, or kCorrupt if the directory of
  // an unreadable slot is unknown.
  Result<std::vector<RecordRange>> ListRecordRanges() const;

 private:
  // Database, epoch and last LSN.
  using ChunkKey = std::tuple<DatabaseId, Epoch, Lsn>;
  struct ChunkLocation {
    const SlotContent* segment;
    uint32_t index;
    bool is_in_memory;
  };

  // For a slot in `non_segment_slots_`: the ranges that were lost with it, or null if unknown.
  const std::vector<RecordRange>* FindLostRanges(SlotNumber slot) const;
  std::unexpected<Error> MakeUnreadableError(SlotNumber slot) const;

  StreamId stream_id_;
  std::shared_ptr<ChunkBudget> budget_;
  SlotNumber confirmed_watermark_ = 0;
  std::map<SlotNumber, std::shared_ptr<const SlotContent>> slots_;
  std::set<SlotNumber> non_segment_slots_;
  std::map<ChunkKey, ChunkLocation> chunks_;
};

}  // namespace wakedb
