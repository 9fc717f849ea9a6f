#pragma once

// The configuration of mimalloc. Only an executable links this library, because it replaces
// malloc(). See journal/allocator.md.

#include <cstddef>
#include <span>

namespace wakedb {

// Makes the heap keep freed memory long enough to reuse it without page faults.
void ConfigureHeap();

// Adds up to `size_bytes` of transparent huge pages to the heap, and returns them. Allocations use
// them first, from the lowest address, and they are never returned to the operating system. Call it
// at most once, before TuneHeap().
std::span<char> ReservePinnedHeap(size_t size_bytes);

// Keeps freed memory, and uses transparent huge pages if `allows_huge_pages`, only while
// `resident_bytes` is far below `limit_bytes`. Call it periodically from one thread. Only
// `resident_bytes` may change.
void TuneHeap(size_t resident_bytes, size_t limit_bytes, bool allows_huge_pages);

// Returns the calling thread's unused memory to the operating system.
void TrimHeap();

}  // namespace wakedb
