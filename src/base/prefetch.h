#pragma once

#include <cstddef>
#include <cstdint>

namespace wakedb {

inline constexpr size_t kCacheLineBytes = 64;

// Starts loading a range into the CPU's caches, so that the misses of dependent reads overlap.
inline void PrefetchMemory(const void* address, size_t size_bytes) {
  size_bytes += reinterpret_cast<uintptr_t>(address) % kCacheLineBytes;
  for (size_t offset = 0; offset < size_bytes; offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
    // g++ 12 considers a function that only prefetches free of side effects, and removes its calls.
    asm volatile("");
  }
}

}  // namespace wakedb
