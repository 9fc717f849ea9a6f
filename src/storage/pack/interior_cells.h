#pragma once

// The cells of an interior B-tree page, in the form that the page codec encodes.

#include <string>
#include <string_view>
#include <vector>

#include "storage/btree_page.h"

namespace wakedb {

struct InteriorCell {
  uint16_t offset = 0;
  PageNumber child = 0;
  // The rowid in a table, and the payload size in an index.
  uint64_t key = 0;
  // Empty in a table, and if the payload may overflow.
  std::string_view payload;
};

// Includes the cells that a page split removed, which remain in the unallocated space with their
// pointers. Returns none if `image` is a leaf or is malformed.
std::vector<InteriorCell> ParseInteriorCells(std::string_view image);

// Replaces `output` by the cell as SQLite stores it.
void EncodeInteriorCell(const InteriorCell& cell, std::string& output);

}  // namespace wakedb
