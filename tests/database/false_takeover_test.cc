// No node is taken over for an outage that its region shares, or for another node's return.

#include "base/metrics.h"
#include "storage/manifest.h"
#include "tests/database/faulty_path.h"
#include "tests/database/fleet_load.h"

namespace wakedb {
namespace {

constexpr size_t kDatabaseCount = 9;
constexpr uint64_t kSeedCount = 3;

double CountFencedStreams() {
  return RegisterCounter("wakedb_log_fenced_streams_total", "Streams that a seal stopped.").Value();
}

bool IsWriteRequest(bool is_write, std::string_view) { return is_write; }

Status DropWrite(bool is_write, std::string_view key, size_t, TimePoint deadline) {
  if (!is_write) return {};
  SleepUntil(deadline);
  return MakeError(ErrorCode::kOutcomeUnknown, "{} got no response", key);
}

class FalseTakeover : public testing::Test {
 protected:
  void RunSeeds(TestClusterOptions options, const std::function<void(TestCluster&)>& test,
                uint64_t seed_count = kSeedCount) {
    options.database.slow_query_threshold = 0s;
    options.wrap_store = [&](const std::string& node_id, std::shared_ptr<ObjectStore> store) {
      return std::make_shared<FaultyPath>(std::move(store), faults_[node_id]);
    };
    for (uint64_t seed = 1; seed <= seed_count; ++seed) {
      SCOPED_TRACE(fmt::format("{} nodes per region, seed {}", options.nodes_per_region, seed));
      faults_.clear();
      RunWithCluster(options, test, seed);
    }
  }

  void SetRegionFault(std::string_view region, const PathFault& fault) {
    for (auto& [node_id, node_fault] : faults_) {
      if (node_id.starts_with(region)) node_fault = fault;
    }
  }

  static void SetIsolated(TestCluster& cluster, const std::string& node_id, bool is_isolated) {
    for (const std::string& peer_id : cluster.ListNodeIds()) {
      if (peer_id == node_id) continue;
      cluster.GetSimulation().SetLinkBlocked(node_id, peer_id, is_isolated);
      cluster.GetSimulation().SetLinkBlocked(peer_id, node_id, is_isolated);
    }
  }

  // The node's path to the store returns `peer_link_lag` before its peer links.
  void EndOutage(TestCluster& cluster, const std::string& node_id, Duration peer_link_lag) {
    faults_[node_id] = nullptr;
    SleepFor(peer_link_lag);
    SetIsolated(cluster, node_id, false);
  }

  void StartOutage(TestCluster& cluster, const std::string& node_id) {
    faults_[node_id] = RefuseIf([](auto...) { return true; }, ErrorCode::kUnavailable);
    SetIsolated(cluster, node_id, true);
  }

  std::map<std::string, PathFault> faults_;
};

TEST_F(FalseTakeover, WriteOutageOfOneRegionDeposesNoNode) {
  for (const size_t node_count : {1, 2, 3}) {
    RunSeeds({.regions = {"us", "eu"}, .nodes_per_region = node_count}, [&](TestCluster& cluster) {
      FleetLoad load(cluster, "us", kDatabaseCount);
      const double fenced_count = CountFencedStreams();
      for (const PathFault& fault : {RefuseIf(IsWriteRequest), PathFault(DropWrite)}) {
        SleepFor(AddJitter(3s));
        SetRegionFault("us", fault);
        SleepFor(7s);
        SetRegionFault("us", nullptr);
        SleepFor(10s);
      }
      EXPECT_EQ(CountFencedStreams(), fenced_count);
      EXPECT_EQ(load.GetOwnerChangeCount(), 0);
    });
  }
}

TEST_F(FalseTakeover, BucketWithRandomDelaysAndLossesDeposesNoNode) {
  RunSeeds({.regions = {"us", "eu"}}, [&](TestCluster& cluster) {
    FleetLoad load(cluster, "us", kDatabaseCount);
    const double fenced_count = CountFencedStreams();
    for (const int max_delay_ms : {1500, 3000, 6000}) {
      cluster.GetBucket("us").SetInterceptor([=](const auto& request, RequestBehavior& behavior) {
        if (!IsWrite(request.operation)) return;
        behavior.first_byte_delay += GenerateRandom() % max_delay_ms * 1ms;
        if (GenerateRandom() % 4 == 0) behavior.fault = StoreFault::kSlowDown;
      });
      SleepFor(30s);
      cluster.GetBucket("us").SetInterceptor(nullptr);
      SleepFor(15s);
    }
    EXPECT_EQ(CountFencedStreams(), fenced_count);
  });
}

TEST_F(FalseTakeover, BucketThatLosesMostWritesDeposesNoNode) {
  const auto test = [&](TestCluster& cluster) {
    FleetLoad load(cluster, "us", kDatabaseCount);
    const double fenced_count = CountFencedStreams();
    cluster.GetBucket("us").SetInterceptor([](const auto& request, RequestBehavior& behavior) {
      if (IsWrite(request.operation) && GenerateRandom() % 3 != 0) behavior.first_byte_delay += 1h;
    });
    SleepFor(30s);
    cluster.GetBucket("us").SetInterceptor(nullptr);
    SleepFor(15s);
    EXPECT_EQ(CountFencedStreams(), fenced_count);
  };
  RunSeeds({.nodes_per_region = 4}, test, 8);
}

TEST_F(FalseTakeover, OtherRegionReadsDuringAWriteOutage) {
  RunSeeds({.regions = {"us", "eu"}}, [&](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    cluster.GetBucket("us").SetInterceptor([](const auto& request, RequestBehavior& behavior) {
      if (IsWrite(request.operation)) behavior.fault = StoreFault::kSlowDown;
    });
    SleepFor(10s);
    EXPECT_OK(cluster.ExecuteSql("eu-0", {kCountItems}));
  });
}

TEST_F(FalseTakeover, RegionThatAnswersButCannotReachItsBucketGetsASubstitute) {
  for (const size_t node_count : {1, 2}) {
    RunSeeds({.regions = {"us", "eu"}, .nodes_per_region = node_count}, [&](TestCluster& cluster) {
      FleetLoad load(cluster, "eu", kDatabaseCount);
      load.SetEntryPrefix("us");
      SleepFor(2s);
      SetRegionFault("eu", RefuseIf(IsWriteRequest));
      SleepFor(20s);
      for (const std::string& owner_id : load.ListOwnerIds())
        EXPECT_TRUE(owner_id.starts_with("us"));
      SetRegionFault("eu", nullptr);
      SleepFor(15s);
      for (const std::string& owner_id : load.ListOwnerIds())
        EXPECT_TRUE(owner_id.starts_with("eu"));
    });
  }
}

TEST_F(FalseTakeover, NodeThatJoinsLaterLearnsOfANodeWithoutStore) {
  RunSeeds({.regions = {"us", "eu"}, .nodes_per_region = 2}, [&](TestCluster& cluster) {
    cluster.KillNode("eu-0");
    faults_["us-0"] = RefuseIf([](auto...) { return true; });
    SleepFor(10s);
    cluster.StartNode("eu-0");
    SleepFor(2s);
    for (size_t index = 0; index < kDatabaseCount; ++index) {
      const std::string name = fmt::format("db{}", index);
      ASSERT_OK(cluster.CallAdministration("us-1", &Administration::CreateDatabase, name,
                                           DatabaseSettings{}));
      EXPECT_OK(TestCluster::Client(cluster, "eu-0", name).ExecuteSql({"CREATE TABLE items(id)"}));
    }
  });
}

TEST_F(FalseTakeover, ReturningNodeSparesItsPeer) {
  for (const Duration peer_link_lag : {0ms, 300ms, 3000ms, 15000ms}) {
    for (const std::string node_id : {"us-0", "us-1"}) {
      RunSeeds({.nodes_per_region = 2}, [&](TestCluster& cluster) {
        const std::string peer_id = cluster.GetOtherNodeId(node_id);
        ASSERT_OK(cluster.CreateItemsDatabase(peer_id));
        StartOutage(cluster, node_id);
        SleepFor(6s);
        ASSERT_OK(cluster.ExecuteSql(peer_id, {kInsertItem}));
        const Epoch epoch = cluster.InspectDatabase(peer_id).epoch;
        bool has_returned = false;
        TaskGroup clients;
        clients.SpawnTask([&] {
          for (; !has_returned; SleepFor(100ms))
            clients.SpawnTask([&] { std::ignore = cluster.ExecuteSql(node_id, {kCountItems}); });
        });
        EndOutage(cluster, node_id, peer_link_lag);
        SleepFor(3s);
        has_returned = true;
        clients.JoinAll();
        EXPECT_OK(cluster.ExecuteSql(node_id, {kInsertItem}));
        EXPECT_EQ(cluster.InspectDatabase(peer_id).epoch, epoch) << peer_link_lag / 1ms << " ms";
      });
    }
  }
}

TEST_F(FalseTakeover, ReturningRegionSparesItsSubstitute) {
  for (const Duration peer_link_lag : {500ms, 5000ms, 50000ms}) {
    RunSeeds({.regions = {"us", "eu"}, .nodes_per_region = 1}, [&](TestCluster& cluster) {
      FleetLoad local_load(cluster, "us", 1);
      local_load.SetEntryPrefix("us");
      FleetLoad load(cluster, "eu", 2);
      StartOutage(cluster, "eu-0");
      SleepFor(20s);
      ASSERT_EQ(load.ListOwnerIds().front(), "us-0");
      EndOutage(cluster, "eu-0", peer_link_lag);
      SleepFor(20s);
      EXPECT_EQ(load.ListOwnerIds().front(), "eu-0");
      const auto status =
          cluster.CallAdministration("us-0", &Administration::InspectDatabase, "us-db0");
      EXPECT_EQ(status.value().epoch, 1) << peer_link_lag / 1ms << " ms";
    });
  }
}

TEST_F(FalseTakeover, ReturningRegionSparesTheOwnerOfADatabaseThatWasMovedToIt) {
  RunSeeds({.regions = {"us", "eu"}, .nodes_per_region = 1}, [&](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    StartOutage(cluster, "eu-0");
    SleepFor(4s);
    const double fenced_count = CountFencedStreams();
    ObjectStore& bucket = cluster.GetBucket("us");
    // As after a move whose request to the owner was lost.
    VersionedManifest moved = ReadManifest(bucket, "db", {kNoDeadline}).value();
    moved.manifest.primary_region = "eu";
    ASSERT_OK(SwapManifest(bucket, "db", moved, {kNoDeadline}));
    TaskGroup clients;
    clients.SpawnTask([&] { EXPECT_OK(cluster.ExecuteSql("eu-0", {kCountItems})); });
    EndOutage(cluster, "eu-0", 1500ms);
    clients.JoinAll();
    SleepFor(3s);
    EXPECT_EQ(CountFencedStreams(), fenced_count);
  });
}

}  // namespace
}  // namespace wakedb
