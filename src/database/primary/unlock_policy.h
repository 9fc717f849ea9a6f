#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>

#include "base/time.h"

namespace wakedb {

// Decides which executions of one database run without the write lock, and bounds their number:
// each holds a connection. Thread-safe.
class UnlockPolicy {
 public:
  // Reports the first page miss of an execution.
  void RecordMiss();
  // Count the recent misses during which a transaction kept the lock while others waited for it.
  void RecordBlockingMiss();
  uint32_t GetBlockingMissCount();

  // If one of these returns true, FinishExecution() must follow. The first is for a new execution,
  // and the second for one that has missed a page under the lock.
  bool TryStartUnlocked(bool is_lock_in_use);
  bool TryUnlock();
  void FinishExecution();

 private:
  bool TryAddExecution(int max_count) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::mutex mutex_;
  // The number of further executions that are expected to miss a page.
  int predicted_miss_count_ ABSL_GUARDED_BY(mutex_) = 0;
  int unlocked_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint32_t blocking_miss_count_ ABSL_GUARDED_BY(mutex_) = 0;
  TimePoint blocking_miss_expiry_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
