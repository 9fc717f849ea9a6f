#pragma once

#include <cstddef>
#include <span>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace wakedb {

// The guest's stack occupies this much at the start of its memory.
inline constexpr size_t kGuestStackBytes = 1 * kMiB;
// Unmapped, so that a null pointer or an overflow of that stack traps.
inline constexpr size_t kNullGuardBytes = 64 * kKiB;
inline constexpr size_t kHugePageBytes = 2 * kMiB;

// The address space of one instance: every 32-bit address plus a guard region. Only a prefix is
// accessible, and it starts as zeros. Destroyed ones are cleared and reused, because mapping and
// unmapping block the page faults of every thread.
class LinearMemory {
 public:
  // Fails with kOverloaded if the process has too many.
  static Result<LinearMemory> CreateMemory();
  // Prefers a memory of AddHugePageMemory(), which is faster to access and slower to destroy.
  static Result<LinearMemory> CreateConnectionMemory();

  LinearMemory(LinearMemory&& other) noexcept
      : data_(std::exchange(other.data_, nullptr)),
        used_bytes_(other.used_bytes_),
        initial_resident_bytes_(other.initial_resident_bytes_) {}
  LinearMemory& operator=(LinearMemory&& other) noexcept {
    std::swap(data_, other.data_);
    std::swap(used_bytes_, other.used_bytes_);
    std::swap(initial_resident_bytes_, other.initial_resident_bytes_);
    return *this;
  }
  ~LinearMemory();

  char* GetData() const { return data_; }
  size_t GetUsedBytes() const { return used_bytes_; }
  // Ignores a smaller size.
  void GrowTo(size_t size_bytes);
  // For pages that will all be used: one call costs less than a fault for each.
  void GrowAndPopulate(size_t size_bytes);
  // Frees the pages above `size_bytes`.
  void ShrinkTo(size_t size_bytes);
  // Zeroes every accessible byte. The used pages stay resident.
  void ClearMemory() { ClearMemory(used_bytes_); }

 private:
  LinearMemory(char* data, size_t resident_bytes)
      : data_(data), initial_resident_bytes_(resident_bytes) {}
  void ClearMemory(size_t resident_end);

  char* data_;
  size_t used_bytes_ = kGuestStackBytes;
  // Growing to this size needs no new page.
  size_t initial_resident_bytes_;
};

// The number of memories that leaves enough of `max_map_count` mappings for fiber stacks.
size_t ComputeMaxLinearMemoryCount(size_t max_map_count, bool do_stack_guards_split_mappings);
// The limit for this machine. It includes the memories that wait for reuse.
size_t GetMaxLinearMemoryCount();

// Unmaps up to `count` of the memories that have waited for reuse during at least `min_age` earlier
// calls. Returns how many memories remain.
size_t TrimLinearMemoryPool(size_t count, uint64_t min_age);

// Maps up to `count` memories whose heap starts in a transparent huge page, and returns those
// pages, which are not resident yet. With small pages, each cache miss of a connection also misses
// in the page tables (journal/read-accounting.md).
std::vector<std::span<char>> MapHugePageMemories(size_t count);
// Makes one of those memories available. It is reused until UnmapHugePageMemories() frees it.
void AddHugePageMemory(std::span<char> huge_page);
// Unmaps unused ones until `size_bytes` are free. Returns the freed size.
size_t UnmapHugePageMemories(size_t size_bytes);

}  // namespace wakedb
