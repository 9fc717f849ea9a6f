#pragma once

// Reads SQLite B-tree pages. Every function accepts arbitrary bytes of a valid page size.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/identifiers.h"

namespace wakedb {

struct InteriorCell {
  uint16_t offset = 0;
  PageNumber child = 0;
  // The rowid in a table, and the payload size in an index.
  uint64_t key = 0;
  // Empty in a table, and if the payload may overflow.
  std::string_view payload;
};

struct InteriorPage {
  bool is_table = false;
  std::vector<InteriorCell> cells;
  PageNumber right_child = 0;

  void AppendChildren(std::vector<PageNumber>& children) const;
};

inline constexpr size_t kInteriorHeaderBytes = 12;

// A page split leaves the removed cells and their pointers in the unallocated space.
enum class RemovedCells : uint8_t { kExclude, kInclude };

// Returns nothing for any other kind of page.
std::optional<InteriorPage> ParseInteriorPage(std::string_view image,
                                              RemovedCells removed_cells = RemovedCells::kExclude);

// Replaces `output` by the cell as SQLite stores it.
void EncodeInteriorCell(const InteriorCell& cell, std::string& output);

// Returns the `rootpage` column of a leaf of sqlite_schema.
std::vector<PageNumber> ParseSchemaRootPages(std::string_view image);

}  // namespace wakedb
