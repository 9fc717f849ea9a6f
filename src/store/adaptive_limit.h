#pragma once

#include <algorithm>
#include <cstddef>

#include "store/recovery_timer.h"

namespace wakedb {

// A concurrency limit that settles where about 2% of attempts get a 503, however many nodes share
// the store. Isolated 503s do not lower it noticeably. See journal/store-scheduler.md.
// Not thread-safe.
class AdaptiveLimit {
 public:
  // With a `grace_period`, the first overrun leaves the limit, and 503s are ignored for that time.
  explicit AdaptiveLimit(size_t max_limit, Duration grace_period = {})
      : max_limit_(max_limit), grace_period_(grace_period), limit_(max_limit) {}

  size_t GetLimit() const { return static_cast<size_t>(limit_); }

  // Whether 503s are too frequent to be random faults or this controller's own probing.
  bool IsOverrun() const { return slow_down_ratio_ > kOverrunRatio; }
  bool WasRecentlyOverrun(TimePoint now) const { return recovery_timer_.IsRecovering(now); }

  void RecordResponse(TimePoint now) {
    slow_down_ratio_ -= kSmoothingFactor * slow_down_ratio_;
    limit_ =
        now > reset_time_
            ? max_limit_
            : std::min(max_limit_, limit_ + kProportionalIncrease + kAdditiveIncrease / limit_);
  }

  // `in_flight_count` includes the refused attempt.
  void RecordSlowDown(TimePoint now, size_t in_flight_count) {
    if (now < grace_end_time_) return;
    slow_down_ratio_ += kSmoothingFactor * (1 - slow_down_ratio_);
    if (slow_down_ratio_ > kThrottledRatio) reset_time_ = now + kResetDelay;
    if (IsOverrun()) {
      if (grace_period_ == Duration::zero() || WasRecentlyOverrun(now)) {
        limit_ = std::min<double>(limit_, in_flight_count);
      } else {
        // Stopping the early hedges halves the rate, which is often enough. A limit would also
        // queue the bursts that the store accepts.
        grace_end_time_ = now + grace_period_;
        slow_down_ratio_ = 0;
      }
      recovery_timer_.RecordOverload(now);
    }
    limit_ = std::max(1.0, limit_ - 1);
  }

 private:
  static constexpr double kSmoothingFactor = 1.0 / 64;
  // Above what one isolated 503 produces.
  static constexpr double kThrottledRatio = 0.02;
  static constexpr double kOverrunRatio = 0.12;
  // Per round trip. It exceeds the rate of random 503s, which would otherwise drain the limit.
  static constexpr double kProportionalIncrease = 0.015;
  // Per round trip. It makes the limits of competing nodes converge.
  static constexpr double kAdditiveIncrease = 0.1;
  static constexpr Duration kResetDelay = 5s;

  const double max_limit_;
  const Duration grace_period_;
  double limit_;
  double slow_down_ratio_ = 0;
  TimePoint reset_time_;
  TimePoint grace_end_time_;
  RecoveryTimer recovery_timer_;
};

}  // namespace wakedb
