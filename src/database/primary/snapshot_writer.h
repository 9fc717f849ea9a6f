#pragma once

#include <absl/base/thread_annotations.h>

#include <atomic>
#include <functional>
#include <string>

#include "database/common/database_copy.h"
#include "database/primary/commit_pipeline.h"
#include "database/primary/retained_claims.h"

namespace wakedb {

// Whether a compare-and-swap may replace the manifest. It may suspend.
using ManifestPredicate = std::function<bool(const Manifest&)>;

// Performs every change that a primary makes to its manifest and its set of layers (C1 to C4).
// Thread-safe. kFenced means that the epoch has ended.
class SnapshotWriter {
 public:
  // `manifest` is the revision that ClaimEpoch() replaces, or one that shows the `resumed` claim.
  SnapshotWriter(const NodeContext& node, const DatabaseCopy& database, VersionedManifest manifest,
                 StreamWriter& stream, CommitPipeline& pipeline, const RetainedClaim* resumed);

  Epoch GetEpoch() const { return epoch_; }
  UniqueId GetClaimNonce() const { return claim_nonce_; }
  // Whether another node has changed the settings since the claim, or they name another region.
  bool HasChangedSettings() const { return has_changed_settings_; }
  // Whether the database belongs to another region than this node.
  bool IsForeign() const { return is_foreign_; }

  // kPreconditionFailed means that the claim never takes effect. After any other error, a later
  // wake may find and replace it (C4).
  Status ClaimEpoch(const std::optional<LayerId>& inherited_tail,
                    std::vector<LogRecord> inline_tail, bool is_awaited);

  // Returns the nonce of the manifest that the store has now. It does not wait for the claim.
  Result<UniqueId> ReadStoredNonce() const;

  // Puts every confirmed commit into the manifest's snapshot.
  Status FlushTail();
  Status CompactLayers() { return RunCompaction(&PageStore::UploadCompaction); }
  bool IsCompactionOverdue() const;
  bool HasInheritedLayers() const;
  // Compacts until that is false. Calls must not overlap with those of CompactLayers().
  Status ReplaceInheritedLayers();
  // Needs no ownership, so it may follow ReleaseEpoch().
  Status UpdateWakePacks();
  // Uploads the write set as layers and appends the record that names them. Needs the write lock.
  Status CommitBulkWrite(WriteSet& write_set, ReadContext& context,
                         const std::optional<RequestKey>& request_key);

  // Since the database's creation. Every write of the manifest stores it. Neither suspends.
  Usage GetTotalUsage();
  void AddReplicaUsage(const Usage& usage);
  bool IsUsageCheckpointDue() const { return GetTime() >= usage_checkpoint_time_.load(); }
  Status CheckpointUsage();

  // Both end the epoch, and need every appended commit to be confirmed. `end_lease` runs before
  // the compare-and-swap is first sent (C3). If it has not run, the epoch continues.
  Status ReleaseEpoch(const std::function<void()>& end_lease);
  // D5: fails with kPreconditionFailed if `may_delete` refuses a manifest. The epoch then
  // continues.
  Status WriteTombstone(DeletionMode mode, const ManifestPredicate& may_delete,
                        const std::function<void()>& end_lease);
  // C9: the same, but flushes instead, and leaves the epoch to the result. This object then changes
  // the manifest no more. Fails if the settings have changed.
  Result<RetainedClaim> SuspendEpoch(const std::function<void()>& end_lease);

 private:
  // C4, for a claim with an inline tail whose first attempt has an unknown outcome.
  Result<VersionedManifest> ResolveClaim(const VersionedManifest& claim, TimePoint deadline);
  void AdoptManifestLocked(VersionedManifest current);
  // C2: whether the last manifest seen shows this database, epoch and stream, and this object
  // has not suspended that epoch.
  bool IsOwnerLocked() const;
  std::unexpected<Error> MakeEpochEndedError() const;
  Status FlushTailLocked();
  Status RunCompaction(Result<Compaction> (PageStore::*upload)(Epoch, ReadContext&));
  Status StoreSnapshotLocked(StoredSnapshot snapshot);
  Status UpdateManifestLocked(const std::function<void(Manifest&)>& update,
                              const ManifestPredicate& may_update = nullptr);
  // Also postpones the next checkpoint. Returns whether `manifest` changed.
  bool UpdateUsage(Manifest& manifest);
  ReadContext MakeFlushContext() const;

  const NodeContext& node_;
  const DatabaseCopy& database_;
  ObjectStore& store_;
  StreamWriter& stream_;
  CommitPipeline& pipeline_;
  const Epoch epoch_;
  const UniqueId claim_nonce_ = GenerateUniqueId();
  const bool is_foreign_;
  std::atomic<bool> has_changed_settings_ = false;
  std::atomic<bool> is_compacting_ = false;

  std::atomic<TimePoint> usage_checkpoint_time_;
  std::mutex usage_mutex_;
  // Of earlier epochs and of replicas.
  Usage other_usage_ ABSL_GUARDED_BY(usage_mutex_);

  FiberMutex mutex_;
  VersionedManifest stored_;
  Lsn last_bulk_lsn_ = 0;
  bool is_suspended_ = false;
};

}  // namespace wakedb
