#pragma once

// The first use of memory is a page fault, which on a VM can cost 4 ms per MB. A node therefore
// faults in a part of its heap before requests need it (journal/get-path.md).

#include <span>

#include "cli/serve_config.h"

namespace wakedb {

// `config` is resolved.
size_t ComputePreallocatedBytes(const ServeConfig& config);

// Makes `memory` resident in ascending order without changing it, so other threads may use it
// meanwhile. Stops if the machine has less than `min_unused_bytes` of unused memory.
void PrefaultMemory(std::span<char> memory, size_t min_unused_bytes);

// Runs PrefaultMemory() on a detached thread with the lowest priority. `heap` is never unmapped.
void StartHeapPreallocation(std::span<char> heap);

}  // namespace wakedb
