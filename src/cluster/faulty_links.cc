#include "cluster/faulty_links.h"

#include <algorithm>

namespace wakedb {
namespace {

bool ReportsFault(const Heartbeat& reporter, const Heartbeat& subject) {
  const ReachabilityReport& report = reporter.reachability;
  const UniqueId incarnation = subject.node.incarnation;
  return std::ranges::count(report.silent_nodes, incarnation) > 0 ||
         std::ranges::count(report.slow_nodes, incarnation) > 0;
}

}  // namespace

// A greedy vertex cover.
std::vector<std::string> SelectNodesWithFaultyLinks(std::vector<const Heartbeat*> heartbeats) {
  const auto count_faulty_links = [&](const Heartbeat* node) {
    return std::ranges::count_if(heartbeats, [&](const Heartbeat* peer) {
      return ReportsFault(*node, *peer) || ReportsFault(*peer, *node);
    });
  };
  std::vector<std::string> node_ids;
  while (node_ids.size() < heartbeats.size()) {
    // Of equal nodes, one that has already resigned costs no further takeover.
    const auto worst = std::ranges::max_element(heartbeats, {}, [&](const Heartbeat* node) {
      return std::tuple(count_faulty_links(node), node->resignation_sequence % 2,
                        std::string_view(node->node.id));
    });
    if (count_faulty_links(*worst) == 0) return node_ids;
    node_ids.push_back((*worst)->node.id);
    heartbeats.erase(worst);
  }
  return {};
}

}  // namespace wakedb
