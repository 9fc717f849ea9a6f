#pragma once

#include <absl/base/thread_annotations.h>

#include <map>

#include "database/api/job.h"
#include "runtime/memory_pool.h"

namespace wakedb {

// What the fleet jobs may use of one node (docs/jobs.md#limits). The operator's jobs and those of
// tokens with a prefix have separate limits, so neither kind waits for the other. Thread-safe.
class JobLimits {
 public:
  // Fails with kOverloaded.
  Status AddWorker(JobId id, const FleetJobRequest& request);
  void RemoveWorker(JobId id);
  bool HasWorker(JobId id);

  // For the fiber and the message of an action on its job's node. It is empty at `deadline`.
  PoolReservation ReserveAction(const FleetJobRequest& request, TimePoint deadline);
  // For a migration on the node that runs it. It is empty once `stop_token` is stopped.
  PoolReservation ReserveMigration(const FleetJobRequest& request, const Migration& migration,
                                   const std::stop_token& stop_token);

 private:
  struct Worker {
    std::string token_prefix;
    size_t slot_count = 0;
  };

  // A holder of `actions` waits for `migrations` of any node, but not the reverse.
  struct Pools {
    MemoryPool actions{MakePolicy(32)};
    MemoryPool migrations{MakePolicy(16)};
  };

  // A pool never exceeds its share, and the wakes and queries of an action have their own limits.
  static MemoryPoolPolicy MakePolicy(size_t share_divisor) {
    return {.share_divisor = share_divisor,
            .share_threshold = MemoryBudget::kAnyUsage,
            .excess_threshold = MemoryBudget::Threshold{0},
            .displaces_cache = false};
  }
  Pools& GetPools(const FleetJobRequest& request) {
    return request.token_prefix.empty() ? operator_pools_ : tenant_pools_;
  }

  Pools operator_pools_;
  Pools tenant_pools_;
  std::mutex mutex_;
  std::map<JobId, Worker> workers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
