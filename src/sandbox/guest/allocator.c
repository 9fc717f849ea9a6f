// SQLite's heap. The host limits it by refusing to grow the linear memory.

#include <malloc.h>

#include "guest.h"

static size_t allocated_bytes;

static void* AllocateBlock(int size_bytes) {
  void* const block = malloc(size_bytes);
  allocated_bytes += malloc_usable_size(block);
  return block;
}

static void FreeBlock(void* block) {
  allocated_bytes -= malloc_usable_size(block);
  free(block);
}

static void* ResizeBlock(void* block, int size_bytes) {
  const size_t previous_bytes = malloc_usable_size(block);
  void* const resized_block = realloc(block, size_bytes);
  if (resized_block != NULL) allocated_bytes += malloc_usable_size(resized_block) - previous_bytes;
  return resized_block;
}

static int GetBlockSize(void* block) { return (int)malloc_usable_size(block); }
static int RoundBlockSize(int size_bytes) { return ROUND8(size_bytes); }
static int InitializeAllocator(void*) { return SQLITE_OK; }

void ConfigureAllocator(void) {
  static const sqlite3_mem_methods kMethods = {AllocateBlock, FreeBlock,      ResizeBlock,
                                               GetBlockSize,  RoundBlockSize, InitializeAllocator};
  sqlite3_config(SQLITE_CONFIG_MALLOC, &kMethods);
}

size_t GetUsedBytes(void) {
  extern char __global_base, __heap_base;  // NOLINT(bugprone-reserved-identifier)
  return &__heap_base - &__global_base + allocated_bytes;
}
