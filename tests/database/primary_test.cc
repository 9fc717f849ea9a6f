#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

// Holds back the matching PUTs that arrive within `duration` until its end.
void DelayPuts(TestCluster& cluster, const std::string& key_part, Duration duration) {
  cluster.GetBucket("us").SetInterceptor([key_part, end_time = GetTime() + duration](
                                             const InterceptedRequest& request, RequestBehavior&) {
    if (IsPut(request, key_part)) SleepUntil(end_time);
  });
}

TEST(Primary, DatabaseAndForkWakeFromPacksWhileLayersStall) {
  RunWithCluster({}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
    ASSERT_OK(
        cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kAll));
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::ForkDatabase, "fork",
                                         ForkSource{"db"}, DatabaseSettings{}));
    cluster.GetBucket("us").SetInterceptor([](const InterceptedRequest& request, RequestBehavior&) {
      if (request.key.contains("layers/")) SleepFor(1min);
    });
    for (const std::string name : {"db", "fork"}) {
      TestCluster::Client client(cluster, "us-1", name);
      ASSERT_OK_AND_ASSIGN(const QueryResult result, client.ExecuteSql({kCountItems}));
      EXPECT_EQ(result.GetInteger(), 1);
    }
  });
}

TEST(Primary, ForkOfAnEarlierStateCopiesNoWakePack) {
  RunWithCluster({}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    SleepFor(1s);
    const WallTime fork_time = GetWallTime();
    SleepFor(1s);
    ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
    ASSERT_OK(
        cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kAll));
    const auto copy_count = std::make_shared<int>();
    cluster.GetBucket("us").SetInterceptor(
        [copy_count](const InterceptedRequest& request, RequestBehavior&) {
          if (request.operation == StoreOperation::kCopy && request.key.contains("packs/"))
            ++*copy_count;
        });
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::ForkDatabase, "earlier",
                                         ForkSource{"db", {}, fork_time}, DatabaseSettings{}));
    EXPECT_EQ(*copy_count, 0);
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::ForkDatabase, "current",
                                         ForkSource{"db"}, DatabaseSettings{}));
    EXPECT_GT(*copy_count, 0);
  });
}

TEST(Primary, SleepsWhenIdleAndWakesThroughAnyNode) {
  RunWithCluster({}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_OK(cluster.ExecuteSql("us-1", {kInsertItem}));
    EXPECT_GT(cluster.InspectDatabase("us-2").log_tail_bytes, 0);
    SleepFor(10min);
    EXPECT_EQ(cluster.InspectDatabase("us-2").owner_node_id, std::nullopt);
    ASSERT_OK_AND_ASSIGN(const QueryResult result, cluster.ExecuteSql("us-2", {kCountItems}));
    EXPECT_EQ(result.GetInteger(), 1);
    EXPECT_GT(result.response.timing.wake_time, 0ms);
  });
}

TEST(Primary, QueuedWritersFetchTheirPagesInParallelAndCommitOnce) {
  for (const bool prefetches : {false, true}) {
    const DatabaseOptions options{.storage = {.working_set_pack_bytes = 0},
                                  .prefetch_queued_writes = prefetches};
    RunWithCluster({.nodes_per_region = 1, .database = options}, [&](TestCluster& cluster) {
      ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
      ASSERT_OK(cluster.ExecuteSql(
          "us-0", {"WITH RECURSIVE n(id) AS (VALUES (0) UNION ALL SELECT id + 1 FROM n LIMIT 4000) "
                   "INSERT INTO items SELECT id, zeroblob(3000) FROM n"}));
      ASSERT_OK(cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db",
                                           CacheDrop::kAll));
      const TimePoint start_time = GetTime();
      ASSERT_OK(RunConcurrently(100, 100, [&](size_t index) -> Status {
        RETURN_IF_ERROR(cluster.ExecuteSql(
            "us-0",
            {fmt::format("UPDATE items SET value = zeroblob(length(value) + 1) WHERE id = {}",
                         index * 37 % 100 * 40)}));
        return {};
      }));
      EXPECT_EQ(GetTime() - start_time < 1s, prefetches);
      EXPECT_EQ(cluster.ExecuteSql("us-0", {"SELECT sum(length(value) - 3000) FROM items"})
                    .value()
                    .GetInteger(),
                100);
    });
  }
}

TEST(Primary, FirstReadDoesNotWaitForTheClaim) {
  RunWithCluster({}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_OK(
        cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kAll));
    DelayPuts(cluster, "manifests/", 5s);
    const TimePoint start_time = GetTime();
    ASSERT_OK(cluster.ExecuteSql("us-0", {kCountItems}));
    EXPECT_LT(GetTime() - start_time, 1s);
    ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
    EXPECT_GE(GetTime() - start_time, 5s);
  });
}

TEST(Primary, UnconfirmedCommitIsHiddenAndResponsesThatSawItAreHeld) {
  RunWithCluster({}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    const TimePoint release_time = GetTime() + 3s;
    DelayPuts(cluster, "/log/", 3s);
    TaskGroup group;
    group.SpawnTask([&] {
      EXPECT_OK(cluster.ExecuteSql("us-0", {"INSERT INTO items VALUES (1, 'first')"}));
      EXPECT_GE(GetTime(), release_time);
    });
    SleepFor(100ms);
    EXPECT_EQ(cluster.ExecuteSql("us-1", {kCountItems}).value().GetInteger(), 0);
    EXPECT_LT(GetTime(), release_time);
    EXPECT_ERROR(cluster.ExecuteSql("us-1", {"INSERT INTO items VALUES (1, 'second')"}),
                 ErrorCode::kInvalidArgument, "UNIQUE");
    EXPECT_GE(GetTime(), release_time);
  });
}

TEST(Primary, TransactionReadsItsSnapshotBesideTheWriter) {
  RunWithCluster({}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    TestCluster::Client reader(cluster, "us-1", "db");
    ASSERT_OK(reader.ExecuteSql({"BEGIN", kCountItems}));
    ASSERT_OK_AND_ASSIGN(const QueryResult write, cluster.ExecuteSql("us-2", {kInsertItem}));
    ASSERT_OK_AND_ASSIGN(const QueryResult read, reader.ExecuteSql({kCountItems}));
    EXPECT_EQ(read.GetInteger(), 0);
    EXPECT_EQ(read.response.token.lsn + 1, write.response.token.lsn);
    EXPECT_ERROR(reader.ExecuteSql({kInsertItem}), ErrorCode::kInvalidArgument, "SQLITE_BUSY");
    EXPECT_ERROR(reader.ExecuteSql({kCountItems}, {.min_token = write.response.token}),
                 ErrorCode::kInvalidArgument, "newer than the snapshot");
  });
}

TEST(Primary, ProgramReadsItsOwnBulkCommit) {
  TestClusterOptions options;
  options.database.storage.max_write_set_memory_bytes = 128 * kKiB;
  RunWithCluster(options, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    EXPECT_EQ(cluster.ExecuteSql("us-0", {kInsertBulk, kCountItems}).value().GetInteger(), 200);
  });
}

TEST(Primary, IdleTransactionIsRolledBack) {
  RunWithCluster({}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    TestCluster::Client client(cluster, "us-1", "db");
    ASSERT_OK(client.ExecuteSql({"BEGIN", kInsertItem}));
    EXPECT_EQ(cluster.ExecuteSql("us-2", {kInsertItem, kCountItems}).value().GetInteger(), 1);
    EXPECT_ERROR(client.ExecuteSql({"COMMIT"}), ErrorCode::kStreamExpired);
    EXPECT_ERROR(client.ExecuteSql({kInsertItem}), ErrorCode::kStreamExpired);
  });
}

TEST(Primary, RejectsForeignAndFutureTokens) {
  RunWithCluster({}, [](TestCluster& cluster) {
    const CommitToken token = cluster.CreateItemsDatabase("us-0").value().response.token;
    EXPECT_ERROR(cluster.ExecuteSql("us-1", {kCountItems},
                                    {.min_token = {{token.database_id, token.lsn + 1}}}),
                 ErrorCode::kInvalidArgument, "beyond the end");
    EXPECT_ERROR(
        cluster.ExecuteSql("us-1", {kCountItems}, {.min_token = {{GenerateUniqueId(), 0}}}),
        ErrorCode::kInvalidArgument, "does not belong");
  });
}

TEST(Takeover, RecoversPageAndBulkCommitsOfAKilledOwner) {
  TestClusterOptions options;
  options.database.storage.max_write_set_memory_bytes = 128 * kKiB;
  RunWithCluster(options, [](TestCluster& cluster) {
    const std::string owner = cluster.CreateItemsDatabase("us-0").value().response.node_id;
    ASSERT_OK(cluster.ExecuteSql(owner, {kInsertBulk}));
    SleepFor(1s);
    // The next two commits exist in the log alone.
    DelayPuts(cluster, "manifests/", 1h);
    ASSERT_OK(cluster.ExecuteSql(owner, {kInsertBulk, kInsertItem}));
    cluster.GetProcess(owner).Kill();
    SleepFor(10ms);
    cluster.GetBucket("us").SetInterceptor(nullptr);
    const TimePoint kill_time = GetTime();
    ASSERT_OK_AND_ASSIGN(const QueryResult result, cluster.ExecuteSql(cluster.GetOtherNodeId(owner),
                                                                      {kInsertItem, kCountItems}));
    EXPECT_EQ(result.GetInteger(), 402);
    EXPECT_LT(GetTime() - kill_time, 5s);
  });
}

TEST(Takeover, PausedOwnerLosesNothingAndServesNothingStale) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    RunWithCluster(
        {},
        [](TestCluster& cluster) {
          const std::string owner = cluster.CreateItemsDatabase("us-0").value().response.node_id;
          const std::string other = cluster.GetOtherNodeId(owner);
          std::map<int, Result<QueryResult>> outcomes;
          const auto insert_item = [&](int id) {
            outcomes.emplace(
                id,
                cluster.ExecuteSql(owner, {fmt::format("INSERT INTO items(id) VALUES ({})", id)}));
          };
          const auto count_item = [&](const std::string& node_id, int id) {
            return cluster.ExecuteSql(node_id, {fmt::format("{} WHERE id = {}", kCountItems, id)})
                .value()
                .GetInteger();
          };
          TaskGroup group;
          for (int id = 0; id < 20; ++id) {
            group.SpawnTask([&, id] { insert_item(id); });
            SleepFor(AddJitter(5ms));
            if (id == 14) cluster.GetProcess(owner).SetPaused(true);
          }
          SleepFor(5s);
          EXPECT_OK(cluster.ExecuteSql(other, {"INSERT INTO items(id) VALUES (100)"}));
          group.SpawnTask([&] { EXPECT_EQ(count_item(owner, 100), 1); });
          SleepFor(25s);
          cluster.GetProcess(owner).SetPaused(false);
          group.JoinAll();
          for (const auto& [id, outcome] : outcomes) {
            if (outcome.HasError(ErrorCode::kOutcomeUnknown)) continue;
            EXPECT_EQ(count_item(other, id), outcome ? 1 : 0) << "id " << id;
          }
        },
        seed);
  }
}

// After the longer idle time, the owner resumes a retained claim (C9).
TEST(Takeover, PausedOwnerReturnsNoErrorOfItsOutdatedState) {
  TestClusterOptions options;
  options.database.sql.fault_functions = true;
  for (const Duration idle_time : {0s, 40s}) {
    RunWithCluster(options, [&](TestCluster& cluster) {
      const std::string owner = cluster.CreateItemsDatabase("us-0").value().response.node_id;
      const std::string sql = "SELECT iif(count(*) = 0, fault_read(-1), count(*)) FROM items";
      EXPECT_ERROR(cluster.ExecuteSql(owner, {sql}), ErrorCode::kInternal);
      SleepFor(idle_time);
      cluster.GetProcess(owner).SetPaused(true);
      SleepFor(8s);
      ASSERT_OK(cluster.ExecuteSql(cluster.GetOtherNodeId(owner), {kInsertItem}));
      cluster.GetProcess(owner).SetPaused(false);
      ASSERT_OK_AND_ASSIGN(const QueryResult result, cluster.ExecuteSql(owner, {sql}));
      EXPECT_EQ(result.GetInteger(), 1);
    });
  }
}

// UnknownClaim.* has the claims that store a commit.
TEST(Takeover, ClaimThatLandsAfterItsTimeoutIsReplaced) {
  RunWithCluster({.database = {.max_inline_tail_bytes = 0}}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_OK(
        cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kNone));
    DelayPuts(cluster, "manifests/", 40s);
    const auto refused = cluster.ExecuteSql("us-0", {kInsertItem});
    EXPECT_TRUE(!refused && IsRetryable(refused.error().code));
    SleepFor(40s);
    EXPECT_EQ(cluster.InspectDatabase("us-0").epoch, 2);
    EXPECT_EQ(cluster.ExecuteSql("us-1", {kInsertItem, kCountItems}).value().GetInteger(), 1);
    EXPECT_EQ(cluster.InspectDatabase("us-0").epoch, 3);
  });
}

TEST(Drain, MovesTheDatabaseUnderLoadWithoutErrors) {
  RunWithCluster({}, [](TestCluster& cluster) {
    const std::string owner = cluster.CreateItemsDatabase("us-0").value().response.node_id;
    TaskGroup group;
    for (const std::string node_id : {"us-0", "us-1", "us-2"}) {
      group.SpawnTask([&, node_id] {
        for (int index = 0; index < 50; ++index)
          EXPECT_OK(cluster.ExecuteSql(node_id, {kInsertItem}));
      });
    }
    SleepFor(500ms);
    EXPECT_FALSE(cluster.CallService(owner, [](DatabaseService& service) {
      service.DrainDatabases(GetTime() + 30s);
      return service.IsReady();
    }));
    group.JoinAll();
    ASSERT_OK_AND_ASSIGN(const QueryResult result, cluster.ExecuteSql(owner, {kCountItems}));
    EXPECT_EQ(result.GetInteger(), 150);
    EXPECT_NE(result.response.node_id, owner);
  });
}

}  // namespace
}  // namespace wakedb
