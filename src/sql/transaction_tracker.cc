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
  return {kind, absl::AsciiStrToLower(token.GetIdentifier())};
}

bool HaveSameSavepoint(const ControlStatement& statement, std::string_view savepoint_sql) {
  return statement.savepoint_name &&
         statement.savepoint_name == ParseControlStatement(savepoint_sql).savepoint_name;
}

}  // namespace

SqlResult<TransactionTracker::Action> TransactionTracker::InterceptStatement(std::string_view sql) {
  const ControlStatement statement = ParseControlStatement(sql);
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
    return MakeSqlError("SQLITE_ABORT", "cannot commit: the transaction was rolled back by {}",
                        cause_);
  }
  if (is_outermost) savepoint_sql_.clear();
  return MakeSqlError("SQLITE_ABORT",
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
  cause_ = status ? "an earlier statement"
                  : fmt::format("an earlier error ({}: {})", status.error().code,
                                status.error().message.substr(0, kMaxCauseBytes));
}

void TransactionTracker::ClearFailedCommit() {
  if (state_ == State::kCommitFailed) state_ = State::kNormal;
}

bool LeavesTransactionOpen(std::string_view sql) {
  // Absent after a BEGIN.
  std::optional<std::string> outermost_name;
  // The BEGIN, or the savepoints named `outermost_name`. It is too high if a RELEASE or ROLLBACK TO
  // of another name has removed one of those.
  size_t open_count = 0;
  for (; !sql.empty(); sql = SkipStatement(sql)) {
    const auto [kind, name] = ParseControlStatement(sql);
    if (kind == Kind::kCommit || kind == Kind::kRollback) {
      open_count = 0;
    } else if (open_count == 0) {
      open_count = BeginsTransaction(sql) ? 1 : 0;
      outermost_name = name;
    } else if (name == outermost_name) {
      if (kind == Kind::kSavepoint) ++open_count;
      if (kind == Kind::kRelease) --open_count;
    }
  }
  return open_count > 0;
}

}  // namespace wakedb
