#pragma once

#include <algorithm>
#include <atomic>

#include "runtime/runtime.h"

namespace wakedb {

// Dates commits and deletions with the later of the node's and the store's wall clock. Retention
// ends by the earlier of the two, so no node's clock can shorten it. Thread-safe.
class CommitClock {
 public:
  WallTime GetCommitTime() const { return std::max(GetWallTime(), GetStoreTime()); }
  // A lower bound of the store's clock.
  WallTime GetStoreTime() const { return store_time_origin_.load() + GetMonotonicTime(); }

  // The store's clock has reached `store_time` before the call.
  void RecordStoreTime(WallTime store_time) {
    store_time_origin_ = store_time - GetMonotonicTime();
  }

 private:
  static WallTime::duration GetMonotonicTime() {
    return std::chrono::floor<WallTime::duration>(GetTime().time_since_epoch());
  }

  // A lower bound of the store's time at which the monotonic clock was 0.
  std::atomic<WallTime> store_time_origin_;
};

}  // namespace wakedb
