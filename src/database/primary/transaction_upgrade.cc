#include "database/primary/transaction_upgrade.h"

#include "base/metrics.h"
#include "database/transaction/replay.h"
#include "database/transaction/transaction_program.h"

namespace wakedb {
namespace {

prometheus::Counter& RegisterUpgradeCounter(const std::string& outcome) {
  return RegisterCounter("wakedb_transaction_upgrades_total",
                         "Concurrent transactions that were repeated under the write lock.",
                         {{"outcome", outcome}});
}

}  // namespace

Status TransactionUpgrade::ReplayLog(Connection& connection, ExecutionContext& context,
                                     PrimaryTransactionHost& host) {
  equivalent_count_.reset();
  if (log_.programs.empty()) return ExecuteControlStatement("BEGIN", connection, context);
  PortableState state = log_.initial_state;
  std::string results;
  const ExecutionContext replay_context{context.host, context.read_context, state, results};
  const auto adopt_rowid = std::bind_front(&PrimaryTransactionHost::AdoptRowid, &host);
  const Program first_program = MakeBeginImmediate(log_.programs.front().program);
  size_t count = 0;
  for (; count < log_.programs.size(); ++count) {
    const RecordedProgram& recorded = log_.programs[count];
    ASSIGN_OR_RETURN(const bool is_equivalent,
                     ReplayProgram(count == 0 ? first_program : recorded.program, recorded,
                                   connection, replay_context, adopt_rowid));
    if (!is_equivalent) break;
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
  connection.EnterConflictState();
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
