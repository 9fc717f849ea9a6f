#include "log/stream_follower.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace wakedb {
namespace {

constexpr uint64_t kSweepConcurrency = 512;
constexpr size_t kMaxRecordBytesPerRead = 16 * kMiB;

}  // namespace

Result<FollowedRecords> StreamFollower::ReadRecords(DatabaseId database_id, Epoch epoch,
                                                    SlotNumber start_slot, Lsn applied_lsn,
                                                    TimePoint min_sweep_time, TimePoint deadline,
                                                    const BufferReserver& reserve_buffers) {
  ASSIGN_OR_RETURN(const auto found, FindChunks(database_id, epoch, start_slot, applied_lsn,
                                                min_sweep_time, deadline));
  const auto& [run, sweep_time] = found;
  PoolReservation reservation;
  if (reserve_buffers) {
    uint64_t stored_bytes = 0;
    for (const ChunkRun::Chunk& chunk : run.chunks) stored_bytes += chunk.GetStoredSize();
    const TimePoint start_time = GetTime();
    ASSIGN_OR_RETURN(reservation, reserve_buffers(std::min(stored_bytes, kMaxRecordBytesPerRead)));
    deadline += GetTime() - start_time;
  }
  const StoreContext context{.deadline = deadline, .is_bulk = true};
  auto records = run.ReadRecords(objects_, context, kMaxRecordBytesPerRead);
  if (records.HasError(ErrorCode::kCorrupt)) {
    // The chunk may have been trimmed since the sweep. A later sweep drops it.
    ASSIGN_OR_RETURN(const TrimMark mark, objects_.ReadTrimMark(context));
    const auto is_trimmed = [&](const ChunkRun::Chunk& chunk) {
      return chunk.segment->header.slot < mark.first_retained_slot;
    };
    if (std::ranges::any_of(run.chunks, is_trimmed)) return FollowedRecords{{}, TimePoint::min()};
  }
  RETURN_IF_ERROR(records);
  const bool is_complete = applied_lsn + records->size() == run.GetLastLsn();
  return FollowedRecords{*std::move(records), is_complete ? sweep_time : TimePoint::min(),
                         std::move(reservation)};
}

Result<std::pair<ChunkRun, TimePoint>> StreamFollower::FindChunks(
    DatabaseId database_id, Epoch epoch, SlotNumber start_slot, Lsn applied_lsn,
    TimePoint min_sweep_time, TimePoint deadline) {
  if (!access_.AcquirePermit(deadline)) {
    return MakeError(ErrorCode::kTimeout, "timed out waiting for a sweep of stream {}",
                     objects_.GetId().ToString());
  }
  const absl::Cleanup release_permit = [this] { access_.ReleasePermit(); };
  if (!sweep_time_ || *sweep_time_ < min_sweep_time) {
    RETURN_IF_ERROR(SweepStream({.deadline = deadline, .is_bulk = true}));
  }
  start_slot = std::max(start_slot, mark_->first_retained_slot);
  ASSIGN_OR_RETURN(ChunkRun run, index_.FindChunks(database_id, epoch, start_slot, applied_lsn));
  return std::pair(std::move(run), *sweep_time_);
}

Status StreamFollower::SweepStream(const StoreContext& context) {
  sweep_time_.reset();
  if (!mark_) {
    ASSIGN_OR_RETURN(mark_, objects_.ReadTrimMark(context));
  }
  while (true) {
    // Dropping one sweep late lets replicas use trimmed records instead of loading a snapshot.
    index_.DropSlotsBelow(mark_->first_retained_slot);
    next_slot_ = std::max(next_slot_, mark_->first_retained_slot);

    const TimePoint start_time = GetTime();
    ASSIGN_OR_RETURN(const SlotNumber empty_slot, ReadPastFirstEmptySlot(context));
    bool was_deleted = false;
    if (empty_slot < index_.GetConfirmedWatermark()) {
      RETURN_IF_ERROR(ReadSlots(empty_slot, empty_slot + 1, context));
      was_deleted = index_.FindSlot(empty_slot) == nullptr;
    }
    ASSIGN_OR_RETURN(mark_, objects_.ReadTrimMark(context));
    if (mark_->first_retained_slot > empty_slot) continue;
    if (!was_deleted) {
      sweep_time_ = start_time;
      return {};
    }
    // The slot is lost, and the stream continues after it.
    index_.AddSlot(empty_slot, {});
  }
}

Result<SlotNumber> StreamFollower::ReadPastFirstEmptySlot(const StoreContext& context) {
  // One slot more than F4 needs: by A1 its watermark shows whether the empty slot was lost.
  const uint64_t lookahead = mark_->window + 1;
  SlotNumber end_slot = next_slot_;
  for (uint64_t count = lookahead; next_slot_ == end_slot;
       count = std::min(2 * count, kSweepConcurrency)) {
    end_slot += count;
    RETURN_IF_ERROR(ReadSlots(next_slot_, end_slot, context));
    while (next_slot_ < end_slot && index_.FindSlot(next_slot_) != nullptr) ++next_slot_;
  }
  RETURN_IF_ERROR(ReadSlots(end_slot, next_slot_ + lookahead, context));
  return next_slot_;
}

Status StreamFollower::ReadSlots(SlotNumber first_slot, SlotNumber end_slot,
                                 const StoreContext& context) {
  if (first_slot >= end_slot) return {};
  return RunConcurrently(end_slot - first_slot, kSweepConcurrency, [&](size_t index) -> Status {
    const SlotNumber slot = first_slot + index;
    if (index_.FindSlot(slot) != nullptr) return {};
    ASSIGN_OR_RETURN(
        SlotContent content,
        objects_.ReadSlotPrefix(slot, index_.GetBudget(), /*expects_copies=*/false, context));
    if (content.kind != SlotKind::kEmpty) index_.AddSlot(slot, std::move(content));
    return {};
  });
}

}  // namespace wakedb
