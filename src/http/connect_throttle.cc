#include "http/connect_throttle.h"

#include <algorithm>
#include <cmath>

namespace wakedb {
namespace {

// S3 closes a connection after 100 requests, so this allows its replacement and two more.
constexpr size_t kResponsesPerSpareConnect = 32;
// During the limit, handshakes then take a tenth of the time of a typical origin.
constexpr size_t kResponsesPerLimitedConnect = 64;
constexpr size_t kMaxCredit = 64 * kResponsesPerSpareConnect;
// A connect that takes this much longer than the baseline is slow, and restarts a running limit.
constexpr Duration kSlowDelay = 50ms;
// Only this delay starts a limit. The jitter of a healthy origin must neither start one, nor keep
// it running for longer than kMaxRestartPeriod.
constexpr Duration kLimitingDelay = 500ms;
constexpr Duration kMaxRestartPeriod = 30s;
// During the limit, one connect per interval needs no credit. That interval halves each second.
constexpr Duration kInitialFreeInterval = 4s;
constexpr Duration kLimitDuration = 8s;
// The origin may have lost the pending connects. One that has accepted them is probed less often,
// because it computes every handshake when it resumes.
constexpr Duration kMinProbeInterval = 1s;
constexpr Duration kMaxProbeInterval = 4s;
// Connects that differ by less than this fraction for this long show the delay of the path.
constexpr int kSteadyToleranceDivisor = 10;
constexpr Duration kMinSteadyDuration = 2s;

}  // namespace

void ConnectThrottle::RecordResponse() {
  if (credit_ < kMaxCredit) ++credit_;
}

bool ConnectThrottle::TryStartConnect(Purpose purpose, TimePoint now) {
  const std::lock_guard lock(mutex_);
  const std::optional<size_t> cost = GetConnectCost(purpose, now);
  if (!cost || credit_ < *cost) return false;
  credit_ -= *cost;
  pending_connects_.insert(now);
  last_connect_time_ = std::max(last_connect_time_, now);
  return true;
}

std::optional<size_t> ConnectThrottle::GetConnectCost(Purpose purpose, TimePoint now) const {
  using enum Purpose;
  // If a connect that started later was fast, only the address of an earlier one is slow.
  const auto oldest = pending_connects_.upper_bound(fast_connect_time_);
  const bool has_pending = oldest != pending_connects_.end();
  // A single late connect may have a dead address.
  if (limits_slow_connects_ && has_pending && now - *oldest > baseline_ + kSlowDelay &&
      std::next(oldest) != pending_connects_.end()) {
    const Duration probe_interval =
        accepted_connect_time_ == last_connect_time_
            ? std::clamp(now - *oldest, kMinProbeInterval, kMaxProbeInterval)
            : kMinProbeInterval;
    if (purpose == kSpare || now < last_connect_time_ + probe_interval) return std::nullopt;
    return 0;
  }
  if (now >= limit_end_time_)
    return purpose == kSpare && limits_spare_connects_ ? kResponsesPerSpareConnect : 0;
  if (purpose == kBlockedWaiter && !has_pending) return 0;
  const double halving_count = ToSeconds(now + kLimitDuration - limit_end_time_);
  const bool is_free = purpose != kSpare &&
                       now >= last_connect_time_ + kInitialFreeInterval / std::exp2(halving_count);
  return is_free ? 0 : kResponsesPerLimitedConnect;
}

void ConnectThrottle::RecordAcceptance(TimePoint start_time) {
  const std::lock_guard lock(mutex_);
  accepted_connect_time_ = std::max(accepted_connect_time_, start_time);
}

bool ConnectThrottle::FinishConnect(TimePoint start_time, TimePoint now, Duration duration,
                                    bool is_connected) {
  const std::lock_guard lock(mutex_);
  pending_connects_.erase(pending_connects_.find(start_time));
  if (is_connected) {
    baseline_ = std::min(baseline_, duration);
    AdoptPathDelay(start_time, duration);
  }
  if (duration <= baseline_ + kSlowDelay) {
    if (is_connected) fast_connect_time_ = std::max(fast_connect_time_, start_time);
    return false;
  }
  if (!limits_slow_connects_ || fast_connect_time_ >= start_time) return true;
  const bool starts_limit = duration > baseline_ + kLimitingDelay;
  if (starts_limit) restart_end_time_ = now + kMaxRestartPeriod;
  if (starts_limit || now < std::min(limit_end_time_, restart_end_time_)) {
    limit_end_time_ = now + kLimitDuration;
    credit_ = 0;
  }
  return true;
}

bool ConnectThrottle::IsLimited(TimePoint now) {
  const std::lock_guard lock(mutex_);
  return now < limit_end_time_;
}

// While all clients are limited, an origin's queue changes, and a path's delay does not.
void ConnectThrottle::AdoptPathDelay(TimePoint start_time, Duration duration) {
  if (!steady_period_ ||
      std::chrono::abs(duration - steady_period_->duration) > duration / kSteadyToleranceDivisor) {
    steady_period_ = {start_time, duration};
  } else if (start_time >= steady_period_->start_time + kMinSteadyDuration &&
             duration > baseline_ + kLimitingDelay) {
    limit_end_time_ = TimePoint::min();
    baseline_ = duration;
  }
}

}  // namespace wakedb
