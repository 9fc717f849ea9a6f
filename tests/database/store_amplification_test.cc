// The store requests that queries cause while they fail, or while their database is missing.

#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

const TestClusterOptions kOptions{.nodes_per_region = 1};

Result<QueryResult> QueryDatabase(TestCluster& cluster, const std::string& name,
                                  const std::string& node_id = "us-0") {
  return TestCluster::Client(cluster, node_id, name).ExecuteSql({"SELECT 1"});
}

class SlowWake : public testing::TestWithParam<Duration> {};

TEST_P(SlowWake, SendsFewRequestsAtAnyLatency) {
  RunWithCluster(kOptions, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_OK(
        cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kAll));
    SleepFor(5min);
    size_t get_count = 0;
    cluster.GetBucket("us").SetInterceptor([&](const auto& request, RequestBehavior& behavior) {
      if (!request.key.contains("manifests/") && !request.key.contains("pack")) return;
      get_count += request.operation == StoreOperation::kGet;
      behavior.first_byte_delay += GetParam();
    });
    std::ignore = cluster.ExecuteSql("us-0", {kCountItems});
    SleepFor(1min);
    cluster.GetBucket("us").SetInterceptor(nullptr);
    // The manifest and two packs.
    EXPECT_LE(get_count, 3 * 8);
  });
}

INSTANTIATE_TEST_SUITE_P(Latencies, SlowWake, testing::Values(600ms, 3s, 100s));

// Sends 1,000 queries a second, and returns the GETs that they cause.
size_t QueryMissingDatabases(TestCluster& cluster, size_t name_count, Duration duration) {
  const uint64_t initial_count = cluster.GetBucket("us").GetStatistics().get_count;
  TaskGroup queries;
  for (size_t index = 0; std::cmp_less(index, duration / 1ms); ++index, SleepFor(1ms)) {
    queries.SpawnTask([&cluster, name = fmt::format("missing-{}", index % name_count)] {
      EXPECT_ERROR(QueryDatabase(cluster, name), ErrorCode::kNotFound);
    });
  }
  queries.JoinAll();
  return cluster.GetBucket("us").GetStatistics().get_count - initial_count;
}

TEST(MissingDatabase, FrequentQueriesShareFewLookups) {
  RunWithCluster(kOptions, [](TestCluster& cluster) {
    const size_t get_count = QueryMissingDatabases(cluster, 20, 10s);
    fmt::print("{} GETs\n", get_count);
    EXPECT_LT(get_count, 6000);
  });
}

TEST(MissingDatabase, SerialClientsWithNewNamesAreSlowedDown) {
  RunWithCluster(kOptions, [](TestCluster& cluster) {
    size_t query_count = 0;
    const TimePoint end_time = GetTime() + 10s;
    TaskGroup clients;
    for (int index = 0; index < 50; ++index) {
      clients.SpawnTask([&] {
        while (GetTime() < end_time) {
          EXPECT_ERROR(QueryDatabase(cluster, fmt::format("missing-{}", ++query_count)),
                       ErrorCode::kNotFound);
        }
      });
    }
    clients.JoinAll();
    fmt::print("{} queries\n", query_count);
    EXPECT_LT(query_count, 1700);
  });
}

TEST(MissingDatabase, IsFoundOnEveryNodeRightAfterItsCreation) {
  RunWithCluster({.nodes_per_region = 3}, [](TestCluster& cluster) {
    for (const std::string& creator_id : cluster.ListNodeIds()) {
      const std::string name = "created-on-" + creator_id;
      bool is_created = false;
      TaskGroup tasks;
      tasks.SpawnTask([&] {
        SleepFor(2s);
        EXPECT_OK(cluster.CallAdministration(creator_id, &Administration::CreateDatabase, name,
                                             DatabaseSettings{}));
        is_created = true;
      });
      for (int index = 0; index < 3000; ++index, SleepFor(1ms)) {
        tasks.SpawnTask([&, index, must_exist = is_created] {
          const auto result = QueryDatabase(cluster, name, fmt::format("us-{}", index % 3));
          if (!must_exist && result.HasError(ErrorCode::kNotFound)) return;
          EXPECT_OK(result);
        });
      }
      ASSERT_TRUE(is_created);
    }
  });
}

}  // namespace
}  // namespace wakedb
