#include "storage/cache/interior_pages.h"

#include <algorithm>

namespace wakedb {

uint64_t InteriorPages::ComputeFingerprint(uint64_t layer_fingerprint) {
  return ComputeChecksum("interior pages", layer_fingerprint);
}

std::string InteriorPages::EncodeObject(uint64_t layer_fingerprint,
                                        std::span<const PageFrame> frames) {
  std::string bytes;
  AppendBlock(bytes, ComputeFingerprint(layer_fingerprint), /*block_number=*/0, frames);
  return bytes;
}

std::optional<InteriorPages> InteriorPages::DecodeObject(uint64_t layer_fingerprint,
                                                         std::string bytes) {
  if (bytes.size() > kMaxObjectBytes ||
      !HasValidChecksum(ComputeFingerprint(layer_fingerprint), /*block_number=*/0, bytes)) {
    return std::nullopt;
  }
  InteriorPages pages;
  ByteReader reader(std::string_view(bytes).substr(kBlockChecksumBytes));
  for (uint64_t previous_number = 0; !reader.IsAtEnd();) {
    const uint64_t page_number = reader.ReadVarint();
    if (page_number == 0) break;
    const std::string_view frame = reader.ReadLengthPrefixed();
    if (reader.HasFailed() || page_number > UINT32_MAX ||
        page_number <= std::exchange(previous_number, page_number)) {
      return std::nullopt;
    }
    pages.entries_.emplace_back(page_number, frame.data() - bytes.data(), frame.size());
  }
  pages.bytes_ = std::move(bytes);
  return pages;
}

PageRef InteriorPages::DecodePage(PageNumber page_number, uint32_t page_size) const {
  const auto entry = std::ranges::lower_bound(entries_, page_number, {}, &Entry::page_number);
  if (entry == entries_.end() || entry->page_number != page_number) return nullptr;
  return DecodePageFrame(std::string_view(bytes_).substr(entry->offset, entry->size_bytes),
                         page_size);
}

}  // namespace wakedb
