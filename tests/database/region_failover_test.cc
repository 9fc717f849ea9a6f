// All nodes of region "eu" fail. Region "us" is nearer to it than "ap".

#include "log/record_erasure.h"
#include "log/stream_objects.h"
#include "tests/database/fleet_load.h"

namespace wakedb {
namespace {

constexpr size_t kDatabaseCount = 12;
constexpr Duration kRecoveryTarget = 20s;
constexpr const char* kLostNodeIds[] = {"eu-0", "eu-1"};

TestClusterOptions MakeOptions() {
  TestClusterOptions options{
      .regions = {"us", "eu", "ap"}, .nodes_per_region = 2, .distant_regions = {{"ap", 220ms}}};
  options.database.slow_query_threshold = 0s;
  return options;
}

void RunWithLoad(const TestClusterOptions& options,
                 const std::function<void(TestCluster&, FleetLoad&)>& test) {
  RunWithCluster(options, [&](TestCluster& cluster) {
    FleetLoad load(cluster, "eu", kDatabaseCount);
    SleepFor(2s);
    test(cluster, load);
  });
}

size_t CountOwners(const FleetLoad& load, std::string_view region) {
  return std::ranges::count_if(load.ListOwnerIds(),
                               [&](const std::string& id) { return id.starts_with(region); });
}

void KillRegion(TestCluster& cluster) {
  for (const char* node_id : kLostNodeIds) cluster.KillNode(node_id);
}

TEST(RegionFailover, NearestRegionServesWithoutRelocationAndHandsBack) {
  for (const bool shares_bucket : {false, true}) {
    TestClusterOptions options = MakeOptions();
    options.shares_bucket = shares_bucket;
    RunWithLoad(options, [&](TestCluster& cluster, FleetLoad& load) {
      const TimePoint start_time = GetTime();
      KillRegion(cluster);
      SleepFor(kRecoveryTarget + 30s);
      EXPECT_LT(load.GetLastDisruptionTime(), start_time + kRecoveryTarget);
      EXPECT_EQ(CountOwners(load, "us"), kDatabaseCount);
      EXPECT_EQ(load.GetOwnerChangeCount(), kDatabaseCount);
      load.SleepDatabases("ap-0");
      SleepFor(5s);
      EXPECT_EQ(CountOwners(load, "us"), kDatabaseCount);
      const auto status =
          cluster.CallAdministration("ap-0", &Administration::InspectDatabase, "eu-db0").value();
      EXPECT_EQ(status.primary_region, "eu");
      EXPECT_EQ(status.data_region, "eu");

      const size_t failure_count = load.GetFailureCount();
      for (const char* node_id : kLostNodeIds) cluster.StartNode(node_id);
      SleepFor(15s);
      EXPECT_EQ(CountOwners(load, "eu"), kDatabaseCount);
      EXPECT_EQ(load.GetFailureCount(), failure_count);
    });
  }
}

TEST(RegionFailover, PausedRegionReturnsWithItsOldClaims) {
  RunWithLoad(MakeOptions(), [](TestCluster& cluster, FleetLoad& load) {
    load.SetEntryPrefix("ap");
    SleepFor(1s);
    for (const char* node_id : kLostNodeIds) cluster.GetProcess(node_id).SetPaused(true);
    SleepFor(kRecoveryTarget);
    EXPECT_EQ(CountOwners(load, "us"), kDatabaseCount);
    load.SetEntryPrefix("eu");
    for (const char* node_id : kLostNodeIds) cluster.GetProcess(node_id).SetPaused(false);
    SleepFor(20s);
    EXPECT_EQ(CountOwners(load, "eu"), kDatabaseCount);
  });
}

TEST(RegionFailover, RegionThatIsCutOffOrLosesItsBucketKeepsItsDatabases) {
  RunWithLoad(MakeOptions(), [](TestCluster& cluster, FleetLoad& load) {
    for (const char* region : {"us", "ap"}) cluster.SetRegionsPartitioned("eu", region, true);
    SleepFor(30s);
    MemoryStore& bucket = cluster.GetBucket("eu");
    bucket.SetOutage(true);
    SleepFor(30s);
    bucket.SetOutage(false);
    SleepFor(15s);
    for (const char* region : {"us", "ap"}) cluster.SetRegionsPartitioned("eu", region, false);
    bucket.SetInterceptor([](const InterceptedRequest& request, RequestBehavior& behavior) {
      if (IsWrite(request.operation)) behavior.fault = StoreFault::kSlowDown;
    });
    SleepFor(30s);
    bucket.SetInterceptor(nullptr);
    SleepFor(30s);
    EXPECT_EQ(CountOwners(load, "eu"), kDatabaseCount);
    for (const std::string& owner_id : load.ListPastOwnerIds())
      EXPECT_TRUE(owner_id.starts_with("eu"));
  });
}

TEST(RegionFailover, OverloadedRegionLeavesTheDatabasesToTheNext) {
  RunWithLoad(MakeOptions(), [](TestCluster& cluster, FleetLoad& load) {
    for (const char* node_id : {"us-0", "us-1"}) cluster.GetProcess(node_id).SetCpuUtilization(0.9);
    KillRegion(cluster);
    SleepFor(kRecoveryTarget);
    EXPECT_EQ(CountOwners(load, "ap"), kDatabaseCount);
  });
}

TEST(RegionFailover, SubstitutesFailTooAndAreReplacedByNodesThatNeverSawTheRegion) {
  RunWithLoad(MakeOptions(), [](TestCluster& cluster, FleetLoad& load) {
    KillRegion(cluster);
    SleepFor(kRecoveryTarget);
    for (const char* node_id : {"us-0", "us-1", "ap-0", "ap-1"}) cluster.KillNode(node_id);
    SleepFor(70s);
    cluster.StartNode("ap-0");
    SleepFor(kRecoveryTarget);
    EXPECT_EQ(CountOwners(load, "ap-0"), kDatabaseCount);
  });
}

TEST(RegionFailover, TimeoutOfZeroTurnsItOff) {
  TestClusterOptions options = MakeOptions();
  options.database.region_failover_timeout = 0s;
  RunWithLoad(options, [](TestCluster& cluster, FleetLoad& load) {
    KillRegion(cluster);
    SleepFor(2 * kRecoveryTarget);
    EXPECT_EQ(CountOwners(load, "eu"), kDatabaseCount);
  });
}

TEST(RegionFailover, PurgeErasesTheLogOfTheSubstitute) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("eu-0"));
    const DatabaseId id = cluster.InspectDatabase("eu-0").token.database_id;
    KillRegion(cluster);
    SleepFor(kRecoveryTarget);
    // The records of the killed substitutes are never trimmed.
    for (int count = 0; count < 3; ++count) ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
    for (const char* node_id : {"us-0", "us-1"}) cluster.KillNode(node_id);
    for (const char* node_id : kLostNodeIds) cluster.StartNode(node_id);
    ObjectStore& bucket = cluster.GetBucket("us");
    const auto count_records = [&] {
      size_t count = 0;
      const StoreContext context{GetTime() + 1min};
      const std::vector<ListedSegment> segments = ListSegments(bucket, context).value();
      for (const ListedSegment& segment : segments) {
        const SlotContent content =
            StreamObjects(bucket, segment.stream_id).ReadSlot(segment.slot, context).value();
        for (size_t index = 0; index < content.header.directory.size(); ++index)
          count += content.header.directory[index].database_id == id && DecodeChunk(content, index);
      }
      return count;
    };
    ASSERT_GT(count_records(), 0);
    SleepFor(3s);
    ASSERT_OK(cluster.DeleteDatabase("eu-0", "db", /*purges=*/true));
    EXPECT_EQ(count_records(), 0);
  });
}

TEST(RegionFailover, HandBackResumesTheRelocationThatTheFailureInterrupted) {
  TestClusterOptions options = MakeOptions();
  options.database.idle_timeout = options.database.collection.pass_interval = 24h;
  RunWithCluster(options, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    SleepFor(5s);
    KillRegion(cluster);
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::UpdateDatabase, "db",
                                         DatabaseSettings{.primary_region = "eu"}));
    SleepFor(kRecoveryTarget);
    ASSERT_EQ(cluster.ExecuteSql("us-0", {kInsertItem}).value().response.region, "us");
    for (const char* node_id : kLostNodeIds) cluster.StartNode(node_id);
    SleepFor(30s);
    EXPECT_EQ(cluster.InspectDatabase("us-0").data_region, "eu");
  });
}

}  // namespace
}  // namespace wakedb
