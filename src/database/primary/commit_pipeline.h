#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "database/api/options.h"
#include "database/common/commit_clock.h"
#include "runtime/sync.h"

namespace wakedb {

// Carries one primary's commits from the write lock through the log to visibility. The next
// transaction starts on the previous one's unconfirmed state (A4). Thread-safe.
class CommitPipeline {
 public:
  // Until the claim is sent, commits of up to `max_inline_bytes` in total join it (C8). Others wait
  // for AcceptCommits().
  CommitPipeline(PageStore& pages, StreamWriter& stream, const DatabaseOptions& options,
                 size_t max_inline_bytes = 0);

  // Ends the delay of StartClaim(). So does each wait of this object that needs the claim.
  void RequestClaim() { claim_request_.SetValue({}); }
  // Waits for a request or for `latest_time`, and returns the commits that the claim must store.
  // Fails if commits are rejected by then.
  Result<std::vector<LogRecord>> StartClaim(TimePoint latest_time);
  // Reports that the store has refused the claim.
  void RecordClaimRefusal();
  // Rejects commits, unless the claim is confirmed or may store one. Returns whether it did.
  bool TryCancelClaim();
  // Whether it is certain that no commit of this pipeline has taken effect or ever will.
  bool HasDiscardedCommits();

  // Called once the claim is confirmed (C1). The appender's handler must call ConfirmCommits().
  void AcceptCommits(std::shared_ptr<LogAppender> appender);
  // Makes later appends fail with kFenced. Returns the last appended LSN.
  Lsn RejectCommits();
  // Fails with kFenced after RejectCommits().
  Status CheckAcceptsCommits();
  // Also fails every wait: the unconfirmed commits have an unknown outcome.
  void AbandonCommits();

  Status AcquireWriteLock(TimePoint deadline, const std::stop_token& stop_token);
  // Fails if the lock is held, or if `head_lsn` is not the last appended LSN. Never suspends.
  bool TryAcquireWriteLock(Lsn head_lsn);
  void ReleaseWriteLock() { write_lock_.ReleasePermit(); }

  // Both need the write lock. After an error nothing was appended.
  Status AppendPageCommit(PageCommit commit, const CommitClock& clock, TimePoint deadline);
  Status AppendBulkCommit(RecordRef record, StoredSnapshot snapshot);

  // Shows the commits up to `lsn` to readers (A3). ResumeConfirmedWaiters() must follow.
  void ConfirmCommits(Lsn lsn);
  void ResumeConfirmedWaiters();
  // `lsn` is at most the appended LSN.
  Status WaitForConfirmation(Lsn lsn, TimePoint deadline);
  Lsn GetAppendedLsn();
  Lsn GetConfirmedLsn() const { return confirmed_lsn_; }
  // At least the LSN of every snapshot that a reader has been shown as confirmed.
  Lsn GetShownLsn() const { return shown_lsn_; }

  // Reports that a confirmed manifest covers the records up to `lsn`, or ends their epoch (G1).
  void ReleaseRecords(Lsn lsn);
  // Whether the log tail's size, age or position calls for a flush.
  bool NeedsFlush();
  bool HasUnflushedCommits();
  // Whether one record has held back the stream's trim mark for two flush intervals, which means
  // that flushes keep failing. Called periodically.
  bool IsBlockingTrim();

 private:
  bool FitsInTail(const PageCommit& commit) const;
  Status WaitForLogCapacity(const LogAppender* appender, size_t payload_bytes, TimePoint deadline);
  // Waits until `record` can join the claim or the log, or commits are rejected.
  Status WaitForClaimLocked(std::unique_lock<std::mutex>& lock, const LogRecord& record,
                            TimePoint deadline);
  // Returns the result of LogAppender::AppendRecord().
  Result<Lsn> AppendRecordLocked(RecordRef record);
  void RestartFlushTimerLocked();

  PageStore& pages_;
  StreamWriter& stream_;
  const DatabaseOptions& options_;
  Semaphore write_lock_{1};
  // Raised just before and just after the pages are published.
  std::atomic<Lsn> shown_lsn_;
  std::atomic<Lsn> confirmed_lsn_;
  // Until then a large commit does not wait for the log's capacity.
  std::atomic<TimePoint> overload_end_time_ = TimePoint::min();

  std::mutex mutex_;
  std::shared_ptr<LogAppender> appender_;
  // The claim is confirmed, or has been sent with commits and not been refused.
  bool may_store_commits_ = false;
  Future<std::monostate> claim_request_;
  std::vector<LogRecord> inline_tail_;
  size_t free_inline_bytes_;
  bool is_rejecting_ = false;
  bool is_abandoned_ = false;
  Lsn appended_lsn_;
  Lsn released_lsn_;
  // The latest time at which the oldest unreleased record is flushed.
  TimePoint flush_deadline_ = kNoDeadline;
  // When IsBlockingTrim() becomes true, unless a record is released first.
  TimePoint trim_deadline_ = kNoDeadline;
  // An appended bulk commit. The head stays before it until it is confirmed.
  std::optional<StoredSnapshot> unconfirmed_snapshot_;
  // Wakes the holder of the write lock.
  ConditionVariable writer_unblocked_;
  bool is_writer_stalled_ = false;
  std::map<Lsn, std::shared_ptr<Future<std::monostate>>> confirmation_waiters_;
};

}  // namespace wakedb
