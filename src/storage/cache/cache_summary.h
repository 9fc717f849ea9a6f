#pragma once

#include <algorithm>
#include <cmath>
#include <limits>

#include "storage/stored_snapshot.h"

namespace wakedb {

// The base-2 logarithm of reads per byte, in a form that does not change with time. A higher rank
// displaces a lower one.
using CacheRank = double;

// A count that halves each day, so that a database of the morning peak outlasts a night.
class DecayedCount {
 public:
  double GetValue(WallTime now) const { return std::exp2(exponent_ - CountHalfLives(now)); }
  // The result is at least 0.
  void AddValue(double value, WallTime now) {
    exponent_ = std::log2(std::clamp(GetValue(now) + value, 0.0, kMaxValue)) + CountHalfLives(now);
  }
  CacheRank GetRank(uint64_t size_bytes) const {
    return exponent_ - std::log2(std::max<uint64_t>(size_bytes, 1));
  }
  bool IsValid() const { return exponent_ < std::numeric_limits<double>::infinity(); }

  WAKEDB_FIELDS(exponent_)

 private:
  // Also what a step back of the wall clock leaves of a count.
  static constexpr double kMaxValue = 0x1p40;

  static double CountHalfLives(WallTime time) {
    return std::chrono::duration<double, std::chrono::days::period>(time.time_since_epoch())
        .count();
  }

  double exponent_ = -std::numeric_limits<double>::infinity();
};

// What the disk cache keeps in memory about each database, also one that has no file.
struct CacheSummary {
  // With cache_policy "always", a database outranks others until it has been unused for this many
  // days more than they.
  static constexpr CacheRank kPinnedRank = 64;

  // The rank of its file if that had `added_bytes` more.
  CacheRank GetRank(uint64_t added_bytes = 0) const {
    return hits.GetRank(used_bytes + added_bytes) + (is_pinned ? kPinnedRank : 0);
  }

  void AddStorageId(StorageId id) {
    if (id != StorageId() && id != GetInitialStorageId(database_id) &&
        std::ranges::count(storage_ids, id) == 0)
      storage_ids.push_back(id);
  }

  DatabaseId database_id;
  std::string name;
  // 0 without a file.
  uint64_t used_bytes = 0;
  // SnapshotLineage::version of the newest snapshot that this node has opened.
  uint64_t snapshot_version = 0;
  // Whether nearly all bytes of that snapshot are on the disk.
  bool is_local = false;
  bool is_pinned = false;
  WallTime first_use_time;
  // Reads that the file has served, and reads that a complete file would also have served.
  DecayedCount hits;
  DecayedCount misses;
  // The other storage ids of each snapshot since its file was created, such as a fork's sources.
  // Their pages can be in its layers, in its wake packs, and in sectors that no extent names.
  std::vector<StorageId> storage_ids;

  WAKEDB_FIELDS(database_id, name, used_bytes, snapshot_version, is_local, is_pinned,
                first_use_time, hits, misses, storage_ids)
};

}  // namespace wakedb
