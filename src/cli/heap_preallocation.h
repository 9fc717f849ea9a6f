#pragma once

// The first use of memory is a page fault, which on a VM can cost 4 ms per MB. A node therefore
// faults in a part of its heap, and memories for SQLite connections, before requests need them
// (journal/get-path.md, journal/read-accounting.md).

#include <span>

#include "cli/serve_config.h"

namespace wakedb {

// `config` is resolved.
size_t ComputePreallocatedBytes(const ServeConfig& config);
size_t ComputePreallocatedConnectionCount(const ServeConfig& config);

// Makes `memory` resident in ascending order without changing it, so other threads may use it
// meanwhile. Returns false once the machine has less than `min_unused_bytes` of unused memory.
bool PrefaultMemory(std::span<char> memory, size_t min_unused_bytes);

// Runs PrefaultMemory() on a detached thread with the lowest priority, for `heap`, which is never
// unmapped, and then for the memories of `connection_count` SQLite connections.
void StartHeapPreallocation(std::span<char> heap, size_t connection_count);

}  // namespace wakedb
