#include "runtime/openssl_allocator.h"

#include <openssl/crypto.h>

#include <algorithm>
#include <cstring>

#include "base/allocation_cache.h"

namespace wakedb {
namespace {

// Precedes each block, because OpenSSL frees without a size.
struct alignas(std::max_align_t) BlockHeader {
  size_t size_bytes;
};

BlockHeader* GetHeader(void* block) { return static_cast<BlockHeader*>(block) - 1; }

void* AllocateBlock(size_t size_bytes, const char* /*file*/, int /*line*/) {
  if (size_bytes == 0 || size_bytes > PTRDIFF_MAX) return nullptr;
  void* const memory = AllocationCache::AllocateBlock(sizeof(BlockHeader) + size_bytes);
  return memory != nullptr ? new (memory) BlockHeader{size_bytes} + 1 : nullptr;
}

void FreeBlock(void* block, const char* /*file*/, int /*line*/) {
  if (block == nullptr) return;
  BlockHeader* const header = GetHeader(block);
  AllocationCache::ReleaseBlock(header, sizeof(BlockHeader) + header->size_bytes);
}

void* ReallocateBlock(void* block, size_t size_bytes, const char* file, int line) {
  void* const new_block = AllocateBlock(size_bytes, file, line);
  if (new_block == nullptr && size_bytes > 0) return nullptr;
  if (new_block != nullptr && block != nullptr)
    std::memcpy(new_block, block, std::min(size_bytes, GetHeader(block)->size_bytes));
  FreeBlock(block, file, line);
  return new_block;
}

}  // namespace

void InstallOpenSslAllocator() {
  CRYPTO_set_mem_functions(AllocateBlock, ReallocateBlock, FreeBlock);
}

}  // namespace wakedb
