#include "database/collection/collection_context.h"

#include "base/metrics.h"
#include "cluster/heartbeat.h"
#include "runtime/sync.h"
#include "store/partitioned_keys.h"

namespace wakedb {

Result<WallTime> ReadStoreClock(const NodeContext& node, const StoreContext& context) {
  // The time at which the store received this node's heartbeat is a recent reading of its clock.
  const std::string key = MakeHeartbeatKey(node.GetLocalNode().region, node.GetLocalNode().id);
  const TimePoint request_time = GetTime();
  ASSIGN_OR_RETURN(const auto listing, node.GetLocalStore().ListObjects(key, "", 1, context));
  if (listing.objects.empty())
    return MakeError(ErrorCode::kUnavailable, "heartbeat {} is missing", key);
  node.clock.RecordStoreTime(listing.objects.front().modified_time, request_time);
  return listing.objects.front().modified_time;
}

void RunClockSynchronization(const NodeContext& node) {
  constexpr Duration kReadInterval = 1min;
  while (true) {
    SleepFor(kReadInterval);
    // An older heartbeat would set the clock back behind SynchronizeRevocationClock().
    if (!node.membership.ConfirmIncarnation(GetTime() + kReadInterval)) continue;
    // After a failure, the monotonic clock advances the previous reading.
    std::ignore = ReadStoreClock(node, {GetTime() + kReadInterval, StorePriority::kBackground});
  }
}

Result<WallTime> ReadRetentionClock(const NodeContext& node, const StoreContext& context) {
  ASSIGN_OR_RETURN(const WallTime store_time, ReadStoreClock(node, context));
  return std::min(store_time, GetWallTime());
}

Result<WallTime> ReadRetentionStart(const NodeContext& node, const StoreContext& context) {
  ASSIGN_OR_RETURN(const WallTime now, ReadRetentionClock(node, context));
  return now - std::chrono::ceil<WallTime::duration>(node.options.collection.retention_period);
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
