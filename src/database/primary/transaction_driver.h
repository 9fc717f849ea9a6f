#pragma once

#include "database/primary/program_scheduler.h"
#include "database/transaction/live_inputs.h"

namespace wakedb {

// Runs one program on a primary in the mode of its interactive transaction, if it has one: without
// the write lock (A8), or through `scheduler` and beside a shadow on the confirmed state (A7).
class TransactionDriver {
 public:
  TransactionDriver(SessionBinding& binding, const ActiveQuery& query, ResultValidator& validator,
                    PrimaryTransactionHost& host, ProgramScheduler& scheduler)
      : binding_(binding),
        primary_(*binding.primary),
        query_(query),
        validator_(validator),
        host_(host),
        scheduler_(scheduler) {}

  Status ExecuteProgram(ExecutionContext& context);
  // Follows a successful program. If its results do not depend on the unconfirmed commits that it
  // ran on, the validator no longer waits for those.
  void CheckOnConfirmedState(ExecutionContext& context, bool has_streamed);

  // For QueryAnswer::replica_transactions.
  std::optional<ReplicaTransactions> SelectReplicaTransactions() const;

 private:
  Status ReleaseFailedCommit(const ExecutionContext& context);
  Status StartTransaction(BeginKind kind);
  Status StartConcurrentTransaction();
  void StartShadow();
  Result<ConcurrentTransaction::Outcome> ExecuteConcurrently(ExecutionContext& context);
  Status ExecuteAfterUpgrade(ExecutionContext& context);

  SessionBinding& binding_;
  Primary& primary_;
  const ActiveQuery& query_;
  ResultValidator& validator_;
  PrimaryTransactionHost& host_;
  ProgramScheduler& scheduler_;
  LiveInputs inputs_{host_};
  // Whether the binding's shadow can repeat the program.
  bool is_recording_ = false;
  bool has_opened_or_upgraded_ = false;
};

}  // namespace wakedb
