#include "sql/transaction_tracker.h"

#include "sql/tokenizer.h"

namespace wakedb {
namespace {

constexpr size_t kMaxCauseBytes = 256;

struct ControlStatement {
  enum class Kind : uint8_t { kNone, kCommit, kRollback, kSavepoint, kRelease, kRollbackTo };

  Kind kind = Kind::kNone;
  // In lower case.
  std::optional<std::string> savepoint_name;
  bool has_syntax_error = false;
};

using Kind = ControlStatement::Kind;

ControlStatement ParseControlStatement(std::string_view sql) {
  Tokenizer tokenizer(sql);
  const Token keyword = tokenizer.ReadFirstToken();
  if (IsCommitOrRollback(sql)) return {keyword == "ROLLBACK" ? Kind::kRollback : Kind::kCommit};
  Token token = tokenizer.ReadToken();
  Kind kind = Kind::kSavepoint;
  if (keyword == "ROLLBACK") {
    if (token == "TRANSACTION") {
      token = tokenizer.ReadToken();
      // SQLite ignores a transaction name.
      if (!token.EndsStatement() && token != "TO") token = tokenizer.ReadToken();
    }
    if (token != "TO") return {};
    kind = Kind::kRollbackTo;
    token = tokenizer.ReadToken();
  } else if (keyword == "RELEASE") {
    kind = Kind::kRelease;
  } else if (keyword != "SAVEPOINT") {
    return {};
  }
  if (kind != Kind::kSavepoint && token == "SAVEPOINT") token = tokenizer.ReadToken();
  return {kind, absl::AsciiStrToLower(token.GetIdentifier()),
          token.EndsStatement() || !IsValidName(token) || !tokenizer.ReadToken().EndsStatement()};
}

bool HaveSameSavepoint(const ControlStatement& statement, std::string_view savepoint_sql) {
  return statement.savepoint_name && !statement.has_syntax_error &&
         statement.savepoint_name == ParseControlStatement(savepoint_sql).savepoint_name;
}

}  // namespace

SqlResult<TransactionTracker::Action> TransactionTracker::InterceptStatement(std::string_view sql) {
  const ControlStatement statement = ParseControlStatement(sql);
  has_unreported_conflict_ = false;
  if (statement.kind == Kind::kRollback || state_ == State::kCommitFailed) {
    state_ = State::kNormal;
    return statement.kind == Kind::kRollback ? Action::kSkip : Action::kExecute;
  }
  const bool is_outermost = HaveSameSavepoint(statement, savepoint_sql_);
  if (is_outermost && statement.kind == Kind::kRollbackTo) {
    state_ = State::kNormal;
    return Action::kRestartSavepoint;
  }
  if (statement.kind == Kind::kCommit || (is_outermost && statement.kind == Kind::kRelease)) {
    state_ = State::kCommitFailed;
    return MakeSqlError(error_code_, "cannot commit: the transaction was rolled back by {}",
                        cause_);
  }
  if (is_outermost) savepoint_sql_.clear();
  return MakeSqlError(error_code_,
                      "the transaction was rolled back by {}; no statement runs until ROLLBACK",
                      cause_);
}

void TransactionTracker::RecordControlStatement(std::string_view sql, bool was_in_transaction) {
  const ControlStatement statement = ParseControlStatement(sql);
  const bool is_savepoint = statement.kind == Kind::kSavepoint;
  if (!was_in_transaction) {
    savepoint_sql_ = sql.substr(0, is_savepoint ? sql.size() - SkipStatement(sql).size() : 0);
  } else if (is_savepoint && HaveSameSavepoint(statement, savepoint_sql_)) {
    savepoint_sql_.clear();
  }
}

void TransactionTracker::RecordTransactionEnd(std::string_view sql, const SqlStatus& status) {
  const Kind kind = ParseControlStatement(sql).kind;
  if (kind == Kind::kCommit || kind == Kind::kRollback || (status && kind == Kind::kRelease))
    return;
  state_ = State::kAborted;
  error_code_ = "SQLITE_ABORT";
  cause_ = status ? "an earlier statement"
                  : fmt::format("an earlier error ({}: {})", status.error().code,
                                status.error().message.substr(0, kMaxCauseBytes));
}

void TransactionTracker::RecordConflict() {
  state_ = State::kAborted;
  error_code_ = "SQLITE_BUSY_SNAPSHOT";
  cause_ = "a conflict (a later commit has changed its results, so repeat it)";
  has_unreported_conflict_ = true;
  savepoint_sql_.clear();
}

void TransactionTracker::ClearFailedCommit() {
  if (state_ == State::kCommitFailed) state_ = State::kNormal;
}

void TransactionScanner::AddStatement(std::string_view sql, bool is_conditional) {
  const ControlStatement statement = ParseControlStatement(sql);
  const std::optional<size_t> name_hash =
      statement.savepoint_name.transform(std::hash<std::string>());
  if (statement.kind == Kind::kCommit || statement.kind == Kind::kRollback) {
    *this = TransactionScanner(/*may_be_in_transaction=*/false);
  } else if (levels_.size() == kMaxDepth) {
    return;
  } else if (BeginsTransaction(sql)) {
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
