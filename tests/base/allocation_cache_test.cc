#include "base/allocation_cache.h"

#include <gtest/gtest.h>
#include <malloc.h>

namespace wakedb {
namespace {

// Ascending sizes reuse the block of the smallest size in their class.
TEST(AllocationCache, ReusedBlocksHoldTheRequestedSize) {
  for (size_t size_bytes = 1; size_bytes <= AllocationCache::kMaxBlockBytes + 1; ++size_bytes) {
    void* const block = AllocationCache::AllocateBlock(size_bytes);
    const size_t usable_bytes = malloc_usable_size(block);
    AllocationCache::ReleaseBlock(block, size_bytes);
    ASSERT_GE(usable_bytes, size_bytes);
    ASSERT_LE(usable_bytes, size_bytes + size_bytes / 4 + 64);
  }
}

}  // namespace
}  // namespace wakedb
