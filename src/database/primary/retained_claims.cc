#include "database/primary/retained_claims.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "database/common/monthly_usage.h"
#include "database/common/retry.h"
#include "storage/manifest_cache.h"

namespace wakedb {
namespace {

constexpr size_t kReleaseConcurrency = 128;
// The oldest claims are released to keep this fraction of max_retained_claims free for new ones.
constexpr size_t kHeadroomDivisor = 16;

}  // namespace

bool RetainedClaims::AcceptsClaim(const std::string& name) {
  const DatabaseOptions& options = node_.options;
  if (options.ownership_timeout <= options.idle_timeout || options.stream_per_database ||
      node_.GetFormatLevel() < FormatLevel::kV4 || GetClaimCount() >= options.max_retained_claims)
    return false;
  // Otherwise a node that joins would never get the databases that wake often.
  const NodeRef placement = node_.membership.GetPlacement(node_.GetLocalNode().region, name);
  return placement && placement->id == node_.GetLocalNode().id;
}

size_t RetainedClaims::GetClaimCount() {
  const std::lock_guard lock(mutex_);
  return positions_.size();
}

void RetainedClaims::AddClaim(RetainedClaim claim) {
  Entry entry{std::make_shared<const RetainedClaim>(std::move(claim)),
              GetTime() + node_.options.ownership_timeout - node_.options.idle_timeout};
  const std::lock_guard lock(mutex_);
  if (const auto earlier = positions_.find(entry.claim->name); earlier != positions_.end())
    EraseEntry(earlier->second);
  const auto position = entries_.insert(entries_.end(), std::move(entry));
  positions_.emplace(position->claim->name, position);
}

RetainedClaims::ClaimRef RetainedClaims::FindClaim(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto position = positions_.find(name);
  return position == positions_.end() ? nullptr : position->second->claim;
}

std::optional<RetainedClaims::Position> RetainedClaims::FindPosition(const ClaimRef& claim) {
  const auto position = claim ? positions_.find(claim->name) : positions_.end();
  if (position == positions_.end() || position->second->claim != claim) return {};
  return position->second;
}

void RetainedClaims::EraseEntry(Position position) {
  positions_.erase(position->claim->name);
  (position->release_time ? releasing_entries_ : entries_).erase(position);
}

bool RetainedClaims::IsResumable(const ClaimRef& claim) {
  const std::lock_guard lock(mutex_);
  const std::optional<Position> position = FindPosition(claim);
  return position && !(*position)->release_time;
}

bool RetainedClaims::TryResumeClaim(const ClaimRef& claim) {
  const std::lock_guard lock(mutex_);
  const std::optional<Position> position = FindPosition(claim);
  if (!position || (*position)->release_time) return false;
  EraseEntry(*position);
  return true;
}

void RetainedClaims::RemoveClaim(const ClaimRef& claim) {
  const std::lock_guard lock(mutex_);
  if (const std::optional<Position> position = FindPosition(claim)) EraseEntry(*position);
}

std::optional<VersionedManifest> RetainedClaims::FindManifest(const RetainedClaim& claim) {
  std::optional<VersionedManifest> cached =
      node_.storage.GetManifestCache().FindManifest(claim.name);
  if (cached && cached->manifest.nonce != claim.nonce) cached.reset();
  return cached;
}

RetainedClaims::ClaimRef RetainedClaims::StartRelease(Position position) {
  releasing_entries_.splice(releasing_entries_.end(),
                            position->release_time ? releasing_entries_ : entries_, position);
  position->release_time = GetTime();
  return position->claim;
}

Result<bool> RetainedClaims::ReleaseClaim(const std::string& name, TimePoint deadline) {
  ClaimRef claim;
  {
    const std::lock_guard lock(mutex_);
    const auto position = positions_.find(name);
    if (position == positions_.end()) return false;
    claim = StartRelease(position->second);
  }
  return StoreRelease(claim, deadline);
}

void RetainedClaims::ReleaseAllClaims(TimePoint deadline) {
  ReleaseOldestClaims(/*includes_all=*/true, deadline);
  // The releases that maintenance has started.
  for (Backoff backoff(20ms); is_releasing_ && backoff.WaitBeforeRetry(deadline);) {
  }
}

void RetainedClaims::RunMaintenance() {
  static auto& claim_count = RegisterGauge(
      "wakedb_retained_claims", "Sleeping databases whose manifest still names this node.");
  const size_t count = GetClaimCount();
  claim_count.Set(count);
  if (count == 0 || is_releasing_.exchange(true)) return;
  SpawnFiberOnAnyWorker(
      [this] {
        ReleaseOldestClaims(/*includes_all=*/false, kNoDeadline);
        is_releasing_ = false;
      },
      {WorkClass::kBackground});
}

RetainedClaims::ClaimRef RetainedClaims::StartNextRelease(bool includes_all,
                                                          TimePoint max_release_time) {
  const std::optional<StreamId> live_stream_id = streams_.GetLiveStreamId();
  const size_t max_count = node_.options.max_retained_claims;
  const std::lock_guard lock(mutex_);
  if (!entries_.empty() && (includes_all || entries_.front().expiry_time <= GetTime() ||
                            entries_.front().claim->stream_id != live_stream_id ||
                            entries_.size() > max_count - max_count / kHeadroomDivisor))
    return StartRelease(entries_.begin());
  if (!releasing_entries_.empty() && releasing_entries_.front().release_time < max_release_time)
    return StartRelease(releasing_entries_.begin());
  return nullptr;
}

void RetainedClaims::ReleaseOldestClaims(bool includes_all, TimePoint deadline) {
  // Each call attempts a claim at most once. Maintenance waits until an attempt has timed out.
  const TimePoint max_release_time =
      GetTime() - (includes_all ? Duration() : node_.options.commit_timeout);
  Semaphore permits(kReleaseConcurrency);
  TaskGroup releases;
  while (GetTime() < deadline && permits.AcquirePermit(deadline)) {
    const ClaimRef claim = StartNextRelease(includes_all, max_release_time);
    if (!claim) break;
    releases.SpawnTask([&, claim] {
      const Result<bool> released =
          StoreRelease(claim, std::min(deadline, GetTime() + node_.options.commit_timeout));
      if (!released) {
        spdlog::warn("release_failed database={} error={:?}", claim->name,
                     released.error().message);
      }
      permits.ReleasePermit();
    });
  }
}

Result<bool> RetainedClaims::StoreRelease(const ClaimRef& claim, TimePoint deadline) {
  ObjectStore& store = node_.GetLocalStore();
  const StoreContext context{deadline, StorePriority::kFlush};
  std::optional<VersionedManifest> cached = FindManifest(*claim);
  const auto attempt_release = [&]() -> Result<bool> {
    ASSIGN_OR_RETURN(VersionedManifest stored,
                     cached ? Result<VersionedManifest>(*std::exchange(cached, std::nullopt))
                            : ReadManifest(store, claim->name, context));
    // A manifest that is no longer live may have been relocated, and has an owner elsewhere.
    if (!claim->IsShownBy(stored.manifest))
      return !stored.manifest.owner && stored.manifest.IsLive();
    SetTotalUsage(node_, claim->usage, stored.manifest);
    RemoveOwner(stored.manifest);
    ASSIGN_OR_RETURN(stored, SwapManifest(store, claim->name, std::move(stored), context));
    node_.storage.GetManifestCache().StoreManifest(claim->name, stored);
    return true;
  };
  Result<bool> is_unowned = RetryUntilDeadline(deadline, ErrorCode::kUnavailable, attempt_release);
  if (is_unowned.HasError(ErrorCode::kNotFound) || is_unowned.HasError(ErrorCode::kCorrupt))
    is_unowned = false;
  // The next attempt starts with a read, which can decide it while writes fail.
  is_unowned ? RemoveClaim(claim) : node_.storage.GetManifestCache().DropManifest(claim->name);
  return is_unowned;
}

}  // namespace wakedb
