#pragma once

#include "database/primary/primary_manager.h"

namespace wakedb {

// Keeps `node.clock` synchronized with the store. While the node's clock is ahead, keeps the node
// out of placement and releases its primaries. Never returns.
void RunClockMonitor(const NodeContext& node, PrimaryManager& primaries);

}  // namespace wakedb
