#include "database/replication/replica.h"

#include <algorithm>

#include "base/metrics.h"
#include "database/takeover/takeover.h"

namespace wakedb {
namespace {

// A replica that lacks more than this is stalled, not merely one round trip behind.
constexpr Duration kMaxAwaitedShortfall = 400ms;
// A read with a looser bound, or none, demands sweeps as one with this bound does.
constexpr Duration kMaxSweptBound = 4s;
// Several serial fetches from the most distant bucket.
constexpr Duration kSnapshotRetention = 3s;

// The log holds the whole image of an appended page. Unless it is cached before the next flush, the
// first read of a new row fetches it from the distant bucket.
void CacheAppendedPages(const Snapshot& snapshot, PageNumber previous_page_count) {
  ReadContext expired_context{TimePoint(), StorePriority::kPrefetch};
  for (PageNumber page = snapshot.GetCommit().page_count; page > previous_page_count; --page) {
    // The read that needs the page reports an error.
    std::ignore = snapshot.ReadPage(page, expired_context);
  }
}

// A pin applies to the primary region. Elsewhere one read would copy the whole database across
// regions, and displace the local ones.
Manifest RemoveRemotePin(const NodeContext& node, Manifest manifest) {
  if (manifest.cache_policy == DatabaseCachePolicy::kAlways &&
      manifest.primary_region != node.GetLocalNode().region) {
    manifest.cache_policy = DatabaseCachePolicy::kAuto;
  }
  return manifest;
}

}  // namespace

Replica::Replica(const NodeContext& node, std::string name, const Manifest& manifest,
                 std::shared_ptr<WakePacks> packs)
    : DatabaseCopy(node, std::move(name), manifest,
                   OpenManifestPages(node, RemoveRemotePin(node, manifest), std::move(packs))),
      applied_lsn_(manifest.snapshot.commit.lsn) {}

void Replica::InstallBase(StoredSnapshot base) {
  if (base == *GetPages().GetBase()) return;
  const Lsn lsn = base.commit.lsn;
  MarkConfirmed(lsn);  // C2
  {
    const std::lock_guard lock(mutex_);
    retained_snapshots_.emplace_back(GetTime() + kSnapshotRetention,
                                     GetPages().GetVisibleSnapshot());
  }
  GetPages().InstallBase(std::move(base));
  applied_lsn_ = std::max(applied_lsn_.load(), lsn);
  NotifyProgress();
}

bool Replica::ReserveRecordBytes(size_t size_bytes) {
  if (GetPages().TryReserveTail(size_bytes, TailAdmission::kReplica)) return true;
  CloseForMemory();
  return false;
}

Status Replica::ApplyRecords(const std::vector<RecordRef>& records) {
  const size_t added_bytes = SumMissingRecordBytes(records, applied_lsn_);
  if (added_bytes > 0 && !ReserveRecordBytes(added_bytes)) return {};
  const PageNumber page_count = GetPages().GetVisibleSnapshot()->GetCommit().page_count;
  RETURN_IF_ERROR(ApplyMissingRecords(GetPages(), records));
  const SnapshotRef snapshot = GetPages().GetVisibleSnapshot();
  applied_lsn_ = snapshot->GetCommit().lsn;
  NotifyProgress();
  const bool has_bulk_commit =
      std::ranges::count(records, RecordKind::kSnapshot, &LogRecord::kind) > 0;
  if (!has_bulk_commit) CacheAppendedPages(*snapshot, page_count);
  return {};
}

void Replica::MarkFresh(TimePoint time, WallTime lease_expiry) {
  // A closed replica has discarded updates, and a read may still be waiting on it.
  if (is_closed_) return;
  if (time >= fresh_as_of_.load()) {
    proof_expiry_ = lease_expiry;
    fresh_as_of_ = time;
  }
  NotifyProgress();
}

void Replica::SetProbeRequester(std::function<void()> request_probe) {
  const std::lock_guard lock(mutex_);
  request_probe_ = std::move(request_probe);
  progressed_.NotifyAll();
}

bool Replica::WaitUntilFreshEnough(const ActiveQuery& query) {
  const Freshness& freshness = query.envelope.freshness;
  if (is_closed_) return false;
  // Only the owner can tell a foreign token from one of a successor with the same name.
  const auto has_token = [&] {
    return !freshness.min_token || (freshness.min_token->database_id == GetId() &&
                                    freshness.min_token->lsn <= applied_lsn_);
  };
  const auto is_satisfied = [&] { return has_token() && IsFreshEnough(query); };
  if (is_satisfied()) {
    const Duration bound =
        std::min(freshness.max_staleness.value_or(kMaxSweptBound), kMaxSweptBound);
    if (sweeps_on_demand_ && fresh_as_of_.load() < query.arrival_time - bound / 2) {
      const std::lock_guard lock(mutex_);
      RecordDemand();
    }
    return true;
  }

  std::unique_lock lock(mutex_);
  RecordDemand();
  if (const TimePoint now = GetTime(); now < sweep_wait_deadline_) {
    progressed_.WaitUntil(
        lock,
        std::min({sweep_wait_deadline_, now + kMaxSweepWait, now + (query.deadline - now) / 2}),
        [&] { return is_satisfied() || GetTime() >= sweep_wait_deadline_; });
    if (is_satisfied()) return true;
  }
  const TimePoint fresh_as_of = fresh_as_of_;
  if (!is_subscribed_) {
    // F7: if only the sender's clock demands a newer proof, the primary may be unable to answer.
    return has_token() && query.IsWithinBound(fresh_as_of, freshness.max_staleness) &&
           progressed_.WaitUntil(lock, GetTime() + (query.deadline - GetTime()) / 2, is_satisfied);
  }
  if (fresh_as_of == TimePoint::min()) return false;
  if (query.IsLinearizable()) {
    // Probes are periodic too, so an old reply shows a stalled owner.
    if (!request_probe_ || query.arrival_time - fresh_as_of > kMaxAwaitedShortfall) return false;
    request_probe_();
    progressed_.WaitUntil(lock, GetTime() + kMaxAwaitedShortfall, [&] {
      return !request_probe_ || fresh_as_of_.load() >= query.arrival_time;
    });
    return is_satisfied();
  }
  // A commit is pushed when it is acknowledged, and probe replies arrive at the probe interval.
  Duration shortfall{};
  if (!IsFreshEnough(query)) {
    shortfall = query.arrival_time - fresh_as_of - query.GetLocalBound();
  }
  // A token from another region precedes its commit by at most half a round trip, and a round trip
  // is at most the age of the last answered probe.
  if (!has_token()) shortfall = std::max(shortfall, (GetTime() - fresh_as_of) / 2);
  const TimePoint deadline = GetTime() + shortfall + 2 * GetNode().options.replica_probe_interval;
  return shortfall <= kMaxAwaitedShortfall && progressed_.WaitUntil(lock, deadline, is_satisfied);
}

void Replica::RecordDemand() {
  has_demand_ = true;
  demanded_.NotifyAll();
}

void Replica::SetSweepWaitDeadline(TimePoint deadline) {
  const std::lock_guard lock(mutex_);
  sweep_wait_deadline_ = deadline;
  progressed_.NotifyAll();
}

bool Replica::WaitForDemand(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  demanded_.WaitUntil(lock, deadline, [&] { return has_demand_ || is_closed_; });
  return std::exchange(has_demand_, false);
}

void Replica::ReleaseOldSnapshots() {
  const TimePoint max_expiry_time =
      GetRuntime().GetMemoryBudget().IsResidentAbove(MemoryBudget::kOptionalTransfer) ? kNoDeadline
                                                                                      : GetTime();
  std::vector<SnapshotRef> expired;  // Freed after the lock is released.
  const std::lock_guard lock(mutex_);
  for (; !retained_snapshots_.empty() && retained_snapshots_.front().first <= max_expiry_time;
       retained_snapshots_.pop_front()) {
    expired.push_back(std::move(retained_snapshots_.front().second));
  }
}

void Replica::Close() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  demanded_.NotifyAll();
}

void Replica::CloseForMemory() {
  static auto& eviction_count =
      RegisterCounter("wakedb_replica_evictions_total", "Replicas closed to free their log tails.");
  if (!is_closed_for_memory_.exchange(true)) eviction_count.Increment();
  Close();
}

void Replica::NotifyProgress() {
  const std::lock_guard lock(mutex_);
  progressed_.NotifyAll();
}

}  // namespace wakedb
