#include "sandbox/memory_clone.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

#include "base/metrics.h"

namespace wakedb {
namespace {

constexpr size_t kMaxRetainedBytes = 8 * kMiB;
// Clearing takes time in proportion to the retained size.
constexpr size_t kMaxSizeDifferenceBytes = 256 * kKiB;
// Shrinking interrupts every other thread, and the next pass of the program grows it again.
constexpr size_t kMaxRetainedGrowthBytes = 1 * kMiB;
// On a saturated thread, the fibers of many clones have yielded at a time.
constexpr size_t kMaxRetainedBytesPerThread = 32 * kMiB;
// SQLite's smallest page.
constexpr size_t kMinLoadBytes = 512;

struct RetainedMemory {
  // Its last clone can have written any accessible byte of `memory`.
  InstanceId instance_id;
  LinearMemory memory;
};

// Most recently used first.
thread_local std::vector<RetainedMemory> retained_memories;

}  // namespace

Result<LinearMemory> MemoryClone::AcquireMemory(InstanceId instance_id, size_t size_bytes) {
  size_bytes = std::min(size_bytes, kMaxRetainedBytes);
  const auto get_size_difference = [&](const RetainedMemory& retained) {
    const size_t used_bytes = retained.memory.GetUsedBytes();
    return std::max(used_bytes, size_bytes) - std::min(used_bytes, size_bytes);
  };
  // A statement's passes follow each other, and clearing would be the largest part of each.
  auto retained = std::ranges::find(retained_memories, instance_id, &RetainedMemory::instance_id);
  if (retained == retained_memories.end()) {
    retained = std::ranges::min_element(retained_memories, {}, get_size_difference);
    if (retained == retained_memories.end() ||
        get_size_difference(*retained) > kMaxSizeDifferenceBytes)
      return LinearMemory::CreateMemory();
    retained->memory.ClearMemory();
  }
  LinearMemory memory = std::move(retained->memory);
  retained_memories.erase(retained);
  return memory;
}

void MemoryClone::FreeRetainedMemories() { retained_memories.clear(); }

MemoryClone::MemoryClone(const Original& original, LinearMemory& memory)
    : original_(original.memory), data_(memory.GetData()) {
  memory.GrowTo(original_.size());
  CopyRange(original.stack_pointer, kGuestStackBytes);
  // The previous guest may have overwritten them.
  original.constants.copy(data_ + kGuestStackBytes, original.constants.size());
  std::array<GuestRange, kMaxPageSlabCount> omitted_ranges;
  std::ranges::copy(original.omitted_ranges, omitted_ranges.begin());
  std::ranges::sort(omitted_ranges, {}, &GuestRange::address);
  size_t start = kGuestStackBytes + original.constants.size();
  for (const auto& [address, size_bytes] : omitted_ranges) {
    CopyRange(start, std::min<size_t>(address, original_.size()));
    start = std::max(start, size_t{address} + size_bytes);
  }
  CopyRange(start, original_.size());
}

void MemoryClone::CopyRange(size_t start, size_t end) {
  if (start >= end) return;
  std::memcpy(data_ + start, original_.data() + start, end - start);
  copied_bytes_ += end - start;
}

bool MemoryClone::LoadRange(GuestRange range) {
  const size_t end = size_t{range.address} + range.size_bytes;
  loaded_bytes_ += std::max<size_t>(range.size_bytes, kMinLoadBytes);
  if (range.address < kGuestStackBytes || std::max(end, loaded_bytes_) > original_.size())
    return false;
  CopyRange(range.address, end);
  return true;
}

void MemoryClone::ReleaseMemory(InstanceId instance_id, LinearMemory memory) {
  static auto& copied_byte_count = RegisterCounter(
      "wakedb_runahead_copied_bytes_total", "Memory of SQL connections copied for speculation");
  copied_byte_count.Increment(copied_bytes_);
  const size_t max_bytes = std::min(kMaxRetainedBytes, original_.size() + kMaxRetainedGrowthBytes);
  if (memory.GetUsedBytes() > max_bytes) memory.ShrinkTo(max_bytes);
  size_t total_bytes = memory.GetUsedBytes();
  for (const RetainedMemory& retained : retained_memories)
    total_bytes += retained.memory.GetUsedBytes();
  for (; total_bytes > kMaxRetainedBytesPerThread; retained_memories.pop_back())
    total_bytes -= retained_memories.back().memory.GetUsedBytes();
  retained_memories.insert(retained_memories.begin(), {instance_id, std::move(memory)});
}

}  // namespace wakedb
