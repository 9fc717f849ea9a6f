#pragma once

#include <absl/functional/function_ref.h>

#include "database/transaction/transaction_log.h"

namespace wakedb {

// Returns the rowid for `request`. `recorded` is that of the first execution, or SQLite's own if
// that execution did not allocate one there.
using RowidPolicy =
    absl::FunctionRef<int64_t(const RowidRequest& request, const RowidChoice& recorded)>;

// Runs the program of `recorded` with its inputs, and returns whether it has the recorded results.
// They replace `context.results`. It uses the host and the session's state of `context`.
Result<bool> ReplayProgram(const RecordedProgram& recorded, Connection& connection,
                           const ExecutionContext& context, RowidPolicy choose_rowid);

// Discards the result of `sql`. `context` has the session's state.
Status ExecuteControlStatement(std::string sql, Connection& connection,
                               const ExecutionContext& context);
// Ends the transaction of `connection`, if it has one.
inline Status RollBackTransaction(Connection& connection, const ExecutionContext& context) {
  return ExecuteControlStatement("ROLLBACK", connection, context);
}

}  // namespace wakedb
