#pragma once

#include <memory>
#include <span>
#include <vector>

#include "storage/layer/page_locator.h"
#include "storage/pack/pack_format.h"
#include "storage/page_stream.h"

namespace wakedb {

// Reads the pages of a stored snapshot, from wake packs or layers. Immutable, thread-safe and cheap
// to copy.
class LayerSet {
 public:
  LayerSet(std::shared_ptr<FetchQueue> queue, StoredSnapshot snapshot)
      : state_(std::make_shared<const OpenSnapshot>(std::move(queue), std::move(snapshot))) {}

  const std::shared_ptr<const StoredSnapshot>& GetSnapshot() const { return state_->snapshot; }
  // May be null.
  WakePacks* GetPacks() const { return state_->queue->GetReader().GetPacks(); }

  // See CachedDatabase::IsLocal().
  bool IsOnLocalDisk() const;

  // These are as in Snapshot.
  Result<DecodedPage> ReadPage(PageNumber page_number, ReadContext& context) const;
  PageRef FindCachedPage(PageNumber page_number) const;
  bool MayShareTree(PageNumber first_page, PageNumber second_page) const;
  void PrefetchPages(std::span<const PageNumber> page_numbers, ReadContext& context) const;
  std::vector<PageNumber> SelectReadAheadPages(std::span<const PageNumber> page_numbers) const;
  void DropPrefetches() const { state_->queue->DropPrefetches(); }
  uint64_t GetPrefetchDropCount() const { return state_->queue->GetDropCount(); }

  // Returns the images in the order of `page_numbers`.
  Result<std::vector<PageRef>> ReadPages(std::span<const PageNumber> page_numbers,
                                         CachePolicy policy, ReadContext& context) const;
  // Like StreamPages() in page_stream.h, and bypasses the cache. It reads a layer's worth of pages
  // at a time, since their stored order differs, and fills in `frames` and `tree_ids`.
  Status StreamPages(std::span<const PageSet> page_sets, ReadContext& context,
                     const PageBatchConsumer& consumer) const;

  // Returns the pages of each layer.
  Result<std::vector<PageSet>> ReadPageSets(ReadContext& context) const;
  Result<std::vector<LayerIndexRef>> ReadIndexes(std::span<const size_t> layer_indexes,
                                                 ReadContext& context) const;
  // See LayerReader::ReadIndexBytesFromDisk().
  SharedBytes ReadIndexBytesFromDisk(size_t layer_index) const;
  // Return for each page the index of the newest layer that holds it, and its tree in that layer.
  Result<std::vector<size_t>> FindSourceLayers(std::span<const PageNumber> page_numbers,
                                               ReadContext& context) const;
  Result<std::vector<TreeId>> FindTrees(std::span<const PageNumber> page_numbers,
                                        ReadContext& context) const;

  // Returns the pack's entry for the page if it is provably this snapshot's image, and otherwise
  // null. Never suspends.
  const PackedPage* FindCurrentPage(const PackDirectory& directory, PageNumber page_number) const;

  // An encoded page. `data` is null if no pack in memory has the current image.
  struct PackedImage : PackedBytes {
    // Of the layer that it is a copy from.
    uint64_t fingerprint = 0;
  };
  PackedImage FindPackedImage(PageNumber page_number) const;

 private:
  // Returns null if no pack has the page.
  PageRef ReadPackedPage(PageNumber page_number, CachePolicy policy) const;
  // `request` has its block. With kFill the page stays decoded in the cache.
  Result<PageRef> DecodePage(const BlockRequest& request, CachePolicy policy) const;
  void ReadAhead(PageLocator& locator, const BlockRequest& miss, ReadContext& context) const;
  // Every pack holds page 1, and is closer to its end than a new request for that page.
  Status WaitForFirstPack(ReadContext& context) const;

  std::shared_ptr<const OpenSnapshot> state_;
};

}  // namespace wakedb
