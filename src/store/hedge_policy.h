#pragma once

#include <array>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "base/time.h"

namespace wakedb {

// Decides when requests of one operation are hedged, from the recent latency of attempts of
// similar size. A `size_bytes` of nullopt means unknown. Thread-safe.
class HedgePolicy {
 public:
  struct Sample {
    Duration latency;
    // The attempt would have taken longer than `latency`.
    bool is_cancelled = false;

    auto operator<=>(const Sample&) const = default;
  };

  // Requests above `max_size_bytes` are not hedged. The quantiles are as in StoreSchedulerOptions.
  // For a request of 256 KiB or more, they are mapped to the range from `min_large_quantile` to 1.
  HedgePolicy(std::vector<double> quantiles, uint64_t max_size_bytes,
              double min_large_quantile = 0);

  // Adds one request's share to the budget, and returns the ages at which to hedge that request.
  // If `is_congested`, it plans at most one hedge, for the slowest tenth of the requests.
  std::vector<Duration> PlanHedges(std::optional<uint64_t> size_bytes, bool is_congested);
  // Charges one hedge if the budget covers it and `acquire_permit` then succeeds. The budget stops
  // a sudden rise in latency from multiplying the load before the quantiles follow it.
  bool TryChargeHedge(const std::function<bool()>& acquire_permit);
  // Attempts that lost to a hedge are recorded too, or the quantiles would drift down.
  void RecordSample(std::optional<uint64_t> size_bytes, Sample sample);

 private:
  struct SizeClass {
    // A ring buffer.
    std::array<Sample, 256> samples{};
    size_t sample_count = 0;
    std::vector<Duration> hedge_delays;
    Duration min_congested_delay{};
  };

  // Returns null if requests of this size are not hedged.
  SizeClass* FindSizeClass(std::optional<uint64_t> size_bytes);

  const std::vector<double> quantiles_;
  const uint64_t max_size_bytes_;
  const double min_large_quantile_;
  double budget_per_request_ = 0;

  std::mutex mutex_;
  std::vector<SizeClass> size_classes_;
  double budget_ = 0;
};

}  // namespace wakedb
