#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/work_tag.h"

namespace wakedb {

// What a database can hold on a node.
enum class Resource : uint8_t {
  kMemory,         // Bytes. MemoryBudget supplies the node's usage.
  kTemporaryDisk,  // Bytes.
  kStoredSql,      // Bytes.
  kSqlConnections,
  kSessions,        // Those with a transaction or temporary objects.
  kStreams,         // Hrana streams.
  kWaitingQueries,  // For a wake, a hand-off, a takeover, the write lock or a low-priority thread.
  kClientConnections,
  kTemporaryFiles,
  kRequestFibers,  // Of requests that share a connection: from a WebSocket or another node.
  kWarmingReads,
  kDeferredSql,  // Bytes of the texts that kStoredSql has refused.
};
inline constexpr size_t kResourceCount = 12;

// Records what each database holds, and refuses the largest holder first: a database gets more only
// while it holds at most a fixed multiple of what remains free, and the last tenth is reserved for
// small holders (journal/resource-ledger.md). Thread-safe; never suspends.
class ResourceLedger {
 public:
  struct Holder {
    TenantId tenant;
    std::string database_name;
    uint64_t amount = 0;
  };

  // This fraction of a capacity is the reserve for small holders.
  static constexpr uint64_t kReserveDivisor = 10;

  // A resource is unlimited until this call.
  void SetCapacity(Resource resource, uint64_t capacity);
  uint64_t GetTotal(Resource resource);
  // Returns the databases that hold at least `min_amount`, largest first.
  std::vector<Holder> ListLargeHolders(Resource resource, uint64_t min_amount);
  // Its `amount` is what `tenant` holds beyond the maximum of a small holder.
  Holder GetLargeHolding(Resource resource, TenantId tenant);

 private:
  friend class ResourceCharge;
  using Amounts = std::array<uint64_t, kResourceCount>;

  struct Account {
    std::string database_name;
    Amounts amounts{};
  };

  struct Change {
    Resource resource;
    TenantId tenant;
    // Empty if the caller does not know it.
    std::string_view database_name;
    int64_t delta = 0;
  };

  // `usage`, if present, replaces the sum of all charges.
  Status TryApplyChange(const Change& change, std::optional<uint64_t> usage);
  void ApplyChange(const Change& change);
  void ApplyChangeLocked(const Change& change) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::mutex mutex_;
  std::array<std::optional<uint64_t>, kResourceCount> capacities_ ABSL_GUARDED_BY(mutex_);
  Amounts totals_ ABSL_GUARDED_BY(mutex_){};
  // Only those that hold something.
  absl::flat_hash_map<TenantId, Account> accounts_ ABSL_GUARDED_BY(mutex_);
};

// An amount of one resource, charged to a database until destruction. It starts at 0.
class ResourceCharge {
 public:
  // For the database of the fiber that first raises the amount.
  explicit ResourceCharge(Resource resource) : resource_(resource) {}
  ResourceCharge(ResourceCharge&& other) noexcept : resource_(other.resource_) { Swap(other); }
  ResourceCharge& operator=(ResourceCharge other) noexcept {
    Swap(other);
    return *this;
  }
  ~ResourceCharge() { SetAmount(0); }

  // Fails with kOverloaded.
  static Result<ResourceCharge> AcquireAmount(Resource resource, std::string_view database_name,
                                              uint64_t amount = 1);

  // Call it before taking more. Fails with kOverloaded and keeps the previous amount.
  Status GrowTo(uint64_t amount, std::string_view database_name = {});
  // Records what is already held, or a decrease.
  void SetAmount(uint64_t amount, std::string_view database_name = {}) {
    if (amount != amount_) ApplyAmount(amount, database_name);
  }
  uint64_t GetAmount() const { return amount_; }

 private:
  ResourceLedger::Change PrepareChange(uint64_t amount, std::string_view database_name);
  void ApplyAmount(uint64_t amount, std::string_view database_name);
  void Swap(ResourceCharge& other) noexcept;

  Resource resource_;
  TenantId tenant_ = TenantId::kNone;
  uint64_t amount_ = 0;
  // Null before the first charge. An object that holds a charge may outlive its runtime.
  std::shared_ptr<ResourceLedger> ledger_;
};

}  // namespace wakedb
