#pragma once

#include "database/primary/transaction_upgrade.h"

namespace wakedb {

// Decides when, on which worker and on which connection one program runs on a primary: at once, in
// the write queue, or optimistically and again after a conflict.
class ProgramScheduler {
 public:
  ProgramScheduler(const DatabaseOptions& options, SessionBinding& binding,
                   const ActiveQuery& query, ReadContext& read_context, WaitBudget& wait_budget,
                   const ResultValidator& validator, PrimaryTransactionHost& host)
      : binding_(binding),
        primary_(*binding.primary),
        query_(query),
        read_context_(read_context),
        wait_budget_(wait_budget),
        validator_(validator),
        host_(host),
        is_repeatable_(IsUnboundWrite() && options.prefetch_queued_writes) {}

  // Runs `upgrade`, unless it is null, and `program` on one connection. Leaves that in the binding
  // if the session still needs it.
  Status ExecuteProgram(ExecutionContext& context, const Program& program,
                        TransactionUpgrade* upgrade = nullptr);
  // Runs the program again, with the write lock throughout. No result may have been streamed.
  Status RestartProgram(ExecutionContext& context);
  void HandlePageMiss();

 private:
  CpuIsolation::ProgramKind GetProgramKind() const;
  bool IsUnboundWrite() const;
  Status DiscardResults(ExecutionContext& context) const;
  Status ExecuteOptimistically(ExecutionContext& context);
  Status ExecuteInOrder(ExecutionContext& context);
  Status ExecuteOnConnection(ExecutionContext& context);

  SessionBinding& binding_;
  Primary& primary_;
  const ActiveQuery& query_;
  ReadContext& read_context_;
  WaitBudget& wait_budget_;
  const ResultValidator& validator_;
  PrimaryTransactionHost& host_;
  // The arguments of ExecuteProgram().
  const Program* program_ = nullptr;
  TransactionUpgrade* upgrade_ = nullptr;
  // Evaluated before the program has a connection.
  const bool is_repeatable_;
  // Set during the first two executions of a repeatable program.
  std::optional<OptimisticExecution> optimistic_;
  bool has_started_unlocked_ = false;
};

}  // namespace wakedb
