#include "storage/cache/interior_page_extractor.h"

#include <deque>

#include "runtime/time_slicer.h"
#include "storage/btree_page.h"
#include "storage/cached_copy_scope.h"

namespace wakedb {
namespace {

// At most one in this many pages is selected. Trees with short keys have fewer interior pages.
constexpr size_t kPagesPerSelectedPage = 128;
constexpr size_t kMaxSelectedPageCount = 65536;
constexpr size_t kMaxSchemaPageCount = 1024;
constexpr size_t kMaxTreeCount = 4096;

struct TreeLevel {
  std::vector<PageNumber> page_numbers;
  // 1 for the parents of leaves.
  size_t height = 0;
};

}  // namespace

const LayerIndex* InteriorPageExtractor::LoadIndex(size_t layer_index) {
  std::optional<LayerIndex>& index = indexes_[layer_index];
  if (index) return &*index;
  if (has_failed_) return nullptr;
  const LayerInfo& layer = snapshot_.layers[layer_index];
  const std::optional<std::string> bytes =
      layer.inline_index.empty()
          ? read_range_(layer, {layer.size_bytes - layer.index_size_bytes, layer.index_size_bytes})
          : layer.inline_index;
  const CachedCopyScope scope;
  if (auto decoded = LayerIndex::DecodeIndex(layer, snapshot_.page_size, bytes.value_or("")))
    return &index.emplace(*std::move(decoded));
  has_failed_ = true;
  return nullptr;
}

std::optional<size_t> InteriorPageExtractor::FindSourceLayer(PageNumber page_number) {
  for (size_t layer_index = snapshot_.layers.size(); layer_index-- > 0;) {
    const LayerInfo& layer = snapshot_.layers[layer_index];
    if (page_number < layer.first_page || page_number > layer.last_page) continue;
    if (layer.IsDense()) return layer_index;
    const LayerIndex* const index = LoadIndex(layer_index);
    if (index == nullptr) break;
    if (index->GetPages().FindOrdinal(page_number)) return layer_index;
  }
  return std::nullopt;
}

std::optional<std::string> InteriorPageExtractor::ReadBlock(size_t layer_index,
                                                            PageNumber page_number) {
  const LayerIndex* const index = LoadIndex(layer_index);
  const std::optional<uint32_t> number = index ? index->FindBlock(page_number) : std::nullopt;
  if (!number || has_failed_) return std::nullopt;
  std::optional<std::string> block =
      read_range_(snapshot_.layers[layer_index], index->GetByteRange(*number, *number + 1));
  if (block && HasValidChecksum(index->GetFingerprint(), *number, *block)) return block;
  has_failed_ = true;
  return std::nullopt;
}

PageRef InteriorPageExtractor::ReadPage(PageNumber page_number) {
  const std::optional<size_t> layer_index = FindSourceLayer(page_number);
  const auto block = layer_index ? ReadBlock(*layer_index, page_number) : std::nullopt;
  if (!block) return nullptr;
  const CachedCopyScope scope;
  return BlockReader(snapshot_.layers[*layer_index].id, *LoadIndex(*layer_index), *block)
      .DecodePage(page_number)
      .value_or(nullptr);
}

std::vector<PageNumber> InteriorPageExtractor::ReadChildren(PageNumber page_number) {
  std::vector<PageNumber> children;
  const PageRef image = ReadPage(page_number);
  const auto page =
      image ? BtreePage::ParseImage(page_number, {image.get(), usable_size_}) : std::nullopt;
  for (size_t index = 0; page && index < page->GetChildCount(); ++index)
    children.push_back(page->GetChild(index));
  return children;
}

std::vector<PageNumber> InteriorPageExtractor::ReadRootPages() {
  std::vector<PageNumber> root_pages;
  std::vector<PageNumber> schema_pages = {1};
  for (size_t position = 0; position < schema_pages.size(); ++position) {
    const PageNumber page_number = schema_pages[position];
    const PageRef image = ReadPage(page_number);
    if (!image) continue;
    if (page_number == 1) usable_size_ = ReadUsableSize({image.get(), snapshot_.page_size});
    const auto page = BtreePage::ParseImage(page_number, {image.get(), usable_size_});
    if (!page) continue;
    for (size_t index = 0; index < page->GetChildCount(); ++index) {
      if (schema_pages.size() < kMaxSchemaPageCount) schema_pages.push_back(page->GetChild(index));
    }
    for (size_t index = 0; page->IsLeaf() && index < page->GetCellCount(); ++index) {
      const std::optional<BtreeCell> cell = page->ParseCell(index);
      const PageNumber root_page = cell ? ReadRootPage(cell->payload) : 0;
      if (root_page > 1 && root_pages.size() < kMaxTreeCount) root_pages.push_back(root_page);
    }
  }
  return root_pages;
}

size_t InteriorPageExtractor::CountInteriorLevels(PageNumber root_page) {
  size_t level_count = 0;
  for (PageNumber page_number = root_page; level_count < kMaxTreeDepth; ++level_count) {
    const std::vector<PageNumber> children = ReadChildren(page_number);
    if (children.empty()) break;
    page_number = children.front();
  }
  return level_count;
}

std::optional<InteriorPageExtractor::PagesByLayer> InteriorPageExtractor::SelectPages() {
  // By their number of pages.
  std::multimap<size_t, TreeLevel> levels;
  for (const PageNumber root_page : ReadRootPages()) {
    if (const size_t height = CountInteriorLevels(root_page); height > 0)
      levels.emplace(1, TreeLevel{{root_page}, height});
  }
  PageSet selected_pages;
  size_t remaining_count =
      std::min(snapshot_.commit.page_count / kPagesPerSelectedPage, kMaxSelectedPageCount);
  // Bounds the memory of `levels`. A malformed database can give every tree the same children.
  size_t listable_count = 4 * kMaxSelectedPageCount;
  while (!levels.empty() && levels.begin()->first <= remaining_count) {
    const TreeLevel level = std::move(levels.extract(levels.begin()).mapped());
    selected_pages.addMany(level.page_numbers.size(), level.page_numbers.data());
    remaining_count -= level.page_numbers.size();
    if (level.height == 1) continue;
    const size_t max_child_count = std::min(remaining_count, listable_count);
    std::vector<PageNumber> children;
    for (const PageNumber page_number : level.page_numbers) {
      if (children.size() > max_child_count) break;
      std::ranges::copy(ReadChildren(page_number), std::back_inserter(children));
    }
    const size_t child_count = children.size();
    if (child_count == 0 || child_count > max_child_count) continue;
    listable_count -= child_count;
    levels.emplace(child_count, TreeLevel{std::move(children), level.height - 1});
  }
  PagesByLayer pages;
  for (TimeSlicer slicer; const PageNumber page_number : selected_pages) {
    slicer.YieldIfDue();
    if (const std::optional<size_t> layer_index = FindSourceLayer(page_number))
      pages[*layer_index].push_back(page_number);
  }
  return has_failed_ ? std::nullopt : std::optional(std::move(pages));
}

std::optional<std::string> InteriorPageExtractor::ExtractPages(
    size_t layer_index, std::span<const PageNumber> page_numbers) {
  const LayerIndex* const index = LoadIndex(layer_index);
  if (index == nullptr) return std::nullopt;
  std::deque<std::string> frame_bytes;
  std::vector<PageFrame> frames;
  for (size_t size_bytes = 0; const PageNumber page_number : page_numbers) {
    // A layer of version 1 has no frames of single pages.
    if (index->HasBlockFrames()) break;
    const std::optional<std::string> block = ReadBlock(layer_index, page_number);
    if (!block) return std::nullopt;
    const std::string_view frame =
        BlockReader(snapshot_.layers[layer_index].id, *index, *block).FindFrame(page_number);
    size_bytes += frame.size();
    if (size_bytes > InteriorPages::kMaxFrameBytes) break;
    frames.push_back({page_number, frame_bytes.emplace_back(frame)});
  }
  return InteriorPages::EncodeObject(index->GetFingerprint(), frames);
}

}  // namespace wakedb
