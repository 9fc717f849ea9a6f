#pragma once

// Internal to the HTTP client.

#include <absl/base/thread_annotations.h>

#include <atomic>
#include <mutex>

#include "base/time.h"

namespace wakedb {

// Limits the connects of one client's workers by the requests that they have served. A handshake
// costs an origin as much as dozens of requests, so the reconnects after timeouts can keep it
// saturated (journal/store-overload.md). Thread-safe.
class ConnectThrottle {
 public:
  // Both are as in HttpClientOptions.
  ConnectThrottle(bool limits_spare_connects, bool limits_slow_connects)
      : limits_spare_connects_(limits_spare_connects),
        limits_slow_connects_(limits_slow_connects) {}

  void RecordResponse();
  void RecordCompleteConnect(TimePoint start_time, TimePoint now);
  // For a connect that is in progress or has failed.
  void RecordIncompleteConnect(TimePoint start_time, TimePoint now);
  // Charges a connect and returns `now`, or returns the time at which to ask again.
  TimePoint TryChargeConnect(bool is_spare, TimePoint now);

 private:
  bool TryChargeCredit() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns whether the connect is slow.
  bool LimitRateIfSlow(TimePoint start_time, TimePoint now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const bool limits_spare_connects_;
  const bool limits_slow_connects_;
  // In responses.
  std::atomic<size_t> credit_ = 0;

  std::mutex mutex_;
  Duration min_duration_ ABSL_GUARDED_BY(mutex_) = 1s;
  // The latest start of a connect that was not slow.
  TimePoint fast_connect_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  // Until then, connects without credit have the rate `connects_per_second_`.
  TimePoint limit_end_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  int connects_per_second_ ABSL_GUARDED_BY(mutex_) = 0;
  TimePoint next_connect_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
