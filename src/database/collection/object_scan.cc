#include "database/collection/object_scan.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/metrics.h"
#include "cluster/heartbeat.h"
#include "cluster/placement.h"
#include "runtime/runtime.h"
#include "runtime/sync.h"
#include "storage/database_record.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr size_t kListPageSize = 1000;
constexpr Duration kStepTimeout = 10min;

StoreContext MakeStepContext() { return {GetTime() + kStepTimeout, StorePriority::kBackground}; }

void ReportFailure(std::string_view path, const Status& status) {
  static auto& failure_count = RegisterCounter("wakedb_collection_failures_total",
                                               "Garbage collection steps left to the next pass.");
  if (status) return;
  failure_count.Increment();
  spdlog::warn("collection_deferred path={:?} error={:?}", path, status.error().message);
}

std::vector<ObjectStore*> ListBucketsWithoutNodes(const NodeContext& node) {
  std::vector<ObjectStore*> stores = node.stores.GetDistinctStores();
  std::erase(stores, &node.GetLocalStore());
  for (const NodeStatus& peer : node.membership.ListNodes())
    std::erase(stores, &node.stores.GetStore(peer.node->region));
  return stores;
}

// The nodes of such a bucket stay active in the membership, because no heartbeat shows their stop.
std::vector<const ObjectStore*> ListFailedBuckets(const NodeContext& node) {
  constexpr Duration kProbeTimeout = 5s;
  const StoreContext context{.deadline = GetTime() + kProbeTimeout, .fails_if_unreachable = true};
  std::map<ObjectStore*, std::string> regions_by_store;
  for (const NodeStatus& peer : node.membership.ListNodes()) {
    if (peer.IsServing())
      regions_by_store[&node.stores.GetStore(peer.node->region)] = peer.node->region;
  }
  regions_by_store.erase(&node.GetLocalStore());
  std::vector<const ObjectStore*> failed_stores;
  TaskGroup probes;
  for (const auto& [store, region] : regions_by_store) {
    probes.SpawnTask([&, store, region] {
      if (!store->ListObjects(MakeHeartbeatKey(region, ""), "", 1, context))
        failed_stores.push_back(store);
    });
  }
  probes.JoinAll();
  return failed_stores;
}

Status ScanPartition(const NodeContext& node, const ObjectScan& scan, ObjectStore& store,
                     const GroupVisitor& visit_group, size_t partition_index,
                     std::span<const ObjectStore* const> failed_stores) {
  const CollectionOptions& options = node.options.collection;
  const bool is_cluster_wide = scan.scans_backup_store || &store != &node.GetLocalStore();
  const std::string key_prefix = AddPartitionPrefix(partition_index, scan.path_prefix);
  std::string cursor;
  while (IsScanAssignedToNode(node, key_prefix, is_cluster_wide, failed_stores)) {
    SleepFor(options.step_interval);
    ASSIGN_OR_RETURN(auto listing,
                     store.ListObjects(key_prefix, cursor, kListPageSize, MakeStepContext()));
    if (listing.objects.empty()) break;
    cursor = listing.objects.back().key;
    std::map<std::string, std::vector<ObjectInfo>> groups;
    for (ObjectInfo& object : listing.objects) {
      object.key.erase(0, key_prefix.size() - scan.path_prefix.size());
      const std::vector<std::string> components = absl::StrSplit(object.key, '/');
      if (scan.component_index >= components.size()) continue;
      groups[components[scan.component_index]].push_back(std::move(object));
    }
    ASSIGN_OR_RETURN(const WallTime now, ReadRetentionClock(node, MakeStepContext()));
    for (const auto& [component, objects] : groups) {
      SleepFor(options.step_interval);
      const CollectionContext context{options, store, MakeStepContext(), now};
      ReportFailure(objects.front().key, visit_group(context, component, objects));
    }
    if (!listing.is_truncated) break;
  }
  return {};
}

}  // namespace

Result<UniqueId> ParsePathId(const std::string& component) {
  if (const auto id = UniqueId::ParseHex(component)) return *id;
  return MakeError(ErrorCode::kInvalidArgument, "path component {} is not an id", component);
}

Status VisitLateObjects(const CollectionContext& context, const std::string& component,
                        std::span<const ObjectInfo> objects) {
  ASSIGN_OR_RETURN(const StorageId storage_id, ParsePathId(component));
  ASSIGN_OR_RETURN(const bool is_retired,
                   IsDatabaseRetired(context.store, storage_id, context.request));
  if (!is_retired) return {};
  std::vector<std::string> paths;
  for (const ObjectInfo& object : objects) paths.push_back(object.key);
  return context.DeletePaths(paths);
}

bool IsScanAssignedToNode(const NodeContext& node, std::string_view key_prefix,
                          bool is_cluster_wide, std::span<const ObjectStore* const> failed_stores) {
  std::vector<std::string> node_ids;
  for (const NodeStatus& peer : node.membership.ListNodes()) {
    const ObjectStore* const store = &node.stores.GetStore(peer.node->region);
    if (peer.IsServing() && (is_cluster_wide || store == &node.GetLocalStore()) &&
        std::ranges::count(failed_stores, store) == 0)
      node_ids.push_back(peer.node->id);
  }
  return !node_ids.empty() && *SelectPlacement(node_ids, key_prefix) == node.GetLocalNode().id;
}

void RunObjectScan(const NodeContext& node, const ObjectScan& scan) {
  const std::string label =
      fmt::format("{}{}", scan.scans_backup_store ? "backup_store:" : "", scan.path_prefix);
  auto& pass_seconds =
      RegisterGauge("wakedb_collection_pass_seconds",
                    "Duration of the last garbage collection pass.", {{"prefix", label}});
  // A node that restarts often must not always start with the same partition.
  const size_t first_index = GenerateRandom() % kPartitionCount;
  const auto scan_bucket = [&](ObjectStore& store, const GroupVisitor& visit_group) {
    std::vector<const ObjectStore*> failed_stores;
    if (scan.scans_backup_store) failed_stores = ListFailedBuckets(node);
    for (size_t offset = 0; offset < kPartitionCount; ++offset) {
      ReportFailure(scan.path_prefix,
                    ScanPartition(node, scan, store, visit_group,
                                  (first_index + offset) % kPartitionCount, failed_stores));
    }
  };
  while (true) {
    SleepFor(AddJitter(scan.pass_interval));
    const TimePoint start_time = GetTime();
    scan_bucket(scan.scans_backup_store ? *node.options.backup.store : node.GetLocalStore(),
                scan.visit_group);
    if (scan.visit_group_without_nodes) {
      for (ObjectStore* const store : ListBucketsWithoutNodes(node))
        scan_bucket(*store, scan.visit_group_without_nodes);
    }
    pass_seconds.Set(ToSeconds(GetTime() - start_time));
  }
}

}  // namespace wakedb
