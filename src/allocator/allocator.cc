#include "allocator/allocator.h"

#include <mimalloc.h>
#include <sys/mman.h>

#include <memory>
#include <utility>

#include "base/bytes.h"

namespace wakedb {
namespace {

// mi_collect() does not shorten a pending delay, so the short one applies well before the limit.
constexpr long kLongDecommitDelayMs = 2000;
constexpr long kShortDecommitDelayMs = 25;
constexpr size_t kMinHeadroomBytes = 2048 * kMiB;
// With any delay, mimalloc decommits a span only when its segment is used again, which on an idle
// node is never. So there is none with less headroom than this, or above this share of the limit.
constexpr size_t kMinDelayHeadroomBytes = 512 * kMiB;
constexpr size_t kMaxDelayResidentPercent = 70;
// Huge pages cost at least 2 MiB per thread, which would multiply the size of an idle node.
constexpr size_t kMinHugePageResidentBytes = 256 * kMiB;
// khugepaged makes freed memory resident again. This is below MemoryBudget::kCacheGrowth, so that
// memory never displaces the cache.
constexpr size_t kMaxHugePageResidentPercent = 60;
// A multiple of mimalloc's segment size.
constexpr size_t kArenaAlignment = 64 * kMiB;

// Returns an empty range if there is no address space.
std::span<char> MapArena(size_t size_bytes) {
  size_t mapped_bytes = size_bytes + kArenaAlignment;
  void* start = mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) return {};
  std::align(kArenaAlignment, size_bytes, start, mapped_bytes);
  return {static_cast<char*>(start), size_bytes};
}

// Gives mimalloc one address range, to which one madvise() call applies. mimalloc's own option for
// huge pages would stop it from ever returning memory. So does `is_pinned`. Returns `arena`.
std::span<char> RegisterArena(std::span<char> arena, bool is_pinned) {
  mi_manage_os_memory(arena.data(), arena.size(), /*is_committed=*/is_pinned, /*is_large=*/false,
                      /*is_zero=*/true, /*numa_node=*/-1);
  return arena;
}

}  // namespace

void ConfigureHeap() { mi_option_set(mi_option_decommit_delay, kLongDecommitDelayMs); }

std::span<char> ReservePinnedHeap(size_t size_bytes) {
  if (size_bytes < kArenaAlignment) return {};
  const std::span<char> arena = MapArena(size_bytes - size_bytes % kArenaAlignment);
  madvise(arena.data(), arena.size(), MADV_HUGEPAGE);
  return RegisterArena(arena, /*is_pinned=*/true);
}

void TuneHeap(size_t resident_bytes, size_t limit_bytes, bool allows_huge_pages) {
  const bool has_headroom = resident_bytes + kMinHeadroomBytes <= limit_bytes;
  const bool allows_delay = resident_bytes + kMinDelayHeadroomBytes <= limit_bytes &&
                            resident_bytes <= limit_bytes / 100 * kMaxDelayResidentPercent;
  const long delay_ms = has_headroom ? kLongDecommitDelayMs : kShortDecommitDelayMs;
  mi_option_set(mi_option_decommit_delay, allows_delay ? delay_ms : 0);
  static const long segment_delay_ms = mi_option_get(mi_option_segment_decommit_delay);
  mi_option_set(mi_option_segment_decommit_delay, allows_delay ? segment_delay_ms : 0);
  if (!allows_huge_pages) return;

  // Segments are only partly resident, so they need more address space than the limit.
  static const std::span<char> arena =
      RegisterArena(MapArena(2 * limit_bytes), /*is_pinned=*/false);
  static int current_advice = MADV_NORMAL;
  const bool uses_huge_pages = has_headroom && resident_bytes >= kMinHugePageResidentBytes &&
                               resident_bytes < limit_bytes / 100 * kMaxHugePageResidentPercent;
  const int advice = uses_huge_pages ? MADV_HUGEPAGE : MADV_NOHUGEPAGE;
  if (std::exchange(current_advice, advice) != advice) madvise(arena.data(), arena.size(), advice);
}

void TrimHeap() { mi_collect(/*force=*/true); }

}  // namespace wakedb
