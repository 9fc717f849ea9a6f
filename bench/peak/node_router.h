#pragma once

#include <atomic>
#include <deque>

#include "bench/core/endpoint.h"
#include "bench/core/hrana.h"

namespace wakedb::bench {

struct RoutedNode {
  std::string id;
  size_t region_index = 0;
  Endpoint endpoint;
  std::atomic<bool> is_healthy = true;
  // When the last successful health check was sent.
  std::atomic<TimePoint> last_healthy_time;
};

// One request with its expected answers.
struct EncodedPipeline {
  EncodedPipeline(std::vector<Query> pipeline_queries, QueryGrouping query_grouping)
      : queries(std::move(pipeline_queries)),
        grouping(query_grouping),
        body(EncodePipeline(queries, grouping)) {}

  std::vector<Query> queries;
  // Writes are kTransaction and reads are kIndependent.
  QueryGrouping grouping;
  std::string body;
};

// The load balancers of all regions. Each checks its nodes' health, and hashes a database's name
// over the healthy ones as the cluster does. Callable from any worker.
class NodeRouter {
 public:
  // An operation is neither sent nor retried later than this after its scheduled time.
  static constexpr Duration kOperationTimeout = 10s;

  // Uses the active nodes that `any_node` lists.
  static Result<std::unique_ptr<NodeRouter>> DiscoverNodes(const Endpoint& any_node,
                                                           const std::string& bearer_token);

  // Sorted.
  const std::vector<std::string>& GetRegions() const { return regions_; }
  const std::deque<RoutedNode>& GetNodes() const { return nodes_; }
  // Returns null if the region has no healthy node.
  const RoutedNode* SelectNode(size_t region_index, std::string_view database) const;

  void RunHealthChecks(const std::atomic<bool>& is_finished);

  // Checks the rows of the answer. Retries after a refusal, and a read after a timeout too. A write
  // that may have been executed fails with kOutcomeUnknown.
  void SendPipeline(size_t region_index, const std::string& database,
                    const EncodedPipeline& pipeline, const Freshness& freshness, TimePoint deadline,
                    Outcome& outcome) const;

 private:
  std::vector<std::string> regions_;
  std::deque<RoutedNode> nodes_;
  std::vector<std::vector<const RoutedNode*>> nodes_by_region_;
};

}  // namespace wakedb::bench
