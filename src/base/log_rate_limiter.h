#pragma once

#include <absl/base/thread_annotations.h>

#include <algorithm>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/time.h"

namespace wakedb {

// Limits the lines of one log event per second, in total and per key, so that one database or
// client cannot hide the others. Thread-safe.
class LogRateLimiter {
 public:
  static constexpr size_t kMaxLinesPerSecond = 20;
  static constexpr ptrdiff_t kMaxLinesPerKey = 3;

  // If the line may be written, returns the number that were suppressed since the previous one.
  std::optional<uint64_t> AdmitLine(std::string_view key, TimePoint now) {
    const std::lock_guard lock(mutex_);
    if (now >= window_end_time_) {
      window_end_time_ = now + 1s;
      admitted_keys_.clear();
    }
    if (admitted_keys_.size() >= kMaxLinesPerSecond ||
        std::ranges::count(admitted_keys_, key) >= kMaxLinesPerKey) {
      ++suppressed_count_;
      return std::nullopt;
    }
    admitted_keys_.emplace_back(key);
    return std::exchange(suppressed_count_, 0);
  }

 private:
  std::mutex mutex_;
  TimePoint window_end_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  std::vector<std::string> admitted_keys_ ABSL_GUARDED_BY(mutex_);
  uint64_t suppressed_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace wakedb
