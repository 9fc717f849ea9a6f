#include "database/failover/resignation_monitor.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/metrics.h"
#include "database/failover/resignation_policy.h"
#include "store/store_monitor.h"

namespace wakedb {
namespace {

constexpr Duration kRoundInterval = 500ms;
// A node's probe fails if it takes longer than this, and than this multiple of its peers' probes.
constexpr Duration kMinProbeTimeout = 500ms;
constexpr int kMaxLatencyRatio = 4;
constexpr Duration kReferenceProbeTimeout = 1s;
// After two failed probes within this time, a node is no reference for as long. A bucket that fails
// only some requests of all nodes would otherwise make the unluckiest one resign. One failure can
// be an ordinary stall, and must not delay the resignation of another node.
constexpr Duration kDisqualificationTime = 10s;

class ResignationMonitor {
 public:
  ResignationMonitor(const NodeContext& node, PrimaryManager& primaries)
      : node_(node), primaries_(primaries) {}

  // The request is a kind of object, and the response the latency of this node's probe.
  Result<std::string> HandleProbeRequest(std::string_view kind) {
    RETURN_IF_ERROR(ValidateName("object kind", kind));
    if (GetTime() < qualification_time_.load())
      return MakeError(ErrorCode::kUnavailable, "a recent probe of the store has failed");
    const Result<Duration> latency = ProbeLocalStore(kind, kReferenceProbeTimeout);
    if (const TimePoint now = GetTime();
        !latency && failure_time_.exchange(now) > now - kDisqualificationTime) {
      qualification_time_ = now + kDisqualificationTime;
    }
    RETURN_IF_ERROR(latency);
    return SerializeValue(*latency);
  }

  void RunRounds() {
    for (TimePoint due_time = GetTime();; due_time = std::max(due_time, GetTime())) {
      SleepUntil(due_time += kRoundInterval);
      // A node that was paused or lacks CPU time would blame its paths.
      const bool is_late = GetTime() - due_time > kRoundInterval / 2;
      if (node_.GetFormatLevel() >= FormatLevel::kV4) RunRound(is_late);
    }
  }

 private:
  void RunRound(bool is_late) {
    HealthRound round;
    std::vector<NodeRef> peers;
    for (const NodeStatus& status : node_.membership.ListNodes()) {
      if (status.state != NodeState::kActive || status.node->region != local_node_.region ||
          status.node->id == local_node_.id) {
        continue;
      }
      peers.push_back(status.node);
      round.serving_peer_count += status.IsServing();
    }
    round.peer_count = peers.size();
    Status health;
    if (!is_late) health = CheckPaths(peers);
    round.is_faulty = !health;
    const bool had_resigned = policy_.HasResigned();
    policy_.RecordRound(round, GetTime());
    if (policy_.HasResigned() != had_resigned) PublishChange(health);
    if (!policy_.SuspectsFault()) suspected_kind_.clear();
    if (policy_.HasResigned()) StopStreams();
  }

  Status CheckPaths(const std::vector<NodeRef>& peers) {
    if (node_.membership.HasFaultyLinks())
      return MakeError(ErrorCode::kUnavailable, "links to nodes of its region are broken or slow");
    if (policy_.HasResigned()) {
      if (!suspected_kind_.empty()) RETURN_IF_ERROR(ProbeLocalStore(suspected_kind_, timeout_));
      return {};
    }
    if (suspected_kind_.empty()) {
      StoreMonitor* const monitor = node_.GetLocalStore().GetMonitor();
      const auto kinds = monitor ? monitor->ListImpairedKinds() : std::vector<std::string>();
      if (kinds.empty()) return {};
      suspected_kind_ = kinds[++suspicion_count_ % kinds.size()];
      return StartComparison(peers);
    }
    return RepeatComparison(peers);
  }

  Status StartComparison(const std::vector<NodeRef>& peers) {
    const std::optional<Duration> reference = MeasureReferenceLatency(peers, kNoDeadline);
    if (!reference) {
      suspected_kind_.clear();
      return {};
    }
    timeout_ = std::max(kMinProbeTimeout, kMaxLatencyRatio * *reference);
    RETURN_IF_ERROR(ProbeLocalStore(suspected_kind_, timeout_));
    return {};
  }

  // The timeout is known, so all nodes probe at once.
  Status RepeatComparison(const std::vector<NodeRef>& peers) {
    std::optional<Duration> reference;
    TaskGroup group;
    group.SpawnTask([&] { reference = MeasureReferenceLatency(peers, GetTime() + timeout_); });
    const Result<Duration> latency = ProbeLocalStore(suspected_kind_, timeout_);
    group.JoinAll();
    if (!reference || 2 * *reference > timeout_) return {};
    timeout_ = std::clamp(kMaxLatencyRatio * *reference, kMinProbeTimeout, timeout_);
    RETURN_IF_ERROR(latency);
    return {};
  }

  // Returns the latency within which half of the region's nodes finish their probe, if they do. So
  // no more than the other half can resign.
  std::optional<Duration> MeasureReferenceLatency(const std::vector<NodeRef>& peers,
                                                  TimePoint deadline) {
    struct Answers {
      size_t missing_count = 0;
      size_t pending_count = 0;
      Duration max_latency{};
      Future<std::optional<Duration>> reference;
    };
    if (peers.empty()) return std::nullopt;
    const auto answers = std::make_shared<Answers>();
    answers->missing_count = peers.size() / 2 + 1;
    answers->pending_count = peers.size();
    for (const NodeRef& peer : peers) {
      SpawnFiber([this, answers, peer, kind = suspected_kind_] {
        if (const Result<Duration> latency = RequestProbe(*peer, kind)) {
          answers->max_latency = std::max(answers->max_latency, *latency);
          if (--answers->missing_count == 0) answers->reference.SetValue(answers->max_latency);
        }
        if (--answers->pending_count == 0) answers->reference.SetValue(std::nullopt);
      });
    }
    const std::optional<Duration>* const reference = answers->reference.WaitForValue(deadline);
    return reference != nullptr ? *reference : std::nullopt;
  }

  Result<Duration> RequestProbe(const NodeInfo& peer, const std::string& kind) const {
    ASSIGN_OR_RETURN(const std::string reply,
                     node_.peers.CallPeer(peer, PeerMethod::kProbeStore, kind,
                                          GetTime() + 2 * kReferenceProbeTimeout, nullptr,
                                          {.format_level = FormatLevel::kV4}));
    ASSIGN_OR_RETURN(const auto latency, DeserializeValue<Duration>(reply, "probe latency"));
    return std::clamp(latency, Duration::zero(), kReferenceProbeTimeout);
  }

  Result<Duration> ProbeLocalStore(std::string_view kind, Duration timeout) const {
    return ProbeStorePath(node_.GetLocalStore(), kind, local_node_.region, timeout);
  }

  void PublishChange(const Status& health) {
    static auto& gauge = RegisterGauge("wakedb_resigned", "1 while this node has resigned.");
    const bool has_resigned = policy_.HasResigned();
    gauge.Set(has_resigned ? 1 : 0);
    if (has_resigned) {
      spdlog::error("node_resigned node={} cause={:?}", local_node_.id, health.error().message);
    } else {
      spdlog::info("node_returned node={}", local_node_.id);
    }
    node_.membership.SetResigned(has_resigned);
  }

  // A release needs the faulty path, so the databases are taken over like after a crash. It is
  // repeated, because a wake may have passed its check just before the resignation.
  void StopStreams() {
    std::set<StreamId> stopped_ids;
    for (const std::shared_ptr<Primary>& primary : primaries_.ListPrimaries()) {
      if (stopped_ids.insert(primary->GetStreamId()).second) primary->StopStream(GetTime());
    }
  }

  const NodeContext& node_;
  const NodeInfo& local_node_ = node_.GetLocalNode();
  PrimaryManager& primaries_;
  // Of the probes for other nodes.
  std::atomic<TimePoint> failure_time_ = TimePoint::min();
  std::atomic<TimePoint> qualification_time_ = TimePoint::min();

  // Used by RunRounds() alone.
  ResignationPolicy policy_;
  // The kind of object that the current series of probes tests, and their timeout.
  std::string suspected_kind_;
  Duration timeout_{};
  size_t suspicion_count_ = 0;
};

}  // namespace

void StartResignationMonitor(const NodeContext& node, PrimaryManager& primaries) {
  const auto monitor = std::make_shared<ResignationMonitor>(node, primaries);
  node.peers.SetCallHandler(PeerMethod::kProbeStore,
                            [monitor](std::string_view request, const ByteSink&) {
                              return monitor->HandleProbeRequest(request);
                            });
  SpawnSystemFiber([monitor] { monitor->RunRounds(); });
}

}  // namespace wakedb
