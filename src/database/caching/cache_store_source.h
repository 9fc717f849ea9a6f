#pragma once

#include "database/caching/cache_store.h"
#include "database/common/hint_cache.h"
#include "storage/cache/block_source.h"
#include "storage/cache/cache_summary.h"

namespace wakedb {

// What a node remembers of a database's earlier awake periods.
struct MissHistory {
  DatabaseId database_id;
  WallTime first_use_time;
  DecayedCount misses;
};

// Reads a database from `cache_store`, and has the layers copied there that its misses justify.
std::shared_ptr<BlockSource> CreateCacheStoreSource(CacheStore& store,
                                                    HintCache<MissHistory>& histories,
                                                    std::string name);

}  // namespace wakedb
