#pragma once

// Reads and builds pages in SQLite's B-tree format.

#include <algorithm>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/identifiers.h"
#include "storage/database_header.h"

namespace wakedb {

// SQLite's limit. It also ends a cycle of child pointers.
inline constexpr size_t kMaxTreeDepth = 20;

enum class BtreePageType : uint8_t {
  kIndexInterior = 2,
  kTableInterior = 5,
  kIndexLeaf = 10,
  kTableLeaf = 13,
};

struct OverflowChain {
  PageNumber first_page = 0;
  // The payload in the last page.
  uint32_t last_page_bytes = 0;
  uint64_t page_count = 0;
};

struct BtreeCell {
  // 0 in an index.
  int64_t rowid = 0;
  // The cell without its child pointer.
  std::string_view body;
  // The part of the record that is stored in the cell.
  std::string_view payload;
  OverflowChain overflow;
};

inline size_t LoadBigUint16(const char* source) {
  return boost::endian::load_big_u16(reinterpret_cast<const unsigned char*>(source));
}

inline void StoreBigUint16(char* destination, size_t value) {
  boost::endian::store_big_u16(reinterpret_cast<unsigned char*>(destination), value);
}

// A view of an untrusted page image. No function reads outside it.
class BtreePage {
 public:
  // `image` excludes the reserved bytes. Returns nothing unless it has a valid B-tree page header.
  static std::optional<BtreePage> ParseImage(PageNumber page_number, std::string_view image);

  bool IsLeaf() const { return type_ >= BtreePageType::kIndexLeaf; }
  bool IsTable() const {
    return type_ == BtreePageType::kTableInterior || type_ == BtreePageType::kTableLeaf;
  }
  size_t GetUsableSize() const { return image_.size(); }
  size_t GetCellCount() const { return cell_pointers_.size() / 2; }
  // How many cells of the smallest size fit, with their pointers.
  size_t GetMaxCellCount() const { return image_.size() / 6; }
  size_t GetChildCount() const { return IsLeaf() ? 0 : GetCellCount() + 1; }
  // `cell_index` must be in range. The result may be past the end of the page.
  size_t GetCellOffset(size_t cell_index) const {
    return LoadBigUint16(&cell_pointers_[2 * cell_index]);
  }

  // Returns nothing if the cell is malformed or `cell_index` is out of range.
  std::optional<BtreeCell> ParseCell(size_t cell_index) const;
  // Returns 0 if the cell is malformed or `child_index` is out of range.
  PageNumber GetChild(size_t child_index) const;
  std::optional<size_t> FindChildIndex(PageNumber child) const;

 private:
  std::string_view GetBytesFromCell(size_t cell_index) const;

  std::string_view image_;
  std::string_view cell_pointers_;
  BtreePageType type_ = BtreePageType::kTableLeaf;
  PageNumber last_child_ = 0;
};

// Overwrites with zeros all but the headers, the cell pointers and the cells of a page whose cells
// are well-formed. `image` excludes the reserved bytes.
void EraseUnusedBtreeBytes(PageNumber page_number, std::span<char> image);

// Builds a page other than page 1.
class BtreePageBuilder {
 public:
  // `image` is zero-filled and excludes the reserved bytes.
  BtreePageBuilder(BtreePageType type, std::span<char> image);

  // These add nothing if the cell does not fit.
  void AddCell(std::string_view cell);
  void AddTableChild(PageNumber child, int64_t last_rowid);
  void AddIndexChild(PageNumber child, std::string_view divider_record);
  // Whether a cell did not fit.
  bool IsFull() const { return is_full_; }

  // Declares at most half of the page free, so that a deletion does not make SQLite read the
  // siblings to rebalance it. `last_child` is for an interior page.
  void FinishPage(PageNumber last_child = 0);

 private:
  std::span<char> image_;
  size_t header_size_;
  size_t pointers_end_;
  size_t content_start_;
  bool is_full_ = false;
};

inline constexpr size_t kLeafHeaderBytes = 8;
inline constexpr size_t kInteriorHeaderBytes = 12;
inline constexpr size_t kMaxSqliteVarintBytes = 9;

// Returns false if `bytes` ends within the value.
inline bool ConsumeSqliteVarint(std::string_view& bytes, uint64_t& value) {
  value = 0;
  for (size_t size = 1; size <= bytes.size(); ++size) {
    const auto byte = static_cast<uint8_t>(bytes[size - 1]);
    value = size == kMaxSqliteVarintBytes ? value << 8 | byte : value << 7 | (byte & 0x7f);
    if (size == kMaxSqliteVarintBytes || byte < 0x80) {
      bytes.remove_prefix(size);
      return true;
    }
  }
  return false;
}

inline size_t GetSqliteVarintSize(uint64_t value) {
  return value < 0x80 ? 1
                      : std::min<size_t>((std::bit_width(value) + 6) / 7, kMaxSqliteVarintBytes);
}

// Returns the end of the stored bytes.
inline char* StoreSqliteVarint(char* output, uint64_t value) {
  const size_t size = GetSqliteVarintSize(value);
  const bool has_max_size = size == kMaxSqliteVarintBytes;
  output[size - 1] = static_cast<char>(has_max_size ? value : value & 0x7f);
  value >>= has_max_size ? 8 : 7;
  for (size_t i = size - 1; i-- > 0; value >>= 7) output[i] = static_cast<char>(value | 0x80);
  return output + size;
}

void AppendSqliteVarint(std::string& output, uint64_t value);

// Returns the size of a value of a record.
inline uint64_t GetSerialTypeSize(uint64_t serial_type) {
  static constexpr uint8_t kFixedSizes[] = {0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0};
  return serial_type < std::size(kFixedSizes) ? kFixedSizes[serial_type]
                                              : (serial_type - std::size(kFixedSizes)) / 2;
}

// Returns the first column of a record if it is an integer.
std::optional<int64_t> ReadLeadingInteger(std::string_view record);
// Returns the last column of a divider of an index if it is an integer, as a rowid is.
std::optional<int64_t> ReadDividerRowid(const BtreePage& page, size_t cell_index);
// Returns the stored bytes of a column, or none if `record` is malformed.
std::string_view ReadColumn(std::string_view record, size_t column_index);
// Interprets those bytes as a big-endian integer.
uint64_t ReadUnsignedColumn(std::string_view record, size_t column_index);
// Returns the `rootpage` column of a row of sqlite_schema, which is 0 for a view or trigger.
PageNumber ReadRootPage(std::string_view schema_record);

// Returns 0 if `bytes` is shorter than a page number.
inline PageNumber LoadPageNumber(std::string_view bytes) {
  if (bytes.size() < sizeof(PageNumber)) return 0;
  return boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(bytes.data()));
}

inline void StorePageNumber(char* destination, PageNumber page_number) {
  boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(destination), page_number);
}

}  // namespace wakedb
