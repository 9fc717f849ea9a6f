#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>
#include <vector>

#include "base/identifiers.h"

namespace wakedb {

// A kBlock is compressed, as in its layer. A kDecodedPage is a page of a layer that no query has
// read yet.
enum class CacheKind : uint8_t { kPage, kBlock, kDecodedPage, kIndex, kPack, kInteriorPages };

struct CacheKey {
  // The database that reads the entry, so forks share nothing.
  DatabaseId database_id;
  // The id of a PageHistory for a page, and otherwise the fingerprint of a layer.
  uint64_t object_id = 0;
  // The page number or block number.
  uint32_t position = 0;
  CacheKind kind = CacheKind::kPage;

  auto operator<=>(const CacheKey&) const = default;
};

// kUnread is like kNormal, but the first FindEntry() does not count as a reuse. kReloadable is for
// an entry that the local disk has too. It becomes normal if it is reused soon.
enum class CacheRetention : uint8_t { kNormal, kTransient, kUnread, kReloadable };

struct CacheValue {
  // Null on a miss.
  std::shared_ptr<const void> data;
  // For a page: an LSN from which the image is valid. For a decoded page: DecodedPage::is_scanned.
  Lsn lsn = 0;
};

// A node's pages, blocks and layer indexes under one byte limit. Sharded and thread-safe.
//
// An entry starts in a FIFO probation queue, and moves to a protected CLOCK queue if FindEntry()
// returns it before it reaches the front. A database with a large share of the probation queue
// loses its own entries first, so its scan evicts neither the hot nor the new entries of others.
//
// The first use of memory costs more than decoding a block, so three kinds of entries are evicted
// before the cache is full (journal/page-cache.md, journal/region-capacity.md): transient ones
// beyond 256 MiB or an eighth of the capacity, reloadable ones beyond both 1 GiB and an eighth of
// the capacity, and the entries of closed databases beyond 1 GiB.
class MemoryCache {
 public:
  explicit MemoryCache(size_t capacity_bytes);
  ~MemoryCache();

  size_t GetSizeBytes();
  // Evicts down to the new capacity, and yields between batches of evictions.
  void SetCapacity(size_t capacity_bytes);

  CacheValue FindEntry(const CacheKey& key);
  // Like FindEntry(), but has no effect on eviction.
  CacheValue PeekEntry(const CacheKey& key);
  // Replaces the value of an existing key, whose size must be the same.
  void InsertEntry(const CacheKey& key, CacheValue value, size_t size_bytes,
                   CacheRetention retention = CacheRetention::kNormal);
  // Whether the open databases leave room for such an entry of kInteriorPages. Those entries take
  // at most a quarter of the capacity.
  bool HasRoomForInteriorPages(const CacheKey& key, size_t size_bytes);
  // Returns the value that the key had.
  CacheValue EraseEntry(const CacheKey& key);

  // A database is closed when it has had as many calls of the second as of the first.
  void OpenDatabase(DatabaseId database_id);
  void CloseDatabase(DatabaseId database_id);

  // Erases a bounded number of the pages of a closed history. Eviction removes the others.
  void ReleasePages(DatabaseId database_id, uint64_t history_id);

  // These take time proportional to the database's entries.
  std::vector<PageNumber> ListPages(DatabaseId database_id, uint64_t history_id);
  void EraseDatabase(DatabaseId database_id);

 private:
  class Shard;

  Shard& GetShard(const CacheKey& key);

  std::vector<std::unique_ptr<Shard>> shards_;

  // Taken before a shard's mutex.
  std::mutex open_counts_mutex_;
  absl::flat_hash_map<DatabaseId, size_t> open_counts_;
};

}  // namespace wakedb
