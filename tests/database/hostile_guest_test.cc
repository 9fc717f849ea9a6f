#include "sandbox/guest/abi.h"
#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

TestClusterOptions MakeFaultOptions() {
  TestClusterOptions options{.regions = {"us", "eu"}, .nodes_per_region = 1};
  options.database.sql.fault_functions = true;
  return options;
}

TEST(HostileGuest, ReadOnlyAccessCannotCorruptAnInstanceOfFullAccess) {
  RunWithCluster(MakeFaultOptions(), [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_EQ(cluster.CountOnReplica({1min}), 0);
    for (const char* node_id : {"us-0", "eu-0"}) {
      const auto run_query = [&](const std::string& sql, bool is_read_only) {
        QueryRequest request{MakeProgram({sql})};
        request.freshness = {1min};
        request.is_read_only = is_read_only;
        return TestCluster::Client(cluster, node_id, "db").SendRequest(request).value();
      };
      run_query("SELECT fault_write(100000, 7)", /*is_read_only=*/true);
      EXPECT_EQ(run_query("SELECT fault_read(100000)", /*is_read_only=*/false).GetInteger(), 0);
      EXPECT_EQ(run_query("SELECT fault_read(100000)", /*is_read_only=*/true).GetInteger(), 7);
    }
  });
}

// The limit on bound sessions does not apply to stateless reads.
TEST(HostileGuest, StatelessReadCannotBindItsSession) {
  RunWithCluster(MakeFaultOptions(), [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    const std::string sql =
        fmt::format("SELECT fault_write_after({}, fault_get_shared_address() + {}, 1)",
                    int{kGuestFree}, offsetof(SharedState, is_in_transaction));
    ASSERT_OK_AND_ASSIGN(const QueryResult result,
                         TestCluster::Client(cluster, "us-0", "db").ExecuteSql({sql}));
    EXPECT_FALSE(result.response.is_in_transaction);
  });
}

}  // namespace
}  // namespace wakedb
