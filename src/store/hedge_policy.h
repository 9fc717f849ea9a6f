#pragma once

#include <array>
#include <atomic>
#include <boost/container/small_vector.hpp>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "base/time.h"

namespace wakedb {

enum class HedgeSchedule : uint8_t {
  kEarly,
  kDeferred,  // As many hedges as kEarly, but only for the slowest 25% of the requests.
  kCostly,    // The immediate hedges of kEarly, and its others only for stragglers.
  kLate,
  kCongested,  // At most one hedge, for the slowest tenth of the requests.
};
inline constexpr size_t kHedgeScheduleCount = 5;

using HedgeDelays = boost::container::small_vector<Duration, 8>;

// How many immediate hedges each of the `request_count` parallel GETs of a round is worth. It is at
// least 1, and highest in narrow rounds, which gain most per attempt, and in late rounds, which
// only the slowest wakes have (journal/hedges-by-round.md).
double CountImmediateHedges(size_t request_count, size_t previous_round_count);

// Decides when requests of one operation are hedged, from the recent latency of attempts of
// similar size. A `size_bytes` of nullopt means unknown. Thread-safe.
class HedgePolicy {
 public:
  struct Sample {
    // For a large body, the time to its first byte.
    Duration latency;
    // The attempt would have taken longer than `latency`.
    bool is_cancelled = false;
    // Of the complete transfer of a large body, or 0.
    float seconds_per_byte = 0;

    auto operator<=>(const Sample&) const = default;
  };

  // Requests above `max_size_bytes` are not hedged. The quantiles are as in StoreSchedulerOptions.
  HedgePolicy(const std::vector<double>& early_quantiles, std::vector<double> late_quantiles,
              uint64_t max_size_bytes);

  // Adds one request's share to the budget, and returns the ages at which to hedge that request.
  // An immediate hedge is repeated `repeat_count` times, unless recent ones have gained little.
  HedgeDelays PlanHedges(std::optional<uint64_t> size_bytes, HedgeSchedule schedule,
                         size_t repeat_count = 0);
  // A transfer that takes longer than this from its first byte is unusually slow.
  Duration GetMaxTransferTime(uint64_t body_bytes) const;
  // Charges one hedge if the budget covers it and `acquire_permit` then succeeds. The budget stops
  // a sudden rise in latency from multiplying the load before the quantiles follow it.
  bool TryChargeHedge(const std::function<bool()>& acquire_permit);
  // Attempts that lost to a hedge are recorded too, or the quantiles would drift down.
  void RecordSample(std::optional<uint64_t> size_bytes, Sample sample);
  // `gain` is the share of a first attempt's latency that the immediate hedges of its request
  // saved.
  void RecordImmediateGain(double gain);

 private:
  struct SizeClass {
    // A ring buffer.
    std::array<Sample, 256> samples{};
    size_t sample_count = 0;
    std::array<HedgeDelays, kHedgeScheduleCount> hedge_delays;
  };

  // Returns null if requests of this size are not hedged.
  SizeClass* FindSizeClass(std::optional<uint64_t> size_bytes);

  std::array<std::vector<double>, kHedgeScheduleCount> quantiles_;
  const uint64_t max_size_bytes_;
  std::array<double, kHedgeScheduleCount> budget_per_request_{};
  double max_budget_ = 0;

  // A moving average. Written under `mutex_`.
  std::atomic<double> seconds_per_byte_;

  std::mutex mutex_;
  std::vector<SizeClass> size_classes_;
  double budget_ = 0;
  // A moving average.
  double immediate_gain_ = 0;
};

}  // namespace wakedb
