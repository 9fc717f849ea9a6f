#include "base/metrics.h"
#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

constexpr int64_t kRowCount = 12'000;

// One row per page, with `value` starting with the row's id. Afterwards the database is busy, and
// has cached almost nothing.
void CreateBusyDatabase(TestCluster& cluster) {
  ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
  ASSERT_OK(cluster.ExecuteSql(
      "us-0", {fmt::format("WITH n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n LIMIT {}) "
                           "INSERT INTO items SELECT i, printf('%-3000d', i) FROM n",
                           kRowCount)}));
  ASSERT_OK(
      cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kAll));
  for (int index = 0; index < 20; ++index) ASSERT_OK(cluster.ExecuteSql("us-0", {"SELECT 1"}));
}

QueryResult ReadItems(TestCluster& cluster, const std::string& condition, int64_t id) {
  const Step step{.sql = "SELECT sum(0 + value) FROM items WHERE " + condition,
                  .positional_arguments = {id}};
  return TestCluster::Client(cluster, "us-0", "db").SendRequest({.program = {{step}}}).value();
}

TEST(WarmConnection, ConcurrentColdLookupsShareOneConnection) {
  RunWithCluster({.nodes_per_region = 1}, [](TestCluster& cluster) {
    CreateBusyDatabase(cluster);
    const auto& connection_count = RegisterGauge("wakedb_sql_connections", "");
    const double initial_connection_count = connection_count.Value();
    size_t miss_count = 0;
    TaskGroup reads;
    for (int64_t id = 0; id < kRowCount; id += 200) {
      reads.SpawnTask([&, id] {
        const QueryResult result = ReadItems(cluster, "id = ?", id);
        EXPECT_EQ(result.GetInteger(), id);
        miss_count += result.response.timing.store_read_bytes > 0;
      });
    }
    reads.JoinAll();
    EXPECT_GT(miss_count, 40);
    EXPECT_LE(connection_count.Value(), initial_connection_count + 1);
  });
}

TEST(WarmConnection, IndependentMissesStayParallel) {
  RunWithCluster({.nodes_per_region = 1}, [](TestCluster& cluster) {
    CreateBusyDatabase(cluster);
    const auto& prefetch_count = RegisterCounter("wakedb_runahead_requests_total", "");
    for (int64_t id = 5000; id < 5900; id += 100) {
      const double initial_prefetch_count = prefetch_count.Value();
      EXPECT_EQ(ReadItems(cluster, "id IN (?1, ?1 + 1000, ?1 + 2000)", id).GetInteger(),
                3 * id + 3000);
      EXPECT_GE(prefetch_count.Value() - initial_prefetch_count, 2);
    }
  });
}

TEST(WarmConnection, ReadThatStopsAfterItsFirstRowsReturnsEachRowOnce) {
  RunWithCluster({.nodes_per_region = 1}, [](TestCluster& cluster) {
    CreateBusyDatabase(cluster);
    ReadItems(cluster, "id = ?", 7);
    const QueryResult result =
        cluster
            .ExecuteSql("us-0", {"SELECT 0 + value FROM items WHERE id IN (7, 5000)", "SELECT 1"})
            .value();
    EXPECT_GT(result.response.timing.store_round_count, 0);
    ASSERT_EQ(result.steps.size(), 2);
    EXPECT_THAT(result.steps[0].rows, testing::ElementsAre(Row{7}, Row{5000}));
  });
}

}  // namespace
}  // namespace wakedb
