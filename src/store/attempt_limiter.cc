#include "store/attempt_limiter.h"

namespace wakedb {
namespace {

using enum StorePriority;

// A tenant is active for this long after an attempt, which spans the gap between a wake's rounds.
constexpr Duration kActiveDuration = 1s;
// Prime, so that any regular pattern of tenant ids spreads.
constexpr size_t kActiveTenantCapacity = 8191;
// With a small limit, this many waiting tenants are ordinary variance and not overload.
constexpr size_t kMinWaitingTenantLimit = 8;
// A query that waits longer for its prefetch is better served by its own demand reads.
constexpr Duration kMaxPrefetchWait = 200ms;

}  // namespace

AttemptLimiter::AttemptLimiter(const StoreSchedulerOptions& options, const std::string& direction)
    : max_concurrency_(options.max_concurrency),
      max_queue_length_(options.max_queue_length),
      queue_length_gauge_(RegisterGauge("wakedb_store_queue_length",
                                        "Store requests that wait for a permit",
                                        {{"direction", direction}})),
      limit_gauge_(RegisterGauge("wakedb_store_concurrency_limit",
                                 "Adaptive concurrency limit of the bucket that answered last",
                                 {{"direction", direction}})),
      limit_(options.max_concurrency),
      active_tenants_(kActiveTenantCapacity) {}

bool AttemptLimiter::AcquirePermit(const StoreContext& context) {
  const TimePoint now = GetTime();
  std::unique_lock lock(mutex_);
  if (context.priority == kPrefetch && limit_.IsOverrun()) return false;
  PriorityState& state = GetState(context.priority);
  // GrantPermits() leaves no waiter that could start, so this overtakes none.
  const bool can_start = IsBelowFloor(context.priority) || HasCapacity(context.priority);
  if (!can_start && ShouldShed(context, now)) return false;
  MarkTenantActive(context, now);
  if (can_start) {
    ++state.in_flight_count;
    return true;
  }

  ConditionVariable granted;
  const auto position = state.queue.PushValue(context.tenant, &granted);
  // An attempt that starts just before its deadline is wasted.
  Duration max_wait = (context.deadline - now) / 2;
  if (context.priority == kPrefetch) max_wait = std::min(max_wait, kMaxPrefetchWait);
  queue_length_gauge_.Increment();
  const bool is_granted = granted.WaitForNotification(lock, now + max_wait);
  queue_length_gauge_.Decrement();
  if (!is_granted) state.queue.EraseValue(position);
  return is_granted;
}

bool AttemptLimiter::TryAcquireHedgePermit(StorePriority priority) {
  const std::lock_guard lock(mutex_);
  if (limit_.IsOverrun() || !HasCapacity(priority)) return false;
  if (priority != kCommit && CountLimitedAttempts() >= limit_.GetLimit() / 2) return false;
  ++GetState(priority).in_flight_count;
  return true;
}

void AttemptLimiter::ReleasePermit(const StoreContext& context, StoreOutcome outcome) {
  const TimePoint now = GetTime();
  const std::lock_guard lock(mutex_);
  --GetState(context.priority).in_flight_count;
  MarkTenantActive(context, now);
  if (IsDecided(outcome)) limit_.RecordResponse(now);
  if (outcome == StoreOutcome::kOverloaded) limit_.RecordSlowDown(now, CountLimitedAttempts());
  limit_gauge_.Set(limit_.GetLimit());
  GrantPermits();
}

AttemptLimiter::ActiveTenant& AttemptLimiter::GetActiveTenantEntry(uint64_t tenant) {
  return active_tenants_[tenant % kActiveTenantCapacity];
}

void AttemptLimiter::MarkTenantActive(const StoreContext& context, TimePoint now) {
  if (context.priority >= kFlush) return;
  GetActiveTenantEntry(context.tenant) = {context.tenant, now + kActiveDuration};
}

// Commits are exempt from the adaptive limit: their 503s slow the other priorities instead.
size_t AttemptLimiter::CountLimitedAttempts() {
  return GetState(kQuery).in_flight_count + GetState(kPrefetch).in_flight_count +
         GetState(kFlush).in_flight_count + GetState(kBackground).in_flight_count;
}

// A priority below its floor starts an attempt even when others occupy the whole limit.
bool AttemptLimiter::IsBelowFloor(StorePriority priority) {
  const size_t in_flight_count = GetState(priority).in_flight_count;
  if (priority == kFlush && in_flight_count < limit_.GetLimit() / 4) return true;
  return priority != kPrefetch && in_flight_count == 0;
}

bool AttemptLimiter::HasCapacity(StorePriority priority) {
  const size_t in_flight_count = GetState(priority).in_flight_count;
  if (priority == kCommit) return in_flight_count < max_concurrency_;
  // Long transfers must not hold every permit when a query arrives.
  if (priority >= kFlush && in_flight_count >= max_concurrency_ / 4) return false;
  return CountLimitedAttempts() < limit_.GetLimit();
}

bool AttemptLimiter::ShouldShed(const StoreContext& context, TimePoint now) {
  const auto& queue = GetState(context.priority).queue;
  // A tenant may hold as many entries as remain free, so it cannot fill the queue alone.
  const size_t tenant_length = queue.GetTenantLength(context.tenant);
  if (queue.GetLength() + tenant_length >= max_queue_length_) return true;
  if (context.priority == kPrefetch) return GetState(kQuery).queue.GetLength() >= limit_.GetLimit();
  if (context.priority != kQuery || context.tenant == 0 || tenant_length > 0) return false;
  // Refusing a wake's first request wastes nothing; refusing a later one wastes all before it.
  const ActiveTenant& entry = GetActiveTenantEntry(context.tenant);
  if (entry.tenant == context.tenant && now < entry.expiry_time) return false;
  // Each serial read of an admitted wake then queues for about one round trip at most.
  return queue.GetTenantCount() >= std::max(kMinWaitingTenantLimit, limit_.GetLimit());
}

void AttemptLimiter::GrantPermits() {
  for (const auto can_start : {&AttemptLimiter::IsBelowFloor, &AttemptLimiter::HasCapacity}) {
    for (const StorePriority priority : {kCommit, kQuery, kPrefetch, kFlush, kBackground}) {
      PriorityState& state = GetState(priority);
      while (state.queue.GetLength() > 0 && (this->*can_start)(priority)) {
        ++state.in_flight_count;
        state.queue.PopValue()->NotifyOne();
      }
    }
  }
}

}  // namespace wakedb
