#include "sql/reuse_tracker.h"

#include <algorithm>

#include "sql/transaction_control.h"

namespace wakedb {
namespace {

// The errors that a statement's text, arguments or rows cause.
constexpr std::string_view kOrdinaryErrorCodes[] = {
    "ARGS_INVALID",    "SQL_MANY_STATEMENTS",  "SQL_NO_STATEMENT",  "SQLITE_ABORT",
    "SQLITE_AUTH",     "SQLITE_BUSY_SNAPSHOT", "SQLITE_CONSTRAINT", "SQLITE_ERROR",
    "SQLITE_MISMATCH", "SQLITE_READONLY"};

bool IsRollback(StatementKind kind, std::string_view sql) {
  using enum TransactionControl::Kind;
  const TransactionControl::Kind control =
      NeedsSnapshot(kind) ? kNone : ParseTransactionControl(sql).kind;
  return control == kRollback || control == kRollbackTo;
}

}  // namespace

// Each kind of access has its own pool, and a stream can change its token in a transaction.
void ReuseTracker::RecordAccess(bool is_read_only) {
  if (std::exchange(is_read_only_, is_read_only) == !is_read_only) is_reusable_ = false;
}

void ReuseTracker::RecordStatement(StatementKind kind, std::string_view sql,
                                   const SqlStatus& status) {
  has_schema_statement_ |= kind == StatementKind::kOtherWrite || kind == StatementKind::kVacuum;
  has_rollback_ |= !status || IsRollback(kind, sql);
  if (!status && std::ranges::count(kOrdinaryErrorCodes, status.error().code) == 0)
    RecordAbnormalError();
}

void ReuseTracker::RecordAbnormalError() {
  has_abnormal_error_ = true;
  is_reusable_ = false;
}

ReuseTracker::Cleanup ReuseTracker::FinishTransaction(bool has_written) {
  const ReuseTracker finished = *this;
  has_schema_statement_ = has_rollback_ = has_abnormal_error_ = false;
  // SQLite edits its parsed schema in place. The session itself keeps it, because parsing it again
  // after each statement of a script would take quadratic time.
  if (finished.has_schema_statement_ && has_written) is_reusable_ = false;
  if (finished.has_abnormal_error_ || (finished.has_schema_statement_ && finished.has_rollback_))
    return Cleanup::kSchema;
  return finished.has_rollback_ ? Cleanup::kVirtualTables : Cleanup::kNone;
}

}  // namespace wakedb
