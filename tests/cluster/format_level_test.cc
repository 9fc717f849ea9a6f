#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "cluster/format_negotiator.h"
#include "cluster/heartbeat.h"
#include "runtime/simulation/simulation.h"
#include "store/memory_store.h"
#include "tests/support/assertions.h"
#include "tests/support/forwarding_store.h"

namespace wakedb {
namespace {

class UnlistableStore final : public ForwardingStore {
 public:
  using ForwardingStore::ForwardingStore;

  Result<ObjectListing> ListObjects(const std::string& prefix, const std::string& start_after,
                                    size_t max_count, const StoreContext& context) override {
    if (fails_listings) return MakeError(ErrorCode::kUnavailable, "injected failure");
    return ForwardingStore::ListObjects(prefix, start_after, max_count, context);
  }

  bool fails_listings = false;
};

struct TestNode {
  SimulatedProcess* process = nullptr;
  Membership* membership = nullptr;

  FormatLevel GetLevel() const { return membership->GetFormatLevel(); }
};

std::string EncodeLevel(FormatLevel level) {
  return EncodeEnvelope({"WKFL", 1}, SerializeValue(std::to_underlying(level)));
}

// Region "eu" has its own bucket.
struct TestCluster {
  Result<TestNode> StartNode(const std::string& id, const std::string& region, FormatLevel level) {
    const NodeInfo info{id, region, MakeIncarnation(GenerateUniqueId(), level), {id, 7000}};
    TestNode node;
    Future<Status> joined;
    node.process = &simulation.StartProcess(id, [&] {
      const auto peers = StartPeerNetwork(info, {info.peer_address, "secret"}).value();
      const auto membership = JoinCluster(stores, *peers, {5s, 20s}, GetTime() + 1min);
      if (membership) node.membership = membership->get();
      joined.SetValue(membership ? Status() : Status(std::unexpected(membership.error())));
      SleepUntil(kNoDeadline);
    });
    RETURN_IF_ERROR(*joined.WaitForValue());
    return node;
  }

  // Writes the next heartbeat of node "old" in "eu". At level 1 it has a random incarnation.
  void WriteOutdatedHeartbeat(FormatLevel level, NodeState state = NodeState::kActive) {
    const UniqueId random_id{1, 2};
    const Heartbeat heartbeat{
        .node = {"old", "eu",
                 level == FormatLevel::kV1 ? random_id : MakeIncarnation(random_id, level)},
        .sequence = static_cast<uint64_t>(GetTime().time_since_epoch().count()),
        .state = state};
    EXPECT_OK(eu_store->PutObject(MakeHeartbeatKey("eu", "old"),
                                  ShareBytes(EncodeObject(heartbeat)), {}, {kNoDeadline}));
  }

  void WriteLevel(FormatLevel level) const {
    EXPECT_OK(stores.default_store->PutObject(std::string(kFormatLevelKey),
                                              ShareBytes(EncodeLevel(level)), {}, {kNoDeadline}));
  }

  bool HasLevel(FormatLevel level) const {
    const auto object =
        stores.default_store->GetObject(std::string(kFormatLevelKey), std::nullopt, {kNoDeadline});
    return object && object->bytes == EncodeLevel(level);
  }

  Simulation& simulation;
  std::shared_ptr<UnlistableStore> eu_store =
      std::make_shared<UnlistableStore>(CreateMemoryStore("standard"));
  RegionalStores stores{CreateMemoryStore("standard"), {{"eu", eu_store}}};
};

void RunCluster(const std::function<void(TestCluster&)>& test) {
  spdlog::set_level(spdlog::level::off);
  RunSimulation(1, [&](Simulation& simulation) {
    TestCluster cluster{simulation};
    test(cluster);
  });
}

TEST(FormatLevel, NewClusterStartsAtTheNewestLevelAndRefusesALowerNode) {
  RunCluster([](TestCluster& cluster) {
    EXPECT_EQ(cluster.StartNode("a", "us", FormatLevel::kV4)->GetLevel(), FormatLevel::kV4);
    EXPECT_EQ(cluster.StartNode("b", "eu", FormatLevel::kV4)->GetLevel(), FormatLevel::kV4);
    EXPECT_ERROR(cluster.StartNode("c", "us", FormatLevel::kV3), ErrorCode::kInvalidArgument,
                 "already uses format level 4");
  });
}

TEST(FormatLevel, RisesOnlyAfterAStoppedNodeOfAnotherRegionIsUpgraded) {
  RunCluster([](TestCluster& cluster) {
    const TestNode old_node = cluster.StartNode("a", "eu", FormatLevel::kV3).value();
    const TestNode new_node = cluster.StartNode("b", "us", FormatLevel::kV4).value();
    const std::vector<NodeStatus> nodes = old_node.membership->ListNodes();
    EXPECT_EQ(nodes.at(0).node->GetFormatLevel(), FormatLevel::kV3);
    EXPECT_EQ(nodes.at(1).node->GetFormatLevel(), FormatLevel::kV4);
    old_node.process->Kill();
    SleepFor(10min);
    EXPECT_EQ(new_node.GetLevel(), FormatLevel::kV3);
    EXPECT_EQ(cluster.StartNode("a", "eu", FormatLevel::kV4)->GetLevel(), FormatLevel::kV4);
    SleepFor(15s);
    EXPECT_EQ(new_node.GetLevel(), FormatLevel::kV4);
  });
}

TEST(FormatLevel, RemovedNodeHoldsTheLevelForAnHour) {
  RunCluster([](TestCluster& cluster) {
    cluster.StartNode("a", "us", FormatLevel::kV3)->process->Kill();
    const TestNode node = cluster.StartNode("b", "us", FormatLevel::kV4).value();
    SleepFor(59min);
    EXPECT_EQ(node.GetLevel(), FormatLevel::kV3);
    SleepFor(2min);
    EXPECT_EQ(node.GetLevel(), FormatLevel::kV4);
  });
}

TEST(FormatLevel, UnreachableBucketHoldsTheLevel) {
  RunCluster([](TestCluster& cluster) {
    cluster.eu_store->fails_listings = true;
    const TestNode node = cluster.StartNode("a", "us", FormatLevel::kV4).value();
    SleepFor(1min);
    EXPECT_EQ(node.GetLevel(), FormatLevel::kV3);
    cluster.eu_store->fails_listings = false;
    SleepFor(15s);
    EXPECT_EQ(node.GetLevel(), FormatLevel::kV4);
  });
}

TEST(FormatLevel, OldNodeThatJoinsAfterTheUpgradeGetsNoDatabase) {
  RunCluster([](TestCluster& cluster) {
    const TestNode node = cluster.StartNode("a", "us", FormatLevel::kV4).value();
    // The node misses this object.
    EXPECT_OK(
        cluster.stores.default_store->DeleteObject(std::string(kFormatLevelKey), {GetTime() + 5s}));
    EXPECT_OK(cluster.StartNode("b", "us", FormatLevel::kV3));
    SleepFor(10s);
    ASSERT_EQ(node.membership->ListNodes().size(), 2);
    EXPECT_TRUE(node.membership->ListPeerLoads().empty());
    for (int index = 0; index < 20; ++index) {
      EXPECT_EQ(node.membership->GetPlacement("us", std::to_string(index))->id, "a");
    }
  });
}

TEST(FormatLevel, NodeThatMissedTheLevelAtStartEvictsItself) {
  RunCluster([](TestCluster& cluster) {
    EXPECT_OK(cluster.StartNode("a", "us", FormatLevel::kV4));
    ObjectStore& store = *cluster.stores.default_store;
    const std::string key(kFormatLevelKey);
    const StoredObject level = store.GetObject(key, std::nullopt, {GetTime() + 5s}).value();
    EXPECT_OK(store.DeleteObject(key, {GetTime() + 5s}));
    const TestNode node = cluster.StartNode("b", "us", FormatLevel::kV3).value();
    EXPECT_FALSE(node.membership->IsEvicted());
    EXPECT_OK(store.PutObject(key, ShareBytes(level.bytes), {}, {GetTime() + 5s}));
    SleepFor(20s);
    EXPECT_TRUE(node.membership->IsEvicted());
  });
}

TEST(FormatLevel, OutdatedPredecessorIsEvictedOnce) {
  RunCluster([](TestCluster& cluster) {
    const Heartbeat predecessor{.node = {"a", "us", GenerateUniqueId()},
                                .stream_ids = {GenerateUniqueId()}};
    EXPECT_OK(cluster.stores.default_store->PutObject(
        MakeHeartbeatKey("us", "a"), ShareBytes(EncodeObject(predecessor)), {}, {GetTime() + 5s}));
    const TestNode node = cluster.StartNode("a", "us", FormatLevel::kV4).value();
    const auto streams = node.membership->EvictOutdatedNodes(kNoDeadline);
    ASSERT_EQ(streams.size(), 1);
    EXPECT_EQ(streams[0].stream_id, predecessor.stream_ids[0]);
    EXPECT_TRUE(node.membership->EvictOutdatedNodes(kNoDeadline).empty());
  });
}

TEST(FormatLevel, RunningNodeBelowLevel3RefusesTheStart) {
  for (const FormatLevel level : {FormatLevel::kV1, FormatLevel::kV2}) {
    RunCluster([&](TestCluster& cluster) {
      if (level == FormatLevel::kV2) cluster.WriteLevel(level);
      cluster.WriteOutdatedHeartbeat(level);
      SimulatedProcess& old_process = cluster.simulation.StartProcess("old", [&] {
        for (;; SleepFor(5s)) cluster.WriteOutdatedHeartbeat(level);
      });
      EXPECT_ERROR(cluster.StartNode("a", "us", FormatLevel::kV4), ErrorCode::kInvalidArgument,
                   "first upgrade every node to release 0.3.0");
      EXPECT_THAT(cluster.stores.default_store->ListObjects("", "", 10, {kNoDeadline})->objects,
                  testing::SizeIs(level == FormatLevel::kV2 ? 1 : 0));
      EXPECT_EQ(cluster.HasLevel(level), level == FormatLevel::kV2);
      old_process.Kill();
      EXPECT_EQ(cluster.StartNode("b", "us", FormatLevel::kV4)->GetLevel(), FormatLevel::kV4);
    });
  }
}

TEST(FormatLevel, StoppedClusterBelowLevel3IsRaisedWithoutDelay) {
  for (const FormatLevel local_level : {FormatLevel::kV3, FormatLevel::kV4}) {
    RunCluster([&](TestCluster& cluster) {
      cluster.WriteLevel(FormatLevel::kV2);
      cluster.WriteOutdatedHeartbeat(FormatLevel::kV2, NodeState::kDown);
      const TimePoint start_time = GetTime();
      EXPECT_EQ(cluster.StartNode("a", "us", local_level)->GetLevel(), local_level);
      EXPECT_LT(GetTime() - start_time, 10s);
      EXPECT_TRUE(cluster.HasLevel(local_level));
    });
  }
}

TEST(FormatLevel, ClusterBelowLevel3IsRaisedToItWhileANodeOfLevel3HoldsItBack) {
  RunCluster([](TestCluster& cluster) {
    cluster.WriteLevel(FormatLevel::kV2);
    cluster.WriteOutdatedHeartbeat(FormatLevel::kV3);
    EXPECT_EQ(cluster.StartNode("a", "us", FormatLevel::kV4)->GetLevel(), FormatLevel::kV3);
    EXPECT_TRUE(cluster.HasLevel(FormatLevel::kV3));
  });
}

TEST(FormatLevel, ClusterBelowLevel3NeedsEveryBucket) {
  RunCluster([](TestCluster& cluster) {
    cluster.WriteLevel(FormatLevel::kV2);
    cluster.eu_store->fails_listings = true;
    EXPECT_ERROR(cluster.StartNode("a", "us", FormatLevel::kV4), ErrorCode::kUnavailable);
    EXPECT_TRUE(cluster.HasLevel(FormatLevel::kV2));
  });
}

TEST(FormatLevel, DamagedObjectIsReplaced) {
  RunCluster([](TestCluster& cluster) {
    EXPECT_OK(cluster.stores.default_store->PutObject(std::string(kFormatLevelKey),
                                                      ShareBytes("damaged"), {}, {GetTime() + 5s}));
    EXPECT_EQ(cluster.StartNode("a", "us", FormatLevel::kV4)->GetLevel(), FormatLevel::kV4);
  });
}

}  // namespace
}  // namespace wakedb
