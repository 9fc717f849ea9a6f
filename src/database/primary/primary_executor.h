#pragma once

#include <map>
#include <memory>

#include "database/common/query_route.h"
#include "database/primary/index_rebuilder.h"
#include "database/primary/session_binding.h"

namespace wakedb {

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
