#include "runtime/resource_ledger.h"

#include <algorithm>

#include "runtime/refusal.h"
#include "runtime/runtime.h"

namespace wakedb {
namespace {

struct ResourcePolicy {
  const char* description;
  // A database may hold this multiple of what remains free.
  uint64_t share_factor;
  // One that stays within this fraction of the capacity, or within `min_small_amount`, may use the
  // reserve.
  uint64_t small_share_divisor;
  RefusalReporter reporter;
  uint64_t min_small_amount = 1;
};

ResourcePolicy& GetPolicy(Resource resource) {
  static std::array<ResourcePolicy, kResourceCount> policies{{
      {"bytes of memory (memory_limit)", 2, 256, RefusalReporter("memory"), 3 * kMiB},
      {"bytes of temporary files (data_dir)", 4, 256, RefusalReporter("temporary_disk")},
      {"bytes of stored SQL (max_stored_sql_bytes)", 1, 1024, RefusalReporter("stored_sql")},
      {"SQL connections", 1, 1024, RefusalReporter("sql_connections")},
      {"sessions with a transaction or temporary objects (max_bound_sessions)", 2, 1024,
       RefusalReporter("sessions")},
      {"streams without a close request (max_streams)", 1, 1024, RefusalReporter("streams")},
      {"waiting queries (max_waiting_queries)", 1, UINT64_MAX, RefusalReporter("waiting_queries")},
      {"client connections (max_connections)", 1, 64, RefusalReporter("client_connections")},
      {"temporary files (the open file limit)", 2, 1024, RefusalReporter("temporary_files")},
      {"running WebSocket or forwarded requests", 1, 1024, RefusalReporter("request_fibers")},
      {"reads that warm a replica", 1, 128, RefusalReporter("warming_reads")},
      {"bytes of SQL above max_stored_sql_bytes", 1, 1024, RefusalReporter("deferred_sql")},
  }};
  return policies[std::to_underlying(resource)];
}

uint64_t GetMaxSmallAmount(const ResourcePolicy& policy, uint64_t capacity) {
  return std::max(policy.min_small_amount, capacity / policy.small_share_divisor);
}

// `usage` includes `added_amount`, and `held_amount` does not.
bool IsWithinShare(const ResourcePolicy& policy, uint64_t capacity, uint64_t usage,
                   uint64_t held_amount, uint64_t added_amount) {
  if (held_amount + added_amount <= GetMaxSmallAmount(policy, capacity)) return usage <= capacity;
  const uint64_t shared_capacity = capacity - capacity / ResourceLedger::kReserveDivisor;
  return usage <= shared_capacity && held_amount / policy.share_factor <= shared_capacity - usage;
}

}  // namespace

void ResourceLedger::SetCapacity(Resource resource, uint64_t capacity) {
  const std::lock_guard lock(mutex_);
  capacities_[std::to_underlying(resource)] = capacity;
}

uint64_t ResourceLedger::GetTotal(Resource resource) {
  const std::lock_guard lock(mutex_);
  return totals_[std::to_underlying(resource)];
}

std::vector<ResourceLedger::Holder> ResourceLedger::ListLargeHolders(Resource resource,
                                                                     uint64_t min_amount) {
  std::vector<Holder> holders;
  const std::lock_guard lock(mutex_);
  for (const auto& [tenant, account] : accounts_) {
    const uint64_t amount = account.amounts[std::to_underlying(resource)];
    if (amount >= min_amount) holders.push_back({tenant, account.database_name, amount});
  }
  std::ranges::sort(holders, std::greater(),
                    [](const Holder& holder) { return std::pair(holder.amount, holder.tenant); });
  return holders;
}

ResourceLedger::Holder ResourceLedger::GetLargeHolding(Resource resource, TenantId tenant) {
  const size_t index = std::to_underlying(resource);
  const std::lock_guard lock(mutex_);
  const std::optional<uint64_t> capacity = capacities_[index];
  const auto account = accounts_.find(tenant);
  if (!capacity || account == accounts_.end()) return {tenant};
  const uint64_t amount = account->second.amounts[index];
  return {tenant, account->second.database_name,
          amount - std::min(amount, GetMaxSmallAmount(GetPolicy(resource), *capacity))};
}

Status ResourceLedger::TryApplyChange(const Change& change, std::optional<uint64_t> usage) {
  ResourcePolicy& policy = GetPolicy(change.resource);
  const size_t index = std::to_underlying(change.resource);
  std::unique_lock lock(mutex_);
  const std::optional<uint64_t> capacity = capacities_[index];
  const uint64_t used_amount = usage.value_or(totals_[index]);
  const auto account = accounts_.find(change.tenant);
  const bool has_account = account != accounts_.end();
  const uint64_t held_amount = has_account ? account->second.amounts[index] : 0;
  // Otherwise the waiters of other databases would keep this one from waking.
  const bool is_first_waiter = change.resource == Resource::kWaitingQueries && held_amount == 0;
  if (!capacity || is_first_waiter ||
      IsWithinShare(policy, *capacity, used_amount + change.delta, held_amount, change.delta)) {
    ApplyChangeLocked(change);
    return {};
  }
  const std::string name(has_account ? account->second.database_name : change.database_name);
  lock.unlock();
  return policy.reporter.RefuseRequest(
      name, fmt::format("the database holds {} {} and gets no {} more while the node uses {} of {}",
                        held_amount, policy.description, change.delta, used_amount, *capacity));
}

void ResourceLedger::ApplyChange(const Change& change) {
  const std::lock_guard lock(mutex_);
  ApplyChangeLocked(change);
}

void ResourceLedger::ApplyChangeLocked(const Change& change) {
  const size_t index = std::to_underlying(change.resource);
  Account& account = accounts_[change.tenant];
  if (account.database_name.empty()) account.database_name = change.database_name;
  account.amounts[index] += change.delta;
  totals_[index] += change.delta;
  if (account.amounts == Amounts{}) accounts_.erase(change.tenant);
}

Result<ResourceCharge> ResourceCharge::AcquireAmount(Resource resource,
                                                     std::string_view database_name,
                                                     uint64_t amount) {
  ResourceCharge charge(resource);
  RETURN_IF_ERROR(charge.GrowTo(amount, database_name));
  return charge;
}

Status ResourceCharge::GrowTo(uint64_t amount, std::string_view database_name) {
  if (amount <= amount_) return {};
  const ResourceLedger::Change change = PrepareChange(amount, database_name);
  std::optional<uint64_t> usage;
  if (resource_ == Resource::kMemory) usage = GetRuntime().GetMemoryBudget().GetUsedBytes();
  RETURN_IF_ERROR(ledger_->TryApplyChange(change, usage));
  amount_ = amount;
  return {};
}

void ResourceCharge::ApplyAmount(uint64_t amount, std::string_view database_name) {
  const ResourceLedger::Change change = PrepareChange(amount, database_name);
  ledger_->ApplyChange(change);
  amount_ = amount;
}

ResourceLedger::Change ResourceCharge::PrepareChange(uint64_t amount,
                                                     std::string_view database_name) {
  if (!ledger_) ledger_ = GetRuntime().GetLedger();
  if (amount_ == 0)
    tenant_ = database_name.empty() ? current_work_tag.tenant : MakeTenantId(database_name);
  return {resource_, tenant_, database_name, static_cast<int64_t>(amount - amount_)};
}

void ResourceCharge::Swap(ResourceCharge& other) noexcept {
  std::swap(resource_, other.resource_);
  std::swap(tenant_, other.tenant_);
  std::swap(amount_, other.amount_);
  ledger_.swap(other.ledger_);
}

}  // namespace wakedb
