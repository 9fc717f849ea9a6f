#include "http/connect_throttle.h"

#include <algorithm>

namespace wakedb {
namespace {

// S3 closes a connection after 100 requests, so this allows its replacement and two more.
constexpr size_t kResponsesPerConnect = 32;
constexpr size_t kMaxCredit = 64 * kResponsesPerConnect;
// A connect that takes this much longer than the fastest one is slow.
constexpr Duration kMaxConnectDelay = 500ms;
// Each fast connect adds 1, so the rate grows exponentially.
constexpr int kMinConnectsPerSecond = 2;
constexpr Duration kLimitDuration = 5s;

}  // namespace

void ConnectThrottle::RecordResponse() {
  if (credit_ < kMaxCredit) ++credit_;
}

void ConnectThrottle::RecordCompleteConnect(TimePoint start_time, TimePoint now) {
  const std::lock_guard lock(mutex_);
  min_duration_ = std::min(min_duration_, now - start_time);
  if (LimitRateIfSlow(start_time, now)) return;
  fast_connect_time_ = std::max(fast_connect_time_, start_time);
  if (now < limit_end_time_) ++connects_per_second_;
}

void ConnectThrottle::RecordIncompleteConnect(TimePoint start_time, TimePoint now) {
  const std::lock_guard lock(mutex_);
  LimitRateIfSlow(start_time, now);
}

TimePoint ConnectThrottle::TryChargeConnect(bool is_spare, TimePoint now) {
  const std::lock_guard lock(mutex_);
  const bool is_limited = now < limit_end_time_;
  if ((!is_limited && !(is_spare && limits_spare_connects_)) || TryChargeCredit()) return now;
  if (is_spare) return kNoDeadline;
  if (now < next_connect_time_) return next_connect_time_;
  next_connect_time_ = now + Duration(1s) / connects_per_second_;
  return now;
}

bool ConnectThrottle::TryChargeCredit() {
  if (credit_ < kResponsesPerConnect) return false;
  credit_ -= kResponsesPerConnect;
  return true;
}

bool ConnectThrottle::LimitRateIfSlow(TimePoint start_time, TimePoint now) {
  if (now - start_time <= min_duration_ + kMaxConnectDelay) return false;
  // If another connect that started later was fast, only this one's address is slow.
  if (limits_slow_connects_ && fast_connect_time_ < start_time) {
    limit_end_time_ = now + kLimitDuration;
    connects_per_second_ = kMinConnectsPerSecond;
  }
  return true;
}

}  // namespace wakedb
