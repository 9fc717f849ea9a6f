#include "storage/pack/page_codec.h"

#include <array>

#include "base/compression.h"
#include "base/serialization.h"
#include "storage/pack/cell_columns.h"

namespace wakedb {
namespace {

void XorPage(std::string_view source, char* destination) {
  // The compiler vectorizes only a loop of fixed length over a local copy.
  std::array<char, 64> chunk{};
  for (size_t offset = 0; offset < source.size(); offset += chunk.size()) {
    std::memcpy(chunk.data(), &source[offset], chunk.size());
    for (size_t i = 0; i < chunk.size(); ++i) destination[offset + i] ^= chunk[i];
  }
}

}  // namespace

std::string EncodePackedPage(std::string_view image) {
  CellColumns columns = SplitIntoColumns(image);
  // The image XOR what the decoder renders, so any page is reproduced exactly.
  std::string residual(image.size(), '\0');
  if (RenderCells(columns, residual)) {
    XorPage(image, residual.data());
  } else {
    columns = {};
    residual = image;
  }
  std::string bytes;
  WriteFields(bytes, columns.has_children, columns.has_rowids, columns.offset_gaps.size(),
              columns.record_columns.size());
  AppendIntegerColumn(bytes, columns.offset_gaps);
  AppendIntegerColumn(bytes, columns.children);
  AppendIntegerColumn(bytes, columns.rowids);
  for (const RecordColumn& column : columns.record_columns) {
    AppendIntegerColumn(bytes, column.serial_types);
    AppendIntegerColumn(bytes, column.values);
  }
  return bytes + CompressBytes(columns.suffixes + residual);
}

PageRef DecodePackedPage(std::string_view bytes, uint32_t page_size) {
  ByteReader reader(bytes);
  CellColumns columns;
  ReadFields(reader, columns.has_children, columns.has_rowids);
  const size_t cell_count = ReadBoundedVarint(reader, page_size);
  columns.record_columns.resize(ReadBoundedVarint(reader, kMaxRecordColumnCount));
  columns.offset_gaps = ReadIntegerColumn(reader, cell_count);
  if (columns.has_children) columns.children = ReadIntegerColumn(reader, cell_count);
  if (columns.has_rowids) columns.rowids = ReadIntegerColumn(reader, cell_count);
  for (RecordColumn& column : columns.record_columns) {
    column.serial_types = ReadIntegerColumn(reader, cell_count);
    column.values = ReadIntegerColumn(reader, cell_count);
  }
  Result<std::string> rest = DecompressBytes(reader.GetRemaining(), size_t{2} * page_size);
  if (!rest || rest->size() < page_size) return nullptr;
  // The residual follows the suffixes.
  columns.suffixes = *std::move(rest);
  const auto image = AllocatePage(page_size);
  std::memset(image.get(), 0, page_size);
  if (!RenderCells(columns, {image.get(), page_size})) return nullptr;
  XorPage(std::string_view(columns.suffixes).substr(columns.suffixes.size() - page_size),
          image.get());
  return image;
}

}  // namespace wakedb
