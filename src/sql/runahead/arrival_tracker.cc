#include "sql/runahead/arrival_tracker.h"

#include <algorithm>

namespace wakedb {
namespace {

// The statement also waits for the requests that started no later than the arrived one, and for
// the reads that depend on them. The more of them remain, the later the last one arrives.
constexpr Duration kSlackPerRequest = 2ms;
constexpr Duration kMaxSlack = 15ms;

}  // namespace

ArrivalTracker::BatchId ArrivalTracker::StartBatch() {
  const std::lock_guard lock(mutex_);
  first_arrival_time_ = due_time_ = kNoDeadline;
  return BatchId{batch_count_++};
}

void ArrivalTracker::AddRequests(BatchId batch, int64_t request_count) {
  const std::lock_guard lock(mutex_);
  ChangePendingCount(batch, request_count);
}

void ArrivalTracker::ChangePendingCount(BatchId batch, int64_t difference) {
  int64_t& count = pending_counts_[batch];
  count += difference;
  if (count == 0) pending_counts_.erase(batch);
}

void ArrivalTracker::RecordArrival(BatchId batch) {
  const TimePoint now = GetTime();
  const std::lock_guard lock(mutex_);
  ChangePendingCount(batch, -1);
  Duration slack{};
  for (const auto& [pending_batch, count] : pending_counts_) {
    if (pending_batch > batch || slack >= kMaxSlack) break;
    slack = std::min(slack + count * kSlackPerRequest, kMaxSlack);
  }
  first_arrival_time_ = std::min(first_arrival_time_, now);
  if (now + slack >= due_time_ && !pending_counts_.empty()) return;
  due_time_ = now + slack;
  has_changed_ = true;
  changed_.NotifyOne();
}

void ArrivalTracker::EnsureArrival() {
  const std::lock_guard lock(mutex_);
  if (due_time_ == kNoDeadline) first_arrival_time_ = due_time_ = GetTime();
}

int64_t ArrivalTracker::CountPendingRequests() {
  const std::lock_guard lock(mutex_);
  int64_t total_count = 0;
  for (const auto& [batch, count] : pending_counts_) total_count += count;
  return total_count;
}

TimePoint ArrivalTracker::GetPassTime(Duration min_delay) {
  const std::lock_guard lock(mutex_);
  if (due_time_ == kNoDeadline || pending_counts_.empty()) return due_time_;
  return std::max(due_time_, first_arrival_time_ + min_delay);
}

void ArrivalTracker::WaitUntil(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  if (!has_changed_) changed_.WaitForNotification(lock, deadline);
  has_changed_ = false;
}

void ArrivalTracker::Notify() {
  const std::lock_guard lock(mutex_);
  has_changed_ = true;
  changed_.NotifyOne();
}

}  // namespace wakedb
