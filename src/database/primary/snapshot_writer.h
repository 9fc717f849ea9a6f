#pragma once

#include <atomic>
#include <functional>
#include <string>

#include "database/common/database_copy.h"
#include "database/primary/commit_pipeline.h"

namespace wakedb {

// Performs every change that a primary makes to its manifest and its set of layers (C1 to C4).
// Thread-safe. kFenced means that the epoch has ended.
class SnapshotWriter {
 public:
  // `manifest` is the revision that ClaimEpoch() replaces.
  SnapshotWriter(const NodeContext& node, const DatabaseCopy& database, VersionedManifest manifest,
                 StreamWriter& stream, CommitPipeline& pipeline);

  Epoch GetEpoch() const { return epoch_; }
  // Whether another node has changed the settings since the claim, or they name another region.
  bool HasChangedSettings() const { return has_changed_settings_; }

  // Makes one attempt. If its outcome is unknown, a later wake finds and replaces the claim (C4).
  Status ClaimEpoch();

  // Puts every confirmed commit into the manifest's snapshot.
  Status FlushTail();
  Status CompactLayers();
  // Needs no ownership, so it may follow ReleaseEpoch().
  Status UpdateWakePacks();
  // Uploads the write set as layers and appends the record that names them. Needs the write lock.
  Status CommitBulkWrite(WriteSet& write_set, ReadContext& context);

  // Both end the epoch, and need every appended commit to be confirmed. `end_lease` runs before
  // the compare-and-swap is first sent (C3). If it has not run, the epoch continues.
  Status ReleaseEpoch(const std::function<void()>& end_lease);
  Status WriteTombstone(DeletionMode mode, const std::function<void()>& end_lease);

 private:
  // C2: whether the last manifest seen shows this database, epoch and stream.
  bool IsOwnerLocked() const;
  std::unexpected<Error> MakeEpochEndedError() const;
  Status FlushTailLocked();
  Status StoreSnapshotLocked(StoredSnapshot snapshot);
  Status UpdateManifestLocked(const std::function<void(Manifest&)>& update);
  ReadContext MakeFlushContext() const;

  const NodeContext& node_;
  const DatabaseCopy& database_;
  ObjectStore& store_;
  StreamWriter& stream_;
  CommitPipeline& pipeline_;
  const Epoch epoch_;
  std::atomic<bool> has_changed_settings_ = false;

  FiberMutex mutex_;
  VersionedManifest stored_;
  Lsn last_bulk_lsn_ = 0;
};

}  // namespace wakedb
