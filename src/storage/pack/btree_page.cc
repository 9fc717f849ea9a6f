#include "storage/pack/btree_page.h"

#include <algorithm>

#include "base/encoding.h"

namespace wakedb {
namespace {

constexpr uint8_t kIndexInteriorType = 2;
constexpr uint8_t kTableInteriorType = 5;
constexpr uint8_t kTableLeafType = 13;
constexpr size_t kFileHeaderBytes = 100;
// A cell pointer and the smallest cell.
constexpr size_t kMinBytesPerCell = 6;

uint64_t ReadBigEndian(ByteReader& reader, size_t size) {
  uint64_t value = 0;
  for (const char byte : reader.ReadBytes(size)) value = value << 8 | static_cast<uint8_t>(byte);
  return value;
}

uint64_t ReadSqliteVarint(ByteReader& reader) {
  uint64_t value = 0;
  for (int i = 0; i < 8; ++i) {
    const auto byte = reader.ReadFixed<uint8_t>();
    value = value << 7 | (byte & 0x7f);
    if (byte < 0x80) return value;
  }
  return value << 8 | reader.ReadFixed<uint8_t>();
}

struct PageHeader {
  // 0 if the header is malformed.
  uint8_t type = 0;
  PageNumber right_child = 0;
  // Each is within the page.
  std::vector<uint16_t> cell_offsets;
};

PageHeader ParsePageHeader(std::string_view image) {
  ByteReader reader(image.substr(image.starts_with("SQLite") ? kFileHeaderBytes : 0));
  PageHeader header{.type = reader.ReadFixed<uint8_t>()};
  const bool is_interior = header.type == kIndexInteriorType || header.type == kTableInteriorType;
  reader.ReadBytes(2);
  const size_t cell_count = ReadBigEndian(reader, 2);
  reader.ReadBytes(3);
  if (is_interior) header.right_child = ReadBigEndian(reader, 4);
  if (cell_count > image.size() / kMinBytesPerCell) return {};
  header.cell_offsets.resize(cell_count);
  for (uint16_t& offset : header.cell_offsets) {
    offset = ReadBigEndian(reader, 2);
    if (offset >= image.size()) return {};
  }
  return header;
}

void AppendRemovedCellOffsets(std::string_view image, std::vector<uint16_t>& offsets) {
  ByteReader reader(image.substr(kInteriorHeaderBytes + 2 * offsets.size()));
  while (!offsets.empty() && offsets.size() < image.size() / kMinBytesPerCell) {
    const size_t offset = ReadBigEndian(reader, 2);
    if (offset >= offsets.back() || offset < image.size() - reader.GetRemaining().size()) return;
    offsets.push_back(offset);
  }
}

}  // namespace

void InteriorPage::AppendChildren(std::vector<PageNumber>& children) const {
  for (const InteriorCell& cell : cells) children.push_back(cell.child);
  children.push_back(right_child);
}

std::optional<InteriorPage> ParseInteriorPage(std::string_view image, RemovedCells removed_cells) {
  PageHeader header = ParsePageHeader(image);
  if (header.right_child == 0) return std::nullopt;
  if (removed_cells == RemovedCells::kInclude) AppendRemovedCellOffsets(image, header.cell_offsets);
  InteriorPage page{.is_table = header.type == kTableInteriorType,
                    .right_child = header.right_child};
  page.cells.reserve(header.cell_offsets.size());
  size_t payload_bytes = 0;
  for (const uint16_t offset : header.cell_offsets) {
    ByteReader reader(image.substr(offset));
    InteriorCell cell{.offset = offset};
    cell.child = ReadBigEndian(reader, 4);
    cell.key = ReadSqliteVarint(reader);
    if (!page.is_table && cell.key < image.size() / 6) cell.payload = reader.ReadBytes(cell.key);
    payload_bytes += cell.payload.size();
    if (reader.HasFailed() || payload_bytes > image.size()) return std::nullopt;
    page.cells.push_back(cell);
  }
  return page;
}

void EncodeInteriorCell(const InteriorCell& cell, std::string& output) {
  output.clear();
  for (int shift = 24; shift >= 0; shift -= 8) output += static_cast<char>(cell.child >> shift);
  // The ninth byte of a varint has 8 value bits, and the others have 7.
  const int size = std::clamp<int>((std::bit_width(cell.key) + 6) / 7, 1, 9);
  const int last_bits = size == 9 ? 8 : 7;
  for (int i = size - 2; i >= 0; --i) {
    output += static_cast<char>(cell.key >> (last_bits + 7 * i) | 0x80);
  }
  output += static_cast<char>(cell.key & ((1U << last_bits) - 1));
  output += cell.payload;
}

std::vector<PageNumber> ParseSchemaRootPages(std::string_view image) {
  const PageHeader header = ParsePageHeader(image);
  if (header.type != kTableLeafType) return {};
  std::vector<PageNumber> root_pages;
  for (const uint16_t offset : header.cell_offsets) {
    ByteReader values(image.substr(offset));
    ReadSqliteVarint(values);  // Payload size.
    ReadSqliteVarint(values);  // Rowid.
    ByteReader serial_types = values;
    values.ReadBytes(ReadSqliteVarint(serial_types));
    // Skips the text columns `type`, `name` and `tbl_name`.
    for (int i = 0; i < 3; ++i) values.ReadBytes((ReadSqliteVarint(serial_types) - 13) / 2);
    // Serial types 1 to 4 are integers of that many bytes.
    const uint64_t serial_type = ReadSqliteVarint(serial_types);
    if (serial_type >= 1 && serial_type <= 4) {
      root_pages.push_back(ReadBigEndian(values, serial_type));
    }
  }
  return root_pages;
}

}  // namespace wakedb
