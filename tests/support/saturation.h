#pragma once

#include "runtime/runtime.h"

namespace wakedb {

// Blocks a worker of the real runtime for longer than it admits new work at a time.
inline void ExceedAdmissionSlice() {
  for (const TimePoint end_time = GetTime() + 3ms; GetTime() < end_time;) {
  }
}

}  // namespace wakedb
