#include "base/metrics.h"
#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

TEST(ConnectionTrim, ClosesTheConnectionsOfManyDatabasesInSmallBatches) {
  constexpr size_t kDatabaseCount = 80;
  RunWithCluster({.nodes_per_region = 1}, [&](TestCluster& cluster) {
    const auto& connection_count = RegisterGauge("wakedb_sql_connections", "");
    const double initial_count = connection_count.Value();
    ASSERT_OK(RunConcurrently(kDatabaseCount, kDatabaseCount, [&](size_t index) -> Status {
      const std::string name = std::to_string(index);
      RETURN_IF_ERROR(cluster.CallAdministration("us-0", &Administration::CreateDatabase, name,
                                                 DatabaseSettings{}));
      RETURN_IF_ERROR(TestCluster::Client(cluster, "us-0", name).ExecuteSql({"SELECT 1"}));
      return {};
    }));
    ASSERT_GE(connection_count.Value(), initial_count + kDatabaseCount);
    for (const TimePoint end_time = GetTime() + 8s; GetTime() < end_time;) {
      const double previous_count = connection_count.Value();
      SleepFor(50ms);
      EXPECT_LE(previous_count - connection_count.Value(), 8);
    }
    EXPECT_EQ(connection_count.Value(), initial_count);
  });
}

}  // namespace
}  // namespace wakedb
