#include "storage/storage_engine.h"

#include "storage/cache/disk_cache.h"
#include "storage/layered_page_store.h"
#include "storage/manifest_cache.h"
#include "storage/pack/wake_packs.h"

namespace wakedb {
namespace {

// The cached manifests take this fraction of `memory_cache_bytes` in addition.
constexpr size_t kManifestCacheDivisor = 32;

class LayeredStorageEngine final : public StorageEngine {
 public:
  explicit LayeredStorageEngine(const StorageOptions& options)
      : resources_{options, std::make_shared<MemoryCache>(options.memory_cache_bytes),
                   std::make_shared<TransferLimits>()},
        disk_cache_(options.cache_directory ? std::make_shared<DiskCache>(options) : nullptr),
        pack_recycler_(std::make_shared<PackRecycler>(options.wake_pack_growth_bytes)),
        manifests_(
            CreateManifestCache(options.memory_cache_bytes / kManifestCacheDivisor, disk_cache_)) {}

  void SetBlockSourceFactory(BlockSourceFactory create_source) override {
    create_source_ = std::move(create_source);
  }

  std::shared_ptr<WakePacks> CreateWakePacks(std::string database_name) override {
    auto disk = disk_cache_ ? disk_cache_->FindDatabase(database_name) : nullptr;
    auto source = create_source_ ? create_source_(database_name) : nullptr;
    return std::make_shared<WakePacks>(std::move(database_name), resources_.cache, pack_recycler_,
                                       resources_.options, std::move(disk), std::move(source));
  }

  std::shared_ptr<PageStore> OpenPageStore(ObjectStore& store, DatabaseId database_id,
                                           StoredSnapshot base, std::shared_ptr<WakePacks> packs,
                                           DatabaseCachePolicy policy) override {
    std::shared_ptr<CachedDatabase> disk;
    if (packs && (disk_cache_ || packs->GetSource())) {
      const auto snapshot = std::make_shared<const StoredSnapshot>(base);
      const std::shared_ptr<BlockSource>& source = packs->GetSource();
      if (disk_cache_) {
        disk = disk_cache_->OpenDatabase(database_id, packs->GetDatabaseName(), policy, store,
                                         snapshot, source);
        packs->AttachDisk(disk);
      }
      if (source)
        source->BeginVisit({database_id, policy, snapshot, disk && disk->IsLocal(), &store});
    }
    if (packs) packs->StartFetches(store);
    return CreateLayeredPageStore(resources_, store, database_id, std::move(base), std::move(packs),
                                  std::move(disk));
  }

  void DropCachedData(DatabaseId database_id) override {
    resources_.cache->EraseDatabase(database_id);
  }

  DiskCache* GetDiskCache() override { return disk_cache_.get(); }
  MemoryCache& GetCache() override { return *resources_.cache; }
  ManifestCache& GetManifestCache() override { return *manifests_; }
  TransferLimits& GetTransferLimits() override { return *resources_.transfer_limits; }

 private:
  const StorageResources resources_;
  const std::shared_ptr<DiskCache> disk_cache_;
  const std::shared_ptr<PackRecycler> pack_recycler_;
  const std::unique_ptr<ManifestCache> manifests_;
  BlockSourceFactory create_source_;
};

}  // namespace

std::unique_ptr<StorageEngine> CreateStorageEngine(const StorageOptions& options) {
  return std::make_unique<LayeredStorageEngine>(options);
}

}  // namespace wakedb
