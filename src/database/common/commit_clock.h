#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>

#include "runtime/runtime.h"

namespace wakedb {

// Dates commits and deletions with the later of the node's and the store's wall clock. Retention
// ends by the earlier of the two, so no node's clock can shorten it. Thread-safe.
class CommitClock {
 public:
  WallTime GetCommitTime() const { return std::max(GetWallTime(), GetStoreTime()); }
  // A lower bound of the store's clock.
  WallTime GetStoreTime() const { return store_time_origin_.load() + GetMonotonicTime(); }

  // The store's clock has reached `store_time` before the call. A reading whose request started at
  // `request_time` does not replace one whose request started later.
  void RecordStoreTime(WallTime store_time, TimePoint request_time) {
    const std::lock_guard lock(mutex_);
    if (request_time < last_request_time_) return;
    last_request_time_ = request_time;
    store_time_origin_ = store_time - GetMonotonicTime();
  }

 private:
  static WallTime::duration GetMonotonicTime() {
    return std::chrono::floor<WallTime::duration>(GetTime().time_since_epoch());
  }

  // A lower bound of the store's time at which the monotonic clock was 0.
  std::atomic<WallTime> store_time_origin_;
  std::mutex mutex_;
  TimePoint last_request_time_ = TimePoint::min();
};

}  // namespace wakedb
