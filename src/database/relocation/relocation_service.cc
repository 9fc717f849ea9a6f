#include "database/relocation/relocation_service.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "database/collection/pins.h"
#include "database/common/frozen_manifest.h"

namespace wakedb {
namespace {

constexpr size_t kMaxRunningCount = 8;
constexpr size_t kMaxPendingCount = 100'000;
constexpr int kMaxFailureCount = 20;
// After this many deferrals, the primary is released like for a move, which can end sessions.
constexpr int kForcedReleaseFailureCount = 5;
constexpr Duration kRetryDelayStep = 1s;
// An attempt can copy the whole database before it finds the same damage.
constexpr Duration kDelayAfterDamage = 1h;
// Precedes the name in the peer request of a move. No name contains it.
constexpr char kSkipDelayMarker = '!';
constexpr Duration kRequestTimeout = 30s;
// Copying continues beside the writes until a round copies less than this.
constexpr uint64_t kMaxFinalRoundBytes = 16 * kMiB;
constexpr int kMaxRoundCount = 8;
// How long new queries wait for running ones that make no progress, and then for the switch.
constexpr Duration kStallTimeout = 1s;
constexpr Duration kMaxSuspension = 5s;

StoreContext MakeRequestContext() { return {GetTime() + kRequestTimeout}; }

void CountRelocation(const std::string& outcome) {
  RegisterCounter("wakedb_relocations_total",
                  "Attempts to move a database into the bucket of its primary region.",
                  {{"outcome", outcome}})
      .Increment();
}

std::unexpected<Error> MakeInUseError(const std::string& name) {
  return MakeError(ErrorCode::kUnavailable, "the primary of database {} is in use", name);
}

// Fails if the relocation has committed, or can no longer commit.
Result<VersionedManifest> ReadTargetTombstone(const RegionalStores& stores, const std::string& name,
                                              const Relocation& relocation) {
  ObjectStore& target = stores.GetStore(relocation.target_region);
  ASSIGN_OR_RETURN(auto stored, ReadManifestOrTombstone(target, name, MakeRequestContext()));
  if (stored.etag.empty() || stored.manifest.revision != relocation.tombstone_revision)
    return MakeError(ErrorCode::kUnavailable, "the relocation of database {} has ended", name);
  return stored;
}

}  // namespace

void RelocationService::SendRequest(const std::string& name, const Manifest& manifest,
                                    bool skips_delay) {
  const bool is_needed = NeedsRelocation(node_.stores, manifest);
  if (is_needed && manifest.primary_region == node_.GetLocalNode().region &&
      primaries_.FindPrimary(name)) {
    return EnqueueDatabase(name, skips_delay);
  }
  if (!is_needed) return catalog_.FinishPastRelocation(name, manifest);
  SpawnFiber([this, name, manifest, skips_delay] {
    const TimePoint deadline = GetTime() + node_.options.request_timeout;
    const bool has_local_owner =
        manifest.owner && manifest.owner->region == manifest.primary_region;
    const Result<NodeRef> peer =
        has_local_owner ? FindPrimaryNode(node_, name, manifest, deadline)
                        : PlacePrimary(node_, manifest.primary_region, manifest.policy, name);
    if (!peer) return;
    if ((*peer)->id == node_.GetLocalNode().id) return EnqueueDatabase(name, skips_delay);
    std::ignore =
        node_.peers.CallPeer(**peer, PeerMethod::kRelocateDatabase,
                             skips_delay ? kSkipDelayMarker + name : name, deadline, nullptr);
  });
}

Result<std::string> RelocationService::HandlePeerRequest(std::string_view name) {
  const bool skips_delay = name.starts_with(kSkipDelayMarker);
  if (skips_delay) name.remove_prefix(1);
  RETURN_IF_ERROR(ValidateName("database", name));
  EnqueueDatabase(std::string(name), skips_delay);
  return std::string();
}

int RelocationService::GetFailureCount(const std::string& name) {
  const std::lock_guard lock(mutex_);
  return pending_[name].failure_count;
}

void RelocationService::EnqueueDatabase(const std::string& name, bool skips_delay) {
  const std::lock_guard lock(mutex_);
  if (pending_.size() >= kMaxPendingCount) return;
  const auto [entry, is_new] = pending_.try_emplace(name);
  entry->second.is_requested = true;
  entry->second.skips_delay |= skips_delay;
  const TimePoint now = GetTime();
  const auto is_delayed = [&](const auto& queued) {
    return queued.first > now && queued.second == name;
  };
  if (is_new || (skips_delay && std::erase_if(queue_, is_delayed) > 0)) queue_.emplace(now, name);
}

void RelocationService::RunMaintenance() {
  const std::lock_guard lock(mutex_);
  while (running_count_ < kMaxRunningCount && !queue_.empty() &&
         queue_.begin()->first <= GetTime()) {
    std::string name = std::move(queue_.extract(queue_.begin()).mapped());
    PendingDatabase& pending = pending_[name];
    pending.is_requested = pending.skips_delay = false;
    ++running_count_;
    SpawnFiberOnAnyWorker(
        [this, name = std::move(name)] { FinishAttempt(name, RelocateDatabase(name)); });
  }
}

void RelocationService::FinishAttempt(const std::string& name, const Status& status) {
  if (!status) {
    CountRelocation("deferred");
    spdlog::warn("relocation_deferred database={} error={:?}", name, status.error().message);
  }
  const std::lock_guard lock(mutex_);
  --running_count_;
  PendingDatabase& pending = pending_[name];
  if (status ? !pending.is_requested : ++pending.failure_count == kMaxFailureCount) {
    pending_.erase(name);
    return;
  }
  const Duration delay = status.HasError(ErrorCode::kCorrupt) && !pending.skips_delay
                             ? kDelayAfterDamage
                             : kRetryDelayStep * pending.failure_count;
  queue_.emplace(GetTime() + delay, name);
}

Status RelocationService::RelocateDatabase(const std::string& name) {
  const Result<VersionedManifest> stored = catalog_.FindManifest(name, MakeRequestContext());
  if (stored.HasError(ErrorCode::kNotFound)) return {};
  RETURN_IF_ERROR(stored);
  const Manifest& manifest = stored->manifest;
  // An earlier attempt may have failed between M3 and M4.
  if (!NeedsRelocation(node_.stores, manifest))
    return catalog_.FinishPendingChange(name, MakeRequestContext());
  // Another owner in this region has requested the relocation when it woke the database.
  const NodeInfo& local_node = node_.GetLocalNode();
  const std::optional<Owner>& owner = manifest.owner;
  // During a takeover, the manifest still names the failed owner.
  const bool has_other_owner =
      owner && owner->region == local_node.region && owner->node_id != local_node.id &&
      !primaries_.FindPrimary(name) &&
      !node_.membership.IsStreamAbandoned(owner->region, owner->node_id, owner->stream_id,
                                          MakeRequestContext().deadline);
  if (manifest.primary_region != local_node.region || has_other_owner) return {};
  ASSIGN_OR_RETURN(const Relocation relocation,
                   catalog_.BeginRelocation(name, manifest, MakeRequestContext()));
  const Result<bool> is_needed = RunRelocation(name, manifest, relocation);
  if (is_needed.HasError(ErrorCode::kCorrupt)) {
    // A missing object is no damage if garbage collection has advanced in either bucket.
    RETURN_IF_ERROR(CheckVersionIsRetained(node_.stores.GetStore(manifest.home_region), name,
                                           manifest, manifest.min_retained_version,
                                           MakeRequestContext()));
    RETURN_IF_ERROR(CancelRelocation(name, relocation));
  }
  RETURN_IF_ERROR(is_needed);
  if (!*is_needed) std::ignore = CancelRelocation(name, relocation);
  // The next attempt sees whether the primary region has changed again.
  EnqueueDatabase(name);
  return {};
}

Result<bool> RelocationService::RunRelocation(const std::string& name, const Manifest& initial,
                                              const Relocation& relocation) {
  ObjectCopier copier(node_, initial, relocation, large_copies_);
  // A purge waits for the upload, or else the read shows the deletion.
  const auto upload = node_.uploads.BeginUpload(initial.database_id);
  ASSIGN_OR_RETURN(std::optional<VersionedManifest> stored, ReadSourceManifest(name, initial));
  if (!stored) return false;
  for (int round = 1; round <= kMaxRoundCount; ++round) {
    ASSIGN_OR_RETURN(const uint64_t copied_bytes,
                     copier.CopyLayers(stored->manifest, StorePriority::kBackground));
    ASSIGN_OR_RETURN(stored, ReadSourceManifest(name, initial));
    if (!stored) return false;
    if (copied_bytes < kMaxFinalRoundBytes) break;
  }
  RETURN_IF_ERROR(copier.CopyWakePacks(name));

  // Only a wake ends a claim that has no primary (C4), or that of a failed owner.
  if (stored->manifest.owner) {
    RETURN_IF_ERROR(resolver_.ResolvePrimary(name, PrimaryResolver::Requester::kAdministration,
                                             MakeRequestContext().deadline));
  }
  const bool is_forced = GetFailureCount(name) >= kForcedReleaseFailureCount;
  ASSIGN_OR_RETURN(std::shared_ptr<Primary> primary, StartLocalRelease(name, is_forced));
  // Without the suspension, a busy database would be claimed again before every freeze.
  const TimePoint start_time = GetTime();
  const TimePoint end_time = start_time + kMaxSuspension +
                             (is_forced ? node_.options.idle_transaction_timeout : Duration());
  auto suspension = resolver_.SuspendWakes(name, end_time);
  // A wake can have finished before the suspension.
  if (!primary) {
    ASSIGN_OR_RETURN(primary, StartLocalRelease(name, is_forced));
  }
  if (primary) RETURN_IF_ERROR(primary->WaitForState(Primary::State::kClosed, end_time));
  ASSIGN_OR_RETURN(stored, ReadSourceManifest(name, initial));
  if (!stored) return false;
  Manifest& manifest = stored->manifest;
  if (manifest.owner) return MakeInUseError(name);
  RETURN_IF_ERROR(copier.CopyLayers(manifest, StorePriority::kQuery));

  // M2. If the target's tombstone was lost during the copying, M4 could not unfreeze the source.
  RETURN_IF_ERROR(ReadTargetTombstone(node_.stores, name, relocation));
  manifest.relocation = relocation;
  manifest.min_retained_version =
      std::max(manifest.min_retained_version, copier.GetOldestVersion());
  // Inherited layers keep their ancestors' epochs, and can be collected only below a floor (G4).
  manifest.epoch = std::max(manifest.epoch, copier.GetMaxLayerEpoch());
  const StoreContext context = MakeRequestContext();
  ASSIGN_OR_RETURN(
      const VersionedManifest frozen,
      SwapManifest(node_.stores.GetStore(initial.home_region), name, *stored, context));
  ASSIGN_OR_RETURN(const bool is_committed,
                   CommitRelocation(node_.stores, name, frozen.manifest, context));
  catalog_.InvalidateLocation(name);
  suspension.reset();
  if (is_committed) {
    CountRelocation("committed");
    spdlog::info("database_relocated database={} from={} to={} suspension_seconds={:.3f}", name,
                 initial.home_region, relocation.target_region, ToSeconds(GetTime() - start_time));
    catalog_.PublishLocation(name, LocationHint{manifest.primary_region, relocation.target_region});
  }
  // A conflict means that a reader of the frozen manifest is finishing it too.
  const Status finished = FinishRelocation(node_.stores, name, frozen, context);
  if (!finished.HasError(ErrorCode::kPreconditionFailed)) RETURN_IF_ERROR(finished);
  if (is_committed) return true;
  return MakeError(ErrorCode::kUnavailable, "the relocation of database {} was cancelled", name);
}

Result<std::optional<VersionedManifest>> RelocationService::ReadSourceManifest(
    const std::string& name, const Manifest& initial) {
  ASSIGN_OR_RETURN(
      VersionedManifest stored,
      ReadManifest(node_.stores.GetStore(initial.home_region), name, MakeRequestContext()));
  const Manifest& manifest = stored.manifest;
  if (manifest.relocation)
    return MakeError(ErrorCode::kUnavailable, "another node is relocating database {}", name);
  if (manifest.is_tombstone || manifest.GetStorageId() != initial.GetStorageId() ||
      manifest.primary_region != initial.primary_region) {
    return std::nullopt;
  }
  return stored;
}

// Interrupts no statement or transaction unless `is_forced`. Returns null if this node has no such
// primary.
Result<std::shared_ptr<Primary>> RelocationService::StartLocalRelease(const std::string& name,
                                                                      bool is_forced) {
  std::shared_ptr<Primary> primary = primaries_.FindPrimary(name);
  if (!primary) return primary;
  // No write stays in the queue for longer than request_timeout.
  const TimePoint deadline = GetTime() + node_.options.request_timeout + kStallTimeout;
  RETURN_IF_ERROR(primary->WaitForState(Primary::State::kActive, deadline));
  if (is_forced) {
    primary->StartRelease(Primary::ReleaseMode::kSleep);
  } else if (!primary->TryStartRelease(kStallTimeout, deadline)) {
    return MakeInUseError(name);
  }
  return primary;
}

// G5: garbage collection then deletes the copies. Fails if the relocation has already ended.
Status RelocationService::CancelRelocation(const std::string& name, const Relocation& relocation) {
  ObjectStore& target = node_.stores.GetStore(relocation.target_region);
  ASSIGN_OR_RETURN(VersionedManifest stored, ReadTargetTombstone(node_.stores, name, relocation));
  RETURN_IF_ERROR(SwapManifest(target, name, std::move(stored), MakeRequestContext()));
  return {};
}

}  // namespace wakedb
