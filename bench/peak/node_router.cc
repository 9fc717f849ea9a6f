#include "bench/peak/node_router.h"

#include <absl/container/inlined_vector.h>
#include <spdlog/spdlog.h>

#include <map>
#include <nlohmann/json.hpp>

#include "cluster/placement.h"
#include "runtime/sync.h"

namespace wakedb::bench {
namespace {

constexpr Duration kHealthCheckInterval = 100ms;
constexpr Duration kHealthCheckTimeout = 1s;
constexpr Duration kReadAttemptTimeout = 3s;
// Outlasts a pause of 30 s, so that the answers of a deposed primary are checked too.
constexpr Duration kWriteAttemptTimeout = 40s;
// The value of the nodes' Retry-After header.
constexpr Duration kRefusalDelay = 1s;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

Result<std::unique_ptr<NodeRouter>> NodeRouter::DiscoverNodes(const Endpoint& any_node,
                                                              const std::string& bearer_token) try {
  ASSIGN_OR_RETURN(const Json listing, any_node.CallJson("GET", "/admin/v1/nodes"));
  std::map<std::string, std::vector<Json>> entries_by_region;
  for (const Json& entry : listing.at("nodes")) {
    if (entry.at("state") == "active") entries_by_region[entry.at("region")].push_back(entry);
  }
  auto router = std::make_unique<NodeRouter>();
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

const RoutedNode* NodeRouter::SelectNode(size_t region_index, std::string_view database) const {
  absl::InlinedVector<const RoutedNode*, 32> healthy_nodes;
  for (const RoutedNode* node : nodes_by_region_[region_index]) {
    if (node->is_healthy) healthy_nodes.push_back(node);
  }
  return healthy_nodes.empty() ? nullptr
                               : *SelectPlacement(healthy_nodes, database, &RoutedNode::id);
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

void NodeRouter::SendPipeline(size_t region_index, const std::string& database,
                              const EncodedPipeline& pipeline, const Freshness& freshness,
                              TimePoint deadline, Outcome& outcome) const {
  const bool is_write = pipeline.grouping == QueryGrouping::kTransaction;
  std::string last_error;
  for (; GetTime() < deadline; SleepFor(AddJitter(kRetryDelay)), ++outcome.retry_count) {
    const RoutedNode* const node = SelectNode(region_index, database);
    if (node == nullptr) continue;
    const Result<HttpResponse> response = node->endpoint.SendRequest(
        BuildPipelineRequest(database, pipeline.body, freshness), outcome.retry_count,
        is_write ? kWriteAttemptTimeout : kReadAttemptTimeout);
    if (response) {
      ReadPipelineHeaders(response->headers, outcome);
      outcome.status = CheckPipelineResponse(response->body, pipeline.queries, pipeline.grouping);
      return;
    }
    const ErrorCode code = response.error().code;
    if (!IsRetryable(code) && (is_write || code != ErrorCode::kOutcomeUnknown)) {
      outcome.status = std::unexpected(response.error());
      return;
    }
    last_error = response.error().message;
    if (code == ErrorCode::kOverloaded) SleepFor(kRefusalDelay);
  }
  outcome.status = MakeError(ErrorCode::kTimeout, "no answer before the deadline; last error: {}",
                             last_error.empty() ? "none" : last_error);
}

}  // namespace wakedb::bench
