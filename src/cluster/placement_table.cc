#include "cluster/placement_table.h"

#include "cluster/placement.h"
#include "runtime/runtime.h"

namespace wakedb {

PlacementTable::PlacementTable() : copies_(GetRuntime().GetWorkerCount()) {}

void PlacementTable::SetNodes(const std::vector<NodeStatus>& nodes) {
  for (WorkerCopy& copy : copies_) {
    const std::lock_guard lock(copy.mutex);
    copy.nodes_by_region.clear();
    for (const NodeStatus& status : nodes) {
      if (!status.IsServing() || status.is_clock_ahead) continue;
      const NodeRef& node = status.node;
      copy.nodes_by_region[node->region].emplace_back(std::make_shared<NodeRef>(node), node.get());
    }
  }
}

NodeRef PlacementTable::GetPlacement(std::string_view region, std::string_view database_name) {
  WorkerCopy& copy = copies_[GetRuntime().GetWorkerIndex()];
  const std::lock_guard lock(copy.mutex);
  const auto entry = copy.nodes_by_region.find(region);
  if (entry == copy.nodes_by_region.end()) return nullptr;
  return *SelectPlacement(entry->second, database_name, &NodeInfo::id);
}

}  // namespace wakedb
