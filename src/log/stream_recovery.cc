#include "log/stream_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/metrics.h"
#include "log/slot_index.h"
#include "log/stream_objects.h"
#include "runtime/sync.h"

namespace wakedb {
namespace {

// Enough to finish within T4. More only adds TLS handshakes (journal/takeover-cost.md).
constexpr size_t kScanConcurrency = 96;
// The scan reads this far past the window of the last segment, to find segments behind lost slots.
constexpr uint64_t kScanLookahead = 256;
// A longer scan than the writer's retention limit explains suggests that the writer outruns it.
constexpr uint64_t kSlotsPerFarSeal = 4096;
// The fan-out of the search for `e`.
constexpr uint64_t kProbeFanOut = 16;
// How far a segment's watermark usually trails its slot, at most. A longer lag costs a round.
constexpr uint64_t kExpectedWatermarkLag = 16;
// After this time, the writer may have moved far past the end that a reader found.
constexpr Duration kMaxProbeAge = 250ms;
// After this time, the search for segments behind lost slots is repeated even if the end is the
// same.
constexpr Duration kMaxLookaheadAge = 3s;
// The slots around a hint that are read. A busy writer advances by 18 between two probes.
constexpr uint64_t kSlotsBeforeHint = 8;
constexpr uint64_t kHintProbeCount = 32;
// Earlier hedges of a whole window of seals would need new connections.
constexpr Duration kSealHedgeInterval = 60ms;
// The read-only scan hedges only stalled GETs.
constexpr Duration kScanHedgeInterval = 100ms;

class IndexedClosedStream final : public ClosedStream {
 public:
  IndexedClosedStream(const StreamObjects& objects, SlotIndex index, SlotNumber first_retained_slot,
                      SlotNumber end_slot)
      : objects_(objects),
        index_(std::move(index)),
        first_retained_slot_(first_retained_slot),
        end_slot_(end_slot) {}

  Result<std::vector<RecordRef>> CollectCommittedRecords(DatabaseId database_id, Epoch epoch,
                                                         SlotNumber start_slot, Lsn snapshot_lsn,
                                                         TimePoint deadline) const override {
    start_slot = std::max(start_slot, first_retained_slot_);
    ASSIGN_OR_RETURN(const ChunkRun run,
                     index_.FindChunks(database_id, epoch, start_slot, snapshot_lsn));
    return run.ReadRecords(objects_, {deadline});
  }

  uint64_t GetStoredSize(DatabaseId database_id, Epoch epoch, Lsn snapshot_lsn) const override {
    return index_.GetStoredSize(database_id, epoch, snapshot_lsn);
  }

  Result<std::vector<RecordRange>> ListRecordRanges() const override {
    return index_.ListRecordRanges();
  }

  Status TrimSegments(ObjectStore& store, TimePoint deadline) const override {
    const StreamObjects objects(store, objects_.GetId());
    RETURN_IF_ERROR(objects.RaiseTrimMark(end_slot_, {deadline, StorePriority::kBackground}));
    // LIST also finds slots below the old mark: not yet deleted, or re-created by a late PUT.
    ASSIGN_OR_RETURN(std::vector<SlotNumber> slots, objects.ListSlots(deadline));
    // In ascending order, because only its successor has the directory of a damaged slot.
    for (SlotNumber slot = end_slot_; index_.FindSlot(slot) != nullptr; ++slot) {
      if (index_.FindSlot(slot)->MayHoldSegment())
        RETURN_IF_ERROR(objects.EraseSegment(slot, {deadline, StorePriority::kBackground}));
    }
    std::erase_if(slots, [&](SlotNumber slot) { return slot >= end_slot_; });
    return objects.DeleteSlots(slots, deadline);
  }

 private:
  StreamObjects objects_;
  SlotIndex index_;
  SlotNumber first_retained_slot_;
  SlotNumber end_slot_;
};

// Each worker has its own store connections, and those of one worker would serialize a wide round.
template <typename Request>
auto SendFromAnyWorker(const Request& request) {
  Future<decltype(request())> result;
  SpawnFiberOnAnyWorker([&] { result.SetValue(request()); });
  return std::move(*result.WaitForValue());
}

// One run of T1 to T4. Only fibers on the caller's worker change its members, so they need no lock.
class StreamSealer {
 public:
  StreamSealer(ObjectStore& store, StreamId stream_id, StoreContext context,
               std::shared_ptr<ChunkBudget> budget)
      : objects_(store, stream_id),
        context_(std::move(context)),
        index_(stream_id, std::move(budget)) {}

  Result<ScannedStream> ScanWithoutSealing(const ScanOptions& options) {
    RETURN_IF_ERROR(options.end_slot_hint ? ProbeNearHint(*options.end_slot_hint)
                                          : ProbeForEndSlot());
    if (options.handle_end_found) options.handle_end_found({mark_, index_, GetTime()});
    RETURN_IF_ERROR(ScanSlots(/*may_seal=*/false));
    return ScannedStream{mark_, std::move(index_), GetTime(), /*is_complete=*/true};
  }

  Result<SealedStream> CloseStream(SealOptions options) {
    if (options.scanned != nullptr) AdoptScan(*options.scanned);
    if (options.scanned == nullptr || GetTime() - options.scanned->read_time > kMaxProbeAge)
      RETURN_IF_ERROR(ProbeForEndSlot());
    while (true) {
      ASSIGN_OR_RETURN(const std::optional<SlotNumber> end_slot, SealWindow());
      const TimePoint seal_time = GetTime();
      if (end_slot) {
        const auto handle_sealed = std::exchange(options.handle_sealed, {});
        RETURN_IF_ERROR(FinishScan(handle_sealed ? handle_sealed() : nullptr, *end_slot));
      }
      // T4 counts from `seal_time` only if T3 confirms that these seals closed the stream.
      if (end_slot == FindEndSlot()) {
        // T5 needs the whole window, of which the scan may have skipped repeated slots.
        RETURN_IF_ERROR(ProbeSlots(*end_slot, mark_.window, 1));
        RETURN_IF_ERROR(ReadSkippedSlots(*end_slot));
        RETURN_IF_ERROR(RefreshTrimMark());  // T3
        if (mark_.first_retained_slot <= *end_slot) {
          return SealedStream{
              std::make_shared<const IndexedClosedStream>(objects_, std::move(index_),
                                                          mark_.first_retained_slot, *end_slot),
              seal_time + mark_.lease_duration * (100 + kClockRateMarginPercent) / 100};
        }
      }
      RETURN_IF_ERROR(WriteFarSeal(FindEndSlot()));
      RETURN_IF_ERROR(ScanSlots(/*may_seal=*/true));
    }
  }

 private:
  void AdoptScan(const ScannedStream& scanned) {
    mark_ = scanned.mark;
    index_ = scanned.slots;
    scanned_end_slot_.reset();
    if (scanned.is_complete && GetTime() - scanned.read_time <= kMaxLookaheadAge)
      scanned_end_slot_ = FindEndSlot();
  }

  // Reads the slots below the sealed window at `end_slot`, or takes them from `scanned` unless it
  // is null.
  Status FinishScan(const ScannedStream* scanned, SlotNumber end_slot) {
    if (scanned != nullptr) {
      const SlotIndex sealed_index = std::move(index_);
      AdoptScan(*scanned);
      for (SlotNumber slot = end_slot; slot < end_slot + mark_.window; ++slot) {
        if (sealed_index.FindSlot(slot)->kind == SlotKind::kSeal)
          index_.AddSlot(slot, {.kind = SlotKind::kSeal});
      }
      // Segments that landed after that scan.
      const SlotNumber first_slot = std::min(FindEndSlot(), end_slot);
      RETURN_IF_ERROR(ProbeSlots(first_slot, end_slot - first_slot, 1));
    }
    return scanned_end_slot_ == end_slot ? Status() : ScanSlots(/*may_seal=*/false);
  }

  Result<SlotContent> ReadSlot(SlotNumber slot, const StoreContext& context) const {
    const bool is_summary = slot % kSlotGroupSize == kSlotGroupSize - 1;
    ChunkBudget& budget = index_.GetBudget();
    return SendFromAnyWorker(
        [&] { return objects_.ReadSlotPrefix(slot, budget, is_summary, context); });
  }

  // A copy counts as a read of its slot at the time when the summary slot was attempted.
  void AddSlotWithCopies(SlotNumber slot, SlotContent content) {
    for (SlotContent& copy : TakeSegmentCopies(content)) {
      if (const SlotNumber copied_slot = copy.header.slot; copied_slot >= mark_.first_retained_slot)
        index_.AddSlot(copied_slot, std::move(copy));
    }
    index_.AddSlot(slot, std::move(content));
  }

  Status RefreshTrimMark() {
    ASSIGN_OR_RETURN(mark_, objects_.ReadTrimMark(context_));
    index_.DropSlotsBelow(mark_.first_retained_slot);
    return {};
  }

  // The candidate for `e`. A hole below the confirmed watermark was trimmed or lost. A seal there
  // would not stop the writer, so it is never the end.
  SlotNumber FindEndSlot() const {
    SlotNumber slot = std::max(mark_.first_retained_slot, index_.GetConfirmedWatermark());
    while (index_.FindSlot(slot) != nullptr && index_.FindSlot(slot)->MayHoldSegment()) ++slot;
    return slot;
  }

  // Reads `count` slots in one round, `stride` apart.
  Status ProbeSlots(SlotNumber first_slot, size_t count, uint64_t stride) {
    return RunConcurrently(count, kScanConcurrency, [&](size_t index) -> Status {
      const SlotNumber slot = first_slot + index * stride;
      if (index_.FindSlot(slot) != nullptr) return {};
      ASSIGN_OR_RETURN(SlotContent content, ReadSlot(slot, context_));
      if (content.kind != SlotKind::kEmpty) AddSlotWithCopies(slot, std::move(content));
      return {};
    });
  }

  // T1: a k-ary search that follows the watermarks, so that the seals need not wait for the scan.
  Status ProbeForEndSlot() {
    RETURN_IF_ERROR(RefreshTrimMark());
    if (index_.GetConfirmedWatermark() > 0) {
      // An earlier scan has found the end, unless the writer continued.
      const SlotNumber end_slot = FindEndSlot();
      RETURN_IF_ERROR(ProbeSlots(end_slot, 1, 1));
      if (FindEndSlot() == end_slot) return {};
    }
    for (uint64_t stride = kSlotsPerFarSeal / kProbeFanOut; stride > 0; stride /= kProbeFanOut) {
      const size_t count = kProbeFanOut + 1 + kExpectedWatermarkLag / stride;
      RETURN_IF_ERROR(ProbeSlots(FindEndSlot(), count, stride));
    }
    return {};
  }

  // T1 in one round, if the end is near `hint`.
  Status ProbeNearHint(SlotNumber hint) {
    const SlotNumber first_slot = hint - std::min<uint64_t>(hint, kSlotsBeforeHint);
    RETURN_IF_ERROR(RunConcurrently(2, 2, [&](size_t index) {
      return index == 0 ? RefreshTrimMark() : ProbeSlots(first_slot, kHintProbeCount, 1);
    }));
    const SlotNumber end_slot = FindEndSlot();
    is_end_reported_ = end_slot >= first_slot && end_slot - first_slot < kHintProbeCount;
    return is_end_reported_ ? Status() : ProbeForEndSlot();
  }

  // T1. A sliding window of GETs, so that a slow one does not delay the others.
  Status ScanSlots(bool may_seal) {
    const uint64_t lookahead = is_end_reported_ ? 0 : mark_.window + kScanLookahead;
    const SlotNumber known_end_slot = FindEndSlot();
    SlotNumber limit = known_end_slot + lookahead;
    StoreContext context{
        .deadline = context_.deadline, .retries_refused_hedge = true, .is_bulk = context_.is_bulk};
    if (!may_seal) context.min_hedge_interval = kScanHedgeInterval;
    Status status;
    size_t in_flight_count = 0;
    size_t started_count = 0;
    std::mutex mutex;
    ConditionVariable read_finished;
    Semaphore permits(kScanConcurrency);
    // Returns the number of slots that `slot` repeats.
    const auto read_slot = [&](SlotNumber slot) -> Result<uint64_t> {
      permits.AcquirePermit();
      Result<SlotContent> content = ReadSlot(slot, context);
      permits.ReleasePermit();
      RETURN_IF_ERROR(content);
      if (content->kind == SlotKind::kEmpty) return 0;
      const uint64_t repeated_slot_count = content->repeated_slot_count;
      const std::lock_guard lock(mutex);
      if (content->MayHoldSegment()) limit = std::max(limit, slot + 1 + lookahead);
      AddSlotWithCopies(slot, std::move(*content));
      read_finished.NotifyAll();
      return repeated_slot_count;
    };
    const auto read_group = [&](SlotNumber first_slot, uint64_t count) -> Status {
      while (count > 0) {
        const SlotNumber slot = first_slot + --count;
        if (!index_.NeedsSlot(slot)) continue;
        ASSIGN_OR_RETURN(const uint64_t repeated_slot_count, read_slot(slot));
        if (repeated_slot_count == 0) break;
        count -= std::min(count, repeated_slot_count);
      }
      return RunConcurrently(count, count, [&](size_t index) -> Status {
        if (index_.NeedsSlot(first_slot + index)) RETURN_IF_ERROR(read_slot(first_slot + index));
        return {};
      });
    };

    // The read-only scan reads each group from its summary slot down, and skips the slots that it
    // finds copied or repeated (A6).
    const uint64_t group_size = may_seal ? 1 : kSlotGroupSize;
    TaskGroup reads;
    for (SlotNumber slot = mark_.first_retained_slot / group_size * group_size;;
         slot += group_size) {
      if (may_seal && !index_.NeedsSlot(slot)) continue;
      {
        std::unique_lock lock(mutex);
        read_finished.WaitUntil(lock, kNoDeadline, [&] {
          return in_flight_count == 0 || (slot < limit && in_flight_count < kScanConcurrency);
        });
        if (!status || slot >= limit) return status;
        ++in_flight_count;
      }
      reads.SpawnTask([&, slot] {
        const SlotNumber first_slot = std::max(slot, mark_.first_retained_slot);
        Status group_status = read_group(first_slot, slot + group_size - first_slot);
        const std::lock_guard lock(mutex);
        if (!group_status) status = std::move(group_status);
        --in_flight_count;
        read_finished.NotifyAll();
      });
      started_count += group_size;
      if (may_seal && started_count % kSlotsPerFarSeal == 0) RETURN_IF_ERROR(WriteFarSeal(slot));
      if (!may_seal && slot >= known_end_slot + kSlotsPerFarSeal) return {};
    }
  }

  Status SealSlot(SlotNumber slot) {
    if (index_.FindSlot(slot) != nullptr) return {};
    const SharedBytes seal = ShareBytes(EncodeSeal(objects_.GetId(), slot));
    const auto create_seal = [&] { return objects_.CreateSlot(slot, seal, context_); };
    ASSIGN_OR_RETURN(auto other_content, SendFromAnyWorker(create_seal));
    index_.AddSlot(slot, std::move(other_content).value_or(SlotContent{.kind = SlotKind::kSeal}));
    return {};
  }

  // T1 and T2 in one parallel round: a seal above `e` is harmless, like a far seal. Returns `e`, or
  // nothing if the writer filled the whole window first.
  Result<std::optional<SlotNumber>> SealWindow() {
    while (true) {
      const SlotNumber first_slot = FindEndSlot();
      RETURN_IF_ERROR(RunConcurrently(mark_.window, kScanConcurrency,
                                      [&](size_t index) { return SealSlot(first_slot + index); }));
      const SlotNumber end_slot = FindEndSlot();
      if (end_slot == first_slot) return end_slot;
      if (end_slot >= first_slot + mark_.window) return std::nullopt;
    }
  }

  // T1: stops a writer that outruns the scan, which has reached `scanned_slot`.
  Status WriteFarSeal(SlotNumber scanned_slot) {
    while (!index_.HasSealFrom(scanned_slot)) {
      far_seal_distance_ = 2 * std::max<uint64_t>(far_seal_distance_, mark_.window);
      RETURN_IF_ERROR(SealSlot(scanned_slot + far_seal_distance_));
    }
    return {};
  }

  // Reads again the slots that the scan found empty and a later segment shows as confirmed. One
  // that is still empty was deleted: by the trim if the next mark is above it, and otherwise lost.
  Status ReadSkippedSlots(SlotNumber end_slot) {
    while (true) {
      std::vector<SlotNumber> slots;
      for (SlotNumber slot = mark_.first_retained_slot; slot < end_slot; ++slot) {
        if (index_.NeedsSlot(slot)) slots.push_back(slot);
      }
      if (slots.empty()) return {};
      RETURN_IF_ERROR(RunConcurrently(slots.size(), kScanConcurrency, [&](size_t index) -> Status {
        ASSIGN_OR_RETURN(SlotContent content, ReadSlot(slots[index], context_));
        index_.AddSlot(slots[index], std::move(content));
        return {};
      }));
    }
  }

  const StreamObjects objects_;
  const StoreContext context_;
  SlotIndex index_;
  TrimMark mark_;
  uint64_t far_seal_distance_ = 0;
  // The writer's hint shows what a lookahead at that time would have shown.
  bool is_end_reported_ = false;
  // The end that a recent, complete scan found.
  std::optional<SlotNumber> scanned_end_slot_;
};

}  // namespace

Status SealedStream::WaitForLeaseExpiry(TimePoint deadline) const {
  if (lease_expiry_time > deadline)
    return MakeError(ErrorCode::kTimeout,
                     "the lease of the sealed stream expires after the deadline");
  SleepUntil(lease_expiry_time);
  return {};
}

Result<std::shared_ptr<const ClosedStream>> SealStream(ObjectStore& store, StreamId stream_id,
                                                       TimePoint deadline) {
  ASSIGN_OR_RETURN(const SealedStream sealed,
                   SealStreamWithoutLeaseWait(store, stream_id, deadline));
  RETURN_IF_ERROR(sealed.WaitForLeaseExpiry(deadline));
  return sealed.stream;
}

Result<ScannedStream> ScanStream(ObjectStore& store, StreamId stream_id, TimePoint deadline,
                                 const ScanOptions& options) {
  return StreamSealer(
             store, stream_id,
             {.deadline = deadline, .retries_refused_hedge = true, .is_bulk = !options.is_urgent},
             options.budget)
      .ScanWithoutSealing(options);
}

Result<SealedStream> SealStreamWithoutLeaseWait(ObjectStore& store, StreamId stream_id,
                                                TimePoint deadline, const SealOptions& options) {
  static auto& seal_latency = RegisterLatencyHistogram(
      "wakedb_log_seal_seconds", "Time to seal and read a stream, excluding the lease wait.");
  const TimePoint start_time = GetTime();
  ASSIGN_OR_RETURN(auto closed_stream, StreamSealer(store, stream_id,
                                                    {.deadline = deadline,
                                                     .min_hedge_interval = kSealHedgeInterval,
                                                     .retries_refused_hedge = true},
                                                    options.budget)
                                           .CloseStream(options));
  const double elapsed_seconds = ToSeconds(GetTime() - start_time);
  seal_latency.Observe(elapsed_seconds);
  spdlog::info("stream_sealed stream={} seconds={:.3f} remaining_lease_seconds={:.3f}",
               stream_id.ToString(), elapsed_seconds,
               ToSeconds(closed_stream.lease_expiry_time - GetTime()));
  return closed_stream;
}

}  // namespace wakedb
