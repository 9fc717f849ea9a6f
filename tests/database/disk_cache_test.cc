#include "base/metrics.h"
#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

const std::string kInsertRows =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3000) "
    "INSERT INTO items(value) SELECT randomblob(2000) FROM n";
const std::string kSumLengths = "SELECT sum(length(hex(value))) FROM items";

// Returns the node whose disk has the database.
std::string CreateLocalDatabase(TestCluster& cluster) {
  std::string owner_id = cluster.CreateItemsDatabase("us-0").value().response.node_id;
  EXPECT_OK(cluster.ExecuteSql("us-0", {kInsertRows}));
  EXPECT_OK(cluster.CallAdministration("us-0", &Administration::SleepDatabase, std::string("db"),
                                       CacheDrop::kMemory));
  SleepFor(2s);
  EXPECT_GT(cluster.GetDisk(owner_id).GetAllocatedBytes(), 6'000'000);
  return owner_id;
}

TEST(DiskCache, AScanAfterARestartOverlapsItsReadsAndFetchesOnlyTheManifest) {
  RunWithCluster({.nodes_per_region = 1, .has_disk_cache = true}, [](TestCluster& cluster) {
    CreateLocalDatabase(cluster);
    cluster.KillNode("us-0");
    cluster.StartNode("us-0");
    cluster.GetBucket("us").SetInterceptor([](const InterceptedRequest& request, RequestBehavior&) {
      EXPECT_FALSE(request.key.contains("layers/") || request.key.contains("packs/"))
          << request.key;
    });
    ASSERT_OK(cluster.ExecuteSql("us-0", {"SELECT 1"}));
    SleepFor(1s);  // For the claim.
    cluster.GetDisk("us-0").latency = 1ms;
    const TimePoint start_time = GetTime();
    EXPECT_EQ(cluster.ExecuteSql("us-0", {kSumLengths})->GetInteger(), 12'000'000);
    // It has 375 blocks.
    EXPECT_LT(GetTime() - start_time, 100ms);
  });
}

// Each of the join's rows is on its own leaf of `items`.
TEST(DiskCache, AJoinReadsEachLevelOfATreeInOneBatch) {
  RunWithCluster({.nodes_per_region = 1, .has_disk_cache = true}, [](TestCluster& cluster) {
    CreateLocalDatabase(cluster);
    ASSERT_OK(cluster.ExecuteSql(
        "us-0", {"CREATE TABLE links AS SELECT id AS item_id FROM items WHERE id % 100 = 0"}));
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::SleepDatabase, std::string("db"),
                                         CacheDrop::kMemory));
    SleepFor(2s);
    ASSERT_OK(cluster.ExecuteSql("us-0", {"SELECT 1"}));
    SleepFor(1s);  // For the claim.
    SimulatedCacheDirectory& disk = cluster.GetDisk("us-0");
    disk.latency = 100us;
    const uint64_t initial_read_count = disk.read_count;
    const TimePoint start_time = GetTime();
    const auto result = cluster.ExecuteSql(
        "us-0", {"SELECT sum(length(hex(value))) FROM links JOIN items ON id = item_id"});
    EXPECT_EQ(result->GetInteger(), 120'000);
    EXPECT_GE(disk.read_count - initial_read_count, 30);
    EXPECT_EQ(result->response.timing.store_request_count, 0);
    EXPECT_LT(GetTime() - start_time, 15 * disk.latency);
  });
}

TEST(DiskCache, LoadingASchemaOfManyPagesRunsNoPass) {
  RunWithCluster({.nodes_per_region = 1, .has_disk_cache = true}, [](TestCluster& cluster) {
    CreateLocalDatabase(cluster);
    // Each definition takes most of a page.
    for (int index = 0; index < 40; ++index) {
      ASSERT_OK(cluster.ExecuteSql("us-0", {fmt::format("CREATE TABLE t{}(value DEFAULT '{}')",
                                                        index, std::string(3000, 'x'))}));
    }
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::SleepDatabase, std::string("db"),
                                         CacheDrop::kMemory));
    SleepFor(2s);
    SimulatedCacheDirectory& disk = cluster.GetDisk("us-0");
    disk.latency = 100us;
    const auto& pass_count =
        RegisterCounter("wakedb_runahead_passes_total", "Speculative executions of a program");
    const double initial_pass_count = pass_count.Value();
    const uint64_t initial_read_count = disk.read_count;
    EXPECT_EQ(cluster.ExecuteSql("us-0", {"SELECT count(*) FROM t39"})->GetInteger(), 0);
    EXPECT_GE(disk.read_count - initial_read_count, 6);
    EXPECT_EQ(pass_count.Value(), initial_pass_count);
  });
}

TEST(DiskCache, AFirstWriteAfterARestartWaitsForOneRequest) {
  RunWithCluster({.nodes_per_region = 1, .has_disk_cache = true}, [](TestCluster& cluster) {
    CreateLocalDatabase(cluster);
    cluster.KillNode("us-0");
    cluster.StartNode("us-0");
    SleepFor(1s);
    cluster.GetBucket("us").SetProfile("local");
    cluster.GetBucket("us").SetInterceptor(
        [](const InterceptedRequest&, RequestBehavior& behavior) {
          behavior.first_byte_delay = 100ms;
        });
    const TimePoint start_time = GetTime();
    ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
    EXPECT_LT(GetTime() - start_time, 150ms);
  });
}

TEST(DiskCache, AReplicaInUseBecomesLocal) {
  RunWithCluster({.regions = {"us", "eu"}, .nodes_per_region = 1, .has_disk_cache = true},
                 [](TestCluster& cluster) {
                   CreateLocalDatabase(cluster);
                   for (int id = 1; id < 3000; id += 100, SleepFor(200ms)) {
                     const std::string sql = fmt::format("SELECT * FROM items WHERE id = {}", id);
                     ASSERT_OK(cluster.ExecuteSql("eu-0", {sql}, {10s}));
                   }
                   const auto result = cluster.ExecuteSql(
                       "eu-0", {"SELECT length(value) FROM items WHERE id = 2950"}, {10s});
                   EXPECT_TRUE(result->response.is_replica);
                   EXPECT_GT(cluster.GetDisk("eu-0").GetAllocatedBytes(), 6'000'000);
                 });
}

TEST(DiskCache, APurgeADeletionAndDropCacheRemoveTheFile) {
  const std::function<Status(TestCluster&)> operations[] = {
      [](TestCluster& cluster) { return cluster.DeleteDatabase("us-1", "db", /*purges=*/true); },
      [](TestCluster& cluster) { return cluster.DeleteDatabase("us-1", "db", /*purges=*/false); },
      [](TestCluster& cluster) {
        return cluster.CallAdministration("us-1", &Administration::SleepDatabase, std::string("db"),
                                          CacheDrop::kAll);
      }};
  for (const auto& run_operation : operations) {
    RunWithCluster({.has_disk_cache = true}, [&](TestCluster& cluster) {
      const std::string owner_id = CreateLocalDatabase(cluster);
      ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
      ASSERT_OK(run_operation(cluster));
      SleepFor(1s);
      EXPECT_EQ(cluster.GetDisk(owner_id).GetAllocatedBytes(), 0);
    });
  }
}

TEST(DiskCache, AHeaderThatLoadsDuringAnErasureDoesNotRestoreTheFile) {
  for (Duration delay = 0ms; delay < 4ms; delay += 500us) {
    RunWithCluster({.nodes_per_region = 1, .store_profile = "local", .has_disk_cache = true},
                   [&](TestCluster& cluster) {
                     CreateLocalDatabase(cluster);
                     cluster.GetDisk("us-0").latency = 1ms;
                     TaskGroup tasks;
                     // The status reads the header.
                     tasks.SpawnTask([&] { cluster.InspectDatabase("us-0"); });
                     SleepFor(delay);
                     EXPECT_OK(cluster.CallAdministration("us-0", &Administration::SleepDatabase,
                                                          std::string("db"), CacheDrop::kAll));
                     SleepFor(2s);
                     EXPECT_EQ(cluster.GetDisk("us-0").GetAllocatedBytes(), 0)
                         << ToMilliseconds(delay);
                   });
  }
}

TEST(DiskCache, ANodeThatMissedAPurgeRemovesTheFileWhenItReturns) {
  for (const bool is_killed : {true, false}) {
    RunWithCluster({.has_disk_cache = true}, [&](TestCluster& cluster) {
      const std::string owner_id = CreateLocalDatabase(cluster);
      is_killed ? cluster.KillNode(owner_id) : cluster.GetProcess(owner_id).SetPaused(true);
      SleepFor(20s);
      ASSERT_OK(cluster.DeleteDatabase(cluster.GetOtherNodeId(owner_id), "db", /*purges=*/true));
      SleepFor(5min);
      EXPECT_GT(cluster.GetDisk(owner_id).GetAllocatedBytes(), 0);
      is_killed ? cluster.StartNode(owner_id) : cluster.GetProcess(owner_id).SetPaused(false);
      SleepFor(20s);
      EXPECT_EQ(cluster.GetDisk(owner_id).GetAllocatedBytes(), 0);
    });
  }
}

TEST(DiskCache, StoresNothingBelowFormatLevel4) {
  RunWithCluster({.nodes_per_region = 1,
                  .has_disk_cache = true,
                  .get_format_level = [](const std::string&) { return FormatLevel::kV3; }},
                 [](TestCluster& cluster) {
                   ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
                   ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertRows}));
                   SleepFor(1min);
                   EXPECT_EQ(cluster.GetDisk("us-0").GetAllocatedBytes(), 0);
                 });
}

}  // namespace
}  // namespace wakedb
