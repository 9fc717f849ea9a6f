#include "runtime/memory_pool.h"

namespace wakedb {
namespace {

// A change of the resident set sends no notification.
constexpr Duration kPollInterval = 20ms;
constexpr Duration kStallPollInterval = 100ms;
constexpr Duration kFirstStallTimeout = 1s;
constexpr uint32_t kMaxStallTimeoutDoublings = 6;
// This fraction of the limit is only for requests and for transfers within their shares, so log
// tails cannot take the memory of their own flushes. No transfer reserves more.
constexpr size_t kHeadroomDivisor = 4;

}  // namespace

PoolReservation::~PoolReservation() {
  if (state_.pool) state_.pool->ReleaseBytes(state_.size_bytes, /*ends_reservation=*/true);
}

void PoolReservation::ShrinkTo(size_t size_bytes) {
  if (size_bytes >= state_.size_bytes) return;
  state_.pool->ReleaseBytes(std::exchange(state_.size_bytes, size_bytes) - size_bytes,
                            /*ends_reservation=*/false);
}

size_t MemoryPool::GetShareBytes() const {
  return GetRuntime().GetMemoryBudget().GetLimitBytes() / policy_.share_divisor;
}

PoolReservation MemoryPool::ReserveBytes(size_t size_bytes, TimePoint deadline,
                                         uint32_t failure_count,
                                         const std::stop_token& stop_token) {
  if (const size_t limit_bytes = GetRuntime().GetMemoryBudget().GetLimitBytes())
    size_bytes = std::min(size_bytes, limit_bytes / kHeadroomDivisor);
  PoolReservation reservation;
  Waiter waiter{failure_count};
  std::unique_lock lock(mutex_);
  const auto entry = waiters_.insert(&waiter);
  while (true) {
    const bool has_turn = entry == waiters_.begin() && reservation_count_ < policy_.max_count;
    if (has_turn && TryAddBytes(reservation, size_bytes, /*is_required=*/false)) break;
    if (GetTime() >= deadline || stop_token.stop_requested()) break;
    waiter.is_first.WaitForNotification(
        lock, has_turn ? std::min(deadline, GetTime() + kPollInterval) : deadline, stop_token);
  }
  waiters_.erase(entry);
  NotifyFirstWaiter();
  reservation.state_.failure_count = failure_count;
  reservation.state_.start_time = GetTime();
  return reservation;
}

bool MemoryPool::TryGrowTo(PoolReservation& reservation, size_t size_bytes, bool is_required) {
  if (size_bytes <= reservation.GetBytes()) return true;
  WAKEDB_CHECK(!reservation || reservation.state_.pool == this);
  const std::lock_guard lock(mutex_);
  return TryAddBytes(reservation, size_bytes - reservation.GetBytes(), is_required);
}

bool MemoryPool::TryAddBytes(PoolReservation& reservation, size_t added_bytes, bool is_required) {
  MemoryBudget& budget = GetRuntime().GetMemoryBudget();
  if (!totals_) totals_ = budget.pool_totals_;
  const bool is_transfer = policy_.kind == MemoryPoolPolicy::Kind::kTransfer;
  const bool is_within_share =
      (is_transfer && reservation_count_ == 0) || reserved_bytes_ + added_bytes <= GetShareBytes();
  const MemoryBudget::Threshold threshold = is_required       ? MemoryBudget::kAnyUsage
                                            : is_within_share ? policy_.share_threshold
                                                              : policy_.excess_threshold;

  const std::lock_guard lock(budget.reservation_mutex_);
  if (const size_t limit_bytes = budget.GetLimitBytes()) {
    // Records ignore the reservations of requests, one of which may be waiting to commit them.
    const size_t used_bytes = is_transfer
                                  ? budget.GetUsedBytes() + totals_->transfer_bytes + added_bytes
                                  : budget.GetResidentBytes();
    const bool is_below_threshold =
        threshold == MemoryBudget::kAnyUsage || used_bytes <= budget.GetThresholdBytes(threshold);
    const bool leaves_headroom = totals_->record_bytes + totals_->transfer_bytes + added_bytes <=
                                 limit_bytes - limit_bytes / kHeadroomDivisor;
    if (!is_below_threshold && policy_.displaces_cache)
      budget.refused_bytes_ = std::max(budget.refused_bytes_, added_bytes);
    if (!is_below_threshold || !(leaves_headroom || (is_transfer && is_within_share)) ||
        !budget.FitsInLimit(added_bytes))
      return false;
  }
  (is_transfer ? totals_->transfer_bytes : totals_->record_bytes) += added_bytes;
  budget.UpdatePeak();
  reserved_bytes_ += added_bytes;
  reservation_count_ += !reservation;
  reservation.state_.pool = this;
  reservation.state_.size_bytes += added_bytes;
  return true;
}

void MemoryPool::NotifyFirstWaiter() {
  if (!waiters_.empty()) (*waiters_.begin())->is_first.NotifyOne();
}

void MemoryPool::ReleaseBytes(size_t size_bytes, bool ends_reservation) {
  const std::lock_guard lock(mutex_);
  const bool is_transfer = policy_.kind == MemoryPoolPolicy::Kind::kTransfer;
  (is_transfer ? totals_->transfer_bytes : totals_->record_bytes) -= size_bytes;
  reserved_bytes_ -= size_bytes;
  reservation_count_ -= ends_reservation;
  NotifyFirstWaiter();
}

StallMonitor::StallMonitor(const PoolReservation* reservation) {
  if (reservation == nullptr || !*reservation) return;
  task_.SpawnTask([this, state = reservation->state_, start_time = GetTime()] {
    while (!completion_.WaitForValue(GetTime() + kStallPollInterval)) {
      if (!IsMemoryNeeded(state, start_time)) continue;
      stop_source_.request_stop();
      return;
    }
  });
}

bool StallMonitor::IsMemoryNeeded(const PoolReservation::State& state, TimePoint put_start_time) {
  // A transfer keeps no progress, so one PUT may take as long as all of its earlier work.
  const Duration timeout =
      std::max(kFirstStallTimeout * (1 << std::min(state.failure_count, kMaxStallTimeoutDoublings)),
               put_start_time - state.start_time);
  const bool has_timed_out = GetTime() - put_start_time >= timeout;
  if (has_timed_out &&
      GetRuntime().GetMemoryBudget().IsResidentAbove(MemoryBudget::kOptionalTransfer))
    return true;
  const std::lock_guard lock(state.pool->mutex_);
  const auto& waiters = state.pool->waiters_;
  return !waiters.empty() &&
         (has_timed_out || (*waiters.begin())->failure_count < state.failure_count);
}

}  // namespace wakedb
