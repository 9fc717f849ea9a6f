#pragma once

#include "database/primary/primary_manager.h"

namespace wakedb {

// Makes this node resign while its path to its bucket or to its peers has a fault that most nodes
// of its region lack. It runs as long as the process.
void StartResignationMonitor(const NodeContext& node, PrimaryManager& primaries);

}  // namespace wakedb
