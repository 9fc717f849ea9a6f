#include "database/caching/cache_service.h"

#include "database/caching/peer_source.h"
#include "storage/cache/disk_cache.h"
#include "storage/manifest_cache.h"

namespace wakedb {
namespace {

constexpr Duration kRequestTimeout = 1s;
constexpr Duration kErasureTimeout = 1min;

// Only `near_` can be near.
class SourceChain final : public BlockSource {
 public:
  SourceChain(std::shared_ptr<BlockSource> near, std::shared_ptr<BlockSource> far)
      : near_(std::move(near)), far_(std::move(far)) {}

  void BeginVisit(const Visit& visit) override {
    near_->BeginVisit(visit);
    Visit far_visit = visit;
    far_visit.is_local |= near_->IsNear();
    far_->BeginVisit(far_visit);
  }
  void WaitForLookup() override { near_->WaitForLookup(); }
  std::optional<VersionedManifest> WaitForManifest() override { return near_->WaitForManifest(); }
  bool IsNear() override { return near_->IsNear(); }
  bool ReadLayer(const LayerInfo& layer, uint64_t fingerprint, ByteRange range, SourceReadKind kind,
                 BytesAcceptor accept_bytes) override {
    return near_->ReadLayer(layer, fingerprint, range, kind, accept_bytes) ||
           far_->ReadLayer(layer, fingerprint, range, kind, accept_bytes);
  }

 private:
  const std::shared_ptr<BlockSource> near_;
  const std::shared_ptr<BlockSource> far_;
};

}  // namespace

CacheService::CacheService(const NodeContext& node, Catalog& catalog)
    : node_(node), fills_(node, catalog) {
  if (const auto& bucket = node.options.storage.cache_store) store_.emplace(node, fills_, *bucket);
}

void CacheService::StartService() {
  node_.storage.SetBlockSourceFactory(std::bind_front(&CacheService::CreateSource, this));
  if (DiskCache* const disk = node_.storage.GetDiskCache())
    disk->SetLocalStore(node_.stores.GetStore(node_.GetLocalNode().region));
  node_.peers.SetCallHandler(
      PeerMethod::kAccessCache,
      [this](std::string_view message, const ByteSink&) -> Result<std::string> {
        ASSIGN_OR_RETURN(const auto request,
                         DeserializeValue<CacheRequest>(message, "cache request"));
        return SendRequest(node_.GetLocalNode(), request);
      });
  if (store_) store_->StartFibers();
  if (node_.storage.GetDiskCache() && node_.options.storage.replicate_disk_cache)
    SpawnFiberOnAnyWorker([this] { replicator_.SendOffersPeriodically(); },
                          {WorkClass::kBackground});
}

std::shared_ptr<BlockSource> CacheService::CreateSource(const std::string& name) {
  if (node_.GetFormatLevel() < FormatLevel::kV4) return nullptr;
  // The peers of a node without a disk rarely have one, and are not asked.
  auto near = node_.storage.GetDiskCache() && node_.options.storage.read_peer_disks
                  ? CreatePeerSource(node_, peers_, name)
                  : nullptr;
  auto far = store_ ? CreateCacheStoreSource(*store_, histories_, name) : nullptr;
  if (!near || !far) return near ? near : far;
  return std::make_shared<SourceChain>(std::move(near), std::move(far));
}

void CacheService::ApplyPolicy(const std::string& name, const Manifest& manifest) {
  if (const NodeRef placement = node_.membership.GetPlacement(manifest.primary_region, name))
    std::ignore = SendRequest(*placement, CachePolicyNotice{name, manifest.database_id});
}

uint64_t CacheService::CountCachedBytes(const std::string& name, const Manifest& manifest) {
  if (manifest.snapshot.layers.empty() || manifest.cache_policy == DatabaseCachePolicy::kNever)
    return 0;
  const std::optional<Owner>& owner = manifest.owner;
  const NodeRef target =
      owner ? node_.membership.FindNode(owner->region, owner->node_id, GetTime() + kRequestTimeout)
                  .value_or(nullptr)
            : node_.membership.GetPlacement(manifest.primary_region, name);
  if (!target) return 0;
  CacheSizeRequest request{manifest.database_id};
  for (const LayerInfo& layer : manifest.snapshot.layers)
    request.layers.push_back(DescribeLayer(layer));
  return DeserializeValue<uint64_t>(SendRequest(*target, request).value_or(""), "cached bytes")
      .value_or(0);
}

Status CacheService::EraseDatabase(DatabaseId database_id, bool is_purge, TimePoint deadline) {
  if (store_) store_->CancelUpdates(database_id);
  fills_.CancelFills(database_id);
  const auto outcome = std::make_shared<Future<Status>>();
  if (store_) {
    SpawnFiber([this, database_id, outcome] {
      const StoreContext context{GetTime() + kErasureTimeout, StorePriority::kBackground};
      const Status ended = fills_.WaitForCancelledFills(database_id, context.deadline);
      outcome->SetValue(ended ? store_->GetBucket().EraseDatabase(database_id, context) : ended);
    });
  }
  if (DiskCache* const disk = node_.storage.GetDiskCache()) {
    RETURN_IF_ERROR(is_purge ? disk->PurgeDatabase(database_id, deadline)
                             : disk->EraseDatabase(database_id, deadline));
  }
  if (!store_) return {};
  const Status* const erased = deadline > GetTime() ? outcome->WaitForValue(deadline) : nullptr;
  if (erased && *erased) return {};
  return MakeError(ErrorCode::kUnavailable, "cache_store has not erased database {} yet{}",
                   database_id.ToString(), erased ? ": " + erased->error().message : "");
}

Result<std::string> CacheService::SendRequest(const NodeInfo& target, const CacheRequest& request) {
  RETURN_IF_ERROR(node_.RequireUpgradedCluster("a request for a cache", FormatLevel::kV4));
  if (target.id != node_.GetLocalNode().id)
    return SendCacheRequest(node_, target, request, GetTime() + kRequestTimeout);
  return std::visit([&](const auto& message) { return HandleRequest(message); }, request);
}

Result<std::string> CacheService::HandleRequest(const CacheLookup& lookup) {
  return SerializeValue(server_.LookUpDatabase(lookup));
}

Result<std::string> CacheService::HandleRequest(const CacheRead& read) {
  return server_.ReadRange(read);
}

Result<std::string> CacheService::HandleRequest(const CacheDamageReport& report) {
  server_.DropLayer(report);
  return std::string();
}

Result<std::string> CacheService::HandleRequest(const CacheSizeRequest& request) {
  const std::vector<uint64_t> disk_sizes = server_.CountStoredBytes(request);
  CacheDirectoryObject directory;
  if (store_) {
    directory = store_->GetBucket()
                    .ReadDirectory(request.database_id, {GetTime() + kRequestTimeout / 2})
                    .value_or(directory);
  }
  uint64_t size_bytes = 0;
  for (size_t index = 0; index < disk_sizes.size(); ++index) {
    const CachedObjectInfo& layer = request.layers[index];
    const bool is_in_store = std::ranges::binary_search(directory.layers, layer.fingerprint);
    size_bytes += is_in_store ? layer.size_bytes : disk_sizes[index];
  }
  return SerializeValue(size_bytes);
}

Result<std::string> CacheService::HandleRequest(const CachePolicyNotice& notice) {
  DiskCache* const disk = node_.storage.GetDiskCache();
  const auto apply_policy = [&](const VersionedManifest& stored, const std::stop_token&) {
    const Manifest& manifest = stored.manifest;
    const bool is_pinned = manifest.cache_policy == DatabaseCachePolicy::kAlways;
    if (disk && (is_pinned || disk->FindSummary(notice.database_id)))
      replicator_.OpenDatabase(notice.name, manifest);
    if (is_pinned && !manifest.owner && node_.options.wake_from_cached_manifest)
      node_.storage.GetManifestCache().StoreManifest(notice.name, stored);  // C7
    if (store_ && is_pinned) store_->QueueUpdate({notice.name, notice.database_id});
    return Status();
  };
  // The request that set the policy waits, and does not repeat a notice that pacing has dropped.
  if (disk || store_) {
    RETURN_IF_ERROR(
        fills_.RunFill(notice.name, notice.database_id, apply_policy, StorePriority::kQuery));
  }
  return std::string();
}

Result<std::string> CacheService::HandleRequest(const std::vector<CacheOffer>& offers) {
  return SerializeValue(replicator_.HandleOffers(offers));
}

}  // namespace wakedb
