#include "database/primary/primary_resolver.h"

#include <algorithm>

#include "base/metrics.h"
#include "database/common/failover_placement.h"
#include "runtime/backoff.h"
#include "storage/cache/disk_cache.h"
#include "storage/manifest_cache.h"
#include "storage/pack/wake_packs.h"
#include "storage/relocation_record.h"
#include "store/conditional_write_check.h"

namespace wakedb {
namespace {

constexpr Duration kResolutionTimeout = 30s;
constexpr Duration kRunningResolutionWait = 500ms;
// For this long after a refused wake, further refusals are likely.
constexpr Duration kOverloadDuration = 1s;
// A storm keeps a few manifest reads in flight. Hundreds start together when clients move to this
// node, and most of those databases have an owner, so their packs would be wasted.
constexpr size_t kMaxResolutionsWithPackPrefetch = 32;

prometheus::Histogram& RegisterWakePhase(const std::string& phase) {
  return RegisterLatencyHistogram("wakedb_wake_phase_seconds", "Duration of each phase of a wake.",
                                  {{"phase", phase}});
}

prometheus::Counter& RegisterCachedWakeCounter(const std::string& outcome) {
  return RegisterCounter("wakedb_cached_manifest_wakes_total",
                         "Wakes that started on a cached manifest.", {{"outcome", outcome}});
}

// Fails while the other nodes of its region should own the databases in place of this one.
Status CheckMayClaim(const NodeContext& node) {
  const std::string& node_id = node.GetLocalNode().id;
  if (!node.membership.IsReplaceable(node_id)) return node.clock.CheckLead();
  return MakeError(ErrorCode::kUnavailable, "node {} has resigned or is considered down", node_id);
}

bool IsClaimable(const NodeContext& node, const VersionedManifest& cached) {
  const Manifest& manifest = cached.manifest;
  return manifest.primary_region == node.GetLocalNode().region &&
         &node.stores.GetStore(manifest.home_region) == &node.GetLocalStore() &&
         manifest.IsLive() && !manifest.owner && !cached.etag.empty();
}

bool IsOnDisk(const NodeContext& node, const std::string& name) {
  DiskCache* const disk = node.storage.GetDiskCache();
  const std::shared_ptr<CachedDatabase> database = disk ? disk->FindDatabase(name) : nullptr;
  return database && database->IsLocal();
}

// Returns the node to which a busy node has passed the wake, or null. The cached manifest is enough
// evidence that the database sleeps: the assignee takes it from this node, and verifies it.
NodeRef TryPassWake(const NodeContext& node, WakeAssignments& assignments,
                    const std::string& name) {
  NodeRef assignee = assignments.SelectSecondNode(name);
  if (!assignee || !IsOnDisk(node, name)) return nullptr;
  const auto cached = node.storage.GetManifestCache().FindManifest(name);
  if (!cached || !IsClaimable(node, *cached)) return nullptr;
  assignments.PassWake(name, assignee);
  return assignee;
}

void DropDeletedDatabase(const NodeContext& node, DatabaseId database_id) {
  node.storage.DropCachedData(database_id);
  if (DiskCache* const disk = node.storage.GetDiskCache())
    std::ignore = disk->EraseDatabase(database_id, TimePoint::min());
}

// An owner learns of a move from a request or at its next flush. If no request reaches it, only a
// seal can end its epoch. A substitute needs no request. Below format level 5 the manifest does not
// mark it, so any owner may be one while the primary region has no node.
bool BlocksMove(const NodeContext& node, const std::string& name, const Manifest& manifest) {
  return manifest.owner->region != manifest.primary_region &&
         manifest.owner->substituted_region != manifest.primary_region &&
         node.membership.GetPlacement(manifest.primary_region, name) &&
         node.membership.IsUnreachable(manifest.owner->node_id);
}

}  // namespace

Result<NodeRef> FindOwnerNode(const NodeContext& node, const Owner& owner, TimePoint deadline) {
  Result<NodeRef> owner_node = node.membership.FindNode(owner.region, owner.node_id, deadline);
  if (!owner_node && !IsRetryable(owner_node.error().code))
    owner_node.error().code = ErrorCode::kUnavailable;
  return owner_node;
}

Result<NodeRef> PlacePrimary(const NodeContext& node, const std::string& region,
                             const DatabasePolicy& policy, const std::string& name) {
  if (NodeRef placement = node.membership.GetPlacement(region, name)) return placement;
  if (NodeRef substitute = SelectFailoverNode(node.membership, region, policy, name))
    return substitute;
  return MakeError(
      ErrorCode::kUnavailable, "primary region {} of database {} has no active node{}", region,
      name,
      policy.allowed_regions.empty() ? "" : ", and no other of its allowed_regions has taken over");
}

Result<NodeRef> FindPrimaryNode(const NodeContext& node, const std::string& name,
                                const Manifest& manifest, TimePoint deadline) {
  const std::optional<Owner>& owner = manifest.owner;
  if (!owner || BlocksMove(node, name, manifest) ||
      node.membership.IsStreamAbandoned(owner->region, owner->node_id, owner->stream_id, deadline))
    return PlacePrimary(node, manifest.primary_region, manifest.policy, name);
  return FindOwnerNode(node, *owner, deadline);
}

Result<PrimaryLocation> PrimaryResolver::ResolvePrimary(const std::string& name,
                                                        Requester requester, TimePoint deadline,
                                                        TimePoint arrival_time, WakeIntent intent) {
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    const auto created = std::make_shared<Resolution>();
    const std::shared_ptr<Resolution> resolution = resolutions_.InsertEntry(name, created);
    if (resolution == created) {
      SpawnFiber([this, name, requester, arrival_time, intent, created] {
        Result<PrimaryLocation> location =
            RunResolution(name, requester, arrival_time, intent, *created);
        resolutions_.EraseEntry(name, created);
        created->location.SetValue(location);
        created->first_location.SetValue(std::move(location));
      });
    }
    const Result<PrimaryLocation>* location = resolution->first_location.WaitForValue(deadline);
    if (location != nullptr && *location && (*location)->local_primary &&
        (requester == Requester::kAdministration ||
         (*location)->local_primary->GetState() == Primary::State::kClosed))
      location = resolution->location.WaitForValue(deadline);
    if (location == nullptr)
      return MakeError(ErrorCode::kUnavailable, "timed out waking database {}", name);
    if (*location && (*location)->is_hint && requester != Requester::kUnroutedQuery) continue;
    // An attempt that started before this call may have missed the database's creation.
    const bool is_older = is_first_attempt && resolution != created;
    if (!is_older || !location->HasError(ErrorCode::kNotFound)) return *location;
  }
}

Result<PrimaryLocation> PrimaryResolver::RunResolution(const std::string& name, Requester requester,
                                                       TimePoint arrival_time, WakeIntent intent,
                                                       Resolution& resolution) {
  if (const auto suspension = suspensions_.FindEntry(name))
    suspension->completion.WaitForValue(suspension->end_time);
  if (auto primary = primaries_.FindPrimary(name)) return PrimaryLocation{std::move(primary)};
  // The local bucket has a hint, or else the database, which may have been relocated to it.
  catalog_.InvalidateLocation(name);
  ASSIGN_OR_RETURN(const RetainedClaims::ClaimRef claim, FindResumableClaim(name));
  if (!claim && requester != Requester::kAdministration) {
    if (NodeRef assignee = TryPassWake(node_, wake_assignments_, name))
      return PrimaryLocation{.remote_node = std::move(assignee)};
  }
  ASSIGN_OR_RETURN(const auto wake, PrepareWake(name, requester, arrival_time));
  wake->intent = intent;
  if (const auto stored =
          claim ? primaries_.GetRetainedClaims().FindManifest(*claim) : std::nullopt)
    return ResumeEpoch(claim, *stored, wake);
  ManifestCache& manifests = node_.storage.GetManifestCache();
  if (requester == Requester::kAdministration) manifests.DropManifest(name);
  // Only the stored manifest shows whether `claim` has ended.
  const bool may_be_cached = node_.options.wake_from_cached_manifest && !claim &&
                             requester != Requester::kAdministration &&
                             (node_.storage.GetDiskCache() || manifests.FindManifest(name));
  auto outcome = may_be_cached ? WakeFromCachedManifest(name, requester, wake, resolution)
                               : LookUpManifest(name, requester);
  if (auto* const location = std::get_if<PrimaryLocation>(&outcome)) return std::move(*location);
  const auto& [read_time, rounds, hinted_node, found] = std::get<ManifestLookup>(outcome);
  const TimePoint deadline = read_time + kResolutionTimeout;
  // This also cancels a prefetch that still waits for admission.
  if (!wake->packs) wake->packs = node_.storage.CreateWakePacks(name);
  RETURN_IF_ERROR(found);
  const std::optional<VersionedManifest>& stored = *found;
  if (!stored)
    return PrimaryLocation{.remote_node = hinted_node, .manifest_rounds = rounds, .is_hint = true};
  const bool is_retained = claim && claim->IsShownBy(stored->manifest);
  if (!is_retained) primaries_.GetRetainedClaims().RemoveClaim(claim);
  if (stored->manifest.owner && !is_retained) wake->admission.reset();

  Result<PrimaryLocation> location = is_retained
                                         ? ResumeEpoch(claim, *stored, wake)
                                         : LocatePrimary(name, *stored, wake, read_time, deadline);
  if (location) location->manifest_rounds = rounds;
  if (location && location->local_primary && wake_handler_) wake_handler_(name, stored->manifest);
  if (location.HasError(ErrorCode::kCorrupt)) {
    // Objects that only an outdated manifest needs may have been collected.
    ASSIGN_OR_RETURN(const VersionedManifest current, catalog_.FindManifest(name, {deadline}));
    if (current.etag != stored->etag) location.error().code = ErrorCode::kFenced;
  }
  // An unconfirmed layer upload is invisible to clients.
  if (location.HasError(ErrorCode::kOutcomeUnknown))
    location.error().code = ErrorCode::kUnavailable;
  return location;
}

PrimaryResolver::ManifestLookup PrimaryResolver::LookUpManifest(const std::string& name,
                                                                Requester requester,
                                                                bool is_only_request) {
  static auto& manifest_seconds = RegisterWakePhase("manifest");
  ManifestLookup lookup;
  const auto accept_hint = [&](const LocationHint& hint) {
    if (requester == Requester::kUnroutedQuery &&
        hint.primary_region != node_.GetLocalNode().region)
      lookup.hinted_node = node_.membership.GetPlacement(hint.primary_region, name);
    return lookup.hinted_node != nullptr;
  };
  const StoreContext context{.deadline = lookup.start_time + kResolutionTimeout,
                             .round_request_count = is_only_request};
  lookup.found = catalog_.FindManifestOrHint(name, accept_hint, context, &lookup.rounds);
  if (lookup.found && *lookup.found)
    manifest_seconds.Observe(ToSeconds(GetTime() - lookup.start_time));
  return lookup;
}

std::optional<VersionedManifest> PrimaryResolver::TakeCachedManifest(const std::string& name,
                                                                     const WakePreparation& wake) {
  ManifestCache& cache = node_.storage.GetManifestCache();
  if (std::optional<VersionedManifest> cached = cache.FindManifest(name)) {
    cache.DropManifest(name);
    return cached;
  }
  // The admission starts the lookup of the peers.
  if (const auto admission = wake.admission) admission->WaitForValue();
  const std::shared_ptr<BlockSource> source = wake.packs ? wake.packs->GetSource() : nullptr;
  return source ? source->WaitForManifest() : std::nullopt;
}

std::variant<PrimaryLocation, PrimaryResolver::ManifestLookup>
PrimaryResolver::WakeFromCachedManifest(const std::string& name, Requester requester,
                                        const std::shared_ptr<WakePreparation>& wake,
                                        Resolution& resolution) {
  static auto& verified_count = RegisterCachedWakeCounter("verified");
  static auto& outdated_count = RegisterCachedWakeCounter("outdated");
  struct Verification {
    // Empty if the store has answered first.
    Future<std::optional<VersionedManifest>> cached;
    // Null if the cached manifest has led to no local wake.
    Future<std::shared_ptr<Primary>> primary;
    Future<ManifestLookup> lookup;
  };
  const auto verification = std::make_shared<Verification>();
  // The claim can verify the manifest first, so the lookup may outlive this call.
  SpawnFiber([this, name, requester, verification] {
    ManifestLookup lookup = LookUpManifest(name, requester, IsOnDisk(node_, name));
    if (verification->cached.SetValue(std::nullopt)) verification->primary.SetValue(nullptr);
    if (const std::shared_ptr<Primary>& primary = *verification->primary.WaitForValue()) {
      std::optional<UniqueId> nonce;
      if (lookup.found && *lookup.found) nonce = (*lookup.found)->manifest.nonce;
      primary->VerifyCachedManifest(nonce, lookup.start_time);
      // A peer that has missed a purge must not spread the database.
      if (lookup.found.HasError(ErrorCode::kNotFound) ||
          (nonce && (*lookup.found)->manifest.database_id != primary->GetId()))
        DropDeletedDatabase(node_, primary->GetId());
    }
    verification->lookup.SetValue(std::move(lookup));
  });
  SpawnFiber([this, name, wake, verification] {
    // The GET is sent before the CPU time of the wake is spent.
    YieldFiber();
    verification->cached.SetValue(TakeCachedManifest(name, *wake));
  });
  const std::optional<VersionedManifest>& cached = *verification->cached.WaitForValue();
  Result<PrimaryLocation> location;
  if (cached && IsClaimable(node_, *cached))
    location = LocatePrimary(name, *cached, wake, std::nullopt, GetTime() + kResolutionTimeout);
  const std::shared_ptr<Primary> primary = location ? location->local_primary : nullptr;
  verification->primary.SetValue(primary);
  if (primary) {
    location->manifest_rounds = {.store_count = 1};
    resolution.first_location.SetValue(location);
    const Status verified = primary->WaitForVerification(kNoDeadline);
    (verified ? verified_count : outdated_count).Increment();
    if (verified && wake_handler_) wake_handler_(name, cached->manifest);
    if (verified) return *std::move(location);
  }
  return std::move(*verification->lookup.WaitForValue());
}

void PrimaryResolver::ProbeStore() {
  for (Backoff backoff(1min, 1s); node_.options.wake_from_cached_manifest;
       backoff.WaitBeforeRetry()) {
    const Result<bool> refuses_swap =
        RefusesSwapOfMissingKey(node_.GetLocalStore(), GetTime() + kResolutionTimeout);
    if (!refuses_swap) continue;
    allows_unverified_claims_ = *refuses_swap;
    return;
  }
}

Result<std::shared_ptr<PrimaryResolver::WakePreparation>> PrimaryResolver::PrepareWake(
    const std::string& name, Requester requester, TimePoint arrival_time) {
  auto wake = std::make_shared<WakePreparation>();
  wake->arrival_time = arrival_time;
  wake->needs_admission =
      requester != Requester::kAdministration && !wake_assignments_.IsAssignedLocally(name);
  // Only the manifest tells a takeover, which needs no admission and fetches its packs later.
  if (takeovers_.ExpectsTakeovers() || wake_assignments_.MaySelectOtherNode(name)) return wake;
  if (!wake->needs_admission) {
    wake->packs = catalog_.PrefetchWakePacks(name);
    return wake;
  }
  // The manifest reads of refused wakes would keep the store overloaded.
  RETURN_IF_ERROR(RequestAdmission(name, wake));
  // Likewise for the CPU. A lack of memory must not refuse a takeover, so it waits for the
  // manifest.
  if (GetTime() - kOverloadDuration < last_refusal_time_.load() && AllowsOptionalWork(node_))
    RETURN_IF_ERROR(WaitForAdmission(*wake));
  return wake;
}

Status PrimaryResolver::RequestAdmission(const std::string& name,
                                         const std::shared_ptr<WakePreparation>& wake) {
  RETURN_IF_ERROR(admission_.WaitForStoreCapacity(name, wake->arrival_time));
  wake->admission = std::make_shared<Future<Status>>();
  admission_.RequestWake(
      name, wake->arrival_time, [this, name, wake, future = wake->admission](Status admission) {
        if (admission && !wake->packs && resolutions_.GetSize() <= kMaxResolutionsWithPackPrefetch)
          wake->packs = catalog_.PrefetchWakePacks(name);
        future->SetValue(std::move(admission));
      });
  return {};
}

Status PrimaryResolver::WaitForAdmission(WakePreparation& wake) {
  const Status& admission = *wake.admission->WaitForValue();
  if (!admission) last_refusal_time_ = GetTime();
  return admission;
}

Status PrimaryResolver::AdmitWake(const std::string& name,
                                  const std::shared_ptr<WakePreparation>& wake) {
  if (!wake->admission && wake->needs_admission) RETURN_IF_ERROR(RequestAdmission(name, wake));
  if (wake->admission) RETURN_IF_ERROR(WaitForAdmission(*wake));
  return admission_.WaitForPrimaryCapacity(name, wake->arrival_time,
                                           [&] { return primaries_.GetPrimaryCount(); });
}

Result<RetainedClaims::ClaimRef> PrimaryResolver::FindResumableClaim(const std::string& name) {
  RetainedClaims& claims = primaries_.GetRetainedClaims();
  RetainedClaims::ClaimRef claim = claims.FindClaim(name);
  if (!claim || (claims.IsResumable(claim) && claim->stream_id == streams_.GetLiveStreamId() &&
                 !primaries_.IsDraining() && CheckMayClaim(node_) &&
                 !wake_assignments_.MaySelectOtherNode(name)))
    return claim;
  // A new epoch would start without the claim's usage.
  RETURN_IF_ERROR(claims.ReleaseClaim(name, GetTime() + node_.options.request_timeout));
  return RetainedClaims::ClaimRef();
}

Result<PrimaryLocation> PrimaryResolver::ResumeEpoch(const RetainedClaims::ClaimRef& claim,
                                                     const VersionedManifest& stored,
                                                     const std::shared_ptr<WakePreparation>& wake) {
  static auto& resumed_count = RegisterCachedWakeCounter("resumed");
  const std::string& name = claim->name;
  RETURN_IF_ERROR(AdmitWake(name, wake));
  const WorkScope scope({WorkClass::kWake, MakeTenantId(name)});
  ASSIGN_OR_RETURN(auto stream, streams_.WaitForStream(GetTime()));
  if (stream->GetId() != claim->stream_id)
    return MakeError(ErrorCode::kFenced, "the log stream of database {} has ended", name);
  if (!wake->packs) wake->packs = node_.storage.CreateWakePacks(name);
  auto primary = std::make_shared<Primary>(
      node_, name, stored, OpenManifestPages(node_, stored.manifest, wake->packs),
      std::move(stream), primaries_.GetRetainedClaims(), std::nullopt, claim.get());
  // In this order, so that C6 finds either the claim or the primary.
  primaries_.AddPrimary(primary);
  primary->ResumeOwnership(claim, wake->intent);
  RETURN_IF_ERROR(primary->WaitForVerification(GetTime()));
  resumed_count.Increment();
  return PrimaryLocation{.local_primary = std::move(primary)};
}

Result<PrimaryLocation> PrimaryResolver::LocatePrimary(const std::string& name,
                                                       const VersionedManifest& stored,
                                                       const std::shared_ptr<WakePreparation>& wake,
                                                       std::optional<TimePoint> read_time,
                                                       TimePoint deadline) {
  static auto& takeover_seconds = RegisterWakePhase("takeover");
  static auto& claim_seconds = RegisterWakePhase("claim");
  const Manifest& manifest = stored.manifest;
  const std::optional<Owner>& owner = manifest.owner;

  // C4: a manifest that names a running stream of this node, without a primary here, stems from a
  // claim whose outcome was unknown, or that was retained and forgotten. The manifest has every
  // commit. A database's own stream has stopped with its primary, and is taken over.
  const bool has_other_owner = owner && !streams_.IsRunning(owner->stream_id);
  if (has_other_owner && !BlocksMove(node_, name, manifest) &&
      !takeovers_.MayTakeOver(*owner, deadline)) {
    ASSIGN_OR_RETURN(NodeRef remote, FindOwnerNode(node_, *owner, deadline));
    return PrimaryLocation{.remote_node = std::move(remote)};
  }
  if (!owner && manifest.primary_region == node_.GetLocalNode().region) {
    if (NodeRef assignee = wake_assignments_.SelectOtherNode(name))
      return PrimaryLocation{.remote_node = std::move(assignee)};
  }
  // No other node takes over from a live stream, so this one replaces its own claim even if the
  // database has moved since. The new primary then releases it.
  const bool has_own_claim = owner && streams_.IsInRunningGroup(owner->stream_id);
  const NodeInfo& local_node = node_.GetLocalNode();
  const bool is_foreign = manifest.primary_region != local_node.region && !has_own_claim;
  if (is_foreign || primaries_.IsDraining()) {
    ASSIGN_OR_RETURN(NodeRef remote,
                     PlacePrimary(node_, manifest.primary_region, manifest.policy, name));
    if (remote->id != local_node.id || primaries_.IsDraining())
      return PrimaryLocation{.remote_node = std::move(remote)};
  }
  if (const Status allowed = CheckMayClaim(node_); !allowed && !has_own_claim) {
    NodeRef remote = node_.membership.GetPlacement(manifest.primary_region, name);
    if (!remote || remote->id == node_.GetLocalNode().id) return std::unexpected(allowed.error());
    return PrimaryLocation{.remote_node = std::move(remote)};
  }
  // A takeover needs no admission, unless it is for another region.
  if (!owner || is_foreign) RETURN_IF_ERROR(AdmitWake(name, wake));
  // Until here the work stays in the class of its query, so that refused wakes delay no admitted
  // one.
  const WorkScope scope({WorkClass::kWake, MakeTenantId(name)});
  // A purge must find this region's log (G6).
  if (ObjectStore& home = node_.stores.GetStore(manifest.home_region);
      is_foreign && &home != &node_.GetLocalStore()) {
    RETURN_IF_ERROR(MarkFormerRegion(home, manifest.database_id, local_node.region, {deadline}));
  }
  if (owner) deadline = GetTime() + kTakeoverTimeout;

  if (!wake->packs) wake->packs = node_.storage.CreateWakePacks(name);
  ASSIGN_OR_RETURN(RecoveredPages recovered,
                   takeovers_.RecoverPages(manifest, has_other_owner, wake->packs, deadline));
  if (has_other_owner) takeover_seconds.Observe(ToSeconds(GetTime() - *read_time));
  ASSIGN_OR_RETURN(auto stream, streams_.AcquirePrimaryStream(GetTime() + kResolutionTimeout));
  auto primary =
      std::make_shared<Primary>(node_, name, stored, std::move(recovered.pages), std::move(stream),
                                primaries_.GetRetainedClaims(), read_time);
  primaries_.AddPrimary(primary);
  // A wake has no tail, so only a takeover copies the manifest.
  SpawnFiber([this, primary, deadline, intent = owner ? WakeIntent::kRead : wake->intent,
              lease_expiry_time = recovered.lease_expiry_time,
              previous = owner ? std::optional(manifest) : std::nullopt,
              tail_permit = std::move(recovered.tail_permit)]() mutable {
    Result<std::optional<LayerId>> inherited_tail;
    if (previous)
      inherited_tail = takeovers_.StoreInheritedTail(*previous, primary->GetPages(),
                                                     std::move(tail_permit), deadline);
    const TimePoint start_time = std::max(GetTime(), lease_expiry_time);
    SleepUntil(start_time);  // T4
    // On such a store, the claim of an old manifest would replace a lost one (C7).
    if (!allows_unverified_claims_) std::ignore = primary->WaitForVerification(kNoDeadline);
    primary->ClaimOwnership(inherited_tail, intent);
    claim_seconds.Observe(ToSeconds(GetTime() - start_time));
  });
  return PrimaryLocation{.local_primary = std::move(primary)};
}

std::shared_ptr<void> PrimaryResolver::SuspendWakes(const std::string& name, TimePoint end_time) {
  const auto suspension = std::make_shared<Suspension>();
  suspension->end_time = end_time;
  suspensions_.InsertEntry(name, suspension);
  // An attempt that has not started yet waits for the suspension, so this wait must be short.
  if (const auto resolution = resolutions_.FindEntry(name))
    resolution->location.WaitForValue(std::min(end_time, GetTime() + kRunningResolutionWait));
  return {this, [this, name, suspension](void*) {
            suspensions_.EraseEntry(name, suspension);
            suspension->completion.SetValue({});
          }};
}

Status PrimaryResolver::WaitForClaim(const std::string& name, TimePoint deadline) {
  // The queries of the released primary may still be on their way to their next attempt.
  if (const auto suspension = suspensions_.FindEntry(name))
    suspension->completion.WaitForValue(deadline);
  if (const auto resolution = resolutions_.FindEntry(name))
    resolution->location.WaitForValue(deadline);
  const std::shared_ptr<Primary> primary = primaries_.FindPrimary(name);
  if (!primary) return MakeError(ErrorCode::kFenced, "this node does not own database {}", name);
  return primary->WaitForState(Primary::State::kActive, deadline);
}

Result<bool> PrimaryResolver::FenceFailedOwner(const Owner& owner, TimePoint deadline) {
  if (streams_.IsInRunningGroup(owner.stream_id)) return false;
  if (!takeovers_.MayTakeOver(owner, deadline)) return false;
  RETURN_IF_ERROR(takeovers_.CloseOwnerStream(owner, deadline));
  return true;
}

void PrimaryResolver::WaitForResolutions(TimePoint deadline) {
  for (const auto& resolution : resolutions_.ListEntries())
    resolution->location.WaitForValue(deadline);
}

}  // namespace wakedb
