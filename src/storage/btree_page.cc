#include "storage/btree_page.h"

#include <algorithm>
#include <cstring>

namespace wakedb {
namespace {

constexpr size_t kFirstFreeblockOffset = 1;
constexpr size_t kCellCountOffset = 3;
constexpr size_t kContentStartOffset = 5;
constexpr size_t kLastChildOffset = 8;
constexpr size_t kMinCellBytes = 4;
constexpr size_t kFreeblockHeaderBytes = 4;

size_t GetHeaderSize(BtreePageType type) {
  return type >= BtreePageType::kIndexLeaf ? kLeafHeaderBytes : kInteriorHeaderBytes;
}

// Returns how many bytes of a payload are stored in the cell itself.
uint64_t ComputeLocalSize(uint64_t payload_size, size_t usable_size, bool is_table) {
  const size_t max_size = is_table ? usable_size - 35 : (usable_size - 12) * 64 / 255 - 23;
  if (payload_size <= max_size) return payload_size;
  const size_t min_size = (usable_size - 12) * 32 / 255 - 23;
  const size_t size = min_size + (payload_size - min_size) % (usable_size - sizeof(PageNumber));
  return size <= max_size ? size : min_size;
}

std::optional<int64_t> DecodeInteger(uint64_t serial_type, std::string_view bytes) {
  constexpr uint64_t kMaxIntegerType = 6;
  constexpr uint64_t kConstantZeroType = 8;
  if (serial_type == kConstantZeroType || serial_type == kConstantZeroType + 1)
    return serial_type - kConstantZeroType;
  if (serial_type > kMaxIntegerType || bytes.empty()) return std::nullopt;
  uint64_t value = bytes.front() & 0x80 ? UINT64_MAX : 0;
  for (const uint8_t byte : bytes) value = value << 8 | byte;
  return static_cast<int64_t>(value);
}

}  // namespace

void AppendSqliteVarint(std::string& output, uint64_t value) {
  char bytes[kMaxSqliteVarintBytes];
  output.append(bytes, StoreSqliteVarint(bytes, value) - bytes);
}

std::optional<int64_t> ReadLeadingInteger(std::string_view record) {
  std::string_view header = record;
  uint64_t header_size = 0;
  uint64_t type = 0;
  if (!ConsumeSqliteVarint(header, header_size) || !ConsumeSqliteVarint(header, type))
    return std::nullopt;
  return DecodeInteger(type, ReadColumn(record, 0));
}

std::optional<int64_t> ReadDividerRowid(const BtreePage& page, size_t cell_index) {
  const std::optional<BtreeCell> cell = page.ParseCell(cell_index);
  if (!cell || cell->overflow.first_page != 0) return std::nullopt;
  const std::string_view record = cell->payload;
  std::string_view header = record;
  uint64_t header_size = 0;
  if (!ConsumeSqliteVarint(header, header_size) || header_size < 2 || header_size > record.size())
    return std::nullopt;
  // The type of an integer has one byte, and its value ends the record.
  const auto type = static_cast<uint8_t>(record[header_size - 1]);
  if (static_cast<uint8_t>(record[header_size - 2]) >= 0x80) return std::nullopt;
  const size_t size = std::min<uint64_t>(GetSerialTypeSize(type), record.size() - header_size);
  return DecodeInteger(type, record.substr(record.size() - size));
}

std::string_view ReadColumn(std::string_view record, size_t column_index) {
  std::string_view header = record;
  // The size of the header, then that of each column.
  uint64_t size = 0;
  if (!ConsumeSqliteVarint(header, size)) return {};
  for (size_t index = 0; index <= column_index; ++index) {
    uint64_t type = 0;
    if (size > record.size() || !ConsumeSqliteVarint(header, type)) return {};
    record.remove_prefix(size);
    size = GetSerialTypeSize(type);
  }
  return record.substr(0, size);
}

uint64_t ReadUnsignedColumn(std::string_view record, size_t column_index) {
  uint64_t value = 0;
  for (const uint8_t byte : ReadColumn(record, column_index)) value = value << 8 | byte;
  return value;
}

PageNumber ReadRootPage(std::string_view schema_record) {
  constexpr size_t kRootPageColumnIndex = 3;
  return ReadUnsignedColumn(schema_record, kRootPageColumnIndex);
}

std::optional<BtreePage> BtreePage::ParseImage(PageNumber page_number, std::string_view image) {
  using enum BtreePageType;
  if (image.size() < kMinUsablePageBytes) return std::nullopt;
  const std::string_view header = image.substr(page_number == 1 ? kDatabaseHeaderBytes : 0);
  BtreePage page;
  page.image_ = image;
  page.type_ = static_cast<BtreePageType>(header[0]);
  const bool is_index = page.type_ == kIndexInterior || page.type_ == kIndexLeaf;
  if (!is_index && !page.IsTable()) return std::nullopt;
  const size_t cell_count = LoadBigUint16(&header[kCellCountOffset]);
  page.cell_pointers_ = header.substr(GetHeaderSize(page.type_), 2 * cell_count);
  if (page.GetCellCount() != cell_count) return std::nullopt;
  page.last_child_ = LoadPageNumber(header.substr(kLastChildOffset));
  return page;
}

std::string_view BtreePage::GetBytesFromCell(size_t cell_index) const {
  return image_.substr(std::min(GetCellOffset(cell_index), image_.size()));
}

std::optional<BtreeCell> BtreePage::ParseCell(size_t cell_index) const {
  if (cell_index >= GetCellCount()) return std::nullopt;
  std::string_view remaining = GetBytesFromCell(cell_index);
  if (!IsLeaf()) remaining.remove_prefix(std::min(sizeof(PageNumber), remaining.size()));
  const char* const body_start = remaining.data();
  uint64_t payload_size = 0;
  uint64_t rowid = 0;
  const bool has_payload = type_ != BtreePageType::kTableInterior;
  if (has_payload && !ConsumeSqliteVarint(remaining, payload_size)) return std::nullopt;
  if (IsTable() && !ConsumeSqliteVarint(remaining, rowid)) return std::nullopt;

  const uint64_t local_size = ComputeLocalSize(payload_size, image_.size(), IsTable());
  const bool has_overflow = local_size < payload_size;
  const uint64_t stored_size = local_size + (has_overflow ? sizeof(PageNumber) : 0);
  if (stored_size > remaining.size()) return std::nullopt;
  BtreeCell cell{static_cast<int64_t>(rowid),
                 {body_start, remaining.data() + stored_size},
                 remaining.substr(0, local_size)};
  if (has_overflow) {
    const uint64_t last_offset = payload_size - local_size - 1;
    const size_t bytes_per_page = image_.size() - sizeof(PageNumber);
    cell.overflow = {LoadPageNumber(remaining.substr(local_size)),
                     static_cast<uint32_t>(last_offset % bytes_per_page + 1),
                     last_offset / bytes_per_page + 1};
  }
  return cell;
}

PageNumber BtreePage::GetChild(size_t child_index) const {
  if (child_index >= GetChildCount()) return 0;
  if (child_index == GetCellCount()) return last_child_;
  return LoadPageNumber(GetBytesFromCell(child_index));
}

std::optional<size_t> BtreePage::FindChildIndex(PageNumber child) const {
  if (IsLeaf()) return std::nullopt;
  // The hottest loop of a pass, so it compares the stored bytes without decoding them.
  char expected[sizeof(PageNumber)];
  StorePageNumber(expected, child);
  for (size_t index = 0; index < GetCellCount(); ++index) {
    const size_t offset = GetCellOffset(index);
    if (offset + sizeof(expected) <= image_.size() &&
        std::memcmp(&image_[offset], expected, sizeof(expected)) == 0) {
      return index;
    }
  }
  return child == last_child_ ? std::optional(GetCellCount()) : std::nullopt;
}

void EraseUnusedBtreeBytes(PageNumber page_number, std::span<char> image) {
  const std::string original(image.data(), image.size());
  const std::optional<BtreePage> page = BtreePage::ParseImage(page_number, original);
  if (!page) return;
  const size_t header_offset = page_number == 1 ? kDatabaseHeaderBytes : 0;
  const size_t header_size = page->IsLeaf() ? kLeafHeaderBytes : kInteriorHeaderBytes;
  std::ranges::fill(image.subspan(header_offset + header_size + 2 * page->GetCellCount()), 0);
  const auto restore_bytes = [&](size_t offset, size_t size) {
    original.copy(&image[offset], size, offset);
  };
  for (size_t index = 0; index < page->GetCellCount(); ++index) {
    const size_t offset = page->GetCellOffset(index);
    if (const std::optional<BtreeCell> cell = page->ParseCell(index))
      restore_bytes(offset, cell->body.end() - &original[offset]);
  }
  // The list ascends.
  for (size_t link = header_offset + kFirstFreeblockOffset;;) {
    const size_t offset = LoadBigUint16(&original[link]);
    if (offset <= link || offset + kFreeblockHeaderBytes > image.size()) return;
    restore_bytes(offset, kFreeblockHeaderBytes);
    link = offset;
  }
}

BtreePageBuilder::BtreePageBuilder(BtreePageType type, std::span<char> image)
    : image_(image),
      header_size_(GetHeaderSize(type)),
      pointers_end_(header_size_),
      content_start_(image.size()) {
  image_[0] = static_cast<char>(type);
}

void BtreePageBuilder::AddCell(std::string_view cell) {
  const size_t size = std::max(cell.size(), kMinCellBytes);
  if (pointers_end_ + 2 + size > content_start_) {
    is_full_ = true;
    return;
  }
  content_start_ -= size;
  cell.copy(&image_[content_start_], cell.size());
  StoreBigUint16(&image_[pointers_end_], content_start_);
  pointers_end_ += 2;
}

void BtreePageBuilder::AddTableChild(PageNumber child, int64_t last_rowid) {
  std::string cell(sizeof(PageNumber), '\0');
  StorePageNumber(cell.data(), child);
  AppendSqliteVarint(cell, last_rowid);
  AddCell(cell);
}

void BtreePageBuilder::AddIndexChild(PageNumber child, std::string_view divider_record) {
  std::string cell(sizeof(PageNumber), '\0');
  StorePageNumber(cell.data(), child);
  AppendSqliteVarint(cell, divider_record.size());
  AddCell(cell.append(divider_record));
}

void BtreePageBuilder::FinishPage(PageNumber last_child) {
  StoreBigUint16(&image_[kCellCountOffset], (pointers_end_ - header_size_) / 2);
  StoreBigUint16(&image_[kContentStartOffset],
                 std::min(content_start_, pointers_end_ + image_.size() / 2));
  if (last_child != 0) StorePageNumber(&image_[kLastChildOffset], last_child);
}

}  // namespace wakedb
