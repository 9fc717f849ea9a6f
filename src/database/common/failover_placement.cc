#include "database/common/failover_placement.h"

#include <algorithm>

#include "cluster/placement.h"

namespace wakedb {

NodeRef SelectFailoverNode(Membership& membership, std::string_view primary_region,
                           const DatabasePolicy& policy, std::string_view database_name) {
  struct Candidate {
    NodeRef node;
    FailoverOffer offer;
  };
  std::vector<Candidate> candidates;
  for (const NodeStatus& status : membership.ListNodes()) {
    const auto offer =
        std::ranges::find(status.failover_offers, primary_region, &FailoverOffer::region);
    if (offer != status.failover_offers.end() && status.IsServing() && !status.is_clock_ahead &&
        !membership.IsSuspect(status.node->id) && policy.AllowsRegion(status.node->region)) {
      candidates.push_back({status.node, *offer});
    }
  }
  if (candidates.empty()) return nullptr;
  const NodeRef nearest = std::ranges::min(candidates, {}, [](const Candidate& candidate) {
                            return candidate.offer.distance;
                          }).node;
  std::erase_if(candidates,
                [&](const Candidate& other) { return other.node->region != nearest->region; });
  const Candidate& selected = *SelectPlacement(
      candidates, database_name,
      [](const Candidate& candidate) { return std::string_view(candidate.node->id); });
  return selected.offer.is_confirmed ? selected.node : nullptr;
}

}  // namespace wakedb
