#include "database/backup/restored_layers.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "database/backup/backup_record.h"
#include "database/collection/layer_collection.h"
#include "database/collection/object_scan.h"
#include "database/collection/pins.h"
#include "database/common/hint_cache.h"
#include "storage/database_record.h"
#include "storage/deleted_manifest.h"
#include "storage/layer_key.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr std::string_view kRestorePrefix = "restores/";
constexpr size_t kMaxRequestedCount = 256;
// For this long after a layer was missing, its reads start in `backup_store`.
constexpr Duration kRedirectDuration = 5s;
// For the requests of a restore before and after it builds its snapshot.
constexpr Duration kRegistrationTimeout = 1min;

struct RestoreRecord {
  static constexpr ObjectFormat kFormat = {"WKBS", 1};

  // The names in `backup_store`, with their sizes.
  std::vector<std::pair<LayerId, uint64_t>> layers;

  WAKEDB_FIELDS(layers)
};

std::string MakeRestorePath(StorageId storage_id) {
  return std::string(kRestorePrefix) + storage_id.ToString();
}

Result<RestoreRecord> ReadRestoreRecord(ObjectStore& home, StorageId storage_id,
                                        const StoreContext& context) {
  const std::string key = MakePartitionedKey(MakeRestorePath(storage_id));
  ASSIGN_OR_RETURN(const StoredObject object, home.GetObject(key, std::nullopt, context));
  return DecodeObject<RestoreRecord>(object.bytes, key);
}

// G5, long before `creation_timeout`, because its pin keeps a purge of the source pending.
Status CancelUnfinishedRestore(const CollectionContext& context, StorageId storage_id) {
  ASSIGN_OR_RETURN(const auto state, ReadDatabaseState(context.store, storage_id, context.request));
  const DatabaseRecord& record = state.record;
  // Another revision replaces a lost manifest, which may have been live.
  if (state.phase != DatabasePhase::kCreating ||
      state.stored.manifest.revision != record.tombstone_revision)
    return {};
  RETURN_IF_ERROR(SwapManifest(context.store, record.name, state.stored, context.request));
  return PurgeDeletedDatabase(context, record);
}

class FallbackStore final : public ObjectStore {
 public:
  FallbackStore(std::shared_ptr<ObjectStore> home, std::shared_ptr<ObjectStore> backup)
      : home_(std::move(home)), backup_(std::move(backup)) {}

  Result<StoredObject> GetObject(const std::string& key, std::optional<ByteRange> range,
                                 const StoreContext& context) override {
    if (const auto redirect = FindRedirect(key)) {
      Result<StoredObject> object = backup_->GetObject(redirect->backup_key, range, context);
      if (!object.HasError(ErrorCode::kNotFound)) return object;
    }
    Result<StoredObject> object = home_->GetObject(key, range, context);
    if (!object.HasError(ErrorCode::kNotFound)) return object;
    const std::optional<LayerId> layer_id = ParseLayerPath(key.substr(key.find('/') + 1));
    if (!layer_id || layer_id->epoch != 0) return object;
    object = ReadFromBackup(key, *layer_id, range, context);
    // The copy may have ended, and released its pin, since the first GET.
    return object.HasError(ErrorCode::kNotFound) ? home_->GetObject(key, range, context)
                                                 : std::move(object);
  }

  Result<std::string> PutObject(const std::string& key, SharedBytes bytes,
                                const PutCondition& condition,
                                const StoreContext& context) override {
    return home_->PutObject(key, std::move(bytes), condition, context);
  }
  Status CopyObject(const std::string& source_key, const std::string& destination_key,
                    const StoreContext& context) override {
    return home_->CopyObject(source_key, destination_key, context);
  }
  Status DeleteObject(const std::string& key, const StoreContext& context) override {
    return home_->DeleteObject(key, context);
  }
  Result<ObjectListing> ListObjects(const std::string& prefix, const std::string& start_after,
                                    size_t max_count, const StoreContext& context) override {
    return home_->ListObjects(prefix, start_after, max_count, context);
  }
  bool IsOverloaded() override { return home_->IsOverloaded(); }
  StoreMonitor* GetMonitor() override { return home_->GetMonitor(); }
  bool ProbeForIdleConnection(StorePriority priority) override {
    return home_->ProbeForIdleConnection(priority);
  }

 private:
  struct Redirect {
    std::string backup_key;
    TimePoint expiry_time;
  };

  std::optional<Redirect> FindRedirect(const std::string& key) {
    if (GetTime() >= last_expiry_time_.load()) return std::nullopt;
    std::optional<Redirect> redirect = redirects_.FindHint(key);
    return redirect && GetTime() < redirect->expiry_time ? redirect : std::nullopt;
  }

  Result<StoredObject> ReadFromBackup(const std::string& key, const LayerId& layer_id,
                                      std::optional<ByteRange> range, const StoreContext& context) {
    std::optional<Redirect> redirect = redirects_.FindHint(key);
    if (!redirect) {
      ASSIGN_OR_RETURN(const auto record, ReadRestoreRecord(*home_, layer_id.database_id, context));
      for (const auto& [backup_id, size_bytes] : record.layers) {
        redirects_.StoreHint(MakeLayerKey(MakeInheritedCopyId(backup_id, layer_id.database_id)),
                             {MakeLayerKey(backup_id), TimePoint::min()});
      }
      redirect = redirects_.FindHint(key);
    }
    if (!redirect) return MakeError(ErrorCode::kNotFound, "layer {} was not restored", key);
    last_expiry_time_ = redirect->expiry_time = GetTime() + kRedirectDuration;
    redirects_.StoreHint(key, *redirect);
    return backup_->GetObject(redirect->backup_key, range, context);
  }

  const std::shared_ptr<ObjectStore> home_;
  const std::shared_ptr<ObjectStore> backup_;
  // By the key in the home bucket.
  HintCache<Redirect> redirects_;
  std::atomic<TimePoint> last_expiry_time_ = TimePoint::min();
};

}  // namespace

Status WriteRestoreRecord(ObjectStore& home, StorageId storage_id, StoredSnapshot& snapshot,
                          const StoreContext& context) {
  RestoreRecord record;
  for (LayerInfo& layer : snapshot.layers) {
    record.layers.emplace_back(layer.id, layer.size_bytes);
    layer.id = MakeInheritedCopyId(layer.id, storage_id);
  }
  return PutImmutableObject(home, MakeRestorePath(storage_id), EncodeObject(record), context);
}

Result<bool> HasRestoreRecord(ObjectStore& home, StorageId storage_id,
                              const StoreContext& context) {
  return HasObject(home, MakeRestorePath(storage_id), context);
}

RegionalStores AddRestoreFallback(RegionalStores stores,
                                  const std::shared_ptr<ObjectStore>& backup_store) {
  if (!backup_store) return stores;
  // Regions that share a bucket must still share its object.
  std::map<const ObjectStore*, std::shared_ptr<ObjectStore>> wrappers;
  const auto wrap_store = [&](std::shared_ptr<ObjectStore>& store) {
    std::shared_ptr<ObjectStore>& wrapper = wrappers[store.get()];
    if (!wrapper) wrapper = std::make_shared<FallbackStore>(store, backup_store);
    store = wrapper;
  };
  wrap_store(stores.default_store);
  for (auto& [region, store] : stores.stores_by_region) wrap_store(store);
  return stores;
}

void RestoreCopier::StartScan() {
  const auto visit_record = [this](const CollectionContext& context, const std::string& component,
                                   std::span<const ObjectInfo> records) -> Status {
    ASSIGN_OR_RETURN(const StorageId storage_id, ParsePathId(component));
    if (context.HasElapsed(records.front().modified_time,
                           node_.options.sql.write_statement_timeout + kRegistrationTimeout))
      RETURN_IF_ERROR(CancelUnfinishedRestore(context, storage_id));
    RequestCopy(node_.GetLocalNode().region, storage_id);
    return {};
  };
  const ObjectScan scan{kRestorePrefix, 1, node_.options.collection.stream_pass_interval,
                        visit_record};
  SpawnFiberOnAnyWorker([this, scan] { RunObjectScan(node_, scan); }, {WorkClass::kBackground});
}

void RestoreCopier::RequestCopy(const std::string& home_region, StorageId storage_id) {
  if (const std::lock_guard lock(mutex_);
      requested_ids_.size() >= kMaxRequestedCount || !requested_ids_.insert(storage_id).second)
    return;
  SpawnFiberOnAnyWorker(
      [this, &home = stores_.GetStore(home_region), storage_id] {
        running_permits_.AcquirePermit();
        if (const Status copied = CopyLayers(home, storage_id); !copied) {
          spdlog::warn("restore_copy_deferred id={} error={:?}", storage_id.ToString(),
                       copied.error().message);
        }
        running_permits_.ReleasePermit();
        const std::lock_guard lock(mutex_);
        requested_ids_.erase(storage_id);
      },
      {WorkClass::kBackground});
}

Status RestoreCopier::CopyLayers(ObjectStore& home, StorageId storage_id) {
  ObjectStore& backup = *node_.options.backup.store;
  const Result<RestoreRecord> record = ReadRestoreRecord(home, storage_id, MakeBackupContext());
  if (record.HasError(ErrorCode::kNotFound)) return {};
  RETURN_IF_ERROR(record);
  ASSIGN_OR_RETURN(const auto state, ReadDatabaseState(home, storage_id, MakeBackupContext()));
  // Its pin may not be stored yet. The scan cancels a creation that never ends.
  if (state.phase == DatabasePhase::kCreating) return {};
  std::vector<LayerTransfer> transfers;
  for (const auto& [backup_id, size_bytes] : record->layers)
    transfers.push_back({backup_id, MakeInheritedCopyId(backup_id, storage_id), size_bytes});
  // The forks of a purged database still need the layers that they pin, and no pin follows (D2).
  std::optional<std::set<LayerId>> pinned;
  const auto copy_layer = [&](const LayerTransfer& transfer) -> Status {
    // The last pass of a purge removes the copies that are running when it starts (P5).
    ASSIGN_OR_RETURN(const bool is_purged, IsDatabasePurged(home, storage_id, MakeBackupContext()));
    if (is_purged && !pinned) {
      ASSIGN_OR_RETURN(pinned, ListPinnedLayers(home, storage_id, MakeBackupContext()));
    }
    if (pinned && !pinned->contains(transfer.target_id)) return {};
    return TransferLayer(backup, home, transfer, buffers_);
  };
  RETURN_IF_ERROR(RunLayerTransfers(std::move(transfers), copy_layer));
  RETURN_IF_ERROR(MarkDatabaseRetired(backup, storage_id, MakeBackupContext()));
  return home.DeleteObject(MakePartitionedKey(MakeRestorePath(storage_id)), MakeBackupContext());
}

}  // namespace wakedb
