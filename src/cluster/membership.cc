#include "cluster/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>

#include "cluster/eviction.h"
#include "cluster/faulty_links.h"
#include "cluster/member_messenger.h"
#include "cluster/node_discovery.h"

namespace wakedb {
namespace {

// Less than the time that a peer waits for a step of its handshake.
constexpr Duration kPeerCheckTimeout = 750ms;

bool HasStream(const Member& member, StreamId stream_id) {
  return std::ranges::any_of(member.heartbeat.stream_ids,
                             std::bind_front(AreInSameStreamGroup, stream_id));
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
        view_(local_node_, options, formats_, [this](const NodeRef& node) {
          SpawnSystemFiber([this, node] { messenger_.RunProbes(node); });
        }) {}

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
                          [this](std::string_view request, const ByteSink&) {
                            return messenger_.HandleRequest(request);
                          });
    SpawnFiber([this] {
      if (!writer_.WriteHeartbeats()) is_superseded_ = true;
      SetLocalState(NodeState::kDown);
    });
    SpawnFiber([this] { RunTicks(); });
    TaskGroup listings;
    listings.SpawnTask([&] { formats_.StartNegotiation(deadline); });
    for (ObjectStore* store : stores_.GetDistinctStores()) {
      listings.SpawnTask([=, this] { discovery_.StartDiscovery(*store, deadline); });
    }
    listings.JoinAll();
    messenger_.AnnounceToAll()->WaitForValue(
        std::min(deadline, GetTime() + options_.heartbeat_interval));
    const auto lock = view_.Lock();
    view_.RefreshPeerClock();
    return {};
  }

  std::vector<NodeStatus> ListNodes() override {
    const auto lock = view_.Lock();
    return view_.GetNodes();
  }

  std::vector<std::string> ListDiscoveredRegions() override { return discovery_.ListRegions(); }

  TimePoint GetLastDrainTime() override { return view_.GetLastDrainTime(); }

  NodeRef GetPlacement(std::string_view region, std::string_view database_name) override {
    return view_.GetPlacement(region, database_name);
  }

  FormatLevel GetFormatLevel() override { return formats_.GetLevel(); }

  void SetLocalLoad(NodeLoad load) override {
    const auto lock = view_.Lock();
    detector_.GetLocalMember().load = load;
  }

  std::vector<PeerLoad> ListPeerLoads() override {
    std::vector<PeerLoad> loads;
    const auto lock = view_.Lock();
    for (const auto& [id, member] : detector_.GetMembers()) {
      if (member.is_probed && member.node->region == local_node_->region &&
          member.state == NodeState::kActive && !detector_.IsDown(member) &&
          !member.is_clock_ahead && !member.HasResigned() && !view_.IsOutdated(*member.node) &&
          member.answer_silence <= 2 * options_.heartbeat_interval) {
        loads.push_back({member.node, member.load});
      }
    }
    return loads;
  }

  TimePoint GetLastHeartbeatGapTime() override {
    const TimePoint now = GetTime();
    return now - last_write_time_.load() > GetMaxHeartbeatGap() ? now : last_gap_time_.load();
  }

  PeerClocks GetPeerClocks() override { return view_.GetPeerClocks(); }

  void SetClockAhead(bool is_ahead) override {
    const auto lock = view_.Lock();
    detector_.GetLocalMember().is_clock_ahead = is_ahead;
    messenger_.AnnounceToAll();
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
    auto lock = view_.Lock();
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
    return view_.HasHeartbeatStopped(node_id);
  }

  bool IsReplaceable(std::string_view node_id) override { return view_.IsReplaceable(node_id); }

  bool IsUnreachable(std::string_view node_id) override {
    const auto lock = view_.Lock();
    const Member* member = detector_.FindMember(node_id);
    return member != nullptr && detector_.IsUnreachable(*member);
  }

  bool HasFaultyLinks() override {
    const auto lock = view_.Lock();
    return std::ranges::count(SelectNodesWithFaultyLinks(detector_.ListRegionalHeartbeats()),
                              local_node_->id) > 0;
  }

  // The store may be slow, so a resignation is announced first. A return takes effect once it is
  // stored, because a node that then reads the heartbeat must not seal the new claims.
  void SetResigned(bool has_resigned) override {
    uint64_t sequence = 0;
    const auto advance_sequence = [&](Heartbeat& heartbeat) {
      sequence = heartbeat.resignation_sequence +=
          (heartbeat.resignation_sequence + has_resigned) % 2;
    };
    std::ignore = writer_.PublishChange(advance_sequence, GetTime());
    if (!has_resigned) return;
    const auto lock = view_.Lock();
    detector_.GetLocalMember().resignation_sequence = sequence;
    view_.RefreshConclusions();
    messenger_.AnnounceToAll();
  }

  void SetFailoverOffers(std::vector<FailoverOffer> offers) override {
    std::ignore = writer_.PublishChange(
        [&](Heartbeat& heartbeat) { heartbeat.failover_offers = std::move(offers); }, GetTime());
  }

  void SetSuspectHandler(SuspectHandler handler, NextSlotSource get_next_slot) override {
    const auto lock = view_.Lock();
    view_.GetSuspects().SetHandler(std::move(handler));
    messenger_.SetNextSlotSource(std::move(get_next_slot));
  }

  bool IsSuspect(std::string_view node_id) override {
    return view_.GetSuspects().IsSuspect(node_id);
  }

  bool WaitWhileSuspect(std::string_view node_id, TimePoint deadline) override {
    view_.GetSuspects().WaitWhileSuspect(node_id, 2 * options_.failure_timeout, deadline);
    const auto lock = view_.Lock();
    const Member* member = detector_.FindMember(node_id);
    return member != nullptr && detector_.IsDown(*member);
  }

  Status PublishStreams(std::vector<StreamId> stream_ids, TimePoint deadline) override {
    return writer_.PublishChange(
        [&](Heartbeat& heartbeat) { heartbeat.stream_ids = std::move(stream_ids); }, deadline);
  }

  bool IsEvicted() override { return is_superseded_ || view_.IsOutdated(*local_node_); }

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
        predecessor && predecessor->state != NodeState::kDown &&
        view_.IsOutdated(predecessor->node) && !std::exchange(is_predecessor_evicted_, true)) {
      add_streams(*predecessor);
    }
    for (const NodeStatus& status : ListNodes()) {
      const NodeRef& node = status.node;
      if (status.state == NodeState::kDown || node == local_node_ || !view_.IsOutdated(*node))
        continue;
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
    const auto announced = messenger_.AnnounceToAll();
    Status status = writer_.PublishChange(
        [&](Heartbeat& heartbeat) { heartbeat.state = std::max(heartbeat.state, state); },
        deadline);
    announced->WaitForValue(announce_deadline);
    return status;
  }

 private:
  NodeRef FindKnownNode(std::string_view node_id) {
    const auto lock = view_.Lock();
    const Member* member = detector_.FindMember(node_id);
    return member != nullptr ? member->node : nullptr;
  }

  // Needs the view's lock.
  bool IsStreamLive(const Member& member, StreamId stream_id) const {
    return HasStream(member, stream_id) && !member.HasResigned() && !detector_.IsDown(member);
  }

  void SetLocalState(NodeState state) {
    const auto lock = view_.Lock();
    Member& member = detector_.GetLocalMember();
    member.state = std::max(member.state, state);
    view_.RefreshConclusions();
  }

  Duration GetMaxHeartbeatGap() const {
    return options_.failure_timeout - options_.heartbeat_interval;
  }

  void HandleLocalWrite(const Heartbeat& heartbeat) {
    const auto lock = view_.Lock();
    const Member& member = detector_.GetLocalMember();
    if (heartbeat.sequence > member.heartbeat.sequence) {
      last_gap_time_ = GetLastHeartbeatGapTime();
      last_write_time_ = GetTime();
    }
    // After such a gap the other nodes may consider this one stopped, and no longer probe it.
    if (member.heartbeat.sequence > 0 && heartbeat.sequence > member.heartbeat.sequence &&
        !view_.GetNodes().empty() && GetTime() - member.advance_time > GetMaxHeartbeatGap()) {
      announcement_count_ = 2;  // The write that was in flight may be the one that they last saw.
    }
    // A verdict needs the report of every node of the region, so none waits for the next probe.
    // The nodes that do not probe this one must also learn of its return and of its offers.
    if (heartbeat.reachability.refusing_nodes.size() >
            member.heartbeat.reachability.refusing_nodes.size() ||
        heartbeat.resignation_sequence > member.resignation_sequence ||
        heartbeat.failover_offers != member.heartbeat.failover_offers) {
      announcement_count_ = std::max(announcement_count_, 1);
    }
    detector_.RecordLocalWrite(heartbeat);
    if (announcement_count_ == 0) return;
    --announcement_count_;
    messenger_.AnnounceToAll();
  }

  // `peer` has found this incarnation in its own store, which may be a copy of this cluster's. An
  // outage of another bucket must not isolate its nodes, so only an answer of that bucket refuses
  // one. Without its own bucket, this node could serve no new peer anyway.
  Status CheckConnection(const NodeInfo& peer) {
    const auto is_member = [&] {
      const auto lock = view_.Lock();
      return detector_.FindIncarnation(peer) != nullptr;
    };
    if (is_member()) return {};
    const Status status =
        reader_.ReadSharedHeartbeat(peer.region, peer.id, GetTime() + kPeerCheckTimeout);
    if (is_member()) return {};
    if (!status && !status.HasError(ErrorCode::kNotFound)) {
      if (&stores_.GetStore(peer.region) != &stores_.GetStore(local_node_->region)) return {};
      return MakeError(ErrorCode::kUnavailable, "node {} has not read the heartbeat of node {}: {}",
                       local_node_->id, peer.id, status.error().message);
    }
    return MakeError(ErrorCode::kPermissionDenied,
                     "the store of node {} has no current heartbeat of the process at {}: it has "
                     "another store or region_store, or a newer process uses node id {}",
                     local_node_->id, peer.peer_address.ToString(), peer.id);
  }

  // The requests of an outdated node lack fields that the cluster relies on, such as a token's
  // issue time.
  Status CheckCall(const NodeInfo& peer, PeerMethod method) const {
    if (method == PeerMethod::kMembership || !view_.IsOutdated(peer)) return {};
    return MakeError(ErrorCode::kUnavailable, "node {} is below the cluster's format level {}",
                     peer.id, std::to_underlying(formats_.GetLevel()));
  }

  void HandleRefusal(const NodeInfo& node, const Error& error) {
    auto lock = view_.Lock();
    Member* member = detector_.FindIncarnation(node);
    if (member != nullptr) member->needs_answer = true;
    // Only its own region reports on a node.
    if (node.region != local_node_->region || !IsConnectionRefused(error)) return;
    // Only a later probe withdraws the report.
    if (member == nullptr || !member->is_probed || member->refusal_sequence) return;
    member->refusal_sequence = member->heartbeat.sequence;
    view_.RefreshConclusions();
    ReachabilityReport report = detector_.GetReachability(formats_.GetLevel());
    lock.unlock();
    writer_.SetReachability(std::move(report));
  }

  void HandleRead(std::string_view node_id, const Result<Heartbeat>& result, TimePoint start_time) {
    const auto lock = view_.Lock();
    // A process of another region writes another key, so no CAS of the local writer fails.
    if (result && node_id == local_node_->id && result->node.region != local_node_->region &&
        result->generation > detector_.GetLocalMember().heartbeat.generation &&
        !is_superseded_.exchange(true)) {
      spdlog::error("node_id_reused node={} region={}", node_id, result->node.region);
    }
    if (detector_.RecordRead(node_id, result, start_time)) {
      messenger_.AnnounceToAll(detector_.FindMember(node_id)->heartbeat);
    }
    view_.RefreshConclusions();
  }

  void RunTicks() {
    while (true) {
      SleepFor(detector_.GetTickInterval());
      auto lock = view_.Lock();
      detector_.RecordTick();
      view_.RefreshPeerClock();
      view_.RefreshConclusions();
      const std::vector<NodeRef> suspects = detector_.TakeDueReads();
      ReachabilityReport report = detector_.GetReachability(formats_.GetLevel());
      lock.unlock();
      writer_.SetReachability(std::move(report));
      for (const NodeRef& node : suspects) {
        std::ignore = reader_.ReadSharedHeartbeat(node->region, node->id, GetTime());
      }
    }
  }

  const RegionalStores stores_;
  PeerNetwork& peers_;
  const NodeRef local_node_;
  const MembershipOptions options_;
  HeartbeatWriter writer_;
  HeartbeatReader reader_;
  FormatNegotiator formats_;
  ClusterView view_;
  // It and `announcement_count_` need the view's lock.
  FailureDetector& detector_ = view_.GetDetector();
  MemberMessenger messenger_{peers_, view_, options_};
  NodeDiscovery discovery_{stores_, view_, reader_, options_};
  std::atomic<bool> is_superseded_ = false;
  // Of the local heartbeat. `last_gap_time_` is written first, so no reader misses a gap.
  std::atomic<TimePoint> last_write_time_ = GetTime();
  std::atomic<TimePoint> last_gap_time_ = TimePoint::min();
  bool is_predecessor_evicted_ = false;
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
