#pragma once

#include "database/primary/primary_executor.h"
#include "database/primary/primary_manager.h"
#include "database/replication/replica_manager.h"
#include "database/replication/replica_transaction_executor.h"

namespace wakedb {

// Keeps a node below memory_limit and max_open_databases, so that it rarely has to refuse work. It
// first shrinks the cache, then takes memory from the largest holders and log tails, and then puts
// the least recently used idle databases to sleep (journal/resource-ledger.md).
class MemoryController {
 public:
  MemoryController(const NodeContext& node, PrimaryManager& primaries, ReplicaManager& replicas,
                   PrimaryExecutor& executor, ReplicaTransactionExecutor& replica_transactions)
      : node_(node),
        primaries_(primaries),
        replicas_(replicas),
        executor_(executor),
        replica_transactions_(replica_transactions) {}

  // Starts fibers that run as long as the process.
  void StartFibers();

 private:
  void SampleResidentBytes();
  size_t GetMinCacheBytes() const;
  // Meanwhile it shrinks the cache after a burst, which is faster than the adjustments.
  void WaitForNextAdjustment();
  void AdjustMemoryUse();
  void ResizeCache(size_t capacity_bytes);
  void SampleDiskCapacity();
  void LimitConnectionCount();
  // Closes their idle connections, and their idle sessions too once the cache can shrink no
  // further, until about `size_bytes` are free. Returns the rest.
  size_t ReclaimFromLargeHolders(size_t size_bytes, bool evicts_sessions);
  // Closes the connections of idle databases until about `size_bytes` are free. Returns the rest.
  size_t CloseIdleConnections(size_t size_bytes);
  // Starts flushes until the tails that remain are within their pool's share, and those that pay
  // by themselves.
  void FlushLargestTails();
  // No flush frees the records that an open transaction's snapshot keeps. This ends the idle
  // transactions that keep the most, until the rest fit in a share of the limit.
  void EvictHoldersOfFlushedRecords();
  // Only its primary can flush the log tail of a replica, so this closes even those in use.
  void CloseLargestReplicas();
  // Least recently used first.
  std::vector<std::shared_ptr<DatabaseCopy>> ListIdleCopies(bool includes_replicas);
  void SleepIdleCopies(size_t count, bool includes_replicas);

  const NodeContext& node_;
  PrimaryManager& primaries_;
  ReplicaManager& replicas_;
  PrimaryExecutor& executor_;
  ReplicaTransactionExecutor& replica_transactions_;
  ResourceLedger& ledger_ = *GetRuntime().GetLedger();
  MemoryBudget& budget_ = GetRuntime().GetMemoryBudget();
  size_t cache_capacity_bytes_ = node_.options.storage.memory_cache_bytes;
  // Until then the cache leaves room for the retry of a refused request.
  TimePoint cache_growth_time_;
  // Until then the cache is not emptied again.
  TimePoint cache_clearing_time_;
  // Those that were put to sleep and still hold their memory.
  std::vector<std::weak_ptr<DatabaseCopy>> evicted_copies_;
};

}  // namespace wakedb
