#include "log/segment_pipeline.h"

#include <algorithm>
#include <ranges>
#include <unordered_map>
#include <utility>

namespace wakedb {
namespace {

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
  queued_bytes_ += GetRecordSize(*record);
  unconfirmed_bytes_ += GetRecordSize(*record);
  queue_.push_back({appender, std::move(record)});
  return {};
}

SegmentBatch SegmentPipeline::StartSlot() {
  WAKEDB_CHECK(CanStartSlot() || CanRepeatSlot());
  SegmentBatch batch{.header = {.stream_id = stream_id_,
                                .slot = GetNextSlot(),
                                .confirmed_watermark = confirmed_watermark_,
                                .previous_directory = std::exchange(last_directory_, {})},
                     .first_copied_slot = std::max(first_slot_, first_copied_slot_)};
  SlotState& state =
      slots_.emplace_back(SlotState{.repeated_slot_count = repeatable_records_.size()});
  SlotRecords& records = *repeatable_records_.emplace_back(std::make_shared<SlotRecords>());
  std::unordered_map<const AppenderState*, size_t> run_indexes;
  for (; !queue_.empty() && records.byte_count < options_.target_segment_bytes;
       queue_.pop_front()) {
    auto& [appender, record] = queue_.front();
    const auto [entry, is_new] = run_indexes.try_emplace(appender.get(), records.runs.size());
    if (is_new) {
      records.runs.emplace_back();
      state.appenders.push_back(std::move(appender));
    }
    records.byte_count += GetRecordSize(*record);
    records.runs[entry->second].push_back(std::move(record));
  }
  queued_bytes_ -= records.byte_count;
  repeatable_bytes_ += records.byte_count;
  state.byte_count = records.byte_count;

  for (size_t index = 0; index < records.runs.size(); ++index) {
    AppenderState& appender = *state.appenders[index];
    const AppenderState::Run run{batch.header.slot, records.runs[index].back()->commit.lsn};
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
  while (repeatable_bytes_ > options_.max_repeated_bytes) DropOldestRepeatableSlot();
  return batch;
}

void SegmentPipeline::DropOldestRepeatableSlot() {
  repeatable_bytes_ -= repeatable_records_.front()->byte_count;
  repeatable_records_.pop_front();
}

std::vector<Confirmation> SegmentPipeline::ConfirmSlot(SlotNumber slot) {
  GetSlot(slot).is_confirmed = true;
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
