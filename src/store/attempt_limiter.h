#pragma once

#include <absl/base/thread_annotations.h>

#include <bitset>
#include <deque>
#include <mutex>
#include <vector>

#include "store/congestion_window.h"
#include "store/partitioned_keys.h"
#include "store/permit_pool.h"

namespace wakedb {

enum class Congestion : uint8_t { kNone, kLink, kThrottling };

struct AttemptPermit {
  StorePriority priority;
  uint64_t tenant;
  size_t partition_index;
  uint64_t key_hash;
  // The attempt's share of the congestion window.
  size_t charged_bytes;
  // The bytes of other attempts that were in flight when the permit was granted.
  size_t start_bytes = 0;
};

struct AttemptReport {
  StoreOutcome outcome;
  Duration latency;
  // The size of the body that was sent or received.
  size_t size_bytes = 0;
  // As in CongestionWindow::Sample.
  Duration scheduling_delay{};
  bool is_retry = false;
};

// Half of the time until the deadline, and less for a prefetch.
Duration GetMaxQueueingTime(const StoreContext& context);

// Decides when each attempt of one direction (reads or writes) may start. An attempt needs a permit
// of its key's partition and one of the bucket. Thread-safe.
class AttemptLimiter {
 public:
  // `direction` labels the metrics. `min_target_latency` is as in CongestionWindow, and
  // `grace_period` as in AdaptiveLimit.
  AttemptLimiter(const StoreSchedulerOptions& options, const std::string& direction,
                 Duration min_target_latency, Duration grace_period = {},
                 size_t max_window_bytes = SIZE_MAX);

  // Waits for at most GetMaxQueueingTime(). Returns nullopt if the request is shed.
  std::optional<AttemptPermit> AcquirePermit(std::string_view key, size_t size_bytes,
                                             const StoreContext& context);
  // Takes a permit only from spare capacity, and never waits.
  std::optional<AttemptPermit> TryAcquireHedgePermit(AttemptPermit original);
  void ReleasePermit(const AttemptPermit& permit, const AttemptReport& report);

  // Returns false if retries have exceeded their share of the answered attempts.
  bool TryChargeRetry();
  // Whether a request that the budget has refused at `failure_time` may retry now. Until another
  // retry is answered, that is so for a fixed number per second, however many wait.
  bool TryChargeUnbudgetedRetry(TimePoint failure_time);
  // The most severe kind that has recently affected requests to this partition.
  Congestion GetRecentCongestion(size_t partition_index);
  // As in ObjectStore.
  bool IsOverloaded();

 private:
  struct ActiveTenant {
    uint64_t tenant = 0;
    TimePoint expiry_time;
    std::bitset<kPartitionCount> partitions;
  };

  std::bitset<kPartitionCount> GetActivePartitions(uint64_t tenant, TimePoint now) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void MarkTenantActive(const AttemptPermit& permit, TimePoint now)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool IsKeyHot(const AttemptPermit& permit) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  PermitPool& AttributeSlowDown(const AttemptPermit& permit) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  prometheus::Gauge& queue_length_gauge_;
  prometheus::Gauge& limit_gauge_;
  prometheus::Gauge& window_gauge_;
  const size_t max_window_bytes_;

  std::mutex mutex_;
  PermitPool bucket_pool_ ABSL_GUARDED_BY(mutex_);
  std::deque<PermitPool> partition_pools_ ABSL_GUARDED_BY(mutex_);
  CongestionWindow window_ ABSL_GUARDED_BY(mutex_);
  double retry_budget_ ABSL_GUARDED_BY(mutex_);
  TimePoint retry_answer_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  // The unbudgeted retries have used up their rate until then.
  TimePoint retry_refill_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  // The attempts that got the most recent 503s.
  std::deque<AttemptPermit> slow_downs_ ABSL_GUARDED_BY(mutex_);
  // By partition. If a few keys cause its throttling, the other keys are exempt from its limit.
  std::bitset<kPartitionCount> has_hot_key_ ABSL_GUARDED_BY(mutex_);
  // A direct-mapped cache. A collision only makes a tenant look new.
  std::vector<ActiveTenant> active_tenants_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
