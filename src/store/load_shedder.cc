#include "store/load_shedder.h"

#include <algorithm>
#include <cmath>

#include "base/bytes.h"
#include "base/metrics.h"
#include "runtime/sync.h"
#include "store/scale_duration.h"

namespace wakedb {
namespace {

// Up to this queueing delay there is no limit. It exceeds the mean latency of S3 on a bad day.
constexpr Duration kMaxUnshedDelay = 150ms;
// Above it, the rate starts here and halves with each kHalvingDelay. It reaches its minimum below
// half of a lease.
constexpr double kMaxBytesPerSecond = 64 * kMiB;
constexpr Duration kHalvingDelay = 35ms;
constexpr int kMaxHalvingCount = 9;
// Stands for an attempt's headers, CPU time and share of a handshake.
constexpr double kAttemptOverheadBytes = 16 * kKiB;
// A range can be far larger than its object.
constexpr uint64_t kMaxInitialChargeBytes = 512 * kKiB;
constexpr Duration kMaxPollInterval = 250ms;

// One stalled attempt does not start the shedding.
constexpr Duration kMaxSampledDelay = 1s;
constexpr Duration kMaxSampleInterval = 2s;
constexpr Duration kSmoothingDuration = 1s;
constexpr double kMinSampleWeight = 1.0 / 32;
constexpr double kMaxSampleWeight = 1.0 / 8;
// A low rate gives few samples.
constexpr double kMaxSheddingSampleWeight = 1.0 / 2;
// The lowest latency of one to two such windows counts as that of an idle bucket.
constexpr Duration kBaselineWindow = 5min;
// At 256 KiB/s and below, a queue of optional attempts drains. If the delay then falls by less than
// kMinDrainedDelay from one period to the next, the bucket is slow by itself.
constexpr int kLowRateHalvingCount = 8;
constexpr Duration kPeriodDuration = 1500ms;
// With fewer, a node would take a peak of the queue for the bucket's delay, and then lengthen it.
constexpr int64_t kMinPeriodSampleCount = 4;
constexpr Duration kMinDrainedDelay = 50ms;
// A period with fewer answers per timeout says nothing about the latency.
constexpr int64_t kMinAnswersPerTimeout = 4;
// A body needs a round trip for each doubling of TCP's window, and then flows at least this fast.
constexpr double kInitialTcpWindowBytes = 16 * kKiB;
constexpr double kMinTransferBytesPerSecond = 5e6;

}  // namespace

void LoadShedder::RecordSample(const Sample& sample) {
  const std::lock_guard lock(mutex_);
  const TimePoint now = GetTime();
  const bool is_rate_low =
      recovery_time_.load() > sample_time_ + options_.doubling_time * kLowRateHalvingCount;
  const Duration delay =
      (sample.is_write ? write_baseline_ : read_baseline_).RecordSample(sample, is_rate_low, now);
  const Duration interval = std::min(now - std::exchange(sample_time_, now), kMaxSampleInterval);
  const bool is_shedding = IsShedding();
  const double weight =
      std::clamp(ToSeconds(interval) / ToSeconds(kSmoothingDuration), kMinSampleWeight,
                 is_shedding ? kMaxSheddingSampleWeight : kMaxSampleWeight);
  queueing_delay_ += ScaleDuration(delay - queueing_delay_, weight);

  TimePoint recovery_time = recovery_time_;
  // At the target delay the rate is constant.
  if (is_shedding)
    recovery_time += ScaleDuration(interval, ToSeconds(delay) / ToSeconds(options_.target_delay));
  // A fast attempt causes no decrease, since the average may be from an overload long ago.
  if (std::min(delay, queueing_delay_) > kMaxUnshedDelay) {
    const double halving_count =
        ToSeconds(queueing_delay_ - kMaxUnshedDelay) / ToSeconds(kHalvingDelay);
    recovery_time =
        std::max(recovery_time, now + ScaleDuration(options_.doubling_time, halving_count));
  }
  recovery_time_ = std::min(recovery_time, now + options_.doubling_time * kMaxHalvingCount);
}

bool LoadShedder::WaitToChargeAttempt(uint64_t size_bytes, TimePoint deadline) {
  Duration wait = ChargeOrGetWait(size_bytes);
  if (wait == Duration::zero()) return true;
  static auto& delayed_count =
      RegisterCounter("wakedb_store_shed_attempts_total",
                      "Optional store attempts that waited or were refused on a slow bucket");
  delayed_count.Increment();
  const bool may_wait = ++waiter_count_ <= options_.max_waiter_count;
  while (may_wait && wait > Duration::zero() && GetTime() < deadline) {
    // The rate can rise at any time. The waiters' polls together are about as frequent as grants.
    const Duration interval =
        std::min<Duration>(wait * static_cast<int64_t>(waiter_count_.load()), kMaxPollInterval);
    SleepUntil(std::min(deadline, GetTime() + 1ms + AddJitter(interval)));
    wait = ChargeOrGetWait(size_bytes);
  }
  --waiter_count_;
  return wait == Duration::zero();
}

void LoadShedder::CorrectCharge(uint64_t charged_bytes, uint64_t actual_bytes) {
  if (!IsShedding()) return;
  const std::lock_guard lock(mutex_);
  debt_bytes_ += static_cast<double>(actual_bytes) -
                 static_cast<double>(std::min(charged_bytes, kMaxInitialChargeBytes));
}

Duration LoadShedder::Baseline::RecordSample(const Sample& sample, bool is_rate_low,
                                             TimePoint now) {
  if (now >= period_.end_time &&
      period_.answer_count + period_.timeout_count >= kMinPeriodSampleCount)
    FinishPeriod(now);
  period_.is_rate_low &= is_rate_low;
  if (!sample.is_answered) {
    ++period_.timeout_count;
    return kMaxSampledDelay;
  }
  const Duration first_byte_latency = sample.first_byte_latency.value_or(sample.latency);
  if (now >= window_end_time_) {
    min_latencies_ = {first_byte_latency, min_latencies_[0]};
    window_end_time_ = now + kBaselineWindow;
  }
  min_latencies_[0] = std::min(min_latencies_[0], first_byte_latency);
  const Duration baseline = std::ranges::min(min_latencies_);
  const Duration idle_latency =
      ScaleDuration(baseline, std::log2(2 + sample.size_bytes / kInitialTcpWindowBytes)) +
      ScaleDuration(1s, sample.size_bytes / kMinTransferBytesPerSecond);
  const Duration delay = std::max(sample.latency - idle_latency,
                                  sample.first_byte_latency.value_or(baseline) - baseline);
  ++period_.answer_count;
  period_.total_delay += delay;
  return std::min(delay - service_delay_, kMaxSampledDelay);
}

void LoadShedder::Baseline::FinishPeriod(TimePoint now) {
  const Period period = std::exchange(period_, {.end_time = now + kPeriodDuration});
  const std::optional<Duration> previous_delay = std::exchange(low_rate_delay_, std::nullopt);
  if (period.answer_count <= kMinAnswersPerTimeout * period.timeout_count) return;
  const Duration delay = period.total_delay / period.answer_count;
  service_delay_ = std::clamp(delay, Duration::zero(), service_delay_);
  if (!period.is_rate_low) return;
  low_rate_delay_ = delay;
  if (previous_delay && delay > *previous_delay - kMinDrainedDelay)
    service_delay_ = std::max(Duration::zero(), std::min(delay, *previous_delay));
}

Duration LoadShedder::ChargeOrGetWait(uint64_t size_bytes) {
  if (!IsShedding()) return {};
  const std::lock_guard lock(mutex_);
  const TimePoint now = GetTime();
  const double bytes_per_second =
      kMaxBytesPerSecond *
      std::exp2(ToSeconds(now - recovery_time_.load()) / ToSeconds(options_.doubling_time));
  debt_bytes_ = std::max(
      0.0, debt_bytes_ - bytes_per_second * ToSeconds(now - std::exchange(debt_time_, now)));
  if (debt_bytes_ > 0) return 1us + ScaleDuration(1s, debt_bytes_ / bytes_per_second);
  // Without jitter, all nodes would send their large requests at the same times.
  debt_bytes_ = (kAttemptOverheadBytes + std::min(size_bytes, kMaxInitialChargeBytes)) *
                ToSeconds(AddJitter(1s));
  return {};
}

}  // namespace wakedb
