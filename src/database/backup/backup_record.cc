#include "database/backup/backup_record.h"

#include <algorithm>

#include "database/collection/pins.h"
#include "database/common/retry.h"
#include "runtime/sync.h"
#include "storage/database_record.h"
#include "storage/layer_key.h"
#include "storage/relocation_record.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr ObjectFormat kNameFormat = {"WKBN", 1};
constexpr size_t kListPageSize = 1000;
constexpr size_t kReadConcurrency = 64;

std::string MakeRecordKey(DatabaseId database_id) {
  return MakePartitionedKey(std::string(kBackupRecordPrefix) + database_id.ToString());
}

BackupDescription DescribeBackup(const BackupRecord& record) {
  return {.name = record.name,
          .database_id = record.database_id,
          .primary_region = record.manifest.primary_region,
          .state = record.has_snapshot ? BackupState::kActive : BackupState::kCopying,
          .size_bytes = record.manifest.snapshot.GetSizeBytes(),
          .creation_time = record.manifest.creation_time,
          .deletion_time = record.deletion_time,
          .data_region = record.manifest.home_region,
          .cluster = record.cluster};
}

// The databases can belong to different tenants, so only a deletion rules one out, and only beside
// a live database of the same cluster.
Result<std::optional<DatabaseId>> FindOnlyBackup(ObjectStore& store, const std::string& name,
                                                 const StoreContext& context) {
  std::vector<BackupDescription> live_backups;
  std::vector<BackupDescription> deleted_backups;
  for (std::optional<std::string> cursor = ""; cursor;) {
    ASSIGN_OR_RETURN(const auto page, ListBackups(store, name, *cursor, kListPageSize, context));
    for (const BackupDescription& backup : page.backups)
      (backup.deletion_time == WallTime() ? live_backups : deleted_backups).push_back(backup);
    cursor = page.next_cursor;
  }
  std::vector<DatabaseId> ids;
  ids.reserve(live_backups.size() + deleted_backups.size());
  for (const BackupDescription& live : live_backups) ids.push_back(live.database_id);
  for (const BackupDescription& deleted : deleted_backups) {
    const auto is_other = std::bind_front(&BackupCluster::DiffersFrom, &deleted.cluster);
    if (std::ranges::all_of(live_backups, is_other, &BackupDescription::cluster))
      ids.push_back(deleted.database_id);
  }
  if (ids.empty()) return std::nullopt;
  if (ids.size() == 1) return ids.front();
  return MakeError(ErrorCode::kInvalidArgument,
                   "{0} databases of the name {1} have a backup: select one by its id, which "
                   "`wakedb backup list {1}` shows",
                   ids.size(), name);
}

}  // namespace

LayerId BackupRecord::TranslateLayerId(const LayerId& layer_id) const {
  // No relocation or copy changes the fingerprint.
  const auto inherited = std::ranges::find(inherited_layer_ids, ComputeLayerFingerprint(layer_id),
                                           &LayerId::original_fingerprint);
  return inherited != inherited_layer_ids.end() ? *inherited
                                                : MakeRelocatedLayerId(layer_id, storage_id);
}

StoredSnapshot BackupRecord::TranslateSnapshot(StoredSnapshot snapshot) const {
  RenameSnapshotObjects(storage_id, snapshot);
  for (LayerInfo& layer : snapshot.layers) layer.id = TranslateLayerId(layer.id);
  return snapshot;
}

void BackupRecord::MarkErased() {
  if (IsActive()) erased_storage_ids.push_back(std::exchange(storage_id, {}));
  manifest = {};
  has_snapshot = may_hold_pin = false;
  inherited_layer_ids.clear();
}

LayerId MakeInheritedCopyId(const LayerId& layer_id, StorageId storage_id) {
  LayerId copy_id = MakeRelocatedLayerId(layer_id, storage_id);
  copy_id.epoch = 0;
  return copy_id;
}

std::optional<BackupState> FindExclusion(const BackupOptions& options,
                                         const DatabasePolicy& policy) {
  if (!policy.allows_backup) return BackupState::kDisabled;
  if (!policy.AllowsRegion(options.region)) return BackupState::kRegionNotAllowed;
  return std::nullopt;
}

Result<StoredBackup> ReadBackup(ObjectStore& store, DatabaseId database_id,
                                const StoreContext& context) {
  const std::string key = MakeRecordKey(database_id);
  Result<StoredObject> object = store.GetObject(key, std::nullopt, context);
  if (object.HasError(ErrorCode::kNotFound)) return StoredBackup{{.database_id = database_id}};
  RETURN_IF_ERROR(object);
  ASSIGN_OR_RETURN(BackupRecord record, DecodeObject<BackupRecord>(object->bytes, key));
  if (record.database_id != database_id)
    return MakeError(ErrorCode::kCorrupt, "object {} is the record of another database", key);
  return StoredBackup{std::move(record), std::move(object->etag)};
}

Status SwapBackup(ObjectStore& store, StoredBackup& stored, const StoreContext& context) {
  stored.record.nonce = GenerateUniqueId();
  const PutCondition condition =
      stored.etag.empty() ? PutCondition::RequireAbsent() : PutCondition::RequireEtag(stored.etag);
  ASSIGN_OR_RETURN(stored.etag,
                   store.PutObject(MakeRecordKey(stored.record.database_id),
                                   ShareBytes(EncodeObject(stored.record)), condition, context));
  return {};
}

Status UpdateBackup(ObjectStore& store, StoredBackup& stored,
                    const std::function<Status(BackupRecord&)>& update,
                    const StoreContext& context) {
  bool is_first_attempt = true;
  return RetryUntilDeadline(context.deadline, ErrorCode::kUnavailable, [&]() -> Status {
    if (!std::exchange(is_first_attempt, false)) {
      ASSIGN_OR_RETURN(stored, ReadBackup(store, stored.record.database_id, context));
    }
    StoredBackup next = stored;
    RETURN_IF_ERROR(update(next.record));
    if (SerializeValue(next.record) == SerializeValue(stored.record)) return {};
    RETURN_IF_ERROR(SwapBackup(store, next, context));
    stored = std::move(next);
    return {};
  });
}

Status PinBackupSnapshot(ObjectStore& store, const BackupRecord& record,
                         const StoredSnapshot& snapshot, UniqueId holder_id,
                         const StoreContext& context) {
  const uint64_t version = snapshot.lineage.version;
  // Pins with one number must list the same names, which change when a fork stops sharing layers.
  uint64_t number = version;
  for (const LayerInfo& layer : snapshot.layers) number += layer.id.database_id.low;
  RETURN_IF_ERROR(
      WritePin(store, MakePinPath(record.storage_id, number, holder_id), snapshot, context));
  ASSIGN_OR_RETURN(const StoredBackup current, ReadBackup(store, record.database_id, context));
  if (current.record.storage_id == record.storage_id &&
      current.record.manifest.min_retained_version <= version &&
      current.record.inherited_layer_ids == record.inherited_layer_ids)
    return {};
  return MakeError(ErrorCode::kUnavailable,
                   "snapshot version {} of the backup of database {} expired during the operation",
                   version, record.name);
}

Status WriteBackupName(ObjectStore& store, const std::string& name, DatabaseId database_id,
                       const StoreContext& context) {
  return PutImmutableObject(store,
                            fmt::format("{}{}/{}", kBackupNamePrefix, name, database_id.ToString()),
                            EncodeEnvelope(kNameFormat, ""), context);
}

Result<BackupListing> ListBackups(ObjectStore& store, const std::string& name,
                                  const std::string& start_after, size_t max_count,
                                  const StoreContext& context) {
  if (!name.empty()) RETURN_IF_ERROR(ValidateName("database", name));
  if (!start_after.empty()) {
    const size_t separator_index = start_after.find('/');
    RETURN_IF_ERROR(ValidateName("cursor", start_after.substr(0, separator_index)));
    RETURN_IF_ERROR(ValidateName("cursor", start_after.substr(separator_index + 1)));
  }
  const std::string root(kBackupNamePrefix);
  ASSIGN_OR_RETURN(const ObjectListing listing,
                   ListPartitionedPaths(store, name.empty() ? root : root + name + '/',
                                        root + start_after, max_count, context));
  const std::vector<ObjectInfo>& objects = listing.objects;
  BackupListing page{std::vector<BackupDescription>(objects.size())};
  if (listing.is_truncated && !objects.empty())
    page.next_cursor = objects.back().key.substr(root.size());
  RETURN_IF_ERROR(RunConcurrently(objects.size(), kReadConcurrency, [&](size_t index) -> Status {
    const std::string& path = objects[index].key;
    const size_t id_offset = path.rfind('/') + 1;
    const std::optional<DatabaseId> database_id = DatabaseId::ParseHex(path.substr(id_offset));
    if (!database_id) return {};
    const Result<StoredBackup> stored = ReadBackup(store, *database_id, context);
    // One damaged record must not hide the other backups.
    if (stored.HasError(ErrorCode::kCorrupt)) {
      page.backups[index] = {.name = path.substr(root.size(), id_offset - 1 - root.size()),
                             .database_id = *database_id,
                             .state = BackupState::kUnknown};
      return {};
    }
    RETURN_IF_ERROR(stored);
    if (stored->record.IsActive()) page.backups[index] = DescribeBackup(stored->record);
    return {};
  }));
  std::erase_if(page.backups, [](const BackupDescription& backup) { return backup.name.empty(); });
  return page;
}

Result<StoredBackup> FindBackup(ObjectStore& store, const BackupSelection& selection,
                                const StoreContext& context) {
  const std::string& name = selection.database_name;
  RETURN_IF_ERROR(ValidateName("database", name));
  std::optional<DatabaseId> database_id = selection.database_id;
  if (!database_id) {
    ASSIGN_OR_RETURN(database_id, FindOnlyBackup(store, name, context));
  }
  if (database_id) {
    ASSIGN_OR_RETURN(StoredBackup stored, ReadBackup(store, *database_id, context));
    if (stored.record.IsActive() && stored.record.name == name) return stored;
  }
  return MakeError(ErrorCode::kNotFound, "backup_store has no backup of database {}{}", name,
                   selection.database_id ? " with id " + selection.database_id->ToString() : "");
}

}  // namespace wakedb
