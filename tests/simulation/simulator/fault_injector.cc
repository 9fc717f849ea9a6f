#include "tests/simulation/simulator/fault_injector.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/checksum.h"
#include "log/stream_recovery.h"
#include "storage/manifest.h"
#include "tests/simulation/simulator/random_choice.h"

namespace wakedb {
namespace {

// Exceeds what a fast monotonic clock adds to a reading of the store's during the longest outage.
constexpr Duration kMaxCommitTimeLead = 10min;

// Selects a kind of object. The empty string selects all.
std::string DrawKeyPart() {
  return DrawValue({"manifests/", "manifests/", "/log/", "/log/", "layers/", "streams/", "catalog/",
                    "nodes/", ""});
}

class FaultInjector {
 public:
  FaultInjector(const FaultTargets& targets, const Schedule& schedule)
      : targets_(targets), cluster_(targets.cluster), schedule_(schedule) {}

  size_t InjectFaults() {
    static constexpr FaultKind kKinds[] = {
        {"crash", &FaultInjector::CrashNode, true},
        {"region_loss", &FaultInjector::StopRegion},
        {"drain", &FaultInjector::DrainNode, true},
        {"pause", &FaultInjector::PauseNode, true},
        {"link_partition", &FaultInjector::BlockLinks},
        {"store_partition", &FaultInjector::BlockStoreAccess},
        {"impaired_store_path", &FaultInjector::ImpairStorePath},
        {"false_suspicion", &FaultInjector::SuspectAllNodes},
        {"unnoticed_takeover", &FaultInjector::TakeOverUnnoticed},
        {"mutual_takeover", &FaultInjector::TakeOverMutually},
        {"racing_takeover", &FaultInjector::TakeOverWithSlowLog},
        {"slow_log", &FaultInjector::DelayLogRequests},
        {"clock_drift", &FaultInjector::ChangeClockRate},
        {"wall_clock_jump", &FaultInjector::ShiftWallClock},
        {"slow_cpu", &FaultInjector::SlowCpu},
        {"full_disk", &FaultInjector::FillDisk},
        {"failing_cache_disk", &FaultInjector::FailCacheDisk},
        {"changed_cache_files", &FaultInjector::ChangeCacheFiles},
        {"failing_cache_store", &FaultInjector::FailCacheStore},
        {"failing_backup_store", &FaultInjector::FailBackupStore},
        {"changed_cache_objects", &FaultInjector::ChangeCacheObjects},
        {"store_outage", &FaultInjector::StopBucket},
        {"slow_store", &FaultInjector::SlowBuckets},
        {"slow_requests", &FaultInjector::DelayRequests},
        {"failed_requests", &FaultInjector::FailRequests},
    };
    std::vector<FaultKind> kinds = {DrawElement(kKinds)};
    std::ranges::copy_if(kKinds, std::back_inserter(kinds),
                         [](const auto&) { return DrawOneIn(3); });
    // Half of the faults are then of that kind.
    const auto frequent_kind = std::ranges::find(kKinds, targets_.frequent_kind, &FaultKind::name);
    if (frequent_kind != std::end(kKinds)) kinds.insert(kinds.end(), kinds.size(), *frequent_kind);
    // F7 needs the time of each request, and right clocks on the other nodes.
    const auto shifts_clock = [](const FaultKind& kind) {
      return kind.inject == &FaultInjector::ShiftWallClock;
    };
    if (targets_.options.sends_request_time && std::ranges::none_of(kinds, shifts_clock) &&
        DrawOneIn(2)) {
      kinds.push_back({"hidden_pause", &FaultInjector::FreezeNode, true});
    }
    SetInterceptors([this](const InterceptedRequest& request, RequestBehavior& behavior) {
      CheckCommitTime(request);
      for (const auto& rule : request_rules_) rule(request, behavior);
    });
    const auto mean_interval = DrawValue<Duration>({300ms, 1s, 2s});
    TaskGroup faults;
    if (DrawOneIn(2)) faults.SpawnTask([&] { VaryCpuLoad(); });
    if (targets_.options.database.memory_limit_bytes > 0 && DrawOneIn(2))
      faults.SpawnTask([&] { VaryResidentBytes(); });
    while (schedule_.WaitForNextEvent(mean_interval)) {
      faults.SpawnTask([&] { RunFault(DrawElement(kinds)); });
    }
    faults.JoinAll();
    // A node whose clock is ahead owns no database, so progress needs these undone.
    for (const auto& [process, offset] : forward_jumps_) process->ShiftWallClock(-offset);
    SetInterceptors(nullptr);
    return fault_count_;
  }

 private:
  struct FaultKind {
    std::string_view name;
    // Returns when the fault has ended.
    void (FaultInjector::*inject)(const std::string& node_id);
    // A node has one such fault at a time.
    bool stops_process = false;
  };

  void SetInterceptors(const MemoryStore::Interceptor& interceptor) {
    for (const std::string& region : targets_.options.regions)
      cluster_.GetBucket(region).SetInterceptor(interceptor);
  }

  void RunFault(const FaultKind& kind) {
    const std::string node_id = DrawElement(cluster_.ListNodeIds());
    if (DrawOneIn(2)) WaitForStoreAccess(node_id);
    if (kind.stops_process && !stopped_node_ids_.insert(node_id).second) return;
    ++fault_count_;
    spdlog::info("fault_started kind={} node={}", kind.name, node_id);
    (this->*kind.inject)(node_id);
    spdlog::info("fault_ended kind={} node={}", kind.name, node_id);
    if (kind.stops_process) stopped_node_ids_.erase(node_id);
  }

  // A uniformly random instant rarely falls between two steps of the protocol.
  void WaitForStoreAccess(const std::string& node_id) {
    auto& observer = targets_.node_faults[node_id].observe_store_access;
    if (observer) return;
    Future<bool> accessed;
    observer = [&accessed, key_part = DrawKeyPart()](const std::string& key) {
      if (key.contains(key_part) && DrawOneIn(3)) accessed.SetValue(true);
    };
    accessed.WaitForValue(GetTime() + 1s);
    observer = nullptr;
  }

  void WaitForFaultEnd() const {
    if (GetTime() < schedule_.idle_start_time && DrawOneIn(5)) SleepUntil(schedule_.idle_end_time);
    SleepFor(AddJitter(
        DrawValue<Duration>({20ms, 300ms, targets_.options.database.stream.lease_duration, 3s})));
  }

  void SetUntilFaultEnd(bool& flag) const {
    flag = true;
    WaitForFaultEnd();
    flag = false;
  }

  void RestartNode(const std::string& node_id) {
    WaitForFaultEnd();
    while (!cluster_.TryStartNode(node_id)) SleepFor(1s);
  }

  void CrashNode(const std::string& node_id) {
    cluster_.KillNode(node_id);
    RestartNode(node_id);
  }

  // Long enough for another region to take over. Paused nodes return with their claims.
  void StopRegion(const std::string& node_id) {
    const bool is_crash = DrawOneIn(2);
    TaskGroup stops;
    for (const std::string& id : cluster_.ListNodeIds()) {
      if (!id.starts_with(node_id.substr(0, node_id.find('-') + 1)) ||
          !stopped_node_ids_.insert(id).second) {
        continue;
      }
      stops.SpawnTask([this, id, is_crash] {
        is_crash ? cluster_.KillNode(id) : cluster_.GetProcess(id).SetPaused(true);
        SleepFor(4s);
        is_crash ? RestartNode(id) : PauseNode(id);
        stopped_node_ids_.erase(id);
      });
    }
  }

  void DrainNode(const std::string& node_id) {
    cluster_.StopNode(node_id, DrawValue<Duration>({200ms, 5s}));
    RestartNode(node_id);
  }

  void PauseNode(const std::string& node_id) {
    cluster_.GetProcess(node_id).SetPaused(true);
    WaitForFaultEnd();
    cluster_.GetProcess(node_id).SetPaused(false);
  }

  // Only one node's clock may fall behind. It resumes without the store, so it cannot read its
  // seal.
  void FreezeNode(const std::string& node_id) {
    if (frozen_node_id_.empty()) frozen_node_id_ = node_id;
    if (frozen_node_id_ != node_id) return;
    cluster_.GetProcess(node_id).SetFrozen(true);
    TakeOverUnnoticed(node_id);
    cluster_.GetProcess(node_id).SetFrozen(false);
    SetUntilFaultEnd(targets_.node_faults[node_id].drops_store_requests);
  }

  // Isolates the node, or blocks a random subset of its links in one direction each.
  void BlockLinks(const std::string& node_id) {
    const uint64_t one_in = DrawValue({1, 2, 3});
    std::vector<std::pair<std::string, std::string>> links;
    for (const std::string& peer_id : cluster_.ListNodeIds()) {
      if (DrawOneIn(one_in)) links.emplace_back(node_id, peer_id);
      if (DrawOneIn(one_in)) links.emplace_back(peer_id, node_id);
    }
    for (const auto& [source, destination] : links)
      targets_.simulation.SetLinkBlocked(source, destination, true);
    WaitForFaultEnd();
    for (const auto& [source, destination] : links)
      targets_.simulation.SetLinkBlocked(source, destination, false);
  }

  void BlockStoreAccess(const std::string& node_id) {
    NodeFaults& faults = targets_.node_faults[node_id];
    SetUntilFaultEnd(DrawOneIn(2) ? faults.drops_store_requests : faults.drops_store_replies);
  }

  // Long enough for the node to resign.
  void ImpairStorePath(const std::string& node_id) {
    NodeFaults& faults = targets_.node_faults[node_id];
    faults.impaired_key_part = DrawKeyPart();
    faults.refuses_store_writes = DrawOneIn(2);
    faults.store_delay = DrawValue<Duration>({0s, 700ms, 1500ms});
    SleepFor(4s);
    WaitForFaultEnd();
    faults.refuses_store_writes = false;
    faults.store_delay = 0s;
  }

  void SuspectAllNodes(const std::string& node_id) {
    SetUntilFaultEnd(targets_.node_faults[node_id].suspects_all_nodes);
  }

  // The node still serves clients and replicas but cannot read its seal: only its lease stops it.
  void TakeOverUnnoticed(const std::string& node_id) {
    NodeFaults& successor = targets_.node_faults[cluster_.GetOtherNodeId(node_id)];
    NodeFaults& owner = targets_.node_faults[node_id];
    successor.suspects_all_nodes = owner.drops_store_requests = true;
    SleepFor(targets_.options.database.stream.lease_duration + 1500ms);
    WaitForFaultEnd();
    successor.suspects_all_nodes = owner.drops_store_requests = false;
  }

  // Both nodes place every database on themselves. The owner cannot read its seal, so it gets
  // requests while it remembers outdated claims (C9). It can still read and write their manifests.
  void TakeOverMutually(const std::string& node_id) {
    NodeFaults& successor = targets_.node_faults[cluster_.GetOtherNodeId(node_id)];
    NodeFaults& owner = targets_.node_faults[node_id];
    if (owner.drops_log_requests || successor.drops_log_requests) return;
    successor.suspects_all_nodes = owner.suspects_all_nodes = owner.drops_log_requests = true;
    SleepFor(targets_.options.database.stream.lease_duration + 4s);
    WaitForFaultEnd();
    successor.suspects_all_nodes = owner.suspects_all_nodes = owner.drops_log_requests = false;
  }

  void TakeOverWithSlowLog(const std::string& node_id) {
    TaskGroup group;
    group.SpawnTask([&] { DelayLogRequests(node_id); });
    SleepFor(DrawDuration(500ms));
    SuspectAllNodes(node_id);
  }

  // Slow appends leave holes in a stream. Slow takeovers and sweeps fall behind its trim mark.
  void DelayLogRequests(const std::string& /*node_id*/) {
    const StorePriority priority = DrawValue({StorePriority::kCommit, StorePriority::kQuery});
    const TimePoint end_time = GetTime() + AddJitter(2s);
    const auto rule = request_rules_.emplace(
        request_rules_.end(), [&](const InterceptedRequest& request, RequestBehavior& behavior) {
          if (request.priority != priority || !request.key.contains("/log/")) return;
          // By key, so that a hedge is as slow as the first attempt.
          const uint64_t key_hash = ComputeChecksum(request.key);
          if (priority == StorePriority::kQuery) {
            behavior.first_byte_delay += 2 * (end_time - GetTime());
          } else if (key_hash % 3 != 0) {
            behavior.first_byte_delay += static_cast<int>(key_hash % 4000) * 1ms;
          }
        });
    SleepUntil(end_time);
    request_rules_.erase(rule);
  }

  // No clock is slower than simulated time, so staleness bounds hold without a tolerance.
  void ChangeClockRate(const std::string& node_id) {
    cluster_.GetProcess(node_id).SetClockRate(1 + DrawValue({0.0, 0.5, 1.0, 1.0}) *
                                                      kClockRateMarginPercent / 100);
  }

  void ShiftWallClock(const std::string& node_id) {
    const auto offset = DrawValue<Duration>({1s, 1min, 48h});
    SimulatedProcess& process = cluster_.GetProcess(node_id);
    ++targets_.node_faults[node_id].wall_clock_jump_count;
    if (DrawOneIn(2)) return process.ShiftWallClock(-offset);
    if (offset > kMaxCommitTimeLead) fast_node_ids_.insert(node_id);
    process.ShiftWallClock(offset);
    forward_jumps_.emplace_back(&process, offset);
  }

  // Several fast clocks can be a majority.
  void CheckCommitTime(const InterceptedRequest& request) const {
    if (fast_node_ids_.size() != 1 || !IsPut(request, "/manifests/")) return;
    const auto manifest = DecodeObject<Manifest>(*request.bytes, request.key);
    if (manifest && manifest->snapshot.commit.commit_time > GetWallTime() + kMaxCommitTimeLead)
      targets_.checker.ReportViolation("a fast clock has dated a commit in " + request.key);
  }

  // Runs beside the faults, so that they hit hand-offs and the replicas of hot databases.
  void VaryCpuLoad() {
    do {
      for (const std::string& node_id : cluster_.ListNodeIds()) {
        cluster_.GetProcess(node_id).SetCpuUtilization(DrawValue({0.0, 0.85, 1.0}));
        targets_.node_faults[node_id].underestimates_peer_load = DrawOneIn(2);
      }
    } while (schedule_.WaitForNextEvent(1500ms));
  }

  // Each percentage is above one more threshold of MemoryBudget.
  void VaryResidentBytes() {
    const auto set_resident_bytes = [&](std::initializer_list<size_t> percentages) {
      for (const std::string& node_id : cluster_.ListNodeIds()) {
        cluster_.GetProcess(node_id).SetResidentBytes(targets_.options.database.memory_limit_bytes /
                                                      100 * DrawValue(percentages));
      }
    };
    while (schedule_.WaitForNextEvent(1500ms)) set_resident_bytes({0, 75, 80, 80, 91, 91, 96});
    set_resident_bytes({0});
  }

  void SlowCpu(const std::string& node_id) {
    cluster_.GetProcess(node_id).SetTimeSliceCost(DrawValue<Duration>({200us, 5ms, 40ms}));
    WaitForFaultEnd();
    cluster_.GetProcess(node_id).SetTimeSliceCost({});
  }

  void FillDisk(const std::string& node_id) {
    cluster_.GetProcess(node_id).SetDiskFull(true);
    WaitForFaultEnd();
    cluster_.GetProcess(node_id).SetDiskFull(false);
  }

  void FailCacheDisk(const std::string& node_id) {
    SimulatedCacheDirectory& disk = cluster_.GetDisk(node_id);
    const SimulatedCacheDirectory healthy;
    disk.SetStalled(DrawOneIn(3));
    disk.is_broken = DrawOneIn(3);
    disk.latency = DrawValue<Duration>({healthy.latency, 20ms, 200ms});
    disk.capacity_bytes = DrawValue({healthy.capacity_bytes, disk.GetAllocatedBytes()});
    WaitForFaultEnd();
    disk.SetStalled(false);
    disk.is_broken = false;
    disk.latency = healthy.latency;
    disk.capacity_bytes = healthy.capacity_bytes;
  }

  // Damages the files, or replaces them with this node's or another's earlier ones.
  void ChangeCacheFiles(const std::string& node_id) {
    SimulatedCacheDirectory& disk = cluster_.GetDisk(node_id);
    if (DrawOneIn(2)) return disk.DamageSectors(DrawValue({1, 8}));
    auto image = cluster_.GetDisk(DrawElement(cluster_.ListNodeIds())).CopyImage();
    WaitForFaultEnd();
    // A running node cannot know that a purged database's file has returned.
    const auto current_image = disk.CopyImage();
    std::erase_if(image, [&](const auto& file) { return !current_image.contains(file.first); });
    disk.RestoreImage(image);
  }

  void FailCacheStore(const std::string& /*node_id*/) {
    if (targets_.options.has_cache_store)
      FailOptionalBucket(cluster_.GetCacheStore(DrawElement(targets_.options.regions)));
  }

  void FailBackupStore(const std::string& /*node_id*/) {
    if (targets_.options.has_backup_store) FailOptionalBucket(*cluster_.GetBackupStore());
  }

  void FailOptionalBucket(MemoryStore& bucket) {
    bucket.SetOutage(DrawOneIn(3));
    bucket.SetInterceptor([max_delay = DrawValue<Duration>({30ms, 3s})](
                              const InterceptedRequest& request, RequestBehavior& behavior) {
      behavior.first_byte_delay += DrawDuration(max_delay);
      if (IsWrite(request.operation) && DrawOneIn(3)) behavior.fault = StoreFault::kLateWrite;
      behavior.late_write_delay = DrawDuration(10s);
    });
    WaitForFaultEnd();
    bucket.SetOutage(false);
    bucket.SetInterceptor(nullptr);
  }

  // Deletes objects, or replaces them with old, damaged, truncated or another object's bytes.
  void ChangeCacheObjects(const std::string& /*node_id*/) {
    if (!targets_.options.has_cache_store) return;
    MemoryStore& bucket = cluster_.GetCacheStore(DrawElement(targets_.options.regions));
    const auto listing = bucket.ListObjects("", "", 100, {GetTime() + 1s});
    if (!listing) return;
    std::ignore = RunConcurrently(listing->objects.size(), 100, [&](size_t index) -> Status {
      const std::string& key = listing->objects[index].key;
      if (DrawOneIn(4)) return bucket.DeleteObject(key, {GetTime() + 1s});
      const std::string source_key = DrawOneIn(4) ? DrawElement(listing->objects).key : key;
      ASSIGN_OR_RETURN(StoredObject object, bucket.GetObject(source_key, {}, {GetTime() + 1s}));
      std::string& bytes = object.bytes;
      if (DrawOneIn(3) && !bytes.empty()) bytes[GenerateRandom() % bytes.size()] ^= 1;
      if (DrawOneIn(4)) bytes.resize(bytes.size() / 2);
      if (DrawOneIn(2)) WaitForFaultEnd();
      RETURN_IF_ERROR(bucket.PutObject(key, ShareBytes(bytes), {}, {GetTime() + 1s}));
      return {};
    });
  }

  void StopBucket(const std::string& /*node_id*/) {
    MemoryStore& bucket = cluster_.GetBucket(DrawElement(targets_.options.regions));
    bucket.SetOutage(true);
    WaitForFaultEnd();
    bucket.SetOutage(false);
  }

  // Each request outlasts a lease, so that no read can use one (F1).
  void SlowBuckets(const std::string& /*node_id*/) {
    const Duration delay = targets_.options.database.stream.lease_duration + DrawDuration(500ms);
    const auto rule = request_rules_.emplace(
        request_rules_.end(),
        [&](const auto&, RequestBehavior& behavior) { behavior.first_byte_delay += delay; });
    SleepFor(2 * delay);
    WaitForFaultEnd();
    request_rules_.erase(rule);
  }

  // Applies `change` to a fraction of the requests for one kind of object.
  void ChangeRequests(const MemoryStore::Interceptor& change) {
    const std::string key_part = DrawKeyPart();
    const uint64_t one_in = DrawValue({1, 2, 5});
    const auto rule = request_rules_.emplace(
        request_rules_.end(), [&](const InterceptedRequest& request, RequestBehavior& behavior) {
          if (request.key.contains(key_part) && DrawOneIn(one_in)) change(request, behavior);
        });
    WaitForFaultEnd();
    request_rules_.erase(rule);
  }

  void DelayRequests(const std::string& /*node_id*/) {
    const auto max_delay = DrawValue<Duration>({300ms, 2s, 8s});
    const bool delays_reads = DrawOneIn(2);
    ChangeRequests([&](const InterceptedRequest& request, RequestBehavior& behavior) {
      if (delays_reads || IsWrite(request.operation))
        behavior.first_byte_delay += DrawDuration(max_delay);
    });
  }

  void FailRequests(const std::string& /*node_id*/) {
    const StoreFault fault = DrawValue({StoreFault::kLateWrite, StoreFault::kLateWrite,
                                        StoreFault::kReplyLost, StoreFault::kSlowDown});
    const auto max_delay = DrawValue<Duration>({300ms, 3s, 40s});
    ChangeRequests([&](const InterceptedRequest& request, RequestBehavior& behavior) {
      if (fault != StoreFault::kSlowDown && !IsWrite(request.operation)) return;
      behavior.fault = fault;
      behavior.late_write_delay = DrawDuration(max_delay);
    });
  }

  const FaultTargets& targets_;
  TestCluster& cluster_;
  const Schedule& schedule_;
  std::set<std::string> stopped_node_ids_;
  // The nodes whose clock has been over kMaxCommitTimeLead ahead.
  std::set<std::string> fast_node_ids_;
  std::vector<std::pair<SimulatedProcess*, Duration>> forward_jumps_;
  std::string frozen_node_id_;
  // They never suspend.
  std::list<MemoryStore::Interceptor> request_rules_;
  size_t fault_count_ = 0;
};

}  // namespace

size_t InjectFaults(const FaultTargets& targets, const Schedule& schedule) {
  return FaultInjector(targets, schedule).InjectFaults();
}

}  // namespace wakedb
