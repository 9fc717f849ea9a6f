#include "database/primary/transaction_upgrade.h"

#include "base/metrics.h"
#include "database/transaction/replay.h"
#include "sql/transaction_control.h"

namespace wakedb {
namespace {

prometheus::Counter& RegisterUpgradeCounter(const std::string& outcome) {
  return RegisterCounter("wakedb_transaction_upgrades_total",
                         "Concurrent transactions that were repeated under the write lock.",
                         {{"outcome", outcome}});
}

// Runs `program` in an empty transaction. Returns false, and has had no effect, unless SQLite has
// ended that transaction in the first statement.
Result<bool> TryEndWithoutReads(const Program& program, Connection& connection,
                                ExecutionContext& context) {
  // This only spares other programs the attempt.
  if (program.steps.empty() || !IsCommitOrRollback(program.steps.front().sql)) return false;
  PortableState initial_state = context.state;
  RETURN_IF_ERROR(ExecuteControlStatement("BEGIN", connection, context));
  ExecutionContext attempt = context;
  attempt.must_end_transaction = true;
  RETURN_IF_ERROR(connection.ExecuteProgram(program, attempt));
  if (!attempt.must_end_transaction) return true;
  RETURN_IF_ERROR(RollBackTransaction(connection, context));
  if (connection.IsInTransaction())
    return MakeError(ErrorCode::kInternal, "cannot roll back an empty transaction");
  context.state = std::move(initial_state);
  context.results.clear();
  return false;
}

}  // namespace

Status TransactionUpgrade::ExecuteProgram(const Program& program, Connection& connection,
                                          ExecutionContext& context, PrimaryTransactionHost& host) {
  equivalent_count_.reset();
  if (const std::optional<AbortCause>& cause = transaction_.GetAbortCause()) {
    connection.EnterAbortedState(*cause);
    return connection.ExecuteProgram(program, context);
  }
  // A transaction that ends without a write is serialized at its snapshot.
  if (!transaction_.HasWritten()) {
    ASSIGN_OR_RETURN(const bool has_ended, TryEndWithoutReads(program, connection, context));
    if (has_ended) return {};
  }
  RETURN_IF_ERROR(ReplayLog(connection, context, host));
  return connection.ExecuteProgram(program, context);
}

Status TransactionUpgrade::ReplayLog(Connection& connection, ExecutionContext& context,
                                     PrimaryTransactionHost& host) {
  PortableState state = log_.initial_state;
  std::string results;
  ExecutionContext replay_context{context.host, context.read_context, state, results};
  replay_context.locks_at_begin = true;
  size_t count = 0;
  for (; count < log_.programs.size(); ++count) {
    ASSIGN_OR_RETURN(const bool is_equivalent,
                     ReplayProgram(log_.programs[count], connection, replay_context, host));
    if (!is_equivalent) break;
    if (!connection.IsInTransaction()) break;
  }
  equivalent_count_ = count;
  if (count == log_.programs.size()) {
    // The client has seen the first execution's `rows_written`.
    state.total_change_count = context.state.total_change_count;
    context.state = std::move(state);
    return {};
  }
  RETURN_IF_ERROR(RollBackTransaction(connection, replay_context));
  if (connection.IsInTransaction())
    return MakeError(ErrorCode::kInternal, "cannot roll back a transaction after its conflict");
  ResetTransactionPragmas(context.state.pragmas);
  connection.EnterAbortedState(
      {"a conflict (a later commit has changed its results, so repeat it)", /*is_conflict=*/true});
  return {};
}

void TransactionUpgrade::RecordOutcome(StarvationDetector& detector) const {
  static auto& success_count = RegisterUpgradeCounter("succeeded");
  static auto& conflict_count = RegisterUpgradeCounter("conflict");
  if (equivalent_count_ == log_.programs.size()) {
    success_count.Increment();
    detector.RecordUpgrade(log_, age_);
  } else if (equivalent_count_) {
    conflict_count.Increment();
    detector.RecordConflict(log_.programs[*equivalent_count_].program, age_);
  }
}

}  // namespace wakedb
