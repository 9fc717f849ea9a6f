#pragma once

// A layer's pages are divided into groups, normally one for each B-tree, and each group into
// blocks. The index maps a page number to its block. See docs/formats/storage.md.

#include <memory>
#include <string>
#include <vector>

#include "storage/layer/page_runs.h"
#include "storage/layer/prefix_sums.h"
#include "storage/layer/wavelet_tree.h"
#include "storage/stored_snapshot.h"

namespace wakedb {

// Padding blocks removes 8 incompressible bits per block from the index.
inline constexpr size_t kBlockAlignment = 256;
// Bound on the inline indexes of one snapshot together.
inline constexpr size_t kMaxTotalInlineIndexBytes = 32 * kKiB;
inline constexpr size_t kMaxReorderedGroupBlocks = 32000;

// What the block that follows a block holds.
enum class BlockLink : uint8_t {
  kNone,
  // Short overflow chains of the preceding leaf.
  kOverflowOfLeaf,
  // The continuation of a long overflow chain.
  kRestOfChain,
};

struct PageGroup {
  TreeId tree_id = TreeId::kUnknown;
  uint32_t page_count = 0;
  // 0 in a *reordered* group, for which the index stores each page's block. Otherwise the pages
  // ascend.
  uint32_t pages_per_block = 0;
  uint32_t block_count = 0;

  bool IsReordered() const { return pages_per_block == 0; }
  WAKEDB_FIELDS(tree_id, page_count, pages_per_block, block_count)
};

// The input of a writer. A page's *ordinal* is the number of lower pages in the layer.
struct LayerLayout {
  struct Block {
    std::vector<uint32_t> ordinals;
    BlockLink link = BlockLink::kNone;
  };
  struct Group {
    TreeId tree_id = TreeId::kUnknown;
    uint32_t pages_per_block = 0;
    // Ascending.
    std::vector<uint32_t> ordinals;
    std::vector<Block> blocks;
  };

  // In stored order.
  std::vector<Group> groups;
};

// The bytes that an index needs to name the group of each page, and the blocks of a reordered
// group.
size_t MeasureGroupMap(std::span<const LayerLayout::Group> groups);
size_t MeasureBlockMap(const LayerLayout::Group& group);

// `block_sizes` are in bytes.
std::string EncodeLayerIndex(const LayerId& id, uint32_t page_size, const PageSet& pages,
                             const LayerLayout& layout, std::span<const uint32_t> block_sizes);

// It is searched in nearly its stored form, because a wake loads up to one index for
// each page that it reads.
class LayerIndex {
 public:
  struct Group : PageGroup {
    uint32_t first_block = 0;
    // In units of kBlockAlignment: the size that stored block sizes are relative to, and the sum of
    // that size over all earlier blocks.
    uint32_t base_size = 0;
    uint64_t base_offset = 0;
    // The pages of earlier reordered groups.
    uint32_t first_block_delta = 0;
  };

  // Also verifies that the index agrees with `layer` and `page_size`.
  static Result<LayerIndex> DecodeIndex(const LayerInfo& layer, uint32_t page_size,
                                        std::string_view bytes);

  // Whether a block is one zstd frame (version 1), instead of one for each page.
  bool HasBlockFrames() const { return has_block_frames_; }
  uint64_t GetFingerprint() const { return fingerprint_; }
  uint32_t GetPageSize() const { return page_size_; }
  const PageRuns& GetPages() const { return pages_; }
  std::span<const Group> GetGroups() const { return groups_; }
  uint32_t GetBlockCount() const { return groups_.back().first_block + groups_.back().block_count; }
  size_t GetMemoryBytes() const;

  // For the next tree pack. They are empty unless they were set, which an index from a pack, the
  // manifest or the disk cache does not need.
  const std::string& GetEncodedBytes() const { return encoded_bytes_; }
  void SetEncodedBytes(std::string bytes) { encoded_bytes_ = std::move(bytes); }

  // Returns nothing if the layer does not hold the page.
  std::optional<uint32_t> FindBlock(PageNumber page_number) const;
  const Group& GetGroupOfBlock(uint32_t block_number) const;
  BlockLink GetLink(uint32_t block_number) const;
  // The range lies within the layer's blocks even if the index is malformed.
  ByteRange GetByteRange(uint32_t first_block, uint32_t end_block) const;

 private:
  void ReadVersion1(ByteReader& reader, uint32_t page_count);
  void ReadVersion2(ByteReader& reader, uint32_t page_count);
  int64_t GetBlockOffset(uint32_t block_number) const;

  bool has_block_frames_ = false;
  uint64_t fingerprint_ = 0;
  uint32_t page_size_ = 0;
  int64_t blocks_size_bytes_ = 0;
  PageRuns pages_;
  std::vector<Group> groups_;
  WaveletTree group_map_;
  PrefixSums block_sizes_;
  PrefixSums block_deltas_;
  // Trailing kNone are omitted.
  std::string links_;
  std::string encoded_bytes_;
};

using LayerIndexRef = std::shared_ptr<const LayerIndex>;

// Clears the largest inline indexes until the rest fit in kMaxTotalInlineIndexBytes.
void LimitInlineIndexes(std::vector<LayerInfo>& layers);

}  // namespace wakedb
