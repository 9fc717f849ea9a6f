#pragma once

#include "storage/layer/layout_planner.h"
#include "storage/layer/tree_labeler.h"
#include "storage/page_stream.h"

namespace wakedb {

// Compresses pages as they arrive, and encodes them as one layer at a time. One fiber uses it.
class LayerBuilder {
 public:
  struct EncodedLayer {
    // Ends with `index`.
    std::string bytes;
    std::string index;
    PageSet pages;
  };

  LayerBuilder(uint32_t page_size, const LayoutPolicy& policy);

  bool IsEmpty() const { return summaries_.empty(); }
  // Knows the trees of all pages so far, including those of earlier layers.
  const TreeLabeler& GetLabeler() const { return labeler_; }
  // Whether the layer would be grouped by tree, but the tree of one of its pages is unknown.
  bool HasUnlabelledPages() const;

  void AppendBatch(const PageBatch& batch);
  // Needs at least one page. Afterwards the builder is empty.
  EncodedLayer FinishLayer(const LayerId& id, LayerOrder max_order = LayerOrder::kKey);

 private:
  // `first_ordinal` is that of the batch's first page.
  void EncodePages(const PageBatch& batch, size_t first_ordinal, size_t begin, size_t end);
  void ResolveTrees();
  EncodedLayer EncodeLayer(const LayerId& id, const LayerLayout& layout);

  const uint32_t page_size_;
  const LayoutPolicy policy_;
  // The page size less the reserved bytes, which only page 1 tells.
  size_t usable_size_;
  TreeLabeler labeler_;

  // By ordinal.
  std::vector<std::string> frames_;
  std::vector<PageSummary> summaries_;
  std::vector<TreeId> tree_ids_;
  std::vector<TreeId> previous_tree_ids_;
};

}  // namespace wakedb
