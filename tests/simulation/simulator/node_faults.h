#pragma once

#include "cluster/membership.h"
#include "store/object_store.h"

namespace wakedb {

// The current faults in one node's access to the store and in its view of the cluster.
struct NodeFaults {
  bool drops_store_requests = false;
  bool drops_store_replies = false;
  bool drops_log_requests = false;
  // For the requests whose key has `impaired_key_part`.
  Duration store_delay{};
  bool refuses_store_writes = false;
  std::string impaired_key_part;
  // The node places every database on itself and considers every other node's stream abandoned.
  bool suspects_all_nodes = false;
  // Other nodes seem to have capacity for any database, so an overloaded node hands off all of
  // them.
  bool underestimates_peer_load = false;
  mutable size_t resignation_count = 0;
  mutable size_t failover_offer_count = 0;
  size_t wall_clock_jump_count = 0;
  // If set, runs in the node's process before each store request and after each reply.
  std::function<void(const std::string& key)> observe_store_access;
};

// `faults` must outlive the results.
std::shared_ptr<ObjectStore> CreateFaultyStore(std::shared_ptr<ObjectStore> backend,
                                               const NodeFaults& faults);
std::unique_ptr<Membership> CreateFaultyMembership(NodeRef local_node,
                                                   std::unique_ptr<Membership> backend,
                                                   const NodeFaults& faults);

}  // namespace wakedb
