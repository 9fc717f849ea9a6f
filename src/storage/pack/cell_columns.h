#pragma once

// The cells of a B-tree page in columnar form, which compresses better than the page.

#include <string_view>

#include "storage/btree_page.h"
#include "storage/pack/integer_column.h"

namespace wakedb {

// Each column has a header, so a page with fewer cells for each record column is not worth a split.
inline constexpr size_t kMinCellsPerRecordColumn = 4;
inline constexpr size_t kMaxRecordColumnCount = 12;

struct RecordColumn {
  IntegerColumn serial_types;
  // A number, or how many leading bytes a text or blob shares with the previous one.
  IntegerColumn values;
};

// Each IntegerColumn has one value per cell, or none if the page type lacks that field.
struct CellColumns {
  bool has_children = false;
  bool has_rowids = false;
  // From the end of a cell to the start of the previous one, or to the end of the page.
  IntegerColumn offset_gaps;
  IntegerColumn children;
  IntegerColumn rowids;
  std::vector<RecordColumn> record_columns;
  // The bytes of texts and blobs that are not shared, column by column.
  std::string suffixes;
};

// Stops at the first cell that is malformed, overflows or has another number of columns. Includes
// the cells that a page split removed, which remain in the unallocated space with their pointers.
CellColumns SplitIntoColumns(std::string_view image);

// Writes the cells and their pointers into `image`. Returns false if `columns` is inconsistent.
bool RenderCells(const CellColumns& columns, std::span<char> image);

}  // namespace wakedb
