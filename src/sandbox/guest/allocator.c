// SQLite's heap. The host limits it by refusing to grow the linear memory.
//
// Freed small blocks wait in a list for their size. A repeated statement therefore uses the same
// few blocks, and reads none of the scattered state of malloc() (journal/warm-connection.md).

#include <malloc.h>

#include "guest.h"

enum {
  // A block of malloc() has this overhead, and its size with it is a multiple of the step.
  kBlockOverheadBytes = 4,
  kClassStepBytes = 16,
  kClassCount = 64,
  kMaxListedBytes = 32 << 10,
  kMaxPrefetchedClassCount = 8,
};

typedef struct FreeBlock {
  struct FreeBlock* next;
} FreeBlock;

static struct {
  // The classes that were allocated from since PrefetchFreeBlocks(), as a bit set.
  uint64_t used_classes;
  size_t listed_bytes;
  FreeBlock* lists[kClassCount];
} heap;

static size_t GetSizeClass(size_t size_bytes) {
  return (size_bytes + kBlockOverheadBytes + kClassStepBytes - 1) / kClassStepBytes;
}

static void* AllocateBlock(int size_bytes) {
  const size_t size_class = GetSizeClass(size_bytes);
  if (size_class >= kClassCount || heap.lists[size_class] == NULL) return malloc(size_bytes);
  FreeBlock* const block = heap.lists[size_class];
  heap.lists[size_class] = block->next;
  heap.listed_bytes -= size_class * kClassStepBytes;
  heap.used_classes |= UINT64_C(1) << size_class;
  return block;
}

// Sizes that are no longer in use would otherwise fill the lists for ever.
static void ClearLists(void) {
  for (size_t size_class = 0; size_class < kClassCount; ++size_class) {
    for (FreeBlock* block; (block = heap.lists[size_class]) != NULL; free(block))
      heap.lists[size_class] = block->next;
  }
  heap.listed_bytes = 0;
}

static void ReleaseBlock(void* address) {
  const size_t size_class = GetSizeClass(malloc_usable_size(address));
  if (size_class >= kClassCount) return free(address);
  if (heap.listed_bytes >= kMaxListedBytes) ClearLists();
  FreeBlock* const block = address;
  block->next = heap.lists[size_class];
  heap.lists[size_class] = block;
  heap.listed_bytes += size_class * kClassStepBytes;
}

static void* ResizeBlock(void* block, int size_bytes) { return realloc(block, size_bytes); }
static int GetBlockSize(void* block) { return (int)malloc_usable_size(block); }
static int RoundBlockSize(int size_bytes) { return ROUND8(size_bytes); }

// Checks that each block of a class holds the largest request of that class.
static int InitializeAllocator(void*) {
  for (size_t size_bytes = 1; GetSizeClass(size_bytes) < kClassCount; ++size_bytes) {
    void* const block = malloc(size_bytes);
    if ((malloc_usable_size(block) + kBlockOverheadBytes) % kClassStepBytes != 0) __builtin_trap();
    free(block);
  }
  return SQLITE_OK;
}

void ConfigureAllocator(void) {
  static const sqlite3_mem_methods kMethods = {AllocateBlock, ReleaseBlock,   ResizeBlock,
                                               GetBlockSize,  RoundBlockSize, InitializeAllocator};
  sqlite3_config(SQLITE_CONFIG_MALLOC, &kMethods);
}

struct GuestRange GetAllocatorRange(void) {
  return (struct GuestRange){(uintptr_t)&heap, sizeof(heap)};
}

void PrefetchFreeBlocks(void) {
  for (int count = 0; count < kMaxPrefetchedClassCount && heap.used_classes != 0; ++count) {
    const size_t size_class = __builtin_ctzll(heap.used_classes);
    heap.used_classes &= heap.used_classes - 1;
    if (heap.lists[size_class] == NULL) continue;
    PrefetchStatementRange((char*)heap.lists[size_class] - kBlockOverheadBytes,
                           size_class * kClassStepBytes);
  }
  heap.used_classes = 0;
}
