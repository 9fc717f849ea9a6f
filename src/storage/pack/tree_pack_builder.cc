#include "storage/pack/tree_pack_builder.h"

#include <algorithm>
#include <deque>
#include <numeric>

#include "storage/btree_page.h"
#include "storage/layer_key.h"
#include "storage/pack/outline_codec.h"
#include "storage/pack/pack_pages.h"
#include "storage/pack/tree_survey.h"

namespace wakedb {
namespace {

// Bounds the pages of the schema that are examined.
constexpr size_t kMaxSchemaCompressionRatio = 8;
constexpr size_t kMaxOutlineMemoryBytes = 32 * kMiB;

class TreePackBuilder {
 public:
  TreePackBuilder(const HistorySnapshot& snapshot, WakePacks& packs, ReadContext& context)
      : snapshot_(snapshot),
        layers_(snapshot.GetGeneration().GetLayers()),
        packs_(packs),
        context_(context),
        read_deadline_(GetTime() + (context.deadline - GetTime()) / 2),
        builder_(*layers_.GetSnapshot(), packs.GetMaxPageBytes(kTreePack)) {}

  Result<std::string> BuildPack() {
    RETURN_IF_ERROR(AddIndexes());
    const size_t page_size = snapshot_.GetPageSize();
    const size_t max_page_count =
        builder_.GetRemainingBytes() * kMaxSchemaCompressionRatio / page_size;
    ASSIGN_OR_RETURN(const SchemaSurvey schema, SurveySchema(snapshot_, max_page_count, context_));
    usable_size_ = schema.usable_size;
    for (const PageNumber page_number : schema.pages) queue_.push_back({page_number});
    RETURN_IF_ERROR(AddQueuedPages());

    ASSIGN_OR_RETURN(std::vector<TreePlan> trees, SurveyTrees(snapshot_, schema, context_));
    const size_t outline_bytes =
        PlanTreePack(trees, builder_.GetRemainingBytes(), page_size, packs_.AllowsOutlines());
    // If the sample underestimated the exact pages, the last of them become outlines.
    builder_.ReserveOutlineBytes(outline_bytes);
    for (const TreePlan& tree : trees) {
      if (!tree.levels.empty()) EnqueueSubtree(tree.rightmost_path.front(), tree.levels);
      if (!tree.includes_rightmost_path) continue;
      for (const PageNumber page_number : tree.rightmost_path) queue_.push_back({page_number});
    }
    RETURN_IF_ERROR(AddQueuedPages());
    RunCpuTask(outlines_.GetMemoryBytes(), [&] {
      for (const auto& [first_page, group] : outlines_.EncodeGroups()) {
        // Another build would read the pages of a dropped group again, and drop it again.
        if (!builder_.AddOutlineGroup(first_page, group)) is_partial_ = false;
      }
    });
    if (is_partial_) builder_.MarkPartial();
    return builder_.EncodePack();
  }

 private:
  struct QueuedPage {
    PageNumber page_number = 0;
    // The page's level and those below it. Empty for an exact page whose children are not visited.
    std::span<const TreeLevel> levels;
    bool is_exact = true;
    // Set while its batch is processed.
    std::optional<PageOutline> outline;
  };

  Status AddIndexes() {
    const std::vector<LayerInfo>& layers = layers_.GetSnapshot()->layers;
    std::vector<size_t> selected(layers.size());
    std::iota(selected.begin(), selected.end(), 0);
    // The share of lookups that need an index is proportional to its layer's page span.
    std::ranges::stable_sort(selected, {}, [&](size_t i) {
      return static_cast<double>(layers[i].index_size_bytes) / layers[i].GetPageSpan();
    });
    size_t total_bytes = 0;
    std::erase_if(selected, [&](size_t i) {
      total_bytes += layers[i].index_size_bytes;
      return total_bytes > kMaxPackedIndexBytes;
    });
    ASSIGN_OR_RETURN(const auto indexes, layers_.ReadIndexes(selected, context_));
    for (size_t i = 0; i < selected.size(); ++i) {
      // An index that was decoded from the manifest, a pack or the disk has no copy of those bytes.
      const PackedBytes packed = packs_.FindIndex(indexes[i]->GetFingerprint());
      std::string_view bytes = indexes[i]->GetEncodedBytes();
      if (bytes.empty()) bytes = layers[selected[i]].inline_index;
      if (bytes.empty()) bytes = packed.bytes;
      const SharedBytes stored =
          bytes.empty() ? layers_.ReadIndexBytesFromDisk(selected[i]) : nullptr;
      if (stored) bytes = *stored;
      if (bytes.empty()) builder_.MarkPartial();
      builder_.AddIndex(selected[i], bytes);
    }
    return {};
  }

  // The pages of a level are enqueued in key order.
  bool IsNextPageExact(const TreeLevel& level) {
    if (level.exact_fraction == 0) return level.form == LevelForm::kExactPages;
    return ++partial_level_page_count_ > (1 - level.exact_fraction) * level.page_count;
  }

  // A page is visited once, so the walk also ends on a malformed database.
  void EnqueueSubtree(PageNumber page_number, std::span<const TreeLevel> levels) {
    if (levels[0].form != LevelForm::kOmitted && snapshot_.HasPage(page_number) &&
        visited_count_ < 2 * kMaxTreePackSourcePages && visited_pages_.addChecked(page_number)) {
      ++visited_count_;
      queue_.push_back({page_number, levels, IsNextPageExact(levels[0])});
    }
  }

  Status AddQueuedPages() {
    while (!queue_.empty() && outlines_.GetMemoryBytes() < kMaxOutlineMemoryBytes) {
      const auto batch_end = queue_.begin() + std::min(queue_.size(), kPagesPerPackRead);
      std::vector<QueuedPage> batch(queue_.begin(), batch_end);
      queue_.erase(queue_.begin(), batch_end);
      RETURN_IF_ERROR(CopyUnchangedOutlines(batch));
      if (GetTime() >= read_deadline_) RemoveUnpackedPages(batch);
      RETURN_IF_ERROR(AddBatch(batch));
    }
    return {};
  }

  // Layers are immutable, so a page is unchanged if the previous pack lists its newest layer.
  Status CopyUnchangedOutlines(std::span<QueuedPage> batch) {
    const auto previous = packs_.GetDirectory(kTreePack);
    if (!previous) return {};
    std::vector<PageNumber> page_numbers(batch.size());
    std::ranges::transform(batch, page_numbers.begin(), &QueuedPage::page_number);
    ASSIGN_OR_RETURN(const std::vector<size_t> layer_indexes,
                     layers_.FindSourceLayers(page_numbers, context_));
    for (size_t i = 0; i < batch.size(); ++i) {
      if (batch[i].is_exact || !previous->FindLayer(ComputeLayerFingerprint(
                                   layers_.GetSnapshot()->layers[layer_indexes[i]].id))) {
        continue;
      }
      batch[i].outline = packs_.FindStoredOutline(*previous, page_numbers[i]);
      YieldFiber();
    }
    return {};
  }

  void RemoveUnpackedPages(std::vector<QueuedPage>& batch) {
    const size_t removed_count = std::erase_if(batch, [&](const QueuedPage& page) {
      return !page.outline && !layers_.FindPackedImage(page.page_number).data;
    });
    if (removed_count > 0) is_partial_ = true;
  }

  Status AddBatch(std::span<QueuedPage> batch) {
    std::vector<PageNumber> read_pages;
    std::vector<PageNumber> exact_pages;
    for (const QueuedPage& page : batch) {
      if (!page.outline) read_pages.push_back(page.page_number);
      if (page.is_exact) exact_pages.push_back(page.page_number);
    }
    ASSIGN_OR_RETURN(const std::vector<PageRef> images,
                     snapshot_.ReadPages(read_pages, CachePolicy::kBypass, context_));
    const auto get_image = [&](PageNumber page_number) {
      return images[std::ranges::find(read_pages, page_number) - read_pages.begin()];
    };
    RETURN_IF_ERROR(AddPagesToPack(layers_, exact_pages, get_image, builder_, context_));
    RunCpuTask(batch.size() * snapshot_.GetPageSize(), [&] {
      for (QueuedPage& page : batch) {
        if (!page.outline && (page.levels.size() > 1 || StoresOutline(page))) {
          const auto parsed = BtreePage::ParseImage(
              page.page_number, {get_image(page.page_number).get(), usable_size_});
          if (parsed) page.outline = CreatePageOutline(*parsed, page.levels.size() == 1);
        }
        if (page.outline) AddOutlineAndEnqueueChildren(page, *page.outline);
      }
    });
    return {};
  }

  bool StoresOutline(const QueuedPage& page) const {
    return packs_.AllowsOutlines() && !page.levels.empty() && !builder_.HasPage(page.page_number);
  }

  void AddOutlineAndEnqueueChildren(const QueuedPage& page, const PageOutline& outline) {
    if (StoresOutline(page)) outlines_.AddOutline(page.page_number, outline);
    if (page.levels.size() == 1) return;
    std::vector<PageNumber> children;
    outline.AppendChildren(children);
    for (const PageNumber child : children) EnqueueSubtree(child, page.levels.subspan(1));
  }

  const HistorySnapshot& snapshot_;
  const LayerSet& layers_;
  WakePacks& packs_;
  ReadContext& context_;
  const TimePoint read_deadline_;
  size_t usable_size_ = 0;
  PackBuilder builder_;
  OutlineEncoder outlines_;
  std::deque<QueuedPage> queue_;
  PageSet visited_pages_;
  size_t visited_count_ = 0;
  // A plan has at most one level with an `exact_fraction`.
  size_t partial_level_page_count_ = 0;
  bool is_partial_ = false;
};

}  // namespace

Result<std::string> BuildTreePack(const HistorySnapshot& snapshot, WakePacks& packs,
                                  ReadContext& context) {
  return TreePackBuilder(snapshot, packs, context).BuildPack();
}

}  // namespace wakedb
