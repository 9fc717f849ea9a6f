#pragma once

#include <absl/base/thread_annotations.h>

#include <memory>
#include <mutex>

#include "runtime/runtime.h"

namespace wakedb {

// Bounds the rate of the disk cache's writes, and the memory that waits for them. Thread-safe;
// never suspends.
class WriteBudget {
 public:
  // Holds a share of the waiting bytes until it is destroyed.
  using Permit = std::shared_ptr<void>;

  WriteBudget(uint64_t bytes_per_second, size_t max_pending_bytes)
      : bytes_per_second_(bytes_per_second), max_pending_bytes_(max_pending_bytes) {}

  // Returns null if the write would exceed either bound. It must not outlive this object.
  Permit TryQueueWrite(size_t size_bytes) {
    const std::lock_guard lock(mutex_);
    if (pending_bytes_ + size_bytes > max_pending_bytes_ || idle_time_ > GetTime() + kMaxBacklog)
      return nullptr;
    pending_bytes_ += size_bytes;
    ChargeLocked(size_bytes);
    return {this, [this, size_bytes](void*) {
              const std::lock_guard release_lock(mutex_);
              pending_bytes_ -= size_bytes;
            }};
  }

  // Returns when the earlier writes have been paid for.
  TimePoint ChargeWrite(size_t size_bytes) {
    const std::lock_guard lock(mutex_);
    return ChargeLocked(size_bytes);
  }

  // Whether a write of little value would displace none.
  bool HasSpareCapacity() {
    const std::lock_guard lock(mutex_);
    return idle_time_ <= GetTime() + kMaxBacklog / 10 && pending_bytes_ <= max_pending_bytes_ / 2;
  }

  // Refuses or delays all writes for `duration`.
  void PauseWrites(Duration duration) {
    const std::lock_guard lock(mutex_);
    idle_time_ = std::max(idle_time_, GetTime() + kMaxBacklog + duration);
  }

 private:
  static constexpr Duration kMaxBacklog = 1s;

  TimePoint ChargeLocked(size_t size_bytes) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const TimePoint start_time = std::max(idle_time_, GetTime());
    idle_time_ = start_time + Duration(1s) * static_cast<int64_t>(size_bytes) / bytes_per_second_;
    return start_time;
  }

  const int64_t bytes_per_second_;
  const size_t max_pending_bytes_;
  std::mutex mutex_;
  TimePoint idle_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  size_t pending_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace wakedb
