#pragma once

// Decides the order of a layer's pages. It does no I/O, and affects only cost. Every departure from
// page order adds bits to the index, which each wake transfers. See journal/layer-layout.md.

#include <span>

#include "storage/layer/layer_index.h"
#include "storage/layer/page_summary.h"
#include "storage/storage_engine.h"

namespace wakedb {

struct LayoutPolicy {
  LayerOrder order = LayerOrder::kPage;
  uint32_t pages_per_block = 1;
  // The part of the index that may be spent on `order`.
  double map_bits_per_page = 0;
};

// Divides StorageOptions::layer_index_bytes among the pages of a database.
LayoutPolicy ChooseLayoutPolicy(const StorageOptions& options, uint32_t page_size,
                                PageNumber database_page_count);

// `pages` ascend, and `tree_ids` has one element for each.
LayerLayout PlanLayout(std::span<const PageSummary> pages, std::vector<TreeId> tree_ids,
                       const LayoutPolicy& policy);

}  // namespace wakedb
