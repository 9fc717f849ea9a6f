#pragma once

// Garbage collection and erasure in `backup_store` (B4 to B7). They need no other bucket.

#include "database/backup/backup_updater.h"
#include "database/primary/primary_resolver.h"

namespace wakedb {

// Deletes the unpinned layers of the erased storage ids. Returns whether no layer remains.
Result<bool> FinishBackupErasure(ObjectStore& store, StoredBackup& stored,
                                 const StoreContext& context);

// Erases a backup with its log records. Returns false while a restore or the backup of a fork pins
// one of its layers. With `is_purge`, the database can never be live again, and gets no other (B7).
Result<bool> EraseBackup(ObjectStore& store, DatabaseId database_id, bool is_purge,
                         const StoreContext& context);

inline Result<bool> PurgeBackup(const NodeContext& node, DatabaseId database_id,
                                const StoreContext& context) {
  if (!node.options.backup.store) return true;
  return EraseBackup(*node.options.backup.store, database_id, /*is_purge=*/true, context);
}

// `node` and `updater` must live as long as the process. It calls `request_update` for a database
// whose backup has no snapshot.
void StartBackupCollection(const NodeContext& node, BackupUpdater& updater,
                           const ManifestHandler& request_update);

}  // namespace wakedb
