#pragma once

#include <array>

#include "database/backup/backup_record.h"
#include "database/backup/layer_transfer.h"
#include "database/common/catalog.h"

namespace wakedb {

struct BackupSubject {
  std::string name;
  DatabaseId database_id;
  // Where its deleted manifest would be. The default is the location that the record has.
  std::string home_region;
  StorageId storage_id;
};

struct BackupUpdate {
  StoredBackup stored;
  // Live or deleted. Absent if the cluster has neither.
  std::optional<Manifest> manifest;
};

// Returns the live or deleted manifest of the database of `record`, if this cluster has one.
// Absence proves no deletion: the bucket may be lost, or the backup may be another cluster's.
Result<std::optional<Manifest>> FindBackedUpManifest(
    const NodeContext& node, Catalog& catalog, const BackupSubject& subject,
    const BackupRecord& record, const StoreContext& context = MakeBackupContext());
// B7: whether this cluster has started a purge, which may not have reached `backup_store`.
Result<bool> HasPurgeJob(const NodeContext& node, DatabaseId database_id);

// Brings a backup up to date with its database's manifest. Any node may do so at any time.
// Thread-safe.
class BackupUpdater {
 public:
  enum class Size : uint8_t { kSmall, kLarge };

  BackupUpdater(const NodeContext& node, Catalog& catalog) : node_(node), catalog_(catalog) {}

  // B6: starts or erases the backup, stores the settings and a deletion, and `reservation`
  // (B3).
  Result<BackupUpdate> UpdateSettings(
      const BackupSubject& subject,
      const std::optional<SlotReservation>& reservation = std::nullopt);

  // B1: copies the snapshot of `update.manifest`, and the history since the backup's snapshot.
  // Returns false, without a change, if that is too much for `size`.
  Result<bool> CopySnapshot(BackupUpdate& update, Size size, int fork_depth = 0);

  MemoryPool& GetLargeBuffers() { return large_buffers_; }

 private:
  // B6: records the deletions of the name's earlier databases.
  Status UpdateFormerBackups(const BackupSubject& subject);
  // Fails with kUnavailable if the backup with the storage id of `record` has been erased.
  Status CheckNotErased(const BackupRecord& record);
  // B5. Returns the pinned layers of the backup of a fork's source, or nothing if bringing that up
  // to date is too much for `size`.
  Result<std::optional<std::vector<LayerInfo>>> PinSourceBackup(const BackupUpdate& update,
                                                                Size size, int fork_depth);
  Result<bool> CopyObjects(const Manifest& manifest, const BackupRecord& record, bool has_history,
                           Size size);

  const NodeContext& node_;
  Catalog& catalog_;
  ObjectStore* const store_ = node_.options.backup.store.get();
  MemoryPool small_buffers_{{.share_divisor = 128, .displaces_cache = false}};
  MemoryPool large_buffers_{{.max_count = 4}};
  // By database id. The forks of one template all start with its copy.
  std::array<FiberMutex, 64> large_copy_mutexes_;
};

}  // namespace wakedb
