#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "database/common/database_copy.h"
#include "database/common/query_route.h"
#include "database/replication/rowid_pool.h"
#include "runtime/sync.h"

namespace wakedb {

// A read-only copy of a database that another node owns. It holds committed state only, so it
// continues across epochs. Thread-safe; one fiber at a time feeds it.
class Replica final : public DatabaseCopy {
 public:
  Replica(const NodeContext& node, std::string name, const Manifest& manifest,
          std::shared_ptr<WakePacks> packs);

  using DatabaseCopy::IsIdle;

  Lsn GetAppliedLsn() const { return applied_lsn_; }
  void InstallBase(StoredSnapshot base);
  // Skips the records that it already has. If the node lacks memory for the others, it applies none
  // and closes the replica.
  Status ApplyRecords(const std::vector<RecordRef>& records);
  // Reserves memory for the next records, or closes the replica and returns false.
  bool ReserveRecordBytes(size_t size_bytes);
  // Records that the applied state is fresh as of `time`. F7: if the owner's lease proves that, and
  // not the store, the proof ends at `lease_expiry`.
  void MarkFresh(TimePoint time, WallTime lease_expiry = WallTime::max());
  // Whether the owner is pushing commits, which makes a short wait for them worthwhile.
  void SetSubscribed(bool is_subscribed) { is_subscribed_ = is_subscribed; }
  bool IsSubscribed() const { return is_subscribed_; }
  TimePoint GetFreshTime() const { return fresh_as_of_; }
  RowidPool& GetRowidPool() { return *rowid_pool_; }
  // Whether to forward a read that the replica could finish. Without a subscription the primary may
  // be asleep or unreachable, so only one read a minute tries it.
  bool AdmitOptionalForward() {
    if (GetTime() < forward_resume_time_.load()) return false;
    return is_subscribed_ || TryStartInterval(next_optional_forward_time_, 1min);
  }
  // A primary that has lost its store keeps the subscription, but answers no cold read.
  void RecordForwardTimeout() { forward_resume_time_ = GetTime() + 1min; }
  // The primary has answered such a read, so the next one may try it too.
  void RecordForwardSuccess() { next_optional_forward_time_ = TimePoint::min(); }
  // `request_probe` makes the subscription's channel send a probe at once, and never suspends.
  // Null once the subscription has ended.
  void SetProbeRequester(std::function<void()> request_probe);

  // F4: the applied state can be ahead of the owner's. A linearizable read may see only commits
  // that the owner has confirmed, or a later read of another copy could miss them.
  void MarkConfirmed(Lsn lsn) { confirmed_lsn_ = std::max(confirmed_lsn_.load(), lsn); }
  bool IsAheadOfOwner(const ActiveQuery& query, const Snapshot& snapshot) const {
    return query.IsLinearizable() && snapshot.GetCommit().lsn > confirmed_lsn_;
  }

  // F5, F6: whether the applied state satisfies the query, after a wait that is no longer than
  // forwarding it would take.
  bool WaitUntilFreshEnough(const ActiveQuery& query);
  // Returns true once a query has found the replica too old since the last call, or false at
  // `deadline`.
  bool WaitForDemand(TimePoint deadline);
  // While the feed sweeps the log only on demand, a read also demands a sweep once half of its
  // bound has passed.
  void SetSweepsOnDemand(bool is_on_demand) { sweeps_on_demand_ = is_on_demand; }
  // Until `deadline`, a read that finds the replica too old waits for the sweep that it demands.
  void SetSweepWaitDeadline(TimePoint deadline);
  static constexpr Duration kMaxSweepWait = 2s;

  // Only for the fiber that feeds the replica.
  Usage GetUnreportedUsage() const { return GetLocalUsage() - reported_usage_; }
  void MarkUsageReported(const Usage& usage) { reported_usage_ += usage; }

  // Called periodically.
  void ReleaseOldSnapshots();

  void Close();
  bool TryStartSleep() override {
    if (IsClosed()) return false;
    Close();
    return true;
  }
  bool IsClosed() const { return is_closed_; }
  // Also delays the start of its successor.
  void CloseAfterFailure() {
    has_failed_ = true;
    Close();
  }
  bool HasFailed() const { return has_failed_; }
  // Closes the replica to free its log tail, which also delays the start of its successor.
  void CloseForMemory();
  bool IsClosedForMemory() const { return is_closed_for_memory_; }

 private:
  // Returns true to one caller in each `interval`.
  static bool TryStartInterval(std::atomic<TimePoint>& end_time, Duration interval) {
    TimePoint previous_end_time = end_time;
    const TimePoint now = GetTime();
    return now >= previous_end_time &&
           end_time.compare_exchange_strong(previous_end_time, now + interval);
  }

  bool IsFreshEnough(const ActiveQuery& query) const {
    const TimePoint fresh_as_of = fresh_as_of_;
    return query.AcceptsFreshTime(fresh_as_of, proof_expiry_);
  }
  void NotifyProgress();
  // Needs `mutex_`.
  void RecordDemand();

  const std::shared_ptr<RowidPool> rowid_pool_ =
      std::make_shared<RowidPool>(GetNode(), GetName(), GetId());
  std::atomic<Lsn> applied_lsn_;
  std::atomic<Lsn> confirmed_lsn_ = applied_lsn_.load();
  std::atomic<TimePoint> fresh_as_of_ = TimePoint::min();
  // Written before `fresh_as_of_` and read after it, so it never belongs to an earlier proof.
  std::atomic<WallTime> proof_expiry_ = WallTime::min();
  std::atomic<bool> is_subscribed_ = false;
  std::atomic<TimePoint> forward_resume_time_ = TimePoint::min();
  std::atomic<TimePoint> next_optional_forward_time_ = TimePoint::min();
  std::atomic<bool> sweeps_on_demand_ = false;
  std::atomic<bool> is_closed_ = false;
  std::atomic<bool> has_failed_ = false;
  std::atomic<bool> is_closed_for_memory_ = false;
  Usage reported_usage_;

  std::mutex mutex_;
  ConditionVariable progressed_;
  ConditionVariable demanded_;
  bool has_demand_ = false;
  TimePoint sweep_wait_deadline_ = TimePoint::min();
  std::function<void()> request_probe_;
  // The last snapshot before each recent base, with its expiry time. They keep the records that
  // update a page whose fetch from the distant bucket outlasts a flush.
  std::deque<std::pair<TimePoint, SnapshotRef>> retained_snapshots_;
};

}  // namespace wakedb
