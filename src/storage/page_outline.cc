#include "storage/page_outline.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <bit>
#include <bitset>
#include <cmath>
#include <numeric>

#include "storage/btree_page.h"
#include "storage/key_prefix.h"

namespace wakedb {
namespace {

// An integer divider is exact to about 1/256 of the key range of a child.
constexpr int kKeyPrecisionBits = 8;
// After the byte that distinguishes a divider from both adjacent ones, its prefix keeps enough
// bytes to take this many values. Above the lowest level, an error cannot be covered by an
// estimate.
constexpr size_t kLowestLevelResolution = 8;
constexpr size_t kUpperLevelResolution = 40;
// Two adjacent dividers are cut to the same prefix if that saves this many bytes.
constexpr size_t kMinMergedPrefixSaving = 12;
// Below this mean distance, too many keys have the same first column as a divider.
constexpr uint64_t kMinMeanIndexKeyDistance = 8;
// Fewer cells take less space than the description of their line.
constexpr size_t kMinOmittedCount = 8;

uint64_t GetKeyDistance(const OutlineCell& first, const OutlineCell& last) {
  return static_cast<uint64_t>(last.integer_key) - first.integer_key;
}

// `step_index` is 0 for `first` and `step_count` for `last`.
PageNumber InterpolateChild(const OutlineCell& first, const OutlineCell& last, uint64_t step_index,
                            uint64_t step_count) {
  return first.child + ((last.child - first.child) * step_index + step_count / 2) / step_count;
}

// Returns the largest error in the child of any key if only the first and last cell are kept.
uint64_t ComputeInterpolationError(std::span<const OutlineCell> cells) {
  const size_t step_count = cells.size() - 1;
  // Interpolated children must be distinct.
  if (cells.back().child < cells.front().child + step_count) return UINT64_MAX;
  const double total_distance = GetKeyDistance(cells.front(), cells.back());
  int64_t max_error = 0;
  for (size_t i = 1; i < cells.size(); ++i) {
    for (const uint64_t key_distance : {GetKeyDistance(cells.front(), cells[i - 1]) + 1,
                                        GetKeyDistance(cells.front(), cells[i])}) {
      const size_t step_index = std::min<size_t>(
          std::ceil(static_cast<double>(key_distance) * step_count / total_distance), step_count);
      const int64_t child = InterpolateChild(cells.front(), cells.back(), step_index, step_count);
      max_error = std::max(max_error, std::abs(child - cells[i].child));
    }
  }
  return max_error;
}

// Appends those of `cells` after the first that interpolation cannot replace.
void AppendRequiredCells(std::span<const OutlineCell> cells, PageOutline& outline) {
  if (cells.size() < kMinOmittedCount + 2) {
    outline.cells.insert(outline.cells.end(), cells.begin() + 1, cells.end());
  } else if (const uint64_t error = ComputeInterpolationError(cells);
             error <= kMaxOutlineTolerance) {
    outline.cells.emplace_back(cells.back()).omitted_count = cells.size() - 2;
    outline.tolerance = std::max<uint32_t>(outline.tolerance, error);
  } else {
    AppendRequiredCells(cells.first(cells.size() / 2 + 1), outline);
    AppendRequiredCells(cells.subspan(cells.size() / 2), outline);
  }
}

// Keys ascend strictly, before and after.
void ShiftIntegerKeys(PageOutline& outline) {
  if (outline.cells.size() < 2) return;
  uint64_t min_distance = UINT64_MAX;
  for (size_t i = 1; i < outline.cells.size(); ++i) {
    min_distance = std::min(min_distance, GetKeyDistance(outline.cells[i - 1], outline.cells[i]));
  }
  outline.key_shift = std::bit_width(min_distance >> kKeyPrecisionBits);
  for (OutlineCell& cell : outline.cells) cell.integer_key >>= outline.key_shift;
}

// Ignores case, so that prefixes of this size and more are in order under NOCASE too.
size_t ComputeSharedSize(std::string_view first, std::string_view second) {
  return std::ranges::mismatch(first, second, {}, absl::ascii_tolower, absl::ascii_tolower).in1 -
         first.begin();
}

void TruncateKeyPrefixes(std::vector<OutlineCell>& cells, bool allows_estimates) {
  if (cells.size() < 2) return;
  // Separators, serial types and the high bytes of timestamps have one value, and add no precision.
  std::array<std::bitset<256>, kMaxKeyPrefixBytes> byte_values;
  // Element i is for the cells i - 1 and i.
  std::vector<size_t> shared_sizes(cells.size() + 2);
  for (size_t i = 0; i < cells.size(); ++i) {
    for (size_t offset = 0; const uint8_t byte : cells[i].key_prefix)
      byte_values[offset++].set(byte);
    if (i > 0) shared_sizes[i] = ComputeSharedSize(cells[i - 1].key_prefix, cells[i].key_prefix);
  }
  const size_t min_resolution = allows_estimates ? kLowestLevelResolution : kUpperLevelResolution;
  for (size_t begin = 0; begin < cells.size();) {
    const bool is_merged =
        allows_estimates &&
        shared_sizes[begin + 1] >=
            kMinMergedPrefixSaving + std::max(shared_sizes[begin], shared_sizes[begin + 2]);
    const size_t end = begin + (is_merged ? 2 : 1);
    size_t size = std::max(shared_sizes[begin], shared_sizes[end]) + 1;
    for (size_t resolution = 1; resolution < min_resolution && size < kMaxKeyPrefixBytes; ++size) {
      resolution *= byte_values[size].count();
    }
    for (; begin < end; ++begin) {
      cells[begin].key_prefix.resize(std::min(cells[begin].key_prefix.size(), size));
    }
  }
}

// Returns none unless each divider starts with an integer above that of the previous one, and
// those integers route most keys.
std::vector<OutlineCell> ReadIntegerCells(const BtreePage& page) {
  std::vector<OutlineCell> cells;
  for (size_t i = 0; i < page.GetCellCount(); ++i) {
    const std::optional<BtreeCell> cell = page.ParseCell(i);
    if (!cell) return {};
    const std::optional<int64_t> key =
        page.IsTable() ? cell->rowid : ReadLeadingInteger(cell->payload);
    if (!key || (i > 0 && *key <= cells.back().integer_key)) return {};
    cells.push_back({.child = page.GetChild(i), .integer_key = *key});
  }
  if (!page.IsTable() && !cells.empty() &&
      GetKeyDistance(cells.front(), cells.back()) < kMinMeanIndexKeyDistance * (cells.size() - 1)) {
    return {};
  }
  return cells;
}

void AddRowidsIfClustered(const BtreePage& page, PageOutline& outline) {
  std::vector<int64_t> rowids;
  size_t clustered_count = 0;
  for (size_t i = 0; i < outline.cells.size(); ++i) {
    const std::optional<int64_t> rowid = ReadDividerRowid(page, i);
    if (!rowid) return;
    // Equal values are not rowids.
    clustered_count += i > 0 && rowids.back() != *rowid &&
                       AreRowidsClustered(rowids.back(), *rowid, page.GetUsableSize());
    rowids.push_back(*rowid);
  }
  if (2 * clustered_count <= rowids.size()) return;
  outline.has_rowids = true;
  for (size_t i = 0; i < rowids.size(); ++i) outline.cells[i].rowid = rowids[i];
}

// Returns the value `step_index / step_count` of the way through `distance`, without overflow.
uint64_t ScaleDistance(uint64_t distance, uint64_t step_index, uint64_t step_count) {
  return distance / step_count * step_index + distance % step_count * step_index / step_count;
}

void AddIntegerCells(const PageOutline& outline, PageNumber estimate_offset,
                     BtreePageBuilder& builder, std::vector<int64_t>& rowids) {
  const auto add_cell = [&](PageNumber child, uint64_t shifted_key, uint64_t rowid) {
    if (outline.has_rowids) rowids.push_back(static_cast<int64_t>(rowid));
    // Rounds up, because the row of a table's divider is in the child before it.
    const auto key = static_cast<int64_t>(((shifted_key + 1) << outline.key_shift) - 1);
    if (outline.kind == OutlineKind::kTable) {
      builder.AddTableChild(child, key);
    } else {
      builder.AddIndexChild(child, BuildRecordFromInteger(key, outline.column_count));
    }
  };
  for (size_t i = 0; i < outline.cells.size(); ++i) {
    const OutlineCell& cell = outline.cells[i];
    if (cell.omitted_count == 0 || i == 0) {
      add_cell(cell.child, cell.integer_key, cell.rowid);
      continue;
    }
    const OutlineCell& previous = outline.cells[i - 1];
    const uint64_t step_count = cell.omitted_count + 1;
    const uint64_t distance = GetKeyDistance(previous, cell);
    // The last child is an estimate too, because the divider before it is.
    for (uint64_t step = 1; step <= step_count && !builder.IsFull(); ++step) {
      const uint64_t rowid_offset =
          ScaleDistance(GetRowidDistance(previous.rowid, cell.rowid), step, step_count);
      add_cell(estimate_offset + InterpolateChild(previous, cell, step, step_count),
               previous.integer_key + ScaleDistance(distance, step, step_count),
               previous.rowid + (cell.rowid < previous.rowid ? -rowid_offset : rowid_offset));
    }
  }
}

// Whether bytes descend from `first` to `second`, as in a DESC column or a negative real number.
bool IsDescending(std::string_view first, std::string_view second) {
  const size_t offset = ComputeSharedSize(first, second);
  return first > second && offset < std::min(first.size(), second.size()) &&
         static_cast<uint8_t>(absl::ascii_tolower(first[offset])) >
             static_cast<uint8_t>(absl::ascii_tolower(second[offset]));
}

// A key that starts with a truncated divider can be on either side of it. While the page has room,
// such a divider becomes the two ends of that key range, with an estimate between them.
void AddPrefixCells(const PageOutline& outline, PageNumber estimate_offset, size_t page_size,
                    BtreePageBuilder& builder, std::vector<int64_t>& rowids) {
  // The cell pointer, the child and the record's size.
  constexpr int64_t kCellOverheadBytes = 8;
  const std::vector<OutlineCell>& cells = outline.cells;
  const auto get_prefix = [&](size_t index) {
    return index < cells.size() ? cells[index].key_prefix : std::string_view();
  };
  const auto add_cell = [&](size_t index, PageNumber child_offset, std::string_view record) {
    builder.AddIndexChild(child_offset + cells[index].child, record);
    if (outline.has_rowids) rowids.push_back(cells[index].rowid);
  };
  std::vector<std::string> records;
  records.reserve(cells.size());
  int64_t free_bytes = page_size - kInteriorHeaderBytes;
  for (const OutlineCell& cell : cells) {
    records.push_back(BuildRecordFromPrefix(cell.key_prefix, outline.column_count));
    free_bytes -= kCellOverheadBytes + std::ssize(records.back());
  }
  for (size_t i = 0; i < cells.size() && !builder.IsFull(); ++i) {
    const std::string_view prefix = get_prefix(i);
    const size_t last = get_prefix(i + 1) == prefix && i + 1 < cells.size() ? i + 1 : i;
    std::string end_record =
        BuildRecordFromPrefix(prefix, outline.column_count, KeyPadding::kHighestBytes);
    const int64_t added_bytes = last > i ? 1 : kCellOverheadBytes + std::ssize(end_record);
    if (outline.tolerance == 0 || end_record == records[i] || added_bytes > free_bytes) {
      add_cell(i, 0, records[i]);
      continue;
    }
    free_bytes -= added_bytes;
    const std::string_view previous = get_prefix(i - 1);
    const std::string_view next = get_prefix(last + 1);
    if (ComputeSharedSize(previous, prefix) > ComputeSharedSize(prefix, next)
            ? IsDescending(previous, prefix)
            : IsDescending(prefix, next)) {
      records[i].swap(end_record);
    }
    add_cell(i, 0, records[i]);
    add_cell(last, estimate_offset, end_record);
    i = last;
  }
}

}  // namespace

void PageOutline::AppendChildren(std::vector<PageNumber>& children) const {
  for (const OutlineCell& cell : cells) children.push_back(cell.child);
  children.push_back(last_child);
}

std::optional<PageOutline> CreatePageOutline(const BtreePage& page, bool allows_estimates) {
  if (page.IsLeaf() || page.GetCellCount() > page.GetMaxCellCount()) return std::nullopt;
  PageOutline outline{.kind = page.IsTable() ? OutlineKind::kTable : OutlineKind::kIntegerIndex,
                      .cells = ReadIntegerCells(page),
                      .last_child = page.GetChild(page.GetCellCount())};
  const auto extract_prefix = [&](size_t cell_index) {
    return ExtractKeyPrefix(page.ParseCell(cell_index).value_or(BtreeCell()).payload);
  };
  outline.column_count = std::min(extract_prefix(0).column_count, kMaxOutlineColumnCount);
  if (!outline.cells.empty()) {
    ShiftIntegerKeys(outline);
    if (!page.IsTable()) AddRowidsIfClustered(page, outline);
    if (allows_estimates) {
      const std::vector<OutlineCell> cells = std::exchange(outline.cells, {outline.cells.front()});
      AppendRequiredCells(cells, outline);
    }
    return outline;
  }
  if (page.IsTable()) return std::nullopt;
  outline.kind = OutlineKind::kPrefixIndex;
  for (size_t i = 0; i < page.GetCellCount(); ++i) {
    outline.cells.push_back({.child = page.GetChild(i), .key_prefix = extract_prefix(i).bytes});
  }
  outline.tolerance = allows_estimates ? 1 : 0;
  AddRowidsIfClustered(page, outline);
  TruncateKeyPrefixes(outline.cells, allows_estimates);
  return outline;
}

std::vector<int64_t> RenderPageOutline(const PageOutline& outline, PageNumber estimate_offset,
                                       std::span<char> image) {
  std::vector<int64_t> rowids;
  BtreePageBuilder builder(outline.kind == OutlineKind::kTable ? BtreePageType::kTableInterior
                                                               : BtreePageType::kIndexInterior,
                           image);
  if (outline.kind == OutlineKind::kPrefixIndex) {
    AddPrefixCells(outline, estimate_offset, image.size(), builder, rowids);
  } else {
    AddIntegerCells(outline, estimate_offset, builder, rowids);
  }
  builder.FinishPage(outline.last_child);
  return rowids;
}

std::vector<PageNumber> ListEstimatedPages(OutlineKind kind, uint32_t tolerance,
                                           std::string_view image, PageNumber estimate,
                                           PageNumber estimate_offset) {
  if (kind != OutlineKind::kPrefixIndex) {
    std::vector<PageNumber> pages(2 * tolerance + 1);
    std::iota(pages.begin(), pages.end(), estimate - tolerance);
    return pages;
  }
  const std::optional<BtreePage> page = BtreePage::ParseImage(0, image);
  const auto index = page ? page->FindChildIndex(estimate + estimate_offset) : std::nullopt;
  if (!index) return {};
  return {page->GetChild(*index - 1), estimate, page->GetChild(*index + 1)};
}

}  // namespace wakedb
