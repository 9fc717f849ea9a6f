#include "cluster/eviction.h"

namespace wakedb {

Result<Heartbeat> FenceHeartbeat(ObjectStore& store, const NodeInfo& node, TimePoint deadline) {
  const std::string key = MakeHeartbeatKey(node.region, node.id);
  ASSIGN_OR_RETURN(const StoredObject object, store.GetObject(key, std::nullopt, {deadline}));
  ASSIGN_OR_RETURN(Heartbeat heartbeat, DecodeObject<Heartbeat>(object.bytes, key));
  if (heartbeat.node.incarnation != node.incarnation)
    return MakeError(ErrorCode::kPreconditionFailed, "heartbeat {} has another incarnation", key);
  if (heartbeat.state == NodeState::kDown) return heartbeat;
  heartbeat.state = NodeState::kDown;
  ++heartbeat.generation;
  RETURN_IF_ERROR(store.PutObject(key, ShareBytes(EncodeObject(heartbeat)),
                                  PutCondition::RequireEtag(object.etag), {deadline}));
  return heartbeat;
}

}  // namespace wakedb
