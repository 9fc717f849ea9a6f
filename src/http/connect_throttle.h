#pragma once

// Internal to the HTTP client.

#include <absl/base/thread_annotations.h>

#include <atomic>
#include <mutex>

#include "base/time.h"

namespace wakedb {

// Limits the connects of one client's workers. A handshake costs an origin as much as dozens of
// requests, so the reconnects after timeouts can keep it saturated. While connects are slow, few
// are pending, and each fast one allows another (journal/store-overload.md). Thread-safe.
class ConnectThrottle {
 public:
  // Both are as in HttpClientOptions.
  ConnectThrottle(bool limits_spare_connects, bool limits_slow_connects)
      : limits_spare_connects_(limits_spare_connects),
        limits_slow_connects_(limits_slow_connects) {}

  void RecordResponse();
  // Each success needs one call of FinishConnect().
  bool TryStartConnect(bool is_spare, TimePoint now);
  // Returns whether the connect was slow.
  bool FinishConnect(TimePoint start_time, TimePoint now, bool is_connected);
  void RecordPendingConnect(TimePoint start_time, TimePoint now);
  bool IsLimited(TimePoint now);

 private:
  // Ends the limit if two connects under the lowest limit were equally slow.
  void AdoptPathDelay(TimePoint start_time, TimePoint now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns whether the connect is slow.
  bool ReduceLimitIfSlow(TimePoint start_time, TimePoint now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const bool limits_spare_connects_;
  const bool limits_slow_connects_;
  // For spare connects, in responses.
  std::atomic<size_t> credit_ = 0;

  std::mutex mutex_;
  Duration min_duration_ ABSL_GUARDED_BY(mutex_) = 1s;
  // The latest start of any connect, and of one that was not slow.
  TimePoint last_connect_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  TimePoint fast_connect_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  size_t pending_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // It applies until `limit_end_time_`.
  size_t max_pending_count_ ABSL_GUARDED_BY(mutex_) = 0;
  TimePoint limit_end_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  // Since then the limit has been the lowest, and the last connect took `limited_duration_`.
  TimePoint reduction_time_ ABSL_GUARDED_BY(mutex_) = kNoDeadline;
  Duration limited_duration_ ABSL_GUARDED_BY(mutex_){};
};

}  // namespace wakedb
