#pragma once

#include <algorithm>
#include <atomic>

#include "store/scale_duration.h"

namespace wakedb {

// A leaky bucket that tells whether bytes have recently been added faster than a rate. Thread-safe.
class ByteRateMeter {
 public:
  explicit ByteRateMeter(double bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  void AddBytes(TimePoint now, size_t size_bytes) {
    const Duration drain_time = ScaleDuration(1s, size_bytes / bytes_per_second_);
    TimePoint empty_time = empty_time_;
    while (!empty_time_.compare_exchange_weak(
        empty_time, std::min(std::max(empty_time, now) + drain_time, now + 2 * kBurstDuration))) {
    }
  }

  bool WasEmptySince(TimePoint time) const { return empty_time_.load() <= time; }
  bool IsAboveRate(TimePoint now) const { return empty_time_.load() > now + kBurstDuration; }

 private:
  // The bucket is above the rate when it holds the bytes of this duration, and holds at most twice
  // as many.
  static constexpr Duration kBurstDuration = 250ms;

  const double bytes_per_second_;
  std::atomic<TimePoint> empty_time_ = TimePoint::min();
};

}  // namespace wakedb
