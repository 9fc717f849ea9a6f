#pragma once

#include "database/caching/cache_peers.h"
#include "storage/cache/block_source.h"

namespace wakedb {

// Reads a database from the disks of this region's other nodes (journal/peer-cache.md). It asks
// which of them has it when the first read or WaitForLookup() needs that.
std::shared_ptr<BlockSource> CreatePeerSource(const NodeContext& node, CachePeers& peers,
                                              std::string name);

}  // namespace wakedb
