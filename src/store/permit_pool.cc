#include "store/permit_pool.h"

namespace wakedb {
namespace {

using enum StorePriority;

// With a small limit, this many waiting tenants are ordinary variance and not overload.
constexpr size_t kMinWaitingTenantLimit = 8;
// Hedges leave half of the permits to first attempts, up to this many.
constexpr size_t kMaxUnhedgedPermitCount = 512;

}  // namespace

bool PermitPool::AcquirePermit(std::unique_lock<std::mutex>& lock, const StoreContext& context,
                               size_t size_bytes) {
  if (context.priority == kPrefetch && limit_.IsOverrun()) return false;
  // GrantPermits() leaves no waiter that could start, so this overtakes none.
  if (IsBelowFloor(context.priority) || HasCapacity(context.priority)) {
    AddAttempt(context.priority, size_bytes);
    return true;
  }
  if (ShouldShed(context)) return false;

  auto& queue = GetState(context.priority).queue;
  Waiter waiter{size_bytes};
  const auto position = queue.PushValue(context.tenant, &waiter);
  queue_length_gauge_.Increment();
  const bool is_granted = waiter.granted.WaitForNotification(lock, context.deadline);
  queue_length_gauge_.Decrement();
  if (!is_granted) queue.EraseValue(position);
  return is_granted;
}

bool PermitPool::IsOverloaded() const {
  const auto& queries = GetState(kQuery).queue;
  // Below this, each serial read of an admitted wake queues for about one round trip at most.
  if (queries.GetTenantCount() >= std::max(kMinWaitingTenantLimit, GetConcurrency())) return true;
  if (limited_attempts_.size_bytes < window_bytes_) return false;
  // With a longer queue, prefetches expire and a wide round becomes many serial ones.
  const auto& prefetches = GetState(kPrefetch).queue;
  return queries.GetTenantCount() + prefetches.GetTenantCount() >= kMinWaitingTenantLimit &&
         queries.GetLength() + prefetches.GetLength() >= GetConcurrency();
}

bool PermitPool::HasHedgeCapacity(StorePriority priority) const {
  if (limit_.IsOverrun() || !HasCapacity(priority)) return false;
  const size_t reserved_count = std::min(limit_.GetLimit() / 2, kMaxUnhedgedPermitCount);
  return priority == kCommit || limited_attempts_.count + reserved_count < limit_.GetLimit();
}

void PermitPool::AddAttempt(StorePriority priority, size_t size_bytes) {
  GetState(priority).attempts.AddAttempt(size_bytes);
  if (priority != kCommit) limited_attempts_.AddAttempt(size_bytes);
}

void PermitPool::ReleasePermit(StorePriority priority, size_t size_bytes) {
  GetState(priority).attempts.RemoveAttempt(size_bytes);
  if (priority != kCommit) limited_attempts_.RemoveAttempt(size_bytes);
  GrantPermits();
}

// A priority below its floor starts an attempt even when others occupy the whole limit.
bool PermitPool::IsBelowFloor(StorePriority priority) const {
  const InFlightAttempts& attempts = GetState(priority).attempts;
  if (priority == kFlush && attempts.count < limit_.GetLimit() / 4 &&
      attempts.size_bytes < window_bytes_ / 4) {
    return true;
  }
  return priority != kPrefetch && attempts.count == 0;
}

bool PermitPool::HasCapacity(StorePriority priority) const {
  const size_t in_flight_count = GetState(priority).attempts.count;
  if (priority == kCommit) return in_flight_count < max_concurrency_;
  // Long transfers must not hold every permit when a query arrives.
  if (priority >= kFlush && in_flight_count >= max_concurrency_ / 4) return false;
  if (priority == kLongQuery && (in_flight_count >= limit_.GetLimit() / 2 ||
                                 GetState(priority).attempts.size_bytes >= window_bytes_ / 2)) {
    return false;
  }
  // After the window has shrunk, other requests do not wait for the excess of long queries.
  const size_t long_bytes = GetState(kLongQuery).attempts.size_bytes;
  const size_t excess_bytes = long_bytes - std::min(long_bytes, window_bytes_ / 2);
  return limited_attempts_.count < limit_.GetLimit() &&
         limited_attempts_.size_bytes - excess_bytes < window_bytes_;
}

bool PermitPool::ShouldShed(const StoreContext& context) const {
  const auto& queue = GetState(context.priority).queue;
  // A tenant may hold as many entries as remain free, so it cannot fill the queue alone.
  const size_t tenant_length = queue.GetTenantLength(context.tenant);
  if (queue.GetLength() + tenant_length >= max_queue_length_) return true;
  return context.priority == kPrefetch && GetState(kQuery).queue.GetLength() >= GetConcurrency();
}

void PermitPool::GrantPermits() {
  for (const auto can_start : {&PermitPool::IsBelowFloor, &PermitPool::HasCapacity}) {
    for (const StorePriority priority :
         {kCommit, kQuery, kPrefetch, kLongQuery, kFlush, kBackground}) {
      auto& queue = GetState(priority).queue;
      while (queue.GetLength() > 0 && (this->*can_start)(priority)) {
        Waiter* waiter = queue.PopValue();
        AddAttempt(priority, waiter->size_bytes);
        waiter->granted.NotifyOne();
      }
    }
  }
}

}  // namespace wakedb
