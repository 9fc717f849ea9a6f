#pragma once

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

  // Stops accepting the ROLLBACK that can follow the failed COMMIT of an aborted transaction.
  void ClearFailedCommit();

  const std::string& GetSavepointSql() const { return savepoint_sql_; }

 private:
  enum class State : uint8_t { kNormal, kAborted, kCommitFailed };

  State state_ = State::kNormal;
  // The error that aborted the transaction.
  std::string cause_;
  // The SAVEPOINT statement that began the transaction. Empty if BEGIN did, or if a nested
  // savepoint has reused the name.
  std::string savepoint_sql_;
};

// Whether the script `sql` would end in a transaction, if it started outside one and succeeded.
bool LeavesTransactionOpen(std::string_view sql);

}  // namespace wakedb
