#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <memory>

#include "storage/cache/cache_summary.h"

namespace wakedb {

class CachedDatabase;

// The disk cache's index: one entry for each database, ordered by rank.
class CacheCatalog {
 public:
  struct Entry {
    CacheSummary summary;
    std::weak_ptr<CachedDatabase> database;
  };

  // It keeps at most `max_count` databases with a file, and as many without.
  explicit CacheCatalog(size_t max_count) : max_count_(max_count) {}

  uint64_t GetUsedBytes() const { return used_bytes_; }
  size_t GetFileCount() const { return stored_.size(); }
  const absl::node_hash_map<DatabaseId, Entry>& GetEntries() const { return entries_; }
  Entry* FindEntry(DatabaseId database_id);
  // The database that last had this name here.
  Entry* FindEntry(const std::string& name);

  // Adds the entry if necessary.
  Entry& UpdateEntry(CacheSummary summary);
  // Returns the lowest databases whose files must go so that at most `max_used_bytes` remain, or
  // nothing if those below `rank` do not suffice. They never include `requester_id`.
  std::optional<std::vector<DatabaseId>> SelectVictims(int64_t max_used_bytes, CacheRank rank,
                                                       DatabaseId requester_id) const;
  // Forgets the lowest databases without a file that nothing uses, down to the limit.
  void TrimEntries();

 private:
  using Order = absl::btree_set<std::pair<CacheRank, DatabaseId>>;

  void LinkEntry(const CacheSummary& summary);
  void UnlinkEntry(const CacheSummary& summary);

  const size_t max_count_;
  absl::node_hash_map<DatabaseId, Entry> entries_;
  absl::flat_hash_map<std::string, DatabaseId> ids_by_name_;
  Order stored_;
  Order unstored_;
  uint64_t used_bytes_ = 0;
};

}  // namespace wakedb
