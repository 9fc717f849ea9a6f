#pragma once

#include "sql/authorizer.h"
#include "sql/resource_governor.h"
#include "sql/runahead/runahead.h"
#include "sql/session_counters.h"
#include "sql/snapshot_file.h"
#include "sql/statement_cache.h"
#include "sql/transaction_tracker.h"

namespace wakedb {

// The parts of a Connection that last from one program to the next.
struct SqlConnectionState {
  ResourceGovernor governor;
  uint64_t max_size_bytes = 0;
  SqlAuthorizer authorizer;
  SessionCounters counters;
  SessionPragmas pragmas;
  TransactionTracker transaction;

  // Null after a stack overflow.
  SqliteHandle handle;
  // Owned by `handle`.
  SnapshotFile* file = nullptr;
  StatementCache statements;
  Runahead runahead;

  // Whether the open transaction began with BEGIN TRANSACTION READONLY.
  bool is_transaction_read_only = false;
  // SQLite keeps the assigned mode for the next VACUUM, and it cannot be read or reset.
  bool has_assigned_auto_vacuum = false;

  bool IsInTransaction() const { return handle && sqlite3_get_autocommit(handle.get()) == 0; }
};

}  // namespace wakedb
