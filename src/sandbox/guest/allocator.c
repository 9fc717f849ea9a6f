// SQLite's heap. The host limits it by refusing to grow the linear memory.

#include <malloc.h>

#include "guest.h"

static void* AllocateBlock(int size_bytes) { return malloc(size_bytes); }
static void* ResizeBlock(void* block, int size_bytes) { return realloc(block, size_bytes); }
static int GetBlockSize(void* block) { return (int)malloc_usable_size(block); }
static int RoundBlockSize(int size_bytes) { return ROUND8(size_bytes); }
static int InitializeAllocator(void*) { return SQLITE_OK; }

void ConfigureAllocator(void) {
  static const sqlite3_mem_methods kMethods = {AllocateBlock, free,           ResizeBlock,
                                               GetBlockSize,  RoundBlockSize, InitializeAllocator};
  sqlite3_config(SQLITE_CONFIG_MALLOC, &kMethods);
}
