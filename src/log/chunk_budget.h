#pragma once

#include <algorithm>
#include <atomic>
#include <memory>

#include "base/bytes.h"
#include "runtime/memory_pool.h"

namespace wakedb {

// Limits the bytes of log chunks that readers hold or are downloading. Thread-safe.
class ChunkBudget : public std::enable_shared_from_this<ChunkBudget> {
 public:
  // Releases its bytes on destruction.
  using Reservation = std::shared_ptr<void>;

  // With `uses_memory_budget`, the bytes must also fit in that of the process.
  explicit ChunkBudget(size_t capacity_bytes = 32 * kMiB, bool uses_memory_budget = false)
      : free_bytes_(capacity_bytes), uses_memory_budget_(uses_memory_budget) {}

  // Returns null if fewer than `size_bytes` are free.
  Reservation TryReserveBytes(size_t size_bytes) {
    PoolReservation memory;
    if (uses_memory_budget_ && !pool_.TryGrowTo(memory, size_bytes)) return nullptr;
    size_t free_bytes = free_bytes_;
    do {
      if (free_bytes < size_bytes) return nullptr;
    } while (!free_bytes_.compare_exchange_weak(free_bytes, free_bytes - size_bytes));
    return {this,
            [self = shared_from_this(), size_bytes, memory = std::move(memory)](void*) mutable {
              memory = {};
              self->free_bytes_ += size_bytes;
            }};
  }

 private:
  std::atomic<size_t> free_bytes_;
  const bool uses_memory_budget_;
  // A chunk that does not fit only costs a GET.
  MemoryPool pool_{
      {.kind = MemoryPoolPolicy::Kind::kRecords, .share_divisor = 128, .displaces_cache = false}};
};

// A `memory_limit_bytes` of 0 is unlimited.
inline std::shared_ptr<ChunkBudget> CreateChunkBudget(size_t memory_limit_bytes) {
  constexpr size_t kMaxCapacityBytes = 256 * kMiB;
  return std::make_shared<ChunkBudget>(memory_limit_bytes == 0
                                           ? kMaxCapacityBytes
                                           : std::min(kMaxCapacityBytes, memory_limit_bytes / 16),
                                       /*uses_memory_budget=*/true);
}

}  // namespace wakedb
