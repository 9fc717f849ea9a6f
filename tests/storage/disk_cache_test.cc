#include "storage/disk_cache.h"

#include "runtime/simulation/simulation.h"
#include "storage/layer/layer_set.h"
#include "storage/layer_key.h"
#include "tests/storage/storage_fixture.h"

namespace wakedb {
namespace {

// Reads page 1 with an empty memory cache, and returns the number of GETs.
size_t CountGets(ModeledPageStore& database, const std::shared_ptr<DiskCache>& cache) {
  const LayerSet layers(
      std::make_shared<FetchQueue>(database.store, database.id, std::make_shared<MemoryCache>(kMiB),
                                   MakeSmallOptions(), nullptr, cache),
      *database.pages->GetBase());
  database.store.get_count = 0;
  const auto images =
      GetValueOrAbort(layers.ReadPages(std::array{1U}, CachePolicy::kFill, database.context));
  EXPECT_EQ(std::string_view(images[0].get(), kPageSize), database.model[0]);
  SleepFor(1s);
  return database.store.get_count;
}

SIMULATED_TEST(DiskCacheTest, ServesBlocksUntilErasedDamagedOrEvicted) {
  ModeledPageStore database;
  database.LoadPages(1, 8);
  const auto cache = std::make_shared<DiskCache>(30 * kKiB);
  EXPECT_EQ(CountGets(database, cache), 1);
  EXPECT_EQ(CountGets(database, cache), 0);
  cache->EraseDatabase(database.id);
  EXPECT_EQ(CountGets(database, cache), 1);

  const CacheKey key{database.id, ComputeLayerFingerprint(database.pages->GetBase()->layers[0].id),
                     0, CacheKind::kBlock};
  std::string bytes;
  ASSERT_TRUE(cache->ReadBlock(key, bytes));
  bytes[100] ^= 1;
  cache->InsertBlock(key, bytes);
  SleepFor(1s);
  EXPECT_EQ(CountGets(database, cache), 1);
  EXPECT_EQ(CountGets(database, cache), 0);

  for (int i = 0; i < 3; ++i) cache->InsertBlock({GenerateUniqueId()}, "block");
  EXPECT_EQ(CountGets(database, cache), 1);
}

SIMULATED_TEST(DiskCacheTest, PurgeDiscardsOnlyAFileThatHasHeldTheDatabase) {
  ModeledPageStore database;
  database.LoadPages(1, 8);
  const auto cache = std::make_shared<DiskCache>(kMiB);
  const DatabaseId purged_id = GenerateUniqueId();
  cache->InsertBlock({purged_id}, "block");
  EXPECT_EQ(CountGets(database, cache), 1);
  cache->EraseDatabase(purged_id);
  cache->PurgeDatabase(GenerateUniqueId());
  EXPECT_EQ(CountGets(database, cache), 0);
  cache->PurgeDatabase(purged_id);
  EXPECT_EQ(CountGets(database, cache), 1);
  cache->PurgeDatabase(purged_id);
  EXPECT_EQ(CountGets(database, cache), 0);
}

SIMULATED_TEST(DiskCacheTest, BypassesAStalledDiskUntilItAnswers) {
  ModeledPageStore database;
  database.LoadPages(1, 8);
  const auto cache = std::make_shared<DiskCache>(kMiB);
  EXPECT_EQ(CountGets(database, cache), 1);
  auto& node = dynamic_cast<SimulatedProcess&>(GetRuntime());
  node.SetDiskReadDelay(1min);
  const TimePoint start_time = GetTime();
  for (int index = 0; index < 5; ++index) EXPECT_EQ(CountGets(database, cache), 1);
  // CountGets() sleeps for 1 s, and only the first read waits for the disk.
  EXPECT_LT(ToSeconds(GetTime() - start_time), 7);
  node.SetDiskReadDelay(0s);
  SleepFor(1min);
  EXPECT_EQ(CountGets(database, cache), 0);
}

SIMULATED_TEST(DiskCacheTest, ReleasesAFullDiskAndContinuesAtHalfTheSize) {
  ModeledPageStore database;
  database.LoadPages(1, 8);
  const auto cache = std::make_shared<DiskCache>(kMiB);
  const auto insert_blocks = [&](int count) {
    for (int i = 0; i < count; ++i)
      cache->InsertBlock({GenerateUniqueId()}, std::string(10 * kKiB, 'x'));
    SleepFor(1s);
  };
  EXPECT_EQ(CountGets(database, cache), 1);
  insert_blocks(20);
  EXPECT_EQ(CountGets(database, cache), 0);

  auto& node = dynamic_cast<SimulatedProcess&>(GetRuntime());
  node.SetDiskFull(true);
  insert_blocks(5);
  node.SetDiskFull(false);
  EXPECT_EQ(CountGets(database, cache), 1);
  EXPECT_EQ(CountGets(database, cache), 0);
  insert_blocks(12);
  EXPECT_EQ(CountGets(database, cache), 1);

  node.SetDiskFull(true);
  insert_blocks(1);
  for (int i = 0; i < 3; ++i) EXPECT_EQ(CountGets(database, cache), 1);
}

SIMULATED_TEST(DiskCacheTest, RegainsItsCapacityAfterAFailedWriteAtAnyOffset) {
  auto& node = dynamic_cast<SimulatedProcess&>(GetRuntime());
  for (const int initial_block_count : {0, 1, 20}) {
    const auto cache = std::make_shared<DiskCache>(kMiB);
    const auto insert_blocks = [&](int block_count) {
      std::map<CacheKey, std::string> blocks;
      for (int index = 0; index < block_count; ++index)
        blocks[{GenerateUniqueId()}] = std::to_string(GenerateRandom());
      for (const auto& [key, bytes] : blocks) cache->InsertBlock(key, bytes);
      SleepFor(1s);
      return blocks;
    };
    insert_blocks(initial_block_count);
    node.SetDiskFull(true);
    insert_blocks(1);
    node.SetDiskFull(false);
    auto expected_blocks = insert_blocks(initial_block_count / 2);
    SleepFor(1min);
    expected_blocks.merge(insert_blocks(60));
    for (const auto& [key, expected_bytes] : expected_blocks) {
      std::string bytes;
      ASSERT_TRUE(cache->ReadBlock(key, bytes)) << initial_block_count;
      EXPECT_EQ(bytes, expected_bytes);
    }
  }
}

}  // namespace
}  // namespace wakedb
