#include "store/hedge_policy.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <span>

#include "base/bytes.h"

namespace wakedb {
namespace {

// Until a size class has samples, only stalls are hedged.
constexpr Duration kInitialDelay = 250ms;
// Latency below this is mostly CPU time, which a hedge only adds to.
constexpr Duration kMinDelay = 5ms;
constexpr double kMinDeferredQuantile = 0.75;
constexpr double kMinCongestedQuantile = 0.9;
constexpr size_t kSamplesPerUpdate = 16;
// The budget exceeds the expected hedge rate by this factor.
constexpr double kBudgetMargin = 1.2;
// The budget accumulates over at most this many requests.
constexpr double kBudgetWindow = 256;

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

}  // namespace

HedgePolicy::HedgePolicy(std::vector<double> early_quantiles, std::vector<double> late_quantiles,
                         uint64_t max_size_bytes)
    : quantiles_{std::move(early_quantiles), {}, std::move(late_quantiles)},
      max_size_bytes_(max_size_bytes) {
  for (const double quantile : quantiles_.front()) {
    quantiles_[std::to_underlying(HedgeSchedule::kDeferred)].push_back(
        std::lerp(kMinDeferredQuantile, 1.0, quantile));
  }
  if (!quantiles_.front().empty())
    quantiles_.back().push_back(std::max(quantiles_.front().front(), kMinCongestedQuantile));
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

HedgeDelays HedgePolicy::PlanHedges(std::optional<uint64_t> size_bytes, HedgeSchedule schedule) {
  const SizeClass* size_class = FindSizeClass(size_bytes);
  if (size_class == nullptr) return {};
  const std::lock_guard lock(mutex_);
  budget_ = std::min(budget_ + budget_per_request_[std::to_underlying(schedule)], max_budget_);
  return size_class->hedge_delays[std::to_underlying(schedule)];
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

HedgePolicy::SizeClass* HedgePolicy::FindSizeClass(std::optional<uint64_t> size_bytes) {
  return size_bytes > max_size_bytes_ ? nullptr : &size_classes_[GetSizeClassIndex(size_bytes)];
}

}  // namespace wakedb
