#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "base/checksum.h"
#include "base/prefetch.h"
#include "sql/sqlite_api.h"

namespace wakedb {

// What runahead has learned from the executions of one statement.
struct MissProfile {
  // Whether a pass has found a page to prefetch.
  bool has_parallel_misses = false;
  // Otherwise, the most misses of one execution.
  size_t serial_miss_count = 0;
  // The serial reads of the disk cache before its first pass, or 0 before any such pass.
  size_t disk_reads_per_pass = 0;
};

// Whether the statement is a lookup, each of whose misses depends on the previous one.
struct LookupProfile {
  // Set when an execution has visited many rows, or a pass has found an independent miss.
  bool is_refuted = false;
  // Passes from a page without an outline that found nothing.
  uint32_t empty_pass_count = 0;
};

struct PreparedStatement {
  CompiledStatement compiled;
  // The encoded columns, and the SharedState::compilation_count that they belong to.
  std::string columns_event;
  std::optional<uint32_t> columns_version;
  MissProfile miss_profile;
  LookupProfile lookup_profile;
};

// One connection's prepared statements by SQL text, evicted in least recently used order.
class StatementCache {
 public:
  // Returns null on a miss. The statement stays valid until the next TrimTo().
  PreparedStatement* FindStatement(std::string_view sql);
  // Starts loading the index into the CPU's caches, ahead of FindStatement(`sql`).
  void PrefetchIndex(std::string_view sql) const {
    entries_by_hash_.prefetch(HashSql(RemoveHintComment(sql)));
  }
  // Adds the memory that finding the most recently used statement reads.
  void ListHotRanges(PrefetchList& list) const;
  // `sql` must not be in the cache.
  PreparedStatement* AddStatement(std::string_view sql, PreparedStatement statement);
  void TrimTo(size_t max_bytes);

 private:
  struct Entry {
    std::string sql;
    PreparedStatement statement;
    size_t size_bytes = 0;
  };

  // A leading comment with `min_token` changes with every commit, and never affects the statement.
  static std::string_view RemoveHintComment(std::string_view sql);
  static uint64_t HashSql(std::string_view sql) { return ComputeChecksum(sql); }

  // Most recently used first.
  std::list<Entry> entries_;
  // A lookup thus reads no text before it can prefetch the entry. Of two entries with the same
  // hash, only the later one is found.
  absl::flat_hash_map<uint64_t, std::list<Entry>::iterator> entries_by_hash_;
  size_t size_bytes_ = 0;
};

}  // namespace wakedb
