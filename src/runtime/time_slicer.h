#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "runtime/runtime.h"

namespace wakedb {

// For a long loop that relieves overload. Each slice lasts as long as the previous yield, so the
// loop gets half of its worker however many other fibers are ready.
class TimeSlicer {
 public:
  void YieldIfDue() {
    const TimePoint yield_time = GetTime();
    if (yield_time < slice_end_) return;
    YieldFiber();
    const TimePoint now = GetTime();
    slice_end_ = now + std::max(kMinSlice, now - yield_time);
  }

 private:
  static constexpr Duration kMinSlice = 500us;

  TimePoint slice_end_ = GetTime() + kMinSlice;
};

// Tokenizing or escaping this much of a client's text takes at most a few milliseconds.
inline constexpr size_t kTextSliceBytes = 128 * kKiB;

// Ends a slice of text. Code that handles text also runs in RunBlocking(), which has no fiber.
inline void EndTextSlice() {
  if (current_runtime != nullptr) YieldFiber();
}

// For a loop over many texts. It reads no clock, and never suspends within the first slice.
class TextSlicer {
 public:
  void CountBytes(size_t size_bytes) {
    slice_bytes_ += size_bytes;
    if (slice_bytes_ < kTextSliceBytes) return;
    slice_bytes_ = 0;
    EndTextSlice();
  }

 private:
  size_t slice_bytes_ = 0;
};

}  // namespace wakedb
