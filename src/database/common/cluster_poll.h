#pragma once

#include "database/common/node_context.h"

namespace wakedb {

// Sends `message` concurrently to each node that is not down, and passes each reply to
// `visit_reply`. `handle_locally` answers for this node. Returns the ids of the nodes that sent no
// valid reply within `timeout`.
template <typename Reply>
std::vector<std::string> PollNodes(const NodeContext& node, PeerMethod method,
                                   const std::string& message, Duration timeout,
                                   const std::function<Result<std::string>()>& handle_locally,
                                   const std::function<void(const Reply&)>& visit_reply) {
  const auto poll_node = [&](const NodeInfo& target) -> Status {
    ASSIGN_OR_RETURN(
        const std::string bytes,
        target.id == node.GetLocalNode().id
            ? handle_locally()
            : node.peers.CallPeer(target, method, message, GetTime() + timeout, nullptr));
    ASSIGN_OR_RETURN(const Reply reply, DeserializeValue<Reply>(bytes, "peer reply"));
    visit_reply(reply);
    return {};
  };
  std::vector<std::string> missing_node_ids;
  TaskGroup group;
  for (const NodeStatus& status : node.membership.ListNodes()) {
    if (status.state == NodeState::kDown) continue;
    group.SpawnTask([&, target = status.node] {
      if (!poll_node(*target)) missing_node_ids.push_back(target->id);
    });
  }
  group.JoinAll();
  return missing_node_ids;
}

}  // namespace wakedb
