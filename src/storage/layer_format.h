#pragma once

// A layer object is its blocks followed by its index. See docs/formats/storage.md.

#include <string>
#include <vector>

#include "storage/page_runs.h"
#include "storage/stored_snapshot.h"

namespace wakedb {

inline constexpr size_t kMaxBlockBytes = 512 * kKiB;
// Bound on the inline indexes of one snapshot together.
inline constexpr size_t kMaxTotalInlineIndexBytes = 32 * kKiB;

struct LayerIndex {
  uint32_t page_size = 0;
  uint32_t pages_per_block = 0;
  PageRuns pages;
  // The offset of each block, then the end of the last one.
  std::vector<uint64_t> block_offsets = {0};

  // The uncompressed size of a full block.
  size_t GetBlockBytes() const { return size_t{pages_per_block} * page_size; }
  size_t GetMemoryBytes() const;
};

// A hash of the id. It binds blocks and indexes to their layer.
uint64_t ComputeLayerFingerprint(const LayerId& id);

// Returns kCorrupt with the layer's key, and counts it in the metrics.
std::unexpected<Error> MakeLayerError(const LayerId& id, std::string_view cause);

// `images` are the block's pages, concatenated.
std::string EncodeBlock(const LayerId& id, uint32_t block_number, std::string_view images);
Result<std::string> DecodeBlock(const LayerId& id, const LayerIndex& index, uint32_t block_number,
                                std::string_view bytes);

std::string EncodeLayerIndex(const LayerId& id, const LayerIndex& index);
// Also verifies that the index agrees with `layer` and `page_size`.
Result<LayerIndex> DecodeLayerIndex(const LayerInfo& layer, uint32_t page_size,
                                    std::string_view bytes);

// Clears the largest inline indexes until the rest fit in kMaxTotalInlineIndexBytes.
void LimitInlineIndexes(std::vector<LayerInfo>& layers);

}  // namespace wakedb
