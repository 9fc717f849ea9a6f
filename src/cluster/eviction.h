#pragma once

#include "cluster/heartbeat.h"

namespace wakedb {

// Replaces the heartbeat of the incarnation `node` with a final one of the next generation, so that
// the process, of any release, stops writing it. Returns the stored heartbeat.
Result<Heartbeat> FenceHeartbeat(ObjectStore& store, const NodeInfo& node, TimePoint deadline);

}  // namespace wakedb
