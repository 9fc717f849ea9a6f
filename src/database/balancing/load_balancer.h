#pragma once

#include "database/balancing/read_spreader.h"
#include "database/primary/primary_resolver.h"

namespace wakedb {

// Learns after each interval whether this node has CPU time and memory for further databases.
using CapacityHandler = std::function<void(bool has_spare_capacity)>;

// Starts the fiber that measures and publishes this node's load, and that sheds load while the node
// is overloaded (journal/skew.md). The arguments live as long as the process.
void StartLoadBalancer(const NodeContext& node, PrimaryManager& primaries,
                       WakeAssignments& wake_assignments, ReplicaManager& replicas,
                       ReadSpreader& read_spreader, CapacityHandler handle_capacity);

}  // namespace wakedb
