#pragma once

#include <map>
#include <memory>

#include "database/common/query_route.h"
#include "database/primary/index_rebuilder.h"
#include "database/primary/primary.h"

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
};

// Runs queries on this node's primaries, and keeps the connections of sessions that have an open
// transaction or temporary objects. Thread-safe.
class PrimaryExecutor {
 public:
  explicit PrimaryExecutor(const NodeContext& node) : node_(node) {}

  // For a session without a binding.
  Result<QueryAnswer> ExecuteQuery(std::shared_ptr<Primary> primary, const ActiveQuery& query);
  Result<QueryAnswer> ExecuteBoundQuery(const ActiveQuery& query);

  // These ignore a binding that is absent.
  void RenameBinding(const UniqueId& id, const UniqueId& new_id);
  // Restarts the idle timeout of its transaction.
  void RefreshBinding(const UniqueId& id);

  // Rolls back the sessions that have timed out or lost their primary. Called periodically.
  void ExpireBindings();
  // Rolls back idle sessions of the database, largest first, until they have released `size_bytes`.
  // Returns what they released.
  size_t EvictBindings(std::string_view database_name, size_t size_bytes);

 private:
  Result<QueryAnswer> ExecuteOnBinding(SessionBinding binding, const ActiveQuery& query);

  const NodeContext& node_;
  IndexRebuilder index_rebuilder_{*this};
  std::mutex mutex_;
  // A binding is absent while its query runs.
  std::map<UniqueId, SessionBinding> bindings_;
};

}  // namespace wakedb
