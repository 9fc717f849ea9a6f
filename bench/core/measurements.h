#pragma once

#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "bench/core/histogram.h"
#include "database/api/freshness.h"

namespace wakedb::bench {

// The sum of the Server-Timing headers of an operation's responses.
struct ServerTiming {
  double wake_ms = 0;
  double pages_ms = 0;
  double commit_ms = 0;
  double round_count = 0;
  double get_count = 0;
  double cpu_ms = 0;
  double total_ms = 0;

  // Ignores unknown metrics.
  void AddHeader(std::string_view header);

  WAKEDB_FIELDS(wake_ms, pages_ms, commit_ms, round_count, get_count, cpu_ms, total_ms)
};

struct Outcome {
  // kCorrupt is a wrong answer. Any other error is an operation without an answer.
  Status status;
  // Both count from the scheduled time: until the first send, and until the last response.
  Duration lateness{};
  Duration latency{};
  uint64_t retry_count = 0;
  ServerTiming timing;
  // From the headers of the last response.
  CommitToken token;
  bool is_replica = false;
};

// Latencies include those of operations that failed. Durations are in nanoseconds.
struct Measurements {
  Histogram latency;
  Histogram lateness;
  ServerTiming timing;
  uint64_t retry_count = 0;
  uint64_t failure_count = 0;
  uint64_t wrong_answer_count = 0;
  // Operations that waited for a GET.
  uint64_t miss_count = 0;

  void RecordOutcome(const Outcome& outcome);
  void MergeFrom(const Measurements& other);
  uint64_t GetSuccessCount() const {
    return latency.GetCount() - failure_count - wrong_answer_count;
  }

  WAKEDB_FIELDS(latency, lateness, timing, retry_count, failure_count, wrong_answer_count,
                miss_count)
};

// Collects outcomes from all workers without a lock.
class Recorder {
 public:
  Recorder();

  void RecordOutcome(const Outcome& outcome);
  // Call it only after the last RecordOutcome().
  Measurements MergeWorkers() const;

 private:
  struct alignas(64) WorkerMeasurements : Measurements {};

  std::vector<WorkerMeasurements> workers_;
};

}  // namespace wakedb::bench
