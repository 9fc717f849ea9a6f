#pragma once

#include "database/purge/purge_service.h"

namespace wakedb {

// Starts this node's share of garbage collection (G1 to G5), which runs as long as the process.
// Each pass calls `handle_live_database` for the databases that it visits.
void StartGarbageCollection(const NodeContext& node, Catalog& catalog, OwnerControl& control,
                            PurgeService& purges, const ManifestHandler& handle_live_database);

}  // namespace wakedb
