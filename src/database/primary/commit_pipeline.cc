#include "database/primary/commit_pipeline.h"

#include "log/segment_pipeline.h"

namespace wakedb {
namespace {

// Unconfirmed commits keep whole page images in memory, which the log tail's size does not count.
constexpr Lsn kMaxUnconfirmedCommitCount = 8192;
constexpr Duration kOverloadDuration = 5s;

std::unexpected<Error> MakeFencedError() {
  return MakeError(ErrorCode::kFenced, "this node no longer owns the database");
}

}  // namespace

CommitPipeline::CommitPipeline(PageStore& pages, StreamWriter& stream,
                               const DatabaseOptions& options, size_t max_inline_bytes)
    : pages_(pages),
      stream_(stream),
      options_(options),
      shown_lsn_(pages.GetVisibleSnapshot()->GetCommit().lsn),
      confirmed_lsn_(shown_lsn_.load()),
      free_inline_bytes_(max_inline_bytes),
      appended_lsn_(shown_lsn_),
      released_lsn_(pages.GetBase()->commit.lsn) {}

Result<std::vector<LogRecord>> CommitPipeline::StartClaim(TimePoint latest_time) {
  claim_request_.WaitForValue(latest_time);
  const std::lock_guard lock(mutex_);
  if (is_rejecting_) return MakeFencedError();
  may_store_commits_ = !inline_tail_.empty();
  free_inline_bytes_ = 0;
  return std::move(inline_tail_);
}

void CommitPipeline::RecordClaimRefusal() {
  const std::lock_guard lock(mutex_);
  may_store_commits_ = false;
}

bool CommitPipeline::TryCancelClaim() {
  const std::lock_guard lock(mutex_);
  if (may_store_commits_) return false;
  is_rejecting_ = true;
  return true;
}

bool CommitPipeline::HasDiscardedCommits() {
  const std::lock_guard lock(mutex_);
  return is_rejecting_ && !may_store_commits_;
}

void CommitPipeline::AcceptCommits(std::shared_ptr<LogAppender> appender) {
  const std::lock_guard lock(mutex_);
  appender_ = std::move(appender);
  may_store_commits_ = true;
  if (appended_lsn_ > released_lsn_) RestartFlushTimerLocked();  // For the manifest's tail.
  writer_unblocked_.NotifyAll();
}

Lsn CommitPipeline::RejectCommits() {
  const std::lock_guard lock(mutex_);
  is_rejecting_ = true;
  writer_unblocked_.NotifyAll();
  return appended_lsn_;
}

Status CommitPipeline::CheckAcceptsCommits() {
  const std::lock_guard lock(mutex_);
  return is_rejecting_ ? MakeFencedError() : Status();
}

void CommitPipeline::AbandonCommits() {
  RejectCommits();
  RequestClaim();
  const std::lock_guard lock(mutex_);
  is_abandoned_ = true;
  for (const auto& [lsn, waiter] : confirmation_waiters_) waiter->SetValue({});
}

Status CommitPipeline::AcquireWriteLock(TimePoint deadline, const std::stop_token& stop_token) {
  ResourceCharge charge(Resource::kWaitingQueries);
  if (write_lock_.GetWaiterCount() > 0) RETURN_IF_ERROR(charge.GrowTo(1));
  if (!write_lock_.AcquirePermit(deadline, stop_token)) {
    RETURN_IF_ERROR(CheckNotCancelled(stop_token));
    overload_end_time_ = GetTime() + kOverloadDuration;
    return MakeError(ErrorCode::kOverloaded, "timed out waiting for the database's write lock");
  }
  std::unique_lock lock(mutex_);
  writer_unblocked_.WaitUntil(lock, deadline,
                              [&] { return is_rejecting_ || !unconfirmed_snapshot_; });
  if (!is_rejecting_ && !unconfirmed_snapshot_) return {};
  ReleaseWriteLock();
  if (is_rejecting_) return MakeFencedError();
  return MakeError(ErrorCode::kUnavailable, "timed out waiting for a bulk commit's confirmation");
}

bool CommitPipeline::TryAcquireWriteLock(Lsn head_lsn) {
  const std::lock_guard lock(mutex_);
  return !is_rejecting_ && appended_lsn_ == head_lsn && write_lock_.AcquirePermit(TimePoint::min());
}

bool CommitPipeline::FitsInTail(const PageCommit& commit) const {
  const TailSize tail = pages_.GetTailSize();
  const uint64_t exempt_bytes =
      std::min<uint64_t>(tail.image_bytes + commit.image_bytes, options_.max_tail_image_bytes);
  return tail.total_bytes == 0 ||
         tail.total_bytes + commit.record->payload.size() <= options_.max_tail_bytes + exempt_bytes;
}

Status CommitPipeline::WaitForClaimLocked(std::unique_lock<std::mutex>& lock,
                                          const LogRecord& record, TimePoint deadline) {
  if (appender_ || record.payload.size() < free_inline_bytes_) return {};
  RequestClaim();
  if (writer_unblocked_.WaitUntil(lock, deadline, [&] { return is_rejecting_ || appender_; }))
    return {};
  return MakeError(ErrorCode::kUnavailable, "timed out waiting for the claim of the database");
}

// Once writers time out, waiting only keeps a backlog that outlasts the overload.
Status CommitPipeline::WaitForLogCapacity(const LogAppender* appender, size_t payload_bytes,
                                          TimePoint deadline) {
  if (payload_bytes >= kMinBulkRecordBytes && GetTime() < overload_end_time_.load())
    deadline = GetTime();
  Status status = stream_.WaitForCapacity(deadline, appender, payload_bytes);
  if (status.HasError(ErrorCode::kOverloaded)) overload_end_time_ = GetTime() + kOverloadDuration;
  return status;
}

Status CommitPipeline::AppendPageCommit(PageCommit commit, const CommitClock& clock,
                                        TimePoint deadline) {
  std::unique_lock lock(mutex_);
  // Once it is set, it lives as long as this object.
  const LogAppender* const appender = appender_.get();
  lock.unlock();
  RETURN_IF_ERROR(WaitForLogCapacity(appender, commit.record->payload.size(), deadline));
  RecordRef record = commit.record;
  lock.lock();
  const bool has_capacity = writer_unblocked_.WaitUntil(lock, deadline, [&] {
    is_writer_stalled_ = !FitsInTail(commit);
    return is_rejecting_ ||
           (!is_writer_stalled_ && appended_lsn_ - confirmed_lsn_ < kMaxUnconfirmedCommitCount);
  });
  is_writer_stalled_ = false;
  if (has_capacity) RETURN_IF_ERROR(WaitForClaimLocked(lock, *record, deadline));
  if (is_rejecting_) return MakeFencedError();
  if (!has_capacity) {
    return MakeError(ErrorCode::kOverloaded,
                     "the log tail is full: {} bytes, {} unconfirmed commits",
                     pages_.GetTailBytes(), appended_lsn_ - confirmed_lsn_);
  }
  // After every wait, so that a flush includes each commit dated before its start.
  ASSIGN_OR_RETURN(const WallTime commit_time, clock.GetCommitTime());
  *commit.commit_time = std::max(*commit.commit_time, commit_time);
  ASSIGN_OR_RETURN(commit.batch_start_lsn, AppendRecordLocked(std::move(record)));
  // The record is in the log, so the head must follow. It was encoded against this very head.
  WAKEDB_CHECK(pages_.AppendCommit(std::move(commit)));
  return {};
}

Status CommitPipeline::AppendBulkCommit(RecordRef record, StoredSnapshot snapshot) {
  const std::lock_guard lock(mutex_);
  if (is_rejecting_) return MakeFencedError();
  RETURN_IF_ERROR(AppendRecordLocked(std::move(record)));
  unconfirmed_snapshot_ = std::move(snapshot);
  flush_deadline_ = GetTime();
  return {};
}

Result<Lsn> CommitPipeline::AppendRecordLocked(RecordRef record) {
  WAKEDB_CHECK(record->commit.lsn == appended_lsn_ + 1);
  if (!appender_) {
    free_inline_bytes_ -= record->payload.size();
    inline_tail_.push_back(*record);
    ++appended_lsn_;
    return inline_tail_.front().commit.lsn;
  }
  ASSIGN_OR_RETURN(const Lsn batch_start_lsn, appender_->AppendRecord(std::move(record)));
  if (appended_lsn_++ == released_lsn_) RestartFlushTimerLocked();
  return batch_start_lsn;
}

void CommitPipeline::RestartFlushTimerLocked() {
  flush_deadline_ = GetTime() + Duration(JitterFlushThreshold(options_.flush_interval.count()));
}

void CommitPipeline::ConfirmCommits(Lsn lsn) {
  const std::lock_guard lock(mutex_);
  if (lsn <= confirmed_lsn_) return;  // Calls on different workers can pass each other.
  shown_lsn_ = lsn;
  if (unconfirmed_snapshot_ && unconfirmed_snapshot_->commit.lsn == lsn) {
    pages_.InstallBase(*std::exchange(unconfirmed_snapshot_, std::nullopt));
  } else {
    pages_.PublishCommits(lsn);
  }
  confirmed_lsn_ = lsn;
  writer_unblocked_.NotifyAll();
}

void CommitPipeline::ResumeConfirmedWaiters() {
  std::vector<std::shared_ptr<Future<std::monostate>>> waiters;
  std::unique_lock lock(mutex_);
  const auto end = confirmation_waiters_.upper_bound(confirmed_lsn_);
  for (auto entry = confirmation_waiters_.begin(); entry != end;
       entry = confirmation_waiters_.erase(entry)) {
    waiters.push_back(std::move(entry->second));
  }
  // Waking other threads is slow, and the writer needs the lock.
  lock.unlock();
  for (const auto& waiter : waiters) waiter->SetValue({});
}

Status CommitPipeline::WaitForConfirmation(Lsn lsn, TimePoint deadline) {
  if (confirmed_lsn_ >= lsn) return {};
  std::unique_lock lock(mutex_);
  if (confirmed_lsn_ < lsn && !is_abandoned_) {
    if (!appender_) RequestClaim();
    const auto waiter =
        confirmation_waiters_.try_emplace(lsn, std::make_shared<Future<std::monostate>>())
            .first->second;
    lock.unlock();
    waiter->WaitForValue(deadline);
    if (confirmed_lsn_ >= lsn) return {};
    lock.lock();
  }
  if (confirmed_lsn_ >= lsn) return {};
  if (is_abandoned_) return MakeFencedError();
  return MakeError(ErrorCode::kUnavailable, "timed out waiting for the store to confirm LSN {}",
                   lsn);
}

Lsn CommitPipeline::GetAppendedLsn() {
  const std::lock_guard lock(mutex_);
  return appended_lsn_;
}

void CommitPipeline::ReleaseRecords(Lsn lsn) {
  const std::lock_guard lock(mutex_);
  if (lsn <= released_lsn_) return;
  released_lsn_ = lsn;
  trim_deadline_ = kNoDeadline;
  appender_->ReleaseRecords(lsn);
  RestartFlushTimerLocked();
  writer_unblocked_.NotifyAll();
}

bool CommitPipeline::IsBlockingTrim() {
  const std::lock_guard lock(mutex_);
  if (confirmed_lsn_ <= released_lsn_ || !appender_ || !appender_->IsHoldingBackTrim())
    return false;
  // Without a lease the stream's own bucket is failing, and another stream would not help.
  if (trim_deadline_ == kNoDeadline || !stream_.HasLease()) {
    trim_deadline_ = GetTime() + 2 * options_.flush_interval;
  }
  return GetTime() >= trim_deadline_;
}

bool CommitPipeline::HasUnflushedCommits() {
  const std::lock_guard lock(mutex_);
  return appended_lsn_ > released_lsn_;
}

bool CommitPipeline::NeedsFlush() {
  const std::lock_guard lock(mutex_);
  return appender_ && confirmed_lsn_ > released_lsn_ &&
         (is_writer_stalled_ || pages_.GetTailBytes() >= options_.flush_tail_bytes ||
          GetTime() >= flush_deadline_ || appender_->IsHoldingBackTrim());
}

}  // namespace wakedb
