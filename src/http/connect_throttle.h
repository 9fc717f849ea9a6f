#pragma once

// Internal to the HTTP client.

#include <absl/base/thread_annotations.h>

#include <atomic>
#include <mutex>
#include <optional>
#include <set>

#include "base/time.h"

namespace wakedb {

// Limits the connects of one client's workers. A handshake costs an origin as much as many
// requests, and another connection to a saturated origin only lengthens its queue. So while
// connects are late, only probes start. After a very slow one, responses must pay for each connect
// beyond a low rate, which rises while connects are fast (journal/store-recovery.md). Thread-safe.
class ConnectThrottle {
 public:
  enum class Purpose : uint8_t {
    kSpare,
    kWaiter,
    // Its worker has no connection that a response could release.
    kBlockedWaiter,
  };

  // Both are as in HttpClientOptions.
  ConnectThrottle(bool limits_spare_connects, bool limits_slow_connects)
      : limits_spare_connects_(limits_spare_connects),
        limits_slow_connects_(limits_slow_connects) {}

  void RecordResponse();
  // Each success needs one call of FinishConnect(), with `now` as its `start_time`.
  bool TryStartConnect(Purpose purpose, TimePoint now);
  // The origin's host has accepted the TCP connection.
  void RecordAcceptance(TimePoint start_time);
  // `duration` excludes this node's own delays. Returns whether the connect was slow.
  bool FinishConnect(TimePoint start_time, TimePoint now, Duration duration, bool is_connected);
  bool IsLimited(TimePoint now);

 private:
  // Returns the credit that the connect needs, or nullopt if it must wait.
  std::optional<size_t> GetConnectCost(Purpose purpose, TimePoint now) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Makes `duration` the baseline if the limit has not changed it.
  void AdoptPathDelay(TimePoint start_time, Duration duration)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const bool limits_spare_connects_;
  const bool limits_slow_connects_;
  // In responses.
  std::atomic<size_t> credit_ = 0;

  std::mutex mutex_;
  // The duration of a connect to an idle origin.
  Duration baseline_ ABSL_GUARDED_BY(mutex_) = 1s;
  // Their start times.
  std::multiset<TimePoint> pending_connects_ ABSL_GUARDED_BY(mutex_);
  // The latest start of any connect, of an accepted one, and of one that was not slow.
  TimePoint last_connect_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  TimePoint accepted_connect_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  TimePoint fast_connect_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  TimePoint limit_end_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  TimePoint restart_end_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  // The connects that have ended since then took about `duration`.
  struct SteadyPeriod {
    TimePoint start_time;
    Duration duration;
  };
  std::optional<SteadyPeriod> steady_period_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
