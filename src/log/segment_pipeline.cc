#include "log/segment_pipeline.h"

#include <algorithm>
#include <ranges>
#include <unordered_map>
#include <utility>

namespace wakedb {
namespace {

// A record is repeated for 4.5 batch intervals: about the median latency of a PUT and a half.
constexpr int kRepetitionHalfIntervals = 9;
// A slow PUT is overtaken by later ones. If none overtakes it for this long, they wait in a queue.
constexpr Duration kCongestionDelay = 200ms;
// Long enough for that queue to drain.
constexpr Duration kCongestionDuration = 2s;
// The bulk bytes in flight take the store two round trips, so that they can double in each, and
// this long, which is half of the default lease.
constexpr Duration kBulkRateInterval = 500ms;
// Many nodes can share the link, so during congestion the window falls to one segment.
constexpr size_t kMinBulkWindowBytes = 4 * kMiB;
constexpr size_t kMinCongestedBulkWindowBytes = 512 * kKiB;
constexpr size_t kMaxQueuedWindowCount = 8;
// A longer round trip needs two slots whose latencies differ by less than this fraction. A queue of
// other nodes' uploads fluctuates more, and taking it for the round trip would lengthen it.
constexpr int kSteadyLatencyDivisor = 16;

size_t GetRecordSize(const LogRecord& record) { return sizeof(record) + record.payload.size(); }

}  // namespace

Status SegmentPipeline::QueueRecord(const std::shared_ptr<AppenderState>& appender,
                                    RecordRef record) {
  if (record->payload.size() > kMaxRecordPayloadBytes) {
    return MakeError(ErrorCode::kLimitExceeded, "log record of {} bytes exceeds the limit of {}",
                     record->payload.size(), kMaxRecordPayloadBytes);
  }
  const Lsn lsn = record->commit.lsn;
  std::optional<RecordRange>& range = appender->appended_range;
  if (!range) {
    range = {record->database_id, record->epoch, lsn, lsn};
    appender->first_queued_lsn = lsn;
  } else if (range->database_id != record->database_id || range->epoch != record->epoch ||
             range->last_lsn + 1 != lsn) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "log record (database {}, epoch {}, LSN {}) does not follow ({}, {}, {})",
                     record->database_id.ToString(), record->epoch, lsn,
                     range->database_id.ToString(), range->epoch, range->last_lsn);
  }
  range->last_lsn = lsn;
  const size_t size = GetRecordSize(*record);
  const bool is_bulk = IsBulkRecord(appender.get(), size);
  unconfirmed_bytes_ += size;
  appender->unconfirmed_bytes += size;
  if (is_bulk) {
    queued_bulk_bytes_ += size;
    bulk_queue_.PushValue(reinterpret_cast<uintptr_t>(appender.get()),
                          {appender, std::move(record)});
  } else {
    queued_bytes_ += size;
    queue_.push_back({appender, std::move(record)});
  }
  return {};
}

bool SegmentPipeline::IsBulkRecord(const AppenderState* appender, size_t size_bytes) const {
  if (size_bytes >= kMinBulkRecordBytes) return true;
  // An appender's records keep their order, because `queue_` is served first.
  return appender != nullptr &&
         (appender->unconfirmed_bytes + size_bytes > options_.target_segment_bytes ||
          bulk_queue_.GetTenantLength(reinterpret_cast<uintptr_t>(appender)) > 0);
}

bool SegmentPipeline::IsBulkQueueFull(const AppenderState* appender, size_t payload_bytes) const {
  return IsBulkRecord(appender, sizeof(LogRecord) + payload_bytes) &&
         queued_bulk_bytes_ * link_slowdown_ >=
             kMaxQueuedWindowCount * std::max(kMinCongestedBulkWindowBytes, confirmed_bulk_bytes_);
}

size_t SegmentPipeline::GetBulkWindowBytes() const {
  return std::max(is_congested_ ? kMinCongestedBulkWindowBytes : kMinBulkWindowBytes,
                  confirmed_bulk_bytes_);
}

bool SegmentPipeline::CanSendBulkRecord() const {
  return bulk_queue_.GetLength() > 0 && attempted_bulk_bytes_ < GetBulkWindowBytes();
}

std::optional<SegmentPipeline::QueuedRecord> SegmentPipeline::TakeQueuedRecord(SlotState& state) {
  if (state.byte_count >= options_.target_segment_bytes) return {};
  if (!queue_.empty()) {
    QueuedRecord queued = std::move(queue_.front());
    queue_.pop_front();
    queued_bytes_ -= GetRecordSize(*queued.record);
    state.byte_count += GetRecordSize(*queued.record);
    return queued;
  }
  if (!CanSendBulkRecord()) return {};
  // Other records do not wait for the upload of bulk records that can fill their own segment.
  if (state.byte_count > state.bulk_byte_count &&
      queued_bulk_bytes_ >= options_.target_segment_bytes)
    return {};
  QueuedRecord queued = bulk_queue_.PopValue();
  const size_t size = GetRecordSize(*queued.record);
  queued_bulk_bytes_ -= size;
  attempted_bulk_bytes_ += size;
  state.byte_count += size;
  state.bulk_byte_count += size;
  return queued;
}

SegmentBatch SegmentPipeline::StartSlot(TimePoint now) {
  WAKEDB_CHECK(CanStartSlot() || CanRepeatSlot());
  LimitRepetition(now);
  SegmentBatch batch{.header = {.stream_id = stream_id_,
                                .slot = GetNextSlot(),
                                .confirmed_watermark = confirmed_watermark_,
                                .previous_directory = std::exchange(last_directory_, {})},
                     .first_copied_slot = std::max(first_slot_, first_copied_slot_)};
  SlotState& state = slots_.emplace_back(
      SlotState{.start_time = now, .repeated_slot_count = repeatable_records_.size()});
  SlotRecords& records = *repeatable_records_.emplace_back(std::make_shared<SlotRecords>());
  std::unordered_map<const AppenderState*, size_t> run_indexes;
  while (std::optional<QueuedRecord> queued = TakeQueuedRecord(state)) {
    auto& [appender, record] = *queued;
    const auto [entry, is_new] = run_indexes.try_emplace(appender.get(), records.runs.size());
    if (is_new) {
      records.runs.emplace_back();
      state.appenders.push_back(std::move(appender));
    }
    records.runs[entry->second].push_back(std::move(record));
  }
  state.is_round_trip_sample =
      attempted_bulk_bytes_ <= kMinCongestedBulkWindowBytes + state.bulk_byte_count;
  records.byte_count = state.byte_count;
  repeatable_bytes_ += records.byte_count;

  for (size_t index = 0; index < records.runs.size(); ++index) {
    AppenderState& appender = *state.appenders[index];
    AppenderState::Run run{batch.header.slot, records.runs[index].back()->commit.lsn};
    for (const RecordRef& record : records.runs[index]) run.byte_count += GetRecordSize(*record);
    appender.first_queued_lsn = run.last_lsn + 1;
    appender.unconfirmed_runs.push_back(run);
    if (run.last_lsn > appender.released_lsn) {
      appender.unreleased_runs.push_back(run);
      ++state.unreleased_run_count;
    }
  }
  batch.parts.assign(repeatable_records_.begin(), repeatable_records_.end());
  for (const auto& part : batch.parts) {
    std::ranges::transform(part->runs, std::back_inserter(last_directory_), GetRecordRange);
  }
  LimitRepetition(now);
  // Last, so that the window that CanStartSlot() saw also applied to this slot.
  is_congested_ = now < congestion_end_time_;
  return batch;
}

void SegmentPipeline::LimitRepetition(TimePoint now) {
  if (first_unanswered_slot_ < GetNextSlot() &&
      now - GetSlot(first_unanswered_slot_).start_time > kCongestionDelay)
    congestion_end_time_ = now + kCongestionDuration;
  const TimePoint min_start_time = now - options_.batch_interval * kRepetitionHalfIntervals / 2;
  while (!repeatable_records_.empty() &&
         (now < congestion_end_time_ || repeatable_bytes_ > options_.max_repeated_bytes ||
          GetSlot(GetFirstRepeatableSlot()).start_time < min_start_time))
    DropOldestRepeatableSlot();
}

Duration SegmentPipeline::GetBulkRateInterval() const {
  return kBulkRateInterval + 2 * std::max(round_trip_time_, probe_latency_);
}

void SegmentPipeline::UpdateBulkWindow(TimePoint now) {
  const Duration interval = GetBulkRateInterval();
  while (!bulk_confirmations_.empty() && bulk_confirmations_.front().time < now - interval)
    bulk_confirmations_.pop_front();
  confirmed_bulk_bytes_ = 0;
  // Late slots shrink the window until a slot or a probe measures the longer round trip.
  for (const BulkConfirmation& confirmation : bulk_confirmations_)
    confirmed_bulk_bytes_ += confirmation.latency <= interval ? confirmation.byte_count : 0;
}

void SegmentPipeline::SetProbeLatency(Duration latency, TimePoint now) {
  const bool is_slower = latency > std::exchange(probe_latency_, latency);
  if (is_slower) UpdateBulkWindow(now);
}

void SegmentPipeline::DropOldestRepeatableSlot() {
  repeatable_bytes_ -= repeatable_records_.front()->byte_count;
  repeatable_records_.pop_front();
}

std::vector<Confirmation> SegmentPipeline::ConfirmSlot(
    SlotNumber slot, TimePoint now, std::optional<Duration> small_write_latency) {
  GetSlot(slot).is_confirmed = true;
  const Duration latency = now - GetSlot(slot).start_time;
  const bool is_steady = std::chrono::abs(latency - std::exchange(last_slot_latency_, latency)) <
                         latency / kSteadyLatencyDivisor;
  if ((GetSlot(slot).is_round_trip_sample && is_steady) || latency < round_trip_time_)
    round_trip_time_ = latency;
  // Slots that share a saturated link are steady too, but it hardly delays a small PUT.
  if (small_write_latency) round_trip_time_ = std::min(round_trip_time_, *small_write_latency);
  // While the bulk window is full, no slot starts that could notice the congestion.
  if (slot >= first_unanswered_slot_ && GetSlot(slot).bulk_byte_count > 0 &&
      latency > GetBulkRateInterval()) {
    congestion_end_time_ = now + kCongestionDuration;
    is_congested_ = true;
  }
  first_unanswered_slot_ = std::max(first_unanswered_slot_, slot + 1);
  if (const size_t bulk_byte_count = GetSlot(slot).bulk_byte_count; bulk_byte_count > 0) {
    attempted_bulk_bytes_ -= bulk_byte_count;
    bulk_confirmations_.push_back({now, latency, bulk_byte_count});
    link_slowdown_ = std::max(1.0, ToSeconds(latency - small_write_latency.value_or(latency)) /
                                       ToSeconds(GetBulkRateInterval()));
  }
  UpdateBulkWindow(now);
  unconfirmed_bytes_ -= GetSlot(slot).byte_count;
  while (GetFirstRepeatableSlot() <= slot) DropOldestRepeatableSlot();
  std::vector<Confirmation> confirmations;
  const auto stored_slots = std::views::iota(
      std::max(slot - GetSlot(slot).repeated_slot_count, confirmed_watermark_), slot + 1);
  for (const SlotNumber stored_slot : stored_slots) GetSlot(stored_slot).are_records_stored = true;
  for (const SlotNumber stored_slot : stored_slots) {
    if (CanAcknowledgeSlot(stored_slot)) CollectConfirmations(stored_slot, confirmations);
  }
  while (confirmed_watermark_ < GetNextSlot() && GetSlot(confirmed_watermark_).is_confirmed) {
    CollectConfirmations(confirmed_watermark_++, confirmations);
  }
  return confirmations;
}

bool SegmentPipeline::CanAcknowledgeSlot(SlotNumber slot) {
  return slot < confirmed_watermark_ ||
         (!options_.acknowledge_in_stream_order && GetSlot(slot).are_records_stored);
}

void SegmentPipeline::CollectConfirmations(SlotNumber slot,
                                           std::vector<Confirmation>& confirmations) {
  for (std::shared_ptr<AppenderState>& appender : std::exchange(GetSlot(slot).appenders, {})) {
    std::deque<AppenderState::Run>& runs = appender->unconfirmed_runs;
    std::optional<Lsn> confirmed_lsn;
    for (; !runs.empty() && CanAcknowledgeSlot(runs.front().slot); runs.pop_front()) {
      confirmed_lsn = runs.front().last_lsn;
      appender->unconfirmed_bytes -= runs.front().byte_count;
    }
    if (confirmed_lsn) confirmations.push_back({std::move(appender), *confirmed_lsn});
  }
}

void SegmentPipeline::ReleaseRecords(AppenderState& appender, Lsn lsn) {
  appender.released_lsn = std::max(appender.released_lsn, lsn);
  std::deque<AppenderState::Run>& runs = appender.unreleased_runs;
  for (; !runs.empty() && runs.front().last_lsn <= lsn; runs.pop_front()) {
    --GetSlot(runs.front().slot).unreleased_run_count;
  }
}

SlotNumber SegmentPipeline::AdvanceTrimSlot() {
  while (first_slot_ < confirmed_watermark_ && slots_.front().unreleased_run_count == 0) {
    slots_.pop_front();
    ++first_slot_;
  }
  return first_slot_;
}

bool SegmentPipeline::IsHoldingBackTrim(const AppenderState& appender) const {
  return !appender.unreleased_runs.empty() &&
         GetNextSlot() - appender.unreleased_runs.front().slot > appender.max_retained_slots;
}

}  // namespace wakedb
