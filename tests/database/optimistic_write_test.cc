#include "sandbox/guest/abi.h"
#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

constexpr int kRowCount = 4000;

TestClusterOptions MakeColdOptions() {
  TestClusterOptions options{.nodes_per_region = 1};
  options.database.storage.working_set_pack_bytes = 0;
  return options;
}

// Each row of `items` has its own leaf. Afterwards only `counter` is cached.
void CreateColdDatabase(TestCluster& cluster, const std::vector<std::string>& statements = {}) {
  ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
  ASSERT_OK(cluster.ExecuteSql(
      "us-0",
      {"CREATE TABLE counter AS SELECT 0 AS total",
       fmt::format("WITH RECURSIVE n(id) AS (VALUES (0) UNION ALL SELECT id + 1 FROM n LIMIT {}) "
                   "INSERT INTO items SELECT id, hex(randomblob(1500)) FROM n",
                   kRowCount)}));
  ASSERT_OK(cluster.ExecuteSql("us-0", statements));
  ASSERT_OK(
      cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kAll));
  ASSERT_OK(cluster.ExecuteSql("us-0", {"UPDATE counter SET total = 0"}));
}

std::string MakeColdUpdate(size_t index) {
  return fmt::format("UPDATE items SET value = value || ' x' WHERE id = {}",
                     index * 997 % kRowCount);
}

int64_t QueryInteger(TestCluster& cluster, const std::string& sql) {
  return cluster.ExecuteSql("us-0", {sql}).value().GetInteger();
}

void DelayLayerReads(TestCluster& cluster, Duration delay) {
  cluster.GetBucket("us").SetInterceptor(
      [delay](const InterceptedRequest& request, RequestBehavior&) {
        if (request.key.contains("layers/")) SleepFor(delay);
      });
}

constexpr const char* kIncrement = "UPDATE counter SET total = total + 1";
constexpr const char* kCountUpdates = "SELECT sum(length(value) - 3000) / 2 FROM items";

TEST(OptimisticWrite, WarmWriteDoesNotWaitForThePagesOfAColdOne) {
  for (const bool releases_lock : {false, true}) {
    TestClusterOptions options = MakeColdOptions();
    options.database.prefetch_queued_writes = releases_lock;
    RunWithCluster(options, [&](TestCluster& cluster) {
      CreateColdDatabase(cluster);
      DelayLayerReads(cluster, 1s);
      TaskGroup tasks;
      tasks.SpawnTask([&] {
        ASSERT_OK_AND_ASSIGN(
            const QueryResult result,
            cluster.ExecuteSql("us-0", {"BEGIN", kIncrement, MakeColdUpdate(1), "COMMIT",
                                        "SELECT 10 * total + total_changes() FROM counter"}));
        EXPECT_EQ(result.GetInteger(), releases_lock ? 22 : 12);
      });
      SleepFor(50ms);
      const TimePoint start_time = GetTime();
      ASSERT_OK(cluster.ExecuteSql("us-0", {kIncrement}));
      EXPECT_EQ(GetTime() - start_time < 500ms, releases_lock);
    });
  }
}

TEST(OptimisticWrite, WarmWriteDoesNotWaitForThePagesOfARepetition) {
  RunWithCluster(MakeColdOptions(), [](TestCluster& cluster) {
    CreateColdDatabase(cluster);
    DelayLayerReads(cluster, 1s);
    bool is_finished = false;
    TaskGroup tasks;
    // The second execution needs another row than the first.
    tasks.SpawnTask([&] {
      EXPECT_OK(cluster.ExecuteSql("us-0", {"UPDATE items SET value = value || ' x' WHERE id = "
                                            "(SELECT 1000 + 1000 * min(total, 1) FROM counter)"}));
      is_finished = true;
    });
    while (!is_finished) {
      SleepFor(50ms);
      const TimePoint start_time = GetTime();
      ASSERT_OK(cluster.ExecuteSql("us-0", {kIncrement}));
      EXPECT_LT(GetTime() - start_time, 500ms);
    }
    EXPECT_EQ(QueryInteger(cluster, kCountUpdates), 1);
    EXPECT_EQ(QueryInteger(cluster, "SELECT length(value) FROM items WHERE id = 2000"), 3002);
  });
}

TEST(ColdWrite, TimeoutShortlyAfterAStalledReadIsRetried) {
  TestClusterOptions options = MakeColdOptions();
  options.store_profile = "local";
  options.database.sql.write_statement_timeout = 200ms;
  RunWithCluster(options, [](TestCluster& cluster) {
    CreateColdDatabase(cluster);
    // Afterwards each of the two rows needs one GET.
    ASSERT_OK(cluster.ExecuteSql("us-0", {"SELECT * FROM items WHERE id IN (990, 2990)"}));
    DelayLayerReads(cluster, 190ms);
    EXPECT_OK(cluster.ExecuteSql("us-0", {"UPDATE items SET value = value || ' x' WHERE id = "
                                          "(SELECT length(value) FROM items WHERE id = 997)"}));
  });
}

TEST(OptimisticWrite, OpenTransactionHoldsTheLockWhenItsResultsLeave) {
  for (const bool has_conflict : {false, true}) {
    RunWithCluster(MakeColdOptions(), [&](TestCluster& cluster) {
      CreateColdDatabase(cluster);
      DelayLayerReads(cluster, 500ms);
      TaskGroup tasks;
      const auto increment_later = [&] {
        SleepFor(50ms);
        ASSERT_OK(cluster.ExecuteSql("us-0", {kIncrement}));
      };
      if (has_conflict) tasks.SpawnTask(increment_later);
      TestCluster::Client client(cluster, "us-0", "db");
      ASSERT_OK_AND_ASSIGN(
          const QueryResult result,
          client.ExecuteSql({"BEGIN IMMEDIATE", MakeColdUpdate(1), "SELECT total FROM counter"}));
      EXPECT_EQ(result.GetInteger(), has_conflict ? 1 : 0);
      tasks.SpawnTask(increment_later);
      SleepFor(1s);
      ASSERT_OK(client.ExecuteSql({MakeColdUpdate(2), "UPDATE counter SET total = 100", "COMMIT"}));
      tasks.JoinAll();
      EXPECT_EQ(QueryInteger(cluster, "SELECT total FROM counter"), 101);
    });
  }
}

TEST(OptimisticWrite, GuestThatSkipsTheExclusiveLockCannotCommitOnAStaleBase) {
  TestClusterOptions options = MakeColdOptions();
  options.database.sql.fault_functions = true;
  RunWithCluster(options, [&](TestCluster& cluster) {
    CreateColdDatabase(cluster);
    DelayLayerReads(cluster, 1s);
    Lsn concurrent_lsn = 0;
    TaskGroup tasks;
    tasks.SpawnTask([&] {
      SleepFor(50ms);
      concurrent_lsn = cluster.ExecuteSql("us-0", {kIncrement}).value().response.token.lsn;
    });
    // The offset is past the last page. It depends on the cold row, so the calls follow the miss.
    const std::string sql = fmt::format(
        "INSERT INTO counter SELECT 0 FROM items WHERE id = 997 AND "
        "fault_call_host({}, 0, fault_copy(randomblob(4096)), 4096, 8192 * length(value)) + "
        "fault_call_host({}, 0, 0, 0, length(value)) < 0",
        std::to_underlying(kHostWriteFile), std::to_underlying(kHostCommitFile));
    ASSERT_OK_AND_ASSIGN(const QueryResult result, cluster.ExecuteSql("us-0", {sql}));
    EXPECT_EQ(result.response.token.lsn, concurrent_lsn + 1);
    EXPECT_EQ(QueryInteger(cluster, "SELECT total FROM counter"), 1);
  });
}

TEST(OptimisticWrite, QueuedWritersShareTheFetchOfFreePages) {
  constexpr size_t kInsertCount = 60;
  RunWithCluster(MakeColdOptions(), [&](TestCluster& cluster) {
    CreateColdDatabase(cluster,
                       {"CREATE TABLE files(content)", "DELETE FROM items WHERE id % 5 = 0"});
    size_t waiting_count = 0;
    ASSERT_OK(cluster.ExecuteSql("us-0", {"INSERT INTO files VALUES (randomblob(40000))"}));
    ASSERT_OK(RunConcurrently(kInsertCount, kInsertCount, [&](size_t) -> Status {
      ASSIGN_OR_RETURN(
          const QueryResult result,
          cluster.ExecuteSql("us-0", {"INSERT INTO files VALUES (randomblob(40000))"}));
      waiting_count += result.response.timing.store_round_count > 0;
      return {};
    }));
    EXPECT_LT(waiting_count, kInsertCount / 4);
    ASSERT_OK(
        cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kAll));
    EXPECT_OK(cluster.CallAdministration("us-0", &Administration::VerifyDatabase, "db", true));
  });
}

TEST(OptimisticWrite, ConcurrentProgramsOfEveryShapeTakeEffectOnceAndSerially) {
  constexpr size_t kProgramCount = 160;
  RunWithCluster(MakeColdOptions(), [&](TestCluster& cluster) {
    CreateColdDatabase(cluster, {"CREATE VIRTUAL TABLE search USING fts5(text)",
                                 "CREATE TABLE history(total UNIQUE)",
                                 R"sql(CREATE TRIGGER updated AFTER UPDATE ON items BEGIN
                                         UPDATE counter SET total = total + 1;
                                         INSERT INTO history SELECT total FROM counter;
                                         INSERT INTO search VALUES ('updated ' || new.id);
                                       END)sql"});
    ASSERT_OK(RunConcurrently(kProgramCount, 40, [&](size_t index) -> Status {
      const std::string first = MakeColdUpdate(2 * index);
      const std::string second = MakeColdUpdate(2 * index + 1);
      const std::string table = fmt::format("table_{}", index);
      const std::vector<std::vector<std::string>> programs = {
          {first, second},
          {"BEGIN", first, second, "COMMIT"},
          {"BEGIN EXCLUSIVE", first, second, "COMMIT"},
          {"SELECT total FROM counter", first, second},
          {"BEGIN", first, "ROLLBACK", first, second},
          {"BEGIN", first, "SAVEPOINT s", second, "ROLLBACK TO s", second, "COMMIT"},
          {"BEGIN", "CREATE TABLE " + table + "(a)", first, second, "COMMIT",
           "SELECT a FROM " + table},
          {"CREATE TEMP TABLE scratch(a)", first, second}};
      RETURN_IF_ERROR(cluster.ExecuteSql("us-0", programs[index % programs.size()]));
      return {};
    }));
    for (const char* sql :
         {kCountUpdates, "SELECT total FROM counter", "SELECT count(*) FROM history",
          "SELECT count(*) FROM search('updated')"}) {
      EXPECT_EQ(QueryInteger(cluster, sql), 2 * kProgramCount) << sql;
    }
    EXPECT_EQ(QueryInteger(cluster, "SELECT count(*) FROM sqlite_schema WHERE name GLOB 'table_*'"),
              kProgramCount / 8);
    EXPECT_EQ(cluster.ExecuteSql("us-0", {"PRAGMA integrity_check"}).value().steps.at(0).rows,
              std::vector<Row>{{std::string("ok")}});
  });
}

}  // namespace
}  // namespace wakedb
