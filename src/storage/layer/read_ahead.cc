#include "storage/layer/read_ahead.h"

#include <algorithm>
#include <map>

namespace wakedb {
namespace {

// The window is quadratic in the misses beyond the threshold. 10 of them fetch at most 25 MB
// together, and 25 cover a tree of 300 MB.
constexpr uint64_t kWindowBytesPerStep = 64 * kKiB;
constexpr uint64_t kMaxStepCount = 22;
constexpr size_t kMaxReadAheadLayerCount = 2;

// Visits the blocks of one tree through all layers, in one direction.
class TreeCursor {
 public:
  TreeCursor(PageLocator& locator, const BlockRequest& start, int direction)
      : locator_(locator),
        direction_(direction),
        tree_id_(start.GetTree()),
        layer_(start.layer),
        block_number_(start.block_number) {}

  // Returns nothing at the end. Skips layers whose index is not in memory.
  std::optional<BlockRequest> FindNextBlock() {
    for (block_number_ += direction_; layer_;) {
      if (!layer_->index || block_number_ >= layer_->index->GetBlockCount()) {
        AdvanceLayer();
        continue;
      }
      const LayerIndex::Group& group = layer_->index->GetGroupOfBlock(block_number_);
      if (group.tree_id == tree_id_) return BlockRequest{layer_, block_number_};
      block_number_ =
          direction_ > 0 ? group.first_block + group.block_count : group.first_block - 1;
    }
    return std::nullopt;
  }

 private:
  void AdvanceLayer() {
    const size_t layer_index = locator_.GetLayerIndex(*layer_) + direction_;
    layer_ = layer_index < locator_.GetLayerCount() ? &locator_.GetLayer(layer_index) : nullptr;
    block_number_ =
        direction_ < 0 && layer_ && layer_->index ? layer_->index->GetBlockCount() - 1 : 0;
  }

  PageLocator& locator_;
  const int direction_;
  const TreeId tree_id_;
  const LayerHandle* layer_;
  // Wraps around below 0.
  uint32_t block_number_;
};

}  // namespace

std::vector<BlockRequest> SelectReadAheadBlocks(PageLocator& locator, const BlockRequest& miss,
                                                uint32_t serial_miss_count) {
  std::vector<BlockRequest> requests;
  if (serial_miss_count < kReadAheadMissCount) return requests;
  const uint64_t step_count =
      std::min<uint64_t>(serial_miss_count - kReadAheadMissCount + 1, kMaxStepCount);
  std::array cursors = {TreeCursor(locator, miss, 1), TreeCursor(locator, miss, -1)};
  uint64_t size_bytes = 0;
  for (bool has_more = true;
       has_more && size_bytes < kWindowBytesPerStep * step_count * step_count;) {
    has_more = false;
    for (TreeCursor& cursor : cursors) {
      const std::optional<BlockRequest> next = cursor.FindNextBlock();
      if (!next) continue;
      has_more = true;
      const uint32_t number = requests.emplace_back(*next).block_number;
      size_bytes += next->layer->index->GetByteRange(number, number + 1).size;
    }
  }
  return requests;
}

std::vector<PageNumber> SelectPagesOfFewLayers(PageLocator& locator,
                                               std::span<const PageNumber> page_numbers) {
  std::map<size_t, std::vector<PageNumber>> pages_by_layer;
  for (const PageNumber page_number : page_numbers) {
    if (const std::optional<BlockRequest> request = locator.FindPage(page_number))
      pages_by_layer[locator.GetLayerIndex(*request->layer)].push_back(page_number);
  }
  std::vector<PageNumber> selected_pages;
  for (size_t count = 0; count < kMaxReadAheadLayerCount && !pages_by_layer.empty(); ++count) {
    const auto largest = std::ranges::max_element(
        pages_by_layer, {}, [](const auto& entry) { return entry.second.size(); });
    std::ranges::copy(pages_by_layer.extract(largest).mapped(), std::back_inserter(selected_pages));
  }
  return selected_pages;
}

}  // namespace wakedb
