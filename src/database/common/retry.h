#pragma once

#include <stop_token>

#include "runtime/backoff.h"
#include "store/object_store.h"

namespace wakedb {

// Repeats `attempt`, which must be idempotent, while it fails with a retryable error, a conflict or
// an unknown outcome. At `deadline`, returns the last error with `timeout_code`. A stopped
// `stop_token` and an unreachable bucket have the effect of the deadline.
template <typename Attempt>
auto RetryUntilDeadline(TimePoint deadline, ErrorCode timeout_code, Attempt attempt,
                        const std::stop_token& stop_token = {}) {
  for (Backoff backoff(500ms);;) {
    auto result = attempt();
    if (result) return result;
    ErrorCode& code = result.error().code;
    if (!IsRetryable(code) && code != ErrorCode::kPreconditionFailed &&
        code != ErrorCode::kOutcomeUnknown) {
      return result;
    }
    if (stop_token.stop_requested() || IsBucketUnreachable(result.error()) ||
        !backoff.WaitBeforeRetry(deadline)) {
      code = timeout_code;
      return result;
    }
  }
}

}  // namespace wakedb
