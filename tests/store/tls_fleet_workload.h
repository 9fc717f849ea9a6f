#pragma once

// Nodes with the production scheduler, S3 client and connection pools share one TLS store, whose
// CPU serves handshakes and requests in one FIFO queue, also those that have timed out.

#include "tests/store/fleet_workload.h"

namespace wakedb {

struct TlsFleetWorkload {
  uint64_t seed = 1;
  size_t local_node_count = 10;
  // They send a fifth of the reads, with round trips of 20 to 220 ms.
  size_t remote_node_count = 0;
  // Of the store's capacity. One request in 12 is a commit.
  double utilization = 0.5;
  Duration request_cpu_time = 250us;
  Duration handshake_cpu_time = 1500us;
  // The trigger multiplies the load by `load_factor`. If that is 1, it pauses the store.
  Duration trigger_duration = 3s;
  double load_factor = 1;
  // From the end of the trigger.
  Duration duration = 16s;
};

// Of the requests that started in one second.
struct TlsFleetSecond {
  LatencySamples requests;
  size_t handshake_count = 0;
  // The requests that reached the store, and those that succeeded, in that second.
  size_t attempt_count = 0;
  size_t success_count = 0;
};

struct TlsFleetResult {
  // Seconds from the end of the trigger until no request fails, and the p99 of each second is at
  // most twice that of `normal`.
  size_t GetRecoverySeconds() const;
  // From the start of the trigger.
  TlsFleetSecond SumSeconds() const;

  // The 4 s before the trigger.
  TlsFleetSecond normal;
  std::vector<TlsFleetSecond> trigger_seconds;
  std::vector<TlsFleetSecond> later_seconds;
};

TlsFleetResult RunTlsFleetWorkload(const TlsFleetWorkload& workload);

}  // namespace wakedb
