#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "cluster/clock_origin.h"
#include "cluster/peer_network.h"
#include "store/regional_stores.h"

namespace wakedb {

enum class NodeState : uint8_t { kActive, kDraining, kDown, kMaxValue = kDown };

// A node's offer to own the databases of a region whose heartbeats have all stopped.
struct FailoverOffer {
  std::string region;
  // The latency of the node's probes of that region's bucket.
  Duration distance{};
  // An offer is published shortly before the verdict, so that the first node to reach that does not
  // get every waiting database.
  bool is_confirmed = false;

  bool operator==(const FailoverOffer&) const = default;

  WAKEDB_FIELDS(region, distance, is_confirmed)
};

struct NodeStatus {
  NodeRef node;
  NodeState state = NodeState::kActive;
  bool is_clock_ahead = false;
  // It has found that its peers can serve what it cannot (docs/operations.md#resignation).
  bool has_resigned = false;
  std::vector<FailoverOffer> failover_offers;

  // Whether background work may be assigned to it.
  bool IsServing() const { return state == NodeState::kActive && !has_resigned; }
  bool operator==(const NodeStatus&) const = default;
};

struct NodeLoad {
  int64_t utilization_percent = 0;
  // Whether other nodes may hand databases to it.
  bool accepts_databases = false;

  WAKEDB_FIELDS(utilization_percent, accepts_databases)
};

struct PeerLoad {
  NodeRef node;
  NodeLoad load;
};

struct SuspectedStream {
  NodeRef node;
  StreamId stream_id;
  bool refuses_connections = false;
  // What the node last reported for this stream.
  std::optional<SlotNumber> next_slot;
};

struct MembershipOptions {
  Duration heartbeat_interval = 500ms;
  // A node is down when its heartbeat is seen unchanged for this long on the observer's clock.
  Duration failure_timeout = 2s;
};

// This node's view of the cluster, built from heartbeats in the store. The view steers routing and
// takeover policy; safety never depends on it. It lives as long as the process. Thread-safe.
// Only the functions that take a deadline suspend.
//
// A suspect is a node of this region that has stopped answering probes and is not down yet.
class Membership {
 public:
  // Runs on its own fiber whenever a node becomes a suspect.
  using SuspectHandler = std::function<void(const SuspectedStream&)>;
  // Returns the next slot of this node's live stream, if it has one. Must not suspend.
  using NextSlotSource = std::function<std::optional<SlotNumber>()>;

  virtual ~Membership() = default;

  // Sorted by node id.
  virtual std::vector<NodeStatus> ListNodes() = 0;

  // The regions whose heartbeats this node has ever listed, however old they were.
  virtual std::vector<std::string> ListDiscoveredRegions() = 0;

  // When a node of this region was last seen draining: kNoDeadline while one is, and
  // TimePoint::min() if none ever was. Lock-free.
  virtual TimePoint GetLastDrainTime() = 0;

  // Returns the active node of `region` with the highest rendezvous hash for the database, or null.
  // It skips suspects, so that the wake of a sleeping database does not wait for the verdict.
  virtual NodeRef GetPlacement(std::string_view region, std::string_view database_name) = 0;

  // The highest level that every node of every region reads. It only rises, and other nodes may see
  // it rise earlier, so it limits what this node introduces and never what it accepts. Lock-free.
  virtual FormatLevel GetFormatLevel() = 0;

  // This node's probes and its answers to probes carry `load` from now on.
  virtual void SetLocalLoad(NodeLoad load) = 0;
  // Returns the other active nodes of this region that currently answer probes, sorted by id.
  virtual std::vector<PeerLoad> ListPeerLoads() = 0;

  // Lock-free.
  virtual PeerClocks GetPeerClocks() = 0;
  // While `is_ahead`, no node's placement or ListPeerLoads() includes this one.
  virtual void SetClockAhead(bool is_ahead) = 0;

  // Returns the node's newest known incarnation, reading its heartbeat if the view lacks it.
  virtual Result<NodeRef> FindNode(std::string_view region, std::string_view node_id,
                                   TimePoint deadline) = 0;

  // Takeover policy: whether the node's heartbeat has stopped, or a heartbeat read during this call
  // no longer names `stream_id` or shows a resignation, or its region agrees that it is
  // unreachable. False if unknown. A stop does not count while a write outage of the node's bucket
  // may explain it. Makes no request while the view shows the node alive with that stream.
  virtual bool IsStreamAbandoned(std::string_view region, std::string_view node_id,
                                 StreamId stream_id, TimePoint deadline) = 0;

  // Whether the store has shown that the node's heartbeat stopped, and no newer one is known. Such
  // a node may still answer its peers. This node learns it of itself from them.
  virtual bool HasHeartbeatStopped(std::string_view node_id) = 0;
  // The end of the last gap in this node's own heartbeats that may have made it count as down: now
  // during one, and TimePoint::min() if there was none. Lock-free.
  virtual TimePoint GetLastHeartbeatGapTime() = 0;
  // Whether the other nodes of its region take its databases over: it has resigned, they agree that
  // it is unreachable, or its heartbeat has stopped while that of one of them advances. False
  // during an outage of the region's bucket.
  virtual bool IsReplaceable(std::string_view node_id) = 0;
  // Whether it has answered no probe for the failure timeout, while this node wrote heartbeats.
  virtual bool IsUnreachable(std::string_view node_id) = 0;

  // Whether this node is one of the few whose absence leaves its region without a broken or slow
  // link.
  virtual bool HasFaultyLinks() = 0;
  // A node that has resigned is in no placement, and its streams are abandoned. It needs format
  // level 4. Calls must not overlap.
  virtual void SetResigned(bool has_resigned) = 0;
  // ListNodes() shows them on every node once they are stored. It needs format level 4.
  virtual void SetFailoverOffers(std::vector<FailoverOffer> offers) = 0;

  // `handler` is called once for each live stream of the suspect. `get_next_slot` informs the
  // handlers of the other nodes.
  virtual void SetSuspectHandler(SuspectHandler handler, NextSlotSource get_next_slot) = 0;
  // Takes no lock while there is no suspect.
  virtual bool IsSuspect(std::string_view node_id) = 0;
  // Waits while the node is a suspect, for at most two failure timeouts from when it became one.
  // Returns whether it is down.
  virtual bool WaitWhileSuspect(std::string_view node_id, TimePoint deadline) = 0;

  // Names this node's live streams in its heartbeat, and waits until the store has it.
  virtual Status PublishStreams(std::vector<StreamId> stream_ids, TimePoint deadline) = 0;

  // Whether a newer process has taken this node's id, or the cluster's format level has passed this
  // node's. That is final. Lock-free.
  virtual bool IsEvicted() = 0;
  // Succeeds if a heartbeat that is written during this call shows that this process has the id.
  virtual Status ConfirmIncarnation(TimePoint deadline) = 0;
  // Ends the heartbeats of the processes below the cluster's format level, so that they can open no
  // further stream. Returns their streams, which the caller must close. Not reentrant.
  virtual std::vector<SuspectedStream> EvictOutdatedNodes(TimePoint deadline) = 0;

  // Announces a graceful shutdown: kDraining removes this node from placement, and kDown is final.
  virtual Status PublishState(NodeState state, TimePoint deadline) = 0;
};

// Writes the first heartbeat, loads the view and announces the node to its peers.
Result<std::unique_ptr<Membership>> JoinCluster(const RegionalStores& stores, PeerNetwork& peers,
                                                const MembershipOptions& options,
                                                TimePoint deadline);

}  // namespace wakedb
