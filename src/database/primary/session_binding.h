#pragma once

#include <memory>
#include <optional>

#include "database/primary/primary.h"
#include "database/transaction/concurrent_transaction.h"
#include "database/transaction/shadow_transaction.h"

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
  // When the client sent the request that arrived then, by its own clock. Zero if it did not say.
  WallTime snapshot_send_time;
  // Expired unless the connection holds the write lock.
  std::weak_ptr<WriteTransaction> write_transaction;
  // Null unless the open transaction may have to be checked against the confirmed state.
  std::unique_ptr<ShadowTransaction> shadow;
  // While it is not null, `connection` is.
  std::unique_ptr<ConcurrentTransaction> concurrent;
  TimePoint expiry_time;
  ResourceCharge session_charge{Resource::kSessions};

  const std::string& GetDatabaseName() const { return primary->GetName(); }
  bool IsClosed() const { return primary->GetState() == Primary::State::kClosed; }
  bool HasState() const { return connection || concurrent; }
  bool IsInTransaction() const {
    return concurrent || (connection && connection->IsInTransaction());
  }
  // Requires HasState().
  size_t GetMemoryBytes() const {
    if (concurrent) return concurrent->GetMemoryBytes();
    return connection->GetMemoryBytes() + (shadow ? shadow->GetMemoryBytes() : 0);
  }
  FlushedRecords GetFlushedRecords() const {
    if (concurrent) return concurrent->GetFlushedRecords();
    const SnapshotRef pinned = pinned_snapshot.lock();
    return pinned ? pinned->GetFlushedRecords() : FlushedRecords();
  }

  std::optional<Lsn> GetPinnedLsn() const {
    const SnapshotRef pinned = pinned_snapshot.lock();
    return pinned ? std::optional(pinned->GetCommit().lsn) : std::nullopt;
  }
};

}  // namespace wakedb
