#include <set>

#include "tests/database/cache_test_support.h"

namespace wakedb {
namespace {

const TestClusterOptions kTwoRegions{.regions = {"us", "eu"}, .nodes_per_region = 2};

TEST(Replica, ServesEachFreshnessLevel) {
  RunWithCluster(kTwoRegions, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_EQ(cluster.CountOnReplica({200ms}), 0);
    for (int64_t count = 1; count <= 20; ++count) {
      ASSERT_OK_AND_ASSIGN(const QueryResult write, cluster.ExecuteSql("eu-1", {kInsertItem}));
      ASSERT_OK_AND_ASSIGN(
          const QueryResult read,
          cluster.ExecuteSql("eu-0", {kCountItems}, {std::nullopt, write.response.token}));
      EXPECT_EQ(read.GetInteger(), count);
      EXPECT_TRUE(read.response.is_replica);
    }
    ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
    EXPECT_EQ(cluster.ExecuteSql("eu-0", {kCountItems}, {1s}).value().GetInteger(), 20);
    EXPECT_EQ(cluster.ExecuteSql("eu-0", {kCountItems}).value().GetInteger(), 21);
    ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
    SleepFor(11ms);
    EXPECT_EQ(cluster.ExecuteSql("eu-0", {kCountItems}, {10ms}).value().GetInteger(), 22);
  });
}

TEST(Replica, HeadOfAStreamedReadHasItsFinalTokenAndOrigin) {
  RunWithCluster(kTwoRegions, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_EQ(cluster.CountOnReplica({1s}), 0);
    bool is_finished = false;
    TaskGroup writer;
    writer.SpawnTask([&] {
      for (; !is_finished; SleepFor(100ms)) EXPECT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
    });
    for (const std::string& node_id : cluster.ListNodeIds()) {
      QueryResponse head;
      const ResultSink sink{[](std::string_view) {
                              SleepFor(1s);
                              return Status();
                            },
                            [&](QueryResponse received) {
                              head = std::move(received);
                              return Status();
                            }};
      const QueryRequest request{MakeProgram({"SELECT zeroblob(100000)", kCountItems}), {1s}};
      const QueryResponse response =
          TestCluster::Client(cluster, node_id, "db").ExecuteQuery(request, &sink).value();
      EXPECT_EQ(head.token, response.token) << node_id;
      EXPECT_EQ(head.node_id, response.node_id);
      EXPECT_EQ(head.is_replica, node_id.starts_with("eu"));
    }
    is_finished = true;
  });
}

TEST(Replica, SurvivesSleepAndTakeoverAndThenSleepsItself) {
  RunWithCluster(kTwoRegions, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_EQ(cluster.CountOnReplica({200ms}), 0);
    ASSERT_OK(
        cluster.CallAdministration("eu-0", &Administration::SleepDatabase, "db", CacheDrop::kNone));
    const std::string owner = cluster.ExecuteSql("us-0", {kInsertItem}).value().response.node_id;
    SleepFor(201ms);
    EXPECT_EQ(cluster.CountOnReplica({200ms}), 1);

    cluster.GetProcess(owner).Kill();
    SleepFor(10ms);
    ASSERT_OK(cluster.ExecuteSql(cluster.GetOtherNodeId(owner), {kInsertItem}));
    SleepFor(201ms);
    EXPECT_EQ(cluster.CountOnReplica({200ms}), 2);
    EXPECT_EQ(cluster.InspectDatabase("eu-1").replicas.size(), 1);
    SleepFor(10min);
    EXPECT_EQ(cluster.InspectDatabase("eu-1").owner_node_id, std::nullopt);
  });
}

TEST(Replica, FollowsTheStoreOrRefusesWhileCutOff) {
  RunWithCluster(kTwoRegions, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_EQ(cluster.CountOnReplica({200ms}), 0);
    cluster.SetRegionsPartitioned("us", "eu", true);
    ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
    SleepFor(3001ms);
    EXPECT_EQ(cluster.CountOnReplica({3s}), 1);
    const auto refused = cluster.ExecuteSql("eu-0", {kCountItems});
    EXPECT_TRUE(!refused && IsRetryable(refused.error().code));
    EXPECT_EQ(cluster.InspectDatabase("us-0").epoch, 1);

    cluster.SetRegionsPartitioned("us", "eu", false);
    EXPECT_EQ(cluster.CountOnReplica({200ms}), 1);
  });
}

// F3: a closed replica discards updates, so the probe reply behind them proves nothing for it.
TEST(Replica, ReadThatWaitsOnAClosedReplicaIsNotAnsweredStale) {
  TestClusterOptions options{.regions = {"us", "eu"}, .nodes_per_region = 1};
  options.database.replica_probe_interval = 600ms;
  options.database.idle_timeout = 200ms;
  for (Duration probe_phase{}; probe_phase < 600ms; probe_phase += 50ms) {
    RunWithCluster(options, [&](TestCluster& cluster) {
      const auto use_replica = [&](Duration duration) {
        for (const TimePoint end_time = GetTime() + duration; GetTime() <= end_time; SleepFor(10ms))
          cluster.CountOnReplica({std::nullopt});
      };
      ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
      TestCluster::Client reader(cluster, "us-0", "db");
      ASSERT_OK(reader.ExecuteSql({"BEGIN"}));  // Keeps the primary awake until the subscription.
      use_replica(2s + probe_phase);
      cluster.GetSimulation().SetLinkBlocked("us-0", "eu-0", true);
      ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
      use_replica(310ms);
      TaskGroup group;
      group.SpawnTask([&] {
        EXPECT_EQ(cluster.ExecuteSql("eu-0", {kCountItems}, {300ms}).value().GetInteger(), 1);
      });
      SleepFor(460ms);
      cluster.GetSimulation().SetLinkBlocked("us-0", "eu-0", false);
    });
  }
}

// Returns whether a replica that is paused during `commit_count` flushed commits of 1 MiB keeps its
// cached pages, which a skip to the primary's base drops.
bool StaysWarmAfterBacklog(int commit_count) {
  bool is_warm = false;
  TestClusterOptions options{
      .regions = {"us", "eu"}, .nodes_per_region = 1, .store_profile = "local"};
  options.database.flush_tail_bytes = kMiB;
  RunWithCluster(options, [&](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    auto write = cluster.ExecuteSql("us-0", {kInsertItem, "CREATE TABLE blobs(value)"});
    ASSERT_EQ(cluster.CountOnReplica({200ms}), 1);
    cluster.GetProcess("eu-0").SetPaused(true);
    for (int index = 0; index < commit_count; ++index)
      write = cluster.ExecuteSql("us-0", {"INSERT INTO blobs VALUES (randomblob(1 << 20))"});
    cluster.GetProcess("eu-0").SetPaused(false);
    SleepFor(20s);
    const CommitToken token = write.value().response.token;
    EXPECT_EQ(cluster.InspectDatabase("us-0").replicas.at(0).applied_token.lsn, token.lsn);
    ASSERT_OK_AND_ASSIGN(const QueryResult read,
                         cluster.ExecuteSql("eu-0", {kCountItems}, {std::nullopt, token}));
    is_warm = read.response.is_replica;
    EXPECT_EQ(cluster.CountOnReplica({std::nullopt, token}), 1);
  });
  return is_warm;
}

TEST(Replica, SkipsToTheBaseOnlyBeyondThePublishersBacklogLimit) {
  EXPECT_TRUE(StaysWarmAfterBacklog(15));
  EXPECT_FALSE(StaysWarmAfterBacklog(19));
}

// Every commit changes the table's first and last leaf, and a flush takes less than a round trip.
void RunWithFrequentFlushes(TestClusterOptions options,
                            const std::function<void(TestCluster&)>& test) {
  options.region_round_trip = 300ms;
  options.database.flush_tail_bytes = 1;
  RunWithCluster(options, [&](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    bool is_finished = false;
    TaskGroup writer;
    writer.SpawnTask([&] {
      while (!is_finished) {
        ASSERT_OK(cluster.ExecuteSql("us-0", {"INSERT INTO items(value) VALUES (zeroblob(3000))",
                                              "UPDATE items SET value = random() WHERE id = 1"}));
      }
    });
    SleepFor(2s);
    test(cluster);
    is_finished = true;
  });
}

void ExpectWarmReplica(TestCluster& cluster) {
  for (int index = 0; index < 30; ++index, SleepFor(1s)) {
    ASSERT_OK_AND_ASSIGN(
        const QueryResult read,
        cluster.ExecuteSql(
            "eu-0", {"SELECT value FROM items WHERE id = 1", "SELECT max(id) FROM items"}, {6s}));
    EXPECT_TRUE(index < 20 || read.response.is_replica) << "read " << index;
  }
}

TEST(Replica, StaysWarmAcrossFrequentFlushes) {
  RunWithFrequentFlushes(kTwoRegions, ExpectWarmReplica);
}

TEST(Replica, StaysWarmAcrossFrequentFlushesWhileFollowingTheStore) {
  TestClusterOptions options = kTwoRegions;
  options.database.replicate_through_store = true;
  // A trim that overtakes a sweep makes the replica skip to a snapshot.
  options.database.stream.trim_interval = 1h;
  RunWithFrequentFlushes(options, ExpectWarmReplica);
}

// Reads scattered rows of a database with `padding_mib` of other data, until the replica answers.
void ExpectForwardsPerColdRow(int padding_mib, int expected_count) {
  RunWithCluster(kTwoRegions, [&](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_OK(cluster.ExecuteSql(
        "us-0", {"INSERT INTO items SELECT value, randomblob(3000) FROM generate_series(1, 2000)",
                 "CREATE TABLE padding(value)",
                 fmt::format("INSERT INTO padding SELECT zeroblob(1 << 20) FROM "
                             "generate_series(1, {})",
                             padding_mib)}));
    ASSERT_OK(
        cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kNone));
    const auto count_forwards = [&](int id) {
      for (int count = 0; count < 10; ++count, SleepFor(1s)) {
        const std::string sql = fmt::format("SELECT id, value FROM items WHERE id = {}", id);
        const QueryResult read = cluster.ExecuteSql("eu-0", {sql}, {10s}).value();
        EXPECT_EQ(read.GetInteger(), id);
        if (read.response.is_replica) return count;
      }
      return -1;
    };
    ASSERT_GT(count_forwards(1000), 0);
    // The working set pack has the first 500 rows.
    for (const int id : {750, 1250, 1550, 1850})
      EXPECT_EQ(count_forwards(id), expected_count) << id;
  });
}

TEST(Replica, FetchesAPageOfASmallDatabaseAtItsFirstMiss) { ExpectForwardsPerColdRow(1, 1); }

TEST(Replica, FetchesAPageOfALargeDistantDatabaseAtItsSecondMiss) {
  ExpectForwardsPerColdRow(128, 2);
}

// The tree pack has only outlines of the lowest interior pages, so they are the first misses.
TEST(Replica, FetchesNoLeafOfALargeDistantDatabaseForReadsThatDoNotRepeat) {
  TestClusterOptions options = kTwoRegions;
  options.database.storage.working_set_pack_bytes = 0;
  options.database.storage.tree_pack_bytes = 64 * kKiB;
  RunWithCluster(options, [&](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_OK(cluster.ExecuteSql(
        "us-0", {"CREATE TABLE tasks(id TEXT PRIMARY KEY, body) WITHOUT ROWID",
                 "INSERT INTO tasks SELECT printf('%08d', value), randomblob(400) FROM "
                 "generate_series(1, 100000)",
                 "CREATE TABLE padding(value)",
                 "INSERT INTO padding SELECT zeroblob(1 << 20) FROM generate_series(1, 100)"}));
    ASSERT_OK(
        cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kNone));
    const auto is_served = [&](int id) {
      const std::string sql = fmt::format("SELECT length(body) FROM tasks WHERE id = '{:08}'", id);
      const QueryResult read = cluster.ExecuteSql("eu-0", {sql}, {10s}).value();
      EXPECT_EQ(read.GetInteger(), 400);
      SleepFor(1s);
      return read.response.is_replica;
    };
    for (int count = 0; !is_served(1); ++count) ASSERT_LT(count, 10);
    int get_count = 0;
    cluster.GetBucket("us").SetInterceptor([&](const InterceptedRequest& request, auto&) {
      get_count += request.key.contains("layers/") && request.priority == StorePriority::kPrefetch;
    });
    for (int id = 20000; id < 30000; id += 37) is_served(id);
    EXPECT_LT(get_count, 50);
    cluster.GetBucket("us").SetInterceptor(nullptr);
    for (int id = 50000; id < 100000; id += 2500) {
      is_served(id);
      is_served(id);
      EXPECT_TRUE(is_served(id)) << id;
    }
  });
}

TEST(Replica, HedgesOnlyTheSlowestGetsThatWarmIt) {
  RunWithCluster(kTwoRegions, [&](TestCluster& cluster) {
    CachedItems items(cluster);
    std::set<std::pair<std::string, uint64_t>> blocks;
    size_t get_count = 0;
    cluster.GetBucket("us").SetInterceptor([&](const InterceptedRequest& request, auto&) {
      if (request.range && request.priority == StorePriority::kPrefetch &&
          request.key.contains("layers/")) {
        blocks.emplace(request.key, request.range->offset);
        ++get_count;
      }
    });
    TaskGroup reads;
    for (int id = 1000; id < 3000; id += 20, SleepFor(20ms)) {
      reads.SpawnTask([&, id] {
        const std::string sql = fmt::format("SELECT id, value FROM items WHERE id = {}", id);
        EXPECT_OK(cluster.ExecuteSql("eu-0", {sql}, {10s}));
      });
    }
    reads.JoinAll();
    EXPECT_GT(blocks.size(), 50);
    EXPECT_LT(get_count, blocks.size() * 3 / 2);
    cluster.GetBucket("us").SetInterceptor(nullptr);
  });
}

TEST(Regions, TransactionThatReadsFirstReachesThePrimary) {
  RunWithCluster(kTwoRegions, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_EQ(cluster.CountOnReplica({1s}), 0);
    TestCluster::Client client(cluster, "eu-0", "db");
    for (const std::string& sql :
         {std::string("BEGIN"), kCountItems, kInsertItem, std::string("COMMIT")}) {
      ASSERT_OK(client.ExecuteSql({sql}, {1s}));
    }
    EXPECT_EQ(client.ExecuteSql({kCountItems}, {1h}).value().GetInteger(), 1);
  });
}

TEST(Regions, MovingThePrimaryUnderLoadLosesNothing) {
  RunWithCluster(kTwoRegions, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    TaskGroup group;
    for (const std::string node_id : {"us-0", "us-1", "eu-0", "eu-1"}) {
      group.SpawnTask([&, node_id] {
        for (int index = 0; index < 50; ++index)
          EXPECT_OK(cluster.ExecuteSql(node_id, {kInsertItem}));
      });
    }
    SleepFor(1s);
    EXPECT_OK(cluster.CallAdministration("us-1", &Administration::UpdateDatabase, "db",
                                         DatabaseSettings{"eu"}));
    group.JoinAll();
    ASSERT_OK_AND_ASSIGN(const QueryResult result, cluster.ExecuteSql("us-0", {kCountItems}));
    EXPECT_EQ(result.GetInteger(), 200);
    EXPECT_EQ(result.response.region, "eu");
  });
}

TEST(Regions, ConcurrentCreatorsOfOneNameHaveOneWinner) {
  TestClusterOptions options = kTwoRegions;
  options.region_round_trip = 5ms;
  RunWithCluster(options, [](TestCluster& cluster) {
    for (int round = 0; round < 30; ++round) {
      std::vector<DatabaseId> created_ids;
      TaskGroup group;
      for (const std::string node_id : {"us-0", "us-1", "eu-0", "eu-1"}) {
        group.SpawnTask([&, node_id] {
          SleepFor(AddJitter(100ms));
          const auto created = cluster.CallAdministration(node_id, &Administration::CreateDatabase,
                                                          "db", DatabaseSettings{});
          if (created) created_ids.push_back(created->token.database_id);
        });
      }
      group.JoinAll();
      ASSERT_EQ(created_ids.size(), 1);
      for (const std::string node_id : {"us-0", "eu-0"}) {
        EXPECT_EQ(cluster.ExecuteSql(node_id, {"SELECT 1"}).value().response.token.database_id,
                  created_ids[0]);
      }
      ASSERT_OK(cluster.CallAdministration("eu-1", &Administration::DeleteDatabase, "db"));
      EXPECT_ERROR(cluster.ExecuteSql("us-1", {"SELECT 1"}), ErrorCode::kNotFound);
    }
  });
}

// Keeps the replica in "eu" open.
void ReadOnReplicaFor(TestCluster& cluster, Duration duration) {
  for (const TimePoint end_time = GetTime() + duration; GetTime() < end_time; SleepFor(200ms))
    ASSERT_OK(cluster.ExecuteSql("eu-0", {"SELECT max(length(value)) FROM items"}, {5s}));
}

TEST(Replica, AdoptsANewSizeLimit) {
  for (const bool delays_subscription : {false, true}) {
    RunWithCluster({.regions = {"us", "eu"}, .nodes_per_region = 1}, [&](TestCluster& cluster) {
      const auto set_limit = [&](uint64_t size_bytes) {
        ASSERT_OK(cluster.CallAdministration("us-0", &Administration::UpdateDatabase, "db",
                                             DatabaseSettings{.max_size_bytes = size_bytes}));
        ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
      };
      ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
      set_limit(kMiB);
      if (delays_subscription) {
        // The replica has read the manifest with the old limit, and subscribes in the next epoch.
        ASSERT_OK(cluster.ExecuteSql("eu-0", {kCountItems}, {5s}));
        cluster.GetSimulation().SetLinkBlocked("eu-0", "us-0", true);
        SleepFor(200ms);
      } else {
        ReadOnReplicaFor(cluster, 2s);
      }
      set_limit(100 * kMiB);
      cluster.GetSimulation().SetLinkBlocked("eu-0", "us-0", false);
      ReadOnReplicaFor(cluster, 8s);
      ASSERT_OK_AND_ASSIGN(
          const QueryResult result,
          TestCluster::Client(cluster, "eu-0", "db")
              .ExecuteSql({"BEGIN CONCURRENT", "INSERT INTO items VALUES (9, zeroblob(1200000))"}));
      EXPECT_TRUE(result.response.is_replica);
    });
  }
}

TEST(Replica, AdoptsACachePolicyWhoseNoticeItMissed) {
  RunWithCluster({.regions = {"us", "eu"}, .nodes_per_region = 1, .has_disk_cache = true},
                 [](TestCluster& cluster) {
                   CachedItems items(cluster);
                   const auto has_cached_pages = [&] {
                     return cluster.GetDisk("eu-0").GetAllocatedBytes() > kMiB;
                   };
                   ReadOnReplicaFor(cluster, 20s);
                   ASSERT_TRUE(has_cached_pages());
                   cluster.GetProcess("eu-0").SetPaused(true);
                   SleepFor(8s);
                   items.SetPolicy("us-0", DatabaseCachePolicy::kNever);
                   cluster.GetProcess("eu-0").SetPaused(false);
                   // No read starts another replica.
                   SleepFor(10s);
                   EXPECT_FALSE(has_cached_pages());
                   ReadOnReplicaFor(cluster, 10s);
                   EXPECT_FALSE(has_cached_pages());
                   items.SetPolicy("us-0", DatabaseCachePolicy::kAuto);
                   ReadOnReplicaFor(cluster, 20s);
                   EXPECT_TRUE(has_cached_pages());
                 });
}

}  // namespace
}  // namespace wakedb
