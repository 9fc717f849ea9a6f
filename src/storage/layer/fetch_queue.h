#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <list>
#include <mutex>
#include <span>

#include "storage/layer/layer_reader.h"
#include "storage/storage_engine.h"

namespace wakedb {

struct BlockRequest {
  TreeId GetTree() const { return layer->index->GetGroupOfBlock(block_number).tree_id; }

  // Its index is loaded.
  const LayerHandle* layer = nullptr;
  uint32_t block_number = 0;
  // The page that will be read from the block, or 0.
  PageNumber page_number = 0;

  // RequestBlocks() sets one of the two, unless `block` is set already.
  SharedBytes block;
  FetchRef fetch;
};

// Every GET of one database's layers passes through its queue, which merges adjacent blocks, lets
// concurrent readers share a fetch, and starts fetches in order within a budget. A fetch runs on a
// detached fiber and outlives its readers. Thread-safe. Only ReadLocalBlock() and
// WaitForFetch() suspend.
class FetchQueue : public std::enable_shared_from_this<FetchQueue> {
 public:
  FetchQueue(ObjectStore& store, DatabaseId database_id, std::shared_ptr<MemoryCache> cache,
             const StorageOptions& options, std::shared_ptr<WakePacks> packs = nullptr,
             std::shared_ptr<CachedDatabase> disk = nullptr);

  const LayerReader& GetReader() const { return reader_; }
  bool AllowsReadAhead() const { return allows_read_ahead_ && !reader_.IsLocal(); }
  // Few of these blocks are decoded ahead of their reader.
  size_t GetMaxWholeTreeBytes() const { return 2 * max_unclaimed_bytes_; }

  // Both add each new fetch to `context.request_count`, and give it `context.handle_completion`.
  FetchRef RequestIndex(const LayerHandle& layer, ReadContext& context);
  // `requests` are in the order in which they will be read, and may repeat a block.
  void RequestBlocks(std::span<BlockRequest> requests, CachePolicy policy, ReadContext& context);
  // Sets `request.block` if memory or the disk cache has it, and no fetch will bring it.
  void ReadLocalBlock(BlockRequest& request, ReadContext& context);
  // Whether the page is one of several that an incomplete fetch was requested for.
  bool IsPrefetching(PageNumber page_number);
  // Whether so many fetches are queued that prefetches must be dropped.
  bool IsFull();
  // Drops the queued fetches that no reader holds, without calling their completion handlers. After
  // a change of the layers nobody may claim them, and they would block the queue.
  void DropPrefetches();
  uint64_t GetDropCount() const { return drop_count_; }

  // Starts `fetch` even if the budget is spent. Returns false at `deadline`, and true if the fetch
  // is complete or fewer than `pending_pack_count` wake packs are in flight.
  bool WaitForFetch(const FetchRef& fetch, TimePoint deadline, size_t pending_pack_count = 0);

 private:
  class Coalescer;
  // A layer's fingerprint, and a block number or kIndexPosition.
  using FetchKey = std::pair<uint64_t, uint32_t>;

  // One for each CachePolicy, so that a query never queues behind a transfer.
  struct Lane {
    // Holds no started fetch, whose blocks would stay in memory after the cache has evicted them.
    std::list<FetchRef> queue;
    size_t running_count = 0;
    size_t running_bytes = 0;
    // Bytes started since a reader last asked for one, which the cache must hold until it does.
    size_t unclaimed_bytes = 0;
  };

  FetchRef CreateFetch(const LayerHandle& layer, CachePolicy policy, ReadContext& context) const;
  Lane& GetLane(CachePolicy policy) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return lanes_[std::to_underlying(policy)];
  }

  FetchRef JoinFetch(const FetchKey& key, StorePriority priority)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void StartQueuedFetches(Lane& lane) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void StartFetch(const FetchRef& fetch) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void UnregisterFetch(const Fetch& fetch, std::vector<FetchRef>& replacements)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  void RunFetch(const FetchRef& fetch);
  void CompleteFetch(Fetch& fetch, Fetch::Outcome outcome);

  LayerReader reader_;
  const bool merges_blocks_;
  const bool allows_read_ahead_;
  const size_t max_unclaimed_bytes_;
  const TimePoint creation_time_ = GetTime();
  std::atomic<uint64_t> drop_count_ = 0;

  std::mutex mutex_;
  // The incomplete fetches that readers may join.
  absl::flat_hash_map<FetchKey, FetchRef> fetches_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<PageNumber> prefetching_pages_ ABSL_GUARDED_BY(mutex_);
  std::array<Lane, 2> lanes_ ABSL_GUARDED_BY(mutex_);
  // The longest chain of completed fetches in which each started after the previous one ended.
  int round_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace wakedb
