#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

TEST(Usage, CrashOfAReadOnlyPrimaryLosesAtMostFiveMinutes) {
  RunWithCluster({.nodes_per_region = 2}, [](TestCluster& cluster) {
    const std::string owner_id = cluster.CreateItemsDatabase("us-0").value().response.node_id;
    for (int index = 0; index < 45; ++index, SleepFor(10s))
      ASSERT_OK(cluster.ExecuteSql("us-0", {kCountItems}));
    cluster.KillNode(owner_id);
    const std::string survivor_id = cluster.GetOtherNodeId(owner_id);
    SleepFor(5s);
    ASSERT_OK(cluster.ExecuteSql(survivor_id, {kCountItems}));
    const Usage usage = cluster.InspectDatabase(survivor_id).usage;
    EXPECT_THAT(usage.request_count, testing::AllOf(testing::Ge(47 - 30), testing::Le(47)));
    EXPECT_EQ(usage.wake_count, 2);
  });
}

TEST(Usage, TotalsThatAStatusHasShownSurviveACrash) {
  for (const bool blocks_manifest : {false, true}) {
    RunWithCluster({.nodes_per_region = 2}, [&](TestCluster& cluster) {
      const std::string owner_id = cluster.CreateItemsDatabase("us-0").value().response.node_id;
      for (int index = 0; index < 45; ++index) ASSERT_OK(cluster.ExecuteSql("us-0", {kCountItems}));
      cluster.GetBucket("us").SetInterceptor([&](const InterceptedRequest& request, auto&) {
        if (blocks_manifest && IsPut(request, "manifests/")) SleepFor(1h);
      });
      const DatabaseStatus status = cluster.InspectDatabase("us-0");
      EXPECT_TRUE(status.has_current_token);
      EXPECT_EQ(status.usage.request_count == 46, !blocks_manifest);
      cluster.KillNode(owner_id);
      cluster.GetBucket("us").SetInterceptor(nullptr);
      const std::string survivor_id = cluster.GetOtherNodeId(owner_id);
      SleepFor(5s);
      EXPECT_EQ(cluster.InspectDatabase(survivor_id).usage, status.usage);
      ASSERT_OK(cluster.ExecuteSql(survivor_id, {kCountItems}));
      EXPECT_EQ(cluster.InspectDatabase(survivor_id).usage.request_count,
                status.usage.request_count + 1);
    });
  }
}

TEST(Usage, ReplicaOfASleepingDatabaseStoresItsOwn) {
  RunWithCluster({.regions = {"us", "eu"}, .nodes_per_region = 1}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_EQ(cluster.CountOnReplica({1min}), 0);
    SleepFor(2s);
    ASSERT_OK(
        cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kNone));
    const uint64_t initial_count = cluster.InspectDatabase("us-0").usage.request_count;
    for (int index = 0; index < 35; ++index, SleepFor(10s))
      ASSERT_TRUE(cluster.ExecuteSql("eu-0", {kCountItems}, {1min}).value().response.is_replica);
    EXPECT_GT(cluster.InspectDatabase("us-0").usage.request_count, initial_count + 25);
    SleepFor(1min);
    const DatabaseStatus status = cluster.InspectDatabase("us-0");
    EXPECT_EQ(status.usage.request_count, initial_count + 35);
    EXPECT_FALSE(status.owner_node_id);
  });
}

}  // namespace
}  // namespace wakedb
