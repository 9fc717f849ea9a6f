#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <utility>

#include "base/bytes.h"
#include "base/result.h"
#include "base/time.h"
#include "runtime/resource_ledger.h"

namespace wakedb {

// Decides whether one process has memory for more work (journal/admission-control.md). It is the
// root of all reservations, which together never exceed the limit: those of requests, and those of
// the MemoryPools of log tails and transfers. The cache gets the remainder.
//
// Its usage is the last sample of the resident set size plus the reservations of requests. Those
// still count after their memory has become resident, so a burst between two samples cannot pass
// the limit. Thread-safe; never suspends.
class MemoryBudget {
 public:
  // Percentages of the limit. The cheapest work is refused last. ResourceLedger refuses large
  // holders from about 85%.
  enum Threshold : uint8_t {
    kCacheGrowth = 65,
    kReclaim = 70,
    kOptionalTransfer = 78,
    kWake = 90,
    kQuery = 95,
    // Only for a MemoryPoolPolicy.
    kAnyUsage = 100,
  };

  struct PoolTotals {
    std::atomic<size_t> record_bytes = 0;
    std::atomic<size_t> transfer_bytes = 0;
  };

  // A `limit_bytes` of 0, the initial value, admits everything. CheckHeadroom() requires at
  // least `min_headroom_bytes`, which must not exceed `limit_bytes`.
  void SetLimit(size_t limit_bytes, size_t min_headroom_bytes = 0);
  void SetResidentBytes(size_t size_bytes) { resident_bytes_ = size_bytes; }
  // Reads the resident set size. After the first call, GetResidentBytes() repeats it near the limit
  // if the sample is older than 1 ms.
  void SampleResidentBytes() const;

  // Whether a burst between two periodic samples could pass the limit.
  bool IsNearLimit() const;
  size_t GetResidentBytes() const;
  size_t GetLimitBytes() const { return limit_bytes_; }
  size_t GetReservedBytes() const { return reserved_bytes_; }
  size_t GetUsedBytes() const { return GetResidentBytes() + reserved_bytes_; }
  size_t GetThresholdBytes(Threshold threshold) const { return limit_bytes_ / 100 * threshold; }

  bool IsAbove(Threshold threshold) const {
    return limit_bytes_ != 0 && GetUsedBytes() > GetThresholdBytes(threshold);
  }
  // Ignores reservations, which can briefly count twice.
  bool IsResidentAbove(Threshold threshold) const {
    return limit_bytes_ != 0 && GetResidentBytes() > GetThresholdBytes(threshold);
  }
  // Refuses a request with kOverloaded if IsAbove(). `database_name` is for the log.
  Status CheckUsage(Threshold threshold, std::string_view database_name = {}) const {
    return IsAbove(threshold) ? RefuseRequest(threshold, database_name) : Status();
  }
  // Refuses a request with kOverloaded if the resident set is above kQuery or leaves less than the
  // minimum headroom.
  Status CheckHeadroom(std::string_view database_name = {}) const;
  // The same for a running request of the current fiber's database that needs more memory. It also
  // requires headroom in proportion to ResourceLedger::GetLargeHolding(), so a large holder stops
  // growing before the queries of other databases are refused.
  Status CheckGrowth(bool requires_min_headroom) const;

  const PoolTotals& GetPoolTotals() const { return *pool_totals_; }
  // Of requests and pools.
  size_t SumReservedBytes() const {
    return reserved_bytes_ + pool_totals_->record_bytes + pool_totals_->transfer_bytes;
  }
  size_t GetPeakReservedBytes() const { return peak_reserved_bytes_; }

  // Returns the size of the largest request that failed since the previous call and that a smaller
  // cache could help, or 0.
  size_t TakeRefusedBytes();
  // A smaller request fits on an idle node.
  bool IsLargeRequest(size_t size_bytes) const { return size_bytes > limit_bytes_ / 4; }
  // Reports whether everything that can be freed for a refused request has been. A large request
  // that is then refused on an otherwise idle node can never fit.
  void SetFullyReclaimed(bool is_fully_reclaimed) { is_fully_reclaimed_ = is_fully_reclaimed; }

 private:
  friend class MemoryPool;
  friend class MemoryReservation;

  static Status RefuseRequest(Threshold threshold, std::string_view database_name);
  // Both need `reservation_mutex_`.
  bool FitsInLimit(size_t added_bytes) const {
    return limit_bytes_ == 0 || SumReservedBytes() + added_bytes <= limit_bytes_;
  }
  void UpdatePeak() { peak_reserved_bytes_ = std::max(GetPeakReservedBytes(), SumReservedBytes()); }
  // These take a request that holds `held_bytes` and needs `size_bytes`, and `reservation_mutex_`.
  bool HasOtherHolders(size_t held_bytes) const;
  void RecordContention(size_t size_bytes, size_t held_bytes);
  // Whether it was refused for its own size alone.
  bool CanNeverFit(size_t size_bytes, size_t held_bytes) const;

  std::mutex reservation_mutex_;
  std::atomic<size_t> limit_bytes_ = 0;
  std::atomic<size_t> max_resident_bytes_ = SIZE_MAX;
  mutable std::atomic<size_t> resident_bytes_ = 0;
  mutable std::atomic<TimePoint> sample_expiry_time_ = kNoDeadline;
  std::atomic<size_t> reserved_bytes_ = 0;
  const std::shared_ptr<PoolTotals> pool_totals_ = std::make_shared<PoolTotals>();
  std::atomic<size_t> peak_reserved_bytes_ = 0;
  size_t refused_bytes_ ABSL_GUARDED_BY(reservation_mutex_) = 0;
  // Until then, the resident set may still hold the memory of concurrent large requests.
  TimePoint contention_end_time_;
  std::atomic<bool> is_fully_reclaimed_ = false;
};

// The memory of one request. Until destruction it counts in the budget of the process, and against
// the database of the current fiber.
class MemoryReservation {
 public:
  // A request up to this size is never refused and touches no shared state.
  static constexpr size_t kExemptBytes = 1 * kMiB;

  MemoryReservation() = default;
  // For memory that each of thousands of connections can hold.
  explicit MemoryReservation(size_t exempt_bytes) : exempt_bytes_(exempt_bytes) {}
  MemoryReservation(const MemoryReservation&) = delete;
  ~MemoryReservation() { ReleaseAll(); }

  // Call it before allocating. Fails with kOverloaded, or with kLimitExceeded if no retry can
  // succeed, and keeps the previous size.
  Status GrowTo(size_t size_bytes) {
    return CoversSize(size_bytes) ? Status() : ReserveBytes(size_bytes);
  }
  bool CoversSize(size_t size_bytes) const {
    return size_bytes <= exempt_bytes_ + charge_.GetAmount();
  }

  // Reports that `size_bytes` in total have been written. They stay charged to the database, but
  // count in the budget only as part of the resident set.
  void MarkResident(size_t size_bytes = SIZE_MAX) {
    const size_t remaining_bytes = charge_.GetAmount() - std::min(charge_.GetAmount(), size_bytes);
    if (remaining_bytes >= reserved_bytes_) return;
    budget_->reserved_bytes_ -= std::exchange(reserved_bytes_, remaining_bytes) - remaining_bytes;
  }

  // Keeps at most `size_bytes`, which must have been written, and releases the rest.
  void ShrinkTo(size_t size_bytes) {
    MarkResident();
    charge_.SetAmount(std::min(charge_.GetAmount(), size_bytes));
  }
  void ReleaseAll() { ShrinkTo(0); }

 private:
  Status ReserveBytes(size_t size_bytes);

  const size_t exempt_bytes_ = kExemptBytes;
  MemoryBudget* budget_ = nullptr;
  // The part of `charge_` that counts in `budget_`.
  size_t reserved_bytes_ = 0;
  ResourceCharge charge_{Resource::kMemory};
};

}  // namespace wakedb
