// F7: a node resumes from a pause that both of its clocks have missed.

#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

Freshness MakeFreshness(Duration max_staleness, Duration clock_offset = {}) {
  return {.max_staleness = max_staleness,
          .send_time = GetWallTime() + std::chrono::floor<WallTime::duration>(clock_offset)};
}

void InsertDuringFreeze(TestCluster& cluster, const std::string& frozen_id,
                        const std::string& writer_id) {
  cluster.GetProcess(frozen_id).SetFrozen(true);
  SleepFor(5s);
  ASSERT_OK(cluster.ExecuteSql(writer_id, {kInsertItem}));
  SleepFor(3s);
  cluster.GetProcess(frozen_id).SetFrozen(false);
}

TEST(HiddenPause, DeposedPrimaryServesOnlyAReadWithoutATimeFromItsOldState) {
  for (const bool has_time : {false, true}) {
    RunWithCluster({}, [&](TestCluster& cluster) {
      const std::string owner_id = cluster.CreateItemsDatabase("us-0").value().response.node_id;
      InsertDuringFreeze(cluster, owner_id, cluster.GetOtherNodeId(owner_id));
      ASSERT_OK_AND_ASSIGN(
          const QueryResult result,
          cluster.ExecuteSql(owner_id, {kCountItems}, has_time ? MakeFreshness(0s) : Freshness()));
      EXPECT_EQ(result.GetInteger(), has_time ? 1 : 0);
    });
  }
}

TEST(HiddenPause, DeposedPrimaryDoesNotRejectItsSuccessorsToken) {
  RunWithCluster({}, [&](TestCluster& cluster) {
    const std::string owner_id = cluster.CreateItemsDatabase("us-0").value().response.node_id;
    cluster.GetProcess(owner_id).SetFrozen(true);
    SleepFor(5s);
    ASSERT_OK_AND_ASSIGN(const QueryResult write,
                         cluster.ExecuteSql(cluster.GetOtherNodeId(owner_id), {kInsertItem}));
    cluster.GetProcess(owner_id).SetFrozen(false);
    ASSERT_OK_AND_ASSIGN(
        const QueryResult read,
        cluster.ExecuteSql(owner_id, {kCountItems}, {std::nullopt, write.response.token}));
    EXPECT_EQ(read.GetInteger(), 1);
  });
}

TEST(HiddenPause, ReplicaServesOnlyAReadWithoutATimeFromItsOldState) {
  for (const bool has_time : {false, true}) {
    RunWithCluster({.regions = {"us", "eu"}, .nodes_per_region = 1}, [&](TestCluster& cluster) {
      ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
      ASSERT_EQ(cluster.CountOnReplica({1s}), 0);
      InsertDuringFreeze(cluster, "eu-0", "us-0");
      ASSERT_OK_AND_ASSIGN(
          const QueryResult result,
          cluster.ExecuteSql("eu-0", {kCountItems}, has_time ? MakeFreshness(1s) : Freshness{1s}));
      EXPECT_EQ(result.GetInteger(), has_time ? 1 : 0);
    });
  }
}

TEST(HiddenPause, ReplicaUsesALaterProbeOnlyIfThePrimarysLeaseCoversTheRequestTime) {
  RunWithCluster({.regions = {"us", "eu"}, .nodes_per_region = 1}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_EQ(cluster.CountOnReplica({1s}), 0);
    const auto is_served_by_replica = [&](Duration clock_offset) {
      const Freshness freshness = MakeFreshness(20ms, clock_offset);
      return cluster.ExecuteSql("eu-0", {kCountItems}, freshness).value().response.is_replica;
    };
    for (int round = 0; round < 10; ++round, SleepFor(330ms)) {
      EXPECT_TRUE(is_served_by_replica(300ms));
      EXPECT_FALSE(is_served_by_replica(5s));
    }
  });
}

TEST(HiddenPause, ConcurrentTransactionOnAReplicaKeepsItsBound) {
  RunWithCluster({.regions = {"us", "eu"}, .nodes_per_region = 1}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_EQ(cluster.CountOnReplica({1s}), 0);
    SleepFor(2s);
    TestCluster::Client client(cluster, "eu-0", "db");
    const auto opened = client.ExecuteSql({"BEGIN CONCURRENT", "SELECT * FROM items WHERE id = 0"},
                                          MakeFreshness(1s));
    ASSERT_TRUE(opened->response.is_replica);
    InsertDuringFreeze(cluster, "eu-0", "us-0");
    ASSERT_OK_AND_ASSIGN(const QueryResult result,
                         client.ExecuteSql({kCountItems}, MakeFreshness(1s)));
    EXPECT_EQ(result.GetInteger(), 1);
  });
}

// Leaves "us-0" with the clock that a hidden pause would, and makes each renewal take 500 ms.
void SlowPrimaryClockAndProbes(TestCluster& cluster) {
  cluster.GetProcess("us-0").ShiftWallClock(-10s);
  cluster.GetBucket("us").SetInterceptor(
      [](const InterceptedRequest& request, RequestBehavior& behavior) {
        if (request.operation == StoreOperation::kGet && request.key.contains("/log/"))
          behavior.first_byte_delay = 500ms;
      });
  SleepFor(2s);
}

Duration MeasureRead(TestCluster& cluster, const std::string& node_id,
                     const Freshness& freshness = {}) {
  const TimePoint start_time = GetTime();
  EXPECT_OK(cluster.ExecuteSql(node_id, {kCountItems}, freshness));
  return GetTime() - start_time;
}

const TestClusterOptions kTwoRegions{
    .regions = {"us", "eu"}, .nodes_per_region = 1, .store_profile = "local"};

TEST(HiddenPause, ForwardedReadWaitsForANewLease) {
  RunWithCluster(kTwoRegions, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    MeasureRead(cluster, "eu-0");
    EXPECT_LT(MeasureRead(cluster, "eu-0"), 200ms);
    SlowPrimaryClockAndProbes(cluster);
    EXPECT_GT(MeasureRead(cluster, "eu-0"), 500ms);
    EXPECT_LT(MeasureRead(cluster, "us-0"), 10ms);
  });
}

TEST(HiddenPause, ProbeOfAReplicaIsAnsweredAfterANewLease) {
  RunWithCluster(kTwoRegions, [](TestCluster& cluster) {
    const auto is_served_by_replica = [&](Duration max_staleness) {
      return cluster.ExecuteSql("eu-0", {kCountItems}, {max_staleness}).value().response.is_replica;
    };
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_EQ(cluster.CountOnReplica({400ms}), 0);
    SlowPrimaryClockAndProbes(cluster);
    for (int round = 0; round < 10; ++round, SleepFor(330ms)) {
      EXPECT_FALSE(is_served_by_replica(100ms));
      // The renewal must start within the bound, and takes 500 ms.
      EXPECT_GT(MeasureRead(cluster, "eu-0", {400ms}), 100ms);
      EXPECT_TRUE(is_served_by_replica(2s));
    }
  });
}

TEST(HiddenPause, ClientsWithAFastClockShareProbesAndDelayNoOtherClient) {
  RunWithCluster({.nodes_per_region = 1, .store_profile = "express"}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    const uint64_t get_count = cluster.GetBucket("us").GetStatistics().get_count;
    TaskGroup clients;
    for (int index = 0; index < 100; ++index, SleepFor(100us)) {
      clients.SpawnTask(
          [&] { EXPECT_LT(MeasureRead(cluster, "us-0", MakeFreshness(0s, 48h)), 30ms); });
      clients.SpawnTask([&] { EXPECT_LT(MeasureRead(cluster, "us-0", MakeFreshness(0s)), 1ms); });
    }
    clients.JoinAll();
    EXPECT_LT(cluster.GetBucket("us").GetStatistics().get_count - get_count, 10);
  });
}

TEST(HiddenPause, ClientWithAFastClockIsServedWhileThePrimaryIsUnreachable) {
  RunWithCluster({.regions = {"us", "eu"}, .nodes_per_region = 2}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_EQ(cluster.CountOnReplica({5s}), 0);
    cluster.SetRegionsPartitioned("us", "eu", true);
    SleepFor(10s);
    for (const char* node_id : {"eu-0", "eu-1"})
      EXPECT_LT(MeasureRead(cluster, node_id, MakeFreshness(5s, 48h)), 5s);
  });
}

TEST(HiddenPause, FastClockDoesNotAgeTheSnapshotOfATransaction) {
  RunWithCluster({.nodes_per_region = 1}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    TestCluster::Client client(cluster, "us-0", "db");
    ASSERT_OK(client.ExecuteSql({"BEGIN", kCountItems}));
    ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
    EXPECT_OK(client.ExecuteSql({kCountItems}, MakeFreshness(3s, 48h)));
  });
}

TEST(HiddenPause, OnlyTheIntervalBetweenAClientsTimesAgesItsSnapshot) {
  for (const Duration clock_offset : std::initializer_list<Duration>{-48h, 0s, 48h}) {
    RunWithCluster({.nodes_per_region = 1}, [&](TestCluster& cluster) {
      ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
      TestCluster::Client client(cluster, "us-0", "db");
      ASSERT_OK(client.ExecuteSql({"BEGIN", kCountItems}, MakeFreshness(2s, clock_offset)));
      ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
      SleepFor(1s);
      EXPECT_OK(client.ExecuteSql({kCountItems}, MakeFreshness(2s, clock_offset)));
      cluster.GetProcess("us-0").SetFrozen(true);
      SleepFor(3s);
      cluster.GetProcess("us-0").SetFrozen(false);
      // A clock that is behind shows no pause.
      EXPECT_EQ(client.ExecuteSql({kCountItems}, MakeFreshness(2s, clock_offset)).has_value(),
                clock_offset < 0s);
    });
  }
}

TEST(HiddenPause, SlowTransitOfTheFirstRequestDoesNotAgeASnapshot) {
  RunWithCluster({.nodes_per_region = 1}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    TestCluster::Client client(cluster, "us-0", "db");
    ASSERT_OK(client.ExecuteSql({"BEGIN", kCountItems}, MakeFreshness(2s, -5s)));
    ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
    EXPECT_OK(client.ExecuteSql({kCountItems}, MakeFreshness(2s)));
  });
}

TEST(HiddenPause, PrimaryThatTrustsNoLeaseServesNoStaleRead) {
  TestClusterOptions options;
  options.database.trust_leases = false;
  // After the longer time, the database sleeps with a retained claim.
  for (const Duration idle_time : std::initializer_list<Duration>{0s, 1min}) {
    for (const Duration bound : {0s, 1s}) {
      RunWithCluster(options, [&](TestCluster& cluster) {
        const std::string owner_id = cluster.CreateItemsDatabase("us-0").value().response.node_id;
        SleepFor(idle_time);
        InsertDuringFreeze(cluster, owner_id, cluster.GetOtherNodeId(owner_id));
        EXPECT_EQ(cluster.ExecuteSql(owner_id, {kCountItems}, {bound}).value().GetInteger(), 1);
      });
    }
  }
}

TEST(HiddenPause, ReplicaThatTrustsNoLeaseServesNoStaleRead) {
  TestClusterOptions options{.regions = {"us", "eu"}, .nodes_per_region = 1};
  options.database.trust_leases = false;
  RunWithCluster(options, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_EQ(cluster.CountOnReplica({std::nullopt}), 0);
    InsertDuringFreeze(cluster, "eu-0", "us-0");
    EXPECT_EQ(cluster.ExecuteSql("eu-0", {kCountItems}, {1s}).value().GetInteger(), 1);
  });
}

}  // namespace
}  // namespace wakedb
