#pragma once

#include <array>
#include <limits>
#include <mutex>

#include "base/fair_queue.h"
#include "runtime/sync.h"
#include "store/adaptive_limit.h"
#include "store/scheduled_store.h"
#include "store/store_metrics.h"

namespace wakedb {

// The permits of one bucket or one key partition, and the attempts that wait for them. It limits
// the number of attempts by the 503s that they get, and their bytes by SetWindowBytes().
// Every call needs the caller's mutex.
class PermitPool {
 public:
  PermitPool(const StoreSchedulerOptions& options, prometheus::Gauge& queue_length_gauge,
             Duration grace_period)
      : max_concurrency_(options.max_concurrency),
        max_queue_length_(options.max_queue_length),
        queue_length_gauge_(queue_length_gauge),
        limit_(options.max_concurrency, grace_period) {}

  // Releases `lock` while it waits. Returns false if the request is shed, or at `context.deadline`.
  bool AcquirePermit(std::unique_lock<std::mutex>& lock, const StoreContext& context,
                     size_t size_bytes);
  bool HasHedgeCapacity(StorePriority priority) const;
  // Takes a permit regardless of the limits.
  void AddAttempt(StorePriority priority, size_t size_bytes);
  void ReleasePermit(StorePriority priority, size_t size_bytes);

  // These take effect on the waiters at the next ReleasePermit().
  void RecordResponse(TimePoint now) { limit_.RecordResponse(now); }
  void RecordSlowDown(TimePoint now) { limit_.RecordSlowDown(now, limited_attempts_.count); }
  void SetWindowBytes(size_t window_bytes) { window_bytes_ = window_bytes; }

  bool WasRecentlyOverrun(TimePoint now) const { return limit_.WasRecentlyOverrun(now); }
  // As in ObjectStore.
  bool IsOverloaded() const;
  size_t GetLimit() const { return limit_.GetLimit(); }
  size_t GetInFlightBytes() const { return limited_attempts_.size_bytes; }

 private:
  struct InFlightAttempts {
    size_t count = 0;
    size_t size_bytes = 0;

    void AddAttempt(size_t attempt_bytes) {
      ++count;
      size_bytes += attempt_bytes;
    }
    void RemoveAttempt(size_t attempt_bytes) {
      --count;
      size_bytes -= attempt_bytes;
    }
  };

  struct Waiter {
    size_t size_bytes;
    ConditionVariable granted;
  };

  struct PriorityState {
    FairQueue<Waiter*> queue;
    InFlightAttempts attempts;
  };

  PriorityState& GetState(StorePriority priority) { return states_[std::to_underlying(priority)]; }
  const PriorityState& GetState(StorePriority priority) const {
    return states_[std::to_underlying(priority)];
  }
  size_t GetConcurrency() const { return std::min(GetLimit(), limited_attempts_.count); }
  bool IsBelowFloor(StorePriority priority) const;
  bool HasCapacity(StorePriority priority) const;
  bool ShouldShed(const StoreContext& context) const;
  void GrantPermits();

  const size_t max_concurrency_;
  const size_t max_queue_length_;
  prometheus::Gauge& queue_length_gauge_;
  AdaptiveLimit limit_;
  size_t window_bytes_ = std::numeric_limits<size_t>::max();
  std::array<PriorityState, kStorePriorityCount> states_;
  // Commits are exempt from both limits: their 503s and latency slow the other priorities instead.
  InFlightAttempts limited_attempts_;
};

}  // namespace wakedb
