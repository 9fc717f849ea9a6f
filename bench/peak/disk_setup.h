#pragma once

// Puts a fleet of forks on the nodes' disks. Each fork is pinned and reads its source's file, so a
// node needs one physical copy of each source. The sources are not pinned during the load, so a
// disk that is replaced then gets none, and each fork counts in full there.

#include "bench/core/cluster.h"
#include "bench/peak/node_router.h"

namespace wakedb::bench {

class DiskSetup {
 public:
  DiskSetup(const NodeRouter& router, size_t region_index);

  // Returns `prefix` with a suffix that makes the region's first two nodes the database's first and
  // second in rendezvous order. No other node is then offered a copy of it.
  std::string SelectSourceName(const std::string& prefix) const { return SelectName(prefix, 1); }

  // Returns once each node of the region has each of `sources`.
  Status CopySources(std::span<const std::string> sources) const;
  Status CreatePinnedFork(const std::string& name, const std::string& source) const;
  // Returns once the region's nodes have the first and second copies of `forks`. If the disks
  // stop filling, it pins the forks once more.
  Status WaitForForks(size_t source_count, std::span<const std::string> forks) const;

 private:
  std::string SelectName(const std::string& prefix, size_t second_node_index) const;
  Result<Json> CallAdmin(std::string_view method, const std::string& database,
                         std::string_view body = "") const;
  // Polls until `is_reached` accepts the values of `metric` on the region's nodes, or until they
  // have not changed for `timeout`.
  Status WaitForMetric(std::string_view metric, Duration timeout,
                       const std::function<bool(std::span<const double>)>& is_reached) const;

  // Sorted by the length of the id, then by the id.
  std::vector<const RoutedNode*> nodes_;
  // Parallel to `nodes_`. Unlike the router's, these retry.
  std::vector<Endpoint> endpoints_;
};

}  // namespace wakedb::bench
