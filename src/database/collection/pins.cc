#include "database/collection/pins.h"

#include "runtime/sync.h"
#include "storage/database_record.h"
#include "storage/deleted_manifest.h"
#include "storage/restore_history.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr size_t kListPageSize = 256;
constexpr size_t kReadConcurrency = 16;

struct Pin {
  static constexpr ObjectFormat kFormat = {"WKPN", 1};

  std::vector<LayerId> layer_ids;

  WAKEDB_FIELDS(layer_ids)
};

std::string MakeSourcePrefix(DatabaseId source_id) {
  return fmt::format("{}{}/", kPinPrefix, source_id.ToString());
}

Status AddLayersOfPin(ObjectStore& store, const std::string& path, const StoreContext& context,
                      std::set<LayerId>& layer_ids) {
  const std::string key = MakePartitionedKey(path);
  ASSIGN_OR_RETURN(const auto object, store.GetObject(key, std::nullopt, context));
  ASSIGN_OR_RETURN(const Pin pin, DecodeObject<Pin>(object.bytes, key));
  layer_ids.insert(pin.layer_ids.begin(), pin.layer_ids.end());
  return {};
}

// G4: a fork needs an inherited layer only if its oldest retained snapshot or a pin on it lists
// that layer.
Status AddInheritedLayers(ObjectStore& store, DatabaseId fork_id, const StoreContext& context,
                          std::set<LayerId>& layer_ids) {
  ASSIGN_OR_RETURN(const DatabaseState state, ReadDatabaseState(store, fork_id, context));
  if (state.phase != DatabasePhase::kLive) {
    return MakeError(ErrorCode::kCorrupt, "fork {} has no live manifest in this bucket",
                     fork_id.ToString());
  }
  const Manifest& manifest = state.stored.manifest;
  HistoryCursor cursor{manifest.snapshot};
  const auto is_retained = [](Lsn, WallTime) { return true; };
  RETURN_IF_ERROR(SeekHistory(store, is_retained, manifest.min_retained_version, context, cursor));
  // After the manifest, so that this includes each valid pin on an older snapshot.
  ASSIGN_OR_RETURN(std::set<LayerId> required_ids, ListPinnedLayers(store, fork_id, context));
  for (const LayerInfo& layer : cursor.snapshot.layers) required_ids.insert(layer.id);
  std::erase_if(required_ids, [&](const LayerId& id) { return id.database_id == fork_id; });
  layer_ids.merge(required_ids);
  return {};
}

// A damaged pin cannot stand for the other pins of its version, so this reads all of them.
Result<std::set<LayerId>> ReconstructPinnedLayers(ObjectStore& store, DatabaseId source_id,
                                                  const StoreContext& context) {
  std::set<LayerId> layer_ids;
  const auto add_layers = [&](const std::string& path, DatabaseId fork_id) -> Status {
    Status pin_status = AddLayersOfPin(store, path, context, layer_ids);
    if (!pin_status.HasError(ErrorCode::kCorrupt)) return pin_status;
    Status fork_status = AddInheritedLayers(store, fork_id, context, layer_ids);
    if (!fork_status.HasError(ErrorCode::kCorrupt)) return fork_status;
    return MakeError(ErrorCode::kCorrupt, "{}, and {}", pin_status.error().message,
                     fork_status.error().message);
  };
  RETURN_IF_ERROR(VisitPins(store, source_id, context, add_layers));
  return layer_ids;
}

}  // namespace

std::string MakePinPath(DatabaseId source_id, uint64_t version, DatabaseId fork_id) {
  return fmt::format("{}{}/{}", MakeSourcePrefix(source_id), version, fork_id.ToString());
}

std::optional<StorageId> ParsePinSourceId(std::string_view path) {
  if (!path.starts_with(kPinPrefix)) return std::nullopt;
  path.remove_prefix(kPinPrefix.size());
  return StorageId::ParseHex(path.substr(0, path.find('/')));
}

Status WritePin(ObjectStore& store, const std::string& path, const StoredSnapshot& snapshot,
                const StoreContext& context) {
  Pin pin;
  for (const LayerInfo& layer : snapshot.layers) pin.layer_ids.push_back(layer.id);
  return PutImmutableObject(store, path, EncodeObject(pin), context);
}

Status CheckVersionIsRetained(ObjectStore& store, const std::string& name, const Manifest& source,
                              uint64_t version, const StoreContext& context) {
  if (source.is_tombstone) {
    ASSIGN_OR_RETURN(const bool is_purged, IsDatabasePurged(store, source.GetStorageId(), context));
    if (!is_purged) return {};
  } else {
    ASSIGN_OR_RETURN(const VersionedManifest stored, ReadManifest(store, name, context));
    const Manifest& manifest = stored.manifest;
    if (!manifest.is_tombstone && manifest.GetStorageId() == source.GetStorageId() &&
        manifest.min_retained_version <= version) {
      return {};
    }
  }
  return MakeError(ErrorCode::kUnavailable,
                   "snapshot version {} of database {} expired during the operation", version,
                   name);
}

Status VisitPins(ObjectStore& store, StorageId source_id, const StoreContext& context,
                 const std::function<Status(const std::string&, DatabaseId)>& visit_pin) {
  return VisitPartitionedPaths(
      store, MakeSourcePrefix(source_id), kReadConcurrency, context, [&](const ObjectInfo& object) {
        const auto fork_id = DatabaseId::ParseHex(object.key.substr(object.key.rfind('/') + 1));
        return fork_id ? visit_pin(object.key, *fork_id) : Status();
      });
}

Result<std::string> FindPinPath(ObjectStore& store, DatabaseId fork_id,
                                const StoreContext& context) {
  const std::string suffix = '/' + fork_id.ToString();
  std::string path;
  const auto check_pin = [&](const ObjectInfo& object) {
    if (object.key.ends_with(suffix)) path = object.key;
    return Status();
  };
  RETURN_IF_ERROR(
      VisitPartitionedPaths(store, std::string(kPinPrefix), kPartitionCount, context, check_pin));
  return path;
}

Result<std::set<LayerId>> ListPinnedLayers(ObjectStore& store, DatabaseId source_id,
                                           const StoreContext& context) {
  std::set<LayerId> layer_ids;
  std::string cursor;
  while (true) {
    ASSIGN_OR_RETURN(
        const ObjectListing listing,
        ListPartitionedPaths(store, MakeSourcePrefix(source_id), cursor, kListPageSize, context));
    std::vector<std::string> paths;
    for (const ObjectInfo& object : listing.objects) {
      if (object.key < cursor) continue;
      paths.push_back(object.key);
      // Sorts after every other pin of this version.
      cursor = object.key.substr(0, object.key.rfind('/')) + "/~";
    }
    const Status status = RunConcurrently(paths.size(), kReadConcurrency, [&](size_t index) {
      // A pin deleted since the listing fails the call, because it stood for its whole version.
      return AddLayersOfPin(store, paths[index], context, layer_ids);
    });
    if (status.HasError(ErrorCode::kCorrupt))
      return ReconstructPinnedLayers(store, source_id, context);
    RETURN_IF_ERROR(status);
    if (!listing.is_truncated) return layer_ids;
  }
}

}  // namespace wakedb
