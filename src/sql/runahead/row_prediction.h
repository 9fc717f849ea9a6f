#pragma once

// In an index whose order is about that of the rowids, such as one on a creation time, a ULID or
// the key of a parent row, the dividers around a leaf bound the rowids in it. The table's leaves
// for those rows can then be fetched in the same round as that leaf. See journal/row-prediction.md.

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "storage/btree_page.h"

namespace wakedb {

// Inclusive.
struct RowidRange {
  int64_t first = 0;
  int64_t last = 0;

  bool operator==(const RowidRange&) const = default;
};

// Returns the probable rowids in a child of an interior index page with `cell_count` dividers, or
// nothing if they are scattered. `is_estimate` means that the key may be in an adjacent child.
std::optional<RowidRange> PredictRowids(
    size_t cell_count, absl::FunctionRef<std::optional<int64_t>(size_t)> read_divider_rowid,
    size_t child_index, bool is_estimate, size_t page_size);

struct TableLeaf {
  PageNumber parent = 0;
  PageNumber page_number = 0;

  bool operator==(const TableLeaf&) const = default;
};

// Returns the leaves for `rowids` in the table at `root_page`, or none if they would exceed about
// `max_leaf_count`. `find_page` is called for the interior pages. Its result must stay valid until
// this function returns.
std::vector<TableLeaf> ListTableLeaves(
    PageNumber root_page, RowidRange rowids, size_t max_leaf_count, size_t page_size,
    absl::FunctionRef<std::optional<BtreePage>(PageNumber)> find_page);

}  // namespace wakedb
