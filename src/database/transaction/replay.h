#pragma once

#include "database/transaction/transaction_log.h"

namespace wakedb {

// Runs the program of `recorded` with its inputs, and returns whether it has the recorded results.
// They replace `context.results`. It uses the host and the session's state of `context`.
// `rowids` allocates for a row that the first execution did not insert.
Result<bool> ReplayProgram(const RecordedProgram& recorded, Connection& connection,
                           const ExecutionContext& context, RowidSource& rowids);

// Discards the result of `sql`. `context` has the session's state.
Status ExecuteControlStatement(std::string sql, Connection& connection,
                               const ExecutionContext& context);
// Ends the transaction of `connection`, if it has one.
inline Status RollBackTransaction(Connection& connection, const ExecutionContext& context) {
  return ExecuteControlStatement("ROLLBACK", connection, context);
}

}  // namespace wakedb
