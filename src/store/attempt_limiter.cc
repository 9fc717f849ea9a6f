#include "store/attempt_limiter.h"

#include "base/checksum.h"

namespace wakedb {
namespace {

using enum StorePriority;

// A tenant is active for this long after an attempt, which spans the gap between a wake's rounds.
constexpr Duration kActiveDuration = 1s;
// Prime, so that any regular pattern of tenant ids spreads.
constexpr size_t kActiveTenantCapacity = 8191;
// A query that waits longer for its prefetch is better served by its own demand reads.
constexpr Duration kMaxPrefetchWait = 200ms;
// A half-utilized store needs as long to work off a backlog as that took to arrive.
constexpr Duration kMaxOverloadedWait = 4s;

// Stands for an attempt's headers and CPU time.
constexpr size_t kAttemptOverheadBytes = 16 * kKiB;
// A range can be far larger than its object, and TCP has only part of a large body in flight.
constexpr size_t kMaxChargedBodyBytes = 512 * kKiB;
// The latency of a larger transfer depends on its size more than on congestion.
constexpr size_t kMaxSampledBodyBytes = 256 * kKiB;
// Long queries get the CPU last. Their wait for it must not shrink the window of all others.
constexpr Duration kMaxSampledSchedulingDelay = 500us;

constexpr double kRetriesPerResponse = 0.2;
constexpr double kMaxRetryBudget = 100;
constexpr Duration kUnbudgetedRetryInterval = 10ms;
constexpr Duration kUnbudgetedRetryBurst = 1s;

// A partition or key is hot if it returned this many of the most recent 503s.
constexpr size_t kHotPartitionSlowDownCount = 4;
constexpr int kHotKeySlowDownCount = 2;
constexpr size_t kSlowDownHistoryLength = 16;

}  // namespace

Duration GetMaxQueueingTime(const StoreContext& context) {
  // An attempt that starts just before its deadline is wasted.
  const Duration max_wait = (context.deadline - GetTime()) / 2;
  return context.priority == kPrefetch ? std::min(max_wait, kMaxPrefetchWait) : max_wait;
}

AttemptLimiter::AttemptLimiter(const StoreSchedulerOptions& options, const std::string& direction,
                               Duration min_target_latency, Duration grace_period,
                               size_t max_window_bytes)
    : queue_length_gauge_(RegisterGauge("wakedb_store_queue_length",
                                        "Store requests that wait for a permit",
                                        {{"direction", direction}})),
      limit_gauge_(RegisterGauge("wakedb_store_concurrency_limit",
                                 "Adaptive concurrency limit of the bucket that answered last",
                                 {{"direction", direction}})),
      window_gauge_(RegisterGauge("wakedb_store_congestion_window_bytes",
                                  "Limit on the bytes in flight to the bucket that answered last",
                                  {{"direction", direction}})),
      max_window_bytes_(max_window_bytes),
      bucket_pool_(options, queue_length_gauge_, grace_period),
      window_(min_target_latency),
      retry_budget_(kMaxRetryBudget),
      active_tenants_(kActiveTenantCapacity) {
  // A partition that is not throttled passes its requests on to the bucket's queues.
  StoreSchedulerOptions partition_options = options;
  partition_options.max_concurrency += options.max_queue_length;
  for (size_t i = 0; i < kPartitionCount; ++i)
    partition_pools_.emplace_back(partition_options, queue_length_gauge_, grace_period);
}

std::optional<AttemptPermit> AttemptLimiter::AcquirePermit(std::string_view key, size_t size_bytes,
                                                           const StoreContext& context) {
  AttemptPermit permit{context.priority, context.tenant, GetPartitionIndex(key),
                       ComputeChecksum(key),
                       kAttemptOverheadBytes + std::min(size_bytes, kMaxChargedBodyBytes)};
  const TimePoint now = GetTime();
  StoreContext wait_context{now + GetMaxQueueingTime(context), context.priority,
                            context.tenant != 0 ? context.tenant : permit.key_hash};

  std::unique_lock lock(mutex_);
  window_.RestartIfIdle(now, bucket_pool_.GetInFlightBytes());
  bucket_pool_.SetWindowBytes(std::min(window_.GetWindowBytes(), max_window_bytes_));
  if (context.priority == kQuery && context.tenant != 0 && bucket_pool_.IsOverloaded())
    wait_context.deadline = std::min(wait_context.deadline, now + kMaxOverloadedWait);
  // The partition comes first, so that its queue holds no permit that other partitions could use.
  PermitPool& partition_pool = partition_pools_[permit.partition_index];
  const bool is_new_tenant = context.priority == kQuery && context.tenant != 0 &&
                             !GetActivePartitions(context.tenant, now)[permit.partition_index];
  if (has_hot_key_[permit.partition_index] && !IsKeyHot(permit)) {
    partition_pool.AddAttempt(permit.priority, permit.charged_bytes);
  } else if ((is_new_tenant && partition_pool.IsOverloaded()) ||
             !partition_pool.AcquirePermit(lock, wait_context, permit.charged_bytes)) {
    return std::nullopt;
  }
  if (!bucket_pool_.AcquirePermit(lock, wait_context, permit.charged_bytes)) {
    partition_pool.ReleasePermit(permit.priority, permit.charged_bytes);
    return std::nullopt;
  }
  MarkTenantActive(permit, now);
  permit.start_bytes = bucket_pool_.GetInFlightBytes();
  if (permit.priority != kCommit) permit.start_bytes -= permit.charged_bytes;
  return permit;
}

std::optional<AttemptPermit> AttemptLimiter::TryAcquireHedgePermit(AttemptPermit original) {
  const std::lock_guard lock(mutex_);
  PermitPool& partition_pool = partition_pools_[original.partition_index];
  if (!partition_pool.HasHedgeCapacity(original.priority) ||
      !bucket_pool_.HasHedgeCapacity(original.priority)) {
    return std::nullopt;
  }
  original.start_bytes = bucket_pool_.GetInFlightBytes();
  partition_pool.AddAttempt(original.priority, original.charged_bytes);
  bucket_pool_.AddAttempt(original.priority, original.charged_bytes);
  return original;
}

void AttemptLimiter::ReleasePermit(const AttemptPermit& permit, const AttemptReport& report) {
  const TimePoint now = GetTime();
  const std::lock_guard lock(mutex_);
  MarkTenantActive(permit, now);
  PermitPool& partition_pool = partition_pools_[permit.partition_index];
  if (IsDecided(report.outcome)) {
    retry_budget_ = std::min(retry_budget_ + kRetriesPerResponse, kMaxRetryBudget);
    if (report.is_retry) retry_answer_time_ = now;
    partition_pool.RecordResponse(now);
    bucket_pool_.RecordResponse(now);
  } else if (report.outcome == StoreOutcome::kOverloaded) {
    AttributeSlowDown(permit).RecordSlowDown(now);
  }
  // A large transfer that is fast shows spare capacity. Without it, a window that is full of such
  // transfers would get too few samples to grow.
  const bool is_informative =
      report.size_bytes <= kMaxSampledBodyBytes || report.latency <= window_.GetTargetLatency();
  const bool was_starved =
      permit.priority == kLongQuery && report.scheduling_delay > kMaxSampledSchedulingDelay;
  if (!was_starved &&
      (report.outcome == StoreOutcome::kTimeout || (IsDecided(report.outcome) && is_informative))) {
    window_.RecordSample(now,
                         {report.latency, report.scheduling_delay, permit.start_bytes,
                          report.outcome == StoreOutcome::kTimeout},
                         bucket_pool_.GetInFlightBytes());
    bucket_pool_.SetWindowBytes(std::min(window_.GetWindowBytes(), max_window_bytes_));
    window_gauge_.Set(window_.GetWindowBytes());
  }
  limit_gauge_.Set(bucket_pool_.GetLimit());
  bucket_pool_.ReleasePermit(permit.priority, permit.charged_bytes);
  partition_pool.ReleasePermit(permit.priority, permit.charged_bytes);
}

bool AttemptLimiter::TryChargeRetry() {
  const std::lock_guard lock(mutex_);
  if (retry_budget_ < 1) return false;
  --retry_budget_;
  return true;
}

bool AttemptLimiter::TryChargeUnbudgetedRetry(TimePoint failure_time) {
  const TimePoint now = GetTime();
  const std::lock_guard lock(mutex_);
  if (retry_answer_time_ >= failure_time) return true;
  if (retry_refill_time_ >= now + kUnbudgetedRetryBurst) return false;
  retry_refill_time_ = std::max(retry_refill_time_, now) + kUnbudgetedRetryInterval;
  return true;
}

Congestion AttemptLimiter::GetRecentCongestion(size_t partition_index) {
  const TimePoint now = GetTime();
  const std::lock_guard lock(mutex_);
  if (bucket_pool_.WasRecentlyOverrun(now) ||
      partition_pools_[partition_index].WasRecentlyOverrun(now))
    return Congestion::kThrottling;
  return window_.WasRecentlyCongested(now) ? Congestion::kLink : Congestion::kNone;
}

bool AttemptLimiter::IsOverloaded() {
  const std::lock_guard lock(mutex_);
  return bucket_pool_.IsOverloaded();
}

std::bitset<kPartitionCount> AttemptLimiter::GetActivePartitions(uint64_t tenant,
                                                                 TimePoint now) const {
  const ActiveTenant& entry = active_tenants_[tenant % kActiveTenantCapacity];
  return entry.tenant == tenant && now < entry.expiry_time ? entry.partitions : 0;
}

void AttemptLimiter::MarkTenantActive(const AttemptPermit& permit, TimePoint now) {
  if (permit.priority >= kFlush) return;
  active_tenants_[permit.tenant % kActiveTenantCapacity] = {
      permit.tenant, now + kActiveDuration,
      GetActivePartitions(permit.tenant, now).set(permit.partition_index)};
}

bool AttemptLimiter::IsKeyHot(const AttemptPermit& permit) const {
  return std::ranges::count(slow_downs_, permit.key_hash, &AttemptPermit::key_hash) >=
         kHotKeySlowDownCount;
}

// A 503 does not say whether the partition or the whole bucket is over its limit.
PermitPool& AttemptLimiter::AttributeSlowDown(const AttemptPermit& permit) {
  slow_downs_.push_back(permit);
  if (slow_downs_.size() > kSlowDownHistoryLength) slow_downs_.pop_front();
  has_hot_key_.reset();
  for (const AttemptPermit& refused : slow_downs_) {
    if (IsKeyHot(refused)) has_hot_key_.set(refused.partition_index);
  }
  const size_t count =
      std::ranges::count(slow_downs_, permit.partition_index, &AttemptPermit::partition_index);
  return count >= kHotPartitionSlowDownCount ? partition_pools_[permit.partition_index]
                                             : bucket_pool_;
}

}  // namespace wakedb
