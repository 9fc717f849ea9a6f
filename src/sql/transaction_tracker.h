#pragma once

#include "sql/connection.h"
#include "sql/sqlite_api.h"
#include "sql/statement_kind.h"

namespace wakedb {

// Tracks a transaction as the client sees it. When SQLite rolls one back by itself, the client may
// already have sent more of its statements, which would autocommit. The transaction is instead
// *aborted*: every statement fails until the client ends it (journal/aborted-transactions.md).
class TransactionTracker {
 public:
  bool IsAborted() const { return state_ == State::kAborted; }
  // Whether the next statement must pass through InterceptStatement().
  bool InterceptsStatements() const { return state_ != State::kNormal; }

  // Whether no statement has followed the RecordAbort() of a conflict.
  bool HasUnreportedConflict() const { return has_unreported_conflict_; }

  enum class Action : uint8_t {
    kExecute,
    kSkip,
    // Run GetSavepointSql() instead of the statement.
    kRestartSavepoint,
  };

  // In these functions, `sql` starts with the statement.
  SqlResult<Action> InterceptStatement(std::string_view sql);
  // Call it after a kOtherTransactionControl statement or a BEGIN succeeds.
  void RecordControlStatement(std::string_view sql, bool was_in_transaction);
  // Call it when SQLite's transaction ends. `sql` is empty if the statement was only compiled.
  void RecordTransactionEnd(std::string_view sql, const SqlStatus& status);

  // Aborts a concurrent transaction, which SQLite no longer has.
  void RecordAbort(AbortCause cause);
  // Requires IsAborted().
  const AbortCause& GetAbortCause() const { return abort_; }

  // Stops accepting the ROLLBACK that can follow the failed COMMIT of an aborted transaction.
  void ClearFailedCommit();

  const std::string& GetSavepointSql() const { return savepoint_sql_; }

 private:
  enum class State : uint8_t { kNormal, kAborted, kCommitFailed };

  State state_ = State::kNormal;
  AbortCause abort_;
  bool has_unreported_conflict_ = false;
  // The SAVEPOINT statement that began the transaction. Empty if BEGIN did, or if a nested
  // savepoint has reused the name.
  std::string savepoint_sql_;
};

// Determines from their text whether statements end in a transaction that they began.
class TransactionScanner {
 public:
  // If `may_be_in_transaction`, the RELEASE of an unknown name counts as the transaction's end.
  explicit TransactionScanner(bool may_be_in_transaction)
      : may_have_outer_savepoints_(may_be_in_transaction) {}

  // Adds the first statement of `sql`. If `is_conditional`, it can end a transaction but not open
  // one.
  void AddStatement(std::string_view sql, bool is_conditional);
  bool IsTransactionOpen() const { return !levels_.empty() && levels_.back().is_open; }

 private:
  // Bounds the search for a name. At this depth, only COMMIT or ROLLBACK ends the transaction.
  static constexpr size_t kMaxDepth = 256;

  struct Level {
    // Of the savepoint's name. Absent for a BEGIN.
    std::optional<size_t> name_hash;
    // Whether this level or an outer one is unconditional.
    bool is_open = false;
  };

  bool may_have_outer_savepoints_;
  std::vector<Level> levels_;
};

// Whether the script `sql` would end in a transaction, if it started outside one and succeeded.
bool LeavesTransactionOpen(std::string_view sql);

}  // namespace wakedb
