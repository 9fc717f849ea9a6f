#include "sql/runahead/limit_window.h"

#include <algorithm>

namespace wakedb {
namespace {

// Bounds the misses as a multiple of the leaves that the statement has provably read.
constexpr uint64_t kGrowthFactor = 2;
// A scan can start at the last row of its first leaf, and end within its last.
constexpr uint64_t kPartialLeafCount = 2;
// Allows for the variance of the observed rejection rate.
constexpr uint64_t kRowsPerSpareRow = 10;
// A filter is assumed to reject one row for each this many that it accepts.
constexpr uint64_t kAcceptedRowsPerRejection = 2;

}  // namespace

size_t LimitWindow::CountCursors(PageNumber root) const {
  const auto cursors = limit_->cursors_by_root.find(root);
  if (cursors != limit_->cursors_by_root.end()) return cursors->second.size();
  return root == 0 || limit_->has_unknown_roots ? 1 : 0;
}

void LimitWindow::RecordExactLeaf(PageNumber root) {
  if (CountCursors(root) > 0)
    exact_leaf_count_ = std::max(exact_leaf_count_, ++exact_leaf_counts_[root]);
}

// If the second leaf of a scan arrives before the first, its rows are probably past the limit.
void LimitWindow::RecordLaterLeaf(PageNumber page_number) {
  if (const auto entry = skipped_row_counts_.extract(page_number))
    unmatched_miss_count_ += entry.mapped();
}

uint64_t LimitWindow::EstimateMargin() const {
  if (!limit_->counts_result_rows) return kGrowthFactor * exact_leaf_count_;
  if (exact_row_count_ >= limit_->row_count || exact_leaf_count_ <= exact_row_count_ + 1) return 0;
  const uint64_t rejected_count = exact_leaf_count_ - exact_row_count_ - 1;
  if (exact_row_count_ == 0) return kGrowthFactor * rejected_count;
  const uint64_t remaining_count =
      limit_->row_count + limit_->row_count / kRowsPerSpareRow - exact_row_count_;
  return std::min(2 * kGrowthFactor * rejected_count,
                  2 + remaining_count * rejected_count / exact_row_count_);
}

bool LimitWindow::RecordRow(bool is_exact) {
  ++row_count_;
  exact_row_count_ += is_exact;
  unmatched_miss_count_ -= std::exchange(current_row_miss_count_, 0);
  recent_miss_counts_.clear();
  return !limit_->counts_result_rows || row_count_ < limit_->row_count + EstimateMargin();
}

LimitWindow::MissClass LimitWindow::RecordMiss(const PageSynthesizer::PageRole& role) {
  const size_t cursor_count = CountCursors(role.root);
  if (cursor_count == 0) return MissClass::kRequired;
  const uint64_t recent_miss_count = ++recent_miss_counts_[role.root];
  current_row_miss_count_ += recent_miss_count <= cursor_count;
  ++unmatched_miss_count_;
  if (role.root == limit_->driving_root && limit_->counts_result_rows) {
    for (const PageNumber sibling : role.siblings) skipped_row_counts_[sibling] = role.row_count;
  }
  uint64_t remaining_count = limit_->row_count + EstimateMargin();
  if (limit_->counts_result_rows) remaining_count -= std::min(row_count_, remaining_count);
  if (exact_row_count_ == 0) remaining_count += limit_->offset;
  const uint64_t required_count = remaining_count + current_row_miss_count_;
  const uint64_t guessed_count = limit_->has_filter && exact_row_count_ == 0
                                     ? limit_->row_count / kAcceptedRowsPerRejection
                                     : 0;
  const uint64_t max_scan_length = std::max(
      {kPartialLeafCount + (remaining_count + guessed_count + role.row_count - 1) / role.row_count,
       kGrowthFactor * exact_leaf_counts_[role.root]});
  if (unmatched_miss_count_ > required_count + guessed_count ||
      std::min<uint64_t>(role.scan_length, recent_miss_count) > max_scan_length) {
    return MissClass::kRefused;
  }
  return unmatched_miss_count_ > required_count ? MissClass::kGuessed : MissClass::kRequired;
}

}  // namespace wakedb
