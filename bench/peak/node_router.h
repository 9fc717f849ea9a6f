#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <deque>

#include "bench/core/endpoint.h"

namespace wakedb::bench {

struct RoutedNode {
  std::string id;
  size_t region_index = 0;
  Endpoint endpoint;
  std::atomic<bool> is_healthy = true;
  // When the last successful health check was sent.
  std::atomic<TimePoint> last_healthy_time;
};

struct ClientOptions {
  // Ignores the database's name when it selects a node.
  bool uses_round_robin = false;
  bool uses_websocket = false;
  // If set, signs a token for each database. Otherwise all requests use the run's token.
  std::string private_key_pem;
};

// The load balancers of all regions. Each checks its nodes' health, and hashes a database's name
// over the healthy ones as the cluster does. Callable from any worker.
class NodeRouter {
 public:
  // An operation is neither sent nor retried later than this after its scheduled time.
  static constexpr Duration kOperationTimeout = 10s;

  // Uses the active nodes that `any_node` lists.
  static Result<std::unique_ptr<NodeRouter>> DiscoverNodes(const Endpoint& any_node,
                                                           const std::string& bearer_token,
                                                           ClientOptions options);

  const ClientOptions& GetOptions() const { return options_; }
  // Sorted.
  const std::vector<std::string>& GetRegions() const { return regions_; }
  const std::deque<RoutedNode>& GetNodes() const { return nodes_; }
  // These return null if the region has no healthy node. They differ only with `uses_round_robin`.
  const RoutedNode* FindPlacement(size_t region_index, std::string_view database) const;
  const RoutedNode* SelectNode(size_t region_index, std::string_view database) const;

  void RunHealthChecks(const std::atomic<bool>& is_finished);

 private:
  absl::InlinedVector<const RoutedNode*, 32> ListHealthyNodes(size_t region_index) const;

  ClientOptions options_;
  mutable std::atomic<size_t> request_count_ = 0;
  std::vector<std::string> regions_;
  std::deque<RoutedNode> nodes_;
  std::vector<std::vector<const RoutedNode*>> nodes_by_region_;
};

}  // namespace wakedb::bench
