#include <set>

#include "storage/layer_key.h"
#include "storage/manifest.h"
#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

// Fills the owner's stream with about 1,000 slots. Returns the owner's id.
std::string FillOwnerStream(TestCluster& cluster) {
  const std::string owner = cluster.CreateItemsDatabase("us-0").value().response.node_id;
  TaskGroup writers;
  for (int index = 0; index < 1000; ++index, SleepFor(15ms))
    writers.SpawnTask([&] { EXPECT_OK(cluster.ExecuteSql(owner, {kInsertItem})); });
  writers.JoinAll();
  return cluster.InspectDatabase(owner).owner_node_id.value();
}

TEST(Takeover, ReadsTheStreamAndDelaysWritesWhileTheOwnerIsSuspect) {
  RunWithCluster({}, [](TestCluster& cluster) {
    const std::string owner = FillOwnerStream(cluster);
    const TimePoint pause_time = GetTime();
    cluster.GetProcess(owner).SetPaused(true);
    SleepFor(1s);
    std::set<std::string> late_slot_keys;
    cluster.GetBucket("us").SetInterceptor([&](const InterceptedRequest& request, auto&) {
      if (GetTime() > pause_time + 1700ms && request.key.contains("log/"))
        late_slot_keys.insert(request.key);
    });
    const auto write =
        cluster.ExecuteSql(cluster.GetOtherNodeId(owner), {kInsertItem, kCountItems});
    cluster.GetBucket("us").SetInterceptor(nullptr);
    ASSERT_OK(write);
    EXPECT_EQ(write->GetInteger(), 1001);
    EXPECT_LT(ToSeconds(GetTime() - pause_time), 4);
    // The window and the lookahead.
    EXPECT_LT(late_slot_keys.size(), 400);
  });
}

TEST(Takeover, SleepingDatabaseWakesElsewhereWhileItsNodeIsSuspect) {
  RunWithCluster({.store_profile = "local"}, [](TestCluster& cluster) {
    const std::string placement = cluster.CreateItemsDatabase("us-0").value().response.node_id;
    const std::string other = cluster.GetOtherNodeId(placement);
    ASSERT_OK(
        cluster.CallAdministration(other, &Administration::SleepDatabase, "db", CacheDrop::kAll));
    cluster.GetProcess(placement).SetPaused(true);
    SleepFor(700ms);
    const TimePoint start_time = GetTime();
    EXPECT_OK(cluster.ExecuteSql(other, {kInsertItem}));
    EXPECT_LT(ToSeconds(GetTime() - start_time), 0.1);

    cluster.GetProcess(placement).SetPaused(false);
    SleepFor(1s);
    EXPECT_EQ(cluster.ExecuteSql(placement, {kCountItems}).value().GetInteger(), 1);
    ASSERT_OK(
        cluster.CallAdministration(other, &Administration::SleepDatabase, "db", CacheDrop::kAll));
    EXPECT_EQ(cluster.ExecuteSql(other, {kCountItems}).value().response.node_id, placement);
  });
}

TEST(Takeover, StreamPerDatabaseIsSealedOnlyAfterAFailureAndEndsWithItsPrimary) {
  const TestClusterOptions options{
      .database = {.max_inline_tail_bytes = 0, .stream_per_database = true}};
  RunWithCluster(options, [](TestCluster& cluster) {
    const std::string owner = cluster.CreateItemsDatabase("us-0").value().response.node_id;
    const std::string other = cluster.GetOtherNodeId(owner);
    std::set<std::string> written_streams;
    size_t request_count = 0;
    cluster.GetBucket("us").SetInterceptor([&](const InterceptedRequest& request, auto&) {
      const size_t start = request.key.find("log/");
      if (start == std::string::npos) return;
      const std::string stream = request.key.substr(start, request.key.rfind('/') - start);
      if (request.bytes) written_streams.insert(stream);
      request_count += written_streams.contains(stream);
    });
    EXPECT_EQ(cluster.ExecuteSql(other, {kInsertItem}).value().response.node_id, owner);
    SleepFor(35s);
    request_count = 0;
    SleepFor(5s);
    EXPECT_EQ(request_count, 0);

    EXPECT_EQ(cluster.ExecuteSql(other, {kInsertItem}).value().response.node_id, owner);
    EXPECT_EQ(written_streams.size(), 2);
    cluster.GetBucket("us").SetInterceptor(nullptr);
    cluster.KillNode(owner);
    SleepFor(5s);
    EXPECT_EQ(cluster.ExecuteSql(other, {kInsertItem, kCountItems}).value().GetInteger(), 3);
  });
}

TEST(Takeover, FalseSuspicionDeposesNobodyAndItsOutdatedPrefetchLosesNothing) {
  for (const bool changes_epoch : {false, true}) {
    RunWithCluster({}, [&](TestCluster& cluster) {
      const std::string owner = FillOwnerStream(cluster);
      const std::string other = cluster.GetOtherNodeId(owner);
      cluster.GetProcess(owner).SetPaused(true);
      SleepFor(1s);
      TaskGroup writer;
      writer.SpawnTask([&] { EXPECT_OK(cluster.ExecuteSql(other, {kInsertItem})); });
      SleepFor(400ms);
      cluster.GetProcess(owner).SetPaused(false);
      const TimePoint resume_time = GetTime();
      writer.JoinAll();
      EXPECT_LT(ToSeconds(GetTime() - resume_time), 0.3);
      SleepFor(5s);
      EXPECT_EQ(cluster.InspectDatabase(other).epoch, 1);

      if (changes_epoch) {
        ASSERT_OK(cluster.CallAdministration(other, &Administration::SleepDatabase, "db",
                                             CacheDrop::kNone));
      }
      EXPECT_EQ(cluster.ExecuteSql(other, {kInsertItem}).value().response.node_id, owner);
      cluster.KillNode(owner);
      SleepFor(10ms);
      EXPECT_EQ(cluster.ExecuteSql(other, {kInsertItem, kCountItems}).value().GetInteger(), 1003);
    });
  }
}

Manifest ReadStoredManifest(TestCluster& cluster) {
  return ReadManifest(cluster.GetBucket("us"), "db", {kNoDeadline}).value().manifest;
}

// Kills the owner and has another node take over with a read. Returns the new owner's id.
std::string ReplaceOwner(TestCluster& cluster, int64_t expected_count) {
  const std::string owner = ReadStoredManifest(cluster).owner.value().node_id;
  cluster.KillNode(owner);
  SleepFor(10ms);
  const QueryResult read = cluster.ExecuteSql(cluster.GetOtherNodeId(owner), {kCountItems}).value();
  EXPECT_EQ(read.GetInteger(), expected_count);
  cluster.StartNode(owner);
  return read.response.node_id;
}

// Leaves the only row in an inherited tail. Returns the owner's id.
std::string CreateWithInheritedTail(TestCluster& cluster) {
  EXPECT_OK(cluster.CreateItemsDatabase("us-0"));
  EXPECT_OK(
      cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kNone));
  EXPECT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
  return ReplaceOwner(cluster, 1);
}

TEST(Takeover, FinishesWhenItsTransfersTakeMinutes) {
  RunWithCluster({}, [](TestCluster& cluster) {
    const std::string owner = cluster.CreateItemsDatabase("us-0").value().response.node_id;
    ASSERT_OK(cluster.ExecuteSql(owner, {kInsertItem}));
    const std::string stream_name = ReadStoredManifest(cluster).owner.value().stream_id.ToString();
    cluster.GetBucket("us").SetInterceptor([=](const auto& request, RequestBehavior& behavior) {
      if (request.bytes && (request.key.contains(stream_name) || request.key.contains("layers/")))
        behavior.first_byte_delay = 70s;
    });
    cluster.KillNode(owner);
    const std::string other = cluster.GetOtherNodeId(owner);
    for (const TimePoint deadline = GetTime() + 30min; !cluster.ExecuteSql(other, {kCountItems});)
      ASSERT_LT(GetTime(), deadline);
    EXPECT_EQ(cluster.ExecuteSql(other, {kCountItems}).value().GetInteger(), 1);
  });
}

TEST(Takeover, ExceedsMaxOpenDatabases) {
  TestClusterOptions options;
  options.nodes_per_region = 1;
  options.database.max_open_databases = 1;
  RunWithCluster(options, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::CreateDatabase, "other",
                                         DatabaseSettings()));
    SleepFor(10s);
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    cluster.KillNode("us-0");
    ASSERT_TRUE(ReadStoredManifest(cluster).owner);
    cluster.StartNode("us-0");
    TestCluster::Client client(cluster, "us-0", "other");
    ASSERT_OK(client.ExecuteSql({"BEGIN IMMEDIATE"}));
    EXPECT_OK(cluster.ExecuteSql("us-0", {kCountItems}));
  });
}

TEST(Takeover, SealsSoonAfterAKillAndStillWaitsForTheLease) {
  for (const size_t node_count : {2, 3}) {
    RunWithCluster(
        {.nodes_per_region = node_count, .store_profile = "local"}, [](TestCluster& cluster) {
          ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
          SleepFor(3s);
          TimePoint seal_time;
          TimePoint claim_time;
          cluster.GetBucket("us").SetInterceptor([&](const InterceptedRequest& request, auto&) {
            if (IsPut(request, "/log/")) seal_time = GetTime();
            if (IsPut(request, "manifests/")) claim_time = GetTime();
          });
          const TimePoint kill_time = GetTime();
          ReplaceOwner(cluster, 0);
          cluster.GetBucket("us").SetInterceptor(nullptr);
          // Less than a tick of the failure detector.
          EXPECT_LT(ToSeconds(seal_time - kill_time), 0.05);
          EXPECT_GE(claim_time - seal_time, 1100ms);
        });
  }
}

TEST(InheritedTail, SurvivesFurtherTakeoversAndEndsWithTheFirstFlush) {
  RunWithCluster({.store_profile = "local", .database = {.idle_timeout = 5min}},
                 [](TestCluster& cluster) {
                   CreateWithInheritedTail(cluster);
                   const StoredSnapshot snapshot = ReadStoredManifest(cluster).snapshot;
                   ASSERT_OK(cluster.ExecuteSql(ReplaceOwner(cluster, 1), {kInsertItem}));
                   ReplaceOwner(cluster, 2);
                   const Manifest manifest = ReadStoredManifest(cluster);
                   EXPECT_EQ(manifest.snapshot, snapshot);
                   // G4: a compaction raises the floor above the objects of earlier epochs.
                   EXPECT_EQ(manifest.inherited_tail.value().GetPosition(),
                             LayerPosition(manifest.epoch, snapshot.commit.lsn + 2));
                   SleepFor(61s);
                   EXPECT_FALSE(ReadStoredManifest(cluster).inherited_tail);
                   ReplaceOwner(cluster, 2);
                 });
}

TEST(InheritedTail, SurvivesAClaimWithAnUnknownOutcome) {
  RunWithCluster({.nodes_per_region = 2, .store_profile = "local"}, [](TestCluster& cluster) {
    const std::string owner = cluster.CreateItemsDatabase("us-0").value().response.node_id;
    const std::string other = cluster.GetOtherNodeId(owner);
    ASSERT_OK(cluster.ExecuteSql(owner, {kInsertItem}));
    bool has_claimed = false;
    cluster.GetBucket("us").SetInterceptor([&](const InterceptedRequest& request, auto& behavior) {
      if (!request.key.contains("manifests/")) return;
      if (has_claimed) {
        behavior.fault = StoreFault::kSlowDown;
      } else if (IsWrite(request.operation)) {
        behavior.fault = StoreFault::kReplyLost;
        has_claimed = true;
      }
    });
    cluster.KillNode(owner);
    SleepFor(10ms);
    EXPECT_FALSE(cluster.ExecuteSql(other, {kCountItems}));
    SleepFor(5s);
    cluster.GetBucket("us").SetInterceptor(nullptr);
    SleepFor(5s);
    EXPECT_EQ(cluster.ExecuteSql(other, {kCountItems}).value().GetInteger(), 1);
    EXPECT_EQ(ReadStoredManifest(cluster).epoch, 3);
  });
}

TEST(InheritedTail, ReachesNewReplicas) {
  for (const bool follows_store : {false, true}) {
    RunWithCluster({.regions = {"us", "eu"},
                    .store_profile = "local",
                    .database = {.replicate_through_store = follows_store}},
                   [](TestCluster& cluster) {
                     const std::string owner = CreateWithInheritedTail(cluster);
                     EXPECT_EQ(cluster.CountOnReplica({1s}), 1);
                     ASSERT_OK(cluster.ExecuteSql(owner, {kInsertItem}));
                     SleepFor(1s);
                     EXPECT_EQ(cluster.CountOnReplica({1s}), 2);
                   });
  }
}

TEST(InheritedTail, IsReportedIfMissing) {
  RunWithCluster({.store_profile = "local"}, [](TestCluster& cluster) {
    const std::string owner = CreateWithInheritedTail(cluster);
    const std::string key = MakeLayerKey(ReadStoredManifest(cluster).inherited_tail.value());
    ASSERT_OK(cluster.GetBucket("us").DeleteObject(key, {kNoDeadline}));
    cluster.KillNode(owner);
    SleepFor(10ms);
    EXPECT_ERROR(cluster.ExecuteSql(cluster.GetOtherNodeId(owner), {kCountItems}),
                 ErrorCode::kCorrupt, key);
  });
}

TEST(InheritedTail, LargeOneIsWrittenUnderMemoryPressureOnlyIfTheFlushFails) {
  const TestClusterOptions options{.nodes_per_region = 2,
                                   .store_profile = "local",
                                   .database = {.memory_limit_bytes = 1000 * kMiB}};
  for (const bool stalls_flush : {false, true}) {
    RunWithCluster(options, [&](TestCluster& cluster) {
      ASSERT_OK_AND_ASSIGN(const auto created, cluster.CreateItemsDatabase("us-0"));
      const std::string owner = created.response.node_id;
      const std::string other = cluster.GetOtherNodeId(owner);
      ASSERT_OK(
          cluster.ExecuteSql(owner, {"INSERT INTO items(value) VALUES (randomblob(1500000))"}));
      cluster.GetProcess(other).SetResidentBytes(800 * kMiB);
      SleepFor(100ms);
      cluster.GetBucket("us").SetInterceptor(
          [=](const InterceptedRequest& request, RequestBehavior&) {
            if (stalls_flush && IsPut(request, "layers/") && !request.bytes->starts_with("WKIT"))
              SleepUntil(kNoDeadline);
          });
      cluster.KillNode(owner);
      SleepFor(10ms);
      std::ignore = cluster.ExecuteSql(other, {kCountItems});
      ASSERT_OK_AND_ASSIGN(const auto result, cluster.ExecuteSql(other, {kCountItems}));
      EXPECT_EQ(result.GetInteger(), 1);
      EXPECT_EQ(ReadStoredManifest(cluster).inherited_tail.has_value(), stalls_flush);
    });
  }
}

TEST(InheritedTail, OneOfSmallDeltasIsFlushedOnlyIfTailsExceedAnEighthOfTheLimit) {
  TestClusterOptions options{.nodes_per_region = 2,
                             .store_profile = "local",
                             .database = {.memory_limit_bytes = 64 * kMiB}};
  options.database.flush_tail_bytes = 64 * kMiB;
  for (const bool is_large : {false, true}) {
    RunWithCluster(options, [&](TestCluster& cluster) {
      ASSERT_OK_AND_ASSIGN(const auto created, cluster.CreateItemsDatabase("us-0"));
      const std::string owner = created.response.node_id;
      const std::string other = cluster.GetOtherNodeId(owner);
      ASSERT_OK(cluster.ExecuteSql(owner, {"CREATE TABLE wide(v, padding)"}));
      for (int round = 0; round < 10; ++round) {
        ASSERT_OK(cluster.ExecuteSql(
            owner, {"INSERT INTO wide WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM "
                    "s WHERE i < 500) SELECT zeroblob(1000), zeroblob(2800) FROM s"}));
      }
      ASSERT_OK(
          cluster.CallAdministration(owner, &Administration::SleepDatabase, "db", CacheDrop::kAll));
      ASSERT_OK_AND_ASSIGN(const auto woken, cluster.ExecuteSql(owner, {kCountItems}));
      ASSERT_EQ(woken.response.node_id, owner);
      for (int round = 0; round < (is_large ? 90 : 15); ++round) {
        ASSERT_OK(cluster.ExecuteSql(
            owner, {fmt::format("UPDATE wide SET v = randomblob(1000) WHERE rowid % 50 = {}",
                                round % 50)}));
      }
      cluster.GetProcess(other).SetResidentBytes(51 * kMiB);
      SleepFor(100ms);
      cluster.KillNode(owner);
      SleepFor(10ms);
      ASSERT_OK(cluster.ExecuteSql(other, {kCountItems}));
      EXPECT_NE(ReadStoredManifest(cluster).inherited_tail.has_value(), is_large);
    });
  }
}

}  // namespace
}  // namespace wakedb
