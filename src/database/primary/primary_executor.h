#pragma once

#include <memory>

#include "database/common/binding_table.h"
#include "database/common/query_route.h"
#include "database/primary/index_rebuilder.h"
#include "database/primary/session_binding.h"

namespace wakedb {

// Runs queries on this node's primaries, and keeps the connections of sessions that have an open
// transaction or temporary objects. Thread-safe.
class PrimaryExecutor {
 public:
  explicit PrimaryExecutor(const NodeContext& node) : node_(node) {}

  // For a session without a binding. `read_only` does not apply if `is_index_rebuild`, because that
  // write changes no row.
  Result<QueryAnswer> ExecuteQuery(std::shared_ptr<Primary> primary, const ActiveQuery& query,
                                   bool is_index_rebuild = false);
  Result<QueryAnswer> ExecuteBoundQuery(const ActiveQuery& query);

  BindingTable<SessionBinding>& GetBindings() { return bindings_; }

 private:
  Result<QueryAnswer> ExecuteOnBinding(SessionBinding binding, const ActiveQuery& query,
                                       bool is_index_rebuild = false);

  const NodeContext& node_;
  IndexRebuilder index_rebuilder_{*this};
  BindingTable<SessionBinding> bindings_;
};

}  // namespace wakedb
