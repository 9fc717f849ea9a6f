#include "store/congestion_window.h"

#include <algorithm>
#include <utility>

#include "store/scale_duration.h"

namespace wakedb {
namespace {

constexpr Duration kMinInterval = 100ms;
// The median of this many S3 latencies has a standard error of about 13%.
constexpr size_t kMinSampleCount = 32;
// A small window gives few samples. This many suffice if they are far above the target.
constexpr size_t kMinSlowSampleCount = 4;
// With fewer samples per timeout, an interval has loss.
constexpr size_t kMinSamplesPerTimeout = 8;
// The target latency, relative to the baseline.
constexpr double kTargetFactor = 1.6;
constexpr Duration kMaxTargetQueueingDelay = 100ms;
// The window shrinks above this multiple of the target latency.
constexpr double kDecreaseRatio = 1.4;
// Per interval.
constexpr double kMinIncreaseFactor = 1.05;
constexpr double kMaxIncreaseFactor = 2;
constexpr double kBaselineSmoothingFactor = 1.0 / 64;
constexpr double kMaxUnusedFactor = 8;
// Latency that does not fall with this decrease of the bytes in flight is not caused by them.
constexpr double kConclusiveDecreaseFactor = 2.5;
// Neither is latency with this little in flight.
constexpr double kMaxHarmlessBytes = 2.5 * kMiB;
// Other nodes may cause it, so that raises the baseline by at most this much.
constexpr Duration kMaxUnverifiedRise = 50ms;
// Nodes that share a queue have all reached the smallest window within this time.
constexpr Duration kMinPlateauDuration = 3s;
constexpr Duration kFormerTargetLifetime = 10min;
// A worker is busy mostly with other work, so a smaller window would not shorten the wait for it.
// That wait is subtracted from the latency, up to a limit that keeps attempts from timing out.
constexpr double kSchedulingDelaysPerAttempt = 4;
constexpr Duration kMaxWorkerDelay = 200ms;
// With this little in flight and no complete interval for this long, the state is outdated.
constexpr size_t kMaxIdleBytes = 256 * kKiB;
constexpr Duration kMinIdleDuration = 1s;
constexpr Duration kMinCongestedIdleDuration = 10s;
// Allows for sampling error.
constexpr double kToleranceFactor = 1.25;

}  // namespace

void CongestionWindow::RestartIfIdle(TimePoint now, size_t in_flight_bytes) {
  const bool was_congested = previous_latency_ratio_ > 1;
  if (in_flight_bytes > kMaxIdleBytes ||
      now < interval_end_time_ + (was_congested ? kMinCongestedIdleDuration : kMinIdleDuration))
    return;
  // The next interval may be in the queue of other nodes.
  const Duration verified_baseline = was_congested ? Duration::max() : verified_baseline_;
  *this = CongestionWindow(min_target_latency_);
  verified_baseline_ = verified_baseline;
}

bool CongestionWindow::HasLoss() const {
  return timeout_count_ >= kMinSlowSampleCount &&
         kMinSamplesPerTimeout * timeout_count_ >= latencies_.size();
}

void CongestionWindow::RecordSample(TimePoint now, const Sample& sample, size_t end_bytes) {
  if (latencies_.empty()) interval_end_time_ = now + kMinInterval;
  latencies_.push_back(sample.latency);
  start_bytes_sum_ += sample.start_bytes;
  scheduling_delay_sum_ += sample.scheduling_delay;
  const bool is_slow = baseline_ > Duration::zero() &&
                       sample.latency > ScaleDuration(GetTargetLatency(), 2 * kDecreaseRatio);
  slow_count_ += is_slow;
  timeout_count_ += sample.has_timed_out;
  const bool is_conclusive = is_slow && end_bytes > kMaxIdleBytes &&
                             slow_count_ >= kMinSlowSampleCount &&
                             (2 * slow_count_ > latencies_.size() || HasLoss());
  if ((latencies_.size() < kMinSampleCount && !is_conclusive) || now < interval_end_time_) return;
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
  slow_count_ = 0;
  timeout_count_ = 0;
  scheduling_delay_sum_ = {};
}

Duration CongestionWindow::GetTargetLatency() const {
  return std::max(min_target_latency_, std::min(ScaleDuration(baseline_, kTargetFactor),
                                                baseline_ + kMaxTargetQueueingDelay));
}

void CongestionWindow::VerifyBaseline(TimePoint now, Duration median, double mean_start_bytes) {
  if (std::min(window_bytes_, mean_start_bytes) > kMinWindowBytes || HasLoss() ||
      median <= ScaleDuration(GetTargetLatency(), kDecreaseRatio)) {
    plateau_ = {};
    return;
  }
  // A queue that is draining is no plateau.
  if (plateau_.start_time == kNoDeadline || 2 * median < plateau_.first_median)
    plateau_ = {now, median, median};
  plateau_.min_median = std::min(plateau_.min_median, median);
  if (now < plateau_.start_time + kMinPlateauDuration) return;
  if (now >= former_target_.expiry_time) former_target_.latency = GetTargetLatency();
  former_target_.expiry_time = now + kFormerTargetLifetime;
  verified_baseline_ = baseline_ = std::exchange(plateau_, {}).min_median;
  window_bytes_ *= kConclusiveDecreaseFactor;
}

void CongestionWindow::UpdateWindow(TimePoint now, Duration median, double mean_start_bytes,
                                    double end_bytes) {
  if (baseline_ == Duration::zero())
    baseline_ = std::min(median - kMaxUnverifiedRise, verified_baseline_) + kMaxUnverifiedRise;
  baseline_ = std::min(baseline_, ScaleDuration(median, kToleranceFactor));
  verified_baseline_ = std::min(verified_baseline_, baseline_);
  VerifyBaseline(now, median, mean_start_bytes);
  const Duration adoptable_latency = std::min(median, verified_baseline_ + kMaxUnverifiedRise);
  const Duration target = GetTargetLatency();
  const double ratio = ToSeconds(median) / ToSeconds(target);
  // One slow interval can be a pause of the process, or the slowest attempts of a burst.
  const bool is_persistent = std::exchange(previous_latency_ratio_, ratio) > 1 && ratio > 1;
  if (is_persistent || (now < former_target_.expiry_time && median > former_target_.latency))
    recovery_timer_.RecordOverload(now);

  if (mean_start_bytes > peak_.start_bytes) peak_ = {mean_start_bytes, median};
  if (HasLoss()) {
    baseline_ = verified_baseline_;
    window_bytes_ = std::min(window_bytes_, mean_start_bytes / std::max(2.0, ratio));
    peak_ = {};
  } else if (ratio <= kDecreaseRatio) {
    peak_ = {};
    // While the window limits the load, latency includes queueing and is no baseline.
    if (mean_start_bytes < window_bytes_ / 4) {
      baseline_ += ScaleDuration(adoptable_latency - baseline_, kBaselineSmoothingFactor);
    }
    window_bytes_ *= std::clamp(1 / ratio, kMinIncreaseFactor, kMaxIncreaseFactor);
  } else if (baseline_ < adoptable_latency &&
             (mean_start_bytes <= kMaxHarmlessBytes ||
              (mean_start_bytes < peak_.start_bytes / kConclusiveDecreaseFactor &&
               ScaleDuration(median, kToleranceFactor) > peak_.median_latency))) {
    baseline_ = adoptable_latency;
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
