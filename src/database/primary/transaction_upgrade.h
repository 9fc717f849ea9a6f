#pragma once

#include "database/primary/primary_transaction_host.h"
#include "database/transaction/transaction_log.h"

namespace wakedb {

// Turns a concurrent transaction into one that holds the write lock, before its next program (A8).
class TransactionUpgrade {
 public:
  // `log` must outlive this object. If it has no program, a deferred transaction replaces it.
  TransactionUpgrade(const TransactionLog& log, Duration age) : log_(log), age_(age) {}

  // Repeats the log on the head. If a result differs, it leaves `connection` in an aborted
  // transaction, which reports the conflict to the next program. Each execution of that program
  // needs its own call.
  Status ReplayLog(Connection& connection, ExecutionContext& context, PrimaryTransactionHost& host);
  // Reports the outcome of the last call, if there was one.
  void RecordOutcome(StarvationDetector& detector) const;

 private:
  const TransactionLog& log_;
  const Duration age_;
  // The programs that had their recorded results.
  std::optional<size_t> equivalent_count_;
};

}  // namespace wakedb
