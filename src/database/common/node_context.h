#pragma once

#include "cluster/membership.h"
#include "database/api/options.h"
#include "database/common/backup_observer.h"
#include "database/common/commit_clock.h"
#include "database/common/cpu_budget.h"
#include "database/common/request_tickets.h"
#include "database/common/statement_statistics.h"
#include "database/common/upload_tracker.h"
#include "runtime/runtime.h"

namespace wakedb {

// The process-lifetime dependencies that every part of the database layer shares.
struct NodeContext {
  const RegionalStores& stores;
  PeerNetwork& peers;
  Membership& membership;
  StorageEngine& storage;
  DatabaseOptions options;
  // What the long programs of all databases together may use of the shared workers.
  mutable CpuBudget long_program_budget{0.2 * GetRuntime().GetSharedWorkerCount()};
  mutable CommitClock clock{GetLocalNode(), GetLocalStore(), membership, options.max_clock_lead};
  mutable UploadTracker uploads;
  mutable StatementStatistics statements;
  mutable RequestTickets tickets;
  // Null without a `backup_store`. It is set before the first wake.
  mutable BackupObserver* backups = nullptr;

  const NodeInfo& GetLocalNode() const { return *peers.GetLocalNode(); }
  ObjectStore& GetLocalStore() const { return stores.GetStore(GetLocalNode().region); }
  FormatLevel GetFormatLevel() const { return membership.GetFormatLevel(); }

  // Fails with a retryable error while a node below `level` may be running.
  Status RequireUpgradedCluster(std::string_view operation, FormatLevel level) const {
    if (GetFormatLevel() >= level) return {};
    return MakeError(ErrorCode::kUnavailable,
                     "{0} needs format level {1} (release 0.{1}.0) on every node", operation,
                     std::to_underlying(level));
  }
};

}  // namespace wakedb
