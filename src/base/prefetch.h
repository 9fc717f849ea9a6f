#pragma once

#include <boost/container/static_vector.hpp>
#include <cstddef>
#include <cstdint>
#include <span>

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

// The separate heap blocks of one linked structure. A range may have been freed since it was added.
class PrefetchList {
 public:
  bool IsFull() const { return ranges_.size() == kMaxRangeCount; }

  // Does nothing if the list is full or the range is large.
  void AddRange(const void* address, size_t size_bytes) {
    if (IsFull() || size_bytes > kMaxRangeBytes) return;
    ranges_.emplace_back(static_cast<const char*>(address), size_bytes);
  }

  void PrefetchRanges() const {
    for (const std::span<const char> range : ranges_) PrefetchMemory(range.data(), range.size());
  }

 private:
  static constexpr size_t kMaxRangeCount = 12;
  static constexpr size_t kMaxRangeBytes = 2560;

  boost::container::static_vector<std::span<const char>, kMaxRangeCount> ranges_;
};

}  // namespace wakedb
