#include "sql/statement_cache.h"

namespace wakedb {

sqlite3_stmt* StatementCache::FindStatement(std::string_view sql) {
  const auto found = entries_by_sql_.find(sql);
  if (found == entries_by_sql_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, found->second);
  return entries_.front().statement.get();
}

void StatementCache::AddStatement(std::string_view sql, StatementHandle statement) {
  const size_t size_bytes =
      sql.size() + sqlite3_stmt_status(statement.get(), SQLITE_STMTSTATUS_MEMUSED, 0);
  entries_.push_front({std::string(sql), std::move(statement), size_bytes});
  entries_by_sql_.emplace(entries_.front().sql, entries_.begin());
  size_bytes_ += size_bytes;
}

void StatementCache::AbandonStatements() {
  for (Entry& entry : entries_) std::ignore = entry.statement.release();
  entries_by_sql_.clear();
  entries_.clear();
  size_bytes_ = 0;
}

void StatementCache::TrimTo(size_t max_bytes) {
  while (size_bytes_ > max_bytes) {
    // A statement that exceeds the limit by itself must not evict the others.
    const auto entry =
        entries_.front().size_bytes > max_bytes ? entries_.begin() : std::prev(entries_.end());
    size_bytes_ -= entry->size_bytes;
    entries_by_sql_.erase(entry->sql);
    entries_.erase(entry);
  }
}

}  // namespace wakedb
