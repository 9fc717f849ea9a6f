#pragma once

// The record of a database in `backup_store` names everything that a restore needs (B1).

#include <functional>

#include "database/api/backup.h"
#include "database/backup/backup_log_entry.h"
#include "database/common/node_context.h"
#include "storage/manifest.h"

namespace wakedb {

inline constexpr std::string_view kBackupRecordPrefix = "backups/";
inline constexpr std::string_view kBackupNamePrefix = "backup-names/";

// It is changed only by compare-and-swap, and never deleted.
struct BackupRecord {
  static constexpr ObjectFormat kFormat = {"WKBR", 1};

  DatabaseId database_id;
  std::string name;
  // New in each write, so that no ETag is repeated.
  UniqueId nonce;
  // Names the layers in `backup_store`. Zero without a backup, and new each time that one starts.
  StorageId storage_id;
  // No backup may start again.
  bool is_purged = false;
  // The settings. With `has_snapshot`, also the last snapshot that is completely copied, with the
  // names of its home bucket, the epoch that showed it, and the backup's `min_retained_version`.
  Manifest manifest;
  bool has_snapshot = false;
  WallTime deletion_time;
  // The names in `backup_store` of the layers that a fork has inherited.
  std::vector<LayerId> inherited_layer_ids;
  // It may share those with the backup of its source (B5).
  bool may_hold_pin = false;
  std::vector<BackupLogEntry> logs;
  // Those of erased backups that may still have layers.
  std::vector<StorageId> erased_storage_ids;
  // The last one that was found without any.
  StorageId retired_storage_id;
  // Unknown until a node at format level 5 has read the database's manifest.
  BackupCluster cluster;

  bool IsActive() const { return storage_id != StorageId(); }
  std::optional<Lsn> GetSnapshotLsn() const {
    return has_snapshot ? std::optional(manifest.snapshot.commit.lsn) : std::nullopt;
  }
  // Both return the names in `backup_store`, also for an argument that already has them.
  LayerId TranslateLayerId(const LayerId& layer_id) const;
  StoredSnapshot TranslateSnapshot(StoredSnapshot snapshot) const;
  void MarkErased();

  WAKEDB_FIELDS(database_id, name, nonce, storage_id, is_purged, manifest, has_snapshot,
                deletion_time, inherited_layer_ids, may_hold_pin, logs, erased_storage_ids,
                retired_storage_id)
  WAKEDB_FIELDS_V5(cluster)
};

struct StoredBackup {
  BackupRecord record;
  // Empty if the record does not exist.
  std::string etag;
};

// The name of a layer's copy that precedes all layers of `storage_id` in the order of G4.
LayerId MakeInheritedCopyId(const LayerId& layer_id, StorageId storage_id);
// The fork id in the pins that a backup holds. Its retirement releases them.
inline UniqueId MakePinHolderId(StorageId storage_id) { return {storage_id.high, ~storage_id.low}; }

// Returns why the database may have no backup, or nothing if it must have one.
std::optional<BackupState> FindExclusion(const BackupOptions& options,
                                         const DatabasePolicy& policy);

// For one small request. Nothing that waits for `backup_store` may wait through its outage.
inline StoreContext MakeBackupContext(StorePriority priority = StorePriority::kFlush) {
  return {.deadline = GetTime() + 30s, .priority = priority, .fails_if_unreachable = true};
}

// For a request that commits wait for on their way to the backup. It precedes the copies, and is
// hedged, but late (journal/backup-log.md).
inline StoreContext MakeBackupLogContext() {
  StoreContext context = MakeBackupContext(StorePriority::kQuery);
  context.is_steady_state = true;
  return context;
}

Result<StoredBackup> ReadBackup(ObjectStore& store, DatabaseId database_id,
                                const StoreContext& context);
// Has the outcomes of ObjectStore::PutObject(). It changes the ETag only after a success.
Status SwapBackup(ObjectStore& store, StoredBackup& stored, const StoreContext& context);
// Applies `update` and stores the result if it differs. After a conflict it repeats that on the
// current record.
Status UpdateBackup(ObjectStore& store, StoredBackup& stored,
                    const std::function<Status(BackupRecord&)>& update,
                    const StoreContext& context);

// B5: pins the layers of `snapshot`, which has the names in `backup_store`. Fails with kUnavailable
// if the backup no longer retains it.
Status PinBackupSnapshot(ObjectStore& store, const BackupRecord& record,
                         const StoredSnapshot& snapshot, UniqueId holder_id,
                         const StoreContext& context);

// The permanent object by which a name leads to its backups. It precedes the record.
Status WriteBackupName(ObjectStore& store, const std::string& name, DatabaseId database_id,
                       const StoreContext& context);
// Lists the backups of `name`, or of all names if that is empty. A cursor is "<name>/<id>".
Result<BackupListing> ListBackups(ObjectStore& store, const std::string& name,
                                  const std::string& start_after, size_t max_count,
                                  const StoreContext& context);
// Returns the backup that the name and id of `selection` identify, or kNotFound.
Result<StoredBackup> FindBackup(ObjectStore& store, const BackupSelection& selection,
                                const StoreContext& context);

}  // namespace wakedb
