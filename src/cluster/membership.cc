#include "cluster/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <shared_mutex>

#include "base/metrics.h"
#include "cluster/clock_origin.h"
#include "cluster/eviction.h"
#include "cluster/failure_detector.h"
#include "cluster/format_negotiator.h"
#include "cluster/heartbeat_reader.h"
#include "cluster/placement_table.h"
#include "cluster/suspect_tracker.h"
#include "runtime/read_mostly_mutex.h"

namespace wakedb {
namespace {

// Announcements carry changes. Listing only repairs what a partition or concurrent joins hid.
constexpr Duration kMaxListInterval = 30s;
constexpr Duration kListTimeout = 5s;
constexpr Duration kMaxListedAge = 1min;
// Less than the time that a peer waits for a step of its handshake.
constexpr Duration kPeerCheckTimeout = 750ms;
constexpr size_t kMaxConcurrentReads = 64;

// The request and the response of PeerMethod::kMembership: a probe, or an announcement to all.
struct MembershipMessage {
  // The sender's newest stored heartbeat.
  Heartbeat heartbeat;
  NodeState state = NodeState::kActive;
  // Another node's heartbeat that the sender has just seen stop.
  std::optional<Heartbeat> stopped_heartbeat;
  NodeLoad load;
  std::optional<SlotNumber> next_slot;
  Duration failure_timeout{};
  // The sender's clock. Below format level 4, that of `heartbeat` stands in for it.
  std::optional<WallTime> wall_time;
  bool is_clock_ahead = false;

  WAKEDB_FIELDS(heartbeat, state, stopped_heartbeat, load)
  WAKEDB_FIELDS_V2(next_slot)
  WAKEDB_FIELDS_V3(failure_timeout)
  WAKEDB_FIELDS_V4(wall_time, is_clock_ahead)
};

bool HasStream(const Member& member, StreamId stream_id) {
  return std::ranges::any_of(member.heartbeat.stream_ids,
                             std::bind_front(AreInSameStreamGroup, stream_id));
}

void ReportViewChange(const std::vector<NodeStatus>& previous,
                      const std::vector<NodeStatus>& current) {
  constexpr std::array kStateNames = {"active", "draining", "down"};
  for (const NodeStatus& status : current) {
    if (std::ranges::find(previous, status) != previous.end()) continue;
    spdlog::info("node_state node={} region={} state={}{}", status.node->id, status.node->region,
                 kStateNames[std::to_underlying(status.state)],
                 status.is_clock_ahead ? " clock=ahead" : "");
  }
  for (const NodeState state : {NodeState::kActive, NodeState::kDraining, NodeState::kDown}) {
    RegisterGauge("wakedb_cluster_nodes", "Nodes in this node's view of the cluster.",
                  {{"state", kStateNames[std::to_underlying(state)]}})
        .Set(std::ranges::count(current, state, &NodeStatus::state));
  }
}

class HeartbeatMembership final : public Membership {
 public:
  HeartbeatMembership(const RegionalStores& stores, PeerNetwork& peers,
                      const MembershipOptions& options)
      : stores_(stores),
        peers_(peers),
        local_node_(peers.GetLocalNode()),
        options_(options),
        writer_(stores.GetStore(local_node_->region), *local_node_, options,
                std::bind_front(&HeartbeatMembership::HandleLocalWrite, this)),
        reader_(stores, options.failure_timeout,
                std::bind_front(&HeartbeatMembership::HandleRead, this)),
        formats_(stores, local_node_->region, local_node_->GetFormatLevel()),
        detector_(local_node_, options) {}

  // Writes before it lists, so of two nodes that join together at least one sees the other.
  Status Join(TimePoint deadline) {
    RETURN_IF_ERROR(formats_.CheckLocalLevel(options_.failure_timeout, deadline));
    RETURN_IF_ERROR(writer_.WriteFirstHeartbeat(deadline));
    // From here on fibers refer to this object, so the join must not fail. An unreachable bucket
    // only delays the discovery of its nodes.
    peers_.SetRefusalHandler(std::bind_front(&HeartbeatMembership::HandleRefusal, this));
    peers_.SetPeerFilter({std::bind_front(&HeartbeatMembership::CheckConnection, this),
                          std::bind_front(&HeartbeatMembership::CheckCall, this)});
    peers_.SetCallHandler(PeerMethod::kMembership,
                          [this](std::string_view request, const ByteSink&) -> Result<std::string> {
                            RETURN_IF_ERROR(HandleMessage(request, std::nullopt));
                            return EncodeMessage();
                          });
    SpawnFiber([this] {
      if (!writer_.WriteHeartbeats()) is_superseded_ = true;
      SetLocalState(NodeState::kDown);
    });
    SpawnFiber([this] { RunTicks(); });
    TaskGroup listings;
    listings.SpawnTask([&] { formats_.StartNegotiation(deadline); });
    for (ObjectStore* store : stores_.GetDistinctStores()) {
      listings.SpawnTask([=, this] {
        const TimePoint list_deadline = std::min(deadline, GetTime() + kListTimeout);
        EtagMap etags;
        while (!DiscoverNodes(*store, etags, list_deadline) && GetTime() < list_deadline) {
          etags.clear();
          SleepFor(detector_.GetTickInterval());
        }
        SpawnFiber([=, this] { RunDiscovery(*store); });
      });
    }
    listings.JoinAll();
    AnnounceToAll()->WaitForValue(std::min(deadline, GetTime() + options_.heartbeat_interval));
    const std::lock_guard lock(mutex_);
    RefreshPeerClock();
    return {};
  }

  std::vector<NodeStatus> ListNodes() override {
    const std::lock_guard lock(mutex_);
    return view_;
  }

  TimePoint GetLastDrainTime() override { return last_drain_time_; }

  NodeRef GetPlacement(std::string_view region, std::string_view database_name) override {
    return placement_.GetPlacement(region, database_name);
  }

  FormatLevel GetFormatLevel() override { return formats_.GetLevel(); }

  void SetLocalLoad(NodeLoad load) override {
    const std::lock_guard lock(mutex_);
    detector_.GetLocalMember().load = load;
  }

  std::vector<PeerLoad> ListPeerLoads() override {
    std::vector<PeerLoad> loads;
    const std::lock_guard lock(mutex_);
    for (const auto& [id, member] : detector_.GetMembers()) {
      if (member.is_probed && member.node->region == local_node_->region &&
          member.state == NodeState::kActive && !detector_.IsDown(member) &&
          !member.is_clock_ahead && !IsOutdated(*member.node) &&
          member.answer_silence <= 2 * options_.heartbeat_interval) {
        loads.push_back({member.node, member.load});
      }
    }
    return loads;
  }

  std::optional<WallTime> GetPeerClockOrigin() override {
    const WallTime origin = peer_clock_origin_;
    return origin == WallTime::min() ? std::nullopt : std::optional(origin);
  }

  void SetClockAhead(bool is_ahead) override {
    const std::lock_guard lock(mutex_);
    detector_.GetLocalMember().is_clock_ahead = is_ahead;
    AnnounceToAll();
  }

  Result<NodeRef> FindNode(std::string_view region, std::string_view node_id,
                           TimePoint deadline) override {
    if (NodeRef node = FindKnownNode(node_id)) return node;
    RETURN_IF_ERROR(reader_.ReadSharedHeartbeat(region, node_id, deadline));
    if (NodeRef node = FindKnownNode(node_id)) return node;
    return MakeError(ErrorCode::kNotFound, "node {} has no heartbeat", node_id);
  }

  bool IsStreamAbandoned(std::string_view region, std::string_view node_id, StreamId stream_id,
                         TimePoint deadline) override {
    std::unique_lock lock(mutex_);
    const Member* member = detector_.FindMember(node_id);
    if (node_id == local_node_->id)
      return !member->HasEnded() && !is_superseded_ && !HasStream(*member, stream_id);
    if (member != nullptr && IsStreamLive(*member, stream_id)) return false;
    lock.unlock();
    // Even a node that the view shows as down may have resumed.
    const Status status = reader_.ReadSharedHeartbeat(region, node_id, deadline);
    if (status.HasError(ErrorCode::kNotFound) && !stores_.VerifyRegion(region, {deadline}))
      return false;
    lock.lock();
    member = detector_.FindMember(node_id);
    if (status.HasError(ErrorCode::kNotFound) || status.HasError(ErrorCode::kCorrupt)) {
      return member == nullptr || member->HasEnded();
    }
    if (!status || member == nullptr) return false;
    // This node could not seal the stream, whose writer may still answer reads.
    if (HasStream(*member, stream_id) && detector_.IsInLocalWriteOutage(*member)) return false;
    return !IsStreamLive(*member, stream_id);
  }

  bool HasHeartbeatStopped(std::string_view node_id) override {
    const std::shared_lock lock(stopped_ids_mutex_);
    return std::ranges::binary_search(stopped_ids_, node_id);
  }

  bool IsReplaceable(std::string_view node_id) override {
    const std::shared_lock lock(stopped_ids_mutex_);
    return std::ranges::binary_search(replaceable_ids_, node_id);
  }

  void SetSuspectHandler(SuspectHandler handler, NextSlotSource get_next_slot) override {
    const std::lock_guard lock(mutex_);
    suspects_.SetHandler(std::move(handler));
    get_next_slot_ = std::move(get_next_slot);
  }

  bool IsSuspect(std::string_view node_id) override { return suspects_.IsSuspect(node_id); }

  bool WaitWhileSuspect(std::string_view node_id, TimePoint deadline) override {
    suspects_.WaitWhileSuspect(node_id, 2 * options_.failure_timeout, deadline);
    const std::lock_guard lock(mutex_);
    const Member* member = detector_.FindMember(node_id);
    return member != nullptr && detector_.IsDown(*member);
  }

  Status PublishStreams(std::vector<StreamId> stream_ids, TimePoint deadline) override {
    return writer_.PublishChange(
        [&](Heartbeat& heartbeat) { heartbeat.stream_ids = std::move(stream_ids); }, deadline);
  }

  bool IsEvicted() override { return is_superseded_ || IsOutdated(*local_node_); }

  Status ConfirmIncarnation(TimePoint deadline) override {
    return writer_.PublishChange([](Heartbeat&) {}, deadline);
  }

  std::vector<SuspectedStream> EvictOutdatedNodes(TimePoint deadline) override {
    std::vector<SuspectedStream> streams;
    const auto add_streams = [&](const Heartbeat& heartbeat) {
      for (const StreamId stream_id : heartbeat.stream_ids)
        streams.push_back({std::make_shared<const NodeInfo>(heartbeat.node), stream_id});
    };
    // It no longer holds the level back, but it may still run.
    if (const auto& predecessor = writer_.GetPredecessor();
        predecessor && predecessor->state != NodeState::kDown && IsOutdated(predecessor->node) &&
        !std::exchange(is_predecessor_evicted_, true)) {
      add_streams(*predecessor);
    }
    for (const NodeStatus& status : ListNodes()) {
      const NodeRef& node = status.node;
      if (status.state == NodeState::kDown || node == local_node_ || !IsOutdated(*node)) continue;
      const auto heartbeat = FenceHeartbeat(stores_.GetStore(node->region), *node, deadline);
      if (!heartbeat) continue;
      HandleRead(node->id, heartbeat, GetTime());
      add_streams(*heartbeat);
    }
    return streams;
  }

  Status PublishState(NodeState state, TimePoint deadline) override {
    SetLocalState(state);
    const TimePoint announce_deadline = std::min(deadline, GetTime() + options_.heartbeat_interval);
    const auto announced = AnnounceToAll();
    Status status = writer_.PublishChange(
        [&](Heartbeat& heartbeat) { heartbeat.state = std::max(heartbeat.state, state); },
        deadline);
    announced->WaitForValue(announce_deadline);
    return status;
  }

 private:
  using EtagMap = std::map<std::string, std::string>;

  NodeRef FindKnownNode(std::string_view node_id) {
    const std::lock_guard lock(mutex_);
    const Member* member = detector_.FindMember(node_id);
    return member != nullptr ? member->node : nullptr;
  }

  // Needs mutex_.
  bool IsStreamLive(const Member& member, StreamId stream_id) const {
    return HasStream(member, stream_id) && !detector_.IsDown(member);
  }

  // Needs mutex_. Publishes the detector's conclusions and starts the probes that it asks for.
  void RefreshView() {
    for (auto& [id, member] : detector_.GetMembers()) {
      if (member.is_probed || !detector_.NeedsProbes(member)) continue;
      member.is_probed = true;
      SpawnSystemFiber([this, node = member.node] { RunProbes(node); });
    }
    RefreshStoppedIds();
    const bool have_suspects_changed = suspects_.RefreshSuspects(detector_, local_node_->region);
    std::vector<NodeStatus> view = detector_.ListNodes();
    if (view == view_ && !have_suspects_changed) return;
    ReportViewChange(view_, view);
    view_ = std::move(view);
    const bool has_draining_node = std::ranges::any_of(view_, [&](const NodeStatus& status) {
      return status.state == NodeState::kDraining && status.node->region == local_node_->region;
    });
    last_drain_time_ =
        has_draining_node ? kNoDeadline : std::min(last_drain_time_.load(), GetTime());
    placement_.SetNodes(SelectPlaceableNodes(view_));
  }

  // Needs mutex_.
  void RefreshPeerClock() {
    if (const auto origin = detector_.ComputeMedianClockOrigin()) peer_clock_origin_ = *origin;
  }

  // Needs mutex_.
  void RefreshStoppedIds() {
    std::vector<std::string> ids;
    std::vector<std::string> replaceable_ids;
    for (const auto& [id, member] : detector_.GetMembers()) {
      if (member.has_stopped) ids.push_back(id);
      if (detector_.IsReplaceable(member)) replaceable_ids.push_back(id);
    }
    if (ids == stopped_ids_ && replaceable_ids == replaceable_ids_) return;
    const std::lock_guard lock(stopped_ids_mutex_);
    stopped_ids_ = std::move(ids);
    replaceable_ids_ = std::move(replaceable_ids);
  }

  // Whether the node runs a release that cannot read what the cluster already writes.
  bool IsOutdated(const NodeInfo& node) const {
    return node.GetFormatLevel() < formats_.GetLevel();
  }

  std::vector<NodeStatus> SelectPlaceableNodes(std::vector<NodeStatus> nodes) const {
    std::erase_if(nodes, [&](const NodeStatus& status) {
      if (suspects_.IsSuspect(status.node->id)) return true;
      if (status.state != NodeState::kActive || !IsOutdated(*status.node)) return false;
      spdlog::error("node_outdated node={} format_level={}", status.node->id,
                    std::to_underlying(status.node->GetFormatLevel()));
      return true;
    });
    return nodes;
  }

  void SetLocalState(NodeState state) {
    const std::lock_guard lock(mutex_);
    Member& member = detector_.GetLocalMember();
    member.state = std::max(member.state, state);
    RefreshView();
  }

  void HandleLocalWrite(const Heartbeat& heartbeat) {
    const std::lock_guard lock(mutex_);
    const Member& member = detector_.GetLocalMember();
    // After such a gap the other nodes may consider this one stopped, and no longer probe it.
    if (member.heartbeat.sequence > 0 && heartbeat.sequence > member.heartbeat.sequence &&
        !view_.empty() &&
        GetTime() - member.advance_time > options_.failure_timeout - options_.heartbeat_interval) {
      announcement_count_ = 2;  // The write that was in flight may be the one that they last saw.
    }
    // A verdict needs the report of every node of the region, so none waits for the next probe.
    if (heartbeat.reachability.refusing_nodes.size() >
        member.heartbeat.reachability.refusing_nodes.size()) {
      announcement_count_ = std::max(announcement_count_, 1);
    }
    detector_.RecordLocalWrite(heartbeat);
    if (announcement_count_ == 0) return;
    --announcement_count_;
    AnnounceToAll();
  }

  // `peer` has found this incarnation in its own store, which may be a copy of this cluster's. An
  // outage of the peer's bucket must not isolate it, so only an answer of that bucket refuses it.
  Status CheckConnection(const NodeInfo& peer) {
    const auto is_member = [&] {
      const std::lock_guard lock(mutex_);
      return detector_.FindIncarnation(peer) != nullptr;
    };
    if (is_member()) return {};
    const Status status =
        reader_.ReadSharedHeartbeat(peer.region, peer.id, GetTime() + kPeerCheckTimeout);
    if (is_member() || (!status && !status.HasError(ErrorCode::kNotFound))) return {};
    return MakeError(ErrorCode::kPermissionDenied,
                     "the store of node {} has no current heartbeat of the process at {}: it has "
                     "another store or region_store, or a newer process uses node id {}",
                     local_node_->id, peer.peer_address.ToString(), peer.id);
  }

  // The requests of an outdated node lack fields that the cluster relies on, such as a token's
  // issue time.
  Status CheckCall(const NodeInfo& peer, PeerMethod method) const {
    if (method == PeerMethod::kMembership || !IsOutdated(peer)) return {};
    return MakeError(ErrorCode::kUnavailable, "node {} is below the cluster's format level {}",
                     peer.id, std::to_underlying(formats_.GetLevel()));
  }

  void HandleRefusal(const NodeInfo& node, const Error& error) {
    std::unique_lock lock(mutex_);
    Member* member = detector_.FindIncarnation(node);
    if (member != nullptr) member->needs_answer = true;
    // Only its own region reports on a node.
    if (node.region != local_node_->region || !IsConnectionRefused(error)) return;
    // Only a later probe withdraws the report.
    if (member == nullptr || !member->is_probed || member->refusal_sequence) return;
    member->refusal_sequence = member->heartbeat.sequence;
    RefreshView();
    ReachabilityReport report = detector_.GetReachability();
    lock.unlock();
    writer_.SetReachability(std::move(report));
  }

  void HandleRead(std::string_view node_id, const Result<Heartbeat>& result, TimePoint start_time) {
    const std::lock_guard lock(mutex_);
    // A process of another region writes another key, so no CAS of the local writer fails.
    if (result && node_id == local_node_->id && result->node.region != local_node_->region &&
        result->generation > detector_.GetLocalMember().heartbeat.generation &&
        !is_superseded_.exchange(true)) {
      spdlog::error("node_id_reused node={} region={}", node_id, result->node.region);
    }
    if (detector_.RecordRead(node_id, result, start_time)) {
      AnnounceToAll(detector_.FindMember(node_id)->heartbeat);
    }
    RefreshView();
  }

  std::string EncodeMessage(const std::optional<Heartbeat>& stopped_heartbeat = {}) {
    const std::lock_guard lock(mutex_);
    const Member& member = detector_.GetLocalMember();
    const bool has_outdated_member = std::ranges::any_of(
        detector_.GetMembers(), [&](const auto& entry) { return IsOutdated(*entry.second.node); });
    return SerializeValue(MembershipMessage{member.heartbeat, member.state, stopped_heartbeat,
                                            member.load, get_next_slot_(), options_.failure_timeout,
                                            GetWallTime(), member.is_clock_ahead},
                          has_outdated_member ? FormatLevel::kOldestPeer : formats_.GetLevel());
  }

  // An answer has the `request_time` at which this node sent its request.
  Status HandleMessage(std::string_view bytes, std::optional<TimePoint> request_time) {
    ASSIGN_OR_RETURN(const auto message,
                     DeserializeValue<MembershipMessage>(bytes, "membership message"));
    const std::lock_guard lock(mutex_);
    const Member* known = detector_.FindIncarnation(message.heartbeat.node);
    const bool is_routine = known != nullptr && known->is_verified && !known->has_stopped &&
                            known->state == message.state && !message.stopped_heartbeat &&
                            !suspects_.HasSuspects();
    if (Member* sender = detector_.RecordHeartbeat(message.heartbeat)) {
      sender->state = std::max(sender->state, message.state);
      sender->is_verified = true;
      sender->load = message.load;
      sender->next_slot = message.next_slot;
      sender->failure_timeout = std::max(sender->failure_timeout, message.failure_timeout);
      sender->is_clock_ahead = message.is_clock_ahead;
      if (request_time) {
        detector_.RecordAnswer(*sender);
        // An upper bound, so that no delay makes this node's clock seem ahead.
        sender->clock_origin = ComputeClockOrigin(
            std::max(message.wall_time.value_or(message.heartbeat.wall_time), WallTime()),
            *request_time);
      } else {
        sender->probe_silence = 0s;
      }
    }
    if (const auto& stopped = message.stopped_heartbeat) {
      Member* member = detector_.RecordHeartbeat(*stopped);
      if (member != nullptr && member->heartbeat.sequence == stopped->sequence) {
        member->has_stopped = true;
      }
    }
    if (!is_routine) RefreshView();  // Otherwise the next tick does it.
    return {};
  }

  Status ExchangeMessages(const NodeInfo& node, std::string_view request) {
    const TimePoint request_time = GetTime();
    ASSIGN_OR_RETURN(const std::string response,
                     peers_.CallPeer(node, PeerMethod::kMembership, request,
                                     request_time + options_.failure_timeout, nullptr));
    return HandleMessage(response, request_time);
  }

  // Never suspends. The future is set when every node has answered or failed.
  std::shared_ptr<Future<bool>> AnnounceToAll(std::optional<Heartbeat> stopped_heartbeat = {}) {
    auto finished = std::make_shared<Future<bool>>();
    SpawnSystemFiber([this, finished, stopped_heartbeat = std::move(stopped_heartbeat)] {
      const std::string request = EncodeMessage(stopped_heartbeat);
      TaskGroup calls;
      std::unique_lock lock(mutex_);
      RefreshView();
      for (const auto& [id, member] : detector_.GetMembers()) {
        // A node that runs but cannot reach the store must learn that it has left placement.
        const bool is_subject = stopped_heartbeat && stopped_heartbeat->node.id == id;
        if (member.node == local_node_ || (member.HasEnded() && !is_subject)) continue;
        calls.SpawnTask(
            [&, node = member.node] { std::ignore = ExchangeMessages(*node, request); });
      }
      lock.unlock();
      calls.JoinAll();
      finished->SetValue(true);
    });
    return finished;
  }

  void RunProbes(const NodeRef& node) {
    peers_.PrepareConnections(node);
    while (true) {
      const TimePoint next_probe_time = GetTime() + options_.heartbeat_interval / 2;
      const Status status = ExchangeMessages(*node, EncodeMessage());
      std::unique_lock lock(mutex_);
      Member* member = detector_.FindIncarnation(*node);
      if (member == nullptr) return;
      member->is_probed = detector_.NeedsProbes(*member);
      if (status || !IsConnectionRefused(status.error())) {
        member->refusal_sequence.reset();
      } else if (!member->refusal_sequence) {
        member->refusal_sequence = member->heartbeat.sequence;
      }
      if (!member->is_probed) return;
      lock.unlock();
      SleepUntil(next_probe_time);
    }
  }

  void RunTicks() {
    while (true) {
      SleepFor(detector_.GetTickInterval());
      std::unique_lock lock(mutex_);
      detector_.RecordTick();
      RefreshPeerClock();
      RefreshView();
      const std::vector<NodeRef> suspects = detector_.TakeDueReads();
      ReachabilityReport report = detector_.GetReachability();
      lock.unlock();
      writer_.SetReachability(std::move(report));
      for (const NodeRef& node : suspects) {
        std::ignore = reader_.ReadSharedHeartbeat(node->region, node->id, GetTime());
      }
    }
  }

  void RunDiscovery(ObjectStore& store) {
    EtagMap etags;
    Duration interval = options_.failure_timeout;
    while (true) {
      SleepFor(AddJitter(interval));
      if (const Status status = DiscoverNodes(store, etags, GetTime() + kListTimeout); !status) {
        spdlog::warn("node_discovery_failed error={:?}", status.error().message);
      }
      if (interval < kMaxListInterval) interval *= 2;
    }
  }

  // Reads only the heartbeats whose listing contradicts the view. `etags` is the previous listing.
  Status DiscoverNodes(ObjectStore& store, EtagMap& etags, TimePoint deadline) {
    ASSIGN_OR_RETURN(const auto listing, ListHeartbeats(store, kMaxListedAge, deadline));
    EtagMap previous_etags = std::exchange(etags, {});
    for (const ListedHeartbeat& listed : listing) {
      if (listed.node_id == local_node_->id && listed.region != local_node_->region)
        std::ignore = reader_.ReadSharedHeartbeat(listed.region, listed.node_id, GetTime());
    }
    std::vector<const ListedHeartbeat*> unread;
    std::unique_lock lock(mutex_);
    for (const ListedHeartbeat& listed : listing) {
      const bool has_changed = previous_etags[listed.node_id] != listed.etag;
      etags[listed.node_id] = listed.etag;
      if (listed.node_id == local_node_->id) continue;
      Member* member = detector_.FindMember(listed.node_id);
      if (member == nullptr || member->HasEnded() || member->state != NodeState::kActive) {
        if (has_changed) unread.push_back(&listed);
      } else if (!has_changed && !member->is_probed) {
        member->is_verified = false;  // The announcement that it stopped was lost.
      }
    }
    // The listing omits a heartbeat that stopped over kMaxListedAge ago.
    for (auto& [id, member] : detector_.GetMembers()) {
      if (&stores_.GetStore(member.node->region) == &store && !etags.contains(id))
        member.needs_answer = true;
    }
    lock.unlock();
    Status last_error;
    std::ignore = RunConcurrently(unread.size(), kMaxConcurrentReads, [&](size_t index) {
      const Status status = reader_.ReadHeartbeat(unread[index]->region, unread[index]->node_id);
      if (!status && IsRetryable(status.error().code)) last_error = status;
      return Status();  // One unreadable heartbeat must not hide the others.
    });
    return last_error;
  }

  const RegionalStores stores_;
  PeerNetwork& peers_;
  const NodeRef local_node_;
  const MembershipOptions options_;
  HeartbeatWriter writer_;
  HeartbeatReader reader_;
  FormatNegotiator formats_;
  PlacementTable placement_;
  SuspectTracker suspects_;
  std::atomic<bool> is_superseded_ = false;
  std::atomic<TimePoint> last_drain_time_ = TimePoint::min();
  // The minimum stands for none.
  std::atomic<WallTime> peer_clock_origin_ = WallTime::min();
  bool is_predecessor_evicted_ = false;
  ReadMostlyMutex stopped_ids_mutex_;
  // Both are sorted. A change needs `mutex_` too.
  std::vector<std::string> stopped_ids_;
  std::vector<std::string> replaceable_ids_;

  std::mutex mutex_;
  FailureDetector detector_;
  std::vector<NodeStatus> view_;
  NextSlotSource get_next_slot_ = [] { return std::nullopt; };
  // The number of coming heartbeats to announce to all nodes.
  int announcement_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<Membership>> JoinCluster(const RegionalStores& stores, PeerNetwork& peers,
                                                const MembershipOptions& options,
                                                TimePoint deadline) {
  RETURN_IF_ERROR(ValidateName("node", peers.GetLocalNode()->id));
  RETURN_IF_ERROR(ValidateName("region", peers.GetLocalNode()->region));
  if (options.heartbeat_interval < 1ms ||
      options.failure_timeout < 3 * options.heartbeat_interval) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "heartbeat_interval ({} ms) must be from 1 ms to a third of failure_timeout "
                     "({} ms)",
                     ToMilliseconds(options.heartbeat_interval),
                     ToMilliseconds(options.failure_timeout));
  }
  auto membership = std::make_unique<HeartbeatMembership>(stores, peers, options);
  // The fibers that it starts stay on that worker.
  RETURN_IF_ERROR(RunOnWorker(GetRuntime().GetSystemWorkerIndex(), {},
                              [&] { return membership->Join(deadline); }));
  return membership;
}

}  // namespace wakedb
