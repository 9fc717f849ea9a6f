#pragma once

#include <algorithm>
#include <array>
#include <atomic>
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

// Ranges to prefetch at once, instead of following the pointers between them. They may have been
// freed. One thread changes the list at a time, and any can use it meanwhile.
class PrefetchList {
 public:
  void ClearRanges() { count_.store(0, std::memory_order_relaxed); }

  // Ignores what exceeds the limits.
  void AddRange(const void* address, size_t size_bytes) {
    const size_t count = count_.load(std::memory_order_relaxed);
    if (count == ranges_.size()) return;
    ranges_[count].store(
        reinterpret_cast<uintptr_t>(address) * kSizeLimit + std::min(size_bytes, kSizeLimit - 1),
        std::memory_order_relaxed);
    count_.store(count + 1, std::memory_order_relaxed);
  }

  void PrefetchRanges() const {
    const size_t count = count_.load(std::memory_order_relaxed);
    for (size_t index = 0; index < count; ++index) {
      const uintptr_t range = ranges_[index].load(std::memory_order_relaxed);
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      PrefetchMemory(reinterpret_cast<const void*>(range / kSizeLimit), range % kSizeLimit);
    }
  }

 private:
  static constexpr size_t kSizeLimit = 8192;

  std::atomic<size_t> count_ = 0;
  std::array<std::atomic<uintptr_t>, 47> ranges_{};
};

}  // namespace wakedb
