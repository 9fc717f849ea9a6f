#include "http/connect_throttle.h"

#include <algorithm>
#include <utility>

namespace wakedb {
namespace {

// S3 closes a connection after 100 requests, so this allows its replacement and two more.
constexpr size_t kResponsesPerConnect = 32;
constexpr size_t kMaxCredit = 64 * kResponsesPerConnect;
// A connect that takes this much longer than the fastest one is slow.
constexpr Duration kMaxConnectDelay = 500ms;
// Each fast connect adds 1, so the limit doubles in each round.
constexpr size_t kMinPendingCount = 1;
constexpr Duration kLimitDuration = 5s;
// The origin may have lost the pending connects, so this long after the last, one more may start.
constexpr Duration kProbeInterval = 1s;

}  // namespace

void ConnectThrottle::RecordResponse() {
  if (credit_ < kMaxCredit) ++credit_;
}

bool ConnectThrottle::TryStartConnect(bool is_spare, TimePoint now) {
  const std::lock_guard lock(mutex_);
  const bool is_limited = now < limit_end_time_;
  if (is_limited && pending_count_ >= max_pending_count_ &&
      (is_spare || now < last_connect_time_ + kProbeInterval))
    return false;
  if (is_spare && (is_limited || limits_spare_connects_)) {
    if (credit_ < kResponsesPerConnect) return false;
    credit_ -= kResponsesPerConnect;
  }
  ++pending_count_;
  last_connect_time_ = now;
  return true;
}

bool ConnectThrottle::FinishConnect(TimePoint start_time, TimePoint now, bool is_connected) {
  const std::lock_guard lock(mutex_);
  --pending_count_;
  if (is_connected) {
    min_duration_ = std::min(min_duration_, now - start_time);
    AdoptPathDelay(start_time, now);
  }
  if (ReduceLimitIfSlow(start_time, now)) return true;
  if (is_connected) {
    fast_connect_time_ = std::max(fast_connect_time_, start_time);
    ++max_pending_count_;
    reduction_time_ = kNoDeadline;
  }
  return false;
}

void ConnectThrottle::RecordPendingConnect(TimePoint start_time, TimePoint now) {
  const std::lock_guard lock(mutex_);
  ReduceLimitIfSlow(start_time, now);
}

bool ConnectThrottle::IsLimited(TimePoint now) {
  const std::lock_guard lock(mutex_);
  return now < limit_end_time_;
}

// With all clients at the lowest limit, a queue at the origin drains, and a slow path stays slow.
void ConnectThrottle::AdoptPathDelay(TimePoint start_time, TimePoint now) {
  const Duration duration = now - start_time;
  if (start_time < reduction_time_ || duration <= min_duration_ + kMaxConnectDelay) return;
  if (std::chrono::abs(duration - std::exchange(limited_duration_, duration)) >
      kMaxConnectDelay / 2)
    return;
  min_duration_ = duration;
  limit_end_time_ = now;
}

bool ConnectThrottle::ReduceLimitIfSlow(TimePoint start_time, TimePoint now) {
  if (now - start_time <= min_duration_ + kMaxConnectDelay) return false;
  // If another connect that started later was fast, only this one's address is slow.
  if (limits_slow_connects_ && fast_connect_time_ < start_time) {
    if (reduction_time_ > now || now >= limit_end_time_) {
      reduction_time_ = now;
      limited_duration_ = {};
    }
    limit_end_time_ = now + kLimitDuration;
    max_pending_count_ = kMinPendingCount;
  }
  return true;
}

}  // namespace wakedb
