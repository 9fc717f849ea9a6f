#include "sql/statement_cache.h"

namespace wakedb {

std::string_view StatementCache::RemoveHintComment(std::string_view sql) {
  const size_t end = sql.starts_with("/*+") ? sql.find("*/") : std::string_view::npos;
  if (end == std::string_view::npos) return sql;
  return sql.substr(std::min(sql.find_first_not_of(" \n", end + 2), sql.size()));
}

PreparedStatement* StatementCache::FindStatement(std::string_view sql) {
  sql = RemoveHintComment(sql);
  const auto found = entries_by_hash_.find(HashSql(sql));
  if (found == entries_by_hash_.end()) return nullptr;
  Entry& entry = *found->second;
  PrefetchMemory(&entry, sizeof(entry));
  PreparedStatement& statement = entry.statement;
  PrefetchMemory(entry.sql.data(), entry.sql.size());
  PrefetchMemory(statement.columns_event.data(), statement.columns_event.size());
  if (entry.sql != sql) return nullptr;
  entries_.splice(entries_.begin(), entries_, found->second);
  return &statement;
}

void StatementCache::ListHotRanges(PrefetchList& list) const {
  if (entries_.empty()) return;
  const Entry& entry = entries_.front();
  if (const auto found = entries_by_hash_.find(HashSql(entry.sql)); found != entries_by_hash_.end())
    list.AddRange(&*found, sizeof(*found));
  list.AddRange(&entry, sizeof(entry));
  list.AddRange(entry.sql.data(), entry.sql.size());
  list.AddRange(entry.statement.columns_event.data(), entry.statement.columns_event.size());
}

PreparedStatement* StatementCache::AddStatement(std::string_view sql, PreparedStatement statement) {
  sql = RemoveHintComment(sql);
  const size_t size_bytes = sizeof(Entry) + sql.size() + statement.compiled.size_bytes;
  entries_.push_front({std::string(sql), std::move(statement), size_bytes});
  entries_by_hash_[HashSql(sql)] = entries_.begin();
  size_bytes_ += size_bytes;
  return &entries_.front().statement;
}

void StatementCache::TrimTo(size_t max_bytes) {
  while (size_bytes_ > max_bytes) {
    // A statement that exceeds the limit by itself must not evict the others.
    const auto entry =
        entries_.front().size_bytes > max_bytes ? entries_.begin() : std::prev(entries_.end());
    size_bytes_ -= entry->size_bytes;
    entries_by_hash_.erase(HashSql(entry->sql));
    entries_.erase(entry);
  }
}

}  // namespace wakedb
