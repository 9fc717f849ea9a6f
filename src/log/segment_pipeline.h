#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/fair_queue.h"
#include "log/segment.h"
#include "log/stream_writer.h"
#include "runtime/sync.h"

namespace wakedb {

// Eight pages. Smaller records wait for no other upload.
inline constexpr size_t kMinBulkRecordBytes = 32 * kKiB;

// The progress of one LogAppender.
struct AppenderState {
  // The appender's records in one slot.
  struct Run {
    SlotNumber slot = 0;
    Lsn last_lsn = 0;
    size_t byte_count = 0;
  };

  StreamWriter::ConfirmationHandler on_confirmed;
  uint64_t max_retained_slots = 0;
  bool hedges_next_record = false;
  std::optional<RecordRange> appended_range;
  Lsn first_queued_lsn = 0;
  Lsn released_lsn = 0;
  // Of its records that are queued or wait for their confirmation.
  size_t unconfirmed_bytes = 0;
  std::deque<Run> unconfirmed_runs;
  std::deque<Run> unreleased_runs;
};

// The records that were assigned to one slot.
struct SlotRecords {
  std::vector<std::vector<RecordRef>> runs;
  size_t byte_count = 0;
  // Set by the fiber that writes that slot.
  Future<EncodedRuns> encoded;
};

struct SegmentBatch {
  SlotHeader header;
  // The records of consecutive slots, ending with `header.slot`. The others are repeated (A6).
  std::vector<std::shared_ptr<SlotRecords>> parts;
  // The slots below it are trimmed, or may hold records of a purged database.
  SlotNumber first_copied_slot = 0;
};

struct Confirmation {
  std::shared_ptr<AppenderState> appender;
  Lsn lsn = 0;
};

// The bookkeeping of a stream writer, without I/O or a clock: assigns records to slots (A1, A6),
// and decides which are confirmed (A3) and which slots can be trimmed (G1). What it uploads for a
// record does not grow with the store's latency (journal/log-congestion.md). Not thread-safe.
//
// A record is *bulk* if it is large, or takes its appender above one segment of unconfirmed bytes.
// Bulk records yield to the others, and only as many are in flight as the store has recently
// confirmed.
class SegmentPipeline {
 public:
  SegmentPipeline(StreamId stream_id, const StreamOptions& options)
      : stream_id_(stream_id), options_(options) {}

  Status QueueRecord(const std::shared_ptr<AppenderState>& appender, RecordRef record);
  // Assigns queued records to the next slot. Requires CanStartSlot() or CanRepeatSlot().
  SegmentBatch StartSlot(TimePoint now);
  // Returns the appenders whose confirmed LSN rose. `small_write_latency` is that of other PUTs, if
  // it is known.
  std::vector<Confirmation> ConfirmSlot(SlotNumber slot, TimePoint now,
                                        std::optional<Duration> small_write_latency = {});
  // A probe shows a slower store sooner than a slot does.
  void SetProbeLatency(Duration latency, TimePoint now);
  void ReleaseRecords(AppenderState& appender, Lsn lsn);
  // Erases the leading slots that are confirmed and released, and returns the first other slot.
  SlotNumber AdvanceTrimSlot();
  // No later summary slot copies a slot that has been started.
  void ExcludeStartedSlotsFromCopies() { first_copied_slot_ = GetNextSlot(); }

  // F1: whether a 404 for GetNextSlot() proves that the stream is open.
  bool CanProbeSlot() const { return GetUsedSlotCount() < options_.window; }
  bool IsWindowOpen() const {
    return GetUsedSlotCount() <
           std::max(options_.window - (options_.reserves_probe_slot ? 1 : 0), 1U);
  }
  bool CanStartSlot() const { return (!queue_.empty() || CanSendBulkRecord()) && IsWindowOpen(); }
  bool CanRepeatSlot() const { return repeatable_bytes_ > 0 && IsWindowOpen(); }
  // Whether less than half of the window is in use.
  bool HasSpareSlots() const { return GetUsedSlotCount() < options_.window / 2; }
  bool HasFullSegment() const {
    return queued_bytes_ + (CanSendBulkRecord() ? queued_bulk_bytes_ : 0) >=
           options_.target_segment_bytes;
  }
  // An appender may hold as much as is left for the others.
  bool HasCapacity(const AppenderState* appender) const {
    return unconfirmed_bytes_ + (appender != nullptr ? appender->unconfirmed_bytes : 0) <
           options_.max_unconfirmed_bytes;
  }
  // Whether a record of `payload_bytes` would be bulk, and wait for several windows. A queued
  // record is uploaded even if its request has timed out, so a long queue would outlast an
  // overload.
  bool IsBulkQueueFull(const AppenderState* appender, size_t payload_bytes) const;
  // Requires an unconfirmed slot.
  TimePoint GetOldestAttemptTime() const {
    return slots_[confirmed_watermark_ - first_slot_].start_time;
  }
  bool IsHoldingBackTrim(const AppenderState& appender) const;
  SlotNumber GetNextSlot() const { return first_slot_ + slots_.size(); }
  SlotNumber GetConfirmedWatermark() const { return confirmed_watermark_; }

 private:
  struct QueuedRecord {
    std::shared_ptr<AppenderState> appender;
    RecordRef record;
  };

  struct SlotState {
    TimePoint start_time;
    bool is_round_trip_sample = false;
    bool is_confirmed = false;
    // Whether it or a slot that repeats its records is confirmed.
    bool are_records_stored = false;
    size_t repeated_slot_count = 0;
    size_t byte_count = 0;
    size_t bulk_byte_count = 0;
    size_t unreleased_run_count = 0;
    // Emptied when the slot's confirmation is reported.
    std::vector<std::shared_ptr<AppenderState>> appenders;
  };

  struct BulkConfirmation {
    TimePoint time;
    Duration latency;
    size_t byte_count;
  };

  SlotState& GetSlot(SlotNumber slot) { return slots_[slot - first_slot_]; }
  SlotNumber GetFirstRepeatableSlot() const { return GetNextSlot() - repeatable_records_.size(); }
  uint64_t GetUsedSlotCount() const { return GetNextSlot() - confirmed_watermark_; }
  // Whether the next record of `appender`, which may be null, is bulk.
  bool IsBulkRecord(const AppenderState* appender, size_t size_bytes) const;
  size_t GetBulkWindowBytes() const;
  bool CanSendBulkRecord() const;
  // Returns the next record of the slot `state`, and charges it to that slot.
  std::optional<QueuedRecord> TakeQueuedRecord(SlotState& state);
  void LimitRepetition(TimePoint now);
  void DropOldestRepeatableSlot();
  Duration GetBulkRateInterval() const;
  void UpdateBulkWindow(TimePoint now);
  bool CanAcknowledgeSlot(SlotNumber slot);
  void CollectConfirmations(SlotNumber slot, std::vector<Confirmation>& confirmations);

  const StreamId stream_id_;
  const StreamOptions options_;
  std::deque<QueuedRecord> queue_;
  size_t queued_bytes_ = 0;
  // By the address of their appender.
  FairQueue<QueuedRecord> bulk_queue_;
  size_t queued_bulk_bytes_ = 0;
  size_t attempted_bulk_bytes_ = 0;
  // The recently confirmed bytes of bulk records, and the sum of those that were not late.
  std::deque<BulkConfirmation> bulk_confirmations_;
  size_t confirmed_bulk_bytes_ = 0;
  // The latency of a slot behind few bulk bytes.
  Duration round_trip_time_{};
  Duration last_slot_latency_{};
  Duration probe_latency_{};
  // How many windows' intervals the last bulk slot took because of its size, and at least 1.
  double link_slowdown_ = 1;
  // Queued or in an unconfirmed slot.
  size_t unconfirmed_bytes_ = 0;
  // The attempted slots from `first_slot_` on.
  std::deque<SlotState> slots_;
  SlotNumber first_slot_ = 0;
  SlotNumber first_copied_slot_ = 0;
  // The first unconfirmed slot.
  SlotNumber confirmed_watermark_ = 0;
  std::vector<RecordRange> last_directory_;
  // What the next slot repeats: the records of the slots directly before it (A6).
  std::deque<std::shared_ptr<SlotRecords>> repeatable_records_;
  size_t repeatable_bytes_ = 0;
  // The first slot above all confirmed ones.
  SlotNumber first_unanswered_slot_ = 0;
  // As of the start of the last slot.
  bool is_congested_ = false;
  // Until then the store counts as congested, and no slot repeats a record.
  TimePoint congestion_end_time_ = TimePoint::min();
};

}  // namespace wakedb
