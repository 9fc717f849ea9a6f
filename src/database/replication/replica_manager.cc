#include "database/replication/replica_manager.h"

#include "base/metrics.h"
#include "database/common/admission_controller.h"
#include "database/common/region_restriction.h"
#include "database/takeover/inherited_tail.h"
#include "runtime/backoff.h"
#include "storage/pack/wake_packs.h"

namespace wakedb {
namespace {

// Bounds the store requests of a replica that has no subscription.
constexpr Duration kMinRefreshInterval = 50ms;
// Without demand, the replica of a sleeping database notices a wake or a deletion within this time.
constexpr Duration kMaxRefreshInterval = 5s;
// While it waits for demand, a replica that is cut off tests so often whether it can subscribe.
constexpr Duration kReconnectInterval = 250ms;
// After an error that may be transient.
constexpr Duration kMaxRetryDelay = 1s;
// The successor of a replica that has failed or was closed for memory fetches the wake packs and
// receives the whole log tail again.
constexpr Duration kRestartDelay = 10s;
constexpr uint64_t kMinReservedReadBytes = 32 * kKiB;

// Whether the database has changed or is gone, which is no failure of its replica.
bool IsObsolete(const Status& status) {
  return status.HasError(ErrorCode::kPreconditionFailed) || status.HasError(ErrorCode::kNotFound);
}

}  // namespace

void ReplicaManager::StartReplica(const std::string& name, bool is_hot) {
  if (feeds_.GetSize() >= node_.options.max_replicas || feeds_.FindEntry(name)) return;
  if (GetTime() < retry_times_.FindHint(name).value_or(TimePoint::min())) return;
  if (!AllowsOptionalWork(node_)) return;
  const auto feed = std::make_shared<Feed>();
  feed->is_hot = is_hot;
  if (feeds_.InsertEntry(name, feed) != feed) return;
  SpawnFiber([this, name, feed] {
    const Status outcome = RunFeed(name, *feed);
    EndFeed(name, feed, outcome);
  });
}

void ReplicaManager::EndFeed(const std::string& name, const std::shared_ptr<Feed>& feed,
                             const Status& outcome) {
  const bool delays_restart = feed->replica && feed->replica->IsClosedForMemory();
  const TimePoint restart_time = GetTime() + kRestartDelay;
  const bool erases_copies = feed->erases_copies;
  if (feed->is_disallowed || (feed->replica && feed->replica->HasFailed())) {
    retry_times_.StoreHint(name, restart_time);
  } else if (!feed->replica && !IsObsolete(outcome)) {
    retry_times_.StoreHint(name, GetTime() + AddJitter(kMaxRetryDelay));
  }
  replicas_.EraseEntry(name, feed->replica);
  if (!delays_restart) feeds_.EraseEntry(name, feed);
  if (!feed->replica) return;
  const DatabaseId id = feed->replica->GetId();
  usage_reporter_.StartReport(name, std::move(feed->manifest), feed->replica->GetUnreportedUsage());
  *feed = {};  // Frees the replica before the waits.
  // The notice of the change may have missed this node, or preceded the replica.
  if (erases_copies) std::ignore = EraseLocalCopies(node_, id, TimePoint::min());
  if (!delays_restart) return;
  SleepUntil(restart_time);
  feeds_.EraseEntry(name, feed);
}

Status ReplicaManager::RunFeed(const std::string& name, Feed& feed) {
  Status status = RefreshManifest(name, feed);
  TimePoint checkpoint_time = GetTime();
  const Backoff initial_backoff(kMaxRetryDelay, kMinRefreshInterval);
  for (Backoff backoff = initial_backoff; feed.replica && !feed.replica->IsClosed();) {
    const TimePoint start_time = GetTime();
    const bool is_advancing = status.has_value();
    status = is_advancing ? AdvanceReplica(name, feed) : RefreshManifest(name, feed);
    if (status) {
      if (is_advancing) backoff = initial_backoff;
    } else if (IsRetryable(status.error().code)) {
      backoff.WaitBeforeRetry();
    } else if (IsObsolete(status)) {
      feed.replica->Close();
    } else {
      feed.replica->CloseAfterFailure();
    }
    // A replica can serve a sleeping database indefinitely, with no primary to report to.
    if (!feed.manifest.owner && start_time - checkpoint_time >= kUsageCheckpointInterval) {
      checkpoint_time = start_time;
      const Usage usage = feed.replica->GetUnreportedUsage();
      feed.replica->MarkUsageReported(usage);
      usage_reporter_.StartReport(name, feed.manifest, usage);
    }
    SleepUntil(start_time + kMinRefreshInterval);
  }
  return status;
}

Status ReplicaManager::RefreshManifest(const std::string& name, Feed& feed) {
  const TimePoint read_time = GetTime();
  ASSIGN_OR_RETURN(VersionedManifest stored,
                   catalog_.FindManifest(name, {read_time + node_.options.request_timeout}));
  Manifest& manifest = stored.manifest;
  const NodeInfo& local_node = node_.GetLocalNode();
  const bool is_redundant = (manifest.owner && manifest.owner->node_id == local_node.id) ||
                            (!feed.is_hot && manifest.primary_region == local_node.region);
  feed.is_disallowed = !manifest.policy.AllowsRegion(local_node.region);
  // R3 and M6: a replica's revocation time, bucket and settings are constant, so the next read
  // starts a new replica.
  const bool is_outdated =
      feed.replica && (feed.manifest.GetStorageId() != manifest.GetStorageId() ||
                       !HaveEqualSettings(feed.manifest, manifest));
  feed.erases_copies =
      feed.is_disallowed || (is_outdated && manifest.cache_policy == DatabaseCachePolicy::kNever);
  if (is_redundant || is_outdated || feed.is_disallowed) {
    return MakeError(ErrorCode::kPreconditionFailed, "database {} needs no replica here", name);
  }
  // The packs hold rows, so they are not fetched before the manifest has allowed this region.
  if (!feed.replica) {
    std::shared_ptr<WakePacks> packs = node_.storage.CreateWakePacks(name);
    packs->DeferHedges();  // Reads are forwarded meanwhile.
    feed.replica = replicas_.InsertEntry(
        name, std::make_shared<Replica>(node_, name, manifest, std::move(packs)));
  }
  if (manifest.epoch != feed.manifest.epoch || manifest.owner != feed.manifest.owner)
    feed.follower.reset();
  // Skipping to a snapshot drops the cached pages, so a follower first tries to reach it by a
  // sweep.
  if (!feed.follower) feed.replica->InstallBase(manifest.snapshot);
  if (!manifest.owner) feed.replica->MarkFresh(read_time);  // F2
  feed.manifest = std::move(manifest);
  return {};
}

// Follows the source that the manifest calls for, and ends with a newer manifest.
Status ReplicaManager::AdvanceReplica(const std::string& name, Feed& feed) {
  const std::optional<Owner>& owner = feed.manifest.owner;
  if (!owner) {
    feed.replica->SetSweepsOnDemand(false);
    feed.replica->WaitForDemand(GetTime() + kMaxRefreshInterval);
    return RefreshManifest(name, feed);
  }
  if (!node_.options.replicate_through_store) {
    const auto owner_node = node_.membership.FindNode(owner->region, owner->node_id,
                                                      GetTime() + node_.options.request_timeout);
    // Once cut off, it keeps following the store while the connection is attempted.
    if (owner_node && (!feed.follower || subscriber_.IsConnected(*owner_node))) {
      feed.follower.reset();
      feed.replica->SetSweepsOnDemand(false);
      feed.replica->SetSweepWaitDeadline(TimePoint::min());
      feed.replica->GetRowidPool().SetOwner(*owner_node);
      const Status followed =
          subscriber_.FollowOwner(*owner_node, feed.manifest.epoch, feed.replica);
      feed.replica->GetRowidPool().SetOwner(nullptr);
      if (followed) return RefreshManifest(name, feed);
    }
  }
  if (!feed.follower) {
    feed.follower = GetFollower(*owner);
    feed.pending_sweep_time.reset();
    feed.next_sweep_time = TimePoint::min();
  }
  if (node_.options.replicate_through_store) return SweepStream(name, feed);

  // A sweep takes about 65 GETs, from a bucket whose slowness may be what has ended the channel.
  if (!WaitForSweepDemand(feed)) return {};
  const TimePoint previous_fresh_time = feed.replica->GetFreshTime();
  const Status swept = SweepStream(name, feed);
  const bool has_proof = feed.replica->GetFreshTime() > previous_fresh_time;
  feed.next_sweep_time =
      has_proof && !feed.pending_sweep_time ? GetTime() + kMaxRefreshInterval : TimePoint::min();
  if (!swept || has_proof || !feed.follower) feed.replica->SetSweepWaitDeadline(TimePoint::min());
  return swept;
}

bool ReplicaManager::WaitForSweepDemand(Feed& feed) {
  Replica& replica = *feed.replica;
  replica.SetSweepsOnDemand(true);
  if (!replica.WaitForDemand(TimePoint::min()) && GetTime() < feed.next_sweep_time) {
    // Without this pause, a read would find a fresh replica.
    replica.SetSweepWaitDeadline(kNoDeadline);
    feed.is_paused = true;
    if (!replica.WaitForDemand(GetTime() + kReconnectInterval)) return false;
  }
  if (std::exchange(feed.is_paused, false))
    replica.SetSweepWaitDeadline(GetTime() + Replica::kMaxSweepWait);
  return true;
}

// F4.
Status ReplicaManager::SweepStream(const std::string& name, Feed& feed) {
  Replica& replica = *feed.replica;
  const Epoch epoch = feed.manifest.epoch;
  const Owner owner = *feed.manifest.owner;
  const std::optional<TimePoint> previous_sweep_time = std::exchange(feed.pending_sweep_time, {});
  const auto reserve_buffers = [&](uint64_t size_bytes) -> Result<TransferPermit> {
    if (size_bytes < kMinReservedReadBytes) return TransferPermit();
    return ReserveTransferBuffers(node_.storage.GetTransferLimits().replica_reads,
                                  EstimateCopyBufferBytes(size_bytes),
                                  GetTime() + node_.options.request_timeout);
  };
  if (replica.GetAppliedLsn() < feed.manifest.GetLastLsn()) {
    ASSIGN_OR_RETURN(
        const TransferPermit permit,
        reserve_buffers(feed.manifest.inherited_tail ? node_.options.flush_tail_bytes : 0));
    ASSIGN_OR_RETURN(const std::vector<RecordRef> records,
                     ReadManifestTail(node_.stores.GetStore(feed.manifest.home_region),
                                      feed.manifest, {GetTime() + node_.options.request_timeout}));
    RETURN_IF_ERROR(replica.ApplyRecords(records));
    if (replica.IsClosed()) return {};
  }
  const TimePoint now = GetTime();
  ASSIGN_OR_RETURN(
      FollowedRecords swept,
      feed.follower->ReadRecords(replica.GetId(), epoch, owner.start_slot, replica.GetAppliedLsn(),
                                 now - kMinRefreshInterval, now + node_.options.request_timeout,
                                 reserve_buffers));
  RETURN_IF_ERROR(replica.ApplyRecords(std::exchange(swept.records, {})));
  swept.reservation = {};
  if (replica.GetAppliedLsn() < feed.manifest.snapshot.commit.lsn) {
    // Records were trimmed. Skipping to the snapshot does not add the later ones that the sweep
    // saw.
    replica.InstallBase(feed.manifest.snapshot);
    return RefreshManifest(name, feed);
  }
  if (previous_sweep_time) replica.MarkFresh(*previous_sweep_time);
  replica.InstallBase(feed.manifest.snapshot);
  RETURN_IF_ERROR(RefreshManifest(name, feed));
  if (feed.manifest.epoch != epoch || feed.manifest.owner != owner) return {};
  if (feed.manifest.snapshot.commit.lsn <= replica.GetAppliedLsn()) {
    replica.MarkFresh(swept.complete_as_of);
  } else {
    feed.pending_sweep_time = swept.complete_as_of;
  }
  return {};
}

std::shared_ptr<StreamFollower> ReplicaManager::GetFollower(const Owner& owner) {
  const std::lock_guard lock(mutex_);
  std::erase_if(followers_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<StreamFollower> follower = followers_[owner.stream_id].lock();
  if (!follower) {
    follower = std::make_shared<StreamFollower>(node_.stores.GetStore(owner.region),
                                                owner.stream_id, chunk_budget_);
    followers_[owner.stream_id] = follower;
  }
  return follower;
}

void ReplicaManager::RunMaintenance(bool trims_memory) {
  static auto& replica_count = RegisterGauge("wakedb_replicas", "Replicas on this node.");
  size_t visited_count = 0;
  for (const std::shared_ptr<Replica>& replica : replicas_.ListEntries()) {
    if (replica->IsIdle()) replica->Close();
    replica->ReleaseOldSnapshots();
    replica->GetRowidPool().RenewBlocks();
    if (trims_memory) replica->GetConnections().TrimConnections();
    if (++visited_count % 64 == 0) YieldFiber();
  }
  replica_count.Set(replicas_.GetSize());
}

}  // namespace wakedb
