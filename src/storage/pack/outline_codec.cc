#include "storage/pack/outline_codec.h"

#include <algorithm>
#include <array>

#include "base/compression.h"
#include "base/serialization.h"
#include "storage/key_prefix.h"
#include "storage/pack/integer_column.h"

namespace wakedb {
namespace {

enum ColumnIndex : uint8_t {
  // One value for each outline.
  kPageNumbers,
  kKeyShifts,
  kTolerances,
  kCellCounts,
  // One for each cell, and one for each last child.
  kChildren,
  // One for each cell with an integer key.
  kOmittedCounts,
  kIntegerKeys,
  // One for each cell with a key prefix.
  kSharedSizes,
  // The size of a prefix beyond the longer of the parts that it shares with the adjacent ones.
  kExtraSizes,
  // The change in the first byte that is not shared.
  kByteIncrements,
  kColumnCount,
};

// A group ends when one of its sections has this many children. A lookup decodes a whole section.
constexpr size_t kMinSectionCellCount = 256;
// The limits of the format.
constexpr size_t kMaxSectionOutlineCount = 768;
constexpr size_t kMaxSectionCellCount = kMaxSectionOutlineCount + UINT16_MAX;

// In place of an OutlineKind. Releases before 0.4.0 skip such a section.
constexpr char kRowidSectionKind = 3;
static_assert(kRowidSectionKind > std::to_underlying(OutlineKind::kMaxValue));

uint8_t GetByteOrZero(std::string_view bytes, size_t offset) {
  return offset < bytes.size() ? bytes[offset] : 0;
}

uint64_t GetLongerSharedSize(const IntegerColumn& shared_sizes, size_t index) {
  return std::max(shared_sizes[index], shared_sizes[std::min(index + 1, shared_sizes.size() - 1)]);
}

// The outlines of a section have similar values, although they may belong to different trees.
struct SectionKey {
  OutlineKind kind = OutlineKind::kTable;
  uint32_t column_count = 0;
  bool has_ascending_children = false;

  auto operator<=>(const SectionKey&) const = default;
};

class SectionEncoder {
 public:
  bool IsFull() const { return columns_[kChildren].size() >= kMinSectionCellCount; }

  void AddOutline(PageNumber page_number, const PageOutline& outline) {
    columns_[kPageNumbers].push_back(page_number);
    columns_[kKeyShifts].push_back(outline.key_shift);
    columns_[kTolerances].push_back(outline.tolerance);
    columns_[kCellCounts].push_back(outline.cells.size());
    for (const OutlineCell& cell : outline.cells) {
      columns_[kChildren].push_back(cell.child);
      if (outline.kind == OutlineKind::kPrefixIndex) {
        AddPrefix(cell.key_prefix);
      } else {
        columns_[kOmittedCounts].push_back(cell.omitted_count);
        columns_[kIntegerKeys].push_back(cell.integer_key);
      }
    }
    columns_[kChildren].push_back(outline.last_child);
  }

  // Call it once, last.
  std::string EncodeSection(const SectionKey& key) {
    for (size_t i = 0; i < columns_[kExtraSizes].size(); ++i) {
      columns_[kExtraSizes][i] -= GetLongerSharedSize(columns_[kSharedSizes], i);
    }
    std::string bytes;
    WriteFields(bytes, key.kind, key.column_count, columns_[kPageNumbers].size());
    for (const IntegerColumn& column : columns_) AppendIntegerColumn(bytes, column);
    if (key.kind == OutlineKind::kPrefixIndex) bytes += CompressBytes(suffixes_);
    return bytes;
  }

 private:
  void AddPrefix(std::string_view prefix) {
    const std::string_view previous = previous_prefix_;
    const size_t shared_size = std::ranges::mismatch(prefix, previous).in1 - prefix.begin();
    columns_[kSharedSizes].push_back(shared_size);
    columns_[kExtraSizes].push_back(prefix.size());
    columns_[kByteIncrements].push_back(GetByteOrZero(prefix, shared_size) -
                                        GetByteOrZero(previous, shared_size));
    if (prefix.size() > shared_size) suffixes_ += prefix.substr(shared_size + 1);
    previous_prefix_ = prefix;
  }

  std::array<IntegerColumn, kColumnCount> columns_;
  std::string suffixes_;
  std::string previous_prefix_;
};

class RowidSectionEncoder {
 public:
  bool IsEmpty() const { return page_numbers_.empty(); }
  bool IsFull() const { return rowids_.size() >= kMinSectionCellCount; }

  void AddOutline(PageNumber page_number, const PageOutline& outline) {
    page_numbers_.push_back(page_number);
    cell_counts_.push_back(outline.cells.size());
    for (const OutlineCell& cell : outline.cells) rowids_.push_back(cell.rowid);
  }

  std::string EncodeSection() const {
    std::string bytes(1, kRowidSectionKind);
    AppendVarint(bytes, page_numbers_.size());
    for (const IntegerColumn* column : {&page_numbers_, &cell_counts_, &rowids_})
      AppendIntegerColumn(bytes, *column);
    return bytes;
  }

 private:
  IntegerColumn page_numbers_;
  IntegerColumn cell_counts_;
  IntegerColumn rowids_;
};

// Where the cells of one outline are among those of its section.
struct CellRange {
  size_t first_cell = 0;
  size_t cell_count = 0;
  size_t section_cell_count = 0;
};

std::optional<CellRange> ReadCellRange(ByteReader& reader, size_t outline_count, size_t index) {
  const IntegerColumn cell_counts = ReadIntegerColumn(reader, outline_count);
  CellRange range{.cell_count = cell_counts[index]};
  for (size_t i = 0; i < outline_count; range.section_cell_count += cell_counts[i++]) {
    if (cell_counts[i] > kMaxSectionCellCount - range.section_cell_count) return std::nullopt;
    if (i == index) range.first_cell = range.section_cell_count;
  }
  return range;
}

// Changes nothing unless `section` has the rowids of the page.
void ReadRowids(std::string_view section, PageNumber page_number, PageOutline& outline) {
  if (!section.starts_with(kRowidSectionKind)) return;
  ByteReader reader(section.substr(1));
  const size_t outline_count = ReadBoundedVarint(reader, kMaxSectionOutlineCount);
  const IntegerColumn page_numbers = ReadIntegerColumn(reader, outline_count);
  const size_t index = std::ranges::find(page_numbers, page_number) - page_numbers.begin();
  if (index == outline_count) return;
  const std::optional<CellRange> range = ReadCellRange(reader, outline_count, index);
  if (!range || range->cell_count != outline.cells.size()) return;
  const IntegerColumn rowids = ReadIntegerColumn(reader, range->section_cell_count);
  if (reader.HasFailed()) return;
  outline.has_rowids = true;
  for (size_t i = range->first_cell; OutlineCell & cell : outline.cells)
    cell.rowid = static_cast<int64_t>(rowids[i++]);
}

// `cells` start at `first_cell` among the `cell_count` cells of a section.
void ReadPrefixes(ByteReader& reader, size_t cell_count, size_t first_cell,
                  std::span<OutlineCell> cells) {
  const IntegerColumn shared_sizes = ReadIntegerColumn(reader, cell_count);
  const IntegerColumn extra_sizes = ReadIntegerColumn(reader, cell_count);
  const IntegerColumn byte_increments = ReadIntegerColumn(reader, cell_count);
  const std::string suffix_bytes =
      DecompressBytes(reader.GetRemaining(), cell_count * kMaxKeyPrefixBytes).value_or("");
  ByteReader suffixes(suffix_bytes);
  std::array<char, kMaxKeyPrefixBytes> buffer{};
  std::string_view prefix;
  for (size_t i = 0; i < first_cell + cells.size(); ++i) {
    const size_t shared_size = shared_sizes[i];
    const size_t size =
        std::min(GetLongerSharedSize(shared_sizes, i) + extra_sizes[i], buffer.size());
    if (size > shared_size) {
      buffer[shared_size] =
          static_cast<char>(GetByteOrZero(prefix, shared_size) + byte_increments[i]);
      suffixes.ReadBytes(size - shared_size - 1).copy(&buffer[shared_size] + 1, size);
    }
    prefix = {buffer.data(), size};
    if (i >= first_cell) cells[i - first_cell].key_prefix = prefix;
  }
  if (suffixes.HasFailed()) reader.MarkFailed();
}

std::optional<PageOutline> FindOutlineInSection(std::string_view section, PageNumber page_number) {
  ByteReader reader(section);
  PageOutline outline;
  ReadFields(reader, outline.kind);
  outline.column_count = ReadBoundedVarint(reader, kMaxOutlineColumnCount);
  const size_t outline_count = ReadBoundedVarint(reader, kMaxSectionOutlineCount);
  const IntegerColumn page_numbers = ReadIntegerColumn(reader, outline_count);
  const size_t index = std::ranges::find(page_numbers, page_number) - page_numbers.begin();
  if (index == outline_count) return std::nullopt;
  outline.key_shift = ReadIntegerColumn(reader, outline_count)[index] % 64;
  outline.tolerance =
      std::min<uint64_t>(ReadIntegerColumn(reader, outline_count)[index], kMaxOutlineTolerance);
  const std::optional<CellRange> range = ReadCellRange(reader, outline_count, index);
  if (!range) return std::nullopt;
  const size_t first_cell = range->first_cell;
  const size_t cell_count = range->section_cell_count;
  std::vector<OutlineCell>& cells = outline.cells;
  cells.resize(range->cell_count);
  const IntegerColumn children = ReadIntegerColumn(reader, cell_count + outline_count);
  for (size_t i = 0; i < cells.size(); ++i) cells[i].child = children[first_cell + index + i];
  outline.last_child = children[first_cell + index + cells.size()];
  if (outline.kind == OutlineKind::kPrefixIndex) {
    ReadPrefixes(reader, cell_count, first_cell, cells);
  } else {
    const IntegerColumn omitted_counts = ReadIntegerColumn(reader, cell_count);
    const IntegerColumn integer_keys = ReadIntegerColumn(reader, cell_count);
    for (size_t i = 0; i < cells.size(); ++i) {
      cells[i].omitted_count = static_cast<uint16_t>(omitted_counts[first_cell + i]);
      cells[i].integer_key = integer_keys[first_cell + i];
    }
  }
  if (reader.HasFailed()) return std::nullopt;
  return outline;
}

}  // namespace

void OutlineEncoder::AddOutline(PageNumber page_number, const PageOutline& outline) {
  memory_bytes_ += sizeof(std::string) + (outlines_[page_number] = SerializeValue(outline)).size();
}

std::map<PageNumber, std::string> OutlineEncoder::EncodeGroups() const {
  std::map<PageNumber, std::string> groups;
  for (auto entry = outlines_.begin(); entry != outlines_.end();) {
    std::string& group = groups[entry->first];
    std::map<SectionKey, SectionEncoder> sections;
    RowidSectionEncoder rowid_section;
    for (bool is_full = false; entry != outlines_.end() && !is_full; ++entry) {
      const PageOutline outline = DeserializeValue<PageOutline>(entry->second, "outline").value();
      SectionEncoder& section =
          sections[{outline.kind, outline.column_count,
                    std::ranges::is_sorted(outline.cells, {}, &OutlineCell::child)}];
      section.AddOutline(entry->first, outline);
      if (outline.has_rowids) rowid_section.AddOutline(entry->first, outline);
      is_full = section.IsFull() || rowid_section.IsFull();
    }
    for (auto& [key, section] : sections) AppendLengthPrefixed(group, section.EncodeSection(key));
    if (!rowid_section.IsEmpty()) AppendLengthPrefixed(group, rowid_section.EncodeSection());
  }
  return groups;
}

std::optional<PageOutline> DecodeOutline(std::string_view group, PageNumber page_number) {
  std::optional<PageOutline> outline;
  for (ByteReader reader(group); !reader.IsAtEnd();) {
    const std::string_view section = reader.ReadLengthPrefixed();
    if (outline) {
      ReadRowids(section, page_number, *outline);
    } else {
      outline = FindOutlineInSection(section, page_number);
    }
  }
  return outline;
}

}  // namespace wakedb
