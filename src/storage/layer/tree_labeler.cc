#include "storage/layer/tree_labeler.h"

namespace wakedb {
namespace {

// The label of a page whose parent has none.
constexpr auto kPendingLabel = static_cast<TreeId>(UINT32_MAX);
// 64 GB of 4 KiB pages, in 80 MB.
constexpr size_t kMaxLabelCount = 16'000'000;
constexpr size_t kMaxPendingEdgeCount = 8'000'000;
constexpr size_t kMaxPendingPageCount = 900'000;

}  // namespace

TreeId TreeLabeler::GetLabel(PageNumber page_number) const {
  const auto chunk = label_chunks_.find(page_number / kChunkPageCount);
  return chunk == label_chunks_.end() ? TreeId::kUnknown
                                      : chunk->second[page_number % kChunkPageCount];
}

TreeId TreeLabeler::FindTree(PageNumber page_number) const {
  const TreeId label = GetLabel(page_number);
  return label == kPendingLabel ? TreeId::kUnknown : label;
}

TreeId* TreeLabeler::FindOrAddLabel(PageNumber page_number) {
  const uint32_t key = page_number / kChunkPageCount;
  if (label_chunks_.size() * kChunkPageCount >= kMaxLabelCount && !label_chunks_.contains(key)) {
    return nullptr;
  }
  return &label_chunks_[key][page_number % kChunkPageCount];
}

void TreeLabeler::AddPage(PageSummary& page) {
  Edges edges;
  edges.reserve(page.children.size() + page.overflow_pages.size() + page.root_pages.size());
  for (const PageNumber child : std::exchange(page.children, {})) edges.push_back({child});
  for (const PageNumber overflow_page : page.overflow_pages) edges.push_back({overflow_page});
  for (const PageNumber root : std::exchange(page.root_pages, {})) edges.push_back({root, true});
  if (edges.empty()) return;
  if (const TreeId tree_id = FindTree(page.page_number); tree_id != TreeId::kUnknown) {
    return FollowEdges(edges, tree_id);
  }
  if (pending_edge_count_ > kMaxPendingEdgeCount || pending_edges_.size() > kMaxPendingPageCount) {
    return;
  }
  for (const Edge& edge : edges) {
    TreeId* const label = FindOrAddLabel(edge.page_number);
    if (label && *label == TreeId::kUnknown) *label = kPendingLabel;
  }
  pending_edge_count_ += edges.size();
  pending_edges_[page.page_number] = std::move(edges);
}

void TreeLabeler::LabelSubtree(PageNumber page_number, TreeId tree_id) {
  if (tree_id != TreeId::kUnknown) FollowEdges({{page_number}}, tree_id);
}

void TreeLabeler::FollowEdges(const Edges& edges, TreeId tree_id) {
  // Each entry of `pending_edges_` is removed when it is visited, so a cycle ends.
  std::vector<std::pair<Edges, TreeId>> stack = {{edges, tree_id}};
  while (!stack.empty()) {
    const auto [parent_edges, parent_tree] = std::move(stack.back());
    stack.pop_back();
    for (const Edge& edge : parent_edges) {
      if (edge.is_root && parent_tree != TreeId::kSchema) continue;
      TreeId* const label = FindOrAddLabel(edge.page_number);
      if (!label || (*label != TreeId::kUnknown && *label != kPendingLabel)) continue;
      *label = edge.is_root ? static_cast<TreeId>(edge.page_number) : parent_tree;
      if (auto pending = pending_edges_.extract(edge.page_number)) {
        pending_edge_count_ -= pending.mapped().size();
        stack.emplace_back(std::move(pending.mapped()), *label);
      }
    }
  }
}

}  // namespace wakedb
