#include "storage/compaction_policy.h"

#include <algorithm>
#include <map>

namespace wakedb {
namespace {

// A tier is merged at this many layers, and adjacent tiers differ by this factor.
constexpr size_t kFanIn = 8;
constexpr size_t kMaxMergedLayers = 2 * kFanIn;
constexpr int kMaxSizeTier = 2;
// Stored pages per page of the database.
constexpr double kMaxSpaceAmplification = 1.75;
// A compaction is overdue at this multiple of the limits that make it due.
constexpr size_t kOverdueFactor = 2;
// Bounds the work of one compaction for each reason to rewrite a range.
constexpr size_t kMaxRewrittenRanges = 8;
// An upload of this many base layers is parallel enough without smaller parts.
constexpr size_t kMinParallelRangeCount = 3;

using LayerIndexes = std::vector<size_t>;

int ComputeTier(uint64_t ratio) {
  int tier = 0;
  for (; ratio >= kFanIn; ratio /= kFanIn) ++tier;
  return tier;
}

bool IsBaseLayer(const LayerInfo& layer, uint32_t pages_per_range) {
  return layer.IsDense() && (layer.first_page - 1) % pages_per_range == 0;
}

PageSet MakeBaseRange(uint64_t first_page, PageNumber page_count, uint32_t pages_per_range) {
  return MakePageRange(first_page,
                       std::min<uint64_t>(first_page + pages_per_range - 1, page_count));
}

std::vector<PageSet> ComputeLivePages(std::span<const PageSet> page_sets, PageNumber page_count) {
  std::vector<PageSet> live_pages(page_sets.size());
  PageSet remaining_pages = MakePageRange(1, page_count);
  for (size_t i = page_sets.size(); i-- > 0;) {
    live_pages[i] = page_sets[i] & remaining_pages;
    remaining_pages -= live_pages[i];
  }
  return live_pages;
}

// Returns the largest subset of `candidates` whose page spans have a page in common.
LayerIndexes FindDeepestOverlap(std::span<const LayerInfo> layers, const LayerIndexes& candidates) {
  LayerIndexes deepest;
  for (const size_t candidate : candidates) {
    const PageNumber page_number = layers[candidate].first_page;
    LayerIndexes overlapping;
    std::ranges::copy_if(candidates, std::back_inserter(overlapping), [&](size_t i) {
      return layers[i].first_page <= page_number && page_number <= layers[i].last_page;
    });
    if (overlapping.size() > deepest.size()) deepest = std::move(overlapping);
  }
  return deepest;
}

// Small layers are tiered by size, which bounds their number. A large layer cannot grow, but a
// merge makes it denser and narrower. Tiering those by density bounds the indexes that a lookup
// needs.
LayerIndexes SelectFullestTier(std::span<const LayerInfo> layers, uint32_t pages_per_range) {
  std::map<int, LayerIndexes> size_tiers;
  std::map<int, LayerIndexes> density_tiers;
  for (size_t i = 0; i < layers.size(); ++i) {
    const uint32_t page_count = std::max(layers[i].page_count, 1U);
    if (page_count < pages_per_range / 2) {
      size_tiers[std::min(ComputeTier(pages_per_range / 2 / page_count), kMaxSizeTier)].push_back(
          i);
    } else if (!layers[i].IsDense()) {
      density_tiers[ComputeTier(layers[i].GetPageSpan() / page_count)].push_back(i);
    }
  }
  LayerIndexes fullest;
  const auto consider_tier = [&](const LayerIndexes& tier) {
    if (tier.size() >= kFanIn && tier.size() > fullest.size()) fullest = tier;
  };
  for (const auto& [tier, members] : size_tiers) consider_tier(members);
  for (const auto& [tier, members] : density_tiers) {
    consider_tier(FindDeepestOverlap(layers, members));
  }
  return fullest;
}

bool ExceedsSpaceLimit(const StoredSnapshot& snapshot, uint32_t pages_per_range,
                       double factor = 1) {
  uint64_t stored_page_count = 0;
  for (const LayerInfo& layer : snapshot.layers) stored_page_count += layer.page_count;
  // Without the constant term, a tiny database would be compacted after every flush.
  return stored_page_count >
         factor * (kMaxSpaceAmplification * snapshot.commit.page_count + pages_per_range / 64.0);
}

// Returns the layers that cause the space limit to be exceeded, lowest live fraction first.
LayerIndexes SelectMostSuperseded(std::span<const LayerInfo> layers,
                                  std::span<const PageSet> live_pages) {
  std::vector<double> live_fractions;
  LayerIndexes selected;
  for (size_t i = 0; i < layers.size(); ++i) {
    live_fractions.push_back(static_cast<double>(live_pages[i].cardinality()) /
                             layers[i].page_count);
    if (live_fractions[i] * kMaxSpaceAmplification < 1) selected.push_back(i);
  }
  std::ranges::stable_sort(selected, {}, [&](size_t i) { return live_fractions[i]; });
  return selected;
}

// Extends `pages` to each range that it half covers, and to the ranges that it touches and that
// the database has outgrown without getting a base layer.
void ExtendToBaseRanges(const StoredSnapshot& snapshot, uint32_t pages_per_range, PageSet& pages) {
  PageSet complete_range_starts;
  for (const LayerInfo& layer : snapshot.layers) {
    if (IsBaseLayer(layer, pages_per_range) && layer.page_count == pages_per_range) {
      complete_range_starts.add(layer.first_page);
    }
  }
  size_t new_range_count = 0;
  const PageNumber page_count = snapshot.commit.page_count;
  for (uint64_t first_page = 1; first_page <= page_count; first_page += pages_per_range) {
    const PageSet range = MakeBaseRange(first_page, page_count, pages_per_range);
    const uint64_t selected_count = range.and_cardinality(pages);
    const bool lacks_base_layer =
        range.cardinality() == pages_per_range && !complete_range_starts.contains(first_page);
    if (2 * selected_count >= range.cardinality() ||
        (lacks_base_layer && 64 * selected_count >= pages_per_range &&
         new_range_count++ < kMaxRewrittenRanges)) {
      pages |= range;
    }
  }
}

}  // namespace

uint32_t GetPagesPerRange(const StorageOptions& options, uint32_t page_size) {
  return std::max<size_t>(options.base_layer_bytes / page_size, 1);
}

std::vector<PageSet> SplitIntoLayers(PageSet pages, PageNumber page_count, uint32_t pages_per_range,
                                     uint64_t min_part_page_count) {
  // The parts of less than a range must not fill a tier by themselves.
  const uint64_t range_count = pages.cardinality() / pages_per_range;
  const uint64_t part_count = range_count >= kMinParallelRangeCount
                                  ? 0
                                  : std::min(pages.cardinality() / min_part_page_count,
                                             range_count == 0 ? kFanIn - 1 : kMaxMergedLayers);
  std::vector<PageSet> base_layers;
  for (uint64_t first_page = 1; part_count < 2 && first_page <= page_count;
       first_page += pages_per_range) {
    if (!pages.contains(first_page)) continue;
    PageSet range = MakeBaseRange(first_page, page_count, pages_per_range);
    if (!(range - pages).isEmpty()) continue;
    pages -= range;
    base_layers.push_back(std::move(range));
  }
  const uint64_t remaining_count = pages.cardinality();
  std::vector<PageSet> layers(
      std::max((remaining_count + pages_per_range - 1) / pages_per_range, part_count));
  uint64_t ordinal = 0;
  for (const PageNumber page_number : pages) {
    layers[ordinal++ * layers.size() / remaining_count].add(page_number);
  }
  // A lookup that reaches a base layer first does not need the other layers' indexes.
  std::ranges::move(base_layers, std::back_inserter(layers));
  return layers;
}

bool IsCompactionDue(const StoredSnapshot& snapshot, uint32_t pages_per_range) {
  return ExceedsSpaceLimit(snapshot, pages_per_range) ||
         !SelectFullestTier(snapshot.layers, pages_per_range).empty();
}

bool IsCompactionOverdue(const StoredSnapshot& snapshot, uint32_t pages_per_range) {
  return ExceedsSpaceLimit(snapshot, pages_per_range, kOverdueFactor) ||
         SelectFullestTier(snapshot.layers, pages_per_range).size() >= kOverdueFactor * kFanIn;
}

bool IsCompactionInherited(const StoredSnapshot& snapshot, StorageId storage_id,
                           uint32_t pages_per_range) {
  StoredSnapshot inherited{.commit = snapshot.commit};
  uint64_t own_page_count = 0;
  for (const LayerInfo& layer : snapshot.layers) {
    if (layer.id.database_id == storage_id) {
      own_page_count += layer.page_count;
    } else {
      inherited.layers.push_back(layer);
    }
  }
  return snapshot.layers.size() - inherited.layers.size() < kFanIn &&
         own_page_count < pages_per_range / kFanIn && IsCompactionDue(inherited, pages_per_range);
}

PageSet SelectPagesToCompact(const StoredSnapshot& snapshot, std::span<const PageSet> page_sets,
                             uint32_t pages_per_range) {
  const PageNumber page_count = snapshot.commit.page_count;
  const std::vector<PageSet> live_pages = ComputeLivePages(page_sets, page_count);
  // Both limits are served in one compaction, so that neither starves under constant writes.
  PageSet pages;
  if (ExceedsSpaceLimit(snapshot, pages_per_range)) {
    for (const size_t i : SelectMostSuperseded(snapshot.layers, live_pages)) {
      if (pages.cardinality() >= kMaxRewrittenRanges * pages_per_range) break;
      if (live_pages[i].isEmpty()) continue;
      const LayerInfo& layer = snapshot.layers[i];
      pages |= live_pages[i];
      if (IsBaseLayer(layer, pages_per_range)) {
        pages |= MakeBaseRange(layer.first_page, page_count, pages_per_range);
      }
    }
  }
  uint64_t merged_page_count = 0;
  for (const size_t i : SelectFullestTier(snapshot.layers, pages_per_range)) {
    if (merged_page_count >= kMaxMergedLayers * pages_per_range) break;
    merged_page_count += live_pages[i].cardinality();
    pages |= live_pages[i];
  }
  ExtendToBaseRanges(snapshot, pages_per_range, pages);
  return pages;
}

bool HasInheritedLayers(const StoredSnapshot& snapshot, StorageId storage_id) {
  return std::ranges::any_of(
      snapshot.layers, [&](const LayerInfo& layer) { return layer.id.database_id != storage_id; });
}

PageSet SelectInheritedPages(const StoredSnapshot& snapshot, std::span<const PageSet> page_sets,
                             uint32_t pages_per_range, StorageId storage_id) {
  const std::vector<PageSet> live_pages = ComputeLivePages(page_sets, snapshot.commit.page_count);
  PageSet pages;
  for (size_t i = 0; i < live_pages.size(); ++i) {
    if (pages.cardinality() >= kMaxRewrittenRanges * pages_per_range) break;
    if (snapshot.layers[i].id.database_id != storage_id) pages |= live_pages[i];
  }
  ExtendToBaseRanges(snapshot, pages_per_range, pages);
  return pages;
}

std::vector<LayerId> FindSupersededLayers(const StoredSnapshot& snapshot,
                                          std::span<const PageSet> page_sets,
                                          const PageSet& new_pages) {
  const std::vector<PageSet> live_pages = ComputeLivePages(page_sets, snapshot.commit.page_count);
  std::vector<LayerId> superseded;
  for (size_t i = 0; i < live_pages.size(); ++i) {
    if ((live_pages[i] - new_pages).isEmpty()) superseded.push_back(snapshot.layers[i].id);
  }
  return superseded;
}

}  // namespace wakedb
