#pragma once

#include <memory>
#include <span>
#include <vector>

#include "storage/layer_fetcher.h"

namespace wakedb {

// Reads the pages of a stored snapshot. Immutable, thread-safe and cheap to copy.
class LayerSet {
 public:
  LayerSet(std::shared_ptr<LayerFetcher> fetcher, StoredSnapshot snapshot);

  const std::shared_ptr<const StoredSnapshot>& GetSnapshot() const { return snapshot_; }

  // Returns null if the store would be needed. Never suspends.
  PageRef FindCachedPage(PageNumber page_number) const;
  // Returns the images in the order of `page_numbers`.
  Result<std::vector<PageRef>> ReadPages(std::span<const PageNumber> page_numbers,
                                         CachePolicy policy, ReadContext& context) const;
  // Starts to bring the pages' blocks into the cache. Never suspends.
  void PrefetchPages(std::vector<PageNumber> page_numbers, ReadContext& context) const;

  // Returns the pages of each layer.
  Result<std::vector<PageSet>> ReadPageSets(ReadContext& context) const;

 private:
  class Locator;

  std::shared_ptr<LayerFetcher> fetcher_;
  std::shared_ptr<const StoredSnapshot> snapshot_;
};

}  // namespace wakedb
