#include "runtime/memory_budget.h"

#include "runtime/refusal.h"
#include "runtime/runtime.h"

namespace wakedb {
namespace {

// On an idle node, others hold less than this fraction of the limit. It covers the request's other
// reservations.
constexpr size_t kIdleNodeDivisor = 10;
constexpr Duration kContentionDuration = 10s;
// With less headroom, the allocations between two periodic samples could pass the limit.
constexpr size_t kResamplingHeadroomBytes = 256 * kMiB;
constexpr Duration kMaxSampleAge = 1ms;
// The fetches and page lists of a database's requests take a multiple of what it is charged for.
constexpr size_t kHolderHeadroomFactor = 4;

RefusalReporter& GetReporter() {
  static RefusalReporter reporter("memory");
  return reporter;
}

}  // namespace

void MemoryBudget::SetLimit(size_t limit_bytes, size_t min_headroom_bytes) {
  limit_bytes_ = limit_bytes;
  max_resident_bytes_ = limit_bytes == 0
                            ? SIZE_MAX
                            : std::min(GetThresholdBytes(kQuery), limit_bytes - min_headroom_bytes);
  GetRuntime().GetLedger()->SetCapacity(Resource::kMemory,
                                        limit_bytes == 0 ? UINT64_MAX : GetThresholdBytes(kQuery));
}

void MemoryBudget::SampleResidentBytes() const {
  sample_expiry_time_ = GetTime() + kMaxSampleAge;
  resident_bytes_ = GetRuntime().ReadResidentBytes();
}

bool MemoryBudget::IsNearLimit() const {
  return limit_bytes_ != 0 && resident_bytes_ + kResamplingHeadroomBytes > limit_bytes_;
}

size_t MemoryBudget::GetResidentBytes() const {
  if (IsNearLimit() && GetTime() >= sample_expiry_time_.load()) SampleResidentBytes();
  return resident_bytes_;
}

size_t MemoryBudget::TakeRefusedBytes() {
  const std::lock_guard lock(reservation_mutex_);
  return std::exchange(refused_bytes_, 0);
}

bool MemoryBudget::HasOtherHolders(size_t held_bytes) const {
  return GetRuntime().GetLedger()->GetTotal(Resource::kMemory) - held_bytes +
             pool_totals_->transfer_bytes >
         limit_bytes_ / kIdleNodeDivisor;
}

void MemoryBudget::RecordContention(size_t size_bytes, size_t held_bytes) {
  if (limit_bytes_ != 0 && size_bytes > limit_bytes_ / kIdleNodeDivisor &&
      HasOtherHolders(held_bytes))
    contention_end_time_ = GetTime() + kContentionDuration;
}

bool MemoryBudget::CanNeverFit(size_t size_bytes, size_t held_bytes) const {
  return is_fully_reclaimed_ && IsLargeRequest(size_bytes) && GetTime() >= contention_end_time_ &&
         !HasOtherHolders(held_bytes);
}

Status MemoryBudget::RefuseRequest(Threshold threshold, std::string_view database_name) {
  return GetReporter().RefuseRequest(
      database_name, fmt::format("the node uses more than {}% of memory_limit", int{threshold}));
}

Status MemoryBudget::CheckHeadroom(std::string_view database_name) const {
  const size_t resident_bytes = GetResidentBytes();
  if (resident_bytes <= max_resident_bytes_) return {};
  return GetReporter().RefuseRequest(
      database_name, fmt::format("the node has {} resident bytes, too many for memory_limit={}",
                                 resident_bytes, GetLimitBytes()));
}

Status MemoryBudget::CheckGrowth(bool requires_min_headroom) const {
  if (limit_bytes_ == 0) return {};
  const size_t resident_bytes = GetResidentBytes();
  const size_t max_bytes =
      requires_min_headroom ? max_resident_bytes_.load() : GetThresholdBytes(kQuery);
  const size_t reserve_bytes = max_bytes / ResourceLedger::kReserveDivisor;
  if (resident_bytes + reserve_bytes <= max_bytes) return {};
  if (resident_bytes > max_bytes) return CheckHeadroom();
  const ResourceLedger::Holder holder =
      GetRuntime().GetLedger()->GetLargeHolding(Resource::kMemory, current_work_tag.tenant);
  if (resident_bytes + kHolderHeadroomFactor * holder.amount <= max_bytes) return {};
  return GetReporter().RefuseRequest(
      holder.database_name,
      fmt::format("the database holds {} bytes of memory above its share while the node has {} "
                  "resident bytes of memory_limit={}",
                  holder.amount, resident_bytes, GetLimitBytes()));
}

Status MemoryReservation::ReserveBytes(size_t size_bytes) {
  const size_t step_bytes = exempt_bytes_ / 4;
  budget_ = &GetRuntime().GetMemoryBudget();
  const size_t previous_bytes = charge_.GetAmount();
  // Keeps two workers from taking the same free bytes.
  const std::lock_guard lock(budget_->reservation_mutex_);
  budget_->RecordContention(size_bytes, previous_bytes);
  Status status = charge_.GrowTo(size_bytes - exempt_bytes_ + step_bytes);
  if (status && !budget_->FitsInLimit(charge_.GetAmount() - previous_bytes)) {
    charge_.SetAmount(previous_bytes);
    status = MemoryBudget::RefuseRequest(MemoryBudget::kQuery, /*database_name=*/{});
  }
  if (!status) {
    if (budget_->CanNeverFit(size_bytes, previous_bytes)) {
      budget_->is_fully_reclaimed_ = false;
      return MakeError(ErrorCode::kLimitExceeded,
                       "the request needs at least {} bytes of memory, too many for "
                       "memory_limit={}: process fewer rows at a time, or read with a cursor",
                       size_bytes, budget_->GetLimitBytes());
    }
    // Many concurrent requests can take turns instead of displacing the cache of all databases.
    if (4 * size_bytes >= budget_->reserved_bytes_)
      budget_->refused_bytes_ = std::max(budget_->refused_bytes_, size_bytes);
    return status;
  }
  reserved_bytes_ += charge_.GetAmount() - previous_bytes;
  budget_->reserved_bytes_ += charge_.GetAmount() - previous_bytes;
  budget_->UpdatePeak();
  return {};
}

}  // namespace wakedb
