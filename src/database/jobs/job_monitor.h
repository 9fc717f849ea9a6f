#pragma once

#include <absl/base/thread_annotations.h>

#include <map>
#include <memory>
#include <mutex>

#include "database/api/administration.h"
#include "store/regional_stores.h"

namespace wakedb {

// J4: tells an action whether its job is still running. The actions of one job share their reads of
// it, so a node has at most one in progress for each job. Thread-safe.
class JobMonitor {
 public:
  // The limit of `max_staleness`.
  static constexpr Duration kMaxStaleness = 2s;

  explicit JobMonitor(const RegionalStores& stores) : stores_(stores) {}

  // Fails with kNotFound if the job of `conditions` had ended `max_staleness` before the call, and
  // with a retryable error if it is unreadable or the stop token of `conditions` is stopped.
  Status CheckRequestIsActive(const RequestConditions& conditions, Duration max_staleness = {});
  // Returns the migration of a job that was running `kMaxStaleness` before the call.
  Result<std::shared_ptr<const Migration>> ReadMigration(JobId id);

 private:
  struct SharedRead;

  std::shared_ptr<SharedRead> GetSharedRead(JobId id);
  // Fails unless the job is running.
  Result<std::shared_ptr<const Migration>> ReadRunningJob(JobId id, Duration max_staleness);

  const RegionalStores& stores_;
  std::mutex mutex_;
  std::map<JobId, std::shared_ptr<SharedRead>> reads_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
