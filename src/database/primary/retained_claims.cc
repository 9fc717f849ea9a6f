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
  return entries_.size();
}

void RetainedClaims::AddClaim(RetainedClaim claim) {
  Entry entry{std::make_shared<const RetainedClaim>(std::move(claim)),
              GetTime() + node_.options.ownership_timeout - node_.options.idle_timeout};
  const std::lock_guard lock(mutex_);
  const auto position = entries_.insert(entries_.end(), std::move(entry));
  WAKEDB_CHECK(positions_.emplace(position->claim->name, position).second);
}

RetainedClaims::ClaimRef RetainedClaims::FindClaim(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto position = positions_.find(name);
  return position == positions_.end() ? nullptr : position->second->claim;
}

bool RetainedClaims::RemoveClaim(const ClaimRef& claim) {
  if (!claim) return false;
  const std::lock_guard lock(mutex_);
  const auto position = positions_.find(claim->name);
  if (position == positions_.end() || position->second->claim != claim) return false;
  entries_.erase(positions_.extract(position).mapped());
  return true;
}

std::optional<VersionedManifest> RetainedClaims::FindManifest(const RetainedClaim& claim) {
  std::optional<VersionedManifest> cached =
      node_.storage.GetManifestCache().FindManifest(claim.name);
  if (cached && cached->manifest.nonce != claim.nonce) cached.reset();
  return cached;
}

Result<bool> RetainedClaims::ReleaseClaim(const std::string& name, TimePoint deadline) {
  const ClaimRef claim = FindClaim(name);
  if (!RemoveClaim(claim)) return false;
  RETURN_IF_ERROR(StoreRelease(*claim, deadline));
  return true;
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

RetainedClaims::ClaimRef RetainedClaims::TakeOldestClaim(bool includes_all) {
  const std::optional<StreamId> live_stream_id = streams_.GetLiveStreamId();
  const size_t max_count = node_.options.max_retained_claims;
  const std::lock_guard lock(mutex_);
  if (entries_.empty()) return nullptr;
  ClaimRef claim = entries_.front().claim;
  if (!includes_all && entries_.front().expiry_time > GetTime() &&
      claim->stream_id == live_stream_id &&
      entries_.size() <= max_count - max_count / kHeadroomDivisor)
    return nullptr;
  positions_.erase(claim->name);
  entries_.pop_front();
  return claim;
}

void RetainedClaims::ReleaseOldestClaims(bool includes_all, TimePoint deadline) {
  Semaphore permits(kReleaseConcurrency);
  TaskGroup releases;
  while (GetTime() < deadline && permits.AcquirePermit(deadline)) {
    const ClaimRef claim = TakeOldestClaim(includes_all);
    if (!claim) break;
    releases.SpawnTask([&, claim] {
      const Status released =
          StoreRelease(*claim, std::min(deadline, GetTime() + node_.options.commit_timeout));
      if (!released) {
        spdlog::warn("release_failed database={} error={:?}", claim->name,
                     released.error().message);
      }
      permits.ReleasePermit();
    });
  }
}

Status RetainedClaims::StoreRelease(const RetainedClaim& claim, TimePoint deadline) {
  ObjectStore& store = node_.GetLocalStore();
  const StoreContext context{deadline, StorePriority::kFlush};
  std::optional<VersionedManifest> cached = FindManifest(claim);
  return RetryUntilDeadline(deadline, ErrorCode::kUnavailable, [&]() -> Status {
    ASSIGN_OR_RETURN(VersionedManifest stored,
                     cached ? Result<VersionedManifest>(*std::exchange(cached, std::nullopt))
                            : ReadManifest(store, claim.name, context));
    if (!claim.IsShownBy(stored.manifest)) return {};
    SetTotalUsage(node_, claim.usage, stored.manifest);
    RemoveOwner(stored.manifest);
    ASSIGN_OR_RETURN(stored, SwapManifest(store, claim.name, std::move(stored), context));
    node_.storage.GetManifestCache().StoreManifest(claim.name, stored);
    return {};
  });
}

}  // namespace wakedb
