#pragma once

#include <memory>
#include <optional>

#include "database/primary/primary.h"
#include "sql/connection.h"

namespace wakedb {

// The connection that runs a session's programs on a primary.
struct SessionBinding {
  std::shared_ptr<Primary> primary;
  // From Primary::BeginActivity(). Null for a stateless read.
  std::shared_ptr<void> activity;
  std::unique_ptr<Connection> connection;
  // The snapshot of the open transaction, if it has one.
  std::weak_ptr<const Snapshot> pinned_snapshot;
  // No commit after `pinned_snapshot` was acknowledged before this time.
  TimePoint snapshot_fresh_time;
  // Expired unless the connection holds the write lock.
  std::weak_ptr<WriteSet> write_set;
  TimePoint expiry_time;
  ResourceCharge session_charge{Resource::kSessions};

  std::optional<Lsn> GetPinnedLsn() const {
    const SnapshotRef pinned = pinned_snapshot.lock();
    return pinned ? std::optional(pinned->GetCommit().lsn) : std::nullopt;
  }
};

}  // namespace wakedb
