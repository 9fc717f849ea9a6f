#pragma once

#include <span>
#include <string_view>

#include "sandbox/guest/abi.h"
#include "sandbox/linear_memory.h"

namespace wakedb {

// Unique within the process.
enum class InstanceId : uint64_t {};

// A temporary copy of an instance's memory, without the pages that SQLite has cached
// (journal/speculation-clone.md). Each thread reuses the memory of its clones, which therefore
// stays in the CPU's caches.
class MemoryClone {
 public:
  struct Original {
    // From address 0. It must not change while the clone exists.
    std::string_view memory;
    // The same bytes as follow the stack in `memory`, but shared by all instances.
    std::string_view constants;
    // In `memory`, and at least kNullGuardBytes.
    uint32_t stack_pointer;
    // What is not copied. The values are arbitrary.
    std::span<const GuestRange, kMaxPageSlabCount> omitted_ranges;
  };

  // The memory holds zeros, or what an earlier clone of the same instance has left. Fails like
  // LinearMemory::CreateMemory().
  static Result<LinearMemory> AcquireMemory(InstanceId instance_id, size_t size_bytes);
  // Frees the memories that the calling thread keeps for reuse.
  static void FreeRetainedMemories();

  MemoryClone(const Original& original, LinearMemory& memory);

  // Copies a part of an omitted range. Returns false if a correct guest would not ask for it.
  bool LoadRange(GuestRange range);
  // Keeps `memory` for reuse by the calling thread.
  void ReleaseMemory(InstanceId instance_id, LinearMemory memory);

 private:
  void CopyRange(size_t start, size_t end);

  const std::string_view original_;
  char* const data_;
  size_t copied_bytes_ = 0;
  size_t loaded_bytes_ = 0;
};

}  // namespace wakedb
