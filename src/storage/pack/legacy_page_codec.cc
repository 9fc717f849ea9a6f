#include "storage/pack/legacy_page_codec.h"

#include "base/compression.h"
#include "base/encoding.h"
#include "storage/btree_page.h"

namespace wakedb {
namespace {

// Bounds the serialized columns as a multiple of the page size.
constexpr size_t kMaxExpansion = 8;
constexpr size_t kMaxNumericPayloadBytes = 16;

// Adds `previous` to `payload` as big-endian numbers. Short payloads are mostly
// integers.
void AddPreviousPayload(std::string& payload, std::string_view previous) {
  if (payload.size() != previous.size() || payload.size() > kMaxNumericPayloadBytes) return;
  int carry = 0;
  for (size_t i = payload.size(); i-- > 0; carry >>= 8) {
    carry += static_cast<uint8_t>(payload[i]) + static_cast<uint8_t>(previous[i]);
    payload[i] = static_cast<char>(carry);
  }
}

// Converts `page` from the residual to the image for one cell.
void XorCell(std::span<char> page, size_t cell_index, uint16_t cell_offset, std::string_view cell) {
  const auto xor_bytes = [page](size_t offset, std::string_view bytes) {
    for (size_t i = 0; i < bytes.size() && offset + i < page.size(); ++i) {
      page[offset + i] = static_cast<char>(page[offset + i] ^ bytes[i]);
    }
  };
  xor_bytes(cell_offset, cell);
  const char pointer[] = {static_cast<char>(cell_offset >> 8), static_cast<char>(cell_offset)};
  xor_bytes(kInteriorHeaderBytes + cell_index * sizeof(pointer), {pointer, sizeof(pointer)});
}

// Returns a reader of the elements of the next list, and advances `reader` past it.
ByteReader ConsumeList(ByteReader& reader, size_t expected_count, bool holds_bytes) {
  if (reader.ReadVarint() != expected_count) reader.MarkFailed();
  const ByteReader elements = reader;
  for (size_t i = 0; i < expected_count && !reader.HasFailed(); ++i) {
    const uint64_t value = reader.ReadVarint();
    if (holds_bytes) reader.ReadBytes(value);
  }
  return elements;
}

}  // namespace

PageRef DecodeLegacyPackedPage(std::string_view bytes, uint32_t page_size) {
  const Result<std::string> fields = DecompressBytes(bytes, kMaxExpansion * page_size);
  if (!fields) return nullptr;
  ByteReader reader(*fields);
  const size_t cell_count = ByteReader(reader).ReadVarint();
  ByteReader child_deltas = ConsumeList(reader, cell_count, /*holds_bytes=*/false);
  ByteReader key_deltas = ConsumeList(reader, cell_count, /*holds_bytes=*/false);
  ByteReader offset_gaps = ConsumeList(reader, cell_count, /*holds_bytes=*/false);
  ByteReader payloads = ConsumeList(reader, cell_count, /*holds_bytes=*/true);
  const std::string_view residual = reader.ReadLengthPrefixed();
  if (residual.size() != page_size || !reader.IsAtEnd()) return nullptr;

  const std::shared_ptr<char[]> image = CopyPage(residual);
  PageNumber child = 0;
  uint64_t key = 0;
  uint16_t offset = 0;
  std::string payload;
  std::string previous_payload;
  std::string cell;
  for (size_t i = 0; i < cell_count; ++i) {
    child += static_cast<PageNumber>(child_deltas.ReadSignedVarint());
    key += key_deltas.ReadSignedVarint();
    payload.swap(previous_payload);
    AddPreviousPayload(payload.assign(payloads.ReadLengthPrefixed()), previous_payload);
    cell.resize(sizeof(child));
    StorePageNumber(cell.data(), child);
    AppendSqliteVarint(cell, key);
    cell += payload;
    offset -= cell.size() + offset_gaps.ReadSignedVarint();
    XorCell({image.get(), page_size}, i, offset, cell);
  }
  return image;
}

}  // namespace wakedb
