#pragma once

#include "storage/layer/fetch.h"
#include "storage/layer/layer_cache.h"
#include "storage/usage.h"

namespace wakedb {

class CachedDatabase;
class WakePacks;

// Executes the fetches of one database: reads from the disk cache or the store, verifies, and fills
// the caches. Thread-safe.
class LayerReader {
 public:
  // `packs` and `disk` may be null.
  LayerReader(ObjectStore& store, DatabaseId database_id, std::shared_ptr<MemoryCache> cache,
              std::shared_ptr<WakePacks> packs, std::shared_ptr<CachedDatabase> disk);

  DatabaseId GetDatabaseId() const { return database_id_; }
  const LayerCache& GetCache() const { return cache_; }
  WakePacks* GetPacks() const { return packs_.get(); }
  CachedDatabase* GetDisk() const { return disk_.get(); }
  // See CachedDatabase::IsLocal().
  bool IsLocal() const;
  Usage GetUsage() const {
    return {.store_request_count = read_count_, .store_read_bytes = read_bytes_};
  }

  // Tries the cache, the manifest and the tree pack, and otherwise returns null. Never suspends.
  LayerIndexRef FindIndex(const LayerInfo& layer, uint64_t fingerprint, uint32_t page_size) const;

  // These read from the disk cache in the caller's fiber, and return null if it lacks the bytes.
  LayerIndexRef ReadLocalIndex(const LayerHandle& layer) const;
  SharedBytes ReadLocalBlock(const LayerHandle& layer, uint32_t block_number) const;

  Fetch::Outcome ExecuteFetch(const Fetch& fetch);
  // Decodes the `predecoded_pages` of a complete fetch into the cache.
  void PredecodePages(const Fetch& fetch) const;

 private:
  LayerIndexRef CacheIndex(LayerIndex decoded) const;
  Fetch::Outcome ReadIndex(const Fetch& fetch);
  Fetch::Outcome ReadBlocks(const Fetch& fetch);
  void KeepOnDisk(const Fetch& fetch, SharedBytes bytes) const;
  Result<std::string> ReadFromStore(const Fetch& fetch);

  ObjectStore& store_;
  const DatabaseId database_id_;
  const LayerCache cache_;
  const std::shared_ptr<WakePacks> packs_;
  const std::shared_ptr<CachedDatabase> disk_;
  std::atomic<uint64_t> read_count_ = 0;
  std::atomic<uint64_t> read_bytes_ = 0;
};

}  // namespace wakedb
