#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <string>

#include "runtime/disk.h"
#include "runtime/sync.h"
#include "storage/memory_cache.h"

namespace wakedb {

// Encoded blocks in a ring buffer on the local disk, evicted in insertion order. Thread-safe.
class DiskCache : public std::enable_shared_from_this<DiskCache> {
 public:
  explicit DiskCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Appends the block to `output`. A miss returns false without suspending. The bytes may be
  // damaged or overwritten, so the caller verifies the block's checksum. A read that times out is a
  // miss, and so is every other read until it has ended.
  bool ReadBlock(const CacheKey& key, std::string& output);
  // Writes in the background, or drops the block if the disk is slow. Never suspends.
  // A failed write empties the cache and halves it, because transactions spill to the same disk.
  // The full capacity returns after a delay that doubles with each failure.
  void InsertBlock(const CacheKey& key, std::string_view bytes);
  // Leaves the bytes in the file until the ring overwrites them.
  void EraseDatabase(DatabaseId database_id);
  // Discards the whole file if it may have a block of the database.
  void PurgeDatabase(DatabaseId database_id);

 private:
  struct Extent {
    // Only rises. The file offset is this modulo the capacity.
    uint64_t position = 0;
    size_t size = 0;
    bool is_written = false;
  };

  void WriteBlock(const CacheKey& key, uint64_t position, std::string_view bytes);
  void ShrinkAfterFailure(uint64_t failed_offset, const Error& error);
  // Needs both mutexes.
  void DiscardFileLocked();
  // Needs `mutex_`. Returns null if the key has been erased or inserted again.
  Extent* FindExtent(const CacheKey& key, uint64_t position);

  const uint64_t capacity_bytes_;
  FiberMutex write_mutex_;
  // Reads that have timed out and are still running.
  std::atomic<int> stalled_read_count_ = 0;

  std::mutex mutex_;
  // Until `recovery_time_`, the ring wraps at this offset.
  uint64_t reduced_capacity_bytes_ = 0;
  TimePoint recovery_time_ = TimePoint::min();
  Duration recovery_delay_{};
  // Changing it needs both mutexes. It is set if any extent is written.
  std::shared_ptr<TemporaryFile> file_;
  std::map<CacheKey, Extent> extents_;
  std::deque<std::pair<uint64_t, CacheKey>> keys_by_position_;
  // Since the file was last discarded.
  std::set<DatabaseId> inserted_ids_;
  uint64_t end_position_ = 0;
  size_t pending_write_count_ = 0;
};

}  // namespace wakedb
