#pragma once

// Garbage collection and erasure in `backup_store` (B4 to B7). They need no other bucket.

#include "database/backup/backup_updater.h"
#include "database/primary/primary_resolver.h"

namespace wakedb {

// Deletes the unpinned layers of the erased storage ids. Returns whether no layer remains.
Result<bool> FinishBackupErasure(ObjectStore& store, StoredBackup& stored,
                                 const StoreContext& context);

// Erases the backup that `stored` has or had, with its log records. Returns false while a restore
// or the backup of a fork pins one of its layers. After any error, the backup may be erased.
Result<bool> EraseBackup(ObjectStore& store, StoredBackup stored, const StoreContext& context);

// The same for a database that can never be live again, and gets no other backup (B7).
Result<bool> PurgeBackup(const NodeContext& node, DatabaseId database_id,
                         const StoreContext& context);

// `node` and `updater` must live as long as the process. It calls `request_update` for a database
// whose backup has no snapshot.
void StartBackupCollection(const NodeContext& node, BackupUpdater& updater,
                           const ManifestHandler& request_update);

}  // namespace wakedb
