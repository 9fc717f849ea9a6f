#pragma once

#include <map>
#include <mutex>

#include "database/common/node_context.h"

namespace wakedb {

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
  // Whether a hand-off has assigned the database to this node.
  bool IsAssignedLocally(const std::string& name);

  // Sends the database's next wake to `assignee`, which may be this node.
  void AssignWake(const std::string& name, NodeRef assignee);
  // Sends wakes without an assignment to one of `targets`, unless it is empty.
  void SetDefaultTargets(std::vector<NodeRef> targets);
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
};

}  // namespace wakedb
