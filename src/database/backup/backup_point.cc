#include "database/backup/backup_point.h"

#include <absl/time/time.h>

#include <algorithm>

#include "database/backup/backup_log.h"
#include "database/backup/restored_layers.h"
#include "database/common/retry.h"
#include "storage/restore_history.h"

namespace wakedb {
namespace {

constexpr Duration kInspectionTimeout = 2s;

Result<BackupPoint> ReadBackupPoint(const NodeContext& node, const BackupSelection& selection,
                                    const StoreContext& context) {
  ObjectStore& store = *node.options.backup.store;
  ASSIGN_OR_RETURN(StoredBackup stored, FindBackup(store, selection, context));
  BackupPoint found{std::move(stored.record)};
  const BackupRecord& record = found.record;
  if (!record.has_snapshot) {
    return MakeError(ErrorCode::kNotFound, "the backup of database {} has no complete snapshot",
                     record.name);
  }
  Manifest manifest = record.manifest;
  manifest.snapshot = record.TranslateSnapshot(std::move(manifest.snapshot));
  const auto is_selected = [&](const CommitInfo& commit) {
    return commit.commit_time <= selection.timestamp.value_or(WallTime::max());
  };
  MemoryPool& pool = node.storage.GetTransferLimits().forks;
  if (!is_selected(manifest.snapshot.commit)) {
    Result<ForkPoint> point =
        FindForkPoint(node, manifest, {record.name, std::nullopt, selection.timestamp},
                      node.clock.GetCurrentTime(), context, pool, context.deadline, &store);
    if (point.HasError(ErrorCode::kCorrupt)) {
      // The history may have been collected meanwhile.
      ASSIGN_OR_RETURN(const StoredBackup current, ReadBackup(store, record.database_id, context));
      if (current.etag != stored.etag) point.error().code = ErrorCode::kUnavailable;
    }
    ASSIGN_OR_RETURN(found.point, std::move(point));
    found.point.base = record.TranslateSnapshot(std::move(found.point.base));
    return found;
  }

  found.point.base = std::move(manifest.snapshot);
  ASSIGN_OR_RETURN(BackupTailRecords tail, ReadBackupTail(store, record, context));
  std::vector<RecordRef>& records = found.point.records = std::move(tail.records);
  const WallTime last_time = found.GetCommit().commit_time;
  std::erase_if(records, [&](const RecordRef& entry) { return !is_selected(entry->commit); });
  if (!tail.damage && selection.timestamp.value_or(WallTime::max()) > last_time) {
    return MakeError(ErrorCode::kCorrupt,
                     "{} (a timestamp up to {} restores the commits before it)",
                     tail.damage.error().message,
                     absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ",
                                      absl::FromUnixMicros(last_time.time_since_epoch() / 1us),
                                      absl::UTCTimeZone()));
  }
  // B4: segments are collected once a later snapshot covers them.
  ASSIGN_OR_RETURN(const StoredBackup current, ReadBackup(store, record.database_id, context));
  if (current.record.GetSnapshotLsn() > found.GetCommit().lsn &&
      last_time <= selection.timestamp.value_or(WallTime::max())) {
    return MakeError(ErrorCode::kUnavailable, "the backup of database {} has advanced meanwhile",
                     record.name);
  }
  size_t size_bytes = 0;
  for (const RecordRef& entry : records) size_bytes += entry->payload.size();
  ASSIGN_OR_RETURN(found.point.permit, AcquireTransferPermit(pool, size_bytes, context.deadline));
  return found;
}

// Returns a lower bound of the time of the commit after `commit`, which the snapshot has.
Result<WallTime> FindNextCommitTime(const NodeContext& node, const Manifest& manifest,
                                    const CommitInfo& commit, const StoreContext& context) {
  ObjectStore& home = node.stores.GetStore(manifest.home_region);
  const auto is_missing = [&](Lsn lsn, WallTime) { return lsn > commit.lsn; };
  HistoryCursor cursor{manifest.snapshot};
  RETURN_IF_ERROR(SeekHistory(home, is_missing, manifest.min_retained_version, context, cursor));
  if (!cursor.link || cursor.snapshot.commit.lsn > commit.lsn) return commit.commit_time;
  ASSIGN_OR_RETURN(const auto records, ReadHistoryRecords(home, *cursor.link, context, is_missing));
  for (const LogRecord& record : records) {
    if (record.commit.lsn > commit.lsn) return record.commit.commit_time;
  }
  return cursor.link->end_time;
}

// The owner reads the record only for its commits and snapshots, so it misses an erasure by another
// node. An outage of `backup_store` leaves the owner's view.
bool IsProgressOutdated(const NodeContext& node, DatabaseId database_id,
                        const BackupProgress& progress, const StoreContext& context) {
  const Result<StoredBackup> stored = ReadBackup(*node.options.backup.store, database_id, context);
  if (!stored) return false;
  return !stored->record.has_snapshot ||
         (progress.storage_id != StorageId() && progress.storage_id != stored->record.storage_id);
}

// Completes `status` from `backup_store`, for a backup whose end the owner does not know.
Status ReadBackupStatus(const NodeContext& node, const Manifest& manifest, Lsn last_lsn,
                        const StoreContext& context, BackupStatus& status) {
  ObjectStore& store = *node.options.backup.store;
  const auto set_lag = [&](WallTime time) {
    const WallTime now = node.clock.GetCurrentTime();
    status.lag = std::max(status.lag.value_or(Duration()), Duration(now - std::min(time, now)));
  };
  ASSIGN_OR_RETURN(const StoredBackup stored, ReadBackup(store, manifest.database_id, context));
  if (!stored.record.has_snapshot) {
    status.state = BackupState::kCopying;
    set_lag(manifest.creation_time);
    return {};
  }
  CommitInfo commit = stored.record.manifest.snapshot.commit;
  // Without an answer of the owner, the database may have commits after `last_lsn`.
  const bool has_unknown_end = manifest.owner && !status.lag;
  if (commit.lsn < last_lsn || has_unknown_end) {
    ASSIGN_OR_RETURN(const BackupTailRecords tail, ReadBackupTail(store, stored.record, context));
    if (!tail.records.empty()) commit = tail.records.back()->commit;
  }
  if (commit.lsn < manifest.snapshot.commit.lsn) {
    ASSIGN_OR_RETURN(const WallTime time, FindNextCommitTime(node, manifest, commit, context));
    set_lag(time);
  } else if (commit.lsn >= last_lsn && !has_unknown_end) {
    status.lag = Duration();
  }
  status.state = BackupState::kActive;
  status.token = {manifest.database_id, commit.lsn};
  return {};
}

}  // namespace

Result<BackupPoint> FindBackupPoint(const NodeContext& node, const BackupSelection& selection,
                                    TimePoint deadline) {
  if (selection.timestamp > node.clock.GetCurrentTime())
    return MakeError(ErrorCode::kInvalidArgument, "the timestamp of from_backup is in the future");
  return RetryUntilDeadline(deadline, ErrorCode::kUnavailable, [&] {
    return ReadBackupPoint(node, selection, {.deadline = deadline, .fails_if_unreachable = true});
  });
}

BackupStatus InspectBackup(const NodeContext& node, const Manifest& manifest, Lsn last_lsn,
                           const std::optional<BackupProgress>& progress) {
  const StoreContext context{GetTime() + kInspectionTimeout};
  BackupStatus status;
  // A fork lists the layers of a restored ancestor.
  std::set<StorageId> storage_ids;
  for (const LayerInfo& layer : manifest.snapshot.layers) {
    if (layer.id.epoch == 0 && layer.id.original_fingerprint != 0)
      storage_ids.insert(layer.id.database_id);
  }
  ObjectStore& home = node.stores.GetStore(manifest.home_region);
  for (const StorageId storage_id : storage_ids)
    status.is_restore_pending |= HasRestoreRecord(home, storage_id, context).value_or(true);
  if (const auto exclusion = FindExclusion(node.options.backup, manifest.policy)) {
    status.state = *exclusion;
    return status;
  }
  if (progress) status.lag = progress->lag;
  const bool is_outdated = progress && progress->lsn &&
                           IsProgressOutdated(node, manifest.database_id, *progress, context);
  if (progress && progress->lsn && !is_outdated) {
    status.state = BackupState::kActive;
    status.token = {manifest.database_id, *progress->lsn};
    // The owner knows the times only of the commits that it has captured.
    if (*progress->lsn >= std::min(last_lsn, manifest.snapshot.commit.lsn)) return status;
  }
  std::ignore = ReadBackupStatus(node, manifest, last_lsn, context, status);
  // The owner's lag omits the commits that only the erased backup had.
  if (is_outdated && status.token && status.token->lsn < last_lsn) status.lag.reset();
  return status;
}

}  // namespace wakedb
