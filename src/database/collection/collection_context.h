#pragma once

#include <span>

#include "database/common/node_context.h"
#include "storage/database_policy.h"

namespace wakedb {

// Returns the earlier of the node's and the store's wall clock, so that one clock that jumps
// forward expires nothing. It takes one LIST.
Result<WallTime> ReadRetentionClock(const NodeContext& node, const StoreContext& context);

inline WallTime::duration GetRetentionPeriod(const CollectionOptions& options,
                                             const DatabasePolicy& policy) {
  return std::chrono::ceil<WallTime::duration>(
      policy.retention_period.value_or(options.retention_period));
}

// ReadRetentionClock() minus the retention period of a database with `policy`.
Result<WallTime> ReadRetentionStart(const NodeContext& node, const DatabasePolicy& policy,
                                    const StoreContext& context);

// What one step of a scan works with.
struct CollectionContext {
  const CollectionOptions& options;
  ObjectStore& store;
  StoreContext request;
  // From ReadRetentionClock().
  WallTime now;

  // `start_time` is stored data, so arithmetic on it could overflow.
  bool HasElapsed(WallTime start_time, Duration period, int period_count = 1) const {
    return start_time <= now - std::chrono::ceil<WallTime::duration>(period) * period_count;
  }
  bool HasElapsed(StoreTimestamp write_time, Duration period) const {
    return HasElapsed(write_time.GetLatestTime(), period);
  }

  // `paths` have no partition prefix.
  Status DeletePaths(std::span<const std::string> paths) const;
};

}  // namespace wakedb
