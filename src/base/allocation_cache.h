#pragma once

#include <array>
#include <bit>
#include <cstdlib>
#include <new>

#include "base/bytes.h"

namespace wakedb {

// A per-thread LIFO cache of blocks in front of malloc(). mimalloc reuses a freed block only
// after the other free blocks of its page, so in a large, fragmented heap most allocations would
// miss the CPU's caches (journal/warm-path.md). Any thread may free a block, also with free().
class AllocationCache {
 public:
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  // Reuse would hide errors from the sanitizer.
  static constexpr size_t kMaxBlockBytes = 0;
#else
  static constexpr size_t kMaxBlockBytes = 64 * kKiB;
#endif

  // Returns null if the system is out of memory.
  static void* AllocateBlock(size_t size_bytes) {
    if (size_bytes == 0 || size_bytes > kMaxBlockBytes) return std::malloc(size_bytes);
    const SizeClass size_class = GetSizeClass(size_bytes);
    FreeBlock*& head = heads_[size_class.index];
    FreeBlock* const block = head;
    if (block == nullptr) return std::malloc(size_class.size_bytes);
    head = block->next;
    return block;
  }

  // `block` is not null, and came from AllocateBlock(size_bytes).
  static void ReleaseBlock(void* block, size_t size_bytes) {
    if (size_bytes == 0 || size_bytes > kMaxBlockBytes) return std::free(block);
    const SizeClass size_class = GetSizeClass(size_bytes);
    FreeBlock*& head = heads_[size_class.index];
    const size_t list_length = head == nullptr ? 0 : head->list_length;
    if (list_length == kMaxListLength || list_length * size_class.size_bytes >= kMaxListBytes)
      return std::free(block);
    head = new (block) FreeBlock{head, list_length + 1};
  }

 private:
  struct FreeBlock {
    FreeBlock* next;
    size_t list_length;
  };

  struct SizeClass {
    size_t index;
    size_t size_bytes;
  };

  // A thread keeps at most 3 MiB, which it does not free when it exits.
  static constexpr size_t kMaxListLength = 32;
  static constexpr size_t kMaxListBytes = 64 * kKiB;
  // An upper bound.
  static constexpr size_t kClassCount = 4 * std::bit_width(kMaxBlockBytes | 1);

  // Like mimalloc, it has four classes for each power of two, so the rounding wastes no more
  // memory.
  static constexpr SizeClass GetSizeClass(size_t size_bytes) {
    constexpr size_t kMinStepBits = std::countr_zero(sizeof(FreeBlock));
    const size_t step_bits = std::bit_width((size_bytes - 1) | 4 * sizeof(FreeBlock)) - 3;
    const size_t step_index = (size_bytes - 1) >> step_bits;
    return {4 * (step_bits - kMinStepBits) + step_index, (step_index + 1) << step_bits};
  }

  static inline thread_local constinit std::array<FreeBlock*, kClassCount> heads_{};
};

}  // namespace wakedb
