#pragma once

#include <map>
#include <mutex>

#include "database/common/node_context.h"

namespace wakedb {

struct WakeShare {
  NodeRef node;
  // Of the wakes from this node's disk whose second node in rendezvous order is `node`.
  double fraction = 0;
};

// The exceptions to rendezvous placement. Requests for a sleeping database reach the node that
// hashing selects, and only that node passes a wake on, so wakes do not circulate. An assignment is
// advice: the manifest's compare-and-swap decides ownership. Thread-safe; never suspends.
class WakeAssignments {
 public:
  explicit WakeAssignments(const NodeContext& node) : node_(node) {}

  // Returns the node that should wake the sleeping database, or null if this one should.
  NodeRef SelectOtherNode(const std::string& name);
  // False if SelectOtherNode() would return null. Computes no placement and changes nothing.
  bool MaySelectOtherNode(const std::string& name);
  // For a database without an assignment that is asleep on this node's disk. Returns the node that
  // should wake it instead, which PassWake() then assigns, or null. The result is random.
  NodeRef SelectSecondNode(const std::string& name);
  void PassWake(const std::string& name, NodeRef assignee);
  // Whether a hand-off has assigned the database to this node.
  bool IsAssignedLocally(const std::string& name);

  // Sends the database's next wake to `assignee`, which may be this node.
  void AssignWake(const std::string& name, NodeRef assignee);
  // Sends each wake without an assignment to the first of `default_targets` in rendezvous order,
  // unless that is empty. `shares` has all active peers of this region.
  void SetTargets(std::vector<NodeRef> default_targets, std::vector<WakeShare> shares);
  void EraseExpiredAssignments();

 private:
  struct Assignment {
    NodeRef assignee;
    TimePoint creation_time;
    std::optional<TimePoint> first_use_time;
  };

  bool IsPlacedLocally(const std::string& name) const;
  // Whether the assignee is another node that still has time to claim the database.
  bool IsPendingElsewhere(const Assignment& assignment) const;

  const NodeContext& node_;
  std::mutex mutex_;
  std::map<std::string, Assignment> assignments_;
  std::vector<NodeRef> default_targets_;
  std::vector<WakeShare> shares_;
};

}  // namespace wakedb
