#include "storage/layer_set.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>

#include "storage/pack/page_codec.h"
#include "storage/pack/wake_packs.h"

namespace wakedb {

// Least recently used first.
struct RetainedBlocks {
  std::vector<std::pair<BlockAddress, SharedBytes>> entries;
};

namespace {

// Bound the requests of one call, and the blocks that it holds in memory, in extents of a layer. A
// transfer makes several calls at once.
constexpr size_t kExtentBytes = 64 * kKiB;
constexpr size_t kMaxQueryExtentsPerRound = 512;
constexpr size_t kMaxTransferExtentsPerRound = 96;
// Consecutive pages can alternate between layers.
constexpr size_t kMaxRetainedBlocks = 4;

struct PageLocation {
  size_t layer_index = 0;
  uint32_t block_number = 0;
  uint32_t offset_in_block = 0;
  // Index in the caller's list of page numbers.
  size_t request_index = 0;
  // Index in ReadPlan::blocks.
  size_t block_index = 0;

  auto operator<=>(const PageLocation&) const = default;
};

// Both lists are sorted by layer and block. Runahead plans single pages often, so that allocates
// nothing.
struct ReadPlan {
  absl::InlinedVector<BlockAddress, 1> blocks;
  absl::InlinedVector<PageLocation, 1> pages;
};

// Returns how many of the first `blocks` lie in `max_extent_count` extents.
size_t CountBlocksOfRound(std::span<const BlockAddress> blocks, size_t max_extent_count) {
  const auto get_extent = [](const BlockAddress& block) {
    return std::pair(block.index.get(),
                     block.block_number * block.index->GetBlockBytes() / kExtentBytes);
  };
  size_t extent_count = 1;
  for (size_t i = 1; i < blocks.size(); ++i) {
    extent_count += get_extent(blocks[i]) != get_extent(blocks[i - 1]);
    if (extent_count > max_extent_count) return i;
  }
  return blocks.size();
}

// A copy lets the cache evict the block while the page is in use.
PageRef ExtractPage(std::string_view block, const PageLocation& location, uint32_t page_size) {
  return CopyPage(block.substr(location.offset_in_block, page_size));
}

Result<SharedBytes> FetchAndRetainBlock(LayerFetcher& fetcher, const BlockAddress& address,
                                        CachePolicy policy, ReadContext& context) {
  if (!context.retained_blocks) context.retained_blocks = std::make_shared<RetainedBlocks>();
  auto& entries = context.retained_blocks->entries;
  const auto found = std::ranges::find_if(entries, [&](const auto& entry) {
    return entry.first.layer_id == address.layer_id &&
           entry.first.block_number == address.block_number;
  });
  if (found != entries.end()) {
    std::rotate(found, found + 1, entries.end());
  } else {
    ASSIGN_OR_RETURN(const auto blocks, fetcher.FetchBlocks({&address, 1}, policy, context));
    if (entries.size() == kMaxRetainedBlocks) entries.erase(entries.begin());
    entries.emplace_back(address, blocks.front());
  }
  return entries.back().second;
}

}  // namespace

// Remembers the newest layer of recently located pages. Runahead locates a page many times, and
// after heavy writes each search reads about 20 indexes (journal/compaction.md). Direct-mapped.
class LayerSet::SourceLayerCache {
 public:
  std::optional<size_t> FindLayerIndex(PageNumber page_number) const {
    const Entry entry = entries_[page_number % entries_.size()].load(std::memory_order_relaxed);
    if (entry.page_number != page_number || page_number == 0) return std::nullopt;
    return entry.layer_index;
  }

  void InsertLayerIndex(PageNumber page_number, uint32_t layer_index) {
    entries_[page_number % entries_.size()].store({page_number, layer_index},
                                                  std::memory_order_relaxed);
  }

 private:
  struct Entry {
    // 0 in an empty entry.
    PageNumber page_number;
    uint32_t layer_index;
  };

  std::array<std::atomic<Entry>, 256> entries_{};
};

// Finds the newest layer that holds each page. It keeps the indexes that it has seen, so it makes
// progress however small the cache is.
class LayerSet::Locator {
 public:
  Locator(const LayerSet& layer_set, std::span<const PageNumber> page_numbers)
      : fetcher_(*layer_set.fetcher_),
        snapshot_(*layer_set.snapshot_),
        source_layers_(*layer_set.source_layers_),
        page_numbers_(page_numbers) {}

  // Returns nothing if an index is not in memory or no layer holds a page.
  std::optional<ReadPlan> PlanFromMemory() {
    ReadPlan plan;
    plan.pages.reserve(page_numbers_.size());
    for (size_t i = 0; i < page_numbers_.size(); ++i) {
      if (const std::optional<PageLocation> location = LocatePage(i)) {
        plan.pages.push_back(*location);
      } else {
        unresolved_page_ = page_numbers_[i];
      }
    }
    if (!unloaded_layers_.empty() || plan.pages.size() < page_numbers_.size()) return std::nullopt;
    std::ranges::sort(plan.pages);
    for (PageLocation& page : plan.pages) {
      const LayerId& id = snapshot_.layers[page.layer_index].id;
      if (plan.blocks.empty() || plan.blocks.back().block_number != page.block_number ||
          plan.blocks.back().layer_id != id) {
        plan.blocks.push_back({id, indexes_[page.layer_index], page.block_number});
      }
      page.block_index = plan.blocks.size() - 1;
    }
    return plan;
  }

  // Fetches every index that may be needed in one round.
  Result<ReadPlan> PlanFromStore(ReadContext& context) {
    while (true) {
      if (std::optional<ReadPlan> plan = PlanFromMemory()) return std::move(*plan);
      if (unloaded_layers_.empty()) {
        return MakeError(ErrorCode::kCorrupt, "no layer of the snapshot at LSN {} holds page {}",
                         snapshot_.commit.lsn, unresolved_page_);
      }
      ASSIGN_OR_RETURN(const auto indexes,
                       fetcher_.FetchIndexes(unloaded_layers_, snapshot_.page_size, context));
      for (size_t i = 0; i < indexes.size(); ++i) {
        indexes_[unloaded_layers_[i] - snapshot_.layers.data()] = indexes[i];
      }
      unloaded_layers_.clear();
    }
  }

 private:
  // The result is valid only if `unloaded_layers_` is empty afterwards.
  std::optional<PageLocation> LocatePage(size_t request_index) {
    const PageNumber page_number = page_numbers_[request_index];
    const std::optional<size_t> cached_index = source_layers_.FindLayerIndex(page_number);
    const size_t end_index = cached_index ? *cached_index + 1 : snapshot_.layers.size();
    for (size_t layer_index = end_index; layer_index-- > 0;) {
      const LayerInfo& layer = snapshot_.layers[layer_index];
      if (page_number < layer.first_page || page_number > layer.last_page) continue;
      const auto [entry, is_new] = indexes_.try_emplace(layer_index);
      LayerIndexRef& index = entry->second;
      if (is_new) {
        index = fetcher_.FindIndex(layer, snapshot_.page_size);
        if (!index) unloaded_layers_.push_back(&layer);
      }
      if (const auto ordinal = index ? index->pages.FindOrdinal(page_number) : std::nullopt) {
        if (!cached_index && unloaded_layers_.empty()) {
          source_layers_.InsertLayerIndex(page_number, layer_index);
        }
        return PageLocation{layer_index, *ordinal / index->pages_per_block,
                            *ordinal % index->pages_per_block * index->page_size, request_index};
      }
      if (layer.IsDense()) break;
    }
    return std::nullopt;
  }

  LayerFetcher& fetcher_;
  const StoredSnapshot& snapshot_;
  SourceLayerCache& source_layers_;
  const std::span<const PageNumber> page_numbers_;
  boost::container::small_flat_map<size_t, LayerIndexRef, 4> indexes_;
  std::vector<const LayerInfo*> unloaded_layers_;
  PageNumber unresolved_page_ = 0;
};

LayerSet::LayerSet(std::shared_ptr<LayerFetcher> fetcher, StoredSnapshot snapshot)
    : fetcher_(std::move(fetcher)),
      snapshot_(std::make_shared<const StoredSnapshot>(std::move(snapshot))),
      source_layers_(std::make_shared<SourceLayerCache>()) {
  auto fingerprints = std::make_shared<uint64_t[]>(snapshot_->layers.size());
  std::ranges::transform(snapshot_->layers, fingerprints.get(), ComputeLayerFingerprint,
                         &LayerInfo::id);
  fingerprints_ = std::move(fingerprints);
}

const PackedPage* LayerSet::FindCurrentPage(const PackDirectory& directory,
                                            PageNumber page_number) const {
  const PackedPage* const page = directory.FindPage(page_number);
  if (!page) return nullptr;
  const PackedLayer* const source = &directory.layers[page->layer_index];
  for (size_t layer_index = snapshot_->layers.size(); layer_index-- > 0;) {
    const LayerInfo& layer = snapshot_->layers[layer_index];
    if (page_number < layer.first_page || page_number > layer.last_page) continue;
    // Until a compaction, the pack's layers are a prefix of the snapshot's.
    const bool has_same_index =
        layer_index < directory.layers.size() &&
        directory.layers[layer_index].fingerprint == fingerprints_[layer_index];
    const PackedLayer* const packed_layer =
        has_same_index ? &directory.layers[layer_index] : directory.FindLayer(layer.id);
    if (packed_layer == source) return page;
    if (packed_layer && packed_layer > source) continue;  // The pack states that it lacks the page.
    const LayerIndexRef index =
        layer.IsDense() ? nullptr : fetcher_->FindIndex(layer, snapshot_->page_size);
    if (!index || index->pages.FindOrdinal(page_number)) break;
  }
  return nullptr;
}

LayerSet::PackedImage LayerSet::FindPackedImage(PageNumber page_number) const {
  WakePacks* const packs = fetcher_->GetPacks();
  if (!packs) return {};
  for (const PackKind kind : kPackKinds) {
    const auto directory = packs->GetDirectory(kind);
    const PackedPage* const page = directory ? FindCurrentPage(*directory, page_number) : nullptr;
    if (!page) continue;
    if (const SharedBytes data = packs->FindData(kind, *directory)) {
      return {data, std::string_view(*data).substr(page->offset, page->size)};
    }
  }
  return {};
}

PageRef LayerSet::ReadPackedPage(PageNumber page_number) const {
  const PackedImage packed = FindPackedImage(page_number);
  return packed.data ? DecodePackedPage(packed.bytes, snapshot_->page_size) : nullptr;
}

size_t LayerSet::GetPendingPackCount() const {
  return fetcher_->GetPacks() ? fetcher_->GetPacks()->GetPendingFetchCount() : 0;
}

PageRef LayerSet::FindCachedPage(PageNumber page_number) const {
  if (PageRef image = ReadPackedPage(page_number)) return image;
  const std::optional<ReadPlan> plan = Locator(*this, {&page_number, 1}).PlanFromMemory();
  const SharedBytes block = plan ? fetcher_->FindBlock(plan->blocks.front()) : nullptr;
  return block ? ExtractPage(*block, plan->pages.front(), snapshot_->page_size) : nullptr;
}

std::optional<PageOutline> LayerSet::FindPageOutline(PageNumber page_number) const {
  WakePacks* const packs = fetcher_->GetPacks();
  return packs ? packs->FindOutline(page_number, snapshot_->page_size) : std::nullopt;
}

Result<std::vector<PageRef>> LayerSet::ReadPages(std::span<const PageNumber> page_numbers,
                                                 CachePolicy policy, ReadContext& context) const {
  if (page_numbers.size() == 1 && page_numbers.front() == 1 && fetcher_->GetPacks()) {
    RETURN_IF_ERROR(WaitForFirstPack(context));
  }
  // Loaded first, so that a pack that arrives during the loop ends the race at once.
  const size_t pending_count = GetPendingPackCount();
  std::vector<PageRef> images;
  std::vector<PageNumber> missing_pages;
  for (const PageNumber page_number : page_numbers) {
    if (!images.emplace_back(ReadPackedPage(page_number))) missing_pages.push_back(page_number);
  }
  if (missing_pages.empty()) return images;
  const bool awaits_packs = pending_count != 0 && GetTime() < context.deadline;
  ASSIGN_OR_RETURN(std::vector<PageRef> missing_images,
                   awaits_packs ? RaceLayersWithPacks(missing_pages, pending_count, policy, context)
                                : ReadLayerPages(missing_pages, policy, context));
  auto missing_image = missing_images.begin();
  for (PageRef& image : images) {
    if (!image) image = std::move(*missing_image++);
  }
  return images;
}

Status LayerSet::WaitForFirstPack(ReadContext& context) const {
  const TimePoint start_time = GetTime();
  const TimePoint deadline = std::min(context.deadline, start_time + kMaxWakePackWait);
  const bool is_ready = fetcher_->GetPacks()->WaitForAnyPack(deadline);
  context.wait_time += GetTime() - start_time;
  if (is_ready || deadline < context.deadline) return {};
  return MakeError(ErrorCode::kTimeout, "timed out waiting for a wake pack with page 1");
}

Result<std::vector<PageRef>> LayerSet::RaceLayersWithPacks(
    const std::vector<PageNumber>& page_numbers, size_t pending_count, CachePolicy policy,
    ReadContext& context) const {
  struct LayerRead {
    ReadContext context;
    Result<std::vector<PageRef>> images;
    bool is_done = false;
  };
  // Its fiber runs on this worker, so it needs no lock.
  const auto read = std::make_shared<LayerRead>(LayerRead{{context.deadline, context.priority}});
  SpawnFiber([self = *this, page_numbers, policy, read] {
    read->images = self.ReadLayerPages(page_numbers, policy, read->context);
    read->is_done = true;
    self.fetcher_->GetPacks()->NotifyWaiters();
  });
  WakePacks& packs = *fetcher_->GetPacks();
  const TimePoint start_time = GetTime();
  std::vector<PageRef> images;
  while (!read->is_done && images.size() < page_numbers.size()) {
    pending_count = packs.WaitForFetch(pending_count, read->is_done);
    while (!read->is_done && images.size() < page_numbers.size()) {
      PageRef image = ReadPackedPage(page_numbers[images.size()]);
      if (!image) break;
      images.push_back(std::move(image));
    }
  }
  // A wait for a pack is the end of the manifest's round, not another round.
  context.round_count += read->context.round_count;
  context.request_count += read->context.request_count;
  context.wait_time += GetTime() - start_time;
  if (read->is_done) return std::move(read->images);
  return images;
}

Result<std::vector<size_t>> LayerSet::FindSourceLayers(std::span<const PageNumber> page_numbers,
                                                       ReadContext& context) const {
  ASSIGN_OR_RETURN(const ReadPlan plan, Locator(*this, page_numbers).PlanFromStore(context));
  std::vector<size_t> layer_indexes(page_numbers.size());
  for (const PageLocation& page : plan.pages) layer_indexes[page.request_index] = page.layer_index;
  return layer_indexes;
}

Result<std::vector<PageRef>> LayerSet::ReadLayerPages(std::span<const PageNumber> page_numbers,
                                                      CachePolicy policy,
                                                      ReadContext& context) const {
  ASSIGN_OR_RETURN(const ReadPlan plan, Locator(*this, page_numbers).PlanFromStore(context));
  if (page_numbers.size() == 1) {
    ASSIGN_OR_RETURN(const SharedBytes block,
                     FetchAndRetainBlock(*fetcher_, plan.blocks.front(), policy, context));
    return std::vector{ExtractPage(*block, plan.pages.front(), snapshot_->page_size)};
  }
  const size_t extents_per_round =
      policy == CachePolicy::kFill ? kMaxQueryExtentsPerRound : kMaxTransferExtentsPerRound;
  std::vector<PageRef> images(page_numbers.size());
  auto page = plan.pages.begin();
  for (size_t begin = 0, count = 0; begin < plan.blocks.size(); begin += count) {
    count = CountBlocksOfRound(std::span(plan.blocks).subspan(begin), extents_per_round);
    ASSIGN_OR_RETURN(
        const std::vector<SharedBytes> blocks,
        fetcher_->FetchBlocks(std::span(plan.blocks).subspan(begin, count), policy, context));
    for (; page != plan.pages.end() && page->block_index < begin + count; ++page) {
      images[page->request_index] =
          ExtractPage(*blocks[page->block_index - begin], *page, snapshot_->page_size);
    }
  }
  return images;
}

void LayerSet::PrefetchPages(std::vector<PageNumber> page_numbers, ReadContext& context) const {
  std::erase_if(page_numbers, [&](PageNumber page_number) {
    return FindPackedImage(page_number).data != nullptr;
  });
  if (const std::optional<ReadPlan> plan = Locator(*this, page_numbers).PlanFromMemory()) {
    fetcher_->PrefetchBlocks(plan->blocks, context);
    return;
  }
  SpawnFiber([self = *this, page_numbers = std::move(page_numbers), context]() mutable {
    // The read that needs one of the pages reports the error.
    if (const Result<ReadPlan> plan = Locator(self, page_numbers).PlanFromStore(context)) {
      self.fetcher_->PrefetchBlocks(plan->blocks, context);
    }
  });
}

Result<std::vector<PageSet>> LayerSet::ReadPageSets(ReadContext& context) const {
  std::vector<const LayerInfo*> sparse_layers;
  for (const LayerInfo& layer : snapshot_->layers) {
    if (!layer.IsDense()) sparse_layers.push_back(&layer);
  }
  ASSIGN_OR_RETURN(const auto indexes,
                   fetcher_->FetchIndexes(sparse_layers, snapshot_->page_size, context));
  std::vector<PageSet> page_sets;
  auto index = indexes.begin();
  for (const LayerInfo& layer : snapshot_->layers) {
    page_sets.push_back(layer.IsDense() ? MakePageRange(layer.first_page, layer.last_page)
                                        : (*index++)->pages.BuildPageSet());
  }
  return page_sets;
}

}  // namespace wakedb
