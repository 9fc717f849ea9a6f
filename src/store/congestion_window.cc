#include "store/congestion_window.h"

#include <algorithm>
#include <utility>

#include "store/scale_duration.h"

namespace wakedb {
namespace {

constexpr Duration kMinInterval = 100ms;
// The median of this many S3 latencies has a standard error of about 13%.
constexpr size_t kMinSampleCount = 32;
// The target latency, relative to the baseline.
constexpr double kTargetFactor = 1.6;
// The window shrinks above this multiple of the target latency.
constexpr double kDecreaseRatio = 1.4;
// Per interval.
constexpr double kMinIncreaseFactor = 1.05;
constexpr double kMaxIncreaseFactor = 2;
constexpr double kBaselineSmoothingFactor = 1.0 / 64;
constexpr double kMaxUnusedFactor = 8;
// Latency that does not fall with this decrease of the bytes in flight is not caused by them.
constexpr double kConclusiveDecreaseFactor = 2.5;
// A worker is busy mostly with other work, so a smaller window would not shorten the wait for it.
// That wait is subtracted from the latency, up to a limit that keeps attempts from timing out.
constexpr double kSchedulingDelaysPerAttempt = 4;
constexpr Duration kMaxWorkerDelay = 200ms;
// With this little in flight and no complete interval for this long, the state is outdated.
constexpr size_t kMaxIdleBytes = 256 * kKiB;
constexpr Duration kMinIdleDuration = 1s;
// Allows for sampling error.
constexpr double kToleranceFactor = 1.25;

}  // namespace

void CongestionWindow::RestartIfIdle(TimePoint now, size_t in_flight_bytes) {
  if (in_flight_bytes <= kMaxIdleBytes && now >= interval_end_time_ + kMinIdleDuration)
    *this = CongestionWindow(min_target_latency_);
}

void CongestionWindow::RecordSample(TimePoint now, const Sample& sample, size_t end_bytes) {
  if (latencies_.empty()) interval_end_time_ = now + kMinInterval;
  latencies_.push_back(sample.latency);
  start_bytes_sum_ += sample.start_bytes;
  scheduling_delay_sum_ += sample.scheduling_delay;
  if (latencies_.size() < kMinSampleCount || now < interval_end_time_) return;
  const auto median = latencies_.begin() + latencies_.size() / 2;
  std::ranges::nth_element(latencies_, median);
  const Duration worker_delay = std::min(
      kMaxWorkerDelay,
      ScaleDuration(scheduling_delay_sum_, kSchedulingDelaysPerAttempt / latencies_.size()));
  // The estimate must not lower the baseline.
  const Duration store_latency = std::max(*median - worker_delay, std::min(*median, baseline_));
  UpdateWindow(now, std::max<Duration>(store_latency, 1us), start_bytes_sum_ / latencies_.size(),
               end_bytes);
  latencies_.clear();
  start_bytes_sum_ = 0;
  scheduling_delay_sum_ = {};
}

Duration CongestionWindow::GetTargetLatency() const {
  return std::max(min_target_latency_, ScaleDuration(baseline_, kTargetFactor));
}

void CongestionWindow::UpdateWindow(TimePoint now, Duration median, double mean_start_bytes,
                                    double end_bytes) {
  if (baseline_ == Duration::zero()) baseline_ = median;
  baseline_ = std::min(baseline_, ScaleDuration(median, kToleranceFactor));
  const Duration target = GetTargetLatency();
  const double ratio = ToSeconds(median) / ToSeconds(target);
  // One slow interval can be a pause of the process, or the slowest attempts of a burst.
  const bool is_persistent = std::exchange(previous_latency_ratio_, ratio) > 1 && ratio > 1;
  if (is_persistent) recovery_timer_.RecordOverload(now);

  if (mean_start_bytes > peak_.start_bytes) peak_ = {mean_start_bytes, median};
  if (ratio <= kDecreaseRatio) {
    peak_ = {};
    // While the window limits the load, latency includes queueing and is no baseline.
    if (mean_start_bytes < window_bytes_ / 4) {
      baseline_ += ScaleDuration(median - baseline_, kBaselineSmoothingFactor);
    }
    window_bytes_ *= std::clamp(1 / ratio, kMinIncreaseFactor, kMaxIncreaseFactor);
  } else if (mean_start_bytes <= kToleranceFactor * kMinWindowBytes ||
             (mean_start_bytes < peak_.start_bytes / kConclusiveDecreaseFactor &&
              ScaleDuration(median, kToleranceFactor) > peak_.median_latency)) {
    baseline_ = median;
    window_bytes_ *= kConclusiveDecreaseFactor;
    peak_ = {};
  } else {
    window_bytes_ =
        std::min(window_bytes_, is_persistent ? mean_start_bytes / ratio
                                              : std::max(end_bytes, 2 * mean_start_bytes));
  }
  window_bytes_ = std::clamp(window_bytes_, kMinWindowBytes,
                             std::max(kIdleWindowBytes, kMaxUnusedFactor * mean_start_bytes));
}

}  // namespace wakedb
