#include "tests/fuzz/cache_target.h"

#include "runtime/simulation/simulated_cache_directory.h"
#include "runtime/simulation/simulation.h"
#include "storage/cache/disk_cache.h"
#include "store/memory_store.h"
#include "tests/fuzz/payloads.h"

namespace wakedb {

void RunCacheTarget() {
  RunSimulation(1, [](Simulation& simulation) {
    const StorageOptions options{.cache_directory = std::make_shared<SimulatedCacheDirectory>()};
    const auto store = CreateMemoryStore();
    const DatabaseId database_id = GenerateUniqueId();
    const LayerInfo layer{.id = {GetInitialStorageId(database_id), 1, 1, 1},
                          .size_bytes = 100 * kKiB};
    const auto snapshot = std::make_shared<const StoredSnapshot>(StoredSnapshot{.layers = {layer}});
    const uint64_t fingerprint = DescribeLayer(layer).fingerprint;
    const SharedBytes block = ShareBytes(std::string(5000, 'x'));
    const auto is_block = [&](const std::string& bytes) { return bytes == *block; };

    for (const uint64_t offset : {0, 20'000, 40'000}) {
      SimulatedProcess& process = simulation.StartProcess("node", [&] {
        const auto cache = std::make_shared<DiskCache>(options);
        cache->StartCache();
        const auto database =
            cache->OpenDatabase(database_id, "a", DatabaseCachePolicy::kAuto, *store, snapshot);
        if (offset > 0) {
          CheckStep(database->ReadLayer(layer, fingerprint, {0, block->size()}, is_block), "layer");
          CheckStep(database->ReadPack(kTreePack, is_block), "pack");
          CheckStep(database->ReadManifest() == "manifest", "manifest");
        }
        database->KeepFetchedRange(layer, fingerprint, offset, block);
        database->KeepPack(kTreePack, {.layers = {{fingerprint}}}, block);
        database->KeepManifest("manifest");
      });
      SleepFor(3s);
      process.Kill();
    }
  });
}

}  // namespace wakedb
