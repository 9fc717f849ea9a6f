#pragma once

#include "tests/simulation/simulator/transaction_statements.h"
#include "tests/simulation/simulator/workload.h"
#include "tests/support/reference_database.h"

namespace wakedb {

// Random interactive transactions of both modes on one database. Each commit appends its id to a
// journal, whose final content gives their order. Plain SQLite then runs them one at a time:
//
// - A transaction that has committed must have its results at its position. That excludes write
//   skew, lost updates and phantoms.
// - At each response, all results of a transaction so far must be those of the state that the
//   response's token names. That excludes reads of commits that were unconfirmed or lost.
//
// The table `deliveries` records inputs that no result shows. It must have no AUTOINCREMENT id
// twice, and the times of one transaction must not fall.
class TransactionWorkload {
 public:
  explicit TransactionWorkload(Workload& workload) : workload_(workload) {}

  static constexpr const char* kName = "transactions";

  // Both may be repeated after an error.
  Status CreateDatabase(const std::string& node_id);
  Status CheckFinalState(const std::string& node_id);

  void RunRandomTransaction(const std::string& node_id);

 private:
  struct Transaction {
    // Without BEGIN and COMMIT.
    std::vector<TransactionStatement> statements;
    // Of the first statements.
    std::vector<StepResult> results;
    // By a response's LSN: how many results the client had then.
    std::map<Lsn, size_t> result_counts;
    bool has_run_on_replica = false;
    bool may_have_committed = false;
    std::optional<Lsn> acknowledged_lsn;
  };

  class Client;

  // Returns the first error.
  Status CompareWithSerialRun(const QueryResult& dump, const Program& dump_program);
  Status CheckDeliveries(const std::vector<Row>& deliveries);
  // Runs the first `count` statements in an open transaction of `reference`.
  Status CompareStatements(ReferenceDatabase& reference, WriteId id, size_t count);

  Workload& workload_;
  std::map<WriteId, Transaction> transactions_;
  // Those that the serial run has committed so far.
  std::set<WriteId> committed_ids_;
};

}  // namespace wakedb
