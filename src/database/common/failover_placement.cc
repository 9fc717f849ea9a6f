#include "database/common/failover_placement.h"

#include <algorithm>

#include "cluster/placement.h"

namespace wakedb {

NodeRef SelectFailoverNode(Membership& membership, std::string_view primary_region,
                           std::string_view database_name) {
  std::vector<NodeRef> candidates;
  std::pair nearest(Duration::max(), std::string());
  for (const NodeStatus& status : membership.ListNodes()) {
    const auto offer =
        std::ranges::find(status.failover_offers, primary_region, &FailoverOffer::region);
    if (offer == status.failover_offers.end() || !status.IsServing() || status.is_clock_ahead ||
        membership.IsSuspect(status.node->id)) {
      continue;
    }
    candidates.push_back(status.node);
    nearest = std::min(nearest, std::pair(offer->distance, status.node->region));
  }
  std::erase_if(candidates, [&](const NodeRef& node) { return node->region != nearest.second; });
  return candidates.empty() ? nullptr : *SelectPlacement(candidates, database_name, &NodeInfo::id);
}

}  // namespace wakedb
