#include "sql/transaction_tracker.h"

namespace wakedb {
namespace {

constexpr size_t kMaxCauseBytes = 256;

using Kind = TransactionControl::Kind;

std::string NormalizeSavepointName(const TransactionControl& statement) {
  return absl::AsciiStrToLower(statement.savepoint_name.GetIdentifier());
}

bool HaveSameSavepoint(const TransactionControl& statement, std::string_view savepoint_sql) {
  return statement.is_well_formed && !statement.savepoint_name.text.empty() &&
         !savepoint_sql.empty() &&
         NormalizeSavepointName(statement) ==
             NormalizeSavepointName(ParseTransactionControl(savepoint_sql));
}

}  // namespace

SqlResult<TransactionTracker::Action> TransactionTracker::InterceptStatement(std::string_view sql) {
  const TransactionControl statement = ParseTransactionControl(sql);
  has_unreported_conflict_ = false;
  const bool is_rollback = statement.IsWellFormed(Kind::kRollback);
  if (is_rollback || state_ == State::kCommitFailed) {
    state_ = State::kNormal;
    return is_rollback ? Action::kSkip : Action::kExecute;
  }
  const bool is_outermost = HaveSameSavepoint(statement, savepoint_sql_);
  if (is_outermost && statement.kind == Kind::kRollbackTo) {
    state_ = State::kNormal;
    return Action::kRestartSavepoint;
  }
  // Libraries select the errors that they retry by this text of SQLite's.
  const char* const prefix = abort_.is_conflict ? "database is locked: " : "";
  const char* const code = abort_.is_conflict ? "SQLITE_BUSY_SNAPSHOT" : "SQLITE_ABORT";
  if (statement.IsWellFormed(Kind::kCommit) || (is_outermost && statement.kind == Kind::kRelease)) {
    state_ = State::kCommitFailed;
    return MakeSqlError(code, "{}cannot commit: the transaction was rolled back by {}", prefix,
                        abort_.description);
  }
  if (is_outermost) savepoint_sql_.clear();
  return MakeSqlError(code,
                      "{}the transaction was rolled back by {}; no statement runs until ROLLBACK",
                      prefix, abort_.description);
}

void TransactionTracker::RecordControlStatement(std::string_view sql, bool was_in_transaction) {
  const TransactionControl statement = ParseTransactionControl(sql);
  const bool is_savepoint = statement.kind == Kind::kSavepoint;
  if (!was_in_transaction) {
    savepoint_sql_ = sql.substr(0, is_savepoint ? sql.size() - SkipStatement(sql).size() : 0);
  } else if (is_savepoint && HaveSameSavepoint(statement, savepoint_sql_)) {
    savepoint_sql_.clear();
  }
}

void TransactionTracker::RecordTransactionEnd(std::string_view sql, const SqlStatus& status) {
  const TransactionControl statement = ParseTransactionControl(sql);
  if (statement.IsCommitOrRollback() || (status && statement.kind == Kind::kRelease)) return;
  state_ = State::kAborted;
  abort_ = {status ? "an earlier statement"
                   : fmt::format("an earlier error ({}: {})", status.error().code,
                                 status.error().message.substr(0, kMaxCauseBytes))};
}

void TransactionTracker::RecordAbort(AbortCause cause) {
  state_ = State::kAborted;
  abort_ = std::move(cause);
  has_unreported_conflict_ = abort_.is_conflict;
  savepoint_sql_.clear();
}

void TransactionTracker::ClearFailedCommit() {
  if (state_ == State::kCommitFailed) state_ = State::kNormal;
}

void TransactionScanner::AddStatement(std::string_view sql, bool is_conditional) {
  const TransactionControl statement = ParseTransactionControl(sql);
  std::optional<size_t> name_hash;
  if (statement.kind >= Kind::kSavepoint)
    name_hash = std::hash<std::string>()(NormalizeSavepointName(statement));
  if (statement.IsCommitOrRollback()) {
    *this = TransactionScanner(/*may_be_in_transaction=*/false);
  } else if (levels_.size() == kMaxDepth) {
    return;
  } else if (statement.kind == Kind::kBegin || statement.kind == Kind::kSavepoint) {
    levels_.push_back({name_hash, IsTransactionOpen() || !is_conditional});
  } else if (name_hash) {
    const bool is_release = statement.kind == Kind::kRelease;
    const auto level =
        std::ranges::find(levels_.rbegin(), levels_.rend(), name_hash, &Level::name_hash);
    if (level != levels_.rend()) {
      levels_.erase(level.base() - (is_release ? 1 : 0), levels_.end());
    } else if (is_release && may_have_outer_savepoints_) {
      levels_.clear();
    }
  }
}

bool LeavesTransactionOpen(std::string_view sql) {
  TransactionScanner scanner(/*may_be_in_transaction=*/false);
  for (; !sql.empty(); sql = SkipStatement(sql))
    scanner.AddStatement(sql, /*is_conditional=*/false);
  return scanner.IsTransactionOpen();
}

}  // namespace wakedb
