#pragma once

#include <memory>
#include <set>

#include "runtime/sync.h"

namespace wakedb {

// A pool has a share of the memory limit. It admits a reservation within that share while the node
// is below one threshold, and beyond it below a lower one (journal/memory-budget.md).
struct MemoryPoolPolicy {
  enum class Kind : uint8_t {
    // Buffers that are reserved before they are allocated. One transfer is always within the share.
    kTransfer,
    // Log records, which are already resident when they are reserved.
    kRecords,
  };

  Kind kind = Kind::kTransfer;
  // The share is the limit divided by this. With the default, it is one transfer.
  size_t share_divisor = SIZE_MAX;
  MemoryBudget::Threshold share_threshold = MemoryBudget::kWake;
  MemoryBudget::Threshold excess_threshold = MemoryBudget::kOptionalTransfer;
  size_t max_count = SIZE_MAX;
  // Whether the cache shrinks for a waiting transfer.
  bool displaces_cache = true;
};

class MemoryPool;

// Bytes of a pool, which must outlive it, until destruction. It is empty by default.
class PoolReservation {
 public:
  PoolReservation() = default;
  PoolReservation(PoolReservation&& other) noexcept : state_(std::exchange(other.state_, {})) {}
  PoolReservation& operator=(PoolReservation other) noexcept {
    std::swap(state_, other.state_);
    return *this;
  }
  ~PoolReservation();

  explicit operator bool() const { return state_.pool != nullptr; }
  size_t GetBytes() const { return state_.size_bytes; }
  void ShrinkTo(size_t size_bytes);

 private:
  friend class MemoryPool;
  friend class StallMonitor;

  struct State {
    MemoryPool* pool = nullptr;
    size_t size_bytes = 0;
    uint32_t failure_count = 0;
    TimePoint start_time{};
  };

  State state_;
};

// One branch of the process's MemoryBudget. Thread-safe.
class MemoryPool {
 public:
  explicit MemoryPool(const MemoryPoolPolicy& policy = {}) : policy_(policy) {}

  size_t GetShareBytes() const;

  // For a pool of transfers. Waiters are served by `failure_count`, the number of the transfer's
  // failed attempts, and then in arrival order. Returns an empty reservation at `deadline`, or once
  // `stop_token` is stopped.
  PoolReservation ReserveBytes(size_t size_bytes, TimePoint deadline, uint32_t failure_count = 0,
                               const std::stop_token& stop_token = {});

  // For a pool of records. `reservation` is empty or of this pool. If `is_required`, no threshold
  // of the resident set applies. Never suspends.
  bool TryGrowTo(PoolReservation& reservation, size_t size_bytes, bool is_required = false);

 private:
  friend class PoolReservation;
  friend class StallMonitor;

  struct Waiter {
    uint32_t failure_count = 0;
    ConditionVariable is_first;
  };
  struct WaiterOrder {
    bool operator()(const Waiter* left, const Waiter* right) const {
      return left->failure_count < right->failure_count;
    }
  };

  // These need `mutex_`.
  bool TryAddBytes(PoolReservation& reservation, size_t added_bytes, bool is_required);
  void NotifyFirstWaiter();
  void ReleaseBytes(size_t size_bytes, bool ends_reservation);

  const MemoryPoolPolicy policy_;
  std::mutex mutex_;
  size_t reserved_bytes_ = 0;
  size_t reservation_count_ = 0;
  std::multiset<Waiter*, WaiterOrder> waiters_;
  // Null before the first reservation, which may outlive its runtime.
  std::shared_ptr<MemoryBudget::PoolTotals> totals_;
};

// Accompanies one PUT of a transfer. Its token, in the PUT's context, ends the retries once the
// transfer's buffers are needed: by a waiter with fewer failures at once, and by any other waiter
// or by the node after a timeout that doubles with each failure. A PUT whose first attempt is still
// running is not affected, so a slow link only delays it.
class StallMonitor {
 public:
  // With a null or empty `reservation`, the token is never stopped.
  explicit StallMonitor(const PoolReservation* reservation);
  ~StallMonitor() { completion_.SetValue({}); }

  std::stop_token GetStopToken() const { return stop_source_.get_token(); }

 private:
  static bool IsMemoryNeeded(const PoolReservation::State& state, TimePoint put_start_time);

  std::stop_source stop_source_;
  Future<std::monostate> completion_;
  TaskGroup task_;
};

}  // namespace wakedb
