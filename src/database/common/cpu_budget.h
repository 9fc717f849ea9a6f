#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>

#include "runtime/runtime.h"

namespace wakedb {

// A token bucket of CPU time that fills at the rate of `core_count` cores. Thread-safe.
class CpuBudget {
 public:
  explicit CpuBudget(double core_count) : core_count_(core_count) {}

  void ChargeCpuTime(Duration cpu_time) {
    const TimePoint now = GetTime();
    const std::lock_guard lock(mutex_);
    const TimePoint start_time = std::max(repayment_time_.load(), now - kFillDuration);
    repayment_time_ = std::min(start_time + std::chrono::round<Duration>(cpu_time / core_count_),
                               now + kMaxRepaymentDuration);
  }

  void ExhaustUntil(TimePoint time) {
    const std::lock_guard lock(mutex_);
    repayment_time_ = std::max(repayment_time_.load(), time);
  }

  bool IsExhausted() const {
    const TimePoint time = repayment_time_;
    return time != TimePoint::min() && GetTime() < time;
  }

 private:
  static constexpr Duration kFillDuration = 500ms;
  static constexpr Duration kMaxRepaymentDuration = 10s;

  const double core_count_;
  std::mutex mutex_;
  // Written under `mutex_`.
  std::atomic<TimePoint> repayment_time_ = TimePoint::min();
};

}  // namespace wakedb
