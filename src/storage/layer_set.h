#pragma once

#include <memory>
#include <span>
#include <vector>

#include "storage/layer_fetcher.h"
#include "storage/pack/pack_format.h"

namespace wakedb {

// Reads the pages of a stored snapshot, from wake packs or layers. Immutable, thread-safe and cheap
// to copy.
class LayerSet {
 public:
  LayerSet(std::shared_ptr<LayerFetcher> fetcher, StoredSnapshot snapshot);

  const std::shared_ptr<const StoredSnapshot>& GetSnapshot() const { return snapshot_; }

  // Returns null if the store would be needed. Never suspends.
  PageRef FindCachedPage(PageNumber page_number) const;
  // See Snapshot::FindPageOutline().
  std::optional<PageOutline> FindPageOutline(PageNumber page_number) const;
  // Returns the images in the order of `page_numbers`.
  Result<std::vector<PageRef>> ReadPages(std::span<const PageNumber> page_numbers,
                                         CachePolicy policy, ReadContext& context) const;
  // Starts to bring the pages' blocks into the cache. Never suspends.
  void PrefetchPages(std::vector<PageNumber> page_numbers, ReadContext& context) const;

  // Returns the pages of each layer.
  Result<std::vector<PageSet>> ReadPageSets(ReadContext& context) const;
  Result<std::vector<LayerIndexRef>> ReadIndexes(std::span<const LayerInfo* const> layers,
                                                 ReadContext& context) const {
    return fetcher_->FetchIndexes(layers, snapshot_->page_size, context);
  }
  // Returns the index of the newest layer that holds each page.
  Result<std::vector<size_t>> FindSourceLayers(std::span<const PageNumber> page_numbers,
                                               ReadContext& context) const;
  // Returns the pack's entry for the page if it is provably this snapshot's image, and otherwise
  // null. Never suspends.
  const PackedPage* FindCurrentPage(const PackDirectory& directory, PageNumber page_number) const;

  // An encoded page within `data`, which is null if no pack in memory has the current image.
  struct PackedImage {
    SharedBytes data;
    std::string_view bytes;
  };
  PackedImage FindPackedImage(PageNumber page_number) const;
  // Returns that page decoded, or null.
  PageRef ReadPackedPage(PageNumber page_number) const;
  size_t GetPendingPackCount() const;

 private:
  class Locator;
  class SourceLayerCache;

  Result<std::vector<PageRef>> ReadLayerPages(std::span<const PageNumber> page_numbers,
                                              CachePolicy policy, ReadContext& context) const;
  // Every pack holds page 1, and is closer to its end than a new request for that page.
  Status WaitForFirstPack(ReadContext& context) const;
  // Reads from the layers, but returns earlier if one of `pending_count` packs arrives with the
  // pages.
  Result<std::vector<PageRef>> RaceLayersWithPacks(const std::vector<PageNumber>& page_numbers,
                                                   size_t pending_count, CachePolicy policy,
                                                   ReadContext& context) const;

  std::shared_ptr<LayerFetcher> fetcher_;
  std::shared_ptr<const StoredSnapshot> snapshot_;
  // One for each layer.
  std::shared_ptr<const uint64_t[]> fingerprints_;
  std::shared_ptr<SourceLayerCache> source_layers_;
};

}  // namespace wakedb
