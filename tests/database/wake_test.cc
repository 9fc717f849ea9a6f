// Wakes from a cached manifest (C7), claims that store commits (C8, C4), and retained claims (C9).

#include "storage/manifest.h"
#include "tests/database/test_cluster.h"
#include "tests/support/forwarding_store.h"

namespace wakedb {
namespace {

constexpr Duration kGetLatency = 30ms;
constexpr Duration kPutLatency = 50ms;
const std::string kInsertMarker = "INSERT INTO items(value) VALUES ('confidential-marker')";

TestClusterOptions MakeOptions() {
  return {.regions = {"us", "eu"},
          .nodes_per_region = 1,
          .store_profile = "local",
          .region_round_trip = 2ms,
          .shares_bucket = true};
}

VersionedManifest ReadStoredManifest(TestCluster& cluster) {
  return ReadManifest(cluster.GetBucket("us"), "db", {kNoDeadline}).value();
}

Status SleepDatabase(TestCluster& cluster, CacheDrop cache_drop = CacheDrop::kNone) {
  return cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", cache_drop);
}

Status MoveDatabase(TestCluster& cluster, const std::string& region) {
  RETURN_IF_ERROR(cluster.CallAdministration("eu-0", &Administration::UpdateDatabase, "db",
                                             DatabaseSettings{region}));
  return {};
}

// Leaves an empty table, and its pages and manifest in the caches of "us-0".
void CreateSleepingDatabase(TestCluster& cluster) {
  ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
  ASSERT_OK(SleepDatabase(cluster));
  ASSERT_OK(cluster.ExecuteSql("us-0", {kCountItems}));
  ASSERT_OK(SleepDatabase(cluster));
}

// Each read of a layer takes a tenth of a GET, like a slow disk.
void DelayRequests(TestCluster& cluster) {
  cluster.GetBucket("us").SetInterceptor(
      [](const InterceptedRequest& request, RequestBehavior& behavior) {
        behavior.first_byte_delay = IsWrite(request.operation)           ? kPutLatency
                                    : request.key.contains("manifests/") ? kGetLatency
                                                                         : kGetLatency / 10;
      });
}

Duration MeasureLatency(TestCluster& cluster, const std::vector<std::string>& statements) {
  const TimePoint start_time = GetTime();
  EXPECT_OK(cluster.ExecuteSql("us-0", statements));
  return GetTime() - start_time;
}

int64_t CountItems(TestCluster& cluster, const std::string& node_id = "us-0") {
  return cluster.ExecuteSql(node_id, {kCountItems}).value().GetInteger();
}

bool IsClaimWithCommit(const InterceptedRequest& request) {
  return IsPut(request, "manifests/db") && request.priority == StorePriority::kQuery &&
         request.bytes->contains("confidential-marker");
}

TEST(CachedManifest, ReadWaitsForOneGetAndWriteForOnePut) {
  for (const bool is_enabled : {true, false}) {
    TestClusterOptions options = MakeOptions();
    options.database.wake_from_cached_manifest = is_enabled;
    RunWithCluster(options, [&](TestCluster& cluster) {
      CreateSleepingDatabase(cluster);
      DelayRequests(cluster);
      const Duration read_latency = MeasureLatency(cluster, {kCountItems});
      EXPECT_GE(read_latency, kGetLatency);
      EXPECT_TRUE(read_latency < kGetLatency + 1ms || !is_enabled);
      ASSERT_OK(SleepDatabase(cluster));
      const Duration write_latency = MeasureLatency(cluster, {kInsertItem, kInsertItem});
      EXPECT_EQ(write_latency < kPutLatency + kGetLatency, is_enabled);
      EXPECT_EQ(ReadStoredManifest(cluster).manifest.inline_tail.size(), 2);
      EXPECT_EQ(CountItems(cluster), 2);
    });
  }
}

TEST(FirstTransaction, CommitWaitsForTheFastestOfThreeSlots) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    CreateSleepingDatabase(cluster);
    size_t put_count = 0;
    cluster.GetBucket("us").SetInterceptor(
        [&](const InterceptedRequest& request, RequestBehavior& behavior) {
          if (IsPut(request, "log/")) behavior.first_byte_delay = ++put_count == 3 ? 10ms : 100ms;
        });
    TestCluster::Client client(cluster, "us-0", "db");
    ASSERT_OK(client.ExecuteSql({"BEGIN IMMEDIATE", kInsertItem}));
    ASSERT_OK_AND_ASSIGN(const QueryResult result, client.ExecuteSql({"COMMIT"}));
    EXPECT_LT(result.response.timing.commit_wait_time, 20ms);
    ASSERT_OK(client.ExecuteSql({kInsertItem}));
    EXPECT_EQ(put_count, 4);
    cluster.GetBucket("us").SetInterceptor(nullptr);
    cluster.KillNode("us-0");
    cluster.StartNode("us-0");
    EXPECT_EQ(CountItems(cluster), 2);
  });
}

TEST(PendingClaim, LaterReadIsProvedByAnotherGet) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    CreateSleepingDatabase(cluster);
    cluster.GetBucket("us").SetInterceptor([](const InterceptedRequest& request, RequestBehavior&) {
      if (IsPut(request, "manifests/") && request.bytes->contains("us-0")) SleepFor(3s);
    });
    for (int index = 0; index < 3; ++index, SleepFor(1ms))
      EXPECT_LT(MeasureLatency(cluster, {kCountItems}), kGetLatency);
    ASSERT_OK(MoveDatabase(cluster, "eu"));
    ASSERT_OK(cluster.ExecuteSql("eu-0", {kInsertItem}));
    EXPECT_EQ(CountItems(cluster), 1);
  });
}

TEST(PendingClaim, GetOfALaterReadOverlapsItsExecution) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    const std::string slow_query =
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 50000) "
        "SELECT count(*) FROM n";
    CreateSleepingDatabase(cluster);
    EXPECT_EQ(CountItems(cluster), 0);
    const Duration execution_time = MeasureLatency(cluster, {slow_query});
    ASSERT_OK(SleepDatabase(cluster));
    cluster.GetBucket("us").SetInterceptor(
        [](const InterceptedRequest& request, RequestBehavior& behavior) {
          if (request.key.contains("manifests/"))
            behavior.first_byte_delay = IsWrite(request.operation) ? 3s : kGetLatency;
        });
    EXPECT_EQ(CountItems(cluster), 0);
    const Duration latency = MeasureLatency(cluster, {slow_query});
    EXPECT_GT(execution_time, 2ms);
    EXPECT_GE(latency, kGetLatency);
    EXPECT_LT(latency, kGetLatency + execution_time / 2);
  });
}

TEST(CachedManifest, OutdatedEntryGivesNoResultAndNoError) {
  // Each statement fails or gives another result on the cached state.
  const std::vector<std::pair<std::string, int64_t>> cases = {
      {kCountItems, 1},
      {"SELECT count(*) FROM added", 0},
      {"INSERT INTO items(value) VALUES (2) RETURNING id", 2},
      {"INSERT INTO added VALUES (7) RETURNING a", 7},
      {"UPDATE items SET value = 3 RETURNING value", 3}};
  for (const auto& [sql, expected_value] : cases) {
    RunWithCluster(MakeOptions(), [&](TestCluster& cluster) {
      CreateSleepingDatabase(cluster);
      ASSERT_OK(MoveDatabase(cluster, "eu"));
      ASSERT_OK(cluster.ExecuteSql("eu-0", {kInsertItem, "CREATE TABLE added(a)"}));
      ASSERT_OK(MoveDatabase(cluster, "us"));
      DelayRequests(cluster);
      ASSERT_OK_AND_ASSIGN(const QueryResult result, cluster.ExecuteSql("us-0", {sql}));
      EXPECT_EQ(result.GetInteger(), expected_value) << sql;
    });
  }
}

TEST(CachedManifest, OutdatedEntryIsFollowedByOneClaim) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    CreateSleepingDatabase(cluster);
    ASSERT_OK(MoveDatabase(cluster, "us"));
    const Epoch epoch = ReadStoredManifest(cluster).manifest.epoch;
    DelayRequests(cluster);
    // The GET that has refuted the entry proves the read fresh.
    EXPECT_LT(MeasureLatency(cluster, {kCountItems}), 2 * kGetLatency);
    SleepFor(1s);
    ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
    EXPECT_EQ(ReadStoredManifest(cluster).manifest.epoch, epoch + 1);
  });
}

TEST(CachedManifest, EntryOfAReplacedDatabaseIsNeverShown) {
  for (const std::string& sql : {kCountItems, kInsertMarker}) {
    RunWithCluster(MakeOptions(), [&](TestCluster& cluster) {
      CreateSleepingDatabase(cluster);
      ASSERT_OK(cluster.DeleteDatabase("eu-0", "db", /*purges=*/false));
      DelayRequests(cluster);
      const auto result = TestCluster::Client(cluster, "us-0", "db")
                              .SendRequest({.program = MakeProgram({sql}), .freshness = {1h}});
      EXPECT_ERROR(result, ErrorCode::kNotFound);
      EXPECT_TRUE(ReadStoredManifest(cluster).manifest.is_tombstone);
    });
  }
}

TEST(CachedManifest, RevocationThatReachedOnlyTheStoreHolds) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    CreateSleepingDatabase(cluster);
    const WallTime issue_time = GetWallTime();
    VersionedManifest revoked = ReadStoredManifest(cluster);
    revoked.manifest.revocation_time = issue_time + 1s;
    ASSERT_OK(SwapManifest(cluster.GetBucket("us"), "db", revoked, {kNoDeadline}));
    DelayRequests(cluster);
    EXPECT_ERROR(
        TestCluster::Client(cluster, "us-0", "db")
            .SendRequest({.program = MakeProgram({kInsertItem}), .token_issue_time = issue_time}),
        ErrorCode::kUnauthenticated, "revoked");
    EXPECT_EQ(CountItems(cluster), 0);
  });
}

// Like MinIO.
class StoreThatSwapsMissingKeys final : public ForwardingStore {
 public:
  using ForwardingStore::ForwardingStore;

  Result<std::string> PutObject(const std::string& key, SharedBytes bytes,
                                const PutCondition& condition,
                                const StoreContext& context) override {
    const bool is_missing = condition.kind == PutCondition::Kind::kEtagMatches &&
                            GetObject(key, ByteRange{0, 1}, context).HasError(ErrorCode::kNotFound);
    return ForwardingStore::PutObject(key, bytes, is_missing ? PutCondition() : condition, context);
  }
};

TEST(CachedManifest, ClaimDoesNotReplaceALostManifest) {
  TestClusterOptions options = MakeOptions();
  options.wrap_store = [](const std::string&, std::shared_ptr<ObjectStore> store) {
    return std::make_shared<StoreThatSwapsMissingKeys>(std::move(store));
  };
  RunWithCluster(options, [](TestCluster& cluster) {
    CreateSleepingDatabase(cluster);
    ASSERT_OK(cluster.GetBucket("us").DeleteObject(MakeManifestKey("db"), {kNoDeadline}));
    cluster.GetBucket("us").SetInterceptor([](const InterceptedRequest& request, RequestBehavior&) {
      if (request.operation == StoreOperation::kGet && !request.range) SleepFor(kGetLatency);
    });
    EXPECT_ERROR(cluster.ExecuteSql("us-0", {kInsertItem}), ErrorCode::kCorrupt, "is missing");
  });
}

TEST(InlineTail, SurvivesACrashAndIsRemovedByTheFlush) {
  RunWithCluster({}, [](TestCluster& cluster) {
    CreateSleepingDatabase(cluster);
    const std::string owner = cluster.ExecuteSql("us-0", {kInsertItem}).value().response.node_id;
    ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
    ASSERT_EQ(ReadStoredManifest(cluster).manifest.inline_tail.size(), 1);
    cluster.KillNode(owner);
    SleepFor(5s);
    const std::string survivor = cluster.GetOtherNodeId(owner);
    EXPECT_EQ(CountItems(cluster, survivor), 2);
    ASSERT_OK(cluster.CallAdministration(survivor, &Administration::SleepDatabase, "db",
                                         CacheDrop::kAll));
    ASSERT_OK(cluster.ExecuteSql(survivor, {kInsertItem}));
    SleepFor(25s);
    ASSERT_OK(cluster.CallAdministration(survivor, &Administration::VerifyDatabase, "db", true));
    const Manifest manifest = ReadStoredManifest(cluster).manifest;
    EXPECT_TRUE(manifest.owner && manifest.inline_tail.empty());
    EXPECT_EQ(manifest.snapshot.commit.lsn, 4);
  });
}

TEST(InlineTail, ReachesAReplicaThatFollowsTheStore) {
  TestClusterOptions options = MakeOptions();
  options.database.replicate_through_store = true;
  RunWithCluster(options, [](TestCluster& cluster) {
    CreateSleepingDatabase(cluster);
    ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
    SleepFor(1s);
    EXPECT_EQ(cluster.CountOnReplica({500ms}), 1);
  });
}

TEST(InlineTail, IsErasedByAPurge) {
  for (const bool has_failed_owner : {false, true}) {
    RunWithCluster(MakeOptions(), [&](TestCluster& cluster) {
      const auto has_marker = [&] {
        return EncodeObject(ReadStoredManifest(cluster).manifest).contains("confidential-marker");
      };
      CreateSleepingDatabase(cluster);
      ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertMarker}));
      ASSERT_TRUE(has_marker());
      if (has_failed_owner) {
        cluster.KillNode("us-0");
        cluster.StartNode("us-0");
        SleepFor(5s);
      }
      ASSERT_OK(cluster.DeleteDatabase("us-0", "db", /*purges=*/true));
      EXPECT_FALSE(has_marker());
    });
  }
}

TEST(InlineTail, NeedsFormatLevel4AndASmallCommit) {
  for (const FormatLevel level : {FormatLevel::kV3, FormatLevel::kV4}) {
    TestClusterOptions options = MakeOptions();
    options.get_format_level = [&](const std::string&) { return level; };
    RunWithCluster(options, [&](TestCluster& cluster) {
      CreateSleepingDatabase(cluster);
      ASSERT_OK(cluster.ExecuteSql(
          "us-0", {kInsertItem, "INSERT INTO items(value) VALUES (randomblob(100000))"}));
      EXPECT_EQ(ReadStoredManifest(cluster).manifest.inline_tail.size(),
                level == FormatLevel::kV4 ? 1 : 0);
      EXPECT_EQ(CountItems(cluster), 2);
    });
  }
}

// The claim has `fault`, and its sender is paused until `interfere` has run. Returns the result of
// the write.
Result<QueryResult> WriteWithUnknownClaim(TestCluster& cluster, StoreFault fault,
                                          const std::function<void()>& interfere) {
  CreateSleepingDatabase(cluster);
  bool is_faulty = true;
  cluster.GetBucket("us").SetInterceptor(
      [&](const InterceptedRequest& request, RequestBehavior& behavior) {
        if (!is_faulty || !IsClaimWithCommit(request)) return;
        behavior.fault = fault;
        cluster.GetProcess("us-0").SetPaused(true);
      });
  Result<QueryResult> result;
  TaskGroup group;
  group.SpawnTask([&] { result = cluster.ExecuteSql("us-0", {kInsertMarker}); });
  SleepFor(100ms);
  is_faulty = false;
  interfere();
  cluster.GetProcess("us-0").SetPaused(false);
  group.JoinAll();
  cluster.GetBucket("us").SetInterceptor(nullptr);
  return result;
}

void RewriteManifest(TestCluster& cluster, const std::function<void(Manifest&)>& update) {
  VersionedManifest stored = ReadStoredManifest(cluster);
  update(stored.manifest);
  ASSERT_OK(SwapManifest(cluster.GetBucket("us"), "db", stored, {kNoDeadline}));
}

TEST(UnknownClaim, IsProvedByALaterManifestOfItsEpoch) {
  for (const StoreFault fault : {StoreFault::kReplyLost, StoreFault::kInternalError}) {
    RunWithCluster(MakeOptions(), [&](TestCluster& cluster) {
      EXPECT_OK(WriteWithUnknownClaim(cluster, fault, [&] {
        RewriteManifest(cluster, [](Manifest& manifest) { manifest.max_size_bytes = kGiB; });
      }));
      EXPECT_EQ(CountItems(cluster), 1);
    });
  }
}

TEST(UnknownClaim, IsRefusedByAnotherClaimOfItsEpoch) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    EXPECT_OK(WriteWithUnknownClaim(cluster, StoreFault::kInternalError, [&] {
      RewriteManifest(cluster, [](Manifest& manifest) { manifest.primary_region = "eu"; });
      EXPECT_OK(cluster.ExecuteSql("eu-0", {kInsertItem}));
    }));
    EXPECT_EQ(CountItems(cluster), 2);
  });
}

TEST(UnknownClaim, IsNeverRepeatedAfterATakeover) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    const auto take_over = [&] {
      RewriteManifest(cluster, [](Manifest& manifest) { manifest.primary_region = "eu"; });
      SleepFor(8s);
      EXPECT_EQ(CountItems(cluster, "eu-0"), 1);
    };
    EXPECT_ERROR(WriteWithUnknownClaim(cluster, StoreFault::kReplyLost, take_over),
                 ErrorCode::kOutcomeUnknown);
    EXPECT_EQ(CountItems(cluster), 1);
  });
}

TEST(UnknownClaim, ThatLandsAfterItsTimeoutIsKeptByTheNextWake) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    CreateSleepingDatabase(cluster);
    cluster.GetBucket("us").SetInterceptor(
        [end_time = GetTime() + 30s](const InterceptedRequest& request, RequestBehavior&) {
          if (IsClaimWithCommit(request)) SleepUntil(end_time);
        });
    EXPECT_ERROR(cluster.ExecuteSql("us-0", {kInsertMarker}), ErrorCode::kOutcomeUnknown);
    SleepFor(15s);
    ASSERT_EQ(ReadStoredManifest(cluster).manifest.inline_tail.size(), 1);
    EXPECT_EQ(cluster.ExecuteSql("us-0", {kInsertItem, kCountItems}).value().GetInteger(), 2);
  });
}

// Leaves one item, and the claim on the node that it returns.
std::string CreateRetainedDatabase(TestCluster& cluster) {
  const std::string owner = cluster.CreateItemsDatabase("us-0").value().response.node_id;
  EXPECT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
  SleepFor(35s);
  const Manifest manifest = ReadStoredManifest(cluster).manifest;
  EXPECT_TRUE(manifest.owner && manifest.inline_tail.empty());
  EXPECT_EQ(manifest.snapshot.commit.lsn, 2);
  return owner;
}

TEST(RetainedClaim, SavesEveryManifestRequestUntilItsTimeout) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    CreateRetainedDatabase(cluster);
    const VersionedManifest retained = ReadStoredManifest(cluster);
    size_t request_count = 0;
    cluster.GetBucket("us").SetInterceptor([&](const InterceptedRequest& request, auto&) {
      request_count +=
          request.key.contains("manifests/") && request.priority != StorePriority::kBackground;
    });
    for (int index = 0; index < 3; ++index, SleepFor(40s)) {
      ASSERT_OK_AND_ASSIGN(const QueryResult result, cluster.ExecuteSql("us-0", {kCountItems}));
      EXPECT_EQ(result.GetInteger(), 1);
    }
    ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
    EXPECT_EQ(request_count, 0);
    cluster.GetBucket("us").SetInterceptor(nullptr);
    SleepFor(10min + 5s);
    const Manifest released = ReadStoredManifest(cluster).manifest;
    EXPECT_FALSE(released.owner);
    EXPECT_EQ(released.epoch, retained.manifest.epoch);
    EXPECT_EQ(released.usage.wake_count, 5);
    EXPECT_EQ(released.usage.request_count, 6);
    EXPECT_EQ(CountItems(cluster), 2);
  });
}

TEST(RetainedClaim, ResumesFromTheStoreIfItsManifestWasEvicted) {
  TestClusterOptions options = MakeOptions();
  options.database.storage.memory_cache_bytes = 4 * kKiB;
  RunWithCluster(options, [](TestCluster& cluster) {
    CreateRetainedDatabase(cluster);
    const VersionedManifest retained = ReadStoredManifest(cluster);
    EXPECT_EQ(CountItems(cluster), 1);
    SleepFor(1s);
    EXPECT_EQ(ReadStoredManifest(cluster).etag, retained.etag);
  });
}

TEST(RetainedClaim, EndsBeforeAnAdministrativeRequestReturns) {
  const std::vector<std::function<void(TestCluster&)>> requests = {
      [](TestCluster& cluster) { EXPECT_OK(SleepDatabase(cluster)); },
      [](TestCluster& cluster) {
        const DatabaseStatus status = cluster.InspectDatabase("eu-0");
        EXPECT_TRUE(!status.owner_node_id && status.has_current_token);
      },
      [](TestCluster& cluster) {
        const WallTime issue_time = GetWallTime();
        ASSERT_OK(cluster.CallAdministration("eu-0", &Administration::RevokeTokens, "db"));
        EXPECT_FALSE(ReadStoredManifest(cluster).manifest.owner);
        EXPECT_ERROR(TestCluster::Client(cluster, "us-0", "db")
                         .SendRequest({.program = MakeProgram({kCountItems}),
                                       .token_issue_time = issue_time}),
                     ErrorCode::kUnauthenticated);
        EXPECT_OK(SleepDatabase(cluster));
      },
      [](TestCluster& cluster) {
        ASSERT_OK(MoveDatabase(cluster, "eu"));
        EXPECT_EQ(cluster.ExecuteSql("us-0", {kInsertItem}).value().response.node_id, "eu-0");
        EXPECT_OK(SleepDatabase(cluster));
      },
      [](TestCluster& cluster) {
        ASSERT_OK(cluster.DeleteDatabase("eu-0", "db", /*purges=*/false));
        EXPECT_ERROR(cluster.ExecuteSql("us-0", {kCountItems}), ErrorCode::kNotFound);
      },
      [](TestCluster& cluster) { cluster.StopNode("us-0", 10s); }};
  for (const auto& send_request : requests) {
    RunWithCluster(MakeOptions(), [&](TestCluster& cluster) {
      CreateRetainedDatabase(cluster);
      send_request(cluster);
      EXPECT_FALSE(ReadStoredManifest(cluster).manifest.owner);
    });
  }
}

TEST(RetainedClaim, EndsWithThePurgeOfADamagedManifest) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    CreateRetainedDatabase(cluster);
    ASSERT_OK(cluster.GetBucket("us").PutObject(MakeManifestKey("db"), ShareBytes("damaged"), {},
                                                {kNoDeadline}));
    ASSERT_OK(cluster.DeleteDatabase("eu-0", "db", /*purges=*/true));
    EXPECT_ERROR(cluster.ExecuteSql("us-0", {"SELECT 1"}), ErrorCode::kNotFound);
  });
}

TEST(RetainedClaim, OfAPausedNodeGivesNoStaleRead) {
  RunWithCluster({}, [](TestCluster& cluster) {
    const std::string owner = CreateRetainedDatabase(cluster);
    cluster.GetProcess(owner).SetPaused(true);
    SleepFor(8s);
    ASSERT_OK(cluster.ExecuteSql(cluster.GetOtherNodeId(owner), {kInsertItem}));
    cluster.GetProcess(owner).SetPaused(false);
    EXPECT_EQ(CountItems(cluster, owner), 2);
  });
}

// Another node takes "db" over and adds an item. The owner resumes, and for 20 s finds no seal.
std::string CreateOutdatedClaim(TestCluster& cluster) {
  const std::string owner = CreateRetainedDatabase(cluster);
  const StreamId stream_id = ReadStoredManifest(cluster).manifest.owner->stream_id;
  cluster.GetProcess(owner).SetPaused(true);
  SleepFor(8s);
  EXPECT_OK(cluster.ExecuteSql(cluster.GetOtherNodeId(owner), {kInsertItem}));
  cluster.GetBucket("us").SetInterceptor([stream_id, end_time = GetTime() + 20s](
                                             const InterceptedRequest& request, auto&) {
    if (request.priority == StorePriority::kCommit && request.key.contains(stream_id.ToString()))
      SleepUntil(end_time);
  });
  cluster.GetProcess(owner).SetPaused(false);
  return owner;
}

TEST(RetainedClaim, ThatWasTakenOverDoesNotAnswerAFlush) {
  RunWithCluster({.nodes_per_region = 2}, [](TestCluster& cluster) {
    const std::string owner = CreateOutdatedClaim(cluster);
    cluster.KillNode(cluster.GetOtherNodeId(owner));
    SleepFor(14s);
    ASSERT_OK(cluster.CallAdministration(owner, &Administration::ForkDatabase, "fork",
                                         ForkSource{"db"}, DatabaseSettings{}));
    ASSERT_OK_AND_ASSIGN(const QueryResult result,
                         TestCluster::Client(cluster, owner, "fork").ExecuteSql({kCountItems}));
    EXPECT_EQ(result.GetInteger(), 2);
  });
}

TEST(RetainedClaim, ThatWasTakenOverIsReplacedAtTheNextSleep) {
  TestClusterOptions options{.nodes_per_region = 2, .has_disk_cache = true};
  options.database.idle_timeout = 2s;
  RunWithCluster(options, [](TestCluster& cluster) {
    const std::string owner = CreateOutdatedClaim(cluster);
    const std::string other = cluster.GetOtherNodeId(owner);
    ASSERT_OK(
        cluster.CallAdministration(other, &Administration::SleepDatabase, "db", CacheDrop::kNone));
    SleepFor(3s);
    // Its notice gives the owner the current manifest.
    DatabaseSettings settings;
    settings.cache_policy = DatabaseCachePolicy::kAlways;
    ASSERT_OK(cluster.CallAdministration(other, &Administration::UpdateDatabase, "db", settings));
    SleepFor(3s);
    EXPECT_EQ(CountItems(cluster, owner), 2);
    SleepFor(30s);
    EXPECT_EQ(CountItems(cluster, owner), 2);
  });
}

TEST(RetainedClaim, KeepsItsUsageWhileItsReleaseFails) {
  for (const bool wakes_database : {false, true}) {
    RunWithCluster(MakeOptions(), [&](TestCluster& cluster) {
      CreateRetainedDatabase(cluster);
      for (int index = 0; index < 20; ++index) CountItems(cluster);
      SleepFor(35s);
      cluster.GetBucket("us").SetInterceptor([](const auto& request, RequestBehavior& behavior) {
        if (IsPut(request, "manifests/")) behavior.fault = StoreFault::kInternalError;
      });
      EXPECT_TRUE(cluster.InspectDatabase("us-0").owner_node_id);
      SleepFor(wakes_database ? 0s : 100s);
      cluster.GetBucket("us").SetInterceptor(nullptr);
      if (wakes_database) {
        CountItems(cluster);
        ASSERT_OK(SleepDatabase(cluster));
      }
      SleepFor(70s);
      const Manifest released = ReadStoredManifest(cluster).manifest;
      EXPECT_FALSE(released.owner);
      EXPECT_EQ(released.usage.request_count, wakes_database ? 23 : 22);
    });
  }
}

TEST(RetainedClaim, KeepsTheCommitsOfEachAwakePeriodThroughACrash) {
  RunWithCluster({}, [](TestCluster& cluster) {
    const std::string owner = CreateRetainedDatabase(cluster);
    ASSERT_OK(cluster.ExecuteSql(owner, {kInsertItem}));
    SleepFor(35s);
    ASSERT_OK(cluster.ExecuteSql(owner, {kInsertItem}));
    EXPECT_EQ(ReadStoredManifest(cluster).manifest.epoch, 1);
    cluster.KillNode(owner);
    EXPECT_EQ(CountItems(cluster, cluster.GetOtherNodeId(owner)), 3);
  });
}

TEST(RetainedClaim, OldestAreReleasedAtTheLimit) {
  TestClusterOptions options = MakeOptions();
  options.database.max_retained_claims = 16;
  RunWithCluster(options, [](TestCluster& cluster) {
    for (int index = 100; index < 120; ++index, SleepFor(1s)) {
      const std::string name = std::to_string(index);
      ASSERT_OK(cluster.CallAdministration("us-0", &Administration::CreateDatabase, name,
                                           DatabaseSettings{}));
      ASSERT_OK(TestCluster::Client(cluster, "us-0", name).ExecuteSql({"SELECT 1"}));
    }
    SleepFor(35s);
    ASSERT_OK_AND_ASSIGN(
        const DatabaseListing listing,
        cluster.CallAdministration("us-0", &Administration::ListDatabases, "", size_t{100}));
    for (const DatabaseStatus& status : listing.databases)
      EXPECT_EQ(status.owner_node_id.has_value(), status.name >= "105") << status.name;
  });
}

TEST(RetainedClaim, ServesReadsFromAnotherRegion) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    CreateRetainedDatabase(cluster);
    EXPECT_EQ(cluster.CountOnReplica({500ms}), 1);
    ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
    SleepFor(501ms);
    EXPECT_EQ(cluster.CountOnReplica({500ms}), 2);
  });
}

}  // namespace
}  // namespace wakedb
