#pragma once

// Finds the databases whose backup is their only copy, and keeps that backup until a restore has
// replaced them (B9).

#include "database/backup/backup_record.h"
#include "database/common/catalog.h"

namespace wakedb {

// A database that was restored while its original was lost or in another cluster.
struct BackupReplacement {
  static constexpr ObjectFormat kFormat = {"WKBX", 1};

  std::string name;
  DatabaseId database_id;
  // The last commit of the original that it has.
  Lsn lsn = 0;

  WAKEDB_FIELDS(name, database_id, lsn)
};

// Sets `unavailable_regions`, and `is_local` for those that this cluster's catalog leads to.
Status ProbeDatabases(const NodeContext& node, std::vector<BackupDescription>& backups);

// Call it before the restored database has a manifest. It stores nothing if `original` is
// available, because such a restore is only a test or a copy.
Status RecordReplacement(const NodeContext& node, const BackupRecord& original,
                         const BackupReplacement& replacement);

// Returns the live or deleted manifest of the database of `record`, or nothing if that is lost,
// unreachable or another cluster's.
Result<std::optional<Manifest>> FindAvailableManifest(const NodeContext& node, Catalog& catalog,
                                                      const BackupRecord& record);

// Returns the backup to erase, which is inactive if an earlier request has not finished that. Fails
// with kAlreadyExists if the database is live, and with kPreconditionFailed if the backup may be
// its only copy.
Result<StoredBackup> CheckBackupDeletion(const NodeContext& node, Catalog& catalog,
                                         const BackupDeletion& deletion);

}  // namespace wakedb
