#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <array>

#include "storage/layer/page_summary.h"

namespace wakedb {

// Finds the B-tree of each page of a stream in which a child may precede its parent. Labels spread
// from the roots that the schema names, and from those given to LabelSubtree(), so a free page with
// old content labels nothing. Its memory is bounded; beyond that, pages stay unlabelled.
class TreeLabeler {
 public:
  TreeLabeler() { LabelSubtree(1, TreeId::kSchema); }

  // Takes the `children` and `root_pages` of `page`.
  void AddPage(PageSummary& page);
  // Labels the page, unless it has a label, and the pages below it that are added before or after.
  void LabelSubtree(PageNumber page_number, TreeId tree_id);

  // Whether an added page points to this one.
  bool HasParent(PageNumber page_number) const { return GetLabel(page_number) != TreeId::kUnknown; }
  TreeId FindTree(PageNumber page_number) const;

 private:
  struct Edge {
    PageNumber page_number = 0;
    bool is_root = false;
  };
  using Edges = absl::InlinedVector<Edge, 2>;
  static constexpr size_t kChunkPageCount = 32;

  TreeId GetLabel(PageNumber page_number) const;
  // Returns null at the memory limit.
  TreeId* FindOrAddLabel(PageNumber page_number);
  void FollowEdges(const Edges& edges, TreeId tree_id);

  absl::node_hash_map<uint32_t, std::array<TreeId, kChunkPageCount>> label_chunks_;
  // The edges of added pages that have no label yet.
  absl::flat_hash_map<PageNumber, Edges> pending_edges_;
  size_t pending_edge_count_ = 0;
};

}  // namespace wakedb
