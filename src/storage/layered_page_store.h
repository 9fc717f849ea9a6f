#pragma once

#include <memory>

#include "storage/memory_cache.h"
#include "storage/storage_engine.h"

namespace wakedb {

class CachedDatabase;

// What the page stores of one node share.
struct StorageResources {
  StorageOptions options;
  std::shared_ptr<MemoryCache> cache;
  std::shared_ptr<TransferLimits> transfer_limits;
};

std::shared_ptr<PageStore> CreateLayeredPageStore(const StorageResources& resources,
                                                  ObjectStore& store, DatabaseId database_id,
                                                  StoredSnapshot base,
                                                  std::shared_ptr<WakePacks> packs,
                                                  std::shared_ptr<CachedDatabase> disk);

}  // namespace wakedb
