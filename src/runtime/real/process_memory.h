#pragma once

#include <cstddef>
#include <filesystem>

namespace wakedb {

// Returns the resident set size of this process.
size_t ReadProcessResidentBytes();

// Returns the memory that the machine can still allocate without swapping, or 0 if it is unknown.
size_t ReadUnusedMachineMemoryBytes();

// Returns the machine's memory, or the lowest limit of this process's cgroups and their ancestors
// if that is less. Tests replace `root`.
size_t ReadAvailableMemoryBytes(const std::filesystem::path& root = "/");

}  // namespace wakedb
