#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "runtime/sync.h"
#include "storage/disk_cache.h"
#include "storage/layer_format.h"
#include "storage/memory_cache.h"
#include "storage/storage_engine.h"
#include "storage/usage.h"

namespace wakedb {

using LayerIndexRef = std::shared_ptr<const LayerIndex>;

struct BlockAddress {
  LayerId layer_id;
  LayerIndexRef index;
  uint32_t block_number = 0;
};

// kBypass uses cached blocks but adds none. No other reader joins its requests, so a query never
// waits for a request of background priority.
enum class CachePolicy : uint8_t { kFill, kBypass };

// Gets layer indexes and decompressed blocks for one database, from the cache or the store.
// Concurrent readers share one request, which runs on a detached fiber and outlives them. A reader
// whose shared request fails sends its own, as does a query that has joined a slow prefetch.
// Thread-safe.
class LayerFetcher : public std::enable_shared_from_this<LayerFetcher> {
 public:
  LayerFetcher(ObjectStore& store, DatabaseId database_id, std::shared_ptr<MemoryCache> cache,
               const StorageOptions& options, std::shared_ptr<WakePacks> packs = nullptr,
               std::shared_ptr<DiskCache> disk_cache = nullptr);
  ~LayerFetcher();

  // May be null.
  WakePacks* GetPacks() const { return packs_.get(); }
  Usage GetUsage() const {
    return {.store_request_count = read_count_, .store_read_bytes = read_bytes_};
  }

  // These return null if the store would be needed. They never suspend.
  LayerIndexRef FindIndex(const LayerInfo& layer, uint32_t page_size);
  SharedBytes FindBlock(const BlockAddress& address, CachePolicy policy = CachePolicy::kFill);

  // Each takes one parallel round and returns results in the order of its input. `addresses` are
  // distinct, and sorted by layer and block.
  Result<std::vector<LayerIndexRef>> FetchIndexes(std::span<const LayerInfo* const> layers,
                                                  uint32_t page_size, ReadContext& context);
  Result<std::vector<SharedBytes>> FetchBlocks(std::span<const BlockAddress> addresses,
                                               CachePolicy policy, ReadContext& context);
  // Never suspends.
  void PrefetchBlocks(std::span<const BlockAddress> addresses, ReadContext& context);

  void CacheIndex(const LayerId& id, LayerIndexRef index);

 private:
  using Data = std::shared_ptr<const void>;

  struct Fetch {
    // When a reader of `priority` stops waiting for this request and sends its own.
    TimePoint GetJoinDeadline(StorePriority priority) const {
      return priority < StorePriority::kPrefetch ? query_join_deadline : kNoDeadline;
    }

    Future<Result<Data>> result;
    TimePoint query_join_deadline = kNoDeadline;
  };

  // An index or block that a reader needs: either `data` or `fetch` is set.
  struct Lookup {
    CacheKey key;
    Data data;
    std::shared_ptr<Fetch> fetch;
    // Whether this reader sends the request.
    bool is_initiator = false;
  };

  CacheKey MakeIndexKey(const LayerId& id) const;
  CacheKey MakeBlockKey(const BlockAddress& address, CacheKind kind) const;
  StoreContext MakeStoreContext(const ReadContext& context) const;

  SharedBytes PeekBlock(const BlockAddress& address, CacheKind kind);
  void CacheBlock(const BlockAddress& address, CacheKind kind, const SharedBytes& bytes);

  Lookup BeginLookup(const CacheKey& key, CachePolicy policy, StorePriority priority);
  void CompleteFetch(const Lookup& lookup, CachePolicy policy, Result<Data> result);
  // Calls `start_fetches` for the lookups that have no data, and waits, until all have data.
  template <typename T>
  Result<std::vector<std::shared_ptr<const T>>> ResolveLookups(
      size_t count, ReadContext& context,
      const std::function<void(std::span<Lookup>)>& start_fetches);

  Lookup StartIndexFetch(const LayerInfo& layer, uint32_t page_size, ReadContext& context);
  Result<Data> ReadIndex(const LayerInfo& layer, uint32_t page_size, const StoreContext& context);
  void StartBlockFetches(std::span<const BlockAddress> addresses, std::span<Lookup> lookups,
                         CachePolicy policy, ReadContext& context);
  void RunBlockFetch(const BlockAddress& first, std::span<const Lookup> lookups, CachePolicy policy,
                     const StoreContext& context);
  Result<std::string> ReadRange(const LayerId& id, ByteRange range, const StoreContext& context);

  ObjectStore& store_;
  const DatabaseId database_id_;
  const TimePoint creation_time_ = GetTime();
  const std::shared_ptr<MemoryCache> cache_;
  const std::shared_ptr<WakePacks> packs_;
  const std::shared_ptr<DiskCache> disk_cache_;
  // Uncompressed size up to which nearby blocks share a GET.
  const size_t max_merged_bytes_;

  std::atomic<uint64_t> read_count_ = 0;
  std::atomic<uint64_t> read_bytes_ = 0;
  std::atomic<size_t> pending_request_count_ = 0;
  std::mutex mutex_;
  absl::flat_hash_map<CacheKey, std::shared_ptr<Fetch>> fetches_;
};

}  // namespace wakedb
