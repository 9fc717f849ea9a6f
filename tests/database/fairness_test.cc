#include "base/metrics.h"
#include "tests/database/test_cluster.h"
#include "tests/support/saturation.h"

namespace wakedb {
namespace {

constexpr size_t kMemoryLimitBytes = 100 * kMiB;
const std::string kCreateScratch = "CREATE TEMP TABLE scratch(value)";
// Takes about 30 ms of virtual time.
const std::string kCountSeries =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 170000) SELECT "
    "count(*) FROM n";
const std::string kReadScratch = "SELECT * FROM scratch";

// Opens sessions with a temporary table on the new database "large" until one is refused.
std::list<TestCluster::Client> OpenSessionsUntilRefused(TestCluster& cluster,
                                                        const std::string& expected_message) {
  EXPECT_OK(cluster.CallAdministration("us-0", &Administration::CreateDatabase, "large",
                                       DatabaseSettings{}));
  std::list<TestCluster::Client> sessions;
  Result<QueryResult> result;
  while (result && sessions.size() < 200)
    result = sessions.emplace_back(cluster, "us-0", "large").ExecuteSql({kCreateScratch});
  EXPECT_ERROR(result, ErrorCode::kOverloaded, expected_message);
  sessions.pop_back();
  return sessions;
}

TEST(Fairness, SessionsOfOneDatabaseLeaveRoomForOthers) {
  TestClusterOptions options{.nodes_per_region = 1};
  options.database.max_bound_sessions = 20;
  RunWithCluster(options, [](TestCluster& cluster) {
    const auto sessions = OpenSessionsUntilRefused(cluster, "max_bound_sessions");
    EXPECT_EQ(sessions.size(), 12);
    EXPECT_OK(cluster.CreateItemsDatabase("us-0"));
  });
}

TEST(Fairness, LargestHolderOfMemoryIsRefusedAndEvictedFirst) {
  const TestClusterOptions options{.nodes_per_region = 1,
                                   .database = {.memory_limit_bytes = kMemoryLimitBytes}};
  RunWithCluster(options, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    cluster.GetProcess("us-0").SetResidentBytes(kMemoryLimitBytes * 0.6);
    auto sessions = OpenSessionsUntilRefused(cluster, "bytes of memory");
    TestCluster::Client other(cluster, "us-0", "db");
    ASSERT_OK(other.ExecuteSql({kCreateScratch, "SELECT length(randomblob(5000000))"}));
    cluster.GetProcess("us-0").SetResidentBytes(kMemoryLimitBytes * 0.8);
    SleepFor(3s);
    EXPECT_OK(other.ExecuteSql({kReadScratch}));
    EXPECT_LT(
        std::ranges::count_if(
            sessions, [](auto& session) { return session.ExecuteSql({kReadScratch}).has_value(); }),
        10);
  });
}

TEST(Fairness, TemporaryTablesAreChargedToTheirDatabase) {
  RunWithCluster({.nodes_per_region = 1}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    TestCluster::Client session(cluster, "us-0", "db");
    ASSERT_OK(session.ExecuteSql({kCreateScratch}));
    for (int index = 0; index < 60; ++index)
      ASSERT_OK(session.ExecuteSql({"INSERT INTO scratch VALUES (zeroblob(1000000))"}));
    const auto holders = cluster.CallService("us-0", [](DatabaseService&) {
      return GetRuntime().GetLedger()->ListLargeHolders(Resource::kTemporaryDisk, 10 * kMiB);
    });
    ASSERT_EQ(holders.size(), 1);
    EXPECT_EQ(holders[0].database_name, "db");
  });
}

TEST(Fairness, ManyDatabasesThatEachStayWithinTheirBurstAreIsolated) {
  const auto& restart_count =
      RegisterCounter("wakedb_isolated_programs_total", "", {{"event", "restarted"}});
  for (const size_t database_count : {1, 30}) {
    RunWithCluster({.nodes_per_region = 1}, [&](TestCluster& cluster) {
      const double initial_count = restart_count.Value();
      ASSERT_OK(RunConcurrently(database_count, database_count, [&](size_t index) -> Status {
        const std::string name = std::to_string(index);
        RETURN_IF_ERROR(cluster.CallAdministration("us-0", &Administration::CreateDatabase, name,
                                                   DatabaseSettings{}));
        RETURN_IF_ERROR(TestCluster::Client(cluster, "us-0", name).ExecuteSql({kCountSeries}));
        return {};
      }));
      EXPECT_EQ(restart_count.Value() > initial_count, database_count > 1);
    });
  }
}

// Returns how many of 30 concurrent programs that mostly wait for pages restart in isolation.
double CountRestartsOfColdPrograms(bool wakes_databases_first) {
  const auto& restart_count =
      RegisterCounter("wakedb_isolated_programs_total", "", {{"event", "restarted"}});
  constexpr size_t kDatabaseCount = 30;
  std::string create_sql = "CREATE TABLE blobs AS SELECT randomblob(20000) AS value";
  // An awake database has loaded its layer indexes, so it needs more misses for as long a wait.
  if (wakes_databases_first) create_sql += " FROM (VALUES (1), (2), (3), (4))";
  TestClusterOptions options{.nodes_per_region = 1};
  options.store_profile = "s3-slow";
  options.database.sql.runahead = false;  // Its passes would also run the series.
  StorageOptions& storage = options.database.storage;
  storage.working_set_pack_bytes = storage.tree_pack_bytes = 0;
  storage.read_ahead = false;
  double added_count = 0;
  RunWithCluster(options, [&](TestCluster& cluster) {
    ASSERT_OK(RunConcurrently(kDatabaseCount, kDatabaseCount, [&](size_t index) -> Status {
      const std::string name = std::to_string(index);
      RETURN_IF_ERROR(cluster.CallAdministration("us-0", &Administration::CreateDatabase, name,
                                                 DatabaseSettings{}));
      RETURN_IF_ERROR(TestCluster::Client(cluster, "us-0", name).ExecuteSql({create_sql}));
      return cluster.CallAdministration("us-0", &Administration::SleepDatabase, name,
                                        CacheDrop::kMemory);
    }));
    SleepFor(10s);
    for (size_t index = 0; wakes_databases_first && index < kDatabaseCount; ++index)
      ASSERT_OK(
          TestCluster::Client(cluster, "us-0", std::to_string(index)).ExecuteSql({"SELECT 1"}));
    if (wakes_databases_first) SleepFor(2s);
    const double initial_count = restart_count.Value();
    ASSERT_OK(RunConcurrently(kDatabaseCount, kDatabaseCount, [&](size_t index) -> Status {
      TestCluster::Client client(cluster, "us-0", std::to_string(index));
      ASSIGN_OR_RETURN(const QueryResult result,
                       client.ExecuteSql({"SELECT value FROM blobs", kCountSeries}));
      EXPECT_GT(result.response.timing.page_wait_time, 50ms);
      return {};
    }));
    added_count = restart_count.Value() - initial_count;
  });
  return added_count;
}

TEST(Fairness, WakesThatMostlyWaitForPagesAreNotIsolated) {
  EXPECT_EQ(CountRestartsOfColdPrograms(/*wakes_databases_first=*/false), 0);
}

TEST(Fairness, ColdProgramsOfManyAwakeDatabasesAreIsolated) {
  EXPECT_GT(CountRestartsOfColdPrograms(/*wakes_databases_first=*/true), 0);
}

TEST(Fairness, SaturatedNodeKeepsCommittingAndIsNotTakenOver) {
  RunWithCluster({.nodes_per_region = 2}, [](TestCluster& cluster) {
    const std::string owner = cluster.CreateItemsDatabase("us-0").value().response.node_id;
    const Epoch epoch = cluster.InspectDatabase(owner).epoch;
    const TimePoint end_time = GetTime() + 20s;
    // One round of these tenants lasts longer than the failure timeout.
    SaturateWorkClass(cluster.GetProcess(owner), WorkClass::kRead, 20s, 2000);
    SaturateWorkClass(cluster.GetProcess(owner), WorkClass::kBackground, 20s, 2000);
    EXPECT_ERROR(cluster.ExecuteSql(owner, {kCountItems}), ErrorCode::kOverloaded, "CPU time");
    for (TimePoint start_time; (start_time = GetTime()) < end_time; SleepFor(1s)) {
      ASSERT_OK(cluster.ExecuteSql(cluster.GetOtherNodeId(owner), {kInsertItem}));
      EXPECT_LT(GetTime() - start_time, 300ms);
    }
    SleepFor(10s);
    EXPECT_OK(cluster.ExecuteSql(owner, {kCountItems}));
    EXPECT_EQ(cluster.InspectDatabase(owner).epoch, epoch);
  });
}

}  // namespace
}  // namespace wakedb
