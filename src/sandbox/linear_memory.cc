#include "sandbox/linear_memory.h"

#include <absl/base/thread_annotations.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstring>
#include <deque>
#include <mutex>
#include <optional>

#include "runtime/fiber_context.h"

namespace wakedb {
namespace {

// guest/translate-module checks that no constant offset exceeds the guard region.
constexpr size_t kReservedBytes = 4 * kGiB + 16 * kMiB;
// Three quarters of a 47-bit address space.
constexpr size_t kMaxMemoryCount = 24'000;
constexpr size_t kMappingsPerMemory = 2;
// The connections that go idle between two trims in a wake storm.
constexpr size_t kMaxPooledCount = 2048;
// Enough for a full page cache, so that most instances never change their mapping.
constexpr size_t kMinAccessibleBytes = 4 * kMiB;
// What a short query touches. It stays resident in the pool.
constexpr size_t kResidentStart = kGuestStackBytes - 32 * kKiB;
constexpr size_t kResidentEnd = kGuestStackBytes + 640 * kKiB;
// A huge page starts at kResidentStart.
constexpr size_t kHugePageEnd = kResidentStart + kHugePageBytes;
// Advice on the accessible range then yields no second huge page.
static_assert(kHugePageEnd <= kMinAccessibleBytes &&
              kMinAccessibleBytes < kHugePageEnd + kHugePageBytes);

std::atomic<size_t> memory_count = 0;

struct PooledMemory {
  char* data;
  size_t resident_end;
  uint64_t initial_trim_count;
};

struct MemoryPool {
  std::mutex mutex;
  // Most recently used last.
  std::deque<PooledMemory> memories ABSL_GUARDED_BY(mutex);
  std::vector<char*> huge_page_memories ABSL_GUARDED_BY(mutex);
  uint64_t trim_count ABSL_GUARDED_BY(mutex) = 0;
};

MemoryPool& GetPool() {
  static auto* const pool = new MemoryPool;
  return *pool;
}

// A defective guest can make all of it resident, but only `used_bytes` is charged.
size_t GetAccessibleBytes(size_t used_bytes) {
  const size_t step_bytes = std::max<size_t>(1 * kMiB, std::bit_floor(used_bytes) / 16);
  return std::max(kMinAccessibleBytes, (used_bytes + step_bytes - 1) / step_bytes * step_bytes);
}

void AllowAccess(char* data, size_t start, size_t end) {
  WAKEDB_CHECK(mprotect(data + start, end - start, PROT_READ | PROT_WRITE) == 0);
}

void DiscardPages(char* data, size_t start, size_t end) {
  WAKEDB_CHECK(madvise(data + start, end - start, MADV_DONTNEED) == 0);
}

// The address of offset kResidentStart is a multiple of `alignment_bytes`, unless that is 0.
char* ReserveAddressSpace(size_t alignment_bytes) {
  void* const mapping = mmap(nullptr, kReservedBytes + alignment_bytes, PROT_NONE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) return nullptr;
  char* const start = static_cast<char*>(mapping);
  if (alignment_bytes == 0) return start;
  const size_t offset = -reinterpret_cast<uintptr_t>(start + kResidentStart) % alignment_bytes;
  if (offset > 0) munmap(start, offset);
  munmap(start + offset + kReservedBytes, alignment_bytes - offset);
  return start + offset;
}

// Returns null if the process has too many.
char* MapMemory(size_t alignment_bytes = 0) {
  if (char* const data = ++memory_count <= GetMaxLinearMemoryCount()
                             ? ReserveAddressSpace(alignment_bytes)
                             : nullptr) {
    if (mprotect(data + kNullGuardBytes, kMinAccessibleBytes - kNullGuardBytes,
                 PROT_READ | PROT_WRITE) == 0) {
      return data;
    }
    munmap(data, kReservedBytes);
  }
  --memory_count;
  return nullptr;
}

void UnmapMemory(char* data) {
  munmap(data, kReservedBytes);
  --memory_count;
}

std::optional<PooledMemory> TakePooledMemory() {
  MemoryPool& pool = GetPool();
  const std::lock_guard lock(pool.mutex);
  if (pool.memories.empty()) return std::nullopt;
  const PooledMemory memory = pool.memories.back();
  pool.memories.pop_back();
  return memory;
}

// Returns null if none is unused.
char* TakeHugePageMemory() {
  MemoryPool& pool = GetPool();
  const std::lock_guard lock(pool.mutex);
  if (pool.huge_page_memories.empty()) return nullptr;
  char* const data = pool.huge_page_memories.back();
  pool.huge_page_memories.pop_back();
  return data;
}

}  // namespace

size_t ComputeMaxLinearMemoryCount(size_t max_map_count, bool do_stack_guards_split_mappings) {
  const size_t mapping_count = max_map_count / 4 * (do_stack_guards_split_mappings ? 1 : 3);
  return std::min(kMaxMemoryCount, mapping_count / kMappingsPerMemory);
}

size_t GetMaxLinearMemoryCount() {
  static const size_t max_count =
      ComputeMaxLinearMemoryCount(ReadMaxMapCount(), DoStackGuardsSplitMappings());
  return max_count;
}

size_t TrimLinearMemoryPool(size_t count, uint64_t min_age) {
  MemoryPool& pool = GetPool();
  for (;; --count) {
    char* data = nullptr;
    {
      const std::lock_guard lock(pool.mutex);
      if (count == 0 || pool.memories.empty() ||
          pool.trim_count - pool.memories.front().initial_trim_count < min_age) {
        ++pool.trim_count;
        return pool.memories.size();
      }
      data = pool.memories.front().data;
      pool.memories.pop_front();
    }
    UnmapMemory(data);
  }
}

std::vector<std::span<char>> MapHugePageMemories(size_t count) {
  std::vector<std::span<char>> huge_pages;
  // One that grows takes a third mapping, and clones need memories too.
  while (huge_pages.size() < std::min(count, GetMaxLinearMemoryCount() / 4)) {
    char* const data = MapMemory(kHugePageBytes);
    if (data == nullptr) break;
    // Advice on the huge page alone would split the mapping. A kernel can lack huge pages.
    madvise(data + kNullGuardBytes, kMinAccessibleBytes - kNullGuardBytes, MADV_HUGEPAGE);
    huge_pages.emplace_back(data + kResidentStart, kHugePageBytes);
  }
  return huge_pages;
}

void AddHugePageMemory(std::span<char> huge_page) {
  MemoryPool& pool = GetPool();
  const std::lock_guard lock(pool.mutex);
  pool.huge_page_memories.push_back(huge_page.data() - kResidentStart);
}

size_t UnmapHugePageMemories(size_t size_bytes) {
  size_t freed_bytes = 0;
  for (; freed_bytes < size_bytes; freed_bytes += kHugePageBytes) {
    char* const data = TakeHugePageMemory();
    if (data == nullptr) break;
    UnmapMemory(data);
  }
  return freed_bytes;
}

Result<LinearMemory> LinearMemory::CreateMemory() {
  if (const auto memory = TakePooledMemory())
    return LinearMemory(memory->data, memory->resident_end);
  if (char* const data = MapMemory()) return LinearMemory(data, kGuestStackBytes);
  return MakeError(ErrorCode::kOverloaded,
                   "the node has no address space beyond {} SQL connections", memory_count.load());
}

Result<LinearMemory> LinearMemory::CreateConnectionMemory() {
  if (char* const data = TakeHugePageMemory()) return LinearMemory(data, kHugePageEnd);
  return CreateMemory();
}

LinearMemory::~LinearMemory() {
  if (data_ == nullptr) return;
  if (initial_resident_bytes_ == kHugePageEnd) {
    if (used_bytes_ > kMinAccessibleBytes) ShrinkTo(kMinAccessibleBytes);
    ClearMemory(kHugePageEnd);
    AddHugePageMemory({data_ + kResidentStart, kHugePageBytes});
    return;
  }
  if (used_bytes_ <= kMinAccessibleBytes) {
    const size_t resident_end = std::clamp(used_bytes_, initial_resident_bytes_, kResidentEnd);
    ClearMemory(resident_end);
    MemoryPool& pool = GetPool();
    if (const std::lock_guard lock(pool.mutex); pool.memories.size() < kMaxPooledCount) {
      pool.memories.push_back({data_, resident_end, pool.trim_count});
      return;
    }
  }
  UnmapMemory(data_);
}

// A defective guest can have written any accessible byte.
void LinearMemory::ClearMemory(size_t resident_end) {
  DiscardPages(data_, kNullGuardBytes, kResidentStart);
  std::memset(data_ + kResidentStart, 0, resident_end - kResidentStart);
  DiscardPages(data_, resident_end, GetAccessibleBytes(used_bytes_));
}

void LinearMemory::GrowAndPopulate(size_t size_bytes) {
  const size_t resident_bytes = std::max(used_bytes_, initial_resident_bytes_);
  if (size_bytes > resident_bytes && size_bytes <= kMinAccessibleBytes)
    madvise(data_ + resident_bytes, size_bytes - resident_bytes, MADV_POPULATE_WRITE);
  GrowTo(size_bytes);
}

void LinearMemory::GrowTo(size_t size_bytes) {
  const size_t accessible_bytes = GetAccessibleBytes(used_bytes_);
  used_bytes_ = std::max(used_bytes_, size_bytes);
  if (size_bytes > accessible_bytes)
    AllowAccess(data_, accessible_bytes, GetAccessibleBytes(size_bytes));
}

void LinearMemory::ShrinkTo(size_t size_bytes) {
  const size_t previous_end = GetAccessibleBytes(std::exchange(used_bytes_, size_bytes));
  const size_t end = GetAccessibleBytes(size_bytes);
  DiscardPages(data_, size_bytes, previous_end);
  if (end < previous_end) WAKEDB_CHECK(mprotect(data_ + end, previous_end - end, PROT_NONE) == 0);
}

}  // namespace wakedb
