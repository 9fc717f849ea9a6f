#pragma once

#include <algorithm>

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

}  // namespace wakedb
