#pragma once

#include "cli/dev/cluster_plan.h"

namespace wakedb {

// Runs the store and the nodes as children of this process until SIGINT or SIGTERM.
// cluster.json exists in the data directory from when every node is ready until they are stopped.
Status RunDevCluster(DevOptions options);

}  // namespace wakedb
