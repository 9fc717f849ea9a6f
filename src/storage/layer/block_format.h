#pragma once

// A block is the unit that is checksummed, fetched and cached. Each of its pages is a frame that
// is decoded by itself. See docs/formats/storage.md.

#include <span>
#include <string>

#include "storage/layer/layer_index.h"

namespace wakedb {

// Uncompressed.
inline constexpr size_t kMaxBlockBytes = 512 * kKiB;
// The checksum precedes the frames.
inline constexpr size_t kBlockChecksumBytes = sizeof(uint64_t);

// Returns the image compressed, or unchanged if that is not shorter.
std::string EncodePageFrame(std::string_view image);
// Returns null unless `frame` is a result of that function for an image of `page_size` bytes.
PageRef DecodePageFrame(std::string_view frame, uint32_t page_size);

struct PageFrame {
  PageNumber page_number = 0;
  std::string_view bytes;
};

// Appends a block to `layer_bytes`, which has all earlier ones.
void AppendBlock(std::string& layer_bytes, uint64_t fingerprint, uint32_t block_number,
                 std::span<const PageFrame> frames);

bool HasValidChecksum(uint64_t fingerprint, uint32_t block_number, std::string_view block);

// Decodes pages of a block whose checksum is valid. Its arguments outlive it.
class BlockReader {
 public:
  BlockReader(const LayerId& id, const LayerIndex& index, std::string_view block)
      : id_(id), index_(index), block_(block) {}

  // The index must assign the page to this block.
  Result<PageRef> DecodePage(PageNumber page_number);
  // Returns a result of EncodePageFrame(), or no bytes if the block has none for the page.
  std::string_view FindFrame(PageNumber page_number) const;

 private:
  PageRef DecodeVersion1Page(PageNumber page_number);

  const LayerId& id_;
  const LayerIndex& index_;
  const std::string_view block_;
  // All pages of a block of version 1, after the first use.
  std::string images_;
};

}  // namespace wakedb
