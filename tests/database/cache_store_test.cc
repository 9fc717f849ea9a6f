#include "tests/database/cache_test_support.h"

namespace wakedb {
namespace {

using enum DatabaseCachePolicy;

// Without a working set pack, each checked row needs its block.
TestClusterOptions MakeOptions() {
  TestClusterOptions options{.has_cache_store = true};
  options.database.storage.working_set_pack_bytes = 0;
  options.database.storage.cache_store_expiry = 10min;
  return options;
}

std::shared_ptr<ObjectStore> OpenCacheStore(TestCluster& cluster) {
  return CreateScheduledStore({std::shared_ptr<void>(), &cluster.GetCacheStore("us")});
}

std::vector<ObjectInfo> ListCopies(TestCluster& cluster) {
  return OpenCacheStore(cluster)->ListObjects("", "", 1000, {kNoDeadline}).value().objects;
}

uint64_t CountCopiedBytes(TestCluster& cluster) {
  uint64_t size_bytes = 0;
  for (const ObjectInfo& object : ListCopies(cluster)) size_bytes += object.size;
  return size_bytes;
}

void FillByMisses(CachedItems& items, const std::string& name = "db") {
  for (int visit = 0; visit < 3; ++visit) {
    SleepFor(2s);
    items.CheckRows("us-0", name);
    items.Sleep("us-0", CacheDrop::kMemory, name);
  }
}

TEST(CacheStore, AReturningDatabaseIsCopiedAndSurvivesItsNode) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    CachedItems items(cluster);
    FillByMisses(items);
    const DatabaseStatus status = cluster.InspectDatabase("us-0");
    EXPECT_EQ(status.cached_bytes, status.layer_bytes);
    const std::vector<std::string> node_ids = items.RankNodes();
    cluster.KillNode(node_ids[0]);
    SleepFor(5s);
    items.CheckRows(node_ids[1]);
    EXPECT_EQ(items.layer_get_count, 0);
    // A scan crosses the boundary of two parts.
    EXPECT_EQ(cluster.ExecuteSql(node_ids[1], {"SELECT sum(length(hex(value))) FROM items"})
                  ->GetInteger(),
              12'000'000);
    EXPECT_EQ(items.layer_get_count, 0);
  });
}

TEST(CacheStore, EachForkEarnsItsOwnCopyFromItsSecondVisit) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    CachedItems items(cluster);
    FillByMisses(items);
    const uint64_t source_bytes = CountCopiedBytes(cluster);
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::ForkDatabase, std::string("fork"),
                                         ForkSource{"db"}, DatabaseSettings()));
    items.CheckRows("us-0", "fork");
    EXPECT_GT(items.layer_get_count, 0);
    items.Sleep("us-0", CacheDrop::kMemory, "fork");
    SleepFor(10s);
    EXPECT_EQ(CountCopiedBytes(cluster), source_bytes);
    FillByMisses(items, "fork");
    EXPECT_GT(CountCopiedBytes(cluster), 2 * CachedItems::kMinBytes);
  });
}

TEST(CacheStore, AFaultyBucketCostsOnlyABoundedWaitAndIsRepaired) {
  const auto change_objects = [](TestCluster& cluster, std::string_view key_part,
                                 const std::function<void(std::string&)>& change_bytes) {
    const auto store = OpenCacheStore(cluster);
    for (const ObjectInfo& object : ListCopies(cluster)) {
      if (!object.key.contains(key_part)) continue;
      std::string bytes = store->GetObject(object.key, std::nullopt, {kNoDeadline})->bytes;
      change_bytes(bytes);
      EXPECT_OK(bytes.empty() ? store->DeleteObject(object.key, {kNoDeadline}) : Status());
      if (bytes.empty()) continue;
      EXPECT_OK(store->PutObject(object.key, ShareBytes(bytes), {}, {kNoDeadline}));
    }
  };
  const auto flip_bits = [](std::string& bytes) {
    for (size_t offset = 0; offset < bytes.size(); offset += 1000) bytes[offset] ^= 1;
  };
  const auto delay_requests = [](TestCluster& cluster, std::string_view key_part) {
    cluster.GetCacheStore("us").SetInterceptor(
        [=](const InterceptedRequest& request, RequestBehavior& behavior) {
          if (request.key.contains(key_part)) behavior.first_byte_delay += 5s;
        });
  };
  const std::function<void(TestCluster&)> faults[] = {
      [](TestCluster& cluster) { cluster.GetCacheStore("us").SetOutage(true); },
      [&](TestCluster& cluster) { delay_requests(cluster, "directory"); },
      [&](TestCluster& cluster) { delay_requests(cluster, "parts"); },
      [&](TestCluster& cluster) { change_objects(cluster, "directory", flip_bits); },
      [&](TestCluster& cluster) { change_objects(cluster, "parts", flip_bits); },
      [&](TestCluster& cluster) {
        change_objects(cluster, "parts", [](auto& bytes) { bytes.resize(1); });
      },
      [&](TestCluster& cluster) {
        change_objects(cluster, "parts", [](auto& bytes) { bytes.clear(); });
      }};
  for (const auto& inject_fault : faults) {
    SCOPED_TRACE(&inject_fault - faults);
    RunWithCluster(MakeOptions(), [&](TestCluster& cluster) {
      CachedItems items(cluster);
      FillByMisses(items);
      inject_fault(cluster);
      const TimePoint start_time = GetTime();
      items.CheckRows("us-0");
      EXPECT_LT(GetTime() - start_time, 600ms);
      EXPECT_GT(items.layer_get_count, 0);
      items.Sleep("us-0");
      cluster.GetCacheStore("us").SetOutage(false);
      cluster.GetCacheStore("us").SetInterceptor(nullptr);
      FillByMisses(items);
      items.CheckRows("us-0");
      EXPECT_EQ(items.layer_get_count, 0);
    });
  }
}

TEST(CacheStore, ANodeThatLacksCpuTimeKeepsReadingFromIt) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    CachedItems items(cluster);
    FillByMisses(items);
    const std::string node_id = items.RankNodes()[0];
    ASSERT_OK(cluster.ExecuteSql(node_id, {"SELECT max(id) FROM items"}));
    items.CheckRowsWithoutCpuTime(node_id);
    EXPECT_EQ(items.layer_get_count, 0);
  });
}

TEST(CacheStore, KeepsADatabaseInUseAndExpiresAnUnusedOne) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    CachedItems items(cluster);
    FillByMisses(items);
    ASSERT_OK(OpenCacheStore(cluster)->PutObject("copies/00/foreign", ShareBytes("x"), {},
                                                 {kNoDeadline}));
    for (int visit = 0; visit < 5; ++visit) {
      SleepFor(4min);
      items.CheckRows("us-0");
      EXPECT_EQ(items.layer_get_count, 0);
      items.Sleep("us-0");
    }
    SleepFor(13min);
    EXPECT_EQ(CountCopiedBytes(cluster), 1);
  });
}

TEST(CacheStore, DropsTheLayersThatTheManifestNoLongerLists) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    CachedItems items(cluster);
    items.SetPolicy("us-0", kAlways);
    SleepFor(2s);
    EXPECT_GT(CountCopiedBytes(cluster), CachedItems::kMinBytes);
    for (int round = 0; round < 4; ++round) {
      ASSERT_OK(cluster.ExecuteSql("us-0", {"UPDATE items SET value = randomblob(2000)"}));
      SleepFor(30s);
      items.Sleep("us-0");
      ASSERT_OK(cluster.ExecuteSql("us-0", {kCountItems}));
      SleepFor(3s);
    }
    const uint64_t layer_bytes = cluster.InspectDatabase("us-0").layer_bytes;
    ASSERT_LT(layer_bytes, 4 * CachedItems::kMinBytes);
    EXPECT_NEAR(CountCopiedBytes(cluster), layer_bytes, kKiB);
  });
}

TEST(CacheStore, AnErasureAlsoEndsACopyInProgress) {
  const std::function<void(TestCluster&, CachedItems&)> operations[] = {
      [](TestCluster& cluster, auto&) { EXPECT_OK(cluster.DeleteDatabase("us-1", "db", true)); },
      [](TestCluster& cluster, auto&) { EXPECT_OK(cluster.DeleteDatabase("us-1", "db", false)); },
      [](TestCluster&, CachedItems& items) { items.Sleep("us-1", CacheDrop::kAll); },
      [](TestCluster&, CachedItems& items) { items.SetPolicy("us-1", kNever); }};
  for (const auto& erase_database : operations) {
    for (const Duration delay : {0ms, 150ms, 3000ms}) {
      RunWithCluster(MakeOptions(), [&](TestCluster& cluster) {
        CachedItems items(cluster);
        items.SetPolicy("us-0", kAlways);
        SleepFor(delay);
        erase_database(cluster, items);
        SleepFor(3s);
        EXPECT_THAT(ListCopies(cluster), testing::IsEmpty());
      });
    }
  }
}

TEST(CacheStore, TheSweepErasesLatePutsAndForksCopiesOfAPurgedDatabase) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    CachedItems items(cluster);
    FillByMisses(items);
    const std::string source_id = cluster.InspectDatabase("us-0").token.database_id.ToString();
    const std::string late_key = ListCopies(cluster).back().key;
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::ForkDatabase, std::string("fork"),
                                         ForkSource{"db"}, DatabaseSettings()));
    FillByMisses(items, "fork");
    ASSERT_OK(cluster.DeleteDatabase("us-1", "db", /*purges=*/true));
    SleepFor(1s);
    ASSERT_OK(OpenCacheStore(cluster)->PutObject(late_key, ShareBytes("x"), {}, {kNoDeadline}));
    SleepFor(3min);
    for (const ObjectInfo& object : ListCopies(cluster))
      EXPECT_FALSE(object.key.contains(source_id));
    items.CheckRows("us-0", "fork");
  });
}

}  // namespace
}  // namespace wakedb
