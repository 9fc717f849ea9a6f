#include <absl/strings/str_join.h>

#include "tests/database/transaction_fixture.h"

namespace wakedb {
namespace {

using namespace transaction_fixture;

constexpr Duration kLogDelay = 400ms;

// Starts commits that stay unconfirmed for kLogDelay.
class SlowCommits {
 public:
  explicit SlowCommits(TestCluster& cluster) : cluster_(cluster) {
    // Only then do writers report their rowids.
    EXPECT_OK(cluster.ExecuteSql("us-0", {"BEGIN IMMEDIATE"}));
    EXPECT_OK(cluster.ExecuteSql("us-0", {"UPDATE items SET value = 0"}));
    cluster.GetBucket("us").SetInterceptor([](const InterceptedRequest& request, RequestBehavior&) {
      if (IsPut(request, "log/")) SleepFor(kLogDelay);
    });
  }

  void StartCommit(const std::string& sql) {
    tasks_.SpawnTask([this, sql] { EXPECT_OK(cluster_.ExecuteSql("us-0", {sql})); });
    SleepFor(1ms);
  }

 private:
  TestCluster& cluster_;
  TaskGroup tasks_;
};

TEST(LockingTransaction, HoldsOnlyAResponseThatDependsOnAnUnconfirmedCommit) {
  struct Case {
    std::string unconfirmed_sql;
    std::string sql;
    bool is_held;
  };
  const std::string update_first = "UPDATE items SET value = 1 WHERE id = 1";
  const Case cases[] = {
      {update_first, kReadSecond, false},
      {update_first, "UPDATE items SET value = value + 1 WHERE id = 1", false},
      {update_first, "SELECT random(), unixepoch('subsec')", false},
      {kInsertReturning, kInsertReturning, false},
      {update_first, kReadFirst, true},
      {update_first, "UPDATE items SET value = 2 WHERE value = 1", true},
      {update_first, "SELECT abs(-9223372036854775807 - value) FROM items", true},
      {update_first, "PRAGMA data_version", true},
      {kInsertReturning, kCountItems, true},
      {kInsertReturning, "INSERT INTO items VALUES (3, 0)", true},
      {"INSERT INTO items VALUES (3, 0)", kInsertReturning, true},
      {"INSERT INTO items VALUES (900, 0), (NULL, 0)", kInsertReturning, true},
      {"DELETE FROM items WHERE id = 2", kInsertReturning, true},
      {"CREATE TABLE other(value)", "SELECT * FROM other", true},
  };
  for (const auto& [unconfirmed_sql, sql, is_held] : cases) {
    for (const char* begin : {"BEGIN", "BEGIN IMMEDIATE"}) {
      SCOPED_TRACE(fmt::format("{} after {} and {}", sql, unconfirmed_sql, begin));
      RunWithItems([&](TestCluster& cluster) {
        SlowCommits commits(cluster);
        Client client(cluster, "us-0", "db");
        const Lsn confirmed_lsn = client.ExecuteSql({kCountItems}).value().response.token.lsn;
        commits.StartCommit(unconfirmed_sql);
        const TimePoint start_time = GetTime();
        ASSERT_OK(client.ExecuteSql({begin, "SELECT 1 FROM items WHERE id = 1"}));
        ASSERT_OK_AND_ASSIGN(const QueryResult result, client.SendRequest({MakeProgram({sql})}));
        EXPECT_EQ(GetTime() - start_time > kLogDelay / 2, is_held);
        EXPECT_EQ(result.response.token.lsn, confirmed_lsn + is_held);
        ASSERT_OK(client.ExecuteSql({"COMMIT"}));
        EXPECT_GT(GetTime() - start_time, kLogDelay / 2);
      });
    }
  }
}

TEST(LockingTransaction, AllResultsHoldAtOneConfirmedState) {
  RunWithItems([](TestCluster& cluster) {
    SlowCommits commits(cluster);
    commits.StartCommit("UPDATE items SET value = 1");
    SleepFor(kLogDelay / 2);
    commits.StartCommit("UPDATE items SET value = 0 WHERE id = 1");
    Client client(cluster, "us-0", "db");
    ASSERT_OK_AND_ASSIGN(const QueryResult first,
                         client.ExecuteSql({"BEGIN IMMEDIATE", kReadFirst}));
    const Lsn initial_lsn = first.response.token.lsn;
    while (QueryInteger(cluster, kReadSecond) == 0) SleepFor(5ms);
    // The confirmed state has this statement's result too, but no longer that of the first.
    ASSERT_OK_AND_ASSIGN(const QueryResult second, client.ExecuteSql({kReadSecond}));
    EXPECT_EQ(second.response.token.lsn, initial_lsn + 2);
  });
}

TEST(LockingTransaction, StatisticsAreThoseOfTheConfirmedState) {
  RunWithItems([](TestCluster& cluster) {
    SlowCommits commits(cluster);
    commits.StartCommit("INSERT INTO items(value) SELECT 0 FROM items, items");
    Client client(cluster, "us-0", "db");
    ASSERT_OK_AND_ASSIGN(const QueryResult result,
                         client.ExecuteSql({"BEGIN IMMEDIATE", "SELECT 1 FROM items WHERE value"}));
    EXPECT_EQ(result.steps.back().summary.rows_read, 2);
  });
}

TEST(LockingTransaction, ShadowLeavesNoPragmaInThePool) {
  RunWithItems([](TestCluster& cluster) {
    SlowCommits commits(cluster);
    commits.StartCommit(kInsertItem);
    Client client(cluster, "us-0", "db");
    ASSERT_OK(client.ExecuteSql({"PRAGMA foreign_keys = OFF"}));
    ASSERT_OK(client.ExecuteSql({"BEGIN IMMEDIATE", kReadFirst}));
    ASSERT_OK(client.ExecuteSql({"COMMIT"}));
    std::list<Client> others;
    for (int index = 0; index < 4; ++index) {
      EXPECT_EQ(QueryInteger(others.emplace_back(cluster, "us-0", "db"),
                             {"BEGIN", "PRAGMA foreign_keys"}),
                1);
    }
  });
}

TEST(ConcurrentTransaction, OpenTransactionsBlockNobodyAndKeepTheirRowids) {
  for (const std::string suffix : {"", "AUTOINCREMENT"}) {
    RunWithItems([&](TestCluster& cluster) {
      ASSERT_OK(
          cluster.ExecuteSql("us-0", {"CREATE TABLE t(id INTEGER PRIMARY KEY " + suffix + ", v)"}));
      const std::string insert = "INSERT INTO t(v) VALUES (random()) RETURNING id";
      Client first(cluster, "us-0", "db");
      Client second(cluster, "us-0", "db");
      EXPECT_EQ(QueryInteger(first, {"BEGIN CONCURRENT", insert}), 1);
      const int64_t value = QueryInteger(first, {"SELECT v FROM t WHERE id = 1"});
      EXPECT_EQ(QueryInteger(second, {"BEGIN CONCURRENT TRANSACTION", insert}), 2);
      EXPECT_EQ(QueryInteger(cluster, insert), 3);
      EXPECT_EQ(QueryInteger(first, {insert}), 4);
      ASSERT_OK(second.ExecuteSql({"COMMIT"}));
      EXPECT_EQ(QueryInteger(first, {"COMMIT", "SELECT last_insert_rowid()"}), 4);
      EXPECT_EQ(QueryInteger(cluster, "SELECT sum(id) FROM t"), 10);
      EXPECT_EQ(QueryInteger(cluster, "SELECT v FROM t WHERE id = 1"), value);

      // Without an open transaction, the rowids are SQLite's.
      EXPECT_EQ(QueryInteger(first, {"BEGIN CONCURRENT", insert}), 5);
      ASSERT_OK(first.ExecuteSql({"ROLLBACK", "DELETE FROM t"}));
      EXPECT_EQ(QueryInteger(first, {"BEGIN CONCURRENT", insert}), suffix.empty() ? 1 : 5);
    });
  }
}

TEST(ConcurrentTransaction, ChangedResultIsAConflictThatCommitsNothing) {
  const std::pair<std::string, std::string> cases[] = {
      {kReadFirst, "UPDATE items SET value = 5 WHERE id = 1"},
      {kCountItems, kInsertItem},
      {"UPDATE items SET value = 9 WHERE id = 1", "DELETE FROM items WHERE id = 1"},
      {"INSERT INTO items VALUES (7, 0)", "INSERT INTO items VALUES (7, 0)"},
      {kInsertReturning, "INSERT INTO items VALUES (3, 0)"},
      {"SELECT * FROM items", "ALTER TABLE items ADD COLUMN other"},
  };
  for (const auto& [sql, other_sql] : cases) {
    for (const std::string last_sql : {"COMMIT", "CREATE TABLE other(value)"}) {
      SCOPED_TRACE(fmt::format("{} before {}", sql, last_sql));
      RunWithItems([&](TestCluster& cluster) {
        SetConcurrentMode(cluster);
        Client client(cluster, "us-0", "db");
        ASSERT_OK(client.ExecuteSql({"BEGIN IMMEDIATE", sql}));
        ASSERT_OK(client.ExecuteSql({"UPDATE items SET value = 1 WHERE id = 2"}));
        ASSERT_OK(cluster.ExecuteSql("us-0", {other_sql}));
        EXPECT_EQ(GetErrorCode(client, last_sql), "SQLITE_BUSY_SNAPSHOT");
        if (last_sql != "COMMIT") {
          EXPECT_EQ(GetErrorCode(client, kInsertItem), "SQLITE_BUSY_SNAPSHOT");
        }
        ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
        EXPECT_EQ(GetErrorCode(client, "ROLLBACK"), "");
        EXPECT_EQ(QueryInteger(client, {kReadSecond}), 0);
      });
    }
  }
}

TEST(ConcurrentTransaction, GuardedStepReportsTheConflict) {
  RunWithItems([](TestCluster& cluster) {
    Client client(cluster, "us-0", "db");
    ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT", kCountItems}));
    ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
    using enum ConditionTerm::Kind;
    const Step step{.sql = "CREATE TABLE other(value)", .condition = {{kIsAutocommit}, {kNot}}};
    ASSERT_OK_AND_ASSIGN(const QueryResult result, client.SendRequest({{{step, step}}}));
    ASSERT_EQ(result.steps.size(), 1);
    EXPECT_EQ(result.steps[0].error_code, "SQLITE_BUSY_SNAPSHOT");
  });
}

TEST(ConcurrentTransaction, WithoutAWriteItKeepsItsSnapshotUnlessAReadNeedsANewerOne) {
  RunWithItems([](TestCluster& cluster) {
    SetConcurrentMode(cluster);
    Client client(cluster, "us-0", "db");
    ASSERT_OK(client.ExecuteSql({"BEGIN"}));
    ASSERT_OK(cluster.ExecuteSql("us-0", {"UPDATE items SET value = 1"}));
    EXPECT_EQ(QueryInteger(client, {kReadFirst}), 1);
    ASSERT_OK_AND_ASSIGN(const QueryResult update,
                         cluster.ExecuteSql("us-0", {"UPDATE items SET value = 2 WHERE id = 2"}));
    EXPECT_EQ(QueryInteger(client, {kReadSecond}, {.min_token = update.response.token}), 2);
    ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
    SleepFor(20ms);
    EXPECT_EQ(QueryInteger(client, {"/*+ max_staleness_ms=10 */" + kCountItems}), 3);
    ASSERT_OK(cluster.ExecuteSql("us-0", {"UPDATE items SET value = 3"}));
    EXPECT_EQ(QueryInteger(client, {kReadFirst}), 1);
    ASSERT_OK(client.ExecuteSql({"COMMIT"}));
  });
}

TEST(ConcurrentTransaction, TakesTheLockForWhatItCannotRecord) {
  const std::string large_sql = fmt::format("SELECT '{}'", std::string(kMiB, 'x'));
  // The trigger leaves a gap before each of its rowids.
  const std::string many_rowids_sql =
      "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 40000) "
      "INSERT INTO parents SELECT i FROM n";
  for (const std::string& sql : {large_sql, many_rowids_sql, std::string("DROP TABLE parents")}) {
    for (const bool is_first : {false, true}) {
      RunWithItems([&](TestCluster& cluster) {
        ASSERT_OK(cluster.ExecuteSql(
            "us-0", {"CREATE TABLE parents(value)", "CREATE TABLE children(value)",
                     "CREATE TRIGGER copy AFTER INSERT ON parents BEGIN "
                     "INSERT INTO children(rowid) VALUES (3 * new.value), (NULL); END"}));
        Client client(cluster, "us-0", "db");
        if (is_first) {
          ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT", kInsertItem, sql}));
        } else {
          ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT", kInsertItem}));
          ASSERT_OK(client.ExecuteSql({sql}));
        }
        TaskGroup tasks;
        tasks.SpawnTask([&] { EXPECT_EQ(QueryInteger(cluster, kInsertReturning), 4); });
        SleepFor(1s);
        EXPECT_EQ(QueryInteger(client, {kCountItems, "COMMIT", kCountItems}), 3);
      });
    }
  }
}

TEST(ConcurrentTransaction, StreamedResultsAreValidated) {
  for (const bool has_conflict : {false, true}) {
    RunWithItems([&](TestCluster& cluster) {
      Client client(cluster, "us-0", "db");
      size_t chunk_count = 0;
      const ResultSink sink{[&](std::string_view) {
        ++chunk_count;
        return Status();
      }};
      ASSERT_OK(client.ExecuteQuery(
          {MakeProgram(
              {"BEGIN CONCURRENT", "SELECT value, zeroblob(100000) FROM items", kInsertItem})},
          &sink));
      EXPECT_EQ(chunk_count, 2);
      ASSERT_OK(cluster.ExecuteSql("us-0", {has_conflict ? "UPDATE items SET value = 1 WHERE id = 1"
                                                         : "PRAGMA user_version = 1"}));
      EXPECT_EQ(GetErrorCode(client, "COMMIT"), has_conflict ? "SQLITE_BUSY_SNAPSHOT" : "");
    });
  }
}

TEST(ConcurrentTransaction, SlowTransactionDoesNotStarve) {
  for (const bool has_concurrent_rival : {false, true}) {
    RunWithItems([&](TestCluster& cluster) {
      const auto try_increment = [&](Duration delay) {
        Client client(cluster, "us-0", "db");
        const int64_t value = QueryInteger(client, {"BEGIN CONCURRENT", kReadFirst});
        SleepFor(delay);
        return client
            .ExecuteSql(
                {fmt::format("UPDATE items SET value = {} WHERE id = 1", value + 1), "COMMIT"})
            .has_value();
      };
      int64_t increment_count = 1;
      bool is_finished = false;
      TaskGroup tasks;
      tasks.SpawnTask([&] {
        while (!is_finished) {
          increment_count +=
              has_concurrent_rival
                  ? try_increment(0ms)
                  : cluster.ExecuteSql("us-0", {"UPDATE items SET value = value + 1"}).has_value();
        }
      });
      int attempt_count = 1;
      while (!try_increment(500ms) && attempt_count < 10) ++attempt_count;
      is_finished = true;
      tasks.JoinAll();
      EXPECT_EQ(attempt_count, 4);
      EXPECT_EQ(QueryInteger(cluster, kReadFirst), increment_count);
    });
  }
}

TEST(ConcurrentTransaction, AttemptsWithDifferentTextDoNotStarve) {
  const std::function<std::string(int id, int attempt)> query_makers[] = {
      [](int id, int attempt) { return fmt::format("id = {} /* trace {} */", id, attempt); },
      [](int id, int attempt) { return fmt::format("id = {} AND id > -{}.5", id, attempt); },
      [](int id, int attempt) {
        return fmt::format("id IN ({}{})", id,
                           absl::StrJoin(std::vector<std::string>(attempt, ", 0"), ""));
      }};
  for (const auto& make_condition : query_makers) {
    SCOPED_TRACE(make_condition(1, 1));
    RunWithItems([&](TestCluster& cluster) {
      int next_attempt = 0;
      const auto try_copy = [&](int id) {
        Client client(cluster, "us-0", "db");
        QueryInteger(client, {"BEGIN CONCURRENT", "SELECT value FROM items WHERE " +
                                                      make_condition(id, ++next_attempt)});
        SleepFor(500ms);
        return client.ExecuteSql({kInsertItem, "COMMIT"}).has_value();
      };
      bool is_finished = false;
      TaskGroup tasks;
      tasks.SpawnTask([&] {
        while (!is_finished)
          EXPECT_OK(
              cluster.ExecuteSql("us-0", {"UPDATE items SET value = value + 1 WHERE id = 1"}));
      });
      // The successes of an equally slow transaction with the same SQL must not hide the losses.
      int attempt_count = 1;
      while (try_copy(2) && !try_copy(1) && attempt_count < 10) ++attempt_count;
      is_finished = true;
      EXPECT_EQ(attempt_count, 4);
    });
  }
}

TEST(ConcurrentTransaction, ProtectionFromStarvationSparesOtherRows) {
  RunWithItems([](TestCluster& cluster) {
    for (int attempt = 0; attempt < 3; ++attempt) {
      Client client(cluster, "us-0", "db");
      ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT", kReadFirst, kInsertItem}));
      ASSERT_OK(cluster.ExecuteSql("us-0", {"UPDATE items SET value = value + 1"}));
      SleepFor(600ms);
      ASSERT_EQ(GetErrorCode(client, "COMMIT"), "SQLITE_BUSY_SNAPSHOT");
    }
    for (const std::string& sql : {kReadSecond, kReadFirst}) {
      Client client(cluster, "us-0", "db");
      ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT", sql, kInsertItem}));
      EXPECT_EQ(IsWriteLockHeld(cluster), sql == kReadFirst);
    }
  });
}

TEST(ConcurrentTransaction, RetryOnTheSameStreamTakesNoLock) {
  RunWithItems([](TestCluster& cluster) {
    Client client(cluster, "us-0", "db");
    ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT", kReadFirst, kInsertItem}));
    ASSERT_OK(cluster.ExecuteSql("us-0", {"UPDATE items SET value = 1"}));
    ASSERT_EQ(GetErrorCode(client, "COMMIT"), "SQLITE_BUSY_SNAPSHOT");
    ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT", kInsertItem}));
    EXPECT_FALSE(IsWriteLockHeld(cluster));
    EXPECT_EQ(QueryInteger(client, {"COMMIT", kCountItems}), 3);
  });
}

TEST(ConcurrentTransaction, FailedCommitHoldsItsSessionNoLongerThanATransaction) {
  TestClusterOptions options;
  options.database.max_bound_sessions = 1;
  for (const std::string& next_sql : {std::string("ROLLBACK"), kInsertItem}) {
    const auto test = [&](TestCluster& cluster) {
      Client client(cluster, "us-0", "db");
      ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT", kReadFirst, kInsertItem}));
      const QueryRequest update{.program = MakeProgram({"UPDATE items SET value = 1"}),
                                .closes_session = true};
      ASSERT_OK(Client(cluster, "us-0", "db").SendRequest(update));
      ASSERT_EQ(GetErrorCode(client, "COMMIT"), "SQLITE_BUSY_SNAPSHOT");
      SleepFor(options.database.idle_transaction_timeout + 1s);
      EXPECT_OK(cluster.ExecuteSql("us-0", {"BEGIN IMMEDIATE", "ROLLBACK"}));
      EXPECT_EQ(GetErrorCode(client, next_sql), "");
      EXPECT_EQ(QueryInteger(cluster, kCountItems), next_sql == kInsertItem ? 3 : 2);
    };
    RunWithItems(test, options);
  }
}

TEST(ConcurrentTransaction, EndWithoutAWriteNeverConflicts) {
  for (const char* setup : {"SELECT 1", "PRAGMA query_only = 1"}) {
    RunWithItems([&](TestCluster& cluster) {
      SetConcurrentMode(cluster);
      Client client(cluster, "us-0", "db");
      ASSERT_OK(client.ExecuteSql({setup}));
      ASSERT_EQ(QueryInteger(client, {"BEGIN", kReadFirst}), 0);
      ASSERT_OK(cluster.ExecuteSql("us-0", {"UPDATE items SET value = 1"}));
      ASSERT_OK_AND_ASSIGN(const QueryResult result, client.ExecuteSql({"COMMIT", kReadFirst}));
      EXPECT_EQ(result.GetInteger(), 1);
      EXPECT_FALSE(result.response.is_in_transaction);
    });
  }
}

TEST(ConcurrentTransaction, CommitThatFailsDoesNotSkipTheValidation) {
  RunWithItems([](TestCluster& cluster) {
    Client client(cluster, "us-0", "db");
    ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT", kReadFirst}));
    ASSERT_OK(cluster.ExecuteSql("us-0", {"UPDATE items SET value = 1"}));
    ASSERT_OK(client.SendRequest({MakeProgram({"COMMIT; SELECT 1", "ROLLBACK TO a", "VACUUM"})}));
    EXPECT_EQ(GetErrorCode(client, kReadFirst), "SQLITE_BUSY_SNAPSHOT");
  });
}

TEST(ConcurrentTransaction, EndWithATokenThatSqliteRefusesLosesNoUpdate) {
  for (const char* sql : {"\vCOMMIT", "ROLLBACK\vTRANSACTION", "END /*"}) {
    for (const Step::Kind kind : {Step::Kind::kExecute, Step::Kind::kSequence}) {
      SCOPED_TRACE(sql);
      RunWithItems([&](TestCluster& cluster) {
        Client client(cluster, "us-0", "db");
        ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT", kReadFirst}));
        ASSERT_OK(cluster.ExecuteSql("us-0", {"UPDATE items SET value = 100"}));
        Program program = MakeProgram({sql, "SELECT 2"});
        program.steps.front().kind = kind;
        if (client.SendRequest({program}).value().response.is_in_transaction) {
          EXPECT_FALSE(client.ExecuteSql({"UPDATE items SET value = 1", "COMMIT"}));
        }
        EXPECT_EQ(QueryInteger(cluster, kReadFirst), 100);
      });
    }
  }
}

TEST(ConcurrentTransaction, ChangedDescriptionIsNoConflict) {
  RunWithItems([](TestCluster& cluster) {
    Client client(cluster, "us-0", "db");
    ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT"}));
    ASSERT_OK(client.SendRequest({{{{Step::Kind::kDescribe, "SELECT * FROM items"}}}}));
    ASSERT_OK(cluster.ExecuteSql("us-0", {"ALTER TABLE items ADD other"}));
    EXPECT_EQ(QueryInteger(client, {kCountItems}), 2);
    EXPECT_OK(client.ExecuteSql({"COMMIT"}));
  });
}

TEST(ConcurrentTransaction, FirstOfAPrimarySkipsTheRowidOfAnUnconfirmedInsert) {
  RunWithItems([](TestCluster& cluster) {
    TaskGroup tasks;
    tasks.SpawnTask([&] { EXPECT_OK(cluster.ExecuteSql("us-0", {kInsertItem})); });
    SleepFor(1ms);
    Client client(cluster, "us-0", "db");
    EXPECT_EQ(QueryInteger(client, {"BEGIN CONCURRENT", kInsertReturning}), 4);
    EXPECT_OK(client.ExecuteSql({"COMMIT"}));
  });
}

TEST(ReplicaTransaction, OnlyTheProofAndTheCommitCrossRegions) {
  RunWithReplica([](TestCluster& cluster) {
    for (const Duration bound : {0s, 5s}) {
      Client client(cluster, "eu-0", "db");
      const TimePoint start_time = GetTime();
      ASSERT_OK_AND_ASSIGN(const QueryResult read,
                           client.ExecuteSql({"BEGIN IMMEDIATE", kReadFirst}, {bound}));
      EXPECT_TRUE(read.response.is_replica);
      const int64_t rowid = QueryInteger(client, {kInsertReturning}, {bound});
      ASSERT_OK(client.ExecuteSql({"UPDATE items SET value = 5 WHERE id = 2"}, {bound}));
      EXPECT_EQ((GetTime() - start_time) / kRoundTrip, bound > 0s ? 0 : 1);
      EXPECT_GT(QueryInteger(cluster, kInsertReturning), rowid);
      const TimePoint commit_time = GetTime();
      ASSERT_OK(client.ExecuteSql({"COMMIT"}));
      EXPECT_EQ((GetTime() - commit_time) / kRoundTrip, 1);
      EXPECT_EQ(QueryInteger(cluster, fmt::format("{} WHERE id = {}", kCountItems, rowid)), 1);
    }
  });
}

TEST(ReplicaTransaction, ReadsTheLatestCommitAndConflictsWithALaterOne) {
  RunWithReplica([](TestCluster& cluster) {
    const std::string increment = "UPDATE items SET value = value + 1 WHERE id = 1";
    Client client(cluster, "eu-0", "db");
    ASSERT_OK(cluster.ExecuteSql("us-0", {increment}));
    EXPECT_EQ(QueryInteger(client, {"BEGIN", kInsertItem, kReadFirst}), 1);
    ASSERT_OK(cluster.ExecuteSql("us-0", {increment}));
    EXPECT_EQ(GetErrorCode(client, "COMMIT"), "SQLITE_BUSY_SNAPSHOT");
    EXPECT_EQ(QueryInteger(client, {"ROLLBACK", kCountItems}), 2);
  });
}

TEST(ReplicaTransaction, StricterStatementDoesNotUseAStaleSnapshot) {
  for (const Duration bound : {0ms, 10ms}) {
    RunWithReplica([&](TestCluster& cluster) {
      ASSERT_OK(cluster.ExecuteSql("us-0", {"UPDATE items SET value = 1 WHERE id = 2"}));
      SleepFor(20ms);
      Client client(cluster, "eu-0", "db");
      EXPECT_EQ(QueryInteger(client, {"BEGIN", kReadFirst}, {1min}), 0);
      EXPECT_EQ(QueryInteger(client, {kReadSecond}, {bound}), 1);
    });
  }
}

TEST(ReplicaTransaction, RowidRevealsNoExplicitRowidOfAnOpenTransaction) {
  RunWithReplica([](TestCluster& cluster) {
    Client first(cluster, "eu-0", "db");
    ASSERT_OK(first.ExecuteSql({"BEGIN"}));
    SleepFor(3s);  // The replica's blocks expire.
    EXPECT_EQ(QueryInteger(first, {"INSERT INTO items VALUES (700, 0)", kInsertReturning}), 701);
    Client second(cluster, "eu-0", "db");
    EXPECT_EQ(
        QueryInteger(second, {"BEGIN", "INSERT INTO items VALUES (900, 0)", kInsertReturning}),
        901);
  });
}

TEST(ReplicaTransaction, ContinuesOnTheNextPrimaryWhenItsReplicaIsDropped) {
  RunWithReplica([](TestCluster& cluster) {
    Client client(cluster, "eu-0", "db");
    const int64_t rowid = QueryInteger(client, {"BEGIN", kInsertReturning});
    ASSERT_OK(
        cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kAll));
    ASSERT_OK_AND_ASSIGN(const QueryResult read, client.ExecuteSql({"SELECT max(id) FROM items"}));
    EXPECT_FALSE(read.response.is_replica);
    EXPECT_EQ(read.GetInteger(), rowid);
    // It still holds no lock.
    ASSERT_OK(cluster.ExecuteSql("us-0", {"UPDATE items SET value = 1"}));
    EXPECT_EQ(QueryInteger(client, {"COMMIT", kCountItems}), 3);
  });
}

TEST(ReplicaTransaction, EndsWithTheConcurrentMode) {
  RunWithReplica([](TestCluster& cluster) {
    ASSERT_OK(cluster.CallAdministration(
        "us-0", &Administration::UpdateDatabase, "db",
        DatabaseSettings{.transaction_mode = TransactionMode::kLocking}));
    ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
    SleepFor(2s);
    ASSERT_OK_AND_ASSIGN(const QueryResult read,
                         cluster.ExecuteSql("eu-0", {"BEGIN IMMEDIATE", kReadFirst}));
    EXPECT_FALSE(read.response.is_replica);
  });
}

TEST(ReplicaTransaction, DoesNotStarveBehindLocalWriters) {
  RunWithReplica([](TestCluster& cluster) {
    bool is_finished = false;
    TaskGroup tasks;
    tasks.SpawnTask([&] {
      while (!is_finished)
        ASSERT_OK(cluster.ExecuteSql("us-0", {"UPDATE items SET value = value + 1"}));
    });
    int attempt_count = 0;
    for (; !is_finished && attempt_count < 10; ++attempt_count) {
      Client client(cluster, "eu-0", "db");
      is_finished =
          client.ExecuteSql({"BEGIN", kReadFirst}) && client.ExecuteSql({kInsertItem, "COMMIT"});
    }
    EXPECT_TRUE(std::exchange(is_finished, true));
    EXPECT_GT(attempt_count, 3);
  });
}

}  // namespace
}  // namespace wakedb
