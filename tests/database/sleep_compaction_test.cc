// Compaction of a database that is never awake for long.

#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

constexpr uint64_t kOverdueLayerCount = 16;

Status SleepDatabase(TestCluster& cluster) {
  return cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kAll);
}

// Leaves the database awake, with an overdue compaction.
void AccumulateLayers(TestCluster& cluster) {
  ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
  while (cluster.InspectDatabase("us-0").layer_count < kOverdueLayerCount) {
    ASSERT_OK(SleepDatabase(cluster));
    ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
  }
}

TEST(SleepCompaction, BoundsTheLayersOfBriefAwakePeriods) {
  for (const bool is_explicit : {false, true}) {
    TestClusterOptions options;
    options.database.idle_timeout = options.database.ownership_timeout = 500ms;
    RunWithCluster(options, [&](TestCluster& cluster) {
      constexpr int kPeriodCount = 60;
      ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
      for (int period = 0; period < kPeriodCount; ++period) {
        ASSERT_OK(cluster.ExecuteSql("us-1", {kInsertItem}));
        if (is_explicit) {
          ASSERT_OK(SleepDatabase(cluster));
        } else {
          SleepFor(5s);
        }
        const DatabaseStatus status = cluster.InspectDatabase("us-2");
        ASSERT_EQ(status.owner_node_id, std::nullopt);
        ASSERT_LE(status.layer_count, kOverdueLayerCount) << "period " << period;
      }
      EXPECT_EQ(cluster.ExecuteSql("us-2", {kCountItems}).value().GetInteger(), kPeriodCount);
    });
  }
}

TEST(SleepCompaction, FailureDoesNotKeepTheDatabaseAwake) {
  for (const bool is_explicit : {false, true}) {
    RunWithCluster({}, [&](TestCluster& cluster) {
      MemoryStore& bucket = cluster.GetBucket("us");
      std::string last_layer_key;
      bucket.SetInterceptor([&](const InterceptedRequest& request, RequestBehavior&) {
        if (IsPut(request, "layers/")) last_layer_key = request.key;
      });
      AccumulateLayers(cluster);
      bucket.SetInterceptor(nullptr);
      ASSERT_OK(bucket.DeleteObject(last_layer_key, {kNoDeadline}));
      if (is_explicit) {
        ASSERT_OK(SleepDatabase(cluster));
      } else {
        SleepFor(10min);
      }
      const DatabaseStatus status = cluster.InspectDatabase("us-2");
      EXPECT_EQ(status.owner_node_id, std::nullopt);
      EXPECT_GT(status.layer_count, kOverdueLayerCount);
    });
  }
}

TEST(SleepCompaction, SlowOneOutlastsTheRequestAndDelaysNoQuery) {
  RunWithCluster({}, [](TestCluster& cluster) {
    AccumulateLayers(cluster);
    const TimePoint end_time = GetTime() + 45s;
    cluster.GetBucket("us").SetInterceptor(
        [end_time](const InterceptedRequest& request, RequestBehavior&) {
          if (IsPut(request, "layers/")) SleepUntil(end_time);
        });
    EXPECT_FALSE(SleepDatabase(cluster));
    ASSERT_OK(cluster.ExecuteSql("us-1", {kInsertItem}));
    EXPECT_LT(GetTime(), end_time);
    ASSERT_OK(SleepDatabase(cluster));
    EXPECT_LT(cluster.InspectDatabase("us-2").layer_count, kOverdueLayerCount / 2);
  });
}

}  // namespace
}  // namespace wakedb
