#pragma once

#include <functional>

#include "base/result.h"
#include "base/time.h"

namespace wakedb::bench {

inline Duration ToDuration(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

struct Arrival {
  // Unique within a run.
  uint64_t index = 0;
  // Latency counts from here, even if the generator is late.
  TimePoint scheduled_time;
};

struct ArrivalOptions {
  // Poisson arrivals per second. 0 selects a closed loop of `concurrency` clients.
  double rate = 0;
  // In an open loop, an arrival beyond this many in flight starts late.
  size_t concurrency = 16384;
  // Arrivals end at whichever limit is reached first.
  uint64_t count = UINT64_MAX;
  double seconds = 1e9;
  uint64_t seed = 0;
  // The workers that send the arrivals.
  size_t first_worker_index = 0;
  size_t max_worker_count = SIZE_MAX;
};

// Calls `handler` for each arrival, on a fiber of its own. Returns the time until the last call
// has finished.
Duration RunArrivals(const ArrivalOptions& options,
                     const std::function<void(const Arrival&)>& handler);

// RunConcurrently() on all workers, for untimed set-up.
Status RunOnAllWorkers(size_t count, const std::function<Status(size_t index)>& function,
                       size_t concurrency = 128);

}  // namespace wakedb::bench
