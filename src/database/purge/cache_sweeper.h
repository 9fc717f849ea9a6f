#pragma once

#include "database/common/catalog.h"
#include "database/common/node_context.h"
#include "database/primary/stream_manager.h"

namespace wakedb {

// Starts the node's disk cache, if it has one, and waits a bounded time for that. From then on it
// removes the files of the databases whose purge or restriction to other regions it may have
// missed.
//
// Below format level 4 a purge has no job that would show that, so the cache starts at that level.
void StartDiskCache(const NodeContext& node, Catalog& catalog, StreamManager& streams);

}  // namespace wakedb
