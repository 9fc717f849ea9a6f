#pragma once

#include <array>
#include <mutex>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace wakedb {

enum class Endpoint : uint8_t {
  kPipeline,
  kCursor,
  kWebSocket,
  kAdmin,
  kOther,
  kMaxValue = kOther
};

// Counts client requests per worker, because a Prometheus histogram takes a lock that all workers
// would share. Thread-safe.
class RequestMetrics {
 public:
  RequestMetrics();

  // Also logs the errors that are not the client's.
  void RecordRequest(Endpoint endpoint, TimePoint start_time, const Status& status,
                     uint64_t request_id);
  // For an error that is sent with status 200.
  static void RecordFailure(const Error& error, uint64_t request_id);

  // Adds the workers' counts to the process's metrics. Call it before a scrape.
  void PublishCounts();

 private:
  struct Latencies {
    std::vector<double> bucket_counts;
    double total_seconds = 0;
  };

  struct alignas(64) WorkerCounts {
    std::mutex mutex;
    std::array<Latencies, std::to_underlying(Endpoint::kMaxValue) + 1> latencies_by_endpoint;
  };

  // In seconds. The last is infinite.
  std::vector<double> bucket_bounds_;
  std::vector<WorkerCounts> workers_;
};

}  // namespace wakedb
