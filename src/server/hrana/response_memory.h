#pragma once

#include <string_view>

#include "runtime/memory_budget.h"
#include "sql/program.h"

namespace wakedb {

// What a response may take without a reservation. Each connection has that much memory to itself.
inline constexpr size_t kExemptResponseBytes = 64 * kKiB;

// Returns an upper bound of the size of the JSON of `events`, as a response or as cursor entries.
size_t EstimateJsonBytes(std::string_view events);

// Returns the peak memory of appending the JSON of `events` to `entries`, whose buffer may double.
inline size_t GetAppendBytes(std::string_view entries, std::string_view events) {
  return 2 * (entries.size() + EstimateJsonBytes(events));
}

// Reserves memory for the `json_bytes` of `program`, which has run. Unless that is a stateless
// read, only a large response can fail, and then with kOutcomeUnknown.
Status ReserveResponseMemory(MemoryReservation& reservation, size_t json_bytes,
                             const Program& program);

}  // namespace wakedb
