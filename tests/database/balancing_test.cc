#include "cluster/placement.h"
#include "database/common/request_counter.h"
#include "tests/database/test_cluster.h"
#include "tests/support/saturation.h"

namespace wakedb {
namespace {

// Reads through `node_id` every 10 ms. Returns the last response.
QueryResponse ReadRepeatedly(TestCluster& cluster, const std::string& node_id, Duration duration,
                             const Freshness& freshness = {}) {
  QueryResponse response;
  for (const TimePoint end_time = GetTime() + duration; GetTime() < end_time; SleepFor(10ms))
    response = cluster.ExecuteSql(node_id, {kCountItems}, freshness).value().response;
  return response;
}

// Returns the id of the owner.
std::string CreateOnOverloadedNode(TestCluster& cluster) {
  std::string owner = cluster.CreateItemsDatabase("us-0").value().response.node_id;
  cluster.GetProcess(owner).SetCpuUtilization(1);
  return owner;
}

TEST(RequestCounter, IsExactAtLowRatesAndCloseAtHighRates) {
  for (const auto& [gap, tolerance] : {std::pair<Duration, int>(2ms, 0), {7us, 5000}}) {
    RequestCounter counter;
    for (int index = 0; index < 100000; ++index)
      counter.RecordRequest(TimePoint(index * gap), true);
    EXPECT_NEAR(counter.TakeCounts().read_count, 100000, tolerance);
    EXPECT_EQ(counter.TakeCounts().GetCost(), 0);
  }
}

TEST(ReadSpreading, StartsUnderOverloadAndStopsWhenTheDatabaseIsCold) {
  RunWithCluster({}, [](TestCluster& cluster) {
    const std::string owner = cluster.CreateItemsDatabase("us-0").value().response.node_id;
    const std::string other = cluster.GetOtherNodeId(owner);
    EXPECT_EQ(ReadRepeatedly(cluster, other, 3s).node_id, owner);
    cluster.GetProcess(owner).SetCpuUtilization(1);
    EXPECT_EQ(ReadRepeatedly(cluster, other, 3s).node_id, other);
    cluster.GetProcess(owner).SetCpuUtilization(0.3);
    EXPECT_EQ(ReadRepeatedly(cluster, other, 15s).node_id, other);
    for (int index = 0; index < 12; ++index, SleepFor(1s)) ReadRepeatedly(cluster, other, 50ms);
    EXPECT_EQ(ReadRepeatedly(cluster, other, 1s).node_id, owner);
    EXPECT_TRUE(cluster.InspectDatabase(owner).replicas.empty());
  });
}

TEST(ReadSpreading, DoesNotStartIfSwitchedOffOrIfForwardedReadsAreCheap) {
  for (const BalancingOptions& balancing :
       {BalancingOptions{.spread_hot_reads = false, .min_forwarded_percent = 0},
        BalancingOptions{}}) {
    RunWithCluster({.database = {.balancing = balancing}}, [](TestCluster& cluster) {
      const std::string owner = CreateOnOverloadedNode(cluster);
      EXPECT_EQ(ReadRepeatedly(cluster, cluster.GetOtherNodeId(owner), 10s).node_id, owner);
    });
  }
}

TEST(ReadSpreading, LinearizableReadSeesEachWriteWithoutWaitingForThePeriodicProbe) {
  RunWithCluster({}, [](TestCluster& cluster) {
    const std::string owner = CreateOnOverloadedNode(cluster);
    const std::string other = cluster.GetOtherNodeId(owner);
    ReadRepeatedly(cluster, other, 3s);
    for (int64_t count = 1; count <= 50; ++count) {
      ASSERT_OK(cluster.ExecuteSql(owner, {kInsertItem}));
      const TimePoint start_time = GetTime();
      ASSERT_OK_AND_ASSIGN(const QueryResult read, cluster.ExecuteSql(other, {kCountItems}));
      EXPECT_EQ(read.GetInteger(), count);
      EXPECT_EQ(read.response.node_id, other);
      EXPECT_LT(GetTime() - start_time, 5ms);
    }
  });
}

TEST(ReadSpreading, ZeroAdmissionTimeoutDisablesTheWaitOfALinearizableRead) {
  TestClusterOptions options;
  options.database.admission_timeout = {};
  RunWithCluster(options, [](TestCluster& cluster) {
    const std::string other = cluster.GetOtherNodeId(CreateOnOverloadedNode(cluster));
    ReadRepeatedly(cluster, other, 3s);
    cluster.GetProcess(other).SetAdmissionDelay(1s);
    const TimePoint start_time = GetTime();
    EXPECT_EQ(cluster.ExecuteSql(other, {kCountItems}).value().response.node_id, other);
    EXPECT_LT(GetTime() - start_time, 5ms);
  });
}

TEST(ReadSpreading, AddsReplicasBesideAnOverloadedReplica) {
  RunWithCluster({.regions = {"us", "eu"}, .nodes_per_region = 2}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    const std::string placed = ReadRepeatedly(cluster, "eu-0", 3s, {1s}).node_id;
    const std::string other = cluster.GetOtherNodeId(placed);
    EXPECT_EQ(ReadRepeatedly(cluster, other, 3s, {1s}).node_id, placed);
    cluster.GetProcess(placed).SetCpuUtilization(1);
    EXPECT_EQ(ReadRepeatedly(cluster, other, 5s, {1s}).node_id, other);
  });
}

// F4: the owner's slot is stored, but the owner does not know it yet.
TEST(ReadSpreading, ReplicaAheadOfItsOwnerServesNoLinearizableRead) {
  TestClusterOptions options{
      .regions = {"us", "eu"}, .nodes_per_region = 1, .region_round_trip = 10ms};
  options.database.stream.lease_duration = 30s;
  RunWithCluster(options, [](TestCluster& cluster) {
    CreateOnOverloadedNode(cluster);
    ASSERT_EQ(ReadRepeatedly(cluster, "eu-0", 3s).node_id, "eu-0");
    cluster.SetRegionsPartitioned("us", "eu", true);
    cluster.GetBucket("us").SetInterceptor([](const InterceptedRequest& request,
                                              RequestBehavior& behavior) {
      if (request.priority != StorePriority::kCommit || !request.key.contains("/log/")) return;
      behavior.fault = IsWrite(request.operation) ? StoreFault::kReplyLost : StoreFault::kSlowDown;
    });
    TaskGroup writer;
    writer.SpawnTask([&] { EXPECT_OK(cluster.ExecuteSql("us-0", {kInsertItem})); });
    ReadRepeatedly(cluster, "eu-0", 4s, {std::nullopt});
    EXPECT_EQ(cluster.CountOnReplica({std::nullopt}), 1);
    cluster.SetRegionsPartitioned("us", "eu", false);
    ReadRepeatedly(cluster, "eu-0", 4s, {std::nullopt});
    EXPECT_EQ(cluster.InspectDatabase("us-0").replicas.size(), 1);
    EXPECT_EQ(cluster.ExecuteSql("eu-0", {kCountItems}).value().GetInteger(), 0);
    EXPECT_EQ(cluster.ExecuteSql("us-0", {kCountItems}).value().GetInteger(), 0);
    cluster.GetBucket("us").SetInterceptor(nullptr);
  });
}

// Databases that hashing places on us-0, with clients on all nodes. Each database adds a fixed
// utilization to the node that last served it. Any client error fails the test.
class SkewedLoad {
 public:
  SkewedLoad(TestCluster& cluster, size_t database_count, double database_utilization)
      : cluster_(cluster), database_utilization_(database_utilization) {
    for (int index = 0; owners_.size() < database_count; ++index) {
      const std::string name = fmt::format("db-{}", index);
      if (*SelectPlacement(node_ids_, name) != "us-0") continue;
      EXPECT_OK(cluster.CallAdministration(cluster.IsRunning("us-0") ? "us-0" : "us-1",
                                           &Administration::CreateDatabase, name,
                                           DatabaseSettings{}));
      owners_[name] = ExecuteSql(name, "CREATE TABLE items(id INTEGER PRIMARY KEY, value)")
                          .value()
                          .response.node_id;
    }
  }

  void RunClients(Duration duration) {
    const TimePoint end_time = GetTime() + duration;
    TaskGroup clients;
    for (const auto& entry : owners_) clients.SpawnTask([&] { RunClient(entry.first, end_time); });
    for (; GetTime() < end_time; SleepFor(100ms)) {
      for (const std::string& node_id : node_ids_)
        cluster_.GetProcess(node_id).SetCpuUtilization(CountDatabases(node_id) *
                                                       database_utilization_);
    }
  }

  int CountDatabases(const std::string& node_id) const {
    return std::ranges::count(std::views::values(owners_), node_id);
  }
  int GetMoveCount() const { return move_count_; }
  auto ListNames() const { return std::views::keys(owners_); }

 private:
  Result<QueryResult> ExecuteSql(const std::string& name, const std::string& sql) {
    const std::string& node_id = node_ids_[GenerateRandom() % node_ids_.size()];
    return TestCluster::Client(
               cluster_, cluster_.IsRunning(node_id) ? node_id : cluster_.GetOtherNodeId(node_id),
               name)
        .ExecuteSql({sql});
  }

  void RunClient(const std::string& name, TimePoint end_time) {
    for (TimePoint time = GetTime(); time < end_time; time += 250ms) {
      SleepUntil(time);
      ASSERT_OK(ExecuteSql(name, kInsertItem));
      ASSERT_OK_AND_ASSIGN(const QueryResult read, ExecuteSql(name, kCountItems));
      ASSERT_EQ(read.GetInteger(), ++row_counts_[name]);
      if (std::exchange(owners_[name], read.response.node_id) != read.response.node_id)
        ++move_count_;
    }
  }

  TestCluster& cluster_;
  const std::vector<std::string> node_ids_ = cluster_.ListNodeIds();
  const double database_utilization_;
  std::map<std::string, std::string> owners_;
  std::map<std::string, int64_t> row_counts_;
  int move_count_ = 0;
};

TEST(Placement, MovesDatabasesOnceAndThenReadsNoManifest) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    RunWithCluster(
        {},
        [](TestCluster& cluster) {
          SkewedLoad load(cluster, 10, 0.12);
          load.RunClients(35s);
          EXPECT_LE(load.CountDatabases("us-0"), 6);
          const int move_count = load.GetMoveCount();
          EXPECT_EQ(move_count, 10 - load.CountDatabases("us-0"));

          cluster.GetBucket("us").SetInterceptor(
              [](const InterceptedRequest& request, RequestBehavior&) {
                EXPECT_FALSE(request.key.contains("manifests/") &&
                             request.priority == StorePriority::kQuery);
              });
          load.RunClients(15s);
          cluster.GetBucket("us").SetInterceptor(nullptr);
          load.RunClients(30s);
          EXPECT_EQ(load.GetMoveCount(), move_count);
        },
        seed);
  }
}

TEST(Placement, KeepsADatabaseThatWouldOverloadAnyNode) {
  RunWithCluster({.database = {.balancing = {.spread_hot_reads = false}}},
                 [](TestCluster& cluster) {
                   SkewedLoad load(cluster, 1, 1);
                   load.RunClients(60s);
                   EXPECT_EQ(load.GetMoveCount(), 0);
                 });
}

TEST(Placement, CanBeSwitchedOff) {
  RunWithCluster({.database = {.balancing = {.balance_placement = false}}},
                 [](TestCluster& cluster) {
                   SkewedLoad load(cluster, 4, 0.25);
                   load.RunClients(30s);
                   EXPECT_EQ(load.GetMoveCount(), 0);
                 });
}

TEST(Placement, ReturningNodeTakesItsDatabasesBackGradually) {
  RunWithCluster({.nodes_per_region = 2}, [](TestCluster& cluster) {
    cluster.StopNode("us-0", 5s);
    SkewedLoad load(cluster, 20, 0.03);
    load.RunClients(25s);
    cluster.StartNode("us-0");
    load.RunClients(3s);
    EXPECT_LE(load.GetMoveCount(), 6);
    load.RunClients(30s);
    // Until the utilizations differ by 20 points or less.
    EXPECT_GE(load.CountDatabases("us-0"), 7);
    EXPECT_EQ(load.GetMoveCount(), load.CountDatabases("us-0"));
  });
}

TEST(Placement, JoiningNodeTakesItsShare) {
  RunWithCluster({.nodes_per_region = 2}, [](TestCluster& cluster) {
    cluster.StopNode("us-1", 5s);
    SkewedLoad load(cluster, 10, 0.1);
    load.RunClients(25s);
    TaskGroup joining;
    joining.SpawnTask([&] { cluster.StartNode("us-1"); });
    load.RunClients(10s);
    EXPECT_GE(load.CountDatabases("us-1"), 3);
    EXPECT_LE(load.CountDatabases("us-1"), 5);
  });
}

TEST(Placement, HandOffToTheHashedNodeNeedsNoAdmission) {
  RunWithCluster({.nodes_per_region = 2}, [](TestCluster& cluster) {
    SkewedLoad load(cluster, 10, 0.1);
    cluster.StopNode("us-0", 5s);
    load.RunClients(25s);
    cluster.StartNode("us-0");
    SaturateWorkClass(cluster.GetProcess("us-0"), WorkClass::kWake, 1min);
    load.RunClients(10s);
    EXPECT_GE(load.CountDatabases("us-0"), 3);
  });
}

TEST(Placement, EndsNoSessionThatHoldsState) {
  RunWithCluster({}, [](TestCluster& cluster) {
    SkewedLoad load(cluster, 4, 0.25);
    std::list<TestCluster::Client> sessions;
    for (const std::string& name : load.ListNames())
      ASSERT_OK(
          sessions.emplace_back(cluster, "us-1", name).ExecuteSql({"CREATE TEMP TABLE t(a)"}));
    load.RunClients(35s);
    EXPECT_EQ(load.GetMoveCount(), 0);
    for (TestCluster::Client& session : sessions)
      EXPECT_OK(session.ExecuteSql({"SELECT * FROM t"}));
  });
}

TEST(Placement, OverloadedNodePassesOnTheWakesThatItWouldRefuse) {
  RunWithCluster({.database = {.memory_limit_bytes = 100 * kMiB}}, [](TestCluster& cluster) {
    cluster.GetProcess("us-0").SetCpuUtilization(1);
    cluster.GetProcess("us-0").SetResidentBytes(92 * kMiB);
    cluster.GetProcess("us-1").SetCpuUtilization(0.9);
    SleepFor(5s);
    EXPECT_EQ(SkewedLoad(cluster, 5, 0).CountDatabases("us-2"), 5);
  });
}

TEST(Placement, WakeThatItsAssigneeDoesNotClaimNeedsAdmission) {
  const TestClusterOptions options{.nodes_per_region = 2,
                                   .database = {.memory_limit_bytes = 100 * kMiB}};
  RunWithCluster(options, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::CreateDatabase, "db",
                                         DatabaseSettings{}));
    const std::vector<std::string> node_ids = cluster.ListNodeIds();
    const std::string placement = *SelectPlacement(node_ids, "db");
    cluster.GetProcess(placement).SetCpuUtilization(1);
    cluster.GetProcess(placement).SetResidentBytes(92 * kMiB);
    SaturateWorkClass(cluster.GetProcess(cluster.GetOtherNodeId(placement)), WorkClass::kRead,
                      1min);
    SleepFor(5s);
    EXPECT_ERROR(cluster.ExecuteSql(placement, {"SELECT 1"}), ErrorCode::kOverloaded, "CPU time");
    SleepFor(2s);
    // Drops the routing hint that names the assignee.
    ASSERT_OK(cluster.CallAdministration(placement, &Administration::SleepDatabase, "db",
                                         CacheDrop::kAll));
    EXPECT_ERROR(cluster.ExecuteSql(placement, {"SELECT 1"}), ErrorCode::kOverloaded, "memory");
  });
}

TEST(Placement, OverloadedNodeDeclinesWakesOnlyForLessLoadedNodes) {
  for (const double utilization : {0.1, 0.9}) {
    RunWithCluster({}, [&](TestCluster& cluster) {
      cluster.GetProcess("us-0").SetCpuUtilization(1);
      cluster.GetProcess("us-1").SetCpuUtilization(0.9);
      cluster.GetProcess("us-2").SetCpuUtilization(utilization);
      SleepFor(5s);
      EXPECT_EQ(SkewedLoad(cluster, 5, 0).CountDatabases(utilization < 0.5 ? "us-2" : "us-0"), 5);
    });
  }
}

}  // namespace
}  // namespace wakedb
