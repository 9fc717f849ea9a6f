#pragma once

#include "sql/connection.h"
#include "sql/sqlite_api.h"

namespace wakedb {

// Makes last_insert_rowid(), changes() and total_changes() report the session's values instead of
// the connection's. SQLite has no setter for the last two, so they are replaced.
class SessionCounters {
 public:
  // This object must outlive `handle`.
  SqlStatus AttachTo(sqlite3* handle);

  // `state` must stay valid until FinishStatement(), which updates it.
  void StartStatement(PortableState& state);
  // Returns the number of rows that the statement, its triggers and its virtual tables changed.
  uint64_t FinishStatement(bool is_row_change);

 private:
  int64_t CountStatementChanges() const;
  int64_t GetChangeCount() const;
  int64_t GetTotalChangeCount() const;

  sqlite3* handle_ = nullptr;
  PortableState* state_ = nullptr;
  // The connection's values when the statement started.
  int64_t initial_change_count_ = 0;
  int64_t initial_total_change_count_ = 0;
};

}  // namespace wakedb
