#pragma once

// Internal to runtime/real.

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "runtime/real/worker.h"

namespace wakedb {

// Finds gaps between readings of the clock. It has its own thread, so that neither an idle nor a
// busy worker counts as paused. Thread-safe.
class PauseDetector {
 public:
  // A worker can resume before `thread_`, so each call also tests for a gap.
  TimePoint DetectLastPauseEnd() { return SampleClock(Runtime::kMinPauseDuration); }

 private:
  static constexpr Duration kSampleInterval = 100ms;

  // Replaces a sample that is at least `min_age` old. Returns the end of the last pause.
  TimePoint SampleClock(Duration min_age) {
    if (ReadBootTime() - sample_time_.load() >= min_age) {
      const std::lock_guard lock(mutex_);
      const TimePoint now = ReadBootTime();
      // First, so that a thread that sees the new sample also sees the pause.
      if (now - sample_time_.load() >= Runtime::kMinPauseDuration) pause_end_time_ = now;
      sample_time_ = now;
    }
    return pause_end_time_;
  }

  void SampleUntilStopped(const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    while (!stop_token.stop_requested()) {
      SampleClock(Duration::zero());
      stopped.wait_for(lock, stop_token, kSampleInterval, [] { return false; });
    }
  }

  std::mutex mutex_;
  std::atomic<TimePoint> sample_time_ = ReadBootTime();
  std::atomic<TimePoint> pause_end_time_ = TimePoint::min();
  std::jthread thread_{[this](const std::stop_token& token) { SampleUntilStopped(token); }};
};

}  // namespace wakedb
