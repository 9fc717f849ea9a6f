// A concurrent transaction's times, random values and rowids in its repetition.

#include <set>

#include "tests/database/transaction_fixture.h"

namespace wakedb {
namespace {

using namespace transaction_fixture;

const std::string kNow = "CAST(unixepoch('subsec') * 1000 AS INTEGER)";
const std::string kInsertMessage = "INSERT INTO outbox(body) VALUES (0) RETURNING id";
const std::string kIncrement = "UPDATE items SET value = value + 1 WHERE id = 1";

std::string MakeBulkInsert(int row_count) {
  return fmt::format("INSERT INTO outbox(body) SELECT 0 FROM generate_series(1, {}) RETURNING id",
                     row_count);
}

// The second increment of item 1 inserts a row with the time and a random value into `outbox`.
void CreateOutbox(TestCluster& cluster) {
  ASSERT_OK(cluster.ExecuteSql(
      "us-0", {"CREATE TABLE outbox(id INTEGER PRIMARY KEY AUTOINCREMENT, body, tag)",
               "CREATE TRIGGER notify AFTER UPDATE ON items WHEN new.value = 2 BEGIN "
               "INSERT INTO outbox(body, tag) VALUES (" +
                   kNow + ", random()); END"}));
}

void RunWithOutbox(const std::function<void(TestCluster&)>& test, bool has_replica = false) {
  const auto create_and_run = [&](TestCluster& cluster) {
    CreateOutbox(cluster);
    SleepFor(1s);
    test(cluster);
  };
  has_replica ? RunWithReplica(create_and_run) : RunWithItems(create_and_run);
}

void DropCaches(TestCluster& cluster) {
  ASSERT_OK(
      cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kAll));
}

TEST(TransactionInputs, RunaheadNeitherRecordsNorConsumesATime) {
  RunWithItems([](TestCluster& cluster) {
    ASSERT_OK(cluster.ExecuteSql(
        "us-0", {"CREATE TABLE cold(id INTEGER PRIMARY KEY, body)",
                 "INSERT INTO cold SELECT value, randomblob(3000) FROM generate_series(1, 8000)"}));
    DropCaches(cluster);
    for (const int id : {1500, 4000, 6500}) {
      Client client(cluster, "us-0", "db");
      const int64_t time = QueryInteger(
          client,
          {"BEGIN CONCURRENT", fmt::format("SELECT length(body) FROM cold WHERE id = {}", id),
           "UPDATE items SET value = " + kNow + " WHERE id = 1 RETURNING value"});
      ASSERT_OK(client.ExecuteSql({"COMMIT"}));
      EXPECT_EQ(QueryInteger(cluster, kReadFirst), time);
    }
  });
}

TEST(TransactionInputs, TriggerThatFiresInOneExecutionShiftsNoInput) {
  for (const bool fires_first : {false, true}) {
    RunWithOutbox([&](TestCluster& cluster) {
      if (fires_first) {
        ASSERT_OK(cluster.ExecuteSql("us-0", {kIncrement}));
      }
      Client client(cluster, "us-0", "db");
      const int64_t start_time = QueryInteger(client, {"BEGIN CONCURRENT", "SELECT " + kNow});
      SleepFor(100ms);
      ASSERT_OK(client.ExecuteSql({kIncrement + " RETURNING random(), uuid()", kInsertMessage,
                                   "SELECT random(), randomblob(100), " + kNow}));
      SleepFor(100ms);
      const int64_t end_time = QueryInteger(client, {"SELECT " + kNow});
      ASSERT_OK(cluster.ExecuteSql("us-0", {kIncrement}));
      ASSERT_OK(client.ExecuteSql({"COMMIT"}));
      const int64_t time = QueryInteger(cluster, "SELECT max(body) FROM outbox");
      EXPECT_GT(time, start_time);
      if (!fires_first) {
        EXPECT_LT(time, end_time);
      }
    });
  }
}

TEST(TransactionInputs, TimeOfATriggerThatFiresOnlyAtCommitPrecedesLaterTimes) {
  RunWithOutbox([](TestCluster& cluster) {
    Client client(cluster, "us-0", "db");
    ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT", kIncrement}));
    SleepFor(100ms);
    const int64_t end_time = QueryInteger(client, {"SELECT " + kNow});
    ASSERT_OK(cluster.ExecuteSql("us-0", {kIncrement}));
    ASSERT_OK(client.ExecuteSql({"COMMIT"}));
    EXPECT_LT(QueryInteger(cluster, "SELECT body FROM outbox"), end_time);
  });
}

TEST(TransactionInputs, JournalDrawsNoRandomValueOfAStatement) {
  RunWithItems([](TestCluster& cluster) {
    Client client(cluster, "us-0", "db");
    // The first execution changes no byte in this UPDATE.
    ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT", "UPDATE items SET value = 0 WHERE id = 1",
                                 "INSERT INTO items(value) VALUES (uuid()) RETURNING value"}));
    ASSERT_OK(cluster.ExecuteSql("us-0", {kIncrement}));
    EXPECT_OK(client.ExecuteSql({"COMMIT"}));
  });
}

TEST(TransactionInputs, DuplicateColumnNamesDoNotDependOnTheCompilation) {
  RunWithItems([](TestCluster& cluster) {
    const std::string query =
        "SELECT * FROM (SELECT id, id, id, id, id, id, id FROM items LIMIT 1)";
    // The second text is not in the statement cache.
    ASSERT_OK_AND_ASSIGN(const QueryResult result,
                         cluster.ExecuteSql("us-0", {query, query + " LIMIT 1"}));
    EXPECT_EQ(result.steps.at(0).column_names, result.steps.at(1).column_names);
  });
}

TEST(RowidReservation, InsertThatOnlyTheCommitMakesSkipsIt) {
  RunWithOutbox([](TestCluster& cluster) {
    Client holder(cluster, "us-0", "db");
    Client client(cluster, "us-0", "db");
    EXPECT_EQ(QueryInteger(holder, {"BEGIN CONCURRENT", kInsertMessage}), 1);
    ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT", kIncrement}));
    ASSERT_OK(cluster.ExecuteSql("us-0", {kIncrement}));
    EXPECT_EQ(QueryInteger(client, {"COMMIT", "DELETE FROM outbox RETURNING id"}), 2);
    EXPECT_EQ(QueryInteger(holder, {"COMMIT", "SELECT id FROM outbox"}), 1);
  });
}

TEST(RowidReservation, DeletedExplicitRowidIsNotUsedAgain) {
  for (const bool is_reserved_first : {false, true}) {
    for (const int explicit_rowid : {1, 2}) {
      RunWithOutbox([&](TestCluster& cluster) {
        Client client(cluster, "us-0", "db");
        ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT", kReadFirst}));
        if (is_reserved_first) {
          EXPECT_EQ(QueryInteger(client, {kInsertMessage}), 1);
        }
        ASSERT_OK(cluster.ExecuteSql(
            "us-0", {fmt::format("INSERT INTO outbox(id) VALUES ({})", explicit_rowid),
                     "DELETE FROM outbox"}));
        if (!is_reserved_first) {
          EXPECT_EQ(QueryInteger(client, {kInsertMessage}), 1);
        }
        EXPECT_EQ(GetErrorCode(client, "COMMIT"),
                  explicit_rowid == 1 ? "SQLITE_BUSY_SNAPSHOT" : "");
      });
    }
  }
}

TEST(RowidReservation, RowidThatAnUpdateHasAssignedIsNotUsedAgain) {
  RunWithOutbox([](TestCluster& cluster) {
    Client client(cluster, "us-0", "db");
    EXPECT_EQ(QueryInteger(client, {"BEGIN CONCURRENT", kInsertMessage}), 1);
    ASSERT_OK(cluster.ExecuteSql(
        "us-0", {kInsertMessage, "UPDATE outbox SET id = 1", "DELETE FROM outbox"}));
    EXPECT_EQ(GetErrorCode(client, "COMMIT"), "SQLITE_BUSY_SNAPSHOT");
  });
}

TEST(RowidReservation, OutlastsTheReplacementOfLowerAndHigherRows) {
  const std::string replace = "REPLACE INTO outbox(id) SELECT id FROM outbox WHERE id % 2 = 0";
  for (const int commit_count : {1, 300}) {
    RunWithOutbox([&](TestCluster& cluster) {
      ASSERT_OK(cluster.ExecuteSql("us-0", {MakeBulkInsert(commit_count == 1 ? 200 : 2)}));
      Client client(cluster, "us-0", "db");
      ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT", kInsertMessage}));
      ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertMessage}));
      ASSERT_OK(cluster.ExecuteSql("us-0", std::vector<std::string>(commit_count, replace)));
      EXPECT_OK(client.ExecuteSql({"COMMIT"}));
    });
  }
}

TEST(RowidReservation, DoesNotSurviveARestore) {
  RunWithOutbox([](TestCluster& cluster) {
    const auto restore_commit = [&](const QueryResult& result) {
      ASSERT_OK(cluster.CallAdministration("us-0", &Administration::RestoreDatabase,
                                           ForkSource{"db", result.response.token}));
    };
    ASSERT_OK_AND_ASSIGN(const QueryResult unused, cluster.ExecuteSql("us-0", {kIncrement}));
    ASSERT_OK_AND_ASSIGN(const QueryResult used,
                         cluster.ExecuteSql("us-0", {kInsertMessage, "DELETE FROM outbox"}));
    restore_commit(unused);
    Client client(cluster, "us-0", "db");
    EXPECT_EQ(QueryInteger(client, {"BEGIN CONCURRENT", kInsertMessage}), 1);
    restore_commit(used);
    EXPECT_EQ(GetErrorCode(client, "COMMIT"), "SQLITE_BUSY_SNAPSHOT");
  });
}

TEST(RowidReservation, DoesNotMoveToAnotherTableWithItsRootPage) {
  const std::string columns = "(id INTEGER PRIMARY KEY AUTOINCREMENT, body)";
  // Each gives `outbox` the root page of `audit`.
  const std::vector<std::string> changes[] = {
      {"DROP TRIGGER write_audit", "DROP TABLE audit"},
      {"DROP TABLE unused", "VACUUM"},
  };
  for (const std::vector<std::string>& change : changes) {
    RunWithCluster({.nodes_per_region = 1}, [&](TestCluster& cluster) {
      ASSERT_OK(cluster.CallAdministration("us-0", &Administration::CreateDatabase, "db",
                                           DatabaseSettings{}));
      ASSERT_OK(cluster.ExecuteSql(
          "us-0", {change.back() == "VACUUM" ? "SELECT 1" : "PRAGMA auto_vacuum = FULL",
                   "CREATE TABLE orders" + columns, "CREATE TABLE unused(body)",
                   "CREATE TABLE audit" + columns, "CREATE TABLE outbox" + columns,
                   ("CREATE TRIGGER write_audit AFTER INSERT ON orders BEGIN "
                    "INSERT INTO audit(body) VALUES (0); END"),
                   ("CREATE TRIGGER write_outbox AFTER INSERT ON orders BEGIN "
                    "INSERT INTO outbox(body) VALUES (0); END"),
                   MakeBulkInsert(100), "DELETE FROM outbox"}));
      Client client(cluster, "us-0", "db");
      ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT", "INSERT INTO orders(body) VALUES (0)"}));
      ASSERT_OK(cluster.ExecuteSql("us-0", change));
      EXPECT_GT(QueryInteger(client, {"COMMIT", "SELECT id FROM outbox"}), 100);
    });
  }
}

TEST(RowidReservation, DoesNotMoveToATableThatReusesAFreedRootPage) {
  const std::string columns = "(id INTEGER PRIMARY KEY AUTOINCREMENT, body)";
  const std::string trigger =
      "CREATE TRIGGER write_outbox AFTER INSERT ON orders BEGIN "
      "INSERT INTO outbox(body) VALUES (-1); END";
  RunWithCluster({.nodes_per_region = 1}, [&](TestCluster& cluster) {
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::CreateDatabase, "db",
                                         DatabaseSettings{}));
    ASSERT_OK(cluster.ExecuteSql(
        "us-0", {"CREATE TABLE orders" + columns, "CREATE TABLE outbox" + columns, trigger,
                 MakeBulkInsert(100), "DELETE FROM outbox WHERE id < 100"}));
    Client client(cluster, "us-0", "db");
    ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT", "INSERT INTO orders(body) VALUES (0)"}));
    for (const std::string table : {"orders", "outbox"}) {
      ASSERT_OK(cluster.ExecuteSql(
          "us-0", {"CREATE TABLE copy" + columns, "INSERT INTO copy SELECT * FROM " + table,
                   "DROP TABLE " + table, "ALTER TABLE copy RENAME TO " + table}));
    }
    ASSERT_OK(cluster.ExecuteSql("us-0", {trigger}));
    EXPECT_GT(QueryInteger(client, {"COMMIT", "SELECT id FROM outbox WHERE body = -1"}), 100);
  });
}

TEST(RowidReservation, ReplicaUsesNoBlockOfARootPagesFormerTable) {
  const auto test = [](TestCluster& cluster) {
    ASSERT_OK(cluster.ExecuteSql(
        "us-0", {"CREATE TABLE unused(body)", "CREATE TABLE orders(id INTEGER PRIMARY KEY)",
                 "CREATE TABLE events(id INTEGER PRIMARY KEY AUTOINCREMENT)", "DROP TABLE unused",
                 "INSERT INTO events VALUES (1000)", "DELETE FROM events"}));
    const auto insert_rows = [&](const std::string& table) {
      for (int index = 0; index < 10; ++index) {
        Client client(cluster, "eu-0", "db");
        ASSERT_OK(client.ExecuteSql({"BEGIN", "INSERT INTO " + table + " VALUES (NULL)"}));
        EXPECT_OK(client.ExecuteSql({"COMMIT"}));
      }
    };
    insert_rows("orders");
    ASSERT_OK(cluster.ExecuteSql("us-0", {"VACUUM"}));
    insert_rows("events");
    EXPECT_GT(QueryInteger(cluster, "SELECT min(id) FROM events"), 1000);
  };
  RunWithOutbox(test, /*has_replica=*/true);
}

TEST(RowidReservation, ReplicaSkipsTheTransactionsOwnDeletedRowid) {
  const auto test = [](TestCluster& cluster) {
    Client client(cluster, "eu-0", "db");
    int64_t rowid = 0;
    // The replica's block then belongs to a committed run.
    for (int index = 0; index < 8; ++index) {
      rowid = QueryInteger(client, {"BEGIN", kInsertMessage});
      ASSERT_OK(client.ExecuteSql({"COMMIT"}));
    }
    const std::string explicit_insert =
        fmt::format("INSERT INTO outbox(id) SELECT {} + value FROM generate_series(1, 50)", rowid);
    EXPECT_GT(
        QueryInteger(client, {"BEGIN", explicit_insert, "DELETE FROM outbox", kInsertMessage}),
        rowid + 50);
    EXPECT_OK(client.ExecuteSql({"COMMIT"}));
  };
  RunWithOutbox(test, /*has_replica=*/true);
}

TEST(RowidReservation, OutlastsTheUndoingOfItsInsert) {
  const std::vector<std::string> requests[] = {
      {"SAVEPOINT a", kInsertItem, kInsertItem, "ROLLBACK TO a", kInsertItem},
      {kInsertItem, kInsertItem, "DELETE FROM items WHERE id IN (3, 4)", kInsertItem},
      {kInsertItem, kInsertItem, "DELETE FROM items WHERE id IN (2, 3, 4)", kInsertItem}};
  for (const std::vector<std::string>& request : requests) {
    RunWithItems([&](TestCluster& cluster) {
      Client client(cluster, "us-0", "db");
      ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT"}));
      ASSERT_OK(client.ExecuteSql(request));
      EXPECT_GT(QueryInteger(cluster, kInsertReturning), 4);
      EXPECT_OK(client.ExecuteSql({"COMMIT"}));
    });
  }
}

TEST(RowidReservation, OutlastsAMergeOfAFullTextIndex) {
  RunWithItems([](TestCluster& cluster) {
    ASSERT_OK(
        cluster.ExecuteSql("us-0", {"CREATE VIRTUAL TABLE words USING fts4(body)",
                                    "CREATE TRIGGER copy AFTER INSERT ON items BEGIN "
                                    "INSERT INTO words(docid, body) VALUES (new.id, 'a'); END"}));
    for (int other_count = 1; other_count <= 20; ++other_count) {
      Client client(cluster, "us-0", "db");
      ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT", kInsertItem, kInsertItem, kInsertItem}));
      for (int index = 0; index < other_count; ++index)
        ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
      ASSERT_OK(client.ExecuteSql({"COMMIT"}));
    }
  });
}

TEST(RowidReservation, CursorBeyondTheRecordLimitKeepsItsTransaction) {
  const std::string gap_trigger =
      "CREATE TRIGGER copy AFTER INSERT ON outbox BEGIN "
      "INSERT INTO items(id) VALUES (3 * new.id), (NULL); END";
  const std::vector<std::string> requests[] = {{MakeBulkInsert(40'000)},
                                               {"SELECT zeroblob(100000)", MakeBulkInsert(40'000)}};
  for (const std::vector<std::string>& request : requests) {
    RunWithOutbox([&](TestCluster& cluster) {
      ASSERT_OK(cluster.ExecuteSql("us-0", {gap_trigger}));
      Client client(cluster, "us-0", "db");
      ASSERT_OK(client.ExecuteSql({"BEGIN CONCURRENT"}));
      const ResultSink sink{[](std::string_view) { return Status(); }};
      ASSERT_OK(client.ExecuteQuery({MakeProgram(request)}, &sink));
      EXPECT_EQ(QueryInteger(client, {"COMMIT", "SELECT count(*) FROM outbox"}), 40'000);
    });
  }
}

TEST(RowidReservation, SimultaneousInsertsOnAReplicaGetDistinctRowids) {
  const auto test = [](TestCluster& cluster) {
    std::set<int64_t> rowids;
    TaskGroup tasks;
    for (const int row_count : {500, 1, 500, 1, 500, 1, 500, 1}) {
      SleepFor(kRoundTrip / 2);
      tasks.SpawnTask([&, row_count] {
        Client client(cluster, "eu-0", "db");
        ASSERT_OK_AND_ASSIGN(const QueryResult result,
                             client.ExecuteSql({"BEGIN", MakeBulkInsert(row_count)}));
        EXPECT_TRUE(result.response.is_replica);
        for (const Row& row : result.steps.back().rows) rowids.insert(std::get<int64_t>(row.at(0)));
        EXPECT_OK(client.ExecuteSql({"COMMIT"}));
      });
    }
    tasks.JoinAll();
    EXPECT_EQ(rowids.size(), 2004);
  };
  RunWithOutbox(test, /*has_replica=*/true);
}

TEST(RowidReservation, RowidOfAnEarlierPrimaryDoesNotTakeIt) {
  const auto test = [](TestCluster& cluster) {
    Client first(cluster, "eu-0", "db");
    EXPECT_EQ(QueryInteger(first, {"BEGIN", kInsertMessage}), 1);
    DropCaches(cluster);
    Client second(cluster, "us-0", "db");
    EXPECT_EQ(QueryInteger(second, {"BEGIN", kInsertMessage}), 1);
    EXPECT_EQ(GetErrorCode(first, "COMMIT"), "SQLITE_BUSY_SNAPSHOT");
    EXPECT_EQ(QueryInteger(second, {"COMMIT", "SELECT id FROM outbox"}), 1);
  };
  RunWithOutbox(test, /*has_replica=*/true);
}

TEST(RowidReservation, PrimaryContinuesATransactionThatGetsNoBlock) {
  const auto test = [](TestCluster& cluster) {
    ASSERT_OK(cluster.ExecuteSql("us-0", {"UPDATE items SET id = id - 1000"}));
    Client client(cluster, "eu-0", "db");
    ASSERT_OK(client.ExecuteSql({"BEGIN", kCountItems}));
    const TimePoint start_time = GetTime();
    ASSERT_OK(
        client.ExecuteSql({"INSERT INTO items(value) SELECT 0 FROM generate_series(1, 100)"}));
    EXPECT_LT(GetTime() - start_time, 5 * kRoundTrip);
    EXPECT_FALSE(IsWriteLockHeld(cluster));
    EXPECT_EQ(QueryInteger(client, {"COMMIT", kCountItems}), 102);
  };
  RunWithReplica(test);
}

TEST(RowidReservation, LastsAsLongAsTheTransactionOfAReplica) {
  for (const bool is_transferred : {false, true}) {
    const auto test = [&](TestCluster& cluster) {
      ASSERT_OK(cluster.ExecuteSql("us-0", {"CREATE TABLE negative(id INTEGER PRIMARY KEY)",
                                            "INSERT INTO negative VALUES (-9)"}));
      Client client(cluster, "eu-0", "db");
      const int64_t rowid = QueryInteger(client, {"BEGIN", kInsertMessage});
      if (is_transferred) {
        ASSERT_OK(client.ExecuteSql({"INSERT INTO negative VALUES (NULL)"}));
      }
      for (int index = 0; index < 40; ++index) {
        SleepFor(2s);
        ASSERT_OK_AND_ASSIGN(const QueryResult read, client.ExecuteSql({kReadFirst}));
        ASSERT_EQ(read.response.is_replica, !is_transferred);
      }
      EXPECT_GT(QueryInteger(cluster, kInsertMessage), rowid);
      EXPECT_OK(client.ExecuteSql({"COMMIT"}));
    };
    RunWithOutbox(test, /*has_replica=*/true);
  }
}

TEST(ReplicaTransaction, RunsOnThePrimaryBelowFormatLevel5) {
  TestClusterOptions options{.regions = {"us", "eu"}};
  options.get_format_level = [](const std::string&) { return FormatLevel::kV4; };
  const auto test = [](TestCluster& cluster) {
    WarmReplica(cluster);
    Client client(cluster, "eu-0", "db");
    ASSERT_OK_AND_ASSIGN(const QueryResult result, client.ExecuteSql({"BEGIN", kInsertItem}));
    EXPECT_FALSE(result.response.is_replica);
    EXPECT_FALSE(IsWriteLockHeld(cluster));
    EXPECT_OK(client.ExecuteSql({"COMMIT"}));
  };
  RunWithItems(test, options);
}

}  // namespace
}  // namespace wakedb
