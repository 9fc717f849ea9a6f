#include "bench/peak/node_router.h"

#include <spdlog/spdlog.h>

#include <map>
#include <nlohmann/json.hpp>

#include "cluster/placement.h"
#include "runtime/sync.h"

namespace wakedb::bench {
namespace {

constexpr Duration kHealthCheckInterval = 100ms;
constexpr Duration kHealthCheckTimeout = 1s;

}  // namespace

Result<std::unique_ptr<NodeRouter>> NodeRouter::DiscoverNodes(const Endpoint& any_node,
                                                              const std::string& bearer_token,
                                                              ClientOptions options) try {
  ASSIGN_OR_RETURN(const Json listing, any_node.CallJson("GET", "/admin/v1/nodes"));
  std::map<std::string, std::vector<Json>> entries_by_region;
  for (const Json& entry : listing.at("nodes")) {
    if (entry.at("state") == "active") entries_by_region[entry.at("region")].push_back(entry);
  }
  auto router = std::make_unique<NodeRouter>();
  router->options_ = std::move(options);
  for (const auto& [region, entries] : entries_by_region) {
    router->nodes_by_region_.emplace_back();
    for (const Json& entry : entries) {
      RoutedNode& node = router->nodes_.emplace_back();
      node.id = entry.at("id");
      node.region_index = router->regions_.size();
      ASSIGN_OR_RETURN(node.endpoint, Endpoint::CreateFromUrl(entry.at("url"), bearer_token));
      node.endpoint.DisableRetries();
      router->nodes_by_region_.back().push_back(&node);
    }
    router->regions_.push_back(region);
  }
  if (router->nodes_.empty())
    return MakeError(ErrorCode::kUnavailable, "{} lists no active node", any_node.GetUrl());
  return router;
} catch (const Json::exception& exception) {
  return MakeError(ErrorCode::kInternal, "malformed node list from {}: {}", any_node.GetUrl(),
                   exception.what());
}

absl::InlinedVector<const RoutedNode*, 32> NodeRouter::ListHealthyNodes(size_t region_index) const {
  absl::InlinedVector<const RoutedNode*, 32> nodes;
  for (const RoutedNode* node : nodes_by_region_[region_index]) {
    if (node->is_healthy) nodes.push_back(node);
  }
  return nodes;
}

const RoutedNode* NodeRouter::FindPlacement(size_t region_index, std::string_view database) const {
  const auto nodes = ListHealthyNodes(region_index);
  return nodes.empty() ? nullptr : *SelectPlacement(nodes, database, &RoutedNode::id);
}

const RoutedNode* NodeRouter::SelectNode(size_t region_index, std::string_view database) const {
  if (!options_.uses_round_robin) return FindPlacement(region_index, database);
  const auto nodes = ListHealthyNodes(region_index);
  return nodes.empty() ? nullptr : nodes[request_count_++ % nodes.size()];
}

void NodeRouter::RunHealthChecks(const std::atomic<bool>& is_finished) {
  TaskGroup tasks;
  for (RoutedNode& node : nodes_) {
    tasks.SpawnTask([&] {
      for (; !is_finished; SleepFor(kHealthCheckInterval)) {
        const TimePoint send_time = GetTime();
        const bool is_healthy = node.endpoint.CheckTarget("/readyz", kHealthCheckTimeout);
        if (is_healthy) node.last_healthy_time = send_time;
        if (node.is_healthy.exchange(is_healthy) != is_healthy)
          spdlog::info("node_health_changed node={} is_healthy={}", node.id, is_healthy);
      }
    });
  }
}

}  // namespace wakedb::bench
