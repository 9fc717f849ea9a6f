#pragma once

// The configuration of mimalloc. Only an executable links this library, because it replaces
// malloc(). See journal/allocator.md.

#include <cstddef>

namespace wakedb {

// Makes the heap keep freed memory long enough to reuse it without page faults.
void ConfigureHeap();

// Makes `size_bytes` of the heap resident, on `thread_count` threads and with transparent huge
// pages. Allocations use that memory first, and it is never returned to the operating system. Call
// it at most once, before TuneHeap().
void PreallocateHeap(size_t size_bytes, size_t thread_count);

// Keeps freed memory, and uses transparent huge pages if `allows_huge_pages`, only while
// `resident_bytes` is far below `limit_bytes`. Call it periodically from one thread. Only
// `resident_bytes` may change.
void TuneHeap(size_t resident_bytes, size_t limit_bytes, bool allows_huge_pages);

// Returns the calling thread's unused memory to the operating system.
void TrimHeap();

}  // namespace wakedb
