#pragma once

#include <vector>

#include "database/primary/wake_assignments.h"

namespace wakedb {

// The utilization from which a node sheds load.
inline constexpr double kOverloadPercent = 80;

// The utilization of a region's nodes after the moves that this node has planned so far.
// Its margins ensure that no move gives a reason for the reverse move (journal/skew.md).
class LoadProjection {
 public:
  LoadProjection(double local_percent, const std::vector<PeerLoad>& peers);

  // Returns the nodes that can take a small database.
  std::vector<NodeRef> ListTargets() const;
  // Returns each peer with the fraction that it should take of the wakes whose second node it is.
  std::vector<WakeShare> ListWakeShares() const;
  // Returns the node that should take a database that causes `percent` of utilization, or null.
  NodeRef PlanMove(double percent);
  // Returns whether `node` should take such a database.
  bool PlanMoveTo(const NodeInfo& node, double percent);

 private:
  struct Target {
    NodeRef node;
    double percent = 0;
    bool accepts_databases = false;
  };

  bool CanMove(const Target& target, double percent) const;

  double local_percent_;
  std::vector<Target> targets_;
  // Includes this node.
  int overloaded_count_ = 1;
};

}  // namespace wakedb
