#include "sql/runahead/row_prediction.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "storage/page_outline.h"

namespace wakedb {
namespace {

int64_t ReadRowid(const BtreePage& page, size_t cell_index) {
  return page.ParseCell(cell_index).value_or(BtreeCell()).rowid;
}

size_t FindChildOfRowid(const BtreePage& page, int64_t rowid) {
  const auto indexes = std::views::iota(size_t{0}, page.GetCellCount());
  return std::ranges::partition_point(
             indexes, [&](size_t index) { return ReadRowid(page, index) < rowid; }) -
         indexes.begin();
}

// Returns 0 if the page has too few cells.
uint64_t ComputeRowidsPerChild(const BtreePage& page) {
  const size_t cell_count = page.GetCellCount();
  if (cell_count < 2) return 0;
  return GetRowidDistance(ReadRowid(page, 0), ReadRowid(page, cell_count - 1)) / (cell_count - 1);
}

}  // namespace

std::optional<RowidRange> PredictRowids(
    size_t cell_count, absl::FunctionRef<std::optional<int64_t>(size_t)> read_divider_rowid,
    size_t child_index, bool is_estimate, size_t page_size) {
  if (child_index > cell_count || cell_count < 2) return std::nullopt;
  // The first and last child have one divider, and are taken to be as large as the adjacent one.
  const size_t upper_index = std::clamp<size_t>(child_index, 1, cell_count - 1);
  const auto is_clustered = [&](size_t index) {
    if (index == 0 || index >= cell_count) return false;
    const std::optional<int64_t> first = read_divider_rowid(index - 1);
    const std::optional<int64_t> second = read_divider_rowid(index);
    return first && second && AreRowidsClustered(*first, *second, page_size);
  };
  // In a small table, two dividers of any index are often close.
  if (!is_clustered(upper_index) ||
      (cell_count > 2 && !is_clustered(upper_index - 1) && !is_clustered(upper_index + 1))) {
    return std::nullopt;
  }
  const auto read_bound = [&](size_t index, size_t outer_index) {
    const int64_t rowid = read_divider_rowid(index).value_or(0);
    if (!is_estimate || !is_clustered(std::max(index, outer_index))) return rowid;
    return std::midpoint(rowid, read_divider_rowid(outer_index).value_or(0));
  };
  const uint64_t lower = read_bound(upper_index - 1, upper_index - 2);
  const uint64_t upper = read_bound(upper_index, upper_index + 1);
  const uint64_t shift = (upper - lower) * (child_index - upper_index);
  const auto [first, last] =
      std::minmax({static_cast<int64_t>(lower + shift), static_cast<int64_t>(upper + shift)});
  return RowidRange{first, last};
}

std::vector<TableLeaf> ListTableLeaves(
    PageNumber root_page, RowidRange rowids, size_t max_leaf_count, size_t page_size,
    absl::FunctionRef<std::optional<BtreePage>(PageNumber)> find_page) {
  std::vector<TableLeaf> leaves;
  std::vector<PageNumber> interior_pages = {root_page};
  // A small range has at most two pages on each level. The limit also ends a cycle.
  for (size_t i = 0; i < std::min(interior_pages.size(), 2 * kMaxTreeDepth); ++i) {
    const PageNumber page_number = interior_pages[i];
    const std::optional<BtreePage> page = find_page(page_number);
    if (!page || page->IsLeaf() || !page->IsTable()) continue;
    const size_t first_index = FindChildOfRowid(*page, rowids.first);
    const size_t last_index = FindChildOfRowid(*page, rowids.last);
    // Reading a child to learn whether it is a leaf would request it.
    const uint64_t rowids_per_child = ComputeRowidsPerChild(*page);
    if (rowids_per_child == 0 || rowids_per_child > GetMaxClusteredRowidDistance(page_size)) {
      if (last_index > first_index + 1) return {};
      for (size_t index = first_index; index <= last_index; ++index)
        interior_pages.push_back(page->GetChild(index));
      continue;
    }
    if (GetRowidDistance(rowids.first, rowids.last) / rowids_per_child >= max_leaf_count) return {};
    for (size_t index = first_index; index <= last_index; ++index)
      leaves.push_back({page_number, page->GetChild(index)});
    if (leaves.size() > 2 * max_leaf_count) return {};
  }
  return leaves;
}

}  // namespace wakedb
