#include "database/primary/snapshot_writer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "database/common/monthly_usage.h"
#include "database/common/retry.h"
#include "storage/compaction_policy.h"
#include "storage/manifest_cache.h"

namespace wakedb {
namespace {

constexpr Duration kPackUpdateTimeout = 8s;

// The transaction commits when its record is appended, which follows the upload of its layers.
void SetBulkCommitTime(WallTime time, StoredSnapshot& snapshot) {
  SnapshotLineage& lineage = snapshot.lineage;
  snapshot.commit.commit_time = std::max(snapshot.commit.commit_time, time);
  lineage.history.back().end_time = snapshot.commit.commit_time;
  if (lineage.drop_version == lineage.version) lineage.RecordDrop(time);
}

}  // namespace

SnapshotWriter::SnapshotWriter(const NodeContext& node, const DatabaseCopy& database,
                               VersionedManifest manifest, StreamWriter& stream,
                               CommitPipeline& pipeline, const RetainedClaim* resumed)
    : node_(node),
      database_(database),
      store_(node.stores.GetStore(manifest.manifest.home_region)),
      stream_(stream),
      pipeline_(pipeline),
      epoch_(resumed != nullptr ? resumed->epoch : manifest.manifest.epoch + 1),
      is_foreign_(manifest.manifest.primary_region != node.GetLocalNode().region),
      has_changed_settings_(
          is_foreign_ &&
          (!manifest.manifest.policy.AllowsRegion(node.GetLocalNode().region) ||
           node.membership.GetPlacement(manifest.manifest.primary_region, database.GetName()))),
      usage_checkpoint_time_(resumed != nullptr ? resumed->usage_checkpoint_time : kNoDeadline),
      other_usage_(resumed != nullptr ? resumed->usage : manifest.manifest.usage),
      stored_(std::move(manifest)) {}

Status SnapshotWriter::ClaimEpoch(const std::optional<LayerId>& inherited_tail,
                                  std::vector<LogRecord> inline_tail, bool is_awaited) {
  const std::lock_guard lock(mutex_);
  const NodeInfo& local_node = node_.GetLocalNode();
  VersionedManifest claim = stored_;
  claim.manifest.epoch = epoch_;
  claim.manifest.owner = {local_node.id, local_node.region, stream_.GetId(),
                          stream_.GetNextUnattemptedSlot()};
  if (claim.manifest.primary_region != local_node.region &&
      node_.GetFormatLevel() >= FormatLevel::kV5)
    claim.manifest.owner->substituted_region = claim.manifest.primary_region;
  claim.manifest.snapshot = *database_.GetPages().GetBase();
  claim.manifest.inherited_tail = inherited_tail;
  claim.manifest.inline_tail = std::move(inline_tail);
  UpdateUsage(claim.manifest);
  const TimePoint start_time = GetTime();
  const StoreContext context{.deadline = start_time + node_.options.request_timeout,
                             .round_request_count = is_awaited};
  Result<VersionedManifest> current =
      SwapManifest(store_, database_.GetName(), claim, context, claim_nonce_);
  if (!current && !current.HasError(ErrorCode::kPreconditionFailed) &&
      !claim.manifest.inline_tail.empty())
    current = ResolveClaim(claim, start_time + node_.options.commit_timeout);
  RETURN_IF_ERROR(current);
  AdoptManifestLocked(*std::move(current));
  return {};
}

Result<VersionedManifest> SnapshotWriter::ResolveClaim(const VersionedManifest& claim,
                                                       TimePoint deadline) {
  const std::string& name = database_.GetName();
  for (Backoff backoff(1s); backoff.WaitBeforeRetry(deadline);) {
    Result<VersionedManifest> current = ReadManifest(store_, name, {deadline});
    if (!current && IsRetryable(current.error().code)) continue;
    if (!current) break;
    if (current->etag == claim.etag) {
      // A refusal of this attempt decides nothing: an earlier one may just have landed.
      if (auto swapped = SwapManifest(store_, name, claim, {deadline}, claim_nonce_))
        return swapped;
      continue;
    }
    const Manifest& manifest = current->manifest;
    // A takeover or a deletion may have followed the claim.
    if (manifest.is_tombstone || manifest.database_id != database_.GetId() ||
        manifest.epoch > epoch_)
      break;
    // An abandoned claim of this node can have the same epoch and owner, but has other commits.
    if (manifest.owner == claim.manifest.owner &&
        manifest.inline_tail == claim.manifest.inline_tail)
      return current;
    return MakeError(ErrorCode::kPreconditionFailed, "database {} has changed before its claim",
                     name);
  }
  return MakeError(ErrorCode::kOutcomeUnknown, "the claim of database {} is unconfirmed", name);
}

Result<UniqueId> SnapshotWriter::ReadStoredNonce() const {
  ASSIGN_OR_RETURN(const VersionedManifest stored,
                   ReadManifest(store_, database_.GetName(),
                                {.deadline = GetTime() + node_.options.request_timeout,
                                 .round_request_count = 1}));
  return stored.manifest.nonce;
}

Status SnapshotWriter::FlushTail() {
  const std::lock_guard lock(mutex_);
  return FlushTailLocked();
}

Status SnapshotWriter::FlushTailLocked() {
  // The last update may have landed without installing its base or releasing its records.
  if (!IsOwnerLocked() || stream_.IsStopped()) return MakeEpochEndedError();
  if (pipeline_.GetShownLsn() == stored_.manifest.snapshot.commit.lsn) return {};
  ReadContext context = MakeFlushContext();
  ASSIGN_OR_RETURN(StoredSnapshot snapshot, database_.GetPages().UploadTail(epoch_, context));
  return StoreSnapshotLocked(std::move(snapshot));
}

bool SnapshotWriter::IsCompactionOverdue() const {
  if (!database_.GetPages().NeedsCompaction()) return false;
  const auto base = database_.GetPages().GetBase();
  return wakedb::IsCompactionOverdue(*base,
                                     GetPagesPerRange(node_.options.storage, base->page_size));
}

bool SnapshotWriter::HasInheritedLayers() const {
  const auto base = database_.GetPages().GetBase();
  return wakedb::HasInheritedLayers(*base, base->GetStorageId(database_.GetId()));
}

Status SnapshotWriter::ReplaceInheritedLayers() {
  while (HasInheritedLayers()) RETURN_IF_ERROR(RunCompaction(&PageStore::UploadInheritedPages));
  return {};
}

Status SnapshotWriter::RunCompaction(Result<Compaction> (PageStore::*upload)(Epoch, ReadContext&)) {
  is_compacting_ = true;
  const absl::Cleanup end_compaction = [&] { is_compacting_ = false; };
  PageStore& pages = database_.GetPages();
  ReadContext context{kNoDeadline, StorePriority::kBackground};
  ASSIGN_OR_RETURN(const Compaction compaction, (pages.*upload)(epoch_, context));
  const std::lock_guard lock(mutex_);
  // A bulk record lists the inputs, so the manifest may drop them only if it covers that record.
  RETURN_IF_ERROR(pipeline_.WaitForConfirmation(last_bulk_lsn_, context.deadline));
  StoredSnapshot snapshot = *pages.GetBase();
  if (!ApplyCompaction(compaction, snapshot)) return {};
  ++snapshot.lineage.version;
  snapshot.lineage.RecordDrop(node_.clock.GetCurrentTime());
  // Compactions are serial and the lock excludes flushes, so no other upload is in progress.
  snapshot.lineage.floor = {epoch_, snapshot.commit.lsn};
  return StoreSnapshotLocked(std::move(snapshot));
}

Status SnapshotWriter::UpdateWakePacks() {
  ReadContext context{GetTime() + kPackUpdateTimeout, StorePriority::kBackground};
  return database_.GetPages().UpdateWakePacks(context);
}

Status SnapshotWriter::CommitBulkWrite(WriteSet& write_set, ReadContext& context,
                                       const std::optional<RequestKey>& request_key) {
  RETURN_IF_ERROR(pipeline_.WaitForConfirmation(write_set.GetBase()->GetCommit().lsn,
                                                GetTime() + node_.options.commit_timeout));
  const std::lock_guard lock(mutex_);
  RETURN_IF_ERROR(FlushTailLocked());
  ASSIGN_OR_RETURN(StoredSnapshot snapshot,
                   database_.GetPages().UploadBulkCommit(write_set, epoch_, context));
  ASSIGN_OR_RETURN(const WallTime commit_time, node_.clock.GetCommitTime());
  SetBulkCommitTime(commit_time, snapshot);
  if (request_key)
    snapshot.recent_requests.AddRequest(*request_key, snapshot.commit.lsn, commit_time);
  snapshot.recent_requests.TrimEntries(commit_time);
  // G4: a compaction that starts from now on has at least the LSN of this commit's base.
  if (!is_compacting_) snapshot.lineage.floor = {epoch_, snapshot.commit.lsn - 1};
  const auto record = std::make_shared<const LogRecord>(LogRecord{
      database_.GetId(), epoch_, snapshot.commit, RecordKind::kSnapshot, SerializeValue(snapshot)});
  RETURN_IF_ERROR(pipeline_.AppendBulkCommit(record, std::move(snapshot)));
  last_bulk_lsn_ = record->commit.lsn;
  return {};
}

Usage SnapshotWriter::GetTotalUsage() {
  const std::lock_guard lock(usage_mutex_);
  return other_usage_ + database_.GetLocalUsage();
}

void SnapshotWriter::AddReplicaUsage(const Usage& usage) {
  const std::lock_guard lock(usage_mutex_);
  other_usage_ += usage;
}

Status SnapshotWriter::CheckpointUsage() {
  const std::lock_guard lock(mutex_);
  if (Manifest manifest = stored_.manifest; !UpdateUsage(manifest)) return {};
  return UpdateManifestLocked([](Manifest&) {});
}

bool SnapshotWriter::UpdateUsage(Manifest& manifest) {
  usage_checkpoint_time_ = GetTime() + kUsageCheckpointInterval;
  return SetTotalUsage(node_, GetTotalUsage(), manifest);
}

Status SnapshotWriter::ReleaseEpoch(const std::function<void()>& end_lease) {
  const std::lock_guard lock(mutex_);
  ReadContext context = MakeFlushContext();
  ASSIGN_OR_RETURN(const StoredSnapshot snapshot, database_.GetPages().UploadTail(epoch_, context));
  end_lease();
  RETURN_IF_ERROR(UpdateManifestLocked([&](Manifest& manifest) {
    manifest.snapshot = snapshot;
    RemoveOwner(manifest);
  }));
  node_.storage.GetManifestCache().StoreManifest(database_.GetName(), stored_);
  // The wake packs are built from the base.
  database_.GetPages().InstallBase(stored_.manifest.snapshot);
  return {};
}

Result<RetainedClaim> SnapshotWriter::SuspendEpoch(const std::function<void()>& end_lease) {
  const std::lock_guard lock(mutex_);
  RETURN_IF_ERROR(FlushTailLocked());
  if (has_changed_settings_) return MakeEpochEndedError();
  end_lease();
  is_suspended_ = true;
  node_.storage.GetManifestCache().StoreManifest(database_.GetName(), stored_);
  return RetainedClaim{database_.GetName(),   database_.GetId(),      epoch_,
                       stream_.GetId(),       stored_.manifest.nonce, GetTotalUsage(),
                       usage_checkpoint_time_};
}

Status SnapshotWriter::WriteTombstone(DeletionMode mode, const ManifestPredicate& may_delete,
                                      const std::function<void()>& end_lease) {
  const std::lock_guard lock(mutex_);
  // M3: a permanent tombstone keeps the snapshot's storage id too.
  StoredSnapshot snapshot = stored_.manifest.snapshot;
  if (mode == DeletionMode::kRestorable) {
    ReadContext context = MakeFlushContext();
    ASSIGN_OR_RETURN(snapshot, database_.GetPages().UploadTail(epoch_, context));
  }
  end_lease();
  const auto delete_database = [&](Manifest& manifest) {
    manifest.snapshot = snapshot;
    ConvertToTombstone(manifest, mode, node_.clock);
  };
  return UpdateManifestLocked(delete_database, may_delete);
}

void SnapshotWriter::AdoptManifestLocked(VersionedManifest current) {
  if (!HaveEqualSettings(current.manifest, stored_.manifest)) has_changed_settings_ = true;
  stored_ = std::move(current);
}

bool SnapshotWriter::IsOwnerLocked() const {
  const Manifest& manifest = stored_.manifest;
  return !is_suspended_ && manifest.database_id == database_.GetId() && manifest.epoch == epoch_ &&
         manifest.owner && manifest.owner->stream_id == stream_.GetId();
}

std::unexpected<Error> SnapshotWriter::MakeEpochEndedError() const {
  return MakeError(ErrorCode::kFenced, "epoch {} of database {} has ended", epoch_,
                   database_.GetName());
}

Status SnapshotWriter::StoreSnapshotLocked(StoredSnapshot snapshot) {
  RETURN_IF_ERROR(UpdateManifestLocked([&](Manifest& manifest) { manifest.snapshot = snapshot; }));
  const Lsn lsn = snapshot.commit.lsn;
  database_.GetPages().InstallBase(std::move(snapshot));
  pipeline_.ReleaseRecords(lsn);
  return {};
}

// Retries until the outcome is known or the stream is sealed. A primary therefore never forgets a
// record that the manifest still attributes to this node's live stream, which C4 relies on.
Status SnapshotWriter::UpdateManifestLocked(const std::function<void(Manifest&)>& update,
                                            const ManifestPredicate& may_update) {
  const auto make_context = [&] {
    return StoreContext{GetTime() + node_.options.request_timeout, StorePriority::kFlush};
  };
  const uint64_t initial_version = stored_.manifest.snapshot.lineage.version;
  bool is_updated = false;
  for (Backoff backoff(2s); IsOwnerLocked() && !stream_.IsStopped(); backoff.WaitBeforeRetry()) {
    if (may_update && !may_update(stored_.manifest)) {
      return MakeError(ErrorCode::kPreconditionFailed,
                       "the conditions of the request no longer hold for database {}",
                       database_.GetName());
    }
    VersionedManifest next = stored_;
    UpdateUsage(next.manifest);
    update(next.manifest);
    if (next.manifest.GetLastLsn() <= next.manifest.snapshot.commit.lsn) {
      next.manifest.inherited_tail.reset();
      next.manifest.inline_tail.clear();
    }
    auto current = SwapManifest(store_, database_.GetName(), std::move(next), make_context());
    is_updated = current.has_value();
    if (!is_updated) current = ReadManifest(store_, database_.GetName(), make_context());
    // A tombstone that names no database replaces a lost manifest, and does not end the epoch (G1).
    if (current && current->manifest.database_id == DatabaseId())
      current = MakeMissingManifestError(database_.GetName());
    if (!current) {
      if (IsRetryable(current.error().code)) continue;
      spdlog::error("manifest_unreadable database={} error={:?}", database_.GetName(),
                    current.error().message);
      continue;
    }
    AdoptManifestLocked(*std::move(current));
    if (is_updated) break;
  }
  if (node_.backups != nullptr && stored_.manifest.snapshot.lineage.version != initial_version)
    node_.backups->HandleNewSnapshot(database_);
  if (!IsOwnerLocked()) pipeline_.ReleaseRecords(pipeline_.RejectCommits());
  if (is_updated) return {};
  return MakeEpochEndedError();
}

ReadContext SnapshotWriter::MakeFlushContext() const {
  // A flush keeps no progress, so with a deadline it could never finish on a slow link.
  return {kNoDeadline, StorePriority::kFlush};
}

}  // namespace wakedb
