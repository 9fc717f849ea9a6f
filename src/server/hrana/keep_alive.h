#pragma once

// A transaction is not idle while its client sends a request or receives a response.

#include "database/api/session.h"
#include "server/options.h"

namespace wakedb {

// How often a transfer that makes progress calls KeepTransactionAlive().
inline Duration GetKeepAliveInterval(const HranaOptions& options) {
  return options.idle_transaction_timeout / 10;
}

// Restarts the idle timeout of the session's transaction. Returns false if it has none, or has lost
// it, which its next statement then reports.
inline bool KeepTransactionAlive(Session& session) {
  if (!session.IsInTransaction()) return false;
  const Result<QueryResponse> response =
      session.ExecuteQuery({.program = {.steps = {{.kind = Step::Kind::kGetAutocommit}}}}, nullptr);
  return response && response->is_in_transaction;
}

}  // namespace wakedb
