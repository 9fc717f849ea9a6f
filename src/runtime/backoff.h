#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace wakedb {

// Jittered exponential delays between the attempts of one operation.
class Backoff {
 public:
  explicit Backoff(Duration max_delay = 200ms, Duration first_delay = 2ms)
      : delay_(first_delay), max_delay_(max_delay) {}

  // Returns false, without sleeping, if the next attempt would start after `deadline`.
  bool WaitBeforeRetry(TimePoint deadline = kNoDeadline) {
    const TimePoint retry_time = GetTime() + AddJitter(delay_);
    if (retry_time >= deadline) return false;
    delay_ = std::min(2 * delay_, max_delay_);
    SleepUntil(retry_time);
    return true;
  }

 private:
  Duration delay_;
  Duration max_delay_;
};

}  // namespace wakedb
