#include "database/backup/backup_tail.h"

#include <algorithm>

#include "log/segment.h"
#include "storage/generation.h"

namespace wakedb {
namespace {

constexpr size_t kMaxSpanBytes = 1 * kMiB;

}  // namespace

void BackupTail::CaptureCommits(PageStore& pages, MemoryPool& pool) {
  if (!captured_lsn_) captured_lsn_ = pages.GetBase()->commit.lsn;
  for (const Lsn end_lsn = pages.GetVisibleSnapshot()->GetCommit().lsn; *captured_lsn_ < end_lsn;) {
    Span span{.first_lsn = *captured_lsn_ + 1};
    if (auto records = pages.GetRecordsAfter(*captured_lsn_, kMaxSpanBytes)) {
      if (records->empty()) break;
      const Epoch epoch = records->front()->epoch;
      std::erase_if(*records, [&](const RecordRef& record) { return record->epoch != epoch; });
      span.last_lsn = records->back()->commit.lsn;
      span.first_commit_time = records->front()->commit.commit_time;
      size_t size_bytes = sizeof(Span);
      for (const RecordRef& record : *records) size_bytes += GetRecordBytes(*record);
      if (pool.TryGrowTo(span.reservation, size_bytes)) {
        span.state = SpanState::kQueued;
        span.records = *std::move(records);
      }
    } else {
      // A bulk commit, or the commits of another owner.
      const CommitInfo base = pages.GetBase()->commit;
      if (base.lsn < span.first_lsn) break;
      span.last_lsn = base.lsn;
      span.first_commit_time = base.commit_time;
    }
    captured_lsn_ = span.last_lsn;
    AppendSpan(spans_, std::move(span));
  }
  DropFinishedSpans();
}

bool BackupTail::NeedsReservation(SlotNumber slot) const {
  const bool has_expired = !is_abandoned_ && slot >= end_slot_;
  return std::ranges::any_of(spans_, [&](const Span& span) {
    return span.state == SpanState::kQueued &&
           (has_expired || span.records.front()->epoch > decided_epoch_);
  });
}

void BackupTail::ApplyRecord(const BackupRecord& record, StreamId log_id,
                             std::optional<Epoch> live_epoch) {
  if (const StorageId previous_id = std::exchange(storage_id_, record.storage_id);
      previous_id != storage_id_) {
    backup_lsn_.reset();
    sent_run_.reset();
    // B4: what was sent to an earlier backup may have been collected.
    if (previous_id != StorageId() || is_abandoned_) {
      spans_.clear();
      captured_lsn_.reset();
    }
  }
  const auto entry = std::ranges::find(record.logs, log_id, &BackupLogEntry::log_id);
  has_log_entry_ = record.IsActive() && entry != record.logs.end();
  is_abandoned_ = !record.IsActive() || !live_epoch;
  decided_epoch_ = is_abandoned_    ? live_epoch.value_or(UINT64_MAX)
                   : has_log_entry_ ? entry->epoch
                                    : Epoch();
  ApplySnapshot(record);
}

void BackupTail::ApplySnapshot(const BackupRecord& record) {
  if (record.storage_id == storage_id_)
    backup_lsn_ = std::max(backup_lsn_, record.GetSnapshotLsn());
  DropFinishedSpans();
}

void BackupTail::TakeRuns(PendingSegment& segment) {
  // A deleted database gets no further reservation. Its last snapshot has these commits.
  if (is_abandoned_ && segment.slot >= end_slot_ && std::exchange(has_log_entry_, false))
    DropFinishedSpans();
  if (!has_log_entry_ || segment.slot >= end_slot_) return;
  bool is_run_listed = false;
  for (Span& span : spans_) {
    if (span.state != SpanState::kQueued) continue;
    if (segment.free_bytes == 0 || span.records.front()->epoch > decided_epoch_) return;
    segment.free_bytes -= std::min(segment.free_bytes, span.reservation.GetBytes());
    if (!sent_run_ || sent_run_->last_lsn + 1 != span.first_lsn) {
      sent_run_ = GetRecordRange(span.records);
      is_run_listed = false;
    }
    sent_run_->last_lsn = span.last_lsn;
    if (!std::exchange(is_run_listed, true)) segment.stored_runs.emplace_back();
    segment.stored_runs.back() = *sent_run_;
    span.state = SpanState::kSending;
    segment.runs.push_back(std::exchange(span.records, {}));
  }
}

void BackupTail::ConfirmRuns() {
  for (Span& span : std::exchange(spans_, {})) {
    if (span.state == SpanState::kSending) {
      span.state = SpanState::kStored;
      span.reservation = {};
    }
    AppendSpan(spans_, std::move(span));
  }
  DropFinishedSpans();
}

bool BackupTail::HasGap() const {
  return !spans_.empty() && (spans_.front().state == SpanState::kMissing || !HasCapturedAll());
}

bool BackupTail::IsCarriedByLog() const {
  // The reservation for these spans will show whether a gap precedes them.
  const bool is_record_unread = !spans_.empty() && storage_id_ == StorageId();
  return (is_record_unread || HasCapturedAll()) &&
         std::ranges::count(spans_, SpanState::kMissing, &Span::state) == 0;
}

BackupProgress BackupTail::GetProgress(WallTime now) const {
  BackupProgress progress{
      .lsn = backup_lsn_, .storage_id = storage_id_, .is_complete = HasCapturedAll() && !HasGap()};
  if (!spans_.empty() && spans_.front().first_commit_time < now)
    progress.lag = now - spans_.front().first_commit_time;
  return progress;
}

void BackupTail::AppendSpan(std::deque<Span>& spans, Span span) {
  if (!spans.empty() && span.state >= SpanState::kStored && spans.back().state == span.state) {
    spans.back().last_lsn = span.last_lsn;
  } else {
    spans.push_back(std::move(span));
  }
}

void BackupTail::DropFinishedSpans() {
  for (; !spans_.empty(); spans_.pop_front()) {
    const Span& span = spans_.front();
    if (span.state == SpanState::kStored && backup_lsn_ && span.first_lsn <= *backup_lsn_ + 1)
      backup_lsn_ = std::max(*backup_lsn_, span.last_lsn);
    if (span.last_lsn <= backup_lsn_) continue;
    if (!is_abandoned_ || span.state == SpanState::kSending) return;
    if (span.state == SpanState::kQueued &&
        (has_log_entry_ || span.records.front()->epoch > decided_epoch_))
      return;
  }
}

}  // namespace wakedb
