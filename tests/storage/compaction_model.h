#pragma once

#include <algorithm>
#include <map>
#include <random>

#include "storage/compaction_policy.h"

namespace wakedb {

// Runs the compaction policy on page sets alone, so that a test can use full-size databases.
class CompactionModel {
 public:
  static constexpr uint32_t kPagesPerRange = 16384;

  explicit CompactionModel(PageNumber page_count) {
    snapshot.commit.page_count = page_count;
    ApplyCompaction({.outputs = WriteLayers(MakePageRange(1, page_count))}, snapshot);
  }

  // Flushes page 1, uniformly random pages and new pages, then compacts while that is due.
  void FlushAndCompact(size_t updated_page_count, size_t added_page_count = 0) {
    PageNumber& page_count = snapshot.commit.page_count;
    PageSet pages = MakePageRange(page_count + 1, page_count + added_page_count);
    pages.add(1);
    for (size_t i = 0; i < updated_page_count; ++i) pages.add(1 + random_() % page_count);
    page_count += added_page_count;
    ++snapshot.commit.lsn;
    ApplyCompaction({.outputs = WriteLayers(pages)}, snapshot);
    flushed_page_count += pages.cardinality();
    while (IsCompactionDue(snapshot, kPagesPerRange)) CompactOnce();

    double stored_page_count = 0;
    size_t depth = 0;
    const PageNumber sampled_page = 1 + random_() % page_count;
    for (const LayerInfo& layer : snapshot.layers) {
      stored_page_count += layer.page_count;
      if (layer.first_page > sampled_page || sampled_page > layer.last_page) continue;
      depth = layer.IsDense() ? 1 : depth + 1;
    }
    max_lookup_depth = std::max(max_lookup_depth, depth);
    max_layer_count = std::max(max_layer_count, snapshot.layers.size());
    max_space_amplification = std::max(max_space_amplification, stored_page_count / page_count);
  }

  double GetWriteAmplification() const {
    return 1 + static_cast<double>(compacted_page_count) / flushed_page_count;
  }

  StoredSnapshot snapshot;
  std::map<LayerId, PageSet> pages_by_layer;
  uint64_t flushed_page_count = 0;
  uint64_t compacted_page_count = 0;
  uint64_t compaction_put_count = 0;
  size_t max_layer_count = 0;
  // The number of indexes that a cold read needs.
  size_t max_lookup_depth = 0;
  double max_space_amplification = 0;

 private:
  std::vector<LayerInfo> WriteLayers(const PageSet& pages) {
    std::vector<LayerInfo> layers;
    for (const PageSet& part : SplitIntoLayers(pages, snapshot.commit.page_count, kPagesPerRange)) {
      layers.push_back({.id = {.nonce = random_()},
                        .lsn = snapshot.commit.lsn,
                        .first_page = part.minimum(),
                        .last_page = part.maximum(),
                        .page_count = static_cast<uint32_t>(part.cardinality())});
      pages_by_layer[layers.back().id] = part;
    }
    return layers;
  }

  void CompactOnce() {
    std::vector<PageSet> page_sets;
    page_sets.reserve(snapshot.layers.size());
    for (const LayerInfo& layer : snapshot.layers) page_sets.push_back(pages_by_layer[layer.id]);
    const PageSet pages = SelectPagesToCompact(snapshot, page_sets, kPagesPerRange);
    const Compaction compaction{FindSupersededLayers(snapshot, page_sets, pages),
                                WriteLayers(pages)};
    WAKEDB_CHECK(!compaction.inputs.empty() && ApplyCompaction(compaction, snapshot));
    for (const LayerId& id : compaction.inputs) pages_by_layer.erase(id);
    compacted_page_count += pages.cardinality();
    compaction_put_count += compaction.outputs.size();
  }

  std::mt19937_64 random_{1};
};

}  // namespace wakedb
