#include "store/hedge_policy.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <span>

#include "base/bytes.h"
#include "store/scale_duration.h"

namespace wakedb {
namespace {

// Until a size class has samples, only stalls are hedged.
constexpr Duration kInitialDelay = 250ms;
// Latency below this is mostly CPU time, which a hedge only adds to.
constexpr Duration kMinDelay = 5ms;
constexpr double kMinDeferredQuantile = 0.75;
// A delayed hedge hardly changes the mean latency, so it only needs to cover stragglers.
constexpr double kMinStragglerQuantile = 0.9;
// A transfer is slow if it takes this many times as long as the recent ones.
constexpr double kSlowTransferFactor = 2;
constexpr double kInitialSecondsPerByte = 1 / 50e6;
constexpr double kTransferSmoothingFactor = 1.0 / 32;
constexpr size_t kSamplesPerUpdate = 16;
// The budget exceeds the expected hedge rate by this factor.
constexpr double kBudgetMargin = 1.2;
// The budget accumulates over at most this many requests.
constexpr double kBudgetWindow = 256;
// A round of one GET has two more immediate hedges for each earlier round, within these bounds.
constexpr size_t kMinImmediateCount = 2;
constexpr size_t kMaxImmediateCount = 8;
// The count at which a further attempt gains the same time in rounds of every width.
constexpr double kRoundWidthExponent = -0.4;
// One hedge gains 0.17 on a store where it shares half its variance with the first attempt. It
// gains less if their latencies are nearly equal, or consist mostly of waits for a worker.
constexpr double kMinRepeatedGain = 0.08;
constexpr double kGainSmoothingFactor = 1.0 / 256;

// Class 0 is the unknown size, class 1 is below 128 KiB, and each further class doubles.
size_t GetSizeClassIndex(std::optional<uint64_t> size_bytes) {
  return size_bytes ? 1 + std::bit_width(*size_bytes / (128 * kKiB)) : 0;
}

// The Kaplan-Meier estimate: a cancelled attempt passes its weight on to the slower samples.
Duration EstimateQuantile(std::span<const HedgePolicy::Sample> sorted_samples, double quantile) {
  double slower_fraction = 1;
  for (size_t index = 0; index < sorted_samples.size(); ++index) {
    if (sorted_samples[index].is_cancelled) continue;
    slower_fraction *= 1 - 1.0 / (sorted_samples.size() - index);
    if (slower_fraction < 1 - quantile) return sorted_samples[index].latency;
  }
  return sorted_samples.back().latency;
}

std::array<std::vector<double>, kHedgeScheduleCount> BuildSchedules(
    std::span<const double> early_quantiles, std::vector<double> late_quantiles) {
  using enum HedgeSchedule;
  std::array<std::vector<double>, kHedgeScheduleCount> schedules;
  const auto add_hedge = [&](HedgeSchedule schedule, double quantile) {
    schedules[std::to_underlying(schedule)].push_back(quantile);
  };
  schedules[std::to_underlying(kLate)] = std::move(late_quantiles);
  if (early_quantiles.empty()) return schedules;
  add_hedge(kCongested, std::max(early_quantiles.front(), kMinStragglerQuantile));
  for (const double quantile : early_quantiles) {
    add_hedge(kEarly, quantile);
    add_hedge(kDeferred, std::lerp(kMinDeferredQuantile, 1.0, quantile));
    const bool follows_immediate_hedge = quantile > 0 && early_quantiles.front() == 0;
    add_hedge(kCostly,
              follows_immediate_hedge ? std::max(quantile, kMinStragglerQuantile) : quantile);
  }
  return schedules;
}

}  // namespace

double CountImmediateHedges(size_t request_count, size_t previous_round_count) {
  const size_t count = std::min(kMinImmediateCount + 2 * previous_round_count, kMaxImmediateCount);
  return std::max(1.0, count * std::pow(request_count, kRoundWidthExponent));
}

HedgePolicy::HedgePolicy(const std::vector<double>& early_quantiles,
                         std::vector<double> late_quantiles, uint64_t max_size_bytes)
    : quantiles_(BuildSchedules(early_quantiles, std::move(late_quantiles))),
      max_size_bytes_(max_size_bytes),
      seconds_per_byte_(kInitialSecondsPerByte) {
  SizeClass initial_class;
  for (size_t index = 0; index < kHedgeScheduleCount; ++index) {
    HedgeDelays& delays = initial_class.hedge_delays[index];
    for (const double quantile : quantiles_[index]) {
      WAKEDB_CHECK(quantile >= 0 && quantile < 1);
      budget_per_request_[index] += kBudgetMargin * (1 - quantile);
      delays.emplace_back(kInitialDelay * (delays.size() + 1));
    }
  }
  // Congestion lengthens the tail before the quantiles follow, and stalls must still be hedged.
  budget_per_request_.back() = budget_per_request_.front();
  size_classes_.assign(GetSizeClassIndex(max_size_bytes) + 1, initial_class);
  budget_ = max_budget_ = kBudgetWindow * std::ranges::max(budget_per_request_);
}

HedgeDelays HedgePolicy::PlanHedges(std::optional<uint64_t> size_bytes, HedgeSchedule schedule,
                                    size_t repeat_count) {
  const SizeClass* size_class = FindSizeClass(size_bytes);
  if (size_class == nullptr) return {};
  const std::lock_guard lock(mutex_);
  HedgeDelays delays = size_class->hedge_delays[std::to_underlying(schedule)];
  if (delays.empty() || delays.front() > Duration() || immediate_gain_ < kMinRepeatedGain)
    repeat_count = 0;
  delays.insert(delays.begin(), repeat_count, Duration());
  budget_ = std::min(budget_ + budget_per_request_[std::to_underlying(schedule)] + repeat_count,
                     max_budget_);
  return delays;
}

Duration HedgePolicy::GetMaxTransferTime(uint64_t body_bytes) const {
  return kMinDelay + ScaleDuration(1s, kSlowTransferFactor * seconds_per_byte_ * body_bytes);
}

bool HedgePolicy::TryChargeHedge(const std::function<bool()>& acquire_permit) {
  const std::lock_guard lock(mutex_);
  if (budget_ < 1 || !acquire_permit()) return false;
  --budget_;
  return true;
}

void HedgePolicy::RecordSample(std::optional<uint64_t> size_bytes, Sample sample) {
  SizeClass* size_class = FindSizeClass(size_bytes);
  if (size_class == nullptr) return;
  std::unique_lock lock(mutex_);
  if (sample.seconds_per_byte > 0) {
    seconds_per_byte_ = std::lerp(seconds_per_byte_.load(), double{sample.seconds_per_byte},
                                  kTransferSmoothingFactor);
  }
  size_class->samples[size_class->sample_count++ % size_class->samples.size()] = sample;
  if (size_class->sample_count % kSamplesPerUpdate != 0) return;
  auto samples = size_class->samples;
  const size_t sample_count = std::min(size_class->sample_count, samples.size());
  lock.unlock();

  const std::span sorted_samples(samples.data(), sample_count);
  std::ranges::sort(sorted_samples);
  const auto get_quantile = std::bind_front(EstimateQuantile, sorted_samples);
  std::array<HedgeDelays, kHedgeScheduleCount> delays;
  for (size_t index = 0; index < kHedgeScheduleCount; ++index) {
    for (const double quantile : quantiles_[index]) {
      const bool is_immediate = quantile == 0 && get_quantile(0.5) > kMinDelay;
      delays[index].push_back(is_immediate ? Duration()
                                           : std::max(get_quantile(quantile), kMinDelay));
    }
  }
  lock.lock();
  size_class->hedge_delays = std::move(delays);
}

void HedgePolicy::RecordImmediateGain(double gain) {
  const std::lock_guard lock(mutex_);
  immediate_gain_ = std::lerp(immediate_gain_, gain, kGainSmoothingFactor);
}

HedgePolicy::SizeClass* HedgePolicy::FindSizeClass(std::optional<uint64_t> size_bytes) {
  return size_bytes > max_size_bytes_ ? nullptr : &size_classes_[GetSizeClassIndex(size_bytes)];
}

}  // namespace wakedb
