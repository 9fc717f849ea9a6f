#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

const std::string kEndlessRead =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n";
const std::string kEndlessWrite = "INSERT INTO items(value) " + kEndlessRead;
// It takes about 0.7 s of virtual time.
const std::string kLongRead =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 4000000) "
    "SELECT count(*) FROM n";

// A request that runs in the background.
class RunningQuery {
 public:
  RunningQuery(TestCluster& cluster, const std::string& node_id,
               const std::vector<std::string>& statements) {
    task_.SpawnTask([=, this, &cluster] {
      result_.SetValue(TestCluster::Client(cluster, node_id, "db")
                           .SendRequest({.program = MakeProgram(statements),
                                         .stop_token = stop_source_.get_token()}));
    });
    SleepFor(100ms);
  }
  ~RunningQuery() { Cancel(); }

  void Cancel() { stop_source_.request_stop(); }

  Result<QueryResult> WaitForResult(Duration timeout) {
    if (const auto* result = result_.WaitForValue(GetTime() + timeout)) return *result;
    return MakeError(ErrorCode::kInternal, "the query is still running");
  }

 private:
  std::stop_source stop_source_;
  Future<Result<QueryResult>> result_;
  TaskGroup task_;
};

class RunningQueryTest : public testing::Test {
 protected:
  RunningQueryTest() {
    options.store_profile = "express";
    options.database.sql.read_statement_timeout = options.database.sql.write_statement_timeout = 5s;
  }

  void RunTest(const std::function<void(TestCluster&)>& test) {
    RunWithCluster(options, [&](TestCluster& cluster) {
      owner_id = cluster.CreateItemsDatabase("us-0").value().response.node_id;
      other_id = cluster.GetOtherNodeId(owner_id);
      test(cluster);
    });
  }

  int64_t InsertAndCount(TestCluster& cluster) {
    return cluster.ExecuteSql(other_id, {kInsertItem, kCountItems}).value().GetInteger();
  }

  TestClusterOptions options;
  std::string owner_id;
  std::string other_id;
};

TEST_F(RunningQueryTest, CancellationStopsLocalAndForwardedPrograms) {
  for (const bool isolates_tenants : {true, false}) {
    options.database.isolate_tenants = isolates_tenants;
    RunTest([&](TestCluster& cluster) {
      int64_t expected_count = 0;
      for (const std::string& node_id : {owner_id, other_id}) {
        for (const std::string& sql : {kEndlessRead, kEndlessWrite}) {
          RunningQuery query(cluster, node_id, {sql});
          query.Cancel();
          EXPECT_ERROR(query.WaitForResult(20ms), ErrorCode::kUnavailable, "cancelled");
          EXPECT_EQ(InsertAndCount(cluster), ++expected_count);
        }
      }
    });
  }
}

TEST_F(RunningQueryTest, CancellationAfterACommitHasUnknownOutcome) {
  RunTest([&](TestCluster& cluster) {
    RunningQuery query(cluster, other_id, {kInsertItem, kEndlessWrite, kInsertItem});
    query.Cancel();
    EXPECT_ERROR(query.WaitForResult(20ms), ErrorCode::kOutcomeUnknown, "cancelled");
    EXPECT_EQ(InsertAndCount(cluster), 2);
  });
}

TEST_F(RunningQueryTest, CancellationEndsWaitsForTheWriteLockAndItsQueue) {
  RunTest([&](TestCluster& cluster) {
    TestCluster::Client lock_holder(cluster, owner_id, "db");
    ASSERT_OK(lock_holder.ExecuteSql({"BEGIN IMMEDIATE"}));
    RunningQuery lock_waiter(cluster, other_id, {kInsertItem});
    RunningQuery queue_waiter(cluster, other_id, {kInsertItem});
    for (RunningQuery* query : {&queue_waiter, &lock_waiter}) {
      query->Cancel();
      EXPECT_ERROR(query->WaitForResult(20ms), ErrorCode::kUnavailable, "cancelled");
    }
    ASSERT_OK(lock_holder.ExecuteSql({"COMMIT"}));
    EXPECT_EQ(InsertAndCount(cluster), 1);
  });
}

TEST_F(RunningQueryTest, WriteStopsWhenItsForwardingNodeDies) {
  RunTest([&](TestCluster& cluster) {
    const RunningQuery query(cluster, other_id, {kEndlessWrite});
    cluster.KillNode(other_id);
    EXPECT_OK(RunningQuery(cluster, owner_id, {kInsertItem}).WaitForResult(100ms));
  });
}

TEST_F(RunningQueryTest, DeletionStopsReadsAndWrites) {
  options.database.idle_transaction_timeout = 100ms;
  RunTest([&](TestCluster& cluster) {
    RunningQuery read(cluster, other_id, {kEndlessRead});
    RunningQuery write(cluster, other_id, {kEndlessWrite});
    ASSERT_OK(cluster.CallAdministration(other_id, &Administration::DeleteDatabase, "db"));
    EXPECT_ERROR(read.WaitForResult(500ms), ErrorCode::kNotFound);
    EXPECT_ERROR(write.WaitForResult(500ms), ErrorCode::kNotFound);
  });
}

TEST_F(RunningQueryTest, DeposedPrimaryStopsItsWrite) {
  RunTest([&](TestCluster& cluster) {
    RunningQuery query(cluster, owner_id, {kEndlessWrite});
    cluster.GetProcess(owner_id).SetPaused(true);
    SleepFor(3s);
    EXPECT_EQ(InsertAndCount(cluster), 1);
    // The retry on the new primary then fails at once.
    ASSERT_OK(cluster.ExecuteSql(other_id, {"DROP TABLE items"}));
    cluster.GetProcess(owner_id).SetPaused(false);
    ASSERT_OK_AND_ASSIGN(const QueryResult result, query.WaitForResult(500ms));
    EXPECT_EQ(result.response.token.lsn, 3);
  });
}

TEST_F(RunningQueryTest, ReadKeepsItsDatabaseAwake) {
  options.database.idle_timeout = 200ms;
  RunTest([&](TestCluster& cluster) {
    const Epoch epoch = cluster.InspectDatabase(other_id).epoch;
    EXPECT_OK(cluster.ExecuteSql(other_id, {kLongRead}));
    EXPECT_EQ(InsertAndCount(cluster), 1);
    EXPECT_EQ(cluster.InspectDatabase(other_id).epoch, epoch);
  });
}

TEST_F(RunningQueryTest, ReadSucceedsAfterItsDatabaseIsReleased) {
  options.database.request_timeout = 90ms;  // Prevents a retry.
  RunTest([&](TestCluster& cluster) {
    // The second read also wakes the database.
    for (int index = 0; index < 2; ++index) {
      RunningQuery query(cluster, other_id, {kLongRead, kCountItems});
      ASSERT_OK(cluster.CallAdministration(other_id, &Administration::SleepDatabase, "db",
                                           CacheDrop::kAll));
      EXPECT_OK(query.WaitForResult(5s));
    }
  });
}

TEST_F(RunningQueryTest, ReadThatRanOnAFailedNodeIsNotSentToAnother) {
  for (const bool is_paused : {false, true}) {
    RunTest([&](TestCluster& cluster) {
      RunningQuery query(cluster, other_id, {kLongRead});
      is_paused ? cluster.GetProcess(owner_id).SetPaused(true) : cluster.KillNode(owner_id);
      EXPECT_ERROR(query.WaitForResult(20s), ErrorCode::kUnavailable, owner_id);
      EXPECT_OK(cluster.ExecuteSql(other_id, {kCountItems}));
    });
  }
}

TEST_F(RunningQueryTest, ReadSentAfterItsNodeFailedIsRetried) {
  for (const bool is_paused : {false, true}) {
    RunTest([&](TestCluster& cluster) {
      EXPECT_EQ(InsertAndCount(cluster), 1);
      is_paused ? cluster.GetProcess(owner_id).SetPaused(true) : cluster.KillNode(owner_id);
      EXPECT_OK(cluster.ExecuteSql(other_id, {kCountItems}));
    });
  }
}

}  // namespace
}  // namespace wakedb
