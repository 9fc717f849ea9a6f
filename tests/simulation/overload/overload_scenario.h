#pragma once

// Whole nodes at a load that their buckets carry, a short trigger, and the same load again.

#include <array>
#include <ostream>
#include <string>
#include <vector>

#include "base/time.h"

namespace wakedb {

enum class StoreBottleneck : uint8_t { kUplink, kCpu };

enum class OverloadTrigger : uint8_t {
  kPause,     // The store serves neither requests nor handshakes.
  kBurst,     // Five times the load.
  kLogStall,  // The store holds back only the PUTs of log slots.
};

struct OverloadScenario {
  std::string name;
  size_t region_count = 1;
  size_t nodes_per_region = 6;
  // Rates are per region. Each region has as many cached reads as commits.
  double commits_per_second = 200;
  size_t commit_bytes = 1200;
  double wakes_per_second = 0;
  // Linearizable reads of other regions' databases.
  double remote_reads_per_second = 0;
  // Each bucket's capacity is set so that the load uses this fraction of `bottleneck`.
  StoreBottleneck bottleneck = StoreBottleneck::kUplink;
  double utilization = 0.5;
  // With kCpu. The requests get the rest of `utilization`.
  Duration handshake_cpu_time = 2ms;
  OverloadTrigger trigger = OverloadTrigger::kPause;
  Duration trigger_duration = 3s;
  // If it is not zero, each handshake that starts during the trigger takes this long.
  Duration handshake_delay{};
  // Otherwise it affects the first region.
  bool trigger_affects_all_regions = true;
  // From the end of the trigger to the last measurement.
  Duration recovery_duration = 10s;
  // Of the calibration, and of the measurements before and after the trigger.
  Duration period = 4s;
};

// For the names of tests.
inline void PrintTo(const OverloadScenario& scenario, std::ostream* stream) {
  *stream << scenario.name;
}

enum class RequestKind : uint8_t { kCommit, kCachedRead, kWake, kRemoteRead };
inline constexpr std::array kRequestKindNames = {"commit", "cached_read", "wake", "remote_read"};

struct RequestSamples {
  // Zero without a success.
  Duration GetQuantile(double quantile) const;

  std::vector<Duration> latencies;
  size_t failure_count = 0;
  std::string last_error;
};

// Of the requests that started in one period, by RequestKind.
using PeriodSamples = std::array<RequestSamples, kRequestKindNames.size()>;

struct OverloadOutcome {
  PeriodSamples before;
  // From the start of the trigger until the end of `recovery_duration`.
  PeriodSamples during;
  PeriodSamples after;
  size_t fenced_stream_count = 0;
  // From the start of the trigger on, relative to the same time at the calibrated rate.
  double upload_ratio = 0;
  double handshake_ratio = 0;
};

OverloadOutcome RunOverloadScenario(const OverloadScenario& scenario, uint64_t seed);

}  // namespace wakedb
