// A bucket that is slower than the lease, for every node.

#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

class SlowStore : public testing::TestWithParam<Duration> {};

TEST_P(SlowStore, ServesEveryReadWithinTwoRequestsAndDeposesNoNode) {
  const Duration delay = GetParam();
  TestClusterOptions options{.regions = {"us", "eu"}, .nodes_per_region = 2};
  options.database.slow_query_threshold = 0s;
  RunWithCluster(options, [&](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_EQ(cluster.CountOnReplica({10s}), 0);
    const Epoch epoch = cluster.InspectDatabase("us-0").epoch;
    cluster.GetBucket("us").SetInterceptor(
        [&](const auto&, RequestBehavior& behavior) { behavior.first_byte_delay += delay; });
    int64_t acknowledged_count = 0;
    const auto read_items = [&](const std::string& node_id, const Freshness& freshness) {
      const TimePoint start_time = GetTime();
      const int64_t min_count = acknowledged_count;
      ASSERT_OK_AND_ASSIGN(const auto result,
                           cluster.ExecuteSql(node_id, {kCountItems}, freshness));
      EXPECT_LT(GetTime() - start_time, 2 * delay);
      EXPECT_GE(result.GetInteger(), freshness.max_staleness == 0s ? min_count : 0);
      EXPECT_TRUE(result.response.is_replica || freshness.max_staleness != 10s);
    };
    TaskGroup clients;
    for (int round = 0; round < 200; ++round, SleepFor(200ms)) {
      if (round % 50 < 10) {
        clients.SpawnTask([&] {
          ASSERT_OK(cluster.ExecuteSql("us-1", {kInsertItem}));
          ++acknowledged_count;
        });
      }
      for (const char* node_id : {"us-0", "eu-1"})
        clients.SpawnTask([&, node_id] { read_items(node_id, {}); });
      for (const Duration bound : {Duration(300ms), Duration(10s)})
        clients.SpawnTask([&, bound] { read_items("eu-0", {bound}); });
    }
    clients.JoinAll();
    cluster.GetBucket("us").SetInterceptor(nullptr);
    EXPECT_EQ(cluster.InspectDatabase("us-0").epoch, epoch);
  });
}

TEST_P(SlowStore, FailedNodeIsTakenOver) {
  const Duration delay = GetParam();
  for (const bool is_paused : {false, true}) {
    TestClusterOptions options{.regions = {"us", "eu"}};
    options.database.slow_query_threshold = 0s;
    RunWithCluster(options, [&](TestCluster& cluster) {
      const std::string owner_id = cluster.CreateItemsDatabase("us-0").value().response.node_id;
      ASSERT_OK(cluster.ExecuteSql(owner_id, {kInsertItem}));
      cluster.GetBucket("us").SetInterceptor(
          [&](const auto&, RequestBehavior& behavior) { behavior.first_byte_delay += delay; });
      SleepFor(20s);
      if (is_paused) {
        cluster.GetProcess(owner_id).SetPaused(true);
      } else {
        cluster.KillNode(owner_id);
      }
      // A takeover has about 16 serial requests.
      const TimePoint deadline = GetTime() + 5s + 25 * delay;
      Result<QueryResult> result;
      do {
        result = cluster.ExecuteSql(cluster.GetOtherNodeId(owner_id), {kCountItems});
      } while (!result && GetTime() < deadline);
      ASSERT_OK(result);
      EXPECT_EQ(result->GetInteger(), 1);
    });
  }
}

INSTANTIATE_TEST_SUITE_P(Delays, SlowStore, testing::Values(1s, 1500ms, 3s),
                         [](const auto& info) { return fmt::format("{}ms", info.param / 1ms); });

TEST(SlowStoreTakeover, DeposedOwnerServesNoReadFromAnEarlierRequest) {
  RunWithCluster({.nodes_per_region = 2}, [](TestCluster& cluster) {
    const std::string owner_id = cluster.CreateItemsDatabase("us-0").value().response.node_id;
    // The answers to its probes wait for it during the pause.
    cluster.GetBucket("us").SetInterceptor([](const auto& request, RequestBehavior& behavior) {
      if (request.priority == StorePriority::kCommit && request.key.contains("/log/"))
        behavior.first_byte_delay += 1200ms;
    });
    SleepFor(3s);
    cluster.GetProcess(owner_id).SetPaused(true);
    SleepFor(3s);
    ASSERT_OK(cluster.ExecuteSql(cluster.GetOtherNodeId(owner_id), {kInsertItem}));
    cluster.GetProcess(owner_id).SetPaused(false);
    EXPECT_EQ(cluster.ExecuteSql(owner_id, {kCountItems}).value().GetInteger(), 1);
  });
}

}  // namespace
}  // namespace wakedb
