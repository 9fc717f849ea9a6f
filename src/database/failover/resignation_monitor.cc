#include "database/failover/resignation_monitor.h"

#include <spdlog/spdlog.h>

#include <map>
#include <mutex>
#include <set>

#include "base/metrics.h"
#include "database/failover/path_prober.h"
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
// A probe has a few serial steps, so it can time out if each waits longer than this for a CPU.
constexpr Duration kMaxSchedulingDelay = kMinProbeTimeout / 5;
constexpr Duration kSchedulingSampleInterval = 20ms;

// Returns the longest time by which the caller's worker was late for a timer during `action`.
Duration MeasureSchedulingDelay(const std::function<void()>& action) {
  Future<std::monostate> finished;
  Duration delay{};
  TaskGroup sampler;
  sampler.SpawnTask([&] {
    for (bool is_finished = false; !is_finished;) {
      const TimePoint due_time = GetTime() + kSchedulingSampleInterval;
      is_finished = finished.WaitForValue(due_time) != nullptr;
      delay = std::max(delay, GetTime() - due_time);
    }
  });
  action();
  finished.SetValue({});
  sampler.JoinAll();
  return delay;
}

class ResignationMonitor {
 public:
  ResignationMonitor(const NodeContext& node, PrimaryManager& primaries)
      : node_(node), primaries_(primaries) {}

  // The request is a target of PathProber, and the response the latency of this node's probe.
  Result<std::string> HandleProbeRequest(std::string_view target) {
    if (GetTime() < qualification_time_.load())
      return MakeError(ErrorCode::kUnavailable, "a recent probe of the store has failed");
    // After a shared fault every node asks every other, so one probe answers a round's requests.
    std::unique_lock lock(mutex_);
    std::erase_if(shared_probes_, [](const auto& entry) {
      return GetTime() - entry.second->start_time >= kRoundInterval;
    });
    const auto [entry, is_new] =
        shared_probes_.try_emplace(std::string(target), std::make_shared<SharedProbe>());
    const std::shared_ptr<SharedProbe> probe = entry->second;
    lock.unlock();
    if (is_new) probe->latency.SetValue(RunReferenceProbe(target));
    const Result<Duration>& latency = *probe->latency.WaitForValue();
    RETURN_IF_ERROR(latency);
    return SerializeValue(*latency);
  }

  void RunRounds() {
    for (TimePoint due_time = GetTime();; due_time = std::max(due_time, GetTime())) {
      SleepUntil(due_time += kRoundInterval);
      if (node_.GetFormatLevel() >= FormatLevel::kV4) RunRound(GetTime() - due_time);
    }
  }

 private:
  struct SharedProbe {
    TimePoint start_time = GetTime();
    Future<Result<Duration>> latency;
  };

  Result<Duration> RunReferenceProbe(std::string_view target) {
    Result<Duration> latency = prober_.ProbeTarget(target, kReferenceProbeTimeout);
    if (const TimePoint now = GetTime();
        !latency && failure_time_.exchange(now) > now - kDisqualificationTime) {
      qualification_time_ = now + kDisqualificationTime;
    }
    return latency;
  }

  void RunRound(Duration start_delay) {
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
    // A node that is paused or lacks CPU time would blame its paths.
    const Status health = start_delay > kMaxSchedulingDelay ? Status() : CheckPaths(peers);
    round.is_faulty = !health;
    const bool had_resigned = policy_.HasResigned();
    policy_.RecordRound(round, GetTime());
    if (policy_.HasResigned() != had_resigned) PublishChange(health);
    if (!policy_.SuspectsFault()) suspected_target_.clear();
    if (policy_.HasResigned()) StopStreams();
  }

  Status CheckPaths(const std::vector<NodeRef>& peers) {
    if (node_.membership.HasFaultyLinks())
      return MakeError(ErrorCode::kUnavailable, "links to nodes of its region are broken or slow");
    const bool is_new_suspicion = suspected_target_.empty();
    if (is_new_suspicion) {
      const auto targets = prober_.ListImpairedTargets(node_.GetFormatLevel() >= FormatLevel::kV5);
      if (policy_.HasResigned() || targets.empty()) return {};
      suspected_target_ = targets[++suspicion_count_ % targets.size()];
    }
    Status health;
    const Duration scheduling_delay = MeasureSchedulingDelay(
        [&] { health = is_new_suspicion ? StartComparison(peers) : RepeatComparison(peers); });
    return scheduling_delay > kMaxSchedulingDelay ? Status() : health;
  }

  Status StartComparison(const std::vector<NodeRef>& peers) {
    const std::optional<Duration> reference = MeasureReferenceLatency(peers, kNoDeadline);
    if (!reference) {
      suspected_target_.clear();
      // The fault is shared. Its failed attempts would start probes on all nodes after its end.
      if (StoreMonitor* const monitor = node_.GetLocalStore().GetMonitor())
        monitor->ClearImpairments();
      return {};
    }
    timeout_ = std::max(kMinProbeTimeout, kMaxLatencyRatio * *reference);
    RETURN_IF_ERROR(prober_.ProbeTarget(suspected_target_, timeout_));
    return {};
  }

  // The timeout is known, so all nodes probe at once. A node that has resigned needs no reference.
  Status RepeatComparison(const std::vector<NodeRef>& peers) {
    if (policy_.HasResigned()) {
      RETURN_IF_ERROR(prober_.ProbeTarget(suspected_target_, timeout_));
      return {};
    }
    std::optional<Duration> reference;
    TaskGroup group;
    group.SpawnTask([&] { reference = MeasureReferenceLatency(peers, GetTime() + timeout_); });
    const Result<Duration> latency = prober_.ProbeTarget(suspected_target_, timeout_);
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
      SpawnFiber([this, answers, peer, target = suspected_target_] {
        if (const Result<Duration> latency = RequestProbe(*peer, target)) {
          answers->max_latency = std::max(answers->max_latency, *latency);
          if (--answers->missing_count == 0) answers->reference.SetValue(answers->max_latency);
        }
        if (--answers->pending_count == 0) answers->reference.SetValue(std::nullopt);
      });
    }
    const std::optional<Duration>* const reference = answers->reference.WaitForValue(deadline);
    return reference != nullptr ? *reference : std::nullopt;
  }

  Result<Duration> RequestProbe(const NodeInfo& peer, const std::string& target) const {
    ASSIGN_OR_RETURN(const std::string reply,
                     node_.peers.CallPeer(peer, PeerMethod::kProbeStore, target,
                                          GetTime() + 2 * kReferenceProbeTimeout, nullptr,
                                          {.format_level = FormatLevel::kV4}));
    ASSIGN_OR_RETURN(const auto latency, DeserializeValue<Duration>(reply, "probe latency"));
    return std::clamp(latency, Duration::zero(), kReferenceProbeTimeout);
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
  PathProber prober_{node_.GetLocalStore(), local_node_.region};
  // Of the probes for other nodes.
  std::atomic<TimePoint> failure_time_ = TimePoint::min();
  std::atomic<TimePoint> qualification_time_ = TimePoint::min();
  std::mutex mutex_;
  // By target.
  std::map<std::string, std::shared_ptr<SharedProbe>> shared_probes_;

  // Used by RunRounds() alone.
  ResignationPolicy policy_;
  // The target that the current series of probes tests, and their timeout.
  std::string suspected_target_;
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
