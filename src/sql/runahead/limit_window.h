#pragma once

#include "sql/runahead/page_synthesizer.h"
#include "sql/runahead/statement_plan.h"

namespace wakedb {

// Decides how far one speculative execution runs in loops that have a row limit. Whether a
// synthetic row satisfies a filter or a join says nothing about the real row. So each miss that
// leads to no result row counts as one row, and the rows that real data has rejected add a margin.
class LimitWindow {
 public:
  enum class MissClass : uint8_t { kRequired, kGuessed, kRefused };

  // `limit` must outlive this object.
  explicit LimitWindow(const RowLimit& limit) : limit_(&limit) {}

  // For a leaf that is read before the statement's first miss.
  void RecordExactLeaf(PageNumber root);
  // For a real leaf that is read after it.
  void RecordLaterLeaf(PageNumber page_number);
  // Returns whether the execution should continue after this result row.
  bool RecordRow(bool is_exact);
  MissClass RecordMiss(const PageSynthesizer::PageRole& role);

 private:
  // Returns 0 if the limit does not apply to the tree.
  size_t CountCursors(PageNumber root) const;
  // Estimates how many more rows the loops will reject.
  uint64_t EstimateMargin() const;

  const RowLimit* limit_;
  absl::flat_hash_map<PageNumber, uint64_t> exact_leaf_counts_;
  // The largest of those counts, which is a lower bound of the rows visited.
  uint64_t exact_leaf_count_ = 0;
  uint64_t exact_row_count_ = 0;
  uint64_t row_count_ = 0;
  // Misses that no result row accounts for, and those of them that the next one would.
  uint64_t unmatched_miss_count_ = 0;
  uint64_t current_row_miss_count_ = 0;
  // The estimated rows of each missing leaf of the driving tree, by the page next to it.
  absl::flat_hash_map<PageNumber, uint64_t> skipped_row_counts_;
  // By root, since the last result row.
  absl::flat_hash_map<PageNumber, uint64_t> recent_miss_counts_;
};

}  // namespace wakedb
