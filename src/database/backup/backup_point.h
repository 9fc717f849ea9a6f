#pragma once

#include "database/backup/backup_log_reader.h"
#include "database/collection/fork_point.h"

namespace wakedb {

// One commit in a backup.
struct BackupPoint {
  BackupRecord record;
  // It has the names in `backup_store`, and the first of the records up to that commit.
  ForkPoint point;
  std::optional<WallTime> timestamp;
  // Present while the backup log has further ones.
  std::optional<BackupLogReader> reader;
  // A commit after `timestamp` has been read, so the backup has all that precede it.
  bool has_later_commit = false;
  // The backup log has commits after one that it lacks.
  bool has_gap = false;

  // The last one that has been read.
  const CommitInfo& GetCommit() const {
    return point.records.empty() ? point.base.commit : point.records.back()->commit;
  }
  // A fork's first snapshot has the commit time of its source.
  WallTime GetLastTime() const {
    return std::max(GetCommit().commit_time, record.manifest.creation_time);
  }
  // Whether a commit that the backup lacks could precede `timestamp`.
  bool MayEndBeforeTimestamp() const { return !has_later_commit && timestamp > GetLastTime(); }
  // For a point without a timestamp, or that may end before it.
  Lsn GetLastLsn() const { return reader ? reader->GetLastLsn() : GetCommit().lsn; }
};

// Reads only `backup_store`. A timestamp outside the retained history is kInvalidArgument. No
// attempt starts after `deadline`, but one that reads a long backup log continues.
Result<BackupPoint> FindBackupPoint(const NodeContext& node, const BackupSelection& selection,
                                    TimePoint deadline);

// Fails with kUnavailable if the backup lacks a commit that may precede its timestamp. `source` is
// the original's manifest, read after that time. Without one, only a gap in the backup log shows
// that.
Status CheckTimestampIsCovered(const NodeContext& node, const BackupPoint& backup,
                               const std::optional<Manifest>& source);

// Like BuildForkSnapshot(). It stores a long backup log in batches, and leaves `backup` at the last
// commit.
Result<StoredSnapshot> BuildRestoredSnapshot(const NodeContext& node, ObjectStore& home,
                                             DatabaseId database_id, BackupPoint& backup,
                                             const std::stop_token& stop_token);

// Compares the backup with the live `manifest`, whose database has the commits up to `last_lsn`.
// `progress` is the owner's, if it has any. It takes at most a few seconds.
BackupStatus InspectBackup(const NodeContext& node, const Manifest& manifest, Lsn last_lsn,
                           const std::optional<BackupProgress>& progress);

}  // namespace wakedb
