#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace wakedb {

// Jittered exponential delays between the attempts of one operation.
class Backoff {
 public:
  explicit Backoff(Duration max_delay = 200ms) : max_delay_(max_delay) {}

  // Returns false, without sleeping, if the next attempt would start after `deadline`.
  bool WaitBeforeRetry(TimePoint deadline = kNoDeadline) {
    const TimePoint retry_time = GetTime() + AddJitter(delay_);
    if (retry_time >= deadline) return false;
    delay_ = std::min(2 * delay_, max_delay_);
    SleepUntil(retry_time);
    return true;
  }

 private:
  Duration delay_ = 2ms;
  Duration max_delay_;
};

// Repeats `attempt`, which must be idempotent, while it fails with a retryable error, a conflict or
// an unknown outcome. At `deadline`, returns the last error with `timeout_code`.
template <typename Attempt>
auto RetryUntilDeadline(TimePoint deadline, ErrorCode timeout_code, Attempt attempt) {
  for (Backoff backoff(500ms);;) {
    auto result = attempt();
    if (result) return result;
    ErrorCode& code = result.error().code;
    if (!IsRetryable(code) && code != ErrorCode::kPreconditionFailed &&
        code != ErrorCode::kOutcomeUnknown) {
      return result;
    }
    if (!backoff.WaitBeforeRetry(deadline)) {
      code = timeout_code;
      return result;
    }
  }
}

}  // namespace wakedb
