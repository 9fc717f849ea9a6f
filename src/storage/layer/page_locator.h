#pragma once

#include <array>
#include <atomic>
#include <map>

#include "storage/layer/fetch_queue.h"

namespace wakedb {

// Remembers the newest layer and the block of recently located pages. Runahead locates a page many
// times, and after heavy writes each search reads about 20 indexes (journal/compaction.md).
// Direct-mapped.
class PageLocationCache {
 public:
  struct Location {
    uint16_t layer_index;
    uint16_t block_number;
  };

  std::optional<Location> FindLocation(PageNumber page_number) const {
    const Entry entry = entries_[page_number % entries_.size()].load(std::memory_order_relaxed);
    if (entry.page_number != page_number || page_number == 0) return std::nullopt;
    return entry.location;
  }

  // Ignores a location that does not fit an entry.
  void InsertLocation(PageNumber page_number, size_t layer_index, uint32_t block_number) {
    if (layer_index > UINT16_MAX || block_number > UINT16_MAX) return;
    entries_[page_number % entries_.size()].store(
        {page_number, {static_cast<uint16_t>(layer_index), static_cast<uint16_t>(block_number)}},
        std::memory_order_relaxed);
  }

 private:
  struct Entry {
    // 0 in an empty entry.
    PageNumber page_number;
    Location location;
  };

  std::array<std::atomic<Entry>, 256> entries_{};
};

// A stored snapshot that is open for reading. Thread-safe.
struct OpenSnapshot {
  OpenSnapshot(std::shared_ptr<FetchQueue> fetch_queue, StoredSnapshot stored_snapshot);

  const LayerCache& GetCache() const { return queue->GetReader().GetCache(); }
  // Returns null if the store would be needed.
  LayerIndexRef FindIndex(size_t layer_index) const;
  // Call it before reading `index_count` indexes of a local database. It reads the IndexBundle
  // instead if that is cheaper by now, and returns whether it has. Suspends.
  bool TryReadIndexBundle(size_t index_count) const;

  const std::shared_ptr<FetchQueue> queue;
  const std::shared_ptr<const StoredSnapshot> snapshot;
  // One for each layer.
  std::vector<uint64_t> fingerprints;
  mutable PageLocationCache locations;
  const std::optional<IndexBundle> bundle = IndexBundle::DescribeBundle(*snapshot);
  // Since the last read of the bundle.
  mutable std::atomic<size_t> index_read_count = 0;
  mutable std::atomic<bool> has_read_bundle = false;
};

// Finds the newest layer that holds a page, and the page's block. It keeps the indexes that it has
// seen, so it makes progress however small the cache is. It outlives the requests that it returns.
// One fiber uses it.
class PageLocator {
 public:
  explicit PageLocator(const OpenSnapshot& snapshot) : snapshot_(snapshot) {}

  const LayerHandle& GetLayer(size_t layer_index);
  size_t GetLayerCount() const { return snapshot_.fingerprints.size(); }
  size_t GetLayerIndex(const LayerHandle& layer) const {
    return layer.info.get() - snapshot_.snapshot->layers.data();
  }

  // Returns nothing if an index is not in memory or no layer holds the page. Never suspends.
  std::optional<BlockRequest> FindPage(PageNumber page_number);
  // Fetches, in one round, every index that FindPage() has lacked, the last time for `page_number`.
  // `pending_pack_count` is as in FetchQueue::WaitForFetch().
  Status LoadMissingIndexes(PageNumber page_number, ReadContext& context,
                            size_t pending_pack_count = 0);
  // Combines the two. The results are in the order of `page_numbers`.
  Result<std::vector<BlockRequest>> LocatePages(std::span<const PageNumber> page_numbers,
                                                ReadContext& context);
  // The same for the pages' layers alone, which needs no index of a dense layer.
  Result<std::vector<size_t>> LocateSourceLayers(std::span<const PageNumber> page_numbers,
                                                 ReadContext& context);

 private:
  std::optional<size_t> FindSourceLayer(PageNumber page_number);
  // Calls `find_page` for each page, and fetches missing indexes until all calls have succeeded.
  template <typename T>
  Result<std::vector<T>> ResolvePages(std::optional<T> (PageLocator::*find_page)(PageNumber),
                                      std::span<const PageNumber> page_numbers,
                                      ReadContext& context);

  const OpenSnapshot& snapshot_;
  // The first layer needs no allocation.
  LayerHandle first_layer_;
  std::map<size_t, LayerHandle> other_layers_;
  std::vector<LayerHandle*> unloaded_layers_;
};

// Waits in one round until each of `requests`, which have passed through RequestBlocks(), has its
// block. A fetch that another reader started may have had an earlier deadline or a lower priority,
// so after a transient error the request is repeated once.
Status WaitForBlocks(FetchQueue& queue, std::span<BlockRequest> requests, CachePolicy policy,
                     ReadContext& context, size_t pending_pack_count = 0);

}  // namespace wakedb
