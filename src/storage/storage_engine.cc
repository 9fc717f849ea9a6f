#include "storage/storage_engine.h"

#include "storage/layered_page_store.h"
#include "storage/pack/wake_packs.h"

namespace wakedb {
namespace {

class LayeredStorageEngine final : public StorageEngine {
 public:
  explicit LayeredStorageEngine(const StorageOptions& options)
      : resources_{options, std::make_shared<MemoryCache>(options.memory_cache_bytes),
                   std::make_shared<TransferLimits>(),
                   options.disk_cache_bytes > 0
                       ? std::make_shared<DiskCache>(options.disk_cache_bytes)
                       : nullptr},
        pack_recycler_(std::make_shared<PackRecycler>(options.wake_pack_growth_bytes)) {}

  std::shared_ptr<WakePacks> CreateWakePacks(std::string database_name) override {
    return std::make_shared<WakePacks>(std::move(database_name), resources_.cache, pack_recycler_,
                                       resources_.options);
  }

  std::shared_ptr<PageStore> OpenPageStore(ObjectStore& store, DatabaseId database_id,
                                           StoredSnapshot base,
                                           std::shared_ptr<WakePacks> packs) override {
    if (packs) packs->StartFetches(store);
    return CreateLayeredPageStore(resources_, store, database_id, std::move(base),
                                  std::move(packs));
  }

  void DropCachedData(DatabaseId database_id) override {
    resources_.cache->EraseDatabase(database_id);
    if (resources_.disk_cache) resources_.disk_cache->EraseDatabase(database_id);
  }

  void PurgeCachedData(DatabaseId database_id) override {
    resources_.cache->EraseDatabase(database_id);
    if (resources_.disk_cache) resources_.disk_cache->PurgeDatabase(database_id);
  }

  MemoryCache& GetCache() override { return *resources_.cache; }
  TransferLimits& GetTransferLimits() override { return *resources_.transfer_limits; }

 private:
  const StorageResources resources_;
  const std::shared_ptr<PackRecycler> pack_recycler_;
};

}  // namespace

std::unique_ptr<StorageEngine> CreateStorageEngine(const StorageOptions& options) {
  return std::make_unique<LayeredStorageEngine>(options);
}

}  // namespace wakedb
