#pragma once

#include <map>
#include <memory>

#include "database/replication/replica.h"

namespace wakedb {

// The replicas' side of pushed replication (F3), with one channel per owner's node. Thread-safe.
class Subscriber {
 public:
  explicit Subscriber(const NodeContext& node) : node_(node) {}

  // Feeds `replica` from `owner` until its epoch ends or the replica is closed. Fails if the owner
  // cannot be reached. `epoch` is that of the replica's last manifest.
  Status FollowOwner(const NodeRef& owner, Epoch epoch, const std::shared_ptr<Replica>& replica);

  // Whether a channel to `owner` is open. If not, starts opening one. Never suspends.
  bool IsConnected(const NodeRef& owner);

 private:
  class Link;

  std::shared_ptr<Link> GetLink(const NodeRef& owner);

  const NodeContext& node_;
  std::mutex mutex_;
  // By the owner's incarnation.
  std::map<UniqueId, std::shared_ptr<Link>> links_;
};

}  // namespace wakedb
