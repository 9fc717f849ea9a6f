#include "tests/database/transaction_fixture.h"

namespace wakedb {
namespace {

using namespace transaction_fixture;

constexpr size_t kMaxSqlBytes = 8 * kKiB;

TestClusterOptions MakeLimitedOptions() {
  TestClusterOptions options{.regions = {"us", "eu"}};
  options.database.sql.max_sql_bytes = kMaxSqlBytes;
  options.database.sql.max_connection_memory_bytes = 16 * kMiB;
  return options;
}

// Each looks like the end of a transaction, and fails.
std::vector<Step> ListFailingEnds() {
  return {{.sql = "COMMIT /*"},
          {.sql = "\vROLLBACK"},
          {.sql = "COMMIT /*" + std::string(kMaxSqlBytes, ' ') + "*/"},
          {.sql = std::string("END /*") + '\0' + "*/"},
          {.sql = "COMMIT", .positional_arguments = {int64_t{1}}},
          {.sql = "COMMIT", .condition = {{ConditionTerm::Kind::kIsAutocommit}}}};
}

TEST(TransactionEnd, FailedEndKeepsTheReadsOfAConcurrentTransaction) {
  for (const Step& end : ListFailingEnds()) {
    for (const bool has_conflict : {false, true}) {
      SCOPED_TRACE(end.sql.substr(0, 16));
      const auto test = [&](TestCluster& cluster) {
        Client client(cluster, "us-0", "db");
        ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT", kReadFirst}));
        if (has_conflict) {
          ASSERT_OK(cluster.ExecuteSql("us-0", {"UPDATE items SET value = 100"}));
        }
        ASSERT_OK_AND_ASSIGN(const QueryResult result,
                             client.SendRequest({{{end, {.sql = "UPDATE items SET value = 1"}}}}));
        EXPECT_EQ(result.steps.size(), end.condition.empty() ? 2 : 1);
        EXPECT_TRUE(result.response.is_in_transaction);
        EXPECT_EQ(GetErrorCode(client, "COMMIT"), has_conflict ? "SQLITE_BUSY_SNAPSHOT" : "");
        EXPECT_EQ(QueryInteger(cluster, kReadFirst), has_conflict ? 100 : 1);
      };
      RunWithItems(test, MakeLimitedOptions());
    }
  }
}

TEST(TransactionEnd, EverySuccessfulEndWithoutAWriteSkipsTheValidation) {
  for (const std::string& sql :
       {std::string("/* tag */ COMMIT -- tag"), std::string("END TRANSACTION t1"),
        "COMMIT" + std::string(kMaxSqlBytes, ' ')}) {
    RunWithItems([&](TestCluster& cluster) {
      Client client(cluster, "us-0", "db");
      ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT", kReadFirst}));
      ASSERT_OK(cluster.ExecuteSql("us-0", {"UPDATE items SET value = 100"}));
      EXPECT_EQ(QueryInteger(client, {sql, kReadFirst}), 100);
    });
  }
}

TEST(TransactionEnd, ReadWhoseEndFailsKeepsItsTransaction) {
  for (const Step& end : ListFailingEnds()) {
    for (const char* node_id : {"us-0", "eu-0"}) {
      SCOPED_TRACE(fmt::format("{:.16} on {}", end.sql, node_id));
      const auto test = [&](TestCluster& cluster) {
        // The second iteration has a replica and the connections of a busy database.
        for (int iteration = 0; iteration < 2; ++iteration) {
          Client client(cluster, node_id, "db");
          ASSERT_OK_AND_ASSIGN(
              const QueryResult result,
              client.SendRequest({{{{.sql = "BEGIN"}, {.sql = kReadFirst}, end}}, {1min}}));
          EXPECT_EQ(result.steps.size(), end.condition.empty() ? 3 : 2);
          EXPECT_TRUE(result.response.is_in_transaction);
          ASSERT_OK(client.ExecuteSql({"UPDATE items SET value = 1"}));
          ASSERT_OK(client.ExecuteSql({"ROLLBACK"}));
          for (int index = 0; index < 40; ++index) {
            EXPECT_EQ(QueryInteger(client, {kReadFirst}, {1min}), 0);
            SleepFor(20ms);
          }
        }
      };
      RunWithItems(test, MakeLimitedOptions());
    }
  }
}

TEST(TransactionEnd, StreamedReadWhoseEndFailsAbortsItsStream) {
  const auto test = [](TestCluster& cluster) {
    Client client(cluster, "us-0", "db");
    const ResultSink sink{[](std::string_view) { return Status(); }};
    const Program program = MakeProgram(
        {"BEGIN", "SELECT zeroblob(100000)", "COMMIT /*" + std::string(kMaxSqlBytes, ' ') + "*/"});
    EXPECT_TRUE(client.ExecuteQuery({program}, &sink).HasError(ErrorCode::kStreamExpired));
    EXPECT_FALSE(client.ExecuteSql({"UPDATE items SET value = 1"}));
    ASSERT_OK(client.ExecuteSql({"ROLLBACK"}));
    EXPECT_EQ(QueryInteger(client, {kReadFirst}), 0);
  };
  RunWithItems(test, MakeLimitedOptions());
}

TEST(TransactionEnd, CommitOfAnAbortedConcurrentTransactionFails) {
  for (const char* node_id : {"us-0", "eu-0"}) {
    for (const std::vector<std::string>& request :
         {std::vector<std::string>{"COMMIT"}, {"COMMIT", kReadFirst}}) {
      const auto test = [&](TestCluster& cluster) {
        WarmReplica(cluster);
        Client client(cluster, node_id, "db");
        ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT", kReadFirst}));
        ASSERT_EQ(GetErrorCode(client, "SELECT randomblob(30000000) FROM items"), "SQLITE_NOMEM");
        ASSERT_EQ(GetErrorCode(client, kReadFirst), "SQLITE_ABORT");
        ASSERT_OK(cluster.ExecuteSql("us-0", {"UPDATE items SET value = 1"}));
        ASSERT_OK_AND_ASSIGN(const QueryResult result, client.SendRequest({MakeProgram(request)}));
        EXPECT_EQ(result.steps.at(0).error_code, "SQLITE_ABORT");
        EXPECT_TRUE(result.steps.at(0).error_message.contains("SQLITE_NOMEM"));
        EXPECT_FALSE(result.response.is_in_transaction);
      };
      RunWithItems(test, MakeLimitedOptions());
    }
  }
}

TEST(TransactionEnd, ConflictHasTheMessageOfALockedDatabase) {
  RunWithItems([](TestCluster& cluster) {
    Client client(cluster, "us-0", "db");
    ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT", kReadFirst}));
    ASSERT_OK(cluster.ExecuteSql("us-0", {"UPDATE items SET value = 1"}));
    ASSERT_OK_AND_ASSIGN(const QueryResult result,
                         client.SendRequest({MakeProgram({kInsertItem, "COMMIT"})}));
    ASSERT_EQ(result.steps.size(), 2);
    for (const StepResult& step : result.steps)
      EXPECT_TRUE(step.error_message.starts_with("database is locked: ")) << step.error_message;
  });
}

TEST(TemporaryState, IsKeptAlthoughNoSqlTextShowsIt) {
  const std::string query = "SELECT count(*) FROM sqlite_temp_schema";
  const TestClusterOptions options{.regions = {"us", "eu"}};
  for (const char* node_id : {"us-0", "eu-0"}) {
    const auto test = [&](TestCluster& cluster) {
      Client client(cluster, node_id, "db");
      const int64_t table_count = QueryInteger(client, {"ANALYZE temp", query});
      ASSERT_GT(table_count, 0);
      SleepFor(2 * options.database.idle_transaction_timeout);
      EXPECT_EQ(QueryInteger(client, {query}), table_count);
      SleepFor(2 * options.database.idle_session_timeout);
      EXPECT_TRUE(client.ExecuteSql({query}).HasError(ErrorCode::kStreamExpired));
    };
    RunWithItems(test, options);
  }
}

TEST(TransactionUpgrade, RepeatsADeferredBeginUnderQueryOnly) {
  const std::string large_sql = fmt::format("SELECT '{}'", std::string(kMiB, 'x'));
  for (const bool is_first : {false, true}) {
    RunWithItems([&](TestCluster& cluster) {
      SetConcurrentMode(cluster);
      Client client(cluster, "us-0", "db");
      ASSERT_OK(client.ExecuteSql({"PRAGMA query_only = ON"}));
      if (is_first) {
        ASSERT_OK(client.ExecuteSql({"BEGIN", large_sql}));
      } else {
        ASSERT_OK(client.ExecuteSql({"BEGIN", kReadFirst}));
        ASSERT_OK(client.ExecuteSql({large_sql}));
      }
      EXPECT_TRUE(IsWriteLockHeld(cluster));
    });
  }
}

TEST(TransactionUpgrade, RepeatsADeferredBeginOnAnEmptyFile) {
  RunWithCluster({.nodes_per_region = 1}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CallAdministration(
        "us-0", &Administration::CreateDatabase, "db",
        DatabaseSettings{.transaction_mode = TransactionMode::kConcurrent}));
    Client client(cluster, "us-0", "db");
    EXPECT_EQ(QueryInteger(client, {"BEGIN", "PRAGMA page_count"}), 0);
    ASSERT_OK(client.ExecuteSql({"CREATE TABLE t(value)"}));
    EXPECT_OK(client.ExecuteSql({"COMMIT"}));
  });
}

}  // namespace
}  // namespace wakedb
