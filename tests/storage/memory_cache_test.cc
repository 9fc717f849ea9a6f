#include "storage/memory_cache.h"

#include "base/bytes.h"
#include "tests/support/assertions.h"

namespace wakedb {
namespace {

class MemoryCacheTest : public testing::Test {
 protected:
  static constexpr size_t kEntryBytes = 4 * kKiB;
  static constexpr uint32_t kCapacityEntries = 1000;

  void InsertPages(uint64_t tenant, uint32_t count, bool is_referenced = false) {
    for (uint32_t position = 0; position < count; ++position) {
      const CacheKey key{.database_id = {0, tenant}, .position = position};
      cache_.InsertEntry(key, {std::make_shared<int>()}, kEntryBytes);
      if (is_referenced) cache_.FindEntry(key);
    }
  }

  size_t CountPages(uint64_t tenant) { return cache_.ListPages({0, tenant}, 0).size(); }

  MemoryCache cache_{kCapacityEntries * kEntryBytes};
};

TEST_F(MemoryCacheTest, StaysWithinCapacityWhenEveryEntryIsReferenced) {
  InsertPages(1, 5 * kCapacityEntries, /*is_referenced=*/true);
  EXPECT_LE(CountPages(1), kCapacityEntries);
  EXPECT_GE(CountPages(1), kCapacityEntries * 9 / 10);
}

TEST_F(MemoryCacheTest, ScanEvictsNeitherHotNorNewPagesOfOtherTenants) {
  InsertPages(1, 500, /*is_referenced=*/true);
  InsertPages(2, 100);
  InsertPages(3, 20 * kCapacityEntries);
  EXPECT_EQ(CountPages(1), 500);
  EXPECT_EQ(CountPages(2), 100);
}

TEST_F(MemoryCacheTest, OnlyTheSecondUseOfAnUnreadEntryDisplacesHotPages) {
  InsertPages(1, 500, /*is_referenced=*/true);
  for (const uint64_t use_count : {1, 2}) {
    for (uint32_t position = 0; position < 5 * kCapacityEntries; ++position) {
      const CacheKey key{.database_id = {0, 1 + use_count}, .position = position};
      cache_.InsertEntry(key, {std::make_shared<int>()}, kEntryBytes, CacheRetention::kUnread);
      for (uint64_t index = 0; index < use_count; ++index) cache_.FindEntry(key);
    }
    EXPECT_EQ(CountPages(1), use_count == 1 ? 500 : 0);
  }
}

TEST_F(MemoryCacheTest, EvictsIdleTenants) {
  for (uint64_t tenant = 1; tenant <= 100; ++tenant) InsertPages(tenant, 50, tenant % 2 == 0);
  EXPECT_EQ(CountPages(1) + CountPages(2), 0);
  EXPECT_EQ(CountPages(99) + CountPages(100), 100);
}

TEST_F(MemoryCacheTest, FullCacheKeepsALargeNewPack) {
  for (uint64_t database = 1; database <= 20; ++database)
    InsertPages(database, kCapacityEntries / 10);
  const CacheKey key{.database_id = {0, 99}, .kind = CacheKind::kPack};
  cache_.InsertEntry(key, {std::make_shared<int>()}, kCapacityEntries * kEntryBytes / 5);
  EXPECT_TRUE(cache_.PeekEntry(key).data);
}

TEST_F(MemoryCacheTest, LimitsTransientEntriesToAnEighthOfTheCapacity) {
  InsertPages(1, 500);
  const size_t page_bytes = cache_.GetSizeBytes();
  const auto make_key = [](uint32_t position) {
    return CacheKey{.database_id = {0, 1}, .position = position, .kind = CacheKind::kDecodedPage};
  };
  for (uint32_t position = 0; position <= kCapacityEntries; ++position) {
    cache_.InsertEntry(make_key(position), {std::make_shared<int>()}, kEntryBytes,
                       CacheRetention::kTransient);
  }
  EXPECT_LE(cache_.GetSizeBytes() - page_bytes, kCapacityEntries * kEntryBytes / 8);
  EXPECT_FALSE(cache_.PeekEntry(make_key(0)).data);
  EXPECT_TRUE(cache_.PeekEntry(make_key(kCapacityEntries)).data);
  EXPECT_EQ(CountPages(1), 500);
}

TEST_F(MemoryCacheTest, FullCacheEvictsReloadableEntriesThatWereNotReused) {
  const auto make_key = [](uint32_t position) {
    return CacheKey{.database_id = {0, 1}, .position = position};
  };
  for (uint32_t position = 0; position < 5 * kCapacityEntries; ++position) {
    cache_.InsertEntry(make_key(position), {std::make_shared<int>()}, kEntryBytes,
                       CacheRetention::kReloadable);
    if (position == 0) cache_.FindEntry(make_key(0));
  }
  EXPECT_LE(CountPages(1), kCapacityEntries);
  EXPECT_GE(CountPages(1), kCapacityEntries * 9 / 10);
  EXPECT_TRUE(cache_.PeekEntry(make_key(0)).data);
  EXPECT_FALSE(cache_.PeekEntry(make_key(1)).data);
}

TEST(LargeMemoryCacheTest, LimitsReloadableEntriesToAnEighthOfTheCapacityUntilTheirReuse) {
  constexpr size_t kEntryBytes = 256 * kKiB;
  constexpr uint32_t kReusedCount = 1000;
  MemoryCache cache(16 * kGiB);
  const auto make_key = [](uint32_t position) {
    return CacheKey{.database_id = {0, 1}, .position = position};
  };
  for (uint32_t position = 0; position < 8 * kGiB / kEntryBytes; ++position) {
    cache.InsertEntry(make_key(position), {std::make_shared<int>()}, kEntryBytes,
                      CacheRetention::kReloadable);
    if (position < kReusedCount) cache.FindEntry(make_key(position));
  }
  EXPECT_GT(cache.GetSizeBytes(), 2 * kGiB);
  EXPECT_LT(cache.GetSizeBytes(), 2 * kGiB + kReusedCount * (kEntryBytes + kKiB));
  for (uint32_t position = 0; position < kReusedCount; ++position)
    ASSERT_TRUE(cache.PeekEntry(make_key(position)).data);
  EXPECT_FALSE(cache.PeekEntry(make_key(kReusedCount)).data);
}

TEST_F(MemoryCacheTest, InteriorPagesGetAQuarterOfTheCapacity) {
  CacheKey key{.database_id = {0, 1}, .kind = CacheKind::kInteriorPages};
  for (; cache_.HasRoomForInteriorPages(key, kEntryBytes); ++key.object_id)
    cache_.InsertEntry(key, {std::make_shared<int>()}, kEntryBytes);
  EXPECT_LE(key.object_id, kCapacityEntries / 4);
  EXPECT_GE(key.object_id, kCapacityEntries / 5);
  cache_.EraseDatabase(key.database_id);
  EXPECT_TRUE(cache_.HasRoomForInteriorPages(key, kEntryBytes));
}

TEST(LargeMemoryCacheTest, ReusesTheMemoryOfClosedDatabasesBeforeGrowing) {
  constexpr uint32_t kEntryCount = 256;
  MemoryCache cache(64 * kGiB);
  const auto open_and_fill = [&](uint64_t tenant) {
    cache.OpenDatabase({0, tenant});
    for (uint32_t position = 0; position < kEntryCount; ++position) {
      cache.InsertEntry({.database_id = {0, tenant}, .position = position},
                        {std::make_shared<int>()}, 64 * kKiB);
    }
  };
  const auto count_entries = [&](uint64_t tenant) {
    return cache.ListPages({0, tenant}, 0).size();
  };
  // Database 1 has a second reader, and database 2 is opened again.
  cache.OpenDatabase({0, 1});
  for (uint64_t tenant = 1; tenant <= 200; ++tenant) {
    open_and_fill(tenant);
    cache.CloseDatabase({0, tenant});
    if (tenant == 10) cache.OpenDatabase({0, 2});
  }
  EXPECT_LT(cache.GetSizeBytes(), kGiB + 128 * kMiB);
  EXPECT_EQ(count_entries(1), kEntryCount);
  EXPECT_EQ(count_entries(2), kEntryCount);
  EXPECT_EQ(count_entries(3), 0);
  EXPECT_EQ(count_entries(160), kEntryCount);
}

TEST_F(MemoryCacheTest, ErasesOnlyTheGivenDatabase) {
  InsertPages(1, 10);
  InsertPages(2, 10);
  cache_.EraseDatabase({0, 1});
  EXPECT_EQ(CountPages(1), 0);
  EXPECT_EQ(CountPages(2), 10);
}

}  // namespace
}  // namespace wakedb
