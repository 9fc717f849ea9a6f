#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "base/checksum.h"
#include "base/prefetch.h"
#include "sql/sqlite_api.h"

namespace wakedb {

struct PreparedStatement {
  StatementHandle handle;
  // Its program and registers as first compiled.
  PrefetchList memory;
  // The encoded columns, and the value of SQLITE_STMTSTATUS_REPREPARE that they belong to.
  std::string columns_event;
  int columns_version = -1;
};

// One connection's prepared statements by SQL text, evicted in least recently used order.
class StatementCache {
 public:
  // Returns null on a miss. The statement stays valid until the next TrimTo().
  PreparedStatement* FindStatement(std::string_view sql);
  // Starts loading the index into the CPU's caches, ahead of FindStatement(`sql`).
  void PrefetchIndex(std::string_view sql) const { entries_by_hash_.prefetch(HashSql(sql)); }
  // `sql` must not be in the cache.
  PreparedStatement* AddStatement(std::string_view sql, PreparedStatement statement);
  void TrimTo(size_t max_bytes);
  // Drops every statement without calling SQLite.
  void AbandonStatements();

 private:
  struct Entry {
    std::string sql;
    PreparedStatement statement;
    size_t size_bytes = 0;
  };

  static uint64_t HashSql(std::string_view sql) { return ComputeChecksum(sql); }

  // Most recently used first.
  std::list<Entry> entries_;
  // A lookup thus reads no text before it can prefetch the entry. Of two entries with the same
  // hash, only the later one is found.
  absl::flat_hash_map<uint64_t, std::list<Entry>::iterator> entries_by_hash_;
  size_t size_bytes_ = 0;
};

}  // namespace wakedb
