#pragma once

#include "sql/sqlite_api.h"
#include "sql/statement_kind.h"

namespace wakedb {

// Decides how much of a connection's cached state is still what a new connection would derive from
// the file. SQLite does not undo all of it after a failure or a rollback.
class ReuseTracker {
 public:
  // Ordered by what they discard.
  enum class Cleanup : uint8_t { kNone, kVirtualTables, kSchema };

  void RecordAccess(bool is_read_only);
  // `sql` starts with the statement, which has run or failed.
  void RecordStatement(StatementKind kind, std::string_view sql, const SqlStatus& status);
  // For a statement that ended at a page miss (ExecutionContext::may_stop_at_miss).
  void RecordMiss() { has_rollback_ = true; }
  // For an error at an arbitrary point of SQLite's code, which it may even have ignored.
  void RecordAbnormalError();
  // Returns what to discard before the next transaction. `has_written` refers to the main file.
  Cleanup FinishTransaction(bool has_written);

  // Whether another session may use the connection.
  bool IsReusable() const { return is_reusable_; }

 private:
  bool is_reusable_ = true;
  // The access of the previous program.
  std::optional<bool> is_read_only_;
  // These refer to the current transaction.
  bool has_schema_statement_ = false;
  bool has_rollback_ = false;
  bool has_abnormal_error_ = false;
};

}  // namespace wakedb
