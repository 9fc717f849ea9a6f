#include "sandbox/memory_clone.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

#include "base/metrics.h"

namespace wakedb {
namespace {

constexpr size_t kMaxRetainedBytes = 8 * kMiB;
// On a saturated thread, the fibers of many clones have yielded at a time.
constexpr size_t kMaxRetainedBytesPerThread = 32 * kMiB;
// SQLite's smallest page.
constexpr size_t kMinLoadBytes = 512;

thread_local std::vector<LinearMemory> retained_memories;

}  // namespace

Result<LinearMemory> MemoryClone::AcquireMemory() {
  if (retained_memories.empty()) return LinearMemory::CreateMemory();
  LinearMemory memory = std::move(retained_memories.back());
  retained_memories.pop_back();
  return memory;
}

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
  copied_ranges_.push_back({static_cast<uint32_t>(start), static_cast<uint32_t>(end - start)});
}

bool MemoryClone::LoadRange(GuestRange range) {
  const size_t end = size_t{range.address} + range.size_bytes;
  loaded_bytes_ += std::max<size_t>(range.size_bytes, kMinLoadBytes);
  if (range.address < kGuestStackBytes || std::max(end, loaded_bytes_) > original_.size())
    return false;
  CopyRange(range.address, end);
  return true;
}

void MemoryClone::ReleaseMemory(LinearMemory memory, size_t size_bytes) {
  static auto& copied_byte_count = RegisterCounter(
      "wakedb_runahead_copied_bytes_total", "Memory of SQL connections copied for speculation");
  if (memory.GetUsedBytes() > kMaxRetainedBytes) memory.ShrinkTo(kMaxRetainedBytes);
  const auto clear_range = [&](size_t start, size_t end) {
    end = std::min(end, memory.GetUsedBytes());
    if (start < end) std::memset(data_ + start, 0, end - start);
  };
  size_t copied_bytes = 0;
  for (const GuestRange& range : copied_ranges_) {
    clear_range(range.address, range.address + range.size_bytes);
    copied_bytes += range.size_bytes;
  }
  clear_range(original_.size(), size_bytes);
  memory.ClearStack();
  copied_byte_count.Increment(copied_bytes);
  size_t total_bytes = memory.GetUsedBytes();
  for (const LinearMemory& retained : retained_memories) total_bytes += retained.GetUsedBytes();
  if (total_bytes <= kMaxRetainedBytesPerThread) retained_memories.push_back(std::move(memory));
}

}  // namespace wakedb
