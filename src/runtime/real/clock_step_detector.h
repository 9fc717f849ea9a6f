#pragma once

// Internal to runtime/real.

#include <atomic>

#include "runtime/real/worker.h"

namespace wakedb {

// Linux slews CLOCK_REALTIME and CLOCK_BOOTTIME together, so their offset changes only when the
// wall clock is set. Thread-safe.
class ClockStepDetector {
 public:
  // Returns the time of the last call that found a forward step, which may be this one.
  TimePoint DetectLastStep() {
    // The offset is within these limits even if the thread is preempted between the readings.
    const TimePoint start_time = ReadBootTime();
    const Duration wall_time = ReadWallTime();
    const TimePoint end_time = ReadBootTime();
    const Duration min_offset = wall_time - end_time.time_since_epoch();
    const Duration max_offset = wall_time - start_time.time_since_epoch();
    if (const Duration offset = offset_; min_offset > offset + kOffsetPrecision) {
      // First, so that a thread that sees the new offset also sees the step.
      if (min_offset > offset + kMinStep) step_time_ = end_time;
      offset_ = min_offset;
    } else if (max_offset < offset - kOffsetPrecision) {
      offset_ = max_offset;
    }
    return step_time_;
  }

 private:
  static constexpr Duration kOffsetPrecision = 1ms;
  // A smaller change between two calls counts as a difference in rate.
  static constexpr Duration kMinStep = 20ms;

  static Duration ReadWallTime() { return std::chrono::system_clock::now().time_since_epoch(); }

  static Duration ReadMaxOffset() {
    const TimePoint start_time = ReadBootTime();
    return ReadWallTime() - start_time.time_since_epoch();
  }

  std::atomic<Duration> offset_ = ReadMaxOffset();
  std::atomic<TimePoint> step_time_ = TimePoint::min();
};

}  // namespace wakedb
