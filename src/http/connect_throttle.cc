#include "http/connect_throttle.h"

#include <algorithm>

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
  if (is_connected) min_duration_ = std::min(min_duration_, now - start_time);
  if (ReduceLimitIfSlow(start_time, now)) return true;
  if (is_connected) {
    fast_connect_time_ = std::max(fast_connect_time_, start_time);
    ++max_pending_count_;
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

bool ConnectThrottle::ReduceLimitIfSlow(TimePoint start_time, TimePoint now) {
  if (now - start_time <= min_duration_ + kMaxConnectDelay) return false;
  // If another connect that started later was fast, only this one's address is slow.
  if (limits_slow_connects_ && fast_connect_time_ < start_time) {
    limit_end_time_ = now + kLimitDuration;
    max_pending_count_ = kMinPendingCount;
  }
  return true;
}

}  // namespace wakedb
