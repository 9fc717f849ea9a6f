// A9: a request with a key commits at most once.

#include "storage/manifest.h"
#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

Result<QueryResult> SendCopy(TestCluster& cluster, const std::string& node_id,
                             const RepeatableRequest& repeatable,
                             const std::vector<std::string>& statements = {kInsertItem}) {
  QueryRequest request{.closes_session = true, .repeatable = repeatable};
  for (const std::string& sql : statements) request.program.steps.push_back({.sql = sql});
  return TestCluster::Client(cluster, node_id, "db").SendRequest(request);
}

bool IsRefused(const Result<QueryResult>& result) {
  return !result && IsRepeatedRequestError(result.error());
}

int64_t CountItems(TestCluster& cluster, const std::string& node_id) {
  return cluster.ExecuteSql(node_id, {kCountItems}).value().GetInteger();
}

void SleepDatabase(TestCluster& cluster, const std::string& node_id) {
  ASSERT_OK(
      cluster.CallAdministration(node_id, &Administration::SleepDatabase, "db", CacheDrop::kAll));
}

TEST(RepeatedRequest, IsRefusedAfterTakeoversAndSleep) {
  for (const std::string& sql : {kInsertItem, kInsertBulk}) {
    // The first commit is in the log, in the claim's inline tail, or a bulk commit.
    for (const bool is_first_write : {false, true}) {
      TestClusterOptions options;
      options.database.storage.max_write_set_memory_bytes = 128 * kKiB;
      RunWithCluster(options, [&](TestCluster& cluster) {
        std::string node_id = cluster.CreateItemsDatabase("us-0").value().response.node_id;
        if (is_first_write) SleepDatabase(cluster, node_id);
        const RepeatableRequest request{{.hash = 7}};
        ASSERT_OK(SendCopy(cluster, node_id, request, {sql}));
        const int64_t expected_count = CountItems(cluster, node_id);
        EXPECT_TRUE(IsRefused(SendCopy(cluster, cluster.GetOtherNodeId(node_id), request, {sql})));
        for (int takeover_index = 0; takeover_index < 2; ++takeover_index) {
          const std::string owner = cluster.InspectDatabase(node_id).owner_node_id.value();
          node_id = cluster.GetOtherNodeId(owner);
          cluster.KillNode(owner);
          SleepFor(5s);
          EXPECT_TRUE(IsRefused(SendCopy(cluster, node_id, request, {sql})));
          cluster.StartNode(owner);
        }
        ASSERT_OK(SendCopy(cluster, node_id, {{.hash = 8}}));
        SleepDatabase(cluster, node_id);
        EXPECT_TRUE(IsRefused(SendCopy(cluster, node_id, request, {sql})));
        EXPECT_EQ(CountItems(cluster, node_id), expected_count + 1);
      });
    }
  }
}

TEST(RepeatedRequest, IsRefusedAfterARelocation) {
  RunWithCluster({.regions = {"us", "eu"}}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_OK(SendCopy(cluster, "us-0", {{.hash = 7}}));
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::UpdateDatabase, "db",
                                         DatabaseSettings{"eu"}));
    SleepFor(30s);
    ASSERT_TRUE(
        ReadManifest(cluster.GetBucket("eu"), "db", {GetTime() + 10s}).value().manifest.IsLive());
    EXPECT_TRUE(IsRefused(SendCopy(cluster, "eu-0", {{.hash = 7}})));
  });
}

TEST(RepeatedRequest, OneOfConcurrentCopiesMakesAllItsCommits) {
  RunWithCluster({}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    SleepDatabase(cluster, "us-0");
    int refused_count = 0;
    TaskGroup copies;
    for (const std::string& node_id : cluster.ListNodeIds()) {
      copies.SpawnTask([&, node_id] {
        refused_count +=
            IsRefused(SendCopy(cluster, node_id, {{.hash = 7}}, {kInsertItem, kInsertItem}));
      });
    }
    copies.JoinAll();
    EXPECT_EQ(refused_count, 2);
    EXPECT_EQ(CountItems(cluster, "us-0"), 2);
  });
}

TEST(RepeatedRequest, DoesNotReportAConflictWithItsOwnCommit) {
  RunWithCluster({}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    const std::string sql = "INSERT INTO items VALUES (1, 'item')";
    ASSERT_OK(SendCopy(cluster, "us-0", {{.hash = 7}}, {sql}));
    EXPECT_TRUE(IsRefused(SendCopy(cluster, "us-1", {{.hash = 7}}, {sql})));
  });
}

TEST(RepeatedRequest, ScriptDoesNotReportAConflictWithItsOwnCommit) {
  for (const char* begin_sql : {"BEGIN", "BEGIN IMMEDIATE", "BEGIN CONCURRENT"}) {
    RunWithCluster({}, [&](TestCluster& cluster) {
      ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
      QueryRequest request{.repeatable = RepeatableRequest{{.hash = 7}}};
      request.program.steps.push_back(
          {.kind = Step::Kind::kSequence,
           .sql = fmt::format("{}; INSERT INTO items VALUES (1, 'item'); COMMIT", begin_sql)});
      ASSERT_OK(TestCluster::Client(cluster, "us-0", "db").SendRequest(request));
      for (const std::string& node_id : cluster.ListNodeIds()) {
        TestCluster::Client client(cluster, node_id, "db");
        EXPECT_TRUE(IsRefused(client.SendRequest(request))) << begin_sql;
        // The refused copy has released the write lock.
        const TimePoint start_time = GetTime();
        EXPECT_OK(cluster.ExecuteSql(node_id, {kInsertItem}));
        EXPECT_LT(GetTime() - start_time, 1s);
      }
    });
  }
}

TEST(RepeatedRequest, EvictionSparesOrphansAndRefusesNoNewRequest) {
  RunWithCluster({}, [](TestCluster& cluster) {
    const std::string owner = cluster.CreateItemsDatabase("us-0").value().response.node_id;
    ASSERT_OK(SendCopy(cluster, owner, {{.hash = 1, .is_orphaned = true}}));
    ASSERT_OK(SendCopy(cluster, owner, {{.hash = 2}}));
    TaskGroup writers;
    for (uint64_t index = 0; index < 2 * RecentRequests::kMaxCount; ++index, SleepFor(5ms))
      writers.SpawnTask([&, index] { EXPECT_OK(SendCopy(cluster, owner, {{100 + index}})); });
    writers.JoinAll();
    // The primary's memory has more keys than the snapshot.
    EXPECT_TRUE(IsRefused(SendCopy(cluster, owner, {{2, true}})));
    SleepDatabase(cluster, owner);
    EXPECT_TRUE(IsRefused(SendCopy(cluster, owner, {{.hash = 1}})));
    EXPECT_OK(SendCopy(cluster, owner, {{3, true}}));
    EXPECT_OK(SendCopy(cluster, owner, {{.hash = 4}}));

    SleepFor(RecentRequests::kRetentionTime + 2s);
    EXPECT_OK(SendCopy(cluster, owner, {{5, true}}));
    SleepDatabase(cluster, owner);
    const auto stored = ReadManifest(cluster.GetBucket("us"), "db", {GetTime() + 10s});
    EXPECT_EQ(stored.value().manifest.snapshot.recent_requests.GetCount(), 1);
  });
}

}  // namespace
}  // namespace wakedb
