#include "database/failover/region_failover.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/metrics.h"
#include "cluster/heartbeat_reader.h"
#include "database/common/frozen_manifest.h"
#include "store/store_monitor.h"

namespace wakedb {
namespace {

constexpr Duration kRefreshInterval = 250ms;
// Per region_failover_timeout. Counting them, and not the time, excludes this node's own pauses.
constexpr int kObservationCount = 8;
// For two requests. A bucket that is slower may be why the heartbeats have stopped.
constexpr Duration kProbeTimeout = 2s;
// For a region whose heartbeats an operator has deleted.
constexpr Duration kRetiredRegionInterval = 1min;
// A node that has just started has no cache and few connections.
constexpr size_t kMaxHandBacksPerRefresh = 8;
// How long a hand-back delays new transactions while it waits for the open ones.
constexpr Duration kQuiesceTimeout = 500ms;
constexpr Duration kHandBackRetryInterval = 10s;

}  // namespace

void RegionFailover::StartFibers() {
  SpawnSystemFiber([this] {
    for (;; SleepFor(kRefreshInterval)) {
      RefreshRegions();
      RefreshOffers();
      RemoveReleasedDatabases();
      HandBackDatabases();
    }
  });
}

void RegionFailover::RecordWake(const std::string& name, const Manifest& manifest) {
  const std::lock_guard lock(mutex_);
  if (manifest.primary_region == node_.GetLocalNode().region) {
    foreign_databases_.erase(name);
    return;
  }
  ForeignDatabase& database = foreign_databases_[name] = {manifest.primary_region};
  if (!NeedsRelocation(node_.stores, manifest)) return;
  database.unrelocated_manifest = std::make_unique<Manifest>(manifest);
  database.unrelocated_manifest->owner.reset();
}

void RegionFailover::RefreshRegions() {
  std::set<std::string> live_names;
  for (const NodeStatus& status : node_.membership.ListNodes()) {
    regions_.try_emplace(status.node->region);
    if (status.state != NodeState::kDown && !node_.membership.HasHeartbeatStopped(status.node->id))
      live_names.insert(status.node->region);
  }
  for (const std::string& name : node_.membership.ListDiscoveredRegions())
    regions_.try_emplace(name);
  const bool is_enabled =
      node_.options.region_failover_timeout > 0s && node_.GetFormatLevel() >= FormatLevel::kV4;
  for (auto& [name, region] : regions_) {
    if (live_names.contains(name) || name == node_.GetLocalNode().region) {
      if (region.IsDead()) spdlog::info("region_returned region={}", name);
      region.offer.reset();
      if (!region.live_time) region.live_time = GetTime();
      continue;
    }
    region.live_time.reset();
    if (is_enabled && !region.IsDead() && !std::exchange(region.is_observed, true))
      SpawnFiber([this, &name = name, &region = region] { ObserveRegion(name, region); });
  }
}

// The view alone cannot tell a dead region from one whose bucket has refused its heartbeats.
void RegionFailover::ObserveRegion(const std::string& name, Region& region) {
  const Duration interval = node_.options.region_failover_timeout / kObservationCount;
  std::vector<std::string> previous_etags;
  Duration distance = Duration::max();
  for (int unchanged_count = 0, failure_count = 0; !region.live_time;) {
    const TimePoint start_time = GetTime();
    const Result<Duration> latency = ProbeStorePath(node_.stores.GetStore(name), "nodes",
                                                    node_.GetLocalNode().region, kProbeTimeout);
    const auto etags = ListHeartbeatEtags(node_.stores, name, GetTime() + kProbeTimeout);
    if (!latency || !etags || etags->empty()) {
      // A node that cannot reach the bucket must not hold up the others' offers.
      if (++failure_count > 1) region.offer.reset();
      SleepUntil(start_time + (etags && etags->empty() ? kRetiredRegionInterval : kProbeTimeout));
      continue;
    }
    failure_count = 0;
    unchanged_count = std::exchange(previous_etags, *etags) == *etags ? unchanged_count + 1 : 0;
    distance = std::min(distance, *latency);
    if (unchanged_count < kObservationCount / 2) {
      region.offer.reset();
    } else if (!region.offer) {
      region.offer = {name, distance};
    }
    if (unchanged_count == kObservationCount) {
      region.offer->is_confirmed = true;
      spdlog::error("region_lost region={} distance_ms={:.0f}", name,
                    ToMilliseconds(region.offer->distance));
      break;
    }
    SleepUntil(start_time + interval);
  }
  region.is_observed = false;
}

void RegionFailover::RefreshOffers() {
  std::vector<FailoverOffer> offers;
  for (const auto& [name, region] : regions_) {
    if (region.offer && has_spare_capacity_) offers.push_back(*region.offer);
  }
  if (offers == offers_) return;
  offers_ = offers;
  node_.membership.SetFailoverOffers(std::move(offers));
}

void RegionFailover::RemoveReleasedDatabases() {
  const std::lock_guard lock(mutex_);
  std::erase_if(foreign_databases_, [&](const auto& entry) {
    const auto& [name, database] = entry;
    if (primaries_.FindPrimary(name)) return false;
    if (database.unrelocated_manifest) resume_relocation_(name, *database.unrelocated_manifest);
    return true;
  });
}

// A region that keeps failing soon after it starts gets none of its awake databases back.
void RegionFailover::HandBackDatabases() {
  static auto& foreign_count = RegisterGauge(
      "wakedb_failover_primaries", "Awake databases that this node owns for another region.");
  const TimePoint now = GetTime();
  size_t attempt_count = 0;
  const std::lock_guard lock(mutex_);
  foreign_count.Set(foreign_databases_.size());
  for (auto& [name, database] : foreign_databases_) {
    const std::optional<TimePoint> live_time = regions_[database.primary_region].live_time;
    if (!live_time || now - *live_time < node_.options.region_failover_timeout ||
        now < database.next_attempt_time ||
        !node_.membership.GetPlacement(database.primary_region, name)) {
      continue;
    }
    database.next_attempt_time = now + kHandBackRetryInterval;
    SpawnFiberOnAnyWorker([primary = primaries_.FindPrimary(name)] {
      if (primary) primary->TryStartRelease(kQuiesceTimeout, GetTime() + kQuiesceTimeout);
    });
    if (++attempt_count == kMaxHandBacksPerRefresh) break;
  }
}

}  // namespace wakedb
