#pragma once

// The requests that made a database's latest commits (A9). See journal/repeated-requests.md.

#include <optional>
#include <span>
#include <vector>

#include "log/record.h"

namespace wakedb {

// Equal in all copies of one request, except for `is_orphaned`.
struct RequestKey {
  uint64_t hash = 0;
  // The node that issued the request's baton could not confirm that this is its first use.
  bool is_orphaned = false;

  bool operator==(const RequestKey&) const = default;
  WAKEDB_FIELDS(hash, is_orphaned)
};

class RecentRequests {
 public:
  // Twice the default read timeout of nginx, after which that proxy repeats a request.
  static constexpr Duration kRetentionTime = 2min;
  // The capacity in a snapshot.
  static constexpr size_t kMaxCount = 1024;

  // It is not serialized.
  void SetMaxCount(size_t max_count) { max_count_ = max_count; }

  // LSNs must ascend. Can exceed the capacity by up to a quarter.
  void AddRequest(const RequestKey& key, Lsn lsn, WallTime commit_time);
  // Adds the records that have a key, and then calls TrimEntries() with the last one's time.
  void AddRecords(std::span<const RecordRef> records);
  // Applies both limits.
  void TrimEntries(WallTime current_time);

  // The request cannot have committed at or before `prior_lsn`. False for an evicted key.
  bool HasRequest(const RequestKey& key, Lsn prior_lsn) const;
  size_t GetCount() const { return entries_.size(); }

  bool operator==(const RecentRequests&) const = default;

 private:
  struct Entry {
    RequestKey key;
    Lsn lsn = 0;
    // Unix seconds, rounded up.
    int64_t expiry_seconds = 0;

    bool operator==(const Entry&) const = default;
    WAKEDB_FIELDS(key, lsn, expiry_seconds)
  };

  std::vector<Entry> entries_;
  size_t max_count_ = kMaxCount;

 public:
  WAKEDB_FIELDS(entries_)
};

}  // namespace wakedb
