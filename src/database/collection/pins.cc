#include "database/collection/pins.h"

#include <absl/strings/str_replace.h>

#include "runtime/sync.h"
#include "storage/database_record.h"
#include "storage/deleted_manifest.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr size_t kListPageSize = 256;
constexpr size_t kReadConcurrency = 16;
constexpr const char* kCopySuffix = "-copy";

struct Pin {
  static constexpr ObjectFormat kFormat = {"WKPN", 1};

  std::vector<LayerId> layer_ids;

  WAKEDB_FIELDS(layer_ids)
};

std::string MakeSourcePrefix(StorageId source_id) {
  return fmt::format("{}{}/", kPinPrefix, source_id.ToString());
}

std::string RemoveCopySuffix(const std::string& path) {
  return absl::StrReplaceAll(path, {{kCopySuffix, ""}});
}

std::string GetDirectory(const std::string& path) { return path.substr(0, path.rfind('/') + 1); }

std::optional<StorageId> ParseForkId(const std::string& path) {
  return StorageId::ParseHex(path.substr(path.rfind('/') + 1));
}

// Returns nothing for the pin of a retired fork, which a late PUT has stored.
Result<std::optional<Pin>> ReadEffectivePin(ObjectStore& store, const std::string& path,
                                            const StoreContext& context) {
  if (const auto fork_id = ParseForkId(path)) {
    ASSIGN_OR_RETURN(const bool is_retired, IsDatabaseRetired(store, *fork_id, context));
    if (is_retired) return std::nullopt;
  }
  // A pin deleted since the listing fails the call, because it stood for its whole version.
  const std::string key = MakePartitionedKey(path);
  ASSIGN_OR_RETURN(const auto object, store.GetObject(key, std::nullopt, context));
  ASSIGN_OR_RETURN(Pin pin, DecodeObject<Pin>(object.bytes, key));
  return pin;
}

// Stores a missing copy, as for a fork of release 0.2.0. As in G4, the pin's release has not begun
// if it is still required after that PUT, and so will delete the copy too.
Status CheckPinCopy(ObjectStore& store, const std::string& pin_path, std::string pin_bytes,
                    const std::function<Status()>& check_is_required, const StoreContext& context) {
  const std::string path = MakePinCopyPath(pin_path);
  const std::string key = MakePartitionedKey(path);
  const Result<StoredObject> object = store.GetObject(key, std::nullopt, context);
  if (!object.HasError(ErrorCode::kNotFound)) {
    RETURN_IF_ERROR(object);
    RETURN_IF_ERROR(DecodeObject<Pin>(object->bytes, key));
    return {};
  }
  // After a failure the pin is still intact, and the next call tries again.
  if (!check_is_required()) return {};
  std::ignore = PutImmutableObject(store, path, std::move(pin_bytes), context);
  return check_is_required() ? Status() : store.DeleteObject(key, context);
}

// The placeholder does not decode, so ListPinnedLayers() fails for its source in every release.
Status CheckPin(ObjectStore& store, const std::string& path,
                const std::function<Status()>& check_is_required, const StoreContext& context) {
  const std::string key = MakePartitionedKey(path);
  const Result<StoredObject> object = store.GetObject(key, std::nullopt, context);
  if (!object.HasError(ErrorCode::kNotFound)) {
    RETURN_IF_ERROR(object);
    RETURN_IF_ERROR(DecodeObject<Pin>(object->bytes, key));
    return CheckPinCopy(store, path, std::string(object->bytes), check_is_required, context);
  }
  // After the GET, because the pin may have been released since the caller read its manifest.
  RETURN_IF_ERROR(check_is_required());
  const auto etag = store.PutObject(key, ShareBytes("placeholder for a missing pin"),
                                    PutCondition::RequireAbsent(), context);
  return MakeError(ErrorCode::kCorrupt, "pin {} is missing: {}", key,
                   etag ? "a placeholder now keeps its source's layers" : etag.error().message);
}

}  // namespace

std::string MakePinPath(StorageId source_id, uint64_t version, StorageId fork_id) {
  return fmt::format("{}{}/{}", MakeSourcePrefix(source_id), version, fork_id.ToString());
}

std::string MakePinCopyPath(std::string path) {
  path.insert(std::min(path.rfind('/'), path.size()), kCopySuffix);
  return path;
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
  const std::array paths = {path, MakePinCopyPath(path)};
  return RunConcurrently(paths.size(), paths.size(), [&](size_t index) {
    return PutImmutableObject(store, paths[index], EncodeObject(pin), context);
  });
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

Status CheckRequiredPins(ObjectStore& store, const std::string& name, const Manifest& manifest,
                         const StoreContext& context) {
  const auto check_is_required = [&] {
    return CheckVersionIsRetained(store, name, manifest, manifest.snapshot.lineage.version,
                                  context);
  };
  std::set<StorageId> layer_owner_ids;
  for (const LayerInfo& layer : manifest.snapshot.layers)
    layer_owner_ids.insert(layer.id.database_id);
  for (std::optional<StorageId> id = manifest.GetStorageId(); id;) {
    layer_owner_ids.erase(*id);
    if (layer_owner_ids.empty()) break;
    const Result<DatabaseState> state = ReadDatabaseState(store, *id, context);
    // A fork needs neither a record nor an ancestor's manifest.
    if (state.HasError(ErrorCode::kCorrupt)) break;
    RETURN_IF_ERROR(state);
    id = ParsePinSourceId(state->record.pin_path);
    if (id) RETURN_IF_ERROR(CheckPin(store, state->record.pin_path, check_is_required, context));
  }
  return {};
}

Status VisitPins(ObjectStore& store, StorageId source_id, const StoreContext& context,
                 const PinVisitor& visit_pin) {
  std::set<StorageId> visited_ids;
  return VisitPartitionedPaths(store, MakeSourcePrefix(source_id), kReadConcurrency, context,
                               [&](const ObjectInfo& object) {
                                 const auto fork_id = ParseForkId(object.key);
                                 if (!fork_id || !visited_ids.insert(*fork_id).second)
                                   return Status();
                                 return visit_pin(RemoveCopySuffix(object.key), *fork_id);
                               });
}

Result<std::string> FindPinPath(ObjectStore& store, StorageId fork_id,
                                const StoreContext& context) {
  const std::string suffix = '/' + fork_id.ToString();
  std::string path;
  const auto check_pin = [&](const ObjectInfo& object) {
    if (object.key.ends_with(suffix)) path = RemoveCopySuffix(object.key);
    return Status();
  };
  RETURN_IF_ERROR(
      VisitPartitionedPaths(store, std::string(kPinPrefix), kPartitionCount, context, check_pin));
  return path;
}

Result<std::vector<LayerId>> ReadPinnedLayers(ObjectStore& store, const std::string& pin_path,
                                              const StoreContext& context) {
  for (const std::string& path : {pin_path, MakePinCopyPath(pin_path)}) {
    Result<std::optional<Pin>> pin = ReadEffectivePin(store, path, context);
    if (pin.HasError(ErrorCode::kNotFound)) continue;
    RETURN_IF_ERROR(pin);
    return pin->value_or(Pin()).layer_ids;
  }
  return std::vector<LayerId>();
}

Result<std::set<LayerId>> ListPinnedLayers(ObjectStore& store, StorageId source_id,
                                           const StoreContext& context) {
  std::set<LayerId> layer_ids;
  std::string cursor;
  while (true) {
    ASSIGN_OR_RETURN(
        const ObjectListing listing,
        ListPartitionedPaths(store, MakeSourcePrefix(source_id), cursor, kListPageSize, context));
    std::vector<std::vector<std::string>> paths_by_version;
    for (std::string directory; const ObjectInfo& object : listing.objects) {
      if (GetDirectory(object.key) != directory) paths_by_version.emplace_back();
      directory = GetDirectory(object.key);
      paths_by_version.back().push_back(object.key);
      cursor = object.key;
    }
    const auto read_version = [&](size_t index) -> Status {
      for (const std::string& path : paths_by_version[index]) {
        ASSIGN_OR_RETURN(const std::optional<Pin> pin, ReadEffectivePin(store, path, context));
        if (!pin) continue;
        layer_ids.insert(pin->layer_ids.begin(), pin->layer_ids.end());
        // Sorts after every other pin of this version.
        cursor = std::max(cursor, GetDirectory(path) + '~');
        break;
      }
      return {};
    };
    RETURN_IF_ERROR(RunConcurrently(paths_by_version.size(), kReadConcurrency, read_version));
    if (!listing.is_truncated) return layer_ids;
  }
}

}  // namespace wakedb
