#include "store/store_monitor.h"

#include <algorithm>

namespace wakedb {
namespace {

constexpr Duration kMinBaseTimeout = 1s;
constexpr int kTimeoutLatencyRatio = 3;
constexpr int kLatencySmoothing = 8;
// The latency of larger requests depends on the bandwidth.
constexpr uint64_t kMaxSampledBytes = 256 * kKiB;

}  // namespace

void StoreMonitor::RecordAnswer(Duration latency, uint64_t size_bytes) {
  const Duration mean = mean_latency_;
  if (size_bytes <= kMaxSampledBytes &&
      kTimeoutLatencyRatio * std::max(latency, mean) > kMinBaseTimeout) {
    mean_latency_ = mean + (latency - mean) / kLatencySmoothing;
  }
}

Duration StoreMonitor::GetBaseTimeout() const {
  return std::max(kMinBaseTimeout, kTimeoutLatencyRatio * mean_latency_.load());
}

}  // namespace wakedb
