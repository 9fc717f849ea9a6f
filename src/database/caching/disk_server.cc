#include "database/caching/disk_server.h"

#include <absl/cleanup/cleanup.h>

#include "storage/cache/disk_cache.h"
#include "storage/manifest_cache.h"

namespace wakedb {
namespace {

// Bounds the buffers of all peers' reads.
constexpr uint64_t kMaxPendingBytes = 16 * kMiB;

template <typename Key>
std::shared_ptr<CachedDatabase> FindDatabase(const NodeContext& node, const Key& key) {
  DiskCache* const disk = node.storage.GetDiskCache();
  return disk ? disk->FindDatabase(key) : nullptr;
}

}  // namespace

CacheInventory DiskServer::LookUpDatabase(const CacheLookup& lookup) {
  const auto database = FindDatabase(node_, lookup.name);
  if (!database) return {};
  const std::optional<std::vector<CachedDatabase::StoredLayer>> layers =
      database->ListStoredLayers();
  if (!layers) return {};
  CacheInventory inventory{database->GetId()};
  if (database->IsLocal()) inventory.local_version = database->GetSummary().snapshot_version;
  for (const auto& [fingerprint, is_complete] : *layers)
    (is_complete ? inventory.complete_layers : inventory.partial_layers).push_back(fingerprint);
  ManifestCache& manifests = node_.storage.GetManifestCache();
  const auto cached = lookup.takes_manifest ? manifests.FindManifest(lookup.name) : std::nullopt;
  if (cached && !cached->manifest.owner) {
    manifests.DropManifest(lookup.name);
    inventory.manifest = EncodeObject(cached->manifest);
    inventory.manifest_etag = cached->etag;
  }
  return inventory;
}

Result<std::string> DiskServer::ReadRange(const CacheRead& request) {
  const CachedObjectInfo& layer = request.layer;
  if (request.size == 0 || request.size > std::min(layer.size_bytes, CacheRead::kMaxBytes) ||
      request.offset > layer.size_bytes - request.size) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "cannot read {} bytes at offset {} of a cached layer of {} bytes",
                     request.size, request.offset, layer.size_bytes);
  }
  const auto database = FindDatabase(node_, request.database_id);
  if (!database) return std::string();
  const absl::Cleanup release_bytes = [&] { pending_bytes_ -= request.size; };
  if (pending_bytes_.fetch_add(request.size) + request.size > kMaxPendingBytes)
    return MakeError(ErrorCode::kOverloaded, "peers are reading over {} bytes", kMaxPendingBytes);
  const WorkScope scope(request.is_bulk ? WorkClass::kBackground : WorkClass::kNode);
  return database->ReadForPeer(layer, {request.offset, request.size});
}

void DiskServer::DropLayer(const CacheDamageReport& report) {
  if (const auto database = FindDatabase(node_, report.database_id))
    database->DropDamagedLayer(report.layer);
}

std::vector<uint64_t> DiskServer::CountStoredBytes(const CacheSizeRequest& request) {
  std::vector<uint64_t> sizes(request.layers.size());
  if (const auto database = FindDatabase(node_, request.database_id))
    sizes = database->CountStoredBytes(request.layers);
  return sizes;
}

}  // namespace wakedb
