#include "storage/layer_format.h"

#include <algorithm>

#include "base/compression.h"
#include "base/envelope.h"
#include "base/metrics.h"
#include "storage/layer_key.h"

namespace wakedb {
namespace {

constexpr ObjectFormat kIndexFormat = {"WKLY", 1};
// Padding blocks removes 8 incompressible bits per block from the index.
constexpr size_t kBlockAlignment = 256;
constexpr size_t kChecksumBytes = sizeof(uint64_t);

Result<std::string> DecompressIndex(const LayerInfo& layer, std::string_view bytes) {
  ASSIGN_OR_RETURN(const std::string_view payload, DecodeEnvelope(kIndexFormat, bytes, "index"));
  ByteReader reader(payload);
  if (reader.ReadFixed<uint64_t>() != ComputeLayerFingerprint(layer.id)) {
    return MakeError(ErrorCode::kCorrupt, "index belongs to another layer");
  }
  const size_t max_size = 64 + size_t{16} * layer.page_count;
  return DecompressBytes(reader.GetRemaining(), max_size);
}

}  // namespace

size_t LayerIndex::GetMemoryBytes() const {
  return sizeof(*this) + pages.GetMemoryBytes() + block_offsets.capacity() * sizeof(uint64_t);
}

uint64_t ComputeLayerFingerprint(const LayerId& id) {
  if (id.original_fingerprint != 0) return id.original_fingerprint;
  const uint64_t words[] = {id.database_id.high, id.database_id.low, id.epoch, id.nonce};
  return ComputeChecksum({reinterpret_cast<const char*>(words), sizeof(words)});
}

std::unexpected<Error> MakeLayerError(const LayerId& id, std::string_view cause) {
  static auto& error_count =
      RegisterCounter("wakedb_layer_errors_total", "Reads that found a layer damaged or missing.");
  error_count.Increment();
  return MakeError(ErrorCode::kCorrupt, "layer {}: {}", MakeLayerKey(id), cause);
}

std::string EncodeBlock(const LayerId& id, uint32_t block_number, std::string_view images) {
  const std::string frame = CompressBytes(images);
  std::string block(kChecksumBytes, '\0');
  block.reserve(frame.size() + 2 * kBlockAlignment);
  AppendLengthPrefixed(block, frame);
  block.resize((block.size() + kBlockAlignment - 1) / kBlockAlignment * kBlockAlignment);
  const uint64_t checksum = ComputeChecksum(std::string_view(block).substr(kChecksumBytes),
                                            ComputeLayerFingerprint(id) + block_number);
  std::memcpy(block.data(), &checksum, kChecksumBytes);
  return block;
}

Result<std::string> DecodeBlock(const LayerId& id, const LayerIndex& index, uint32_t block_number,
                                std::string_view bytes) {
  ByteReader reader(bytes);
  const auto checksum = reader.ReadFixed<uint64_t>();
  if (checksum !=
      ComputeChecksum(reader.GetRemaining(), ComputeLayerFingerprint(id) + block_number)) {
    return MakeLayerError(id, fmt::format("checksum mismatch in block {}", block_number));
  }
  const uint64_t page_count =
      std::min<uint64_t>(index.pages_per_block, index.pages.GetPageCount() -
                                                    uint64_t{block_number} * index.pages_per_block);
  Result<std::string> images = DecompressBytes(reader.ReadLengthPrefixed(), kMaxBlockBytes);
  if (!images || images->size() != page_count * index.page_size) {
    return MakeLayerError(id,
                          fmt::format("block {} does not hold {} pages", block_number, page_count));
  }
  return images;
}

std::string EncodeLayerIndex(const LayerId& id, const LayerIndex& index) {
  std::string fields;
  WriteFields(fields, index.page_size, index.pages_per_block);
  index.pages.AppendLists(fields);
  AppendVarint(fields, index.block_offsets.size() - 1);
  for (size_t i = 1; i < index.block_offsets.size(); ++i) {
    AppendVarint(fields, (index.block_offsets[i] - index.block_offsets[i - 1]) / kBlockAlignment);
  }
  std::string payload;
  AppendFixed(payload, ComputeLayerFingerprint(id));
  payload += CompressBytes(fields);
  return EncodeEnvelope(kIndexFormat, payload);
}

Result<LayerIndex> DecodeLayerIndex(const LayerInfo& layer, uint32_t page_size,
                                    std::string_view bytes) {
  const Result<std::string> fields = DecompressIndex(layer, bytes);
  if (!fields) return MakeLayerError(layer.id, fields.error().message);
  ByteReader reader(*fields);
  LayerIndex index;
  ReadFields(reader, index.page_size, index.pages_per_block);
  index.pages = PageRuns(reader);
  const size_t block_count = ReadBoundedVarint(reader, reader.GetRemaining().size());
  index.block_offsets.reserve(block_count + 1);
  for (size_t i = 0; i < block_count; ++i) {
    index.block_offsets.push_back(index.block_offsets.back() +
                                  ReadBoundedVarint(reader, UINT16_MAX) * kBlockAlignment);
  }
  if (reader.HasFailed() || !reader.IsAtEnd())
    return MakeLayerError(layer.id, "index is malformed");
  if (index.page_size != page_size || index.pages_per_block == 0 ||
      index.pages.FindOrdinal(layer.first_page) != 0 ||
      index.pages.GetLastPage() != layer.last_page ||
      index.pages.GetPageCount() != layer.page_count ||
      block_count != (layer.page_count - 1) / index.pages_per_block + 1 ||
      index.block_offsets.back() + bytes.size() != layer.size_bytes) {
    return MakeLayerError(layer.id, "index contradicts the manifest");
  }
  return index;
}

void LimitInlineIndexes(std::vector<LayerInfo>& layers) {
  std::vector<std::string*> indexes;
  indexes.reserve(layers.size());
  for (LayerInfo& layer : layers) indexes.push_back(&layer.inline_index);
  std::ranges::stable_sort(indexes, {}, [](const std::string* index) { return index->size(); });
  size_t total_bytes = 0;
  for (std::string* index : indexes) {
    total_bytes += index->size();
    if (total_bytes > kMaxTotalInlineIndexBytes) std::string().swap(*index);
  }
}

}  // namespace wakedb
