#include "tests/collection/collection_fixture.h"
#include "tests/database/cache_test_support.h"

namespace wakedb {
namespace {

using Regions = std::vector<std::string>;

constexpr Freshness kUnbounded{.max_staleness = std::nullopt};

TestClusterOptions MakeOptions() {
  return {.regions = {"us", "eu", "ap"},
          .nodes_per_region = 1,
          .distant_regions = {{"ap", 220ms}},
          .has_disk_cache = true,
          .has_cache_store = true};
}

Result<DatabaseStatus> UpdateSettings(TestCluster& cluster, const DatabaseSettings& settings,
                                      const std::string& name = "db") {
  return cluster.CallAdministration("us-0", &Administration::UpdateDatabase, name, settings);
}

Result<DatabaseStatus> CreateFork(TestCluster& cluster, const std::string& name,
                                  const DatabaseSettings& settings) {
  return cluster.CallAdministration("us-0", &Administration::ForkDatabase, name, ForkSource{"db"},
                                    settings);
}

size_t CountCachedObjects(TestCluster& cluster, const std::string& region) {
  return cluster.GetCacheStore(region)
      .ListObjects("", "", 1000, {kNoDeadline})
      .value()
      .objects.size();
}

// Returns whether a replica has answered one of the reads.
bool ScanFromEurope(TestCluster& cluster) {
  bool has_replica = false;
  for (int count = 0; count < 30; ++count, SleepFor(500ms)) {
    const auto result =
        cluster.ExecuteSql("eu-0", {"SELECT count(*) FROM items WHERE value > x'00'"}, kUnbounded);
    EXPECT_EQ(result.value().GetInteger(), 3000);
    has_replica |= result->response.is_replica;
  }
  return has_replica;
}

TEST(AllowedRegions, AnotherRegionOnlyForwards) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    CachedItems items(cluster);
    ASSERT_OK(UpdateSettings(cluster, {.transaction_mode = TransactionMode::kConcurrent,
                                       .allowed_regions = Regions{"ap", "us"}}));
    // From now on the owner needs no layer and no pack, so each such GET would be another region's.
    ASSERT_OK(cluster.ExecuteSql("us-0", {"SELECT sum(length(hex(value))) FROM items"}));
    SleepFor(10s);
    const uint64_t disk_bytes = cluster.GetDisk("eu-0").GetAllocatedBytes();
    items.layer_get_count = items.pack_get_count = 0;
    EXPECT_FALSE(ScanFromEurope(cluster));
    for (int count = 0; count < 10; ++count, SleepFor(500ms)) {
      TestCluster::Client client(cluster, "eu-0", "db");
      EXPECT_EQ(client.ExecuteSql({"BEGIN", kCountItems}).value().response.region, "us");
      ASSERT_OK(client.ExecuteSql({"COMMIT"}));
    }
    EXPECT_EQ(items.layer_get_count + items.pack_get_count, 0);
    EXPECT_EQ(cluster.GetDisk("eu-0").GetAllocatedBytes(), disk_bytes);
    EXPECT_EQ(CountCachedObjects(cluster, "eu"), 0);
    EXPECT_THAT(cluster.InspectDatabase("us-0").replicas, testing::IsEmpty());

    ASSERT_OK(UpdateSettings(cluster, {.allowed_regions = Regions()}));
    EXPECT_TRUE(ScanFromEurope(cluster));
  });
}

TEST(AllowedRegions, RestrictionErasesTheCopiesBeforeItReturns) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    const CachedItems items(cluster);
    for (const char* region : {"eu", "us"}) {
      ASSERT_OK(UpdateSettings(
          cluster, {.primary_region = region, .cache_policy = DatabaseCachePolicy::kAlways}));
      SleepFor(30s);
      ASSERT_OK(cluster.ExecuteSql("us-0", {kCountItems}));
      SleepFor(30s);
    }
    ASSERT_TRUE(ScanFromEurope(cluster));
    ASSERT_GT(cluster.GetDisk("eu-0").GetAllocatedBytes(), 0);
    ASSERT_GT(CountCachedObjects(cluster, "eu"), 0);
    ASSERT_OK(UpdateSettings(cluster, {.allowed_regions = Regions{"us"}}));
    EXPECT_EQ(cluster.GetDisk("eu-0").GetAllocatedBytes(), 0);
    EXPECT_EQ(CountCachedObjects(cluster, "eu"), 0);
    EXPECT_FALSE(ScanFromEurope(cluster));
    EXPECT_EQ(cluster.GetDisk("eu-0").GetAllocatedBytes(), 0);
    EXPECT_TRUE(items.IsOnDisk("us-0"));
  });
}

TEST(AllowedRegions, AbsentNodeErasesItsCopyWhenItReturns) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    const CachedItems items(cluster);
    ASSERT_TRUE(ScanFromEurope(cluster));
    cluster.StopNode("eu-0", 10s);
    SleepFor(5s);
    ASSERT_OK(UpdateSettings(cluster, {.allowed_regions = Regions{"us"}}));
    ASSERT_GT(cluster.GetDisk("eu-0").GetAllocatedBytes(), 0);
    cluster.StartNode("eu-0");
    SleepFor(20s);
    EXPECT_EQ(cluster.GetDisk("eu-0").GetAllocatedBytes(), 0);
  });
}

TEST(AllowedRegions, FailoverSkipsTheNearestRegionUnlessItIsAllowed) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("eu-0"));
    ASSERT_OK(UpdateSettings(cluster, {.allowed_regions = Regions{"eu"}}));
    ASSERT_OK(cluster.ExecuteSql("eu-0", {kInsertItem}));
    cluster.KillNode("eu-0");
    SleepFor(30s);
    EXPECT_ERROR(cluster.ExecuteSql("us-0", {kCountItems}), ErrorCode::kUnavailable,
                 "allowed_regions");
    ASSERT_OK(UpdateSettings(cluster, {.allowed_regions = Regions{"ap", "eu"}}));
    ASSERT_OK_AND_ASSIGN(const QueryResult result, cluster.ExecuteSql("us-0", {kCountItems}));
    EXPECT_EQ(result.GetInteger(), 1);
    EXPECT_EQ(result.response.region, "ap");
    // The substitute gives it up.
    ASSERT_OK(UpdateSettings(cluster, {.allowed_regions = Regions{"eu"}}));
    EXPECT_ERROR(cluster.ExecuteSql("ap-0", {kInsertItem}), ErrorCode::kUnavailable);
  });
}

TEST(AllowedRegions, RefusesToLeaveThePrimaryOrTheDataOutside) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    constexpr ErrorCode kCode = ErrorCode::kInvalidArgument;
    const DatabaseSettings only_europe{.allowed_regions = Regions{"eu"}};
    EXPECT_ERROR(
        cluster.CallAdministration("us-0", &Administration::CreateDatabase, "db", only_europe),
        kCode, "primary_region us");
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    EXPECT_ERROR(UpdateSettings(cluster, {.allowed_regions = Regions{"mars", "us"}}), kCode,
                 "mars");
    EXPECT_ERROR(UpdateSettings(cluster, only_europe), kCode, "primary_region us");
    EXPECT_ERROR(
        UpdateSettings(cluster, {.primary_region = "eu", .allowed_regions = Regions{"eu"}}), kCode,
        "is in region us");
    EXPECT_ERROR(
        CreateFork(cluster, "fork", {.primary_region = "eu", .allowed_regions = Regions{"eu"}}),
        kCode, "is in region us");
    ASSERT_OK(UpdateSettings(cluster, {.primary_region = "eu"}));
    SleepFor(20s);
    ASSERT_OK(UpdateSettings(cluster, only_europe));
    EXPECT_ERROR(UpdateSettings(cluster, {.primary_region = "us"}), kCode, "allowed_regions (eu)");
    EXPECT_EQ(cluster.InspectDatabase("us-0").data_region, "eu");
  });
}

TEST(AllowedRegions, BindsForksAndUndeletedDatabases) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    constexpr ErrorCode kCode = ErrorCode::kInvalidArgument;
    const Regions regions = {"eu", "us"};
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    const DatabaseId fork_id = CreateFork(cluster, "early", {}).value().token.database_id;
    EXPECT_ERROR(UpdateSettings(cluster, {.allowed_regions = regions}), kCode,
                 "fork with id " + fork_id.ToString());
    ASSERT_OK(UpdateSettings(cluster, {.allowed_regions = Regions{"us"}}, "early"));
    const DatabaseId source_id =
        UpdateSettings(cluster, {.allowed_regions = regions}).value().token.database_id;
    const std::string source = "source with id " + source_id.ToString();

    EXPECT_ERROR(CreateFork(cluster, "fork", {.primary_region = "ap"}), kCode, "allowed_regions");
    EXPECT_EQ(CreateFork(cluster, "fork", {}).value().policy.allowed_regions, regions);
    for (const Regions& wider : {Regions(), Regions{"ap", "us"}}) {
      EXPECT_ERROR(CreateFork(cluster, "wide", {.allowed_regions = wider}), kCode, "source db");
      EXPECT_ERROR(UpdateSettings(cluster, {.allowed_regions = wider}, "fork"), kCode, source);
    }
    ASSERT_OK(cluster.DeleteDatabase("us-0", "fork", /*purges=*/false));
    EXPECT_EQ(cluster
                  .CallAdministration("ap-0", &Administration::UndeleteDatabase,
                                      UndeleteRequest{{"fork"}})
                  .value()
                  .policy.allowed_regions,
              regions);
    EXPECT_ERROR(UpdateSettings(cluster, {.allowed_regions = Regions()}, "fork"), kCode, source);
  });
}

Status PurgeById(TestCluster& cluster, const std::string& name, DatabaseId database_id) {
  RETURN_IF_ERROR(cluster.CallAdministration("us-0", &Administration::PurgeDeletedDatabases, name,
                                             std::optional(database_id)));
  return {};
}

// Deletes `name`, and returns the id that its undeletion as `new_name` has.
DatabaseId DeleteAndUndelete(TestCluster& cluster, const std::string& name,
                             const std::string& new_name) {
  EXPECT_OK(cluster.DeleteDatabase("us-0", name, /*purges=*/false));
  const UndeleteRequest request{.source = {name}, .new_name = new_name};
  return cluster.CallAdministration("us-0", &Administration::UndeleteDatabase, request)
      .value()
      .token.database_id;
}

TEST(AllowedRegions, RestrictionCoversDeletedForksAndTheirForks) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    constexpr ErrorCode kCode = ErrorCode::kInvalidArgument;
    const DatabaseSettings restriction{.allowed_regions = Regions{"us"}};
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_OK(CreateFork(cluster, "narrow", restriction));
    ASSERT_OK(cluster.DeleteDatabase("us-0", "narrow", /*purges=*/false));
    const DatabaseId fork_id = CreateFork(cluster, "fork", {}).value().token.database_id;
    const DatabaseId successor_id = DeleteAndUndelete(cluster, "fork", "successor");
    EXPECT_ERROR(UpdateSettings(cluster, restriction), kCode,
                 "deleted fork with id " + fork_id.ToString());
    ASSERT_OK(PurgeById(cluster, "fork", fork_id));
    EXPECT_ERROR(UpdateSettings(cluster, restriction), kCode,
                 "fork with id " + successor_id.ToString());
    ASSERT_OK(UpdateSettings(cluster, restriction, "successor"));
    EXPECT_OK(UpdateSettings(cluster, restriction));
  });
}

TEST(AllowedRegions, RestrictionCoversEachPredecessorOfARelocatedDatabase) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    constexpr ErrorCode kCode = ErrorCode::kInvalidArgument;
    const DatabaseSettings restriction{.allowed_regions = Regions{"eu"}};
    const DatabaseId first_id =
        cluster.CreateItemsDatabase("us-0").value().response.token.database_id;
    const DatabaseId second_id = DeleteAndUndelete(cluster, "db", "second");
    DeleteAndUndelete(cluster, "second", "db");
    ASSERT_OK(UpdateSettings(cluster, {.primary_region = "eu"}));
    SleepFor(30s);
    EXPECT_ERROR(UpdateSettings(cluster, restriction), kCode, second_id.ToString());
    ASSERT_OK(PurgeById(cluster, "second", second_id));
    EXPECT_ERROR(UpdateSettings(cluster, restriction), kCode, first_id.ToString());
    ASSERT_OK(PurgeById(cluster, "db", first_id));
    EXPECT_OK(UpdateSettings(cluster, restriction));
  });
}

TEST(AllowedRegions, ImportThroughAnotherRegionLeavesNoCopyThere) {
  const auto test = [](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    const CachedItems items(cluster);
    ASSERT_OK_AND_ASSIGN(const std::string file, fixture.ExportDatabase("db"));
    std::string_view remaining = file;
    const ByteSource source = [&](std::span<char> buffer) -> Result<size_t> {
      const size_t size = remaining.copy(buffer.data(), buffer.size());
      remaining.remove_prefix(size);
      return size;
    };
    ASSERT_OK(
        cluster.CallAdministration("eu-0", &Administration::ImportDatabase, "copy", source,
                                   DatabaseSettings{.primary_region = "us",
                                                    .cache_policy = DatabaseCachePolicy::kAlways,
                                                    .allowed_regions = Regions{"us"}}));
    SleepFor(20s);
    EXPECT_EQ(cluster.GetDisk("eu-0").GetAllocatedBytes(), 0);
    EXPECT_EQ(CountCachedObjects(cluster, "eu"), 0);
  };
  RunWithFixture(test, MakeOptions());
}

}  // namespace
}  // namespace wakedb
