#include "storage/layer/block_format.h"

#include "base/compression.h"
#include "storage/layer_key.h"

namespace wakedb {
namespace {

// Pads the block that starts at `offset`, and fills in its checksum.
void FinishBlock(std::string& bytes, size_t offset, uint64_t seed) {
  bytes.resize((bytes.size() + kBlockAlignment - 1) / kBlockAlignment * kBlockAlignment);
  const uint64_t checksum =
      ComputeChecksum(std::string_view(bytes).substr(offset + kBlockChecksumBytes), seed);
  std::memcpy(&bytes[offset], &checksum, kBlockChecksumBytes);
}

}  // namespace

PageRef DecodePageFrame(std::string_view frame, uint32_t page_size) {
  if (frame.size() == page_size) return CopyPage(frame);
  auto image = AllocatePage(page_size);
  return DecompressExactly(frame, {image.get(), page_size}) ? std::move(image) : nullptr;
}

std::string EncodePageFrame(std::string_view image) {
  const std::string frame = CompressBytes(image);
  // A copy has no spare capacity.
  return std::string(frame.size() < image.size() ? frame : image);
}

void AppendBlock(std::string& layer_bytes, uint64_t fingerprint, uint32_t block_number,
                 std::span<const PageFrame> frames) {
  const size_t offset = layer_bytes.size();
  layer_bytes.append(kBlockChecksumBytes, '\0');
  for (const PageFrame& frame : frames) {
    AppendVarint(layer_bytes, frame.page_number);
    AppendLengthPrefixed(layer_bytes, frame.bytes);
  }
  FinishBlock(layer_bytes, offset, fingerprint + block_number);
}

bool HasValidChecksum(uint64_t fingerprint, uint32_t block_number, std::string_view block) {
  ByteReader reader(block);
  const auto checksum = reader.ReadFixed<uint64_t>();
  return !reader.HasFailed() &&
         checksum == ComputeChecksum(reader.GetRemaining(), fingerprint + block_number);
}

std::string_view BlockReader::FindFrame(PageNumber page_number) const {
  if (index_.HasBlockFrames()) return {};
  ByteReader reader(block_.substr(kBlockChecksumBytes));
  while (const uint64_t stored_number = reader.ReadVarint()) {
    const std::string_view frame = reader.ReadLengthPrefixed();
    if (stored_number == page_number) return frame;
  }
  return {};
}

Result<PageRef> BlockReader::DecodePage(PageNumber page_number) {
  PageRef image = index_.HasBlockFrames()
                      ? DecodeVersion1Page(page_number)
                      : DecodePageFrame(FindFrame(page_number), index_.GetPageSize());
  if (image) return image;
  return MakeLayerError(id_, fmt::format("the block of page {} does not hold it", page_number));
}

PageRef BlockReader::DecodeVersion1Page(PageNumber page_number) {
  if (images_.empty()) {
    ByteReader reader(block_.substr(kBlockChecksumBytes));
    images_ = DecompressBytes(reader.ReadLengthPrefixed(), kMaxBlockBytes).value_or("");
  }
  const uint64_t page_size = index_.GetPageSize();
  const uint32_t ordinal = index_.GetPages().FindOrdinal(page_number).value_or(0);
  const std::string_view image =
      SliceBytes(images_, {ordinal % index_.GetGroups()[0].pages_per_block * page_size, page_size});
  return image.size() == page_size ? CopyPage(image) : nullptr;
}

}  // namespace wakedb
