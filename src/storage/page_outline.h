#pragma once

// An outline is a lossy copy of an interior B-tree page. It predicts which child a key belongs to,
// so that the page and that child can be fetched in one round. It may be stale or wrong, and is
// never a substitute for the page. See journal/page-outlines.md.

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "base/serialization.h"

namespace wakedb {

class BtreePage;

enum class OutlineKind : uint8_t {
  kTable,
  // An index whose dividers differ in their first column, which is an ascending integer.
  kIntegerIndex,
  kPrefixIndex,
  kMaxValue = kPrefixIndex,
};

// Bounds the error of an interpolated page number.
inline constexpr uint32_t kMaxOutlineTolerance = 8;
// SQLite's limit on the columns of an index, and the rowid.
inline constexpr size_t kMaxOutlineColumnCount = 2001;

struct OutlineCell {
  PageNumber child = 0;
  // The cells between the previous one and this one that are left out. Their keys and children
  // follow by linear interpolation.
  uint32_t omitted_count = 0;
  // The divider of kTable and kIntegerIndex, without its lowest `key_shift` bits.
  int64_t integer_key = 0;
  // The divider of kPrefixIndex, in the format of key_prefix.h.
  std::string key_prefix;
  // The divider's rowid if the outline `has_rowids`, and otherwise 0.
  int64_t rowid = 0;

  bool operator==(const OutlineCell&) const = default;
  WAKEDB_FIELDS(child, omitted_count, integer_key, key_prefix, rowid)
};

struct PageOutline {
  OutlineKind kind = OutlineKind::kTable;
  // Of an index record.
  uint32_t column_count = 0;
  uint32_t key_shift = 0;
  // How far an estimated child is from the real one at most: in pages if it is interpolated, and in
  // cells of the rendered page for kPrefixIndex.
  uint32_t tolerance = 0;
  std::vector<OutlineCell> cells;
  PageNumber last_child = 0;
  // Set for a parent of index leaves that mostly have clustered rowids.
  bool has_rowids = false;

  // Leaves out the children of omitted cells.
  void AppendChildren(std::vector<PageNumber>& children) const;
  bool operator==(const PageOutline&) const = default;
  WAKEDB_FIELDS(kind, column_count, key_shift, tolerance, cells, last_child, has_rowids)
};

inline uint64_t GetRowidDistance(int64_t first, int64_t second) {
  return static_cast<uint64_t>(std::max(first, second)) - std::min(first, second);
}

// Twice the entries of a leaf with the smallest ones.
inline uint64_t GetMaxClusteredRowidDistance(size_t page_size) { return page_size / 4; }

// Whether the index entries between two dividers probably have the rowids between theirs.
inline bool AreRowidsClustered(int64_t first, int64_t second, size_t page_size) {
  return GetRowidDistance(first, second) <= GetMaxClusteredRowidDistance(page_size);
}

// Returns nothing if `page` is a leaf or is malformed. `allows_estimates` suits only a parent of
// leaves, because a descent cannot continue below an estimated child.
std::optional<PageOutline> CreatePageOutline(const BtreePage& page, bool allows_estimates);

// Builds an interior page in `image`, which is zero-filled and excludes the reserved bytes.
// `estimate_offset` is added to each child that is an estimate. Returns the rowid of each cell if
// the outline `has_rowids`.
std::vector<int64_t> RenderPageOutline(const PageOutline& outline, PageNumber estimate_offset,
                                       std::span<char> image);

// Returns the pages that `estimate` stands for. It is a child in `image`, less `estimate_offset`.
// `image` is a rendered outline of that `kind` and `tolerance`. The pages may be out of range.
std::vector<PageNumber> ListEstimatedPages(OutlineKind kind, uint32_t tolerance,
                                           std::string_view image, PageNumber estimate,
                                           PageNumber estimate_offset);

}  // namespace wakedb
