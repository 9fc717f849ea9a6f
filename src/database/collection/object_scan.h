#pragma once

#include <functional>

#include "database/collection/collection_context.h"

namespace wakedb {

// Handles one group. The keys of `objects` are paths. A failure is retried in the next pass.
using GroupVisitor =
    std::function<Status(const CollectionContext& context, const std::string& component,
                         std::span<const ObjectInfo> objects)>;

struct ObjectScan {
  std::string_view path_prefix;
  // The index of the path component by which adjacent objects are grouped. The prefix is 0.
  size_t component_index = 1;
  Duration pass_interval{};
  GroupVisitor visit_group;
  // All nodes of the cluster then share the scan.
  bool scans_backup_store = false;
  // If set, all nodes also share a scan of each bucket that no known node has as its own.
  GroupVisitor visit_group_without_nodes;
};

// In a pin's path.
inline constexpr size_t kForkIdComponentIndex = 3;

Result<UniqueId> ParsePathId(const std::string& component);

// A visitor that deletes what a paused writer stored after the id in `component` was retired.
Status VisitLateObjects(const CollectionContext& context, const std::string& component,
                        std::span<const ObjectInfo> objects);

// Whether this node scans `key_prefix` in its own bucket, or else in one that all nodes share. The
// nodes of `failed_stores` get no share.
bool IsScanAssignedToNode(const NodeContext& node, std::string_view key_prefix,
                          bool is_cluster_wide = false,
                          std::span<const ObjectStore* const> failed_stores = {});

// Scans the node's own bucket forever, one listing or group per step_interval. Rendezvous hashing
// assigns each key partition to one of the nodes that share the bucket.
void RunObjectScan(const NodeContext& node, const ObjectScan& scan);

}  // namespace wakedb
