#pragma once

#include "base/envelope.h"
#include "cluster/membership.h"
#include "runtime/sync.h"

namespace wakedb {

// Not partitioned by hash, so that one LIST finds all nodes of a bucket.
inline constexpr std::string_view kHeartbeatPrefix = "nodes/";

inline std::string MakeHeartbeatKey(std::string_view region, std::string_view node_id) {
  return fmt::format("{}{}/{}", kHeartbeatPrefix, region, node_id);
}

// The longest timeout of a request for a heartbeat. It exceeds `failure_timeout` only while `store`
// answers slowly, so a request that an outage has dropped does not delay the recovery.
Duration GetMaxHeartbeatTimeout(ObjectStore& store, Duration failure_timeout);

// What a node observes of the peer network.
struct ReachabilityReport {
  // Incarnations in its region that have answered no probe for the failure timeout.
  std::vector<UniqueId> silent_nodes;
  // Incarnations in its region whose port refuses connections.
  std::vector<UniqueId> refusing_nodes;
  // The number of nodes whose probes reach it.
  uint32_t prober_count = 0;
  // Incarnations in its region whose last answer took over a heartbeat interval.
  std::vector<UniqueId> slow_nodes;
  // One of `silent_nodes` has not answered since a gap in this node's own heartbeats.
  bool follows_outage = false;

  WAKEDB_FIELDS(silent_nodes, refusing_nodes, prober_count)
  WAKEDB_FIELDS_V4(slow_nodes)
  WAKEDB_FIELDS_V5(follows_outage)
};

struct Heartbeat {
  static constexpr ObjectFormat kFormat{"WKHB", 1};

  NodeInfo node;
  // Orders the incarnations of one node id.
  uint64_t generation = 0;
  // Orders the heartbeats of one incarnation.
  uint64_t sequence = 0;
  // Only keeps a long-dead node out of placement while it is first observed.
  WallTime wall_time;
  NodeState state = NodeState::kActive;
  std::vector<StreamId> stream_ids;
  ReachabilityReport reachability;
  // Counts the resignations and the returns, so it is odd while the node has resigned.
  uint64_t resignation_sequence = 0;
  std::vector<FailoverOffer> failover_offers;

  WAKEDB_FIELDS(node, generation, sequence, wall_time, state, stream_ids, reachability)
  WAKEDB_FIELDS_V4(resignation_sequence, failover_offers)
};

// Rewrites this node's heartbeat periodically and after each change. Every write is a CAS, so one
// that lands late cannot replace a newer heartbeat and drop a stream from it. It lives as long as
// the process. Thread-safe.
class HeartbeatWriter {
 public:
  // Receives each heartbeat that is known to be stored.
  using ConfirmationHandler = std::function<void(const Heartbeat&)>;

  HeartbeatWriter(ObjectStore& store, const NodeInfo& node, const MembershipOptions& options,
                  ConfirmationHandler handle_confirmation);

  // Replaces the heartbeat of any earlier incarnation.
  Status WriteFirstHeartbeat(TimePoint deadline);
  // The heartbeat that WriteFirstHeartbeat() replaced.
  const std::optional<Heartbeat>& GetPredecessor() const { return predecessor_; }
  // Returns true after kDown is stored, or false after a newer incarnation has replaced this one.
  bool WriteHeartbeats();

  void SetReachability(ReachabilityReport report);
  // Applies `change` and waits until the store has it. kFenced means that writing has ended.
  Status PublishChange(const std::function<void(Heartbeat&)>& change, TimePoint deadline);

 private:
  Status WriteHeartbeat();
  Status ReadCondition();
  void ConfirmHeartbeat(const Heartbeat& heartbeat);
  StoreContext MakeStoreContext() const;

  ObjectStore& store_;
  const std::string key_;
  const UniqueId incarnation_;
  const MembershipOptions options_;
  const ConfirmationHandler handle_confirmation_;

  // Only the writing fiber uses these. The condition is unknown after a failed write.
  std::optional<PutCondition> condition_;
  Duration request_timeout_;
  uint64_t generation_ = 0;
  std::optional<Heartbeat> predecessor_;

  std::mutex mutex_;
  ConditionVariable changed_;
  Heartbeat next_heartbeat_;
  Heartbeat confirmed_heartbeat_;
  bool has_urgent_change_ = false;
  bool ended_ = false;
};

}  // namespace wakedb
