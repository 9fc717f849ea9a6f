#pragma once

#include "database/backup/backup_record.h"
#include "database/collection/fork_point.h"

namespace wakedb {

// One commit in a backup.
struct BackupPoint {
  BackupRecord record;
  // It has the names in `backup_store`.
  ForkPoint point;

  const CommitInfo& GetCommit() const {
    return point.records.empty() ? point.base.commit : point.records.back()->commit;
  }
};

// Reads only `backup_store`. A timestamp outside the retained history is kInvalidArgument.
Result<BackupPoint> FindBackupPoint(const NodeContext& node, const BackupSelection& selection,
                                    TimePoint deadline);

// Compares the backup with the live `manifest`, whose database has the commits up to `last_lsn`.
// `progress` is the owner's, if it has any. It takes at most a few seconds.
BackupStatus InspectBackup(const NodeContext& node, const Manifest& manifest, Lsn last_lsn,
                           const std::optional<BackupProgress>& progress);

}  // namespace wakedb
