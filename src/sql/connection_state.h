#pragma once

#include "sql/authorizer.h"
#include "sql/read_log.h"
#include "sql/resource_governor.h"
#include "sql/reuse_tracker.h"
#include "sql/runahead/runahead.h"
#include "sql/snapshot_file.h"
#include "sql/statement_cache.h"
#include "sql/transaction_tracker.h"

namespace wakedb {

// The parts of a Connection that last from one program to the next.
struct SqlConnectionState {
  SqlConnectionState(LinearMemory memory, uint64_t max_size_bytes, const SqlOptions& options)
      : governor(options, authorizer),
        file(governor, max_size_bytes),
        host(std::move(memory), governor, file, authorizer),
        guest(host.GetInstance().GetSharedState()) {}
  // The guest's objects disappear with its memory.
  ~SqlConnectionState() { host.GetInstance().StopGuest(); }

  SqlAuthorizer authorizer;
  ResourceGovernor governor;
  SessionPragmas pragmas;
  TransactionTracker transaction;
  ReuseTracker reuse;
  ReadLog read_log;
  SnapshotFile file;
  SqliteHost host;
  SharedState& guest;
  StatementCache statements;
  Runahead runahead{host, governor, statements};

  // Whether the open transaction began with BEGIN TRANSACTION READONLY.
  bool is_transaction_read_only = false;
  // SQLite keeps the assigned mode for the next VACUUM, and it cannot be read or reset.
  bool has_assigned_auto_vacuum = false;
  // Whether SQLite has kept part of a finished transaction, and so must not get another snapshot.
  bool has_retained_file = false;
  // Whether the latest program has InputSource::Scope::seeds_random.
  bool has_shared_seed = false;
  // When an oversized instance is replaced.
  TimePoint expiry_time = kNoDeadline;

  bool IsInTransaction() const { return guest.is_in_transaction != 0; }
};

}  // namespace wakedb
