#include "database/collection/collection_context.h"

#include "base/metrics.h"
#include "runtime/sync.h"
#include "store/partitioned_keys.h"

namespace wakedb {

Result<WallTime> ReadRetentionClock(const NodeContext& node, const StoreContext& context) {
  ASSIGN_OR_RETURN(const StoreTimestamp store_time, node.clock.ReadHeartbeatTime(context));
  return std::min(store_time.GetEarliestTime(), GetWallTime());
}

Result<WallTime> ReadRetentionStart(const NodeContext& node, const DatabasePolicy& policy,
                                    const StoreContext& context) {
  ASSIGN_OR_RETURN(const WallTime now, ReadRetentionClock(node, context));
  return now - GetRetentionPeriod(node.options.collection, policy);
}

Status CollectionContext::DeletePaths(std::span<const std::string> paths) const {
  constexpr size_t kDeleteConcurrency = 16;
  static auto& deleted_count = RegisterCounter("wakedb_collection_deleted_objects_total",
                                               "Objects deleted by garbage collection.");
  return RunConcurrently(paths.size(), kDeleteConcurrency, [&](size_t index) -> Status {
    RETURN_IF_ERROR(store.DeleteObject(MakePartitionedKey(paths[index]), request));
    deleted_count.Increment();
    return {};
  });
}

}  // namespace wakedb
