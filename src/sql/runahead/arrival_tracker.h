#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/container/btree_map.h>

#include <mutex>

#include "runtime/sync.h"

namespace wakedb {

// Follows the requests that one program's passes have started, and derives the time of the next
// pass from their arrivals (journal/pass-pacing.md). Requests may outlive the program. Thread-safe.
class ArrivalTracker {
 public:
  // Identifies the requests of one pass.
  enum class BatchId : uint64_t {};

  // Forgets the arrivals so far, because the pass sees their pages.
  BatchId StartBatch();
  void AddRequests(BatchId batch, int64_t request_count);
  // The requests of a batch may arrive before they are added.
  void RecordArrival(BatchId batch);
  // For a page that the last pass lacked, whether or not a batch has requested it.
  void EnsureArrival();

  int64_t CountPendingRequests();
  // Returns kNoDeadline if nothing has arrived since StartBatch(). One pass serves the arrivals of
  // at least `min_delay`, unless no request is left.
  TimePoint GetPassTime(Duration min_delay);

  // Also returns when GetPassTime() has changed, and after Notify(), even if these came first.
  void WaitUntil(TimePoint deadline);
  void Notify();

 private:
  void ChangePendingCount(BatchId batch, int64_t difference) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::mutex mutex_;
  ConditionVariable changed_;
  bool has_changed_ ABSL_GUARDED_BY(mutex_) = false;
  absl::btree_map<BatchId, int64_t> pending_counts_ ABSL_GUARDED_BY(mutex_);
  uint64_t batch_count_ ABSL_GUARDED_BY(mutex_) = 0;
  TimePoint first_arrival_time_ ABSL_GUARDED_BY(mutex_) = kNoDeadline;
  // The earliest end of an arrival's slack.
  TimePoint due_time_ ABSL_GUARDED_BY(mutex_) = kNoDeadline;
};

}  // namespace wakedb
