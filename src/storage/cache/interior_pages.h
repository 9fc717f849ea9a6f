#pragma once

#include <optional>
#include <vector>

#include "storage/layer/block_format.h"

namespace wakedb {

// Copies of the interior B-tree pages of one layer, as one object of the disk cache. They are
// scattered over the layer, so a busy database would otherwise take one read for each
// (journal/region-capacity.md). The object has the format of a block. Immutable.
class InteriorPages {
 public:
  // Bounds the frames of one object.
  static constexpr size_t kMaxFrameBytes = 2 * kMiB;
  // Bounds the object, with the page numbers, sizes and padding.
  static constexpr size_t kMaxObjectBytes = 2 * kMaxFrameBytes;

  // A smaller layer has too few interior pages to save a read.
  static bool IsWorthExtracting(const LayerInfo& layer) { return layer.page_count >= 2048; }
  // Names the object in the disk cache, and seeds its checksum.
  static uint64_t ComputeFingerprint(uint64_t layer_fingerprint);

  // `frames` ascend by page number.
  static std::string EncodeObject(uint64_t layer_fingerprint, std::span<const PageFrame> frames);
  // Returns nothing if `bytes` are damaged or belong to another layer.
  static std::optional<InteriorPages> DecodeObject(uint64_t layer_fingerprint, std::string bytes);

  // Returns the layer's image of the page, or null if this object lacks it.
  PageRef DecodePage(PageNumber page_number, uint32_t page_size) const;
  size_t GetMemoryBytes() const { return bytes_.capacity() + entries_.capacity() * sizeof(Entry); }

 private:
  struct Entry {
    PageNumber page_number = 0;
    uint32_t offset = 0;
    uint32_t size_bytes = 0;
  };

  std::string bytes_;
  // By ascending page number.
  std::vector<Entry> entries_;
};

}  // namespace wakedb
