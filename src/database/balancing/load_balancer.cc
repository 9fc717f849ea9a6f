#include "database/balancing/load_balancer.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "database/balancing/load_projection.h"
#include "runtime/utilization_meter.h"

namespace wakedb {
namespace {

// A database can be hot only if its reads cause this fraction of an overloaded node's load.
constexpr double kHotFraction = 0.25;
// Consecutive overloaded intervals before placement reacts, and between two rounds of hand-offs.
constexpr uint64_t kOverloadIntervalCount = 3;
// A database stays on its node for at least this many intervals.
constexpr int kResidenceIntervalCount = 20;
constexpr size_t kMaxHandoffsPerRound = 64;
// Limits per interval on the databases, and on this node's utilization, that go back to the nodes
// that hashing selects. A node that has just started has no cache and few connections.
constexpr size_t kMaxReturnsPerInterval = 16;
constexpr double kMaxReturnedPercent = 5;
// How long a hand-off delays new transactions while it waits for the open ones.
constexpr Duration kQuiesceTimeout = 500ms;
constexpr Duration kAssignTimeout = 1s;

// The request of PeerMethod::kAssignDatabase.
struct AssignRequest {
  std::string database_name;
  NodeInfo assignee;

  WAKEDB_FIELDS(database_name, assignee)
};

// The requests of the last interval.
struct DatabaseLoad {
  std::string name;
  RequestCounts counts;
};

using TargetSelector = std::function<NodeRef(const std::string& name, double database_percent)>;

class LoadBalancer {
 public:
  LoadBalancer(const NodeContext& node, PrimaryManager& primaries,
               WakeAssignments& wake_assignments, ReplicaManager& replicas,
               ReadSpreader& read_spreader)
      : node_(node),
        primaries_(primaries),
        wake_assignments_(wake_assignments),
        replicas_(replicas),
        read_spreader_(read_spreader) {}

  // Returns whether the node has spare capacity.
  bool RunInterval() {
    SleepFor(options_.interval);
    const double percent = MeasureUtilization();
    const size_t primary_count = CollectDatabaseLoads();
    const MemoryBudget& memory = GetRuntime().GetMemoryBudget();
    const size_t reclaim_bytes = memory.GetThresholdBytes(MemoryBudget::kReclaim);
    const bool has_capacity = primary_count < node_.options.max_open_databases / 4 * 3 &&
                              (reclaim_bytes == 0 || memory.GetUsedBytes() < reclaim_bytes);
    node_.membership.SetLocalLoad(
        {static_cast<int64_t>(percent), options_.balance_placement && has_capacity});
    overloaded_interval_count_ = percent >= kOverloadPercent ? overloaded_interval_count_ + 1 : 0;
    if (options_.spread_hot_reads) SpreadHotReads();
    if (options_.balance_placement) BalancePlacement(percent);
    wake_assignments_.EraseExpiredAssignments();
    return has_capacity && percent < kOverloadPercent;
  }

 private:
  // Returns the percentage since the previous call.
  double MeasureUtilization() {
    static auto& utilization = RegisterGauge(
        "wakedb_worker_utilization", "Fraction of time that the workers ran or waited for a CPU.");
    const double fraction = meter_.MeasureUtilization();
    utilization.Set(fraction);
    return 100 * fraction;
  }

  // Returns the number of primaries, including those without requests.
  size_t CollectDatabaseLoads() {
    loads_.clear();
    total_cost_ = 0;
    size_t visited_count = 0;
    const auto collect_load = [&](DatabaseCopy& copy) {
      const RequestCounts counts = copy.GetRequestCounter().TakeCounts();
      if (counts.GetCost() > 0) loads_.push_back({copy.GetName(), counts});
      total_cost_ += counts.GetCost();
      if (++visited_count % 256 == 0) YieldFiber();
    };
    for (const auto& primary : primaries_.ListPrimaries()) collect_load(*primary);
    const size_t primary_count = visited_count;
    for (const auto& replica : replicas_.ListReplicas()) collect_load(*replica);
    return primary_count;
  }

  void SpreadHotReads() {
    std::vector<std::string> names;
    for (const DatabaseLoad& load : loads_) {
      if (overloaded_interval_count_ > 0 && load.counts.read_count >= kHotFraction * total_cost_)
        names.push_back(load.name);
    }
    read_spreader_.SetCandidates(names, options_.interval *
                                            static_cast<int>(GetRuntime().GetSharedWorkerCount()) *
                                            options_.min_forwarded_percent / 100);
    read_spreader_.StopServingColdDatabases();
  }

  void BalancePlacement(double percent) {
    const bool sheds_load = overloaded_interval_count_ >= kOverloadIntervalCount;
    LoadProjection projection(percent, node_.membership.ListPeerLoads());
    const std::vector<NodeRef> targets = projection.ListTargets();
    wake_assignments_.SetTargets(sheds_load ? targets : std::vector<NodeRef>(),
                                 projection.ListWakeShares());
    if (targets.empty()) return;
    const size_t returned_count = ReturnDatabases(projection, percent);
    if (sheds_load && returned_count == 0 &&
        overloaded_interval_count_ % kOverloadIntervalCount == 0) {
      HandOffDatabases(percent, kMaxHandoffsPerRound,
                       [&](const std::string&, double database_percent) {
                         return projection.PlanMove(database_percent);
                       });
    }
  }

  // Hands a few databases to the nodes that hashing selects for them, which were absent or
  // overloaded at their wake.
  size_t ReturnDatabases(LoadProjection& projection, double percent) {
    double returned_percent = 0;
    const auto select_target = [&](const std::string& name, double database_percent) -> NodeRef {
      if (returned_percent >= kMaxReturnedPercent) return nullptr;
      NodeRef placement = node_.membership.GetPlacement(node_.GetLocalNode().region, name);
      if (!placement || !projection.PlanMoveTo(*placement, database_percent)) return nullptr;
      returned_percent += database_percent;
      return placement;
    };
    return HandOffDatabases(percent, kMaxReturnsPerInterval, select_target);
  }

  // Takes the largest databases for which `select_target` returns a node, so that few of them
  // pause. Returns their number.
  size_t HandOffDatabases(double percent, size_t max_count, const TargetSelector& select_target) {
    const TimePoint settled_time = GetTime() - kResidenceIntervalCount * options_.interval;
    std::erase_if(attempt_times_, [&](const auto& entry) { return entry.second < settled_time; });
    std::ranges::stable_sort(loads_, std::greater(),
                             [](const DatabaseLoad& load) { return load.counts.GetCost(); });
    TaskGroup handoffs;
    size_t handoff_count = 0;
    for (const DatabaseLoad& load : loads_) {
      const std::shared_ptr<Primary> primary = primaries_.FindPrimary(load.name);
      if (!primary || primary->GetWakeTime() > settled_time || attempt_times_.contains(load.name))
        continue;
      const NodeRef target =
          select_target(load.name, percent * load.counts.GetCost() / total_cost_);
      if (!target) continue;
      attempt_times_[load.name] = GetTime();
      handoffs.SpawnTask([this, primary, target] {
        const Status status = HandOffDatabase(*primary, target);
        RegisterCounter("wakedb_handoffs_total",
                        "Attempts to move a database to a less loaded node.",
                        {{"outcome", status ? "released" : "cancelled"}})
            .Increment();
        spdlog::info("handoff database={} target={} outcome={:?}", primary->GetName(), target->id,
                     status ? "released" : status.error().message);
      });
      if (++handoff_count == max_count) break;
    }
    return handoff_count;
  }

  // The next request wakes the database on `target`.
  Status HandOffDatabase(Primary& primary, const NodeRef& target) {
    const std::string& name = primary.GetName();
    ASSIGN_OR_RETURN(const NodeRef placement,
                     PlacePrimary(node_, target->region, primary.GetPolicy(), name));
    if (placement->id == node_.GetLocalNode().id) {
      wake_assignments_.AssignWake(name, target);
    } else {
      RETURN_IF_ERROR(node_.peers.CallPeer(*placement, PeerMethod::kAssignDatabase,
                                           SerializeValue(AssignRequest{name, *target}),
                                           GetTime() + kAssignTimeout, nullptr));
    }
    if (primary.TryStartRelease(kQuiesceTimeout, GetTime() + kQuiesceTimeout)) return {};
    return MakeError(ErrorCode::kUnavailable,
                     "database {} has an open transaction or session, or is not active", name);
  }

  const NodeContext& node_;
  const BalancingOptions& options_ = node_.options.balancing;
  PrimaryManager& primaries_;
  WakeAssignments& wake_assignments_;
  ReplicaManager& replicas_;
  ReadSpreader& read_spreader_;

  UtilizationMeter meter_;
  uint64_t overloaded_interval_count_ = 0;
  std::vector<DatabaseLoad> loads_;
  double total_cost_ = 0;
  // Of recent hand-offs, so that one that was cancelled does not delay writers in every round.
  std::map<std::string, TimePoint> attempt_times_;
};

}  // namespace

void StartLoadBalancer(const NodeContext& node, PrimaryManager& primaries,
                       WakeAssignments& wake_assignments, ReplicaManager& replicas,
                       ReadSpreader& read_spreader, CapacityHandler handle_capacity) {
  node.peers.SetCallHandler(
      PeerMethod::kAssignDatabase,
      [&wake_assignments](std::string_view message, const ByteSink&) -> Result<std::string> {
        ASSIGN_OR_RETURN(const auto request,
                         DeserializeValue<AssignRequest>(message, "assign request"));
        wake_assignments.AssignWake(request.database_name,
                                    std::make_shared<const NodeInfo>(request.assignee));
        return std::string();
      });
  SpawnFiberOnAnyWorker([&, handle_capacity = std::move(handle_capacity)] {
    LoadBalancer balancer(node, primaries, wake_assignments, replicas, read_spreader);
    while (true) handle_capacity(balancer.RunInterval());
  });
}

}  // namespace wakedb
