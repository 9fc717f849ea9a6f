#pragma once

#include "storage/cache/block_source.h"
#include "storage/cache/index_bundle.h"
#include "storage/layer/fetch.h"
#include "storage/layer/layer_cache.h"
#include "storage/usage.h"

namespace wakedb {

class CachedDatabase;
class WakePacks;

// Executes the fetches of one database: reads from the disk cache, its BlockSource or the store,
// verifies, and fills the caches. Thread-safe.
class LayerReader {
 public:
  // `packs` and `disk` may be null.
  LayerReader(ObjectStore& store, DatabaseId database_id, std::shared_ptr<MemoryCache> cache,
              std::shared_ptr<WakePacks> packs, std::shared_ptr<CachedDatabase> disk);

  DatabaseId GetDatabaseId() const { return database_id_; }
  const LayerCache& GetCache() const { return cache_; }
  WakePacks* GetPacks() const { return packs_.get(); }
  CachedDatabase* GetDisk() const { return disk_.get(); }
  // See CachedDatabase::IsLocal() and BlockSource::IsNear().
  bool IsLocal() const;
  Usage GetUsage() const {
    return {.store_request_count = read_count_, .store_read_bytes = read_bytes_};
  }

  // Tries the cache, the manifest and the tree pack, and otherwise returns null. Never suspends.
  LayerIndexRef FindIndex(const LayerInfo& layer, uint64_t fingerprint, uint32_t page_size) const;

  // Returns null unless the layer's InteriorPages are in memory and have the page. Never suspends.
  PageRef FindInteriorPage(const LayerHandle& layer, PageNumber page_number) const;

  // Decodes and caches `bytes`. Returns null if they are damaged.
  LayerIndexRef DecodeIndex(const LayerInfo& layer, uint32_t page_size,
                            std::string_view bytes) const;

  // These read from this node's or a peer's disk in the caller's fiber, and return null after a
  // miss.
  LayerIndexRef ReadLocalIndex(const LayerHandle& layer) const;
  SharedBytes ReadLocalBlock(const LayerHandle& layer, uint32_t block_number) const;
  // Puts the bundle into the cache, as block 0 of its fingerprint. Returns false after a miss.
  bool ReadIndexBundle(const IndexBundle& bundle) const;
  // An index from this node's disk does not keep its encoded bytes. Returns null after a miss.
  SharedBytes ReadIndexBytesFromDisk(const LayerHandle& layer) const;

  Fetch::Outcome ExecuteFetch(const Fetch& fetch);
  // Decodes the `predecoded_pages` of a complete fetch into the cache.
  void PredecodePages(const Fetch& fetch) const;

 private:
  using SharedAcceptor = absl::FunctionRef<bool(const SharedBytes&)>;

  LayerIndexRef CacheIndex(LayerIndex decoded) const;
  Fetch::Outcome ReadIndex(const Fetch& fetch);
  Fetch::Outcome ReadBlocks(const Fetch& fetch);
  // These return whether `accept_bytes` has succeeded.
  bool ReadFromSource(const LayerHandle& layer, ByteRange range, SourceReadKind kind,
                      SharedAcceptor accept_bytes) const;
  bool ReadFromDisk(const LayerHandle& layer, ByteRange range, SharedAcceptor accept_bytes) const;
  // Follows a query's read of the layer from this node's disk. It may load its InteriorPages.
  void CountDiskRead(const LayerHandle& layer) const;
  void KeepOnDisk(const LayerHandle& layer, ByteRange range, SourceReadKind kind,
                  SharedBytes bytes) const;
  LayerIndexRef DecodeIndex(const LayerHandle& layer, const std::string& bytes,
                            bool keeps_bytes) const;
  Result<std::string> ReadFromStore(const Fetch& fetch);

  ObjectStore& store_;
  const DatabaseId database_id_;
  const LayerCache cache_;
  const std::shared_ptr<WakePacks> packs_;
  const std::shared_ptr<CachedDatabase> disk_;
  // That of `packs_`, or null.
  BlockSource* const source_;
  const TimePoint creation_time_ = GetTime();
  mutable std::atomic<bool> has_loaded_interior_pages_ = false;
  // Indexed by a hash of the layer. The counters wrap.
  mutable std::array<std::atomic<uint8_t>, 128> disk_read_counts_{};
  std::atomic<uint64_t> read_count_ = 0;
  std::atomic<uint64_t> read_bytes_ = 0;
};

}  // namespace wakedb
