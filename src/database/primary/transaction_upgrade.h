#pragma once

#include "database/primary/primary_transaction_host.h"
#include "database/transaction/concurrent_transaction.h"

namespace wakedb {

// Turns a concurrent transaction into one that holds the write lock, before its next program (A8).
class TransactionUpgrade {
 public:
  // `transaction` must outlive this object, and its log must have a program.
  explicit TransactionUpgrade(const ConcurrentTransaction& transaction)
      : transaction_(transaction), log_(transaction.GetLog()), age_(transaction.GetAge()) {}

  // Continues the transaction on `connection` with `program`. If an earlier result differs on the
  // head, `program` runs in an aborted transaction, which reports the conflict.
  Status ExecuteProgram(const Program& program, Connection& connection, ExecutionContext& context,
                        PrimaryTransactionHost& host);
  // Reports the outcome of the last call, if that has repeated the log.
  void RecordOutcome(StarvationDetector& detector) const;

 private:
  Status ReplayLog(Connection& connection, ExecutionContext& context, PrimaryTransactionHost& host);

  const ConcurrentTransaction& transaction_;
  const TransactionLog& log_;
  const Duration age_;
  // The programs that had their recorded results.
  std::optional<size_t> equivalent_count_;
};

}  // namespace wakedb
