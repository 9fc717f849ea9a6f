#include "storage/pack/cell_columns.h"

#include <algorithm>
#include <array>
#include <utility>

namespace wakedb {
namespace {

constexpr uint64_t kMinStringType = 12;
constexpr size_t kPointerBytes = 2;

struct Field {
  uint64_t serial_type = 0;
  std::string_view bytes;
};

using Fields = std::array<Field, kMaxRecordColumnCount>;

// Returns the number of fields, or 0 if `record` is malformed or has too many.
size_t ParseRecord(std::string_view record, Fields& fields) {
  const size_t header_size = record.empty() ? 0 : static_cast<uint8_t>(record.front());
  if (header_size == 0 || header_size > record.size()) return 0;
  std::string_view header = record.substr(1, header_size - 1);
  ByteReader values(record.substr(header_size));
  size_t count = 0;
  for (; !header.empty(); ++count) {
    if (count == fields.size() || !ConsumeSqliteVarint(header, fields[count].serial_type)) return 0;
    fields[count].bytes = values.ReadBytes(GetSerialTypeSize(fields[count].serial_type));
  }
  return values.IsAtEnd() && !values.HasFailed() ? count : 0;
}

size_t GetPointerOffset(const CellColumns& columns, size_t cell_index) {
  return (columns.has_children ? kInteriorHeaderBytes : kLeafHeaderBytes) +
         kPointerBytes * cell_index;
}

class ColumnSplitter {
 public:
  ColumnSplitter(const BtreePage& page, std::string_view image)
      : page_(page),
        image_(image),
        columns_{.has_children = !page.IsLeaf(), .has_rowids = page.IsTable()},
        previous_offset_(image.size()) {}

  CellColumns SplitCells() {
    for (size_t i = 0; i < page_.GetMaxCellCount(); ++i) {
      const size_t offset = LoadBigUint16(&image_[GetPointerOffset(columns_, i)]);
      const size_t end_offset = i < page_.GetCellCount() ? image_.size() : previous_offset_;
      if (offset < GetPointerOffset(columns_, i + 1) || offset >= end_offset || !AddCell(offset)) {
        break;
      }
    }
    for (const std::string& suffixes : suffixes_) columns_.suffixes += suffixes;
    return std::move(columns_);
  }

 private:
  bool AddCell(size_t offset) {
    std::string_view bytes = image_.substr(offset);
    const PageNumber child = LoadPageNumber(bytes);
    if (columns_.has_children) bytes.remove_prefix(std::min(sizeof(child), bytes.size()));
    const bool has_record = !columns_.has_children || !columns_.has_rowids;
    uint64_t record_size = 0;
    uint64_t rowid = 0;
    if ((has_record && !ConsumeSqliteVarint(bytes, record_size)) ||
        (columns_.has_rowids && !ConsumeSqliteVarint(bytes, rowid)) || record_size > bytes.size() ||
        (has_record && !AddRecord(bytes.substr(0, record_size)))) {
      return false;
    }
    const size_t end_offset = bytes.data() + record_size - image_.data();
    AppendValue(columns_.offset_gaps, std::exchange(previous_offset_, offset) - end_offset);
    if (columns_.has_children) AppendValue(columns_.children, child);
    if (columns_.has_rowids) AppendValue(columns_.rowids, rowid);
    return true;
  }

  bool AddRecord(std::string_view record) {
    const size_t field_count = ParseRecord(record, fields_);
    record_bytes_ += record.size();
    if (field_count == 0 || field_count * kMinCellsPerRecordColumn > page_.GetCellCount() ||
        record_bytes_ > image_.size()) {
      return false;
    }
    if (columns_.record_columns.empty()) columns_.record_columns.resize(field_count);
    if (field_count != columns_.record_columns.size()) return false;
    for (size_t i = 0; i < field_count; ++i) {
      const auto& [serial_type, bytes] = fields_[i];
      uint64_t value = 0;
      if (serial_type >= kMinStringType) {
        value = std::ranges::mismatch(bytes, previous_strings_[i]).in1 - bytes.begin();
        suffixes_[i] += bytes.substr(value);
        previous_strings_[i] = bytes;
      } else {
        for (const uint8_t byte : bytes) value = value << 8 | byte;
      }
      AppendValue(columns_.record_columns[i].serial_types, serial_type);
      AppendValue(columns_.record_columns[i].values, value);
    }
    return true;
  }

  void AppendValue(IntegerColumn& column, uint64_t value) const {
    if (column.empty()) column.reserve(page_.GetCellCount());
    column.push_back(value);
  }

  const BtreePage& page_;
  const std::string_view image_;
  CellColumns columns_;
  size_t previous_offset_;
  // Bounds the output if cells overlap.
  size_t record_bytes_ = 0;
  Fields fields_;
  std::array<std::string_view, kMaxRecordColumnCount> previous_strings_;
  std::array<std::string, kMaxRecordColumnCount> suffixes_;
};

// Reads the texts and blobs of one column.
struct StringCursor {
  const char* suffix = nullptr;
  const char* previous_string = nullptr;
};

// Sets the start of each column's suffixes. Returns false if any size is out of range.
bool LocateSuffixes(const CellColumns& columns, size_t page_size, std::span<StringCursor> cursors) {
  size_t offset = 0;
  for (size_t index = 0; index < columns.record_columns.size(); ++index) {
    const auto& [serial_types, values] = columns.record_columns[index];
    cursors[index] = {&columns.suffixes[offset], &columns.suffixes[offset]};
    for (size_t i = 0, previous_size = 0; i < values.size(); ++i) {
      if (serial_types[i] < kMinStringType) continue;
      const size_t size = GetSerialTypeSize(serial_types[i]);
      if (size > page_size || values[i] > std::min(size, previous_size)) return false;
      offset += size - values[i];
      previous_size = size;
    }
    if (offset > columns.suffixes.size()) return false;
  }
  return true;
}

char* StoreField(char* output, uint64_t serial_type, uint64_t value, StringCursor& cursor) {
  const size_t size = GetSerialTypeSize(serial_type);
  if (serial_type < kMinStringType) {
    for (size_t i = size; i-- > 0; value >>= 8) output[i] = static_cast<char>(value);
  } else {
    std::memmove(output, std::exchange(cursor.previous_string, output), value);
    std::memcpy(output + value, cursor.suffix, size - value);
    cursor.suffix += size - value;
  }
  return output + size;
}

}  // namespace

CellColumns SplitIntoColumns(std::string_view image) {
  const std::optional<BtreePage> page = BtreePage::ParseImage(0, image);
  return page ? ColumnSplitter(*page, image).SplitCells() : CellColumns();
}

bool RenderCells(const CellColumns& columns, std::span<char> image) {
  std::array<StringCursor, kMaxRecordColumnCount> cursors;
  if (!LocateSuffixes(columns, image.size(), cursors)) return false;
  const std::span<const RecordColumn> fields = columns.record_columns;
  size_t offset = image.size();
  for (size_t i = 0; i < columns.offset_gaps.size(); ++i) {
    size_t header_size = 1;
    size_t record_size = 0;
    for (const RecordColumn& field : fields) {
      header_size += GetSqliteVarintSize(field.serial_types[i]);
      record_size += GetSerialTypeSize(field.serial_types[i]);
    }
    record_size += header_size;
    const size_t cell_size = (columns.has_children ? sizeof(PageNumber) : 0) +
                             (columns.has_rowids ? GetSqliteVarintSize(columns.rowids[i]) : 0) +
                             (fields.empty() ? 0 : GetSqliteVarintSize(record_size) + record_size);
    const size_t end_offset = offset - columns.offset_gaps[i];
    if (end_offset > image.size() || cell_size + GetPointerOffset(columns, i + 1) > end_offset) {
      return false;
    }
    offset = end_offset - cell_size;
    StoreBigUint16(&image[GetPointerOffset(columns, i)], offset);
    char* output = image.data() + offset;
    if (columns.has_children) {
      StorePageNumber(output, columns.children[i]);
      output += sizeof(PageNumber);
    }
    if (!fields.empty()) output = StoreSqliteVarint(output, record_size);
    if (columns.has_rowids) output = StoreSqliteVarint(output, columns.rowids[i]);
    if (fields.empty()) continue;
    *output++ = static_cast<char>(header_size);
    for (const RecordColumn& field : fields) {
      output = StoreSqliteVarint(output, field.serial_types[i]);
    }
    for (auto* cursor = cursors.begin(); const RecordColumn& field : fields) {
      output = StoreField(output, field.serial_types[i], field.values[i], *cursor++);
    }
  }
  return true;
}

}  // namespace wakedb
