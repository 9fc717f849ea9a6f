#pragma once

#include <algorithm>
#include <atomic>
#include <optional>

#include "base/time.h"

namespace wakedb {

// A token bucket that holds the requests of one second. Thread-safe.
class RequestLimiter {
 public:
  explicit RequestLimiter(std::optional<uint64_t> max_requests_per_second)
      : interval_(max_requests_per_second
                      ? Duration(1s) / std::max<int64_t>(1, *max_requests_per_second)
                      : Duration()) {}

  bool IsEnabled() const { return interval_ != Duration(); }

  bool TryTakeToken(TimePoint now) {
    for (TimePoint refill_time = refill_time_;;) {
      const TimePoint next_time = std::max(refill_time, now) + interval_;
      if (next_time > now + 1s) return false;
      if (refill_time_.compare_exchange_weak(refill_time, next_time)) return true;
    }
  }

 private:
  const Duration interval_;
  // When the bucket is full again.
  std::atomic<TimePoint> refill_time_ = TimePoint::min();
};

}  // namespace wakedb
