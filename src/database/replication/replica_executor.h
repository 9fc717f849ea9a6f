#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>

#include "database/replication/miss_filter.h"
#include "database/replication/replica.h"

namespace wakedb {

// Runs stateless reads on this node's replicas. Thread-safe.
//
// Each page miss of a replica costs a round trip to a distant bucket, while forwarding costs one in
// all. A read therefore uses cached pages only. After a miss it is forwarded, and runs again in the
// background to fetch its pages. For a large database in another region that needs a repeated miss.
class ReplicaExecutor {
 public:
  explicit ReplicaExecutor(const NodeContext& node) : node_(node) {}

  // Returns nothing if the query should be forwarded. For a query that needs a stale index, it
  // calls `try_forward`, and returns nothing if that returns true. Otherwise the query scans.
  // The timeout that it passes ends the forward only once a scan has answered the query.
  std::optional<Result<QueryAnswer>> TryExecuteQuery(
      const std::shared_ptr<Replica>& replica, const ActiveQuery& query,
      absl::FunctionRef<bool(const ResponseTimeout&)> try_forward);

 private:
  // `page_number` is the first page that the query has missed.
  void WarmAtRepeatedMiss(const std::shared_ptr<Replica>& replica, const ActiveQuery& query,
                          PageNumber page_number, bool is_interior);
  void StartWarming(const std::shared_ptr<Replica>& replica, const ActiveQuery& query);

  const NodeContext& node_;
  MissFilter misses_;
};

}  // namespace wakedb
