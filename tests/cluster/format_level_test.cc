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

// Region "eu" has its own bucket.
struct TestCluster {
  // A node of level 1 has a random incarnation, as in release 0.1.0.
  Result<TestNode> StartNode(const std::string& id, const std::string& region, FormatLevel level) {
    NodeInfo info{id, region, GenerateUniqueId(), {id, 7000}};
    if (level != FormatLevel::kV1) info.incarnation = MakeIncarnation(info.incarnation, level);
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
    EXPECT_EQ(cluster.StartNode("a", "us", FormatLevel::kV2)->GetLevel(), FormatLevel::kV2);
    EXPECT_EQ(cluster.StartNode("b", "eu", FormatLevel::kV2)->GetLevel(), FormatLevel::kV2);
    EXPECT_ERROR(cluster.StartNode("c", "us", FormatLevel::kV1), ErrorCode::kInvalidArgument,
                 "already uses format level 2");
  });
}

TEST(FormatLevel, RisesOnlyAfterAStoppedNodeOfAnotherRegionIsUpgraded) {
  RunCluster([](TestCluster& cluster) {
    const TestNode old_node = cluster.StartNode("a", "eu", FormatLevel::kV1).value();
    const TestNode new_node = cluster.StartNode("b", "us", FormatLevel::kV2).value();
    const std::vector<NodeStatus> nodes = old_node.membership->ListNodes();
    EXPECT_EQ(nodes.at(0).node->GetFormatLevel(), FormatLevel::kV1);
    EXPECT_EQ(nodes.at(1).node->GetFormatLevel(), FormatLevel::kV2);
    old_node.process->Kill();
    SleepFor(10min);
    EXPECT_EQ(new_node.GetLevel(), FormatLevel::kV1);
    EXPECT_EQ(cluster.StartNode("a", "eu", FormatLevel::kV2)->GetLevel(), FormatLevel::kV2);
    SleepFor(15s);
    EXPECT_EQ(new_node.GetLevel(), FormatLevel::kV2);
  });
}

TEST(FormatLevel, RemovedNodeHoldsTheLevelForAnHour) {
  RunCluster([](TestCluster& cluster) {
    cluster.StartNode("a", "us", FormatLevel::kV1)->process->Kill();
    const TestNode node = cluster.StartNode("b", "us", FormatLevel::kV2).value();
    SleepFor(59min);
    EXPECT_EQ(node.GetLevel(), FormatLevel::kV1);
    SleepFor(2min);
    EXPECT_EQ(node.GetLevel(), FormatLevel::kV2);
  });
}

TEST(FormatLevel, UnreachableBucketHoldsTheLevel) {
  RunCluster([](TestCluster& cluster) {
    cluster.eu_store->fails_listings = true;
    const TestNode node = cluster.StartNode("a", "us", FormatLevel::kV2).value();
    SleepFor(1min);
    EXPECT_EQ(node.GetLevel(), FormatLevel::kV1);
    cluster.eu_store->fails_listings = false;
    SleepFor(15s);
    EXPECT_EQ(node.GetLevel(), FormatLevel::kV2);
  });
}

TEST(FormatLevel, OldNodeThatJoinsAfterTheUpgradeGetsNoDatabase) {
  RunCluster([](TestCluster& cluster) {
    const TestNode node = cluster.StartNode("a", "us", FormatLevel::kV2).value();
    // Release 0.1.0 does not read this object.
    EXPECT_OK(
        cluster.stores.default_store->DeleteObject(std::string(kFormatLevelKey), {GetTime() + 5s}));
    EXPECT_OK(cluster.StartNode("b", "us", FormatLevel::kV1));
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
    EXPECT_OK(cluster.StartNode("a", "us", FormatLevel::kV2));
    ObjectStore& store = *cluster.stores.default_store;
    const std::string key(kFormatLevelKey);
    const StoredObject level = store.GetObject(key, std::nullopt, {GetTime() + 5s}).value();
    EXPECT_OK(store.DeleteObject(key, {GetTime() + 5s}));
    const TestNode node = cluster.StartNode("b", "us", FormatLevel::kV1).value();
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
    const TestNode node = cluster.StartNode("a", "us", FormatLevel::kV2).value();
    const auto streams = node.membership->EvictOutdatedNodes(kNoDeadline);
    ASSERT_EQ(streams.size(), 1);
    EXPECT_EQ(streams[0].stream_id, predecessor.stream_ids[0]);
    EXPECT_TRUE(node.membership->EvictOutdatedNodes(kNoDeadline).empty());
  });
}

TEST(FormatLevel, DamagedObjectIsReplaced) {
  RunCluster([](TestCluster& cluster) {
    EXPECT_OK(cluster.stores.default_store->PutObject(std::string(kFormatLevelKey),
                                                      ShareBytes("damaged"), {}, {GetTime() + 5s}));
    EXPECT_EQ(cluster.StartNode("a", "us", FormatLevel::kV2)->GetLevel(), FormatLevel::kV2);
  });
}

}  // namespace
}  // namespace wakedb
