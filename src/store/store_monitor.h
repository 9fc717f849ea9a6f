#pragma once

#include <atomic>

#include "store/object_store.h"

namespace wakedb {

// What the attempts of one node show of its path to one bucket. While the bucket answers at its
// usual speed, recording an attempt writes no shared memory. Thread-safe.
class StoreMonitor {
 public:
  // For an attempt that the store has answered.
  void RecordAnswer(Duration latency, uint64_t size_bytes);

  // The part of a first attempt's timeout that does not depend on its size. It follows the latency,
  // so that a uniformly slow store does not make every first attempt time out.
  Duration GetBaseTimeout() const;

 private:
  // Of small requests. Concurrent updates may lose a sample.
  std::atomic<Duration> mean_latency_{};
};

}  // namespace wakedb
