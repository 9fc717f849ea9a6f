#include "storage/pack/pack_writer.h"

#include <algorithm>

#include "storage/btree_page.h"

namespace wakedb {
namespace {

// A pack is rewritten when more than one in this many of its pages would be replaced.
constexpr size_t kWorkingSetChangeDivisor = 16;
constexpr size_t kTreeChangeDivisor = 8;
// Bounds the pages that are examined for a working set pack.
constexpr size_t kMaxCompressionRatio = 4;
// A smaller database has no interior level below its roots.
constexpr PageNumber kMinTreePackPageCount = 64;
constexpr size_t kPagesPerRead = 128;

StoreContext MakeStoreContext(const ReadContext& context) {
  return {context.deadline, context.priority};
}

Status AddPages(const LayerSet& layers, std::span<const PageNumber> page_numbers,
                std::span<const PageRef> images, PackBuilder& builder, ReadContext& context) {
  ASSIGN_OR_RETURN(const std::vector<size_t> layer_indexes,
                   layers.FindSourceLayers(page_numbers, context));
  const uint32_t page_size = layers.GetSnapshot()->page_size;
  // Most pages of a rewritten pack are unchanged, and need not be encoded again.
  std::vector<LayerSet::PackedImage> packed_images(images.size());
  for (size_t i = 0; i < images.size(); ++i) {
    packed_images[i] = layers.FindPackedImage(page_numbers[i]);
  }
  RunCpuTask(images.size() * page_size, [&] {
    for (size_t i = 0; i < images.size(); ++i) {
      if (packed_images[i].data) {
        builder.AddEncodedPage(page_numbers[i], layer_indexes[i], packed_images[i].bytes);
      } else {
        builder.AddPage(page_numbers[i], layer_indexes[i], {images[i].get(), page_size});
      }
    }
  });
  return {};
}

bool IsTreePackDue(const LayerSet& layers, const PackDirectory* directory) {
  const StoredSnapshot& base = *layers.GetSnapshot();
  if (base.commit.page_count < kMinTreePackPageCount) return false;
  if (!directory) return true;
  const auto needs_index = [&](const LayerInfo& layer) {
    return layer.inline_index.empty() && !directory->FindLayer(layer.id);
  };
  if (std::ranges::any_of(base.layers, needs_index) ||
      base.commit.page_count > directory->page_count + directory->page_count / kTreeChangeDivisor) {
    return true;
  }
  const size_t stale_count = std::ranges::count_if(directory->pages, [&](const PackedPage& page) {
    if (page.page_number % kPagesPerRead == 0) YieldFiber();
    return !layers.FindCurrentPage(*directory, page.page_number);
  });
  // The constant term stands for the rightmost paths, which the working set pack keeps current.
  return stale_count > directory->pages.size() / kTreeChangeDivisor + 16 ||
         (stale_count > 0 && stale_count == directory->pages.size());
}

void AppendChildren(const BtreePage& page, std::vector<PageNumber>& children) {
  for (size_t i = 0; i < page.GetChildCount(); ++i) children.push_back(page.GetChild(i));
}

// Walks the B-trees breadth first until the pack is full. It visits no page twice in one phase, so
// it also ends on a malformed database.
class TreePackBuilder {
 public:
  TreePackBuilder(const HistorySnapshot& snapshot, size_t max_page_bytes, ReadContext& context)
      : snapshot_(snapshot),
        layers_(snapshot.GetGeneration().GetLayers()),
        context_(context),
        builder_(*layers_.GetSnapshot(), max_page_bytes) {}

  Result<std::string> BuildPack() {
    RETURN_IF_ERROR(AddIndexes());
    ASSIGN_OR_RETURN(const std::vector<PageNumber> roots, AddSchema());
    ASSIGN_OR_RETURN(const auto interior_depths, AddRightmostPaths(roots));
    visited_pages_ = PageSet();
    RETURN_IF_ERROR(AddInteriorLevels(interior_depths));
    return builder_.EncodePack();
  }

 private:
  using PageVisitor = std::function<void(PageNumber, std::string_view image)>;
  // The number of interior levels, by root page.
  using InteriorDepths = std::map<PageNumber, size_t>;

  Status AddIndexes() {
    const std::vector<LayerInfo>& layers = layers_.GetSnapshot()->layers;
    std::vector<const LayerInfo*> selected;
    selected.reserve(layers.size());
    for (const LayerInfo& layer : layers) selected.push_back(&layer);
    // The share of lookups that need an index is proportional to its layer's page span.
    std::ranges::stable_sort(selected, {}, [](const LayerInfo* layer) {
      return static_cast<double>(layer->index_size_bytes) / layer->GetPageSpan();
    });
    size_t total_bytes = 0;
    std::erase_if(selected, [&](const LayerInfo* layer) {
      total_bytes += layer->index_size_bytes;
      return total_bytes > kMaxPackedIndexBytes;
    });
    ASSIGN_OR_RETURN(const auto indexes, layers_.ReadIndexes(selected, context_));
    RunBlocking([&] {
      for (size_t i = 0; i < selected.size(); ++i) {
        builder_.AddIndex(selected[i] - layers.data(),
                          EncodeLayerIndex(selected[i]->id, *indexes[i]));
      }
    });
    return {};
  }

  Result<std::vector<PageNumber>> AddSchema() {
    std::vector<PageNumber> roots;
    std::vector<PageNumber> level = {1};
    size_t usable_size = 0;
    const auto visit_page = [&](PageNumber page_number, std::string_view image) {
      if (page_number == 1) usable_size = ReadUsableSize(image);
      const auto page = BtreePage::ParseImage(page_number, image.substr(0, usable_size));
      if (!page) return;
      AppendChildren(*page, level);
      for (size_t i = 0; i < page->GetCellCount(); ++i) {
        const std::optional<BtreeCell> cell = page->ParseCell(i);
        if (const PageNumber root = cell ? ReadRootPage(cell->payload) : 0) roots.push_back(root);
      }
    };
    while (!level.empty()) RETURN_IF_ERROR(VisitPages(std::exchange(level, {}), visit_page));
    return roots;
  }

  Result<InteriorDepths> AddRightmostPaths(std::vector<PageNumber> level) {
    InteriorDepths depths;
    std::map<PageNumber, PageNumber> roots_by_page;
    for (const PageNumber root : level) roots_by_page[root] = root;
    const auto visit_page = [&](PageNumber page_number, std::string_view image) {
      const auto page = BtreePage::ParseImage(page_number, image);
      if (!page || page->IsLeaf()) return;
      const PageNumber root = roots_by_page[page_number];
      ++depths[root];
      const PageNumber last_child = page->GetChild(page->GetCellCount());
      roots_by_page[last_child] = root;
      level.push_back(last_child);
    };
    while (!level.empty()) RETURN_IF_ERROR(VisitPages(std::exchange(level, {}), visit_page));
    return depths;
  }

  // Each complete level saves a lookup in its tree one round, so the smallest levels come first.
  Status AddInteriorLevels(const InteriorDepths& depths) {
    struct Level {
      std::vector<PageNumber> page_numbers;
      // Counts this level and the interior levels below it.
      size_t depth = 0;
    };
    // An index page encodes to about this many times the size of a table page.
    constexpr size_t kIndexPageCost = 3;
    std::multimap<size_t, Level> levels_by_cost;
    for (const auto& [root, depth] : depths) levels_by_cost.emplace(0, Level{{root}, depth});
    while (!levels_by_cost.empty()) {
      Level level = std::move(levels_by_cost.extract(levels_by_cost.begin()).mapped());
      Level next{.depth = level.depth - 1};
      size_t cost = 0;
      const auto visit_page = [&](PageNumber page_number, std::string_view image) {
        const auto page = BtreePage::ParseImage(page_number, image);
        if (next.depth == 0 || !page || page->IsLeaf()) return;
        AppendChildren(*page, next.page_numbers);
        cost = next.page_numbers.size() * (page->IsTable() ? 1 : kIndexPageCost);
      };
      RETURN_IF_ERROR(VisitPages(std::move(level.page_numbers), visit_page));
      if (cost > 0) levels_by_cost.emplace(cost, std::move(next));
    }
    return {};
  }

  // Adds the pages to the pack and passes them to `visitor`, until the pack is full.
  Status VisitPages(std::vector<PageNumber> page_numbers, const PageVisitor& visitor) {
    std::erase_if(page_numbers, [&](PageNumber page_number) {
      return !snapshot_.HasPage(page_number) || !visited_pages_.addChecked(page_number);
    });
    for (std::span remaining(page_numbers); !remaining.empty() && !builder_.IsFull();) {
      const auto batch = remaining.first(std::min(kPagesPerRead, remaining.size()));
      remaining = remaining.subspan(batch.size());
      ASSIGN_OR_RETURN(const std::vector<PageRef> images,
                       snapshot_.ReadPages(batch, CachePolicy::kBypass, context_));
      RETURN_IF_ERROR(AddPages(layers_, batch, images, builder_, context_));
      for (size_t i = 0; i < batch.size(); ++i) {
        visitor(batch[i], {images[i].get(), snapshot_.GetPageSize()});
      }
    }
    return {};
  }

  const HistorySnapshot& snapshot_;
  const LayerSet& layers_;
  ReadContext& context_;
  PackBuilder builder_;
  PageSet visited_pages_;
};

}  // namespace

Status UpdateWorkingSetPack(const HistorySnapshot& snapshot, WakePacks& packs,
                            ReadContext& context) {
  const size_t max_page_bytes = packs.GetMaxPageBytes(kWorkingSetPack);
  const size_t max_page_count = max_page_bytes * kMaxCompressionRatio / snapshot.GetPageSize();
  const LayerSet& layers = snapshot.GetGeneration().GetLayers();
  auto previous = packs.GetDirectory(kWorkingSetPack);
  if (!previous) previous = std::make_shared<const PackDirectory>();

  // Pages used in several periods come first, so an oversized working set causes no rewrites.
  std::vector<PageNumber> candidates = snapshot.GetHistory()->ListWorkingSet();
  std::ranges::stable_partition(candidates, [&](PageNumber page_number) {
    return page_number == 1 || previous->FindPage(page_number) != nullptr;
  });
  candidates.resize(std::min(candidates.size(), max_page_count));
  const size_t missing_count = std::ranges::count_if(candidates, [&](PageNumber page_number) {
    return !layers.FindCurrentPage(*previous, page_number);
  });
  if (missing_count <= candidates.size() / kWorkingSetChangeDivisor) return {};

  std::vector<PackedPage> earlier_pages = previous->pages;
  std::ranges::sort(earlier_pages, {}, &PackedPage::offset);  // Most recently used first.
  for (const PackedPage& page : earlier_pages) candidates.push_back(page.page_number);
  PageSet visited_pages;
  std::vector<PageNumber> page_numbers;
  std::vector<PageRef> images;
  for (const PageNumber page_number : candidates) {
    if (images.size() == max_page_count || !visited_pages.addChecked(page_number)) continue;
    if (PageRef image = snapshot.FindCachedPage(page_number)) {
      page_numbers.push_back(page_number);
      images.push_back(std::move(image));
      if (images.size() % 32 == 0) YieldFiber();
    }
  }
  PackBuilder builder(*layers.GetSnapshot(), max_page_bytes);
  RETURN_IF_ERROR(AddPages(layers, page_numbers, images, builder, context));
  return packs.StorePack(kWorkingSetPack, builder.EncodePack(), MakeStoreContext(context));
}

Status UpdateTreePack(const HistorySnapshot& snapshot, WakePacks& packs, TransferLimits& limits,
                      ReadContext& context) {
  const size_t max_page_bytes = packs.GetMaxPageBytes(kTreePack);
  const auto is_due = [&] {
    return IsTreePackDue(snapshot.GetGeneration().GetLayers(), packs.GetDirectory(kTreePack).get());
  };
  if (max_page_bytes == 0 || !is_due()) return {};
  ASSIGN_OR_RETURN(
      const TransferPermit permit,
      AcquireTransferPermit(limits.tree_packs, snapshot.GetGeneration().GetBase().GetSizeBytes(),
                            context.deadline));
  // One GET of a pack that was evicted, or that failed to arrive, saves one GET for each page.
  if (const auto directory = packs.GetDirectory(kTreePack);
      !directory || !packs.FindData(kTreePack, *directory)) {
    RETURN_IF_ERROR(packs.FetchPack(kTreePack, MakeStoreContext(context)));
    if (!is_due()) return {};
  }
  ASSIGN_OR_RETURN(std::string bytes,
                   TreePackBuilder(snapshot, max_page_bytes, context).BuildPack());
  return packs.StorePack(kTreePack, std::move(bytes), MakeStoreContext(context));
}

}  // namespace wakedb
