#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "database/replication/replica.h"

namespace wakedb {

// Runs stateless reads on this node's replicas. Thread-safe.
//
// Each page miss of a replica costs a round trip to a distant bucket, while forwarding costs one in
// all. A read therefore uses cached pages only. After a miss it is forwarded, and runs again in the
// background to fetch its pages.
class ReplicaExecutor {
 public:
  // Asks the primary to rebuild the stale indexes. Never suspends.
  using RebuildRequester = std::function<void(const std::string& database_name)>;

  ReplicaExecutor(const NodeContext& node, RebuildRequester request_rebuild)
      : node_(node), request_rebuild_(std::move(request_rebuild)) {}

  // Returns nothing if the query should be forwarded.
  std::optional<Result<QueryAnswer>> TryExecuteQuery(const std::shared_ptr<Replica>& replica,
                                                     const ActiveQuery& query);

 private:
  void StartWarming(const std::shared_ptr<Replica>& replica, const ActiveQuery& query);

  const NodeContext& node_;
  const RebuildRequester request_rebuild_;
};

}  // namespace wakedb
