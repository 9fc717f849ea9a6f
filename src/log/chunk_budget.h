#pragma once

#include <algorithm>
#include <atomic>
#include <memory>

#include "base/bytes.h"

namespace wakedb {

// Limits the bytes of log chunks that readers hold or are downloading. Thread-safe.
class ChunkBudget : public std::enable_shared_from_this<ChunkBudget> {
 public:
  // Releases its bytes on destruction.
  using Reservation = std::shared_ptr<void>;

  explicit ChunkBudget(size_t capacity_bytes = 32 * kMiB) : free_bytes_(capacity_bytes) {}

  // Returns null if fewer than `size_bytes` are free.
  Reservation TryReserveBytes(size_t size_bytes) {
    size_t free_bytes = free_bytes_;
    do {
      if (free_bytes < size_bytes) return nullptr;
    } while (!free_bytes_.compare_exchange_weak(free_bytes, free_bytes - size_bytes));
    return {this,
            [self = shared_from_this(), size_bytes](void*) { self->free_bytes_ += size_bytes; }};
  }

 private:
  std::atomic<size_t> free_bytes_;
};

// A `memory_limit_bytes` of 0 is unlimited.
inline std::shared_ptr<ChunkBudget> CreateChunkBudget(size_t memory_limit_bytes) {
  constexpr size_t kMaxCapacityBytes = 256 * kMiB;
  return std::make_shared<ChunkBudget>(memory_limit_bytes == 0
                                           ? kMaxCapacityBytes
                                           : std::min(kMaxCapacityBytes, memory_limit_bytes / 16));
}

}  // namespace wakedb
