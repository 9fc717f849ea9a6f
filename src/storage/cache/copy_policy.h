#pragma once

// When a whole layer is worth a copy, on a node's disk or in `cache_store` (journal/disk-cache.md).

#include <algorithm>
#include <cmath>

#include "base/bytes.h"
#include "storage/stored_snapshot.h"

namespace wakedb {

inline constexpr uint64_t kCopyChunkBytes = 4 * kMiB;
// A deploy visits each database once. Its misses predict no others, so they start no copy.
inline constexpr Duration kFirstVisitDuration = 2s;

inline uint64_t CountCopyRequests(const LayerInfo& layer) {
  return (layer.size_bytes + kCopyChunkBytes - 1) / kCopyChunkBytes;
}

// A copy is worth its GETs once the misses have cost as many. One miss is no evidence of another.
inline bool IsCopyJustified(double miss_count, double request_count) {
  return std::ceil(miss_count) >= std::max(request_count, 2.0);
}

// The rest of such a database is copied without further misses.
inline bool IsNearlyComplete(uint64_t stored_bytes, uint64_t total_bytes) {
  return stored_bytes > 0 && stored_bytes >= total_bytes - total_bytes / 10;
}

}  // namespace wakedb
