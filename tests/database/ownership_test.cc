// Directed tests of the protocol clauses whose removal breaks a promise in the model.

#include <set>

#include "log/stream_recovery.h"
#include "storage/manifest.h"
#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

const TestClusterOptions kOneNodePerRegion{.regions = {"us", "eu"}, .nodes_per_region = 1};

VersionedManifest ReadStoredManifest(TestCluster& cluster) {
  return ReadManifest(cluster.GetBucket("us"), "db", {kNoDeadline}).value();
}

// For `duration`, matching PUTs take effect or are held back, and their sender learns nothing.
void HidePutOutcomes(TestCluster& cluster, const std::string& key_part, Duration duration,
                     bool takes_effect) {
  cluster.GetBucket("us").SetInterceptor(
      [=, end_time = GetTime() + duration](const InterceptedRequest& request,
                                           RequestBehavior& behavior) {
        if (GetTime() >= end_time || !request.key.contains(key_part)) return;
        if (IsPut(request, key_part)) {
          takes_effect ? void(behavior.fault = StoreFault::kReplyLost) : SleepUntil(end_time);
        } else if (takes_effect && request.priority != StorePriority::kQuery) {
          behavior.fault = StoreFault::kInternalError;
        }
      });
}

TEST(Ownership, FlushLeavesOutUnconfirmedCommits) {  // C2
  TestClusterOptions options;
  options.database.flush_interval = 1s;
  RunWithCluster(options, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    HidePutOutcomes(cluster, "/log/", 5s, false);
    TaskGroup group;
    group.SpawnTask([&] { EXPECT_OK(cluster.ExecuteSql("us-0", {kInsertItem})); });
    SleepFor(3s);
    EXPECT_EQ(ReadStoredManifest(cluster).manifest.snapshot.commit.lsn, 1);
  });
}

TEST(Ownership, FlushLeavesTheManifestOfAnotherDatabaseUnchanged) {  // C2
  RunWithCluster({}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    VersionedManifest replaced = ReadStoredManifest(cluster);
    replaced.manifest.database_id = GenerateUniqueId();
    ASSERT_OK_AND_ASSIGN(replaced,
                         SwapManifest(cluster.GetBucket("us"), "db", replaced, {kNoDeadline}));
    SleepFor(40s);
    EXPECT_EQ(ReadStoredManifest(cluster).etag, replaced.etag);
  });
}

TEST(Ownership, ReleaseWaitsForUnconfirmedCommits) {  // C3
  RunWithCluster({}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    HidePutOutcomes(cluster, "/log/", 8s, false);
    TaskGroup group;
    group.SpawnTask([&] { EXPECT_OK(cluster.ExecuteSql("us-0", {kInsertItem})); });
    SleepFor(100ms);
    EXPECT_OK(
        cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kNone));
    EXPECT_EQ(ReadStoredManifest(cluster).manifest.snapshot.commit.lsn, 2);
  });
}

// C3, F3: the owner keeps its lease and its subscriptions, but does not learn that it has released.
TEST(Ownership, SendingTheReleaseEndsTheEpochForOwnerAndReplica) {
  const TestClusterOptions options{
      .regions = {"us", "eu", "ap"}, .nodes_per_region = 1, .region_round_trip = 10ms};
  RunWithCluster(options, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_EQ(cluster.CountOnReplica({200ms}), 0);
    // Only the owner uses kFlush. Its first GET returns the new settings, and then all replies are
    // lost.
    cluster.GetBucket("us").SetInterceptor(
        [end_time = GetTime() + 8s, has_read = false](const InterceptedRequest& request,
                                                      RequestBehavior& behavior) mutable {
          if (GetTime() >= end_time || request.priority != StorePriority::kFlush ||
              !request.key.contains("manifests/"))
            return;
          if (has_read) behavior.fault = StoreFault::kReplyLost;
          has_read |= request.operation == StoreOperation::kGet;
        });
    TaskGroup group;
    group.SpawnTask([&] {
      EXPECT_OK(cluster.CallAdministration("us-0", &Administration::UpdateDatabase, "db",
                                           DatabaseSettings{"ap"}));
    });
    SleepFor(2s);
    EXPECT_EQ(cluster.ExecuteSql("ap-0", {kInsertItem}).value().response.node_id, "ap-0");
    SleepFor(300ms);
    for (const std::string node_id : {"us-0", "eu-0"}) {
      group.SpawnTask([&, node_id] {
        EXPECT_EQ(cluster.ExecuteSql(node_id, {kCountItems}, {200ms}).value().GetInteger(), 1);
      });
    }
  });
}

TEST(Ownership, BulkCommitBehindAReleaseIsRefusedAsRetryable) {
  TestClusterOptions options;
  options.database.storage.max_write_set_memory_bytes = 128 * kKiB;
  RunWithCluster(options, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    TestCluster::Client client(cluster, "us-0", "db");
    ASSERT_OK(client.ExecuteSql({"BEGIN", kInsertBulk}));
    HidePutOutcomes(cluster, "layers/", 8s, false);
    TaskGroup group;
    group.SpawnTask([&] {
      EXPECT_OK(cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db",
                                           CacheDrop::kNone));
    });
    SleepFor(3s);
    EXPECT_OK(client.ExecuteSql({"SELECT 1"}));
    SleepFor(3s);
    EXPECT_ERROR(client.ExecuteSql({"COMMIT"}), ErrorCode::kFenced);
  });
}

// C4: the manifest shows the claimed epoch, but another node's claim wrote it.
TEST(Ownership, ClaimWithUnknownOutcomeIsNotConfirmedByItsEpoch) {
  TestClusterOptions options = kOneNodePerRegion;
  // UnknownClaim.* has the claims that store a commit.
  options.database.max_inline_tail_bytes = 0;
  RunWithCluster(options, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_OK(
        cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kAll));
    cluster.GetBucket("us").SetInterceptor(
        [end_time = GetTime() + 4s](const InterceptedRequest& request, RequestBehavior& behavior) {
          if (GetTime() < end_time && IsPut(request, "manifests/") &&
              request.bytes->contains("us-0"))
            behavior.fault = StoreFault::kInternalError;
        });
    // Both requests wait for the relocation, so either can be first. Two owners would both
    // return 1.
    std::set<int64_t> rowids;
    const auto insert_item = [&](const std::string& node_id) {
      rowids.insert(
          cluster.ExecuteSql(node_id, {"INSERT INTO items(value) VALUES (1) RETURNING rowid"})
              .value()
              .GetInteger());
    };
    TaskGroup group;
    group.SpawnTask([&] { insert_item("us-0"); });
    SleepFor(500ms);
    EXPECT_OK(cluster.CallAdministration("eu-0", &Administration::UpdateDatabase, "db",
                                         DatabaseSettings{"eu"}));
    insert_item("eu-0");
    group.JoinAll();
    EXPECT_EQ(rowids, (std::set<int64_t>{1, 2}));
    for (const char* const node_id : {"us-0", "eu-0"})
      EXPECT_EQ(cluster.ExecuteSql(node_id, {kCountItems}).value().GetInteger(), 2);
  });
}

TEST(Ownership, ClaimThatLandedLateDoesNotBlockAMove) {  // C4
  RunWithCluster(kOneNodePerRegion, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_OK(
        cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kNone));
    HidePutOutcomes(cluster, "manifests/", 15s, false);
    ASSERT_OK(cluster.ExecuteSql("us-0", {kCountItems}));
    SleepFor(20s);
    ASSERT_TRUE(ReadStoredManifest(cluster).manifest.owner);
    ASSERT_OK(cluster.CallAdministration("eu-0", &Administration::UpdateDatabase, "db",
                                         DatabaseSettings{"eu"}));
    EXPECT_EQ(cluster.ExecuteSql("us-0", {kInsertItem}).value().response.region, "eu");
  });
}

TEST(Ownership, ForkWithALostReplyReportsItsForkPoint) {
  RunWithCluster({}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    cluster.GetBucket("us").SetInterceptor(
        [&, is_done = false](const InterceptedRequest& request, RequestBehavior& behavior) mutable {
          if (is_done || !IsPut(request, "manifests/fork") ||
              DecodeObject<Manifest>(*request.bytes, "").value().is_tombstone)
            return;
          is_done = true;
          behavior.fault = StoreFault::kReplyLost;
          cluster.GetProcess("us-0").SetPaused(true);
        });
    TaskGroup group;
    group.SpawnTask([&] {
      EXPECT_EQ(cluster
                    .CallAdministration("us-0", &Administration::ForkDatabase, "fork",
                                        ForkSource{"db"}, DatabaseSettings{})
                    .value()
                    .token.lsn,
                1);
    });
    SleepFor(8s);
    EXPECT_OK(cluster.CallAdministration("us-1", &Administration::DeleteDatabase, "fork"));
    cluster.GetProcess("us-0").SetPaused(false);
  });
}

// A flush that repeats without suspending stops simulated time, so this test would time out.
TEST(Ownership, FlushThatLandsAsItsStreamStopsIsNotRepeated) {
  const TestClusterOptions options{
      .nodes_per_region = 1,
      .store_profile = "local",
      .database = {.stream = {.lease_duration = 10ms}, .flush_interval = 1s}};
  RunWithCluster(options, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    SleepFor(50ms);
    const StreamId stream_id = ReadStoredManifest(cluster).manifest.owner.value().stream_id;
    cluster.GetBucket("us").SetInterceptor(
        [&](const InterceptedRequest& request, RequestBehavior& behavior) {
          if (IsPut(request, "manifests/db")) {
            behavior.fault = StoreFault::kReplyLost;
          } else if (request.key.contains("manifests/db") &&
                     request.priority == StorePriority::kFlush) {
            EXPECT_OK(SealStream(cluster.GetBucket("us"), stream_id, GetTime() + 1s));
          }
        });
    EXPECT_ERROR(cluster.CallAdministration("us-0", &Administration::ForkDatabase, "fork",
                                            ForkSource{"db"}, DatabaseSettings{}),
                 ErrorCode::kUnavailable);
  });
}

TEST(Ownership, ReplicaReceivesNoUnconfirmedCommit) {  // A3
  RunWithCluster(kOneNodePerRegion, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    HidePutOutcomes(cluster, "/log/", 8s, false);
    TaskGroup group;
    group.SpawnTask([&] { EXPECT_OK(cluster.ExecuteSql("us-0", {kInsertItem})); });
    EXPECT_EQ(cluster.CountOnReplica({200ms}), 0);
    group.JoinAll();
    SleepFor(201ms);
    EXPECT_EQ(cluster.CountOnReplica({200ms}), 1);
  });
}

TEST(Ownership, ReplicaAheadOfItsOwnerServesNoLinearizableRead) {  // F4
  TestClusterOptions options = kOneNodePerRegion;
  options.database.replicate_through_store = true;
  options.database.stream.lease_duration = 10s;
  RunWithCluster(options, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_EQ(cluster.CountOnReplica({2s}), 0);
    HidePutOutcomes(cluster, "/log/", 6s, true);
    TaskGroup group;
    group.SpawnTask([&] { EXPECT_OK(cluster.ExecuteSql("us-0", {kInsertItem})); });
    SleepFor(3s);
    ASSERT_EQ(cluster.CountOnReplica({2s}), 1);
    EXPECT_EQ(cluster.ExecuteSql("eu-0", {kCountItems}).value().GetInteger(), 0);

    // The replica's token is valid on the owner, for a read and for a fork.
    const CommitToken token =
        cluster.ExecuteSql("eu-0", {kCountItems}, {2s}).value().response.token;
    group.SpawnTask([&, token] {
      EXPECT_EQ(cluster.ExecuteSql("us-0", {kCountItems}, {0s, token}).value().GetInteger(), 1);
    });
    EXPECT_OK(cluster.CallAdministration("us-0", &Administration::ForkDatabase, "fork",
                                         ForkSource{"db", token}, DatabaseSettings{}));
  });
}

// F4. `write_item` runs while the replica is stalled between two sweeps.
void ExpectSweepFindsItem(const std::function<void(TestCluster&)>& write_item) {
  TestClusterOptions options = kOneNodePerRegion;
  options.database.replicate_through_store = true;
  options.database.flush_tail_bytes = 8 * kKiB;
  options.database.stream = {.window = 1, .trim_interval = 20ms, .delete_delay = 20ms};
  RunWithCluster(options, [&](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::ForkDatabase, "neighbor",
                                         ForkSource{"db"}, DatabaseSettings{}));
    ASSERT_EQ(cluster.CountOnReplica({2s}), 0);
    Future<bool> is_reading_manifest;
    cluster.GetBucket("us").SetInterceptor(
        [&](const InterceptedRequest& request, RequestBehavior&) {
          if (request.key.contains("manifests/db")) is_reading_manifest.SetValue(true);
        });
    is_reading_manifest.WaitForValue();
    cluster.GetProcess("eu-0").SetPaused(true);
    SleepFor(500ms);
    write_item(cluster);
    const Lsn expected_lsn = cluster.InspectDatabase("us-0").token.lsn;
    SleepFor(2500ms);
    cluster.GetProcess("eu-0").SetPaused(false);
    for (int index = 0; index < 100; ++index, SleepFor(20ms)) {
      // It reads no page, so a cold replica does not forward it.
      ASSERT_EQ(cluster.ExecuteSql("eu-0", {"SELECT 1"}, {2s}).value().response.token.lsn,
                expected_lsn);
    }
    EXPECT_EQ(cluster.CountOnReplica({2s}), 1);
  });
}

const std::string kInsertAndFlush = "INSERT INTO items(value) VALUES (randomblob(10000))";

TEST(Ownership, SweepDoesNotMistakeATrimmedSlotForTheEndOfTheLog) {
  ExpectSweepFindsItem([](TestCluster& cluster) {
    TestCluster::Client neighbor(cluster, "us-0", "neighbor");
    for (int index = 0; index < 5; ++index) ASSERT_OK(neighbor.ExecuteSql({kInsertAndFlush}));
    ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
  });
}

TEST(Ownership, SweepProvesNothingBehindTheSnapshot) {
  ExpectSweepFindsItem([](TestCluster& cluster) {
    ASSERT_OK(cluster.ExecuteSql("us-0", {"CREATE TABLE other AS SELECT randomblob(10000)"}));
    SleepFor(500ms);
    ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
  });
}

// No later record reveals the gap, so only the manifest's snapshot LSN does.
TEST(Ownership, SweepOfAnEmptyLogProvesNothingBehindTheSnapshot) {
  ExpectSweepFindsItem(
      [](TestCluster& cluster) { ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertAndFlush})); });
}

TEST(Ownership, SweepProvesNothingForAnotherEpoch) {
  ExpectSweepFindsItem([](TestCluster& cluster) {
    ASSERT_OK(
        cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kNone));
    ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
  });
}

// F3: a probe reply that left the owner before a subscription arrived says nothing about it.
TEST(Ownership, ProbeReplyProvesNothingBeforeTheFirstUpdate) {
  RunWithCluster(kOneNodePerRegion, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_EQ(cluster.CountOnReplica({500ms}), 0);  // Keeps probes in flight.
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::CreateDatabase, "other",
                                         DatabaseSettings{}));
    ASSERT_OK(TestCluster::Client(cluster, "us-0", "other").ExecuteSql({"CREATE TABLE t(a)"}));
    SleepFor(501ms);
    TaskGroup readers;
    for (int index = 0; index < 150; ++index, SleepFor(10ms)) {
      readers.SpawnTask([&] {
        TestCluster::Client client(cluster, "eu-0", "other");
        EXPECT_EQ(client.ExecuteSql({"SELECT 1"}, {500ms}).value().response.token.lsn, 1);
      });
    }
  });
}

TEST(Sleep, ReleasesAPrimaryWhoseClaimIsInFlight) {
  RunWithCluster({}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::CreateDatabase, "db",
                                         DatabaseSettings{}));
    cluster.GetBucket("us").SetInterceptor([](const InterceptedRequest& request, RequestBehavior&) {
      if (IsPut(request, "manifests/")) SleepFor(300ms);
    });
    ASSERT_OK(cluster.ExecuteSql("us-0", {"SELECT 1"}));
    ASSERT_OK(
        cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kNone));
    SleepFor(2s);
    EXPECT_EQ(cluster.InspectDatabase("us-0").owner_node_id, std::nullopt);
  });
}

TEST(RegionValidation, AcceptsARegionThatIsMissingFromTheViewAfterAnOutage) {
  TestClusterOptions options = kOneNodePerRegion;
  options.shares_bucket = true;
  for (const Duration outage_duration : {11min, 180min}) {
    RunWithCluster(options, [&](TestCluster& cluster) {
      ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
      ASSERT_OK(cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db",
                                           CacheDrop::kNone));
      for (const std::string& node_id : cluster.ListNodeIds()) cluster.KillNode(node_id);
      SleepFor(outage_duration);
      cluster.StartNode("us-0");
      const auto move_database = [&](const std::string& region) {
        return cluster.CallAdministration("us-0", &Administration::UpdateDatabase, "db",
                                          DatabaseSettings{region});
      };
      EXPECT_ERROR(move_database("e"), ErrorCode::kInvalidArgument, "primary_region e has no node");
      ASSERT_OK(move_database("eu"));

      cluster.GetBucket("us").SetInterceptor(
          [](const InterceptedRequest& request, RequestBehavior& behavior) {
            if (request.operation == StoreOperation::kList) behavior.fault = StoreFault::kSlowDown;
          });
      const auto unverified_move = move_database("eu");
      ASSERT_FALSE(unverified_move);
      EXPECT_TRUE(IsRetryable(unverified_move.error().code));
      cluster.GetBucket("us").SetInterceptor(nullptr);

      cluster.StartNode("eu-0");
      EXPECT_EQ(cluster.ExecuteSql("us-0", {kInsertItem}).value().response.region, "eu");
    });
  }
}

}  // namespace
}  // namespace wakedb
