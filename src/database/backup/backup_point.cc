#include "database/backup/backup_point.h"

#include <absl/time/time.h>

#include <algorithm>

#include "database/backup/restored_layers.h"
#include "database/common/retry.h"
#include "storage/restore_history.h"

namespace wakedb {
namespace {

constexpr Duration kInspectionTimeout = 2s;

StoreContext MakeRestoreContext() { return MakeBackupContext(StorePriority::kQuery); }

// B4: segments are collected once a later snapshot covers them, or their backup is erased.
Status CheckLogIsRetained(ObjectStore& store, const BackupRecord& record, Lsn last_lsn) {
  ASSIGN_OR_RETURN(const StoredBackup current,
                   ReadBackup(store, record.database_id, MakeRestoreContext()));
  if (current.record.storage_id == record.storage_id && current.record.GetSnapshotLsn() <= last_lsn)
    return {};
  return MakeError(ErrorCode::kUnavailable, "the backup of database {} has advanced meanwhile",
                   record.name);
}

std::unexpected<Error> MakeIncompleteError(ErrorCode code, std::string_view cause,
                                           const BackupPoint& backup) {
  const absl::Time last_time = absl::FromUnixMicros(backup.GetLastTime().time_since_epoch() / 1us);
  return MakeError(code, "{} (a timestamp up to {} restores the commits before it)", cause,
                   absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", last_time, absl::UTCTimeZone()));
}

// Adds records to `backup.point`, and removes its reader after the last one that is selected.
Status ReadNextRecords(ObjectStore& store, size_t max_bytes, BackupPoint& backup) {
  const WallTime timestamp = backup.timestamp.value_or(WallTime::max());
  ASSIGN_OR_RETURN(std::vector<RecordRef> records,
                   backup.reader->ReadRecords(max_bytes, MakeRestoreContext));
  for (RecordRef& record : records) {
    if (record->commit.commit_time > timestamp) {
      backup.reader.reset();
      backup.has_later_commit = true;
      return {};
    }
    backup.point.records.push_back(std::move(record));
  }
  if (backup.reader->HasRecords()) return {};
  const Status is_complete = backup.reader->CheckIsComplete();
  backup.reader.reset();
  if (is_complete || timestamp <= backup.GetLastTime()) return {};
  RETURN_IF_ERROR(CheckLogIsRetained(store, backup.record, backup.GetCommit().lsn));
  return MakeIncompleteError(ErrorCode::kCorrupt, is_complete.error().message, backup);
}

Result<BackupPoint> ReadBackupPoint(const NodeContext& node, const BackupSelection& selection,
                                    const StoreContext& context) {
  ObjectStore& store = *node.options.backup.store;
  ASSIGN_OR_RETURN(StoredBackup stored, FindBackup(store, selection, context));
  BackupPoint found{.record = std::move(stored.record), .timestamp = selection.timestamp};
  const BackupRecord& record = found.record;
  if (!record.has_snapshot) {
    return MakeError(ErrorCode::kNotFound, "the backup of database {} has no complete snapshot",
                     record.name);
  }
  const WallTime timestamp = selection.timestamp.value_or(WallTime::max());
  if (timestamp < record.manifest.creation_time) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the timestamp is before the creation of database {}", record.name);
  }
  Manifest manifest = record.manifest;
  manifest.snapshot = record.TranslateSnapshot(std::move(manifest.snapshot));
  if (timestamp < manifest.snapshot.commit.commit_time) {
    MemoryPool& pool = node.storage.GetTransferLimits().forks;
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
    found.has_later_commit = true;
    return found;
  }

  found.point.base = std::move(manifest.snapshot);
  ASSIGN_OR_RETURN(found.reader, BackupLogReader::OpenReader(store, record, found.GetCommit().lsn,
                                                             MakeRestoreContext));
  RETURN_IF_ERROR(CheckLogIsRetained(store, record, found.reader->GetLastLsn()));
  found.has_gap = found.reader->HasGap();
  if (found.reader->HasRecords())
    RETURN_IF_ERROR(GetRuntime().GetMemoryBudget().CheckUsage(MemoryBudget::kWake));
  // Less than this needs no permit.
  RETURN_IF_ERROR(ReadNextRecords(store, kPageBatchBytes, found));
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
  // Its time stays that of the snapshot, which is a lower bound.
  CommitInfo commit = stored.record.manifest.snapshot.commit;
  // The owner has seen the commits up to its token in the backup.
  if (status.token) commit.lsn = std::max(commit.lsn, status.token->lsn);
  // Without an answer of the owner, the database may have commits after `last_lsn`.
  const bool has_unknown_end = manifest.owner && !status.lag;
  if (commit.lsn < last_lsn || has_unknown_end) {
    ASSIGN_OR_RETURN(
        const BackupLogReader reader,
        BackupLogReader::OpenReader(store, stored.record, commit.lsn, [&] { return context; }));
    commit.lsn = reader.GetLastReportableLsn();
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

Status CheckTimestampIsCovered(const NodeContext& node, const BackupPoint& backup,
                               const std::optional<Manifest>& source) {
  if (!backup.MayEndBeforeTimestamp()) return {};
  // Its time is a lower bound.
  CommitInfo last = backup.GetCommit();
  last.lsn = backup.GetLastLsn();
  if (source && source->snapshot.commit.lsn > last.lsn) {
    const Result<WallTime> next_time =
        FindNextCommitTime(node, *source, last, MakeRestoreContext());
    if (next_time && *next_time > *backup.timestamp) return {};
    // Without that time, the records that are still unread may prove the timestamp.
    if (backup.reader && next_time.value_or(last.commit_time) <= last.commit_time) return {};
  } else if (backup.reader || !(backup.has_gap || (source && source->GetLastLsn() > last.lsn))) {
    return {};
  }
  return MakeIncompleteError(
      ErrorCode::kUnavailable,
      fmt::format("the backup of database {} lacks LSN {}, which may precede the timestamp",
                  backup.record.name, last.lsn + 1),
      backup);
}

Result<StoredSnapshot> BuildRestoredSnapshot(const NodeContext& node, ObjectStore& home,
                                             DatabaseId database_id, BackupPoint& backup,
                                             const std::stop_token& stop_token) {
  const TimePoint deadline = GetTime() + node.options.sql.write_statement_timeout;
  ForkPoint& point = backup.point;
  if (backup.reader) {
    ASSIGN_OR_RETURN(point.permit, AcquireTransferPermit(node.storage.GetTransferLimits().forks,
                                                         /*size_bytes=*/UINT64_MAX, deadline));
  }
  while (true) {
    if (backup.reader)
      RETURN_IF_ERROR(
          ReadNextRecords(*node.options.backup.store, GetTransferBufferBytes(), backup));
    ASSIGN_OR_RETURN(point.base,
                     BuildForkSnapshot(node.storage, home, database_id, point, deadline));
    point.records.clear();
    if (!backup.reader) return point.base;
    RETURN_IF_ERROR(CheckNotCancelled(stop_token));
    if (GetTime() >= deadline) {
      return MakeError(ErrorCode::kUnavailable,
                       "the restore of database {} has reached LSN {} of {} within "
                       "write_statement_timeout",
                       backup.record.name, point.base.commit.lsn, backup.GetLastLsn());
    }
  }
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
    if (progress->is_complete || *progress->lsn >= std::min(last_lsn, manifest.snapshot.commit.lsn))
      return status;
  }
  std::ignore = ReadBackupStatus(node, manifest, last_lsn, context, status);
  // The owner's lag omits the commits that only the erased backup had.
  if (is_outdated && status.token && status.token->lsn < last_lsn) status.lag.reset();
  return status;
}

}  // namespace wakedb
