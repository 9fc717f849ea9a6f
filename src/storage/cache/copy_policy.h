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

// Between regions a chunk costs $0.02 per GB, as much as this many misses with their bytes.
inline constexpr uint64_t kMissesPerRemoteChunk = 128;
// A replica of this size costs under a third of a cent, and saves whole pages of distant rounds.
inline constexpr uint64_t kFreeRemoteBytes = 128 * kMiB;

// Returns the price of copying one chunk of `snapshot`, in misses.
inline uint64_t ComputeChunkPrice(const StoredSnapshot& snapshot, bool is_store_remote) {
  uint64_t total_bytes = 1;
  for (const LayerInfo& layer : snapshot.layers) total_bytes += layer.size_bytes;
  const uint64_t charged_bytes =
      is_store_remote ? total_bytes - std::min(total_bytes, kFreeRemoteBytes) : 0;
  return 1 + (kMissesPerRemoteChunk - 1) * charged_bytes / total_bytes;
}

inline uint64_t CountCopyRequests(const LayerInfo& layer) {
  return (layer.size_bytes + kCopyChunkBytes - 1) / kCopyChunkBytes;
}

// A copy is worth its price once the misses have cost as much. One miss is no evidence of another.
inline bool IsCopyJustified(double miss_count, double price) {
  return std::ceil(miss_count) >= std::max(price, 2.0);
}

// The rest of such a database is copied without further misses.
inline bool IsNearlyComplete(uint64_t stored_bytes, uint64_t total_bytes) {
  return stored_bytes > 0 && stored_bytes >= total_bytes - total_bytes / 10;
}

}  // namespace wakedb
