#include "storage/pack/page_codec.h"

#include "base/compression.h"
#include "base/serialization.h"
#include "storage/pack/interior_cells.h"

namespace wakedb {
namespace {

// Bounds the serialized columns as a multiple of the page size.
constexpr size_t kMaxExpansion = 8;
constexpr size_t kMaxNumericPayloadBytes = 16;

// Each vector has one element per cell.
struct PageColumns {
  std::vector<int64_t> child_deltas;
  std::vector<int64_t> key_deltas;
  // From the end of the cell to the start of the previous one.
  std::vector<int64_t> offset_gaps;
  std::vector<std::string> payloads;
  // The image XOR the cells and their pointers, so any page is reproduced exactly.
  std::string residual;

  WAKEDB_FIELDS(child_deltas, key_deltas, offset_gaps, payloads, residual)
};

// Adds `sign` times `previous` to `payload` as big-endian numbers. Short payloads are mostly
// integers.
void AddPreviousPayload(std::string& payload, std::string_view previous, int sign) {
  if (payload.size() != previous.size() || payload.size() > kMaxNumericPayloadBytes) return;
  int carry = 0;
  for (size_t i = payload.size(); i-- > 0; carry >>= 8) {
    carry += static_cast<uint8_t>(payload[i]) + sign * static_cast<uint8_t>(previous[i]);
    payload[i] = static_cast<char>(carry);
  }
}

// Converts `columns.residual` from the image to the residual, or back.
bool XorCells(PageColumns& columns) {
  const size_t cell_count = columns.child_deltas.size();
  if (columns.key_deltas.size() != cell_count || columns.offset_gaps.size() != cell_count ||
      columns.payloads.size() != cell_count) {
    return false;
  }
  const auto xor_bytes = [&page = columns.residual](size_t offset, std::string_view bytes) {
    for (size_t i = 0; i < bytes.size() && offset + i < page.size(); ++i) {
      page[offset + i] = static_cast<char>(page[offset + i] ^ bytes[i]);
    }
  };
  InteriorCell cell;
  std::string payload;
  std::string bytes;
  for (size_t i = 0; i < cell_count; ++i) {
    cell.child += static_cast<uint64_t>(columns.child_deltas[i]);
    cell.key += static_cast<uint64_t>(columns.key_deltas[i]);
    const std::string previous_payload = std::exchange(payload, columns.payloads[i]);
    AddPreviousPayload(payload, previous_payload, 1);
    cell.payload = payload;
    EncodeInteriorCell(cell, bytes);
    cell.offset -= bytes.size() + columns.offset_gaps[i];
    xor_bytes(cell.offset, bytes);
    const char pointer[] = {static_cast<char>(cell.offset >> 8), static_cast<char>(cell.offset)};
    xor_bytes(kInteriorHeaderBytes + i * sizeof(pointer), {pointer, sizeof(pointer)});
  }
  return true;
}

}  // namespace

std::string EncodePackedPage(std::string_view image) {
  PageColumns columns{.residual = std::string(image)};
  InteriorCell previous;
  std::string bytes;
  for (const InteriorCell& cell : ParseInteriorCells(image)) {
    EncodeInteriorCell(cell, bytes);
    columns.child_deltas.push_back(int64_t{cell.child} - previous.child);
    columns.key_deltas.push_back(static_cast<int64_t>(cell.key - previous.key));
    columns.offset_gaps.push_back(previous.offset - cell.offset - std::ssize(bytes));
    AddPreviousPayload(columns.payloads.emplace_back(cell.payload), previous.payload, -1);
    previous = cell;
  }
  XorCells(columns);
  return CompressBytes(SerializeValue(columns));
}

PageRef DecodePackedPage(std::string_view bytes, uint32_t page_size) {
  const Result<std::string> fields = DecompressBytes(bytes, kMaxExpansion * page_size);
  if (!fields) return nullptr;
  Result<PageColumns> columns = DeserializeValue<PageColumns>(*fields, "packed page");
  if (!columns || columns->residual.size() != page_size || !XorCells(*columns)) return nullptr;
  return CopyPage(columns->residual);
}

}  // namespace wakedb
