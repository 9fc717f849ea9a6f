#pragma once

#include <functional>

#include "database/collection/collection_context.h"

namespace wakedb {

struct ObjectScan {
  std::string_view path_prefix;
  // The index of the path component by which adjacent objects are grouped. The prefix is 0.
  size_t component_index = 1;
  Duration pass_interval{};
  // Handles one group. The keys of `objects` are paths. A failure is retried in the next pass.
  std::function<Status(const CollectionContext& context, const std::string& component,
                       std::span<const ObjectInfo> objects)>
      visit_group;
};

// Scans the node's own bucket forever, one listing or group per step_interval. Rendezvous hashing
// assigns each key partition to one of the nodes that share the bucket.
void RunObjectScan(const NodeContext& node, const ObjectScan& scan);

}  // namespace wakedb
