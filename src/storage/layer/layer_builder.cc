#include "storage/layer/layer_builder.h"

#include <algorithm>

#include "base/compression.h"
#include "runtime/sync.h"
#include "storage/layer/block_format.h"
#include "storage/layer_key.h"

namespace wakedb {
namespace {

constexpr size_t kCompressionTaskBytes = kMaxBlockBytes;

}  // namespace

LayerBuilder::LayerBuilder(uint32_t page_size, const LayoutPolicy& policy)
    : page_size_(page_size), policy_(policy), usable_size_(page_size) {}

void LayerBuilder::AppendBatch(const PageBatch& batch) {
  const size_t first_ordinal = summaries_.size();
  const size_t page_count = batch.images.size();
  if (batch.page_numbers.front() == 1) {
    usable_size_ = ReadUsableSize({batch.images.front().get(), page_size_});
  }
  std::ranges::copy(batch.tree_ids, std::back_inserter(tree_ids_));
  std::ranges::copy(batch.previous_tree_ids, std::back_inserter(previous_tree_ids_));
  frames_.resize(first_ordinal + page_count);
  summaries_.resize(frames_.size());
  tree_ids_.resize(frames_.size());
  previous_tree_ids_.resize(frames_.size());

  const size_t pages_per_task = kCompressionTaskBytes / page_size_;
  TaskGroup tasks;
  for (size_t begin = 0; begin < page_count; begin += pages_per_task) {
    const size_t end = std::min(begin + pages_per_task, page_count);
    tasks.SpawnTask([&, begin, end] {
      RunCpuTask((end - begin) * page_size_,
                 [&] { EncodePages(batch, first_ordinal, begin, end); });
    });
  }
  tasks.JoinAll();
  RunCpuTask(page_count * page_size_, [&] {
    for (PageSummary& page : std::span(summaries_).subspan(first_ordinal)) labeler_.AddPage(page);
  });
}

void LayerBuilder::EncodePages(const PageBatch& batch, size_t first_ordinal, size_t begin,
                               size_t end) {
  for (size_t i = begin; i < end; ++i) {
    const std::string_view image(batch.images[i].get(), page_size_);
    const size_t ordinal = first_ordinal + i;
    summaries_[ordinal] = policy_.order == LayerOrder::kPage
                              ? PageSummary{batch.page_numbers[i]}
                              : SummarizePage(batch.page_numbers[i], image.substr(0, usable_size_));
    const bool has_frame = i < batch.frames.size() && !batch.frames[i].empty();
    frames_[ordinal] = has_frame ? std::string(batch.frames[i]) : EncodePageFrame(image);
  }
}

bool LayerBuilder::HasUnlabelledPages() const {
  const auto is_unlabelled = [&](const PageSummary& page) {
    return labeler_.FindTree(page.page_number) == TreeId::kUnknown;
  };
  return policy_.order != LayerOrder::kPage && std::ranges::any_of(summaries_, is_unlabelled);
}

// A page that joins a tree changes its parent too. A changed page without a changed parent is
// therefore in the tree that it was in before, and so are the pages below it.
void LayerBuilder::ResolveTrees() {
  for (const bool includes_children : {false, true}) {
    for (size_t i = 0; i < summaries_.size(); ++i) {
      const PageNumber page_number = summaries_[i].page_number;
      const TreeId tree_id = IsRootPage(tree_ids_[i]) ? tree_ids_[i] : previous_tree_ids_[i];
      if (IsRootPage(tree_id) && (includes_children || !labeler_.HasParent(page_number))) {
        labeler_.LabelSubtree(page_number, tree_id);
      }
    }
  }
  for (size_t i = 0; i < summaries_.size(); ++i) {
    if (!IsRootPage(tree_ids_[i])) tree_ids_[i] = labeler_.FindTree(summaries_[i].page_number);
    if (!IsRootPage(tree_ids_[i])) tree_ids_[i] = summaries_[i].shape_id;
  }
}

LayerBuilder::EncodedLayer LayerBuilder::FinishLayer(const LayerId& id, LayerOrder max_order) {
  LayoutPolicy policy = policy_;
  policy.order = std::min(policy.order, max_order);
  EncodedLayer layer;
  RunCpuTask(summaries_.size() * page_size_, [&] {
    if (policy.order != LayerOrder::kPage) ResolveTrees();
    layer = EncodeLayer(id, PlanLayout(summaries_, std::exchange(tree_ids_, {}), policy));
    frames_.clear();
    summaries_.clear();
    previous_tree_ids_.clear();
  });
  return layer;
}

LayerBuilder::EncodedLayer LayerBuilder::EncodeLayer(const LayerId& id, const LayerLayout& layout) {
  const uint64_t fingerprint = ComputeLayerFingerprint(id);
  EncodedLayer layer;
  size_t max_size_bytes = 0;
  for (const std::string& frame : frames_) max_size_bytes += frame.size() + kBlockAlignment;
  layer.bytes.reserve(max_size_bytes);
  std::vector<uint32_t> block_sizes;
  std::vector<PageFrame> frames;
  for (const LayerLayout::Group& group : layout.groups) {
    for (const LayerLayout::Block& block : group.blocks) {
      frames.clear();
      for (const uint32_t ordinal : block.ordinals) {
        frames.push_back({summaries_[ordinal].page_number, frames_[ordinal]});
      }
      const size_t offset = layer.bytes.size();
      AppendBlock(layer.bytes, fingerprint, block_sizes.size(), frames);
      block_sizes.push_back(layer.bytes.size() - offset);
    }
  }
  for (const PageSummary& page : summaries_) layer.pages.add(page.page_number);
  layer.index = EncodeLayerIndex(id, page_size_, layer.pages, layout, block_sizes);
  layer.bytes += layer.index;
  return layer;
}

}  // namespace wakedb
