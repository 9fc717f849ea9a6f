#include "database/memory_controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "base/metrics.h"
#include "runtime/disk.h"
#include "runtime/fiber_context.h"
#include "runtime/time_slicer.h"
#include "sandbox/linear_memory.h"

namespace wakedb {
namespace {

constexpr Duration kSampleInterval = 20ms;
constexpr Duration kAdjustmentInterval = 200ms;
// A database that was used more recently is likely to wake again at once.
constexpr Duration kMinIdleDuration = 1s;
constexpr Duration kRetryInterval = 30s;
// Bounds the burst of PUTs.
constexpr size_t kMaxConcurrentEvictions = 256;
// A database that holds this fraction of memory_limit, and at least the minimum, is a large holder.
constexpr size_t kLargeHolderDivisor = 128;
constexpr size_t kMinLargeHolderBytes = 8 * kMiB;
// Flushed log records that open transactions keep may take this fraction of memory_limit under
// pressure.
constexpr size_t kFlushedRecordsDivisor = 16;
// Pooled memories of the sandbox that each adjustment frees.
constexpr size_t kRoutineUnmapCount = 4;
constexpr size_t kUrgentUnmapCount = 256;
constexpr Duration kRoutineUnmapDelay = 10s;
constexpr Duration kDiskSampleInterval = 1s;
// One database's share is below the default of peer_max_calls_per_worker.
constexpr size_t kMaxRequestFiberCount = 16'000;
constexpr size_t kMaxWarmingReadCount = 512;

// Leaves a margin for pooled memories.
size_t GetMaxSqlConnectionCount() { return GetMaxLinearMemoryCount() * 23 / 24; }

// Returns each copy with the size of its log tail, largest first, if that has `min_bytes`.
template <typename Copy>
auto ListLargeTails(std::vector<std::shared_ptr<Copy>> copies, size_t min_bytes) {
  using Entry = std::pair<size_t, std::shared_ptr<Copy>>;
  std::vector<Entry> tails;
  for (auto& copy : copies) {
    const size_t tail_bytes = copy->GetPages().GetTailBytes();
    if (tail_bytes > 0 && tail_bytes >= min_bytes) tails.emplace_back(tail_bytes, std::move(copy));
  }
  std::ranges::stable_sort(tails, std::greater(), &Entry::first);
  return tails;
}

}  // namespace

void MemoryController::StartFibers() {
  const size_t limit_bytes = node_.options.memory_limit_bytes;
  RegisterGauge("wakedb_memory_limit_bytes", "The setting memory_limit.").Set(limit_bytes);
  budget_.SetLimit(limit_bytes, node_.options.min_memory_headroom_bytes);
  ledger_.SetCapacity(Resource::kSqlConnections, GetMaxSqlConnectionCount());
  ledger_.SetCapacity(Resource::kSessions, node_.options.max_bound_sessions);
  ledger_.SetCapacity(Resource::kWaitingQueries, node_.options.max_waiting_queries);
  ledger_.SetCapacity(Resource::kRequestFibers,
                      std::min(kMaxRequestFiberCount, GetMaxStackCount() / 6));
  ledger_.SetCapacity(Resource::kWarmingReads, kMaxWarmingReadCount);
  SpawnFiberOnAnyWorker([this] {
    for (;; SleepFor(kDiskSampleInterval)) SampleDiskCapacity();
  });
  if (limit_bytes > 0) {
    SpawnSystemFiber([this] {
      for (;; SleepFor(kSampleInterval)) SampleResidentBytes();
    });
  }
  SpawnFiberOnAnyWorker([this, limit_bytes] {
    const size_t max_count = node_.options.max_open_databases;
    const size_t target_count = max_count - (max_count + 9) / 10;
    for (;; WaitForNextAdjustment()) {
      if (limit_bytes > 0) {
        AdjustMemoryUse();
        // The pools refuse records from three quarters of the limit, at any resident size.
        if (budget_.GetPoolTotals().record_bytes > limit_bytes / 2) FlushLargestTails();
      }
      LimitConnectionCount();
      if (budget_.IsAbove(MemoryBudget::kCacheGrowth)) {
        TrimLinearMemoryPool(kUrgentUnmapCount, /*min_age=*/0);
      } else {
        TrimLinearMemoryPool(kRoutineUnmapCount, kRoutineUnmapDelay / kAdjustmentInterval);
      }
      if (const size_t count = primaries_.GetPrimaryCount(); count > target_count)
        SleepIdleCopies(count - target_count, /*includes_replicas=*/false);
    }
  });
}

void MemoryController::SampleResidentBytes() {
  static auto& reserved =
      RegisterGauge("wakedb_memory_reserved_bytes", "Memory reserved by large requests.");
  static auto& records =
      RegisterGauge("wakedb_memory_log_reserved_bytes",
                    "Memory reserved by log tails and by other nodes' log records.");
  static auto& transfers =
      RegisterGauge("wakedb_memory_transfer_reserved_bytes", "Memory reserved by transfers.");
  budget_.SampleResidentBytes();
  records.Set(budget_.GetPoolTotals().record_bytes);
  transfers.Set(budget_.GetPoolTotals().transfer_bytes);
  reserved.Set(budget_.GetReservedBytes());
}

size_t MemoryController::GetMinCacheBytes() const {
  return std::min(node_.options.storage.memory_cache_bytes, node_.options.memory_limit_bytes / 8);
}

void MemoryController::WaitForNextAdjustment() {
  if (!budget_.IsNearLimit()) return SleepFor(kAdjustmentInterval);
  for (const TimePoint end_time = GetTime() + kAdjustmentInterval; GetTime() < end_time;) {
    SleepFor(kSampleInterval);
    const size_t resident_bytes = budget_.GetResidentBytes();
    const size_t max_bytes = budget_.GetThresholdBytes(MemoryBudget::kOptionalTransfer);
    if (resident_bytes <= max_bytes) continue;
    const size_t cache_bytes = node_.storage.GetCache().GetSizeBytes();
    ResizeCache(std::max(GetMinCacheBytes(),
                         cache_bytes - std::min(cache_bytes, resident_bytes - max_bytes)));
    TrimLinearMemoryPool(kUrgentUnmapCount, /*min_age=*/0);
  }
}

void MemoryController::AdjustMemoryUse() {
  const size_t max_cache_bytes = node_.options.storage.memory_cache_bytes;
  const size_t step_bytes = node_.options.memory_limit_bytes / 32;
  const size_t used_bytes = budget_.GetUsedBytes();
  // Reserved memory is brief and, once resident, would count twice.
  const size_t reserved_bytes = budget_.GetReservedBytes();
  size_t excess_bytes =
      used_bytes -
      std::min(used_bytes, reserved_bytes + budget_.GetThresholdBytes(MemoryBudget::kReclaim));
  // A refused request has released its reservation, and its retry needs room.
  const size_t refused_bytes = budget_.TakeRefusedBytes();
  if (excess_bytes == 0 && refused_bytes == 0) {
    if (GetTime() < cache_growth_time_) return;
    budget_.SetFullyReclaimed(false);
    if (used_bytes < budget_.GetThresholdBytes(MemoryBudget::kCacheGrowth))
      ResizeCache(std::min(max_cache_bytes, cache_capacity_bytes_ + step_bytes / 16));
    return;
  }

  const size_t min_cache_bytes = GetMinCacheBytes();
  const size_t cache_bytes = std::max(min_cache_bytes, node_.storage.GetCache().GetSizeBytes());
  const size_t released_bytes = std::min(cache_bytes - min_cache_bytes,
                                         refused_bytes > 0 ? std::max(2 * step_bytes, refused_bytes)
                                                           : std::min(excess_bytes, step_bytes));
  // The entries that remain after a shrink are scattered, and keep several times their size
  // resident.
  if (refused_bytes > 2 * step_bytes && released_bytes < step_bytes &&
      GetTime() >= cache_clearing_time_) {
    cache_clearing_time_ = GetTime() + kRetryInterval;
    ResizeCache(0);
  }
  ResizeCache(cache_bytes - released_bytes);
  // Reserved memory puts no database to sleep.
  excess_bytes -= std::min(excess_bytes, released_bytes + reserved_bytes);
  // Closing a connection returns its huge page to the pool, so the next adjustment frees it.
  excess_bytes -= std::min(excess_bytes, UnmapHugePageMemories(std::min(excess_bytes, step_bytes)));
  if (excess_bytes > 0)
    excess_bytes = ReclaimFromLargeHolders(excess_bytes, cache_capacity_bytes_ == min_cache_bytes);
  if (excess_bytes > 0) excess_bytes = CloseIdleConnections(excess_bytes);
  if (excess_bytes > 0 && cache_capacity_bytes_ == min_cache_bytes) {
    SleepIdleCopies(excess_bytes / DatabaseCopy::kIdleBytes + 1, /*includes_replicas=*/true);
    FlushLargestTails();
    EvictHoldersOfFlushedRecords();
    CloseLargestReplicas();
  }
  if (refused_bytes > 0) {
    cache_growth_time_ = GetTime() + kRetryInterval;
    if (refused_bytes > released_bytes) {
      CloseIdleConnections(refused_bytes - released_bytes);
      UnmapHugePageMemories(refused_bytes - released_bytes);
    }
    budget_.SetFullyReclaimed(cache_capacity_bytes_ == min_cache_bytes &&
                              budget_.IsLargeRequest(refused_bytes));
  }
  GetRuntime().ReleaseFreeMemory();
}

void MemoryController::ResizeCache(size_t capacity_bytes) {
  static auto& capacity = RegisterGauge("wakedb_memory_cache_capacity_bytes",
                                        "Capacity of the cache, which memory pressure lowers.");
  capacity.Set(capacity_bytes);
  if (std::exchange(cache_capacity_bytes_, capacity_bytes) != capacity_bytes)
    node_.storage.GetCache().SetCapacity(capacity_bytes);
}

void MemoryController::SampleDiskCapacity() {
  const uint64_t held_bytes = ledger_.GetTotal(Resource::kTemporaryDisk);
  if (const Result<uint64_t> free_bytes = GetRuntime().GetDisk().ReadFreeBytes())
    ledger_.SetCapacity(Resource::kTemporaryDisk, held_bytes + *free_bytes);
}

void MemoryController::LimitConnectionCount() {
  const auto has_excess = [&] {
    return ledger_.GetTotal(Resource::kSqlConnections) > GetMaxSqlConnectionCount() * 3 / 4;
  };
  if (!has_excess()) return;
  TimeSlicer slicer;
  for (const auto& copy : ListIdleCopies(/*includes_replicas=*/true)) {
    if (copy->GetConnections().CloseConnections() > 0 && !has_excess()) return;
    slicer.YieldIfDue();
  }
}

size_t MemoryController::ReclaimFromLargeHolders(size_t size_bytes, bool evicts_sessions) {
  const size_t large_bytes =
      std::max(kMinLargeHolderBytes, node_.options.memory_limit_bytes / kLargeHolderDivisor);
  for (const auto& holder : ledger_.ListLargeHolders(Resource::kMemory, large_bytes)) {
    std::shared_ptr<DatabaseCopy> copy = primaries_.FindPrimary(holder.database_name);
    if (!copy) copy = replicas_.FindReplica(holder.database_name);
    if (copy) size_bytes -= std::min(size_bytes, copy->GetConnections().CloseConnections());
    if (size_bytes == 0) break;
    if (!evicts_sessions) continue;
    const size_t released_bytes = executor_.GetBindings().EvictBindings(
        holder.database_name, std::min(size_bytes, holder.amount - large_bytes));
    if (released_bytes == 0) continue;
    spdlog::warn("sessions_evicted database={:?} held_bytes={} released_bytes={}",
                 holder.database_name, holder.amount, released_bytes);
    size_bytes -= std::min(size_bytes, released_bytes);
  }
  return size_bytes;
}

size_t MemoryController::CloseIdleConnections(size_t size_bytes) {
  TimeSlicer slicer;
  for (const auto& copy : ListIdleCopies(/*includes_replicas=*/true)) {
    const size_t released_bytes = copy->GetConnections().CloseConnections();
    if (released_bytes >= size_bytes) return 0;
    size_bytes -= released_bytes;
    slicer.YieldIfDue();
  }
  return size_bytes;
}

void MemoryController::FlushLargestTails() {
  const auto tails =
      ListLargeTails(primaries_.ListPrimaries(), node_.options.storage.min_reserved_tail_bytes);
  const size_t share_bytes = node_.storage.GetTransferLimits().primary_tails.GetShareBytes();
  size_t remaining_bytes = 0;
  for (const auto& [tail_bytes, primary] : tails) {
    if (!primary->IsFlushing() || primary->GetPages().HasFailedFlush())
      remaining_bytes += tail_bytes;
  }
  TimeSlicer slicer;
  for (const auto& [tail_bytes, primary] : tails) {
    slicer.YieldIfDue();
    PageStore& pages = primary->GetPages();
    if (primary->IsFlushing() || (remaining_bytes <= share_bytes && !pages.ShouldFlushForMemory()))
      continue;
    if (primary->TryStartFlush() && !pages.HasFailedFlush())
      remaining_bytes -= std::min(remaining_bytes, tail_bytes);
  }
}

void MemoryController::EvictHoldersOfFlushedRecords() {
  if (!budget_.IsResidentAbove(MemoryBudget::kOptionalTransfer)) return;
  // Their sizes by database and base LSN.
  std::map<std::string, std::map<Lsn, size_t>> records;
  const auto add_records = [&](const auto& binding) {
    if (const auto [base_lsn, size_bytes] = binding.GetFlushedRecords(); size_bytes > 0)
      records[binding.GetDatabaseName()][base_lsn] = size_bytes;
  };
  executor_.GetBindings().VisitBindings(add_records);
  replica_transactions_.GetBindings().VisitBindings(add_records);
  // The size of each is that of the database's records from its base on, so the oldest transaction
  // of the largest holder comes first.
  std::vector<std::tuple<size_t, size_t, std::string_view, Lsn>> candidates;
  size_t total_bytes = 0;
  for (const auto& [name, sizes] : records) {
    size_t held_bytes = 0;
    for (const auto& [base_lsn, size_bytes] : sizes | std::views::reverse)
      candidates.emplace_back(held_bytes += size_bytes, size_bytes, name, base_lsn);
    total_bytes += held_bytes;
  }
  std::ranges::sort(candidates, std::greater());
  std::set<std::pair<std::string_view, Lsn>> evicted_records;
  for (const auto& [held_bytes, size_bytes, name, base_lsn] : candidates) {
    if (total_bytes <= node_.options.memory_limit_bytes / kFlushedRecordsDivisor) break;
    spdlog::warn("sessions_evicted database={:?} held_bytes={} released_bytes={}", name, held_bytes,
                 size_bytes);
    evicted_records.emplace(name, base_lsn);
    total_bytes -= size_bytes;
  }
  if (evicted_records.empty()) return;
  const auto should_evict = [&](const auto& binding) {
    const auto [base_lsn, size_bytes] = binding.GetFlushedRecords();
    return size_bytes > 0 && evicted_records.contains({binding.GetDatabaseName(), base_lsn});
  };
  executor_.GetBindings().EvictBindingsIf(should_evict);
  replica_transactions_.GetBindings().EvictBindingsIf(should_evict);
}

void MemoryController::CloseLargestReplicas() {
  if (!budget_.IsResidentAbove(MemoryBudget::kOptionalTransfer)) return;
  const auto tails =
      ListLargeTails(replicas_.ListReplicas(), node_.options.storage.min_reserved_tail_bytes);
  size_t total_bytes = 0;
  for (const auto& [tail_bytes, replica] : tails) total_bytes += tail_bytes;
  size_t resident_bytes = budget_.GetResidentBytes();
  for (const auto& [tail_bytes, replica] : tails) {
    if (total_bytes <= node_.storage.GetTransferLimits().replica_tails.GetShareBytes() ||
        resident_bytes <= budget_.GetThresholdBytes(MemoryBudget::kReclaim))
      return;
    replica->CloseForMemory();
    total_bytes -= tail_bytes;
    resident_bytes -= std::min(resident_bytes, tail_bytes);
  }
}

std::vector<std::shared_ptr<DatabaseCopy>> MemoryController::ListIdleCopies(
    bool includes_replicas) {
  // Other workers change the times, so the sort needs its own copy of them.
  using Entry = std::pair<TimePoint, std::shared_ptr<DatabaseCopy>>;
  std::vector<Entry> entries;
  const auto add_copy = [&, now = GetTime()](std::shared_ptr<DatabaseCopy> copy) {
    const TimePoint use_time = copy->GetLastUseTime();
    if (now - use_time >= kMinIdleDuration) entries.emplace_back(use_time, std::move(copy));
  };
  std::ranges::for_each(primaries_.ListPrimaries(), add_copy);
  if (includes_replicas) std::ranges::for_each(replicas_.ListReplicas(), add_copy);
  std::ranges::stable_sort(entries, {}, &Entry::first);
  std::vector<std::shared_ptr<DatabaseCopy>> copies;
  copies.reserve(entries.size());
  for (Entry& entry : entries) copies.push_back(std::move(entry.second));
  return copies;
}

void MemoryController::SleepIdleCopies(size_t count, bool includes_replicas) {
  static auto& eviction_count = RegisterCounter(
      "wakedb_early_sleeps_total", "Idle databases put to sleep before their timeout.");
  std::erase_if(evicted_copies_, [](const auto& copy) { return copy.expired(); });
  count = std::min(count, kMaxConcurrentEvictions);
  if (evicted_copies_.size() >= count) return;
  for (const auto& copy : ListIdleCopies(includes_replicas)) {
    if (!copy->TryStartSleep()) continue;
    eviction_count.Increment();
    evicted_copies_.push_back(copy);
    if (evicted_copies_.size() == count) return;
  }
}

}  // namespace wakedb
