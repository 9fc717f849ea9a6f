#include "log/slot_index.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "store/object_store.h"

namespace wakedb {

void SlotIndex::AddSlot(SlotNumber slot, SlotContent content) {
  struct ReservedContent : SlotContent {
    ChunkBudget::Reservation reservation;
  };

  if (slots_.contains(slot)) return;
  content.segment_copies.clear();
  const auto stored = std::make_shared<ReservedContent>(ReservedContent{std::move(content)});
  if (stored->kind != SlotKind::kSegment) {
    slots_[slot] = stored;
    non_segment_slots_.insert(slot);
    return;
  }
  SlotHeader& header = stored->header;
  const auto make_key = [&](size_t index) {
    const RecordRange& range = header.directory[index];
    return ChunkKey{range.database_id, range.epoch, range.last_lsn};
  };
  // Empty unless the whole chunk was read.
  const auto get_frame = [&](const ChunkInfo& chunk) {
    const std::string_view frame = SliceBytes(stored->chunk_bytes, {chunk.offset, chunk.size});
    return frame.size() == chunk.size ? frame : std::string_view();
  };
  // Keeps the bytes of a repeated chunk (A6) only once.
  size_t new_size = 0;
  for (size_t index = 0; index < header.chunks.size(); ++index) {
    if (!chunks_.contains(make_key(index))) new_size += get_frame(header.chunks[index]).size();
  }
  stored->reservation = budget_->TryReserveBytes(new_size);
  if (!stored->reservation && stored->body_offset == 0) return;

  slots_[slot] = stored;
  confirmed_watermark_ = std::max(confirmed_watermark_, header.confirmed_watermark);
  std::string new_bytes;
  if (stored->reservation) new_bytes.reserve(new_size);
  for (uint32_t index = 0; index < header.chunks.size(); ++index) {
    const std::string_view frame = get_frame(header.chunks[index]);
    const ChunkLocation location{stored.get(), index, stored->reservation && !frame.empty()};
    if (!chunks_.try_emplace(make_key(index), location).second || !location.is_in_memory) continue;
    header.chunks[index].offset = new_bytes.size();
    new_bytes += frame;
  }
  stored->chunk_bytes.swap(new_bytes);
}

void SlotIndex::DropSlotsBelow(SlotNumber slot) {
  while (!slots_.empty() && slots_.begin()->first < slot) {
    for (const RecordRange& range : slots_.begin()->second->header.directory) {
      chunks_.erase({range.database_id, range.epoch, range.last_lsn});
    }
    non_segment_slots_.erase(slots_.begin()->first);
    slots_.erase(slots_.begin());
  }
}

const SlotContent* SlotIndex::FindSlot(SlotNumber slot) const {
  const auto entry = slots_.find(slot);
  return entry == slots_.end() ? nullptr : entry->second.get();
}

bool SlotIndex::NeedsSlot(SlotNumber slot) const {
  const auto next = slots_.lower_bound(slot);
  if (next == slots_.end()) return true;
  if (next->first == slot) return false;
  // Only `slot` has the directory of an unreadable predecessor.
  return slot >= confirmed_watermark_ || next->first - slot > next->second->repeated_slot_count ||
         non_segment_slots_.contains(slot - 1);
}

bool SlotIndex::HasSealFrom(SlotNumber slot) const {
  return std::any_of(non_segment_slots_.lower_bound(slot), non_segment_slots_.end(),
                     [&](SlotNumber other) { return FindSlot(other)->kind == SlotKind::kSeal; });
}

const std::vector<RecordRange>* SlotIndex::FindLostRanges(SlotNumber slot) const {
  static const std::vector<RecordRange> kNoRanges;
  if (FindSlot(slot)->kind == SlotKind::kSeal && slot >= confirmed_watermark_) return &kNoRanges;
  const SlotContent* successor = FindSlot(slot + 1);
  if (successor == nullptr || successor->kind != SlotKind::kSegment) return nullptr;
  return &successor->header.previous_directory;
}

std::unexpected<Error> SlotIndex::MakeUnreadableError(SlotNumber slot) const {
  const SlotContent& content = *FindSlot(slot);
  if (content.kind == SlotKind::kDamaged) {
    return MakeError(ErrorCode::kCorrupt, "{}", content.damage_description);
  }
  return MakeError(ErrorCode::kCorrupt, "object {} held a confirmed log segment that is lost",
                   MakeSlotKey(stream_id_, slot));
}

Result<ChunkRun> SlotIndex::FindChunks(DatabaseId database_id, Epoch epoch, SlotNumber start_slot,
                                       Lsn after_lsn) const {
  const auto first_chunk = chunks_.lower_bound({database_id, epoch, 0});
  const auto end_chunk = chunks_.upper_bound({database_id, epoch, std::numeric_limits<Lsn>::max()});
  auto chunk = chunks_.upper_bound({database_id, epoch, after_lsn});

  // The lowest and highest LSN in a slot never fall from slot to slot (A6), so the record
  // `next_lsn` can only be in [start_slot, end_slot).
  Lsn next_lsn = after_lsn + 1;
  SlotNumber end_slot = std::numeric_limits<SlotNumber>::max();
  ChunkRun run{after_lsn};
  for (; chunk != end_chunk; ++chunk) {
    const auto& [segment, index, is_in_memory] = chunk->second;
    const RecordRange& range = segment->header.directory[index];
    if (range.first_lsn > next_lsn) {
      end_slot = segment->header.slot;
      break;
    }
    run.chunks.push_back({slots_.at(segment->header.slot), index, is_in_memory});
    next_lsn = range.last_lsn + 1;
  }
  if (chunk != first_chunk) {
    start_slot = std::max(start_slot, std::prev(chunk)->second.segment->header.slot);
  }

  const auto holds_next_record = [&](const RecordRange& range) {
    return range.database_id == database_id && range.epoch == epoch &&
           range.first_lsn <= next_lsn && next_lsn <= range.last_lsn;
  };
  for (auto slot = non_segment_slots_.lower_bound(start_slot);
       slot != non_segment_slots_.end() && *slot < end_slot; ++slot) {
    const std::vector<RecordRange>* lost_ranges = FindLostRanges(*slot);
    if (lost_ranges == nullptr || std::ranges::any_of(*lost_ranges, holds_next_record)) {
      return MakeUnreadableError(*slot);
    }
  }
  return run;
}

uint64_t SlotIndex::GetStoredSize(DatabaseId database_id, Epoch epoch, Lsn after_lsn) const {
  const auto end_chunk = chunks_.upper_bound({database_id, epoch, std::numeric_limits<Lsn>::max()});
  uint64_t size = 0;
  for (auto chunk = chunks_.upper_bound({database_id, epoch, after_lsn}); chunk != end_chunk;
       ++chunk)
    size += chunk->second.segment->header.chunks[chunk->second.index].size;
  return size;
}

Result<std::vector<RecordRange>> SlotIndex::ListRecordRanges() const {
  std::map<std::pair<DatabaseId, Epoch>, size_t> indexes;
  std::vector<RecordRange> merged_ranges;
  for (const auto& [slot, content] : slots_) {
    const std::vector<RecordRange>* ranges =
        content->kind == SlotKind::kSegment ? &content->header.directory : FindLostRanges(slot);
    if (ranges == nullptr) return MakeUnreadableError(slot);
    for (const RecordRange& range : *ranges) {
      const auto [entry, is_new] =
          indexes.try_emplace({range.database_id, range.epoch}, merged_ranges.size());
      if (is_new) merged_ranges.push_back(range);
      merged_ranges[entry->second].last_lsn = range.last_lsn;
    }
  }
  return merged_ranges;
}

}  // namespace wakedb
