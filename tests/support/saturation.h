#pragma once

#include "runtime/simulation/simulation.h"

namespace wakedb {

// Blocks a worker of the real runtime for longer than it admits requests without queueing them.
inline void ExceedAdmissionSlice() {
  for (const TimePoint end_time = GetTime() + 3ms; GetTime() < end_time;) {
  }
}

// Gives `tenant_count` tenants work in `work_class` for `duration`. With the default count, the
// class admits nothing.
inline void SaturateWorkClass(SimulatedProcess& process, WorkClass work_class, Duration duration,
                              uint64_t tenant_count = 16) {
  process.SetTimeSliceCost(1ms);
  for (uint64_t tenant = 1; tenant <= tenant_count; ++tenant) {
    const auto run_until_end = [duration] {
      for (const TimePoint end_time = GetTime() + duration; GetTime() < end_time;) YieldFiber();
    };
    dynamic_cast<Runtime&>(process).SpawnFiber(0, run_until_end, {work_class, TenantId{tenant}});
  }
}

}  // namespace wakedb
