#pragma once

// The SQL of TransactionWorkload.

#include "tests/simulation/simulator/promise_checker.h"
#include "tests/support/result_collector.h"

namespace wakedb {

// A transaction's explicit rowid is its id times this.
inline constexpr int64_t kExplicitRowidFactor = 1'000'000;

struct TransactionStatement {
  std::string sql;
  // If not empty, plain SQLite runs this instead. Its arguments are the new rowid, and then the
  // values of the row that `sql` has returned.
  std::string reference_sql;
  size_t returned_value_count = 0;
  bool writes = false;

  bool IsAutoincrementInsert() const { return sql.starts_with("INSERT INTO orders"); }
  // `result` is what the client got, or null.
  Step MakeReferenceStep(const StepResult* result) const;
};

// A transaction that is safe to repeat.
std::vector<std::string> ListTransactionSchemaStatements();
// Reads and writes few rows, so that transactions contend.
TransactionStatement DrawTransactionStatement(WriteId transaction_id, bool may_write);
// Appends the id to the table `journal`. Its result is the same in every state.
TransactionStatement MakeJournalStatement(WriteId transaction_id);

}  // namespace wakedb
