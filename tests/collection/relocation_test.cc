#include "cluster/format_negotiator.h"
#include "database/common/catalog_entry.h"
#include "database/common/frozen_manifest.h"
#include "store/partitioned_keys.h"
#include "store/region_registry.h"
#include "tests/collection/collection_fixture.h"

namespace wakedb {
namespace {

TestClusterOptions MakeRegionOptions() {
  TestClusterOptions options = MakeShortPeriodOptions();
  options.regions = {"us", "eu", "ap"};
  options.nodes_per_region = 1;
  options.region_round_trip = 150ms;
  options.database.collection.step_interval = 50ms;
  return options;
}

Status MoveDatabase(CollectionFixture& fixture, const std::string& name,
                    const std::string& region) {
  RETURN_IF_ERROR(fixture.cluster.CallAdministration("us-0", &Administration::UpdateDatabase, name,
                                                     DatabaseSettings{region}));
  return {};
}

Status WaitForRelocation(CollectionFixture& fixture, const std::string& name) {
  for (const TimePoint deadline = GetTime() + 30s; GetTime() < deadline; SleepFor(100ms)) {
    ASSIGN_OR_RETURN(const auto status, fixture.cluster.CallAdministration(
                                            "us-0", &Administration::InspectDatabase, name));
    if (status.data_region == status.primary_region) return {};
  }
  return MakeError(ErrorCode::kTimeout, "database {} was not relocated", name);
}

Status RelocateDatabase(CollectionFixture& fixture, const std::string& name,
                        const std::string& region) {
  RETURN_IF_ERROR(MoveDatabase(fixture, name, region));
  return WaitForRelocation(fixture, name);
}

// With retries.
std::shared_ptr<ObjectStore> OpenBucket(CollectionFixture& fixture, const std::string& region) {
  return CreateScheduledStore({std::shared_ptr<void>(), &fixture.cluster.GetBucket(region)});
}

size_t CountObjects(CollectionFixture& fixture, const std::string& region,
                    const std::string& prefix) {
  return ListPartitionedPaths(*OpenBucket(fixture, region), prefix, "", 10000, {kNoDeadline})
      .value()
      .objects.size();
}

Result<QueryTiming> MeasureFirstQuery(CollectionFixture& fixture, const std::string& node_id) {
  SleepFor(2s);
  RETURN_IF_ERROR(fixture.SleepDatabase("db"));
  ASSIGN_OR_RETURN(const auto result, fixture.cluster.ExecuteSql(node_id, {kCountItems}));
  EXPECT_EQ(result.GetInteger(), 40);
  return result.response.timing;
}

void SetLocationHint(CollectionFixture& fixture, const std::string& region,
                     std::optional<LocationHint> hint) {
  SleepFor(2s);
  const auto bucket = OpenBucket(fixture, region);
  VersionedManifest stored = ReadManifest(*bucket, "db", {kNoDeadline}).value();
  stored.manifest.location_hint = std::move(hint);
  ASSERT_OK(SwapManifest(*bucket, "db", stored, {kNoDeadline}));
}

Status DeletePath(CollectionFixture& fixture, const std::string& region, const std::string& path) {
  return OpenBucket(fixture, region)->DeleteObject(MakePartitionedKey(path), {kNoDeadline});
}

std::string GetRelocationRecordPath(CollectionFixture& fixture) {
  return "relocated/" + fixture.GetManifest("db").database_id.ToString();
}

// Gives the tombstone revision 1, as release 0.2.0 does when it replaces a lost one.
Status ResetTombstone(CollectionFixture& fixture, const std::string& region,
                      const std::string& name) {
  const auto bucket = OpenBucket(fixture, region);
  ASSIGN_OR_RETURN(const VersionedManifest stored, ReadManifest(*bucket, name, {kNoDeadline}));
  RETURN_IF_ERROR(
      SwapManifest(*bucket, name, {{.is_tombstone = true}, stored.etag}, {kNoDeadline}));
  return {};
}

void RunWithRegions(const std::function<void(CollectionFixture&)>& test,
                    const TestClusterOptions& options = MakeRegionOptions()) {
  RunWithFixture(
      [&](CollectionFixture& fixture) {
        ASSERT_OK(fixture.CreateDatabase("db"));
        test(fixture);
      },
      options);
}

// Garbage collection would repair hints and finish relocations.
void RunWithoutCollection(const std::function<void(CollectionFixture&)>& test) {
  TestClusterOptions options = MakeRegionOptions();
  options.database.collection = {.pass_interval = 24h};
  RunWithRegions(test, options);
}

TEST(LocationHint, FirstQueryCrossesRegionsOnce) {
  RunWithoutCollection([](CollectionFixture& fixture) {
    EXPECT_EQ(MeasureFirstQuery(fixture, "eu-0").value().cross_region_round_count, 1);
    ASSERT_OK(RelocateDatabase(fixture, "db", "ap"));
    EXPECT_EQ(MeasureFirstQuery(fixture, "eu-0").value().cross_region_round_count, 1);
    EXPECT_EQ(MeasureFirstQuery(fixture, "us-0").value().cross_region_round_count, 1);
  });
}

TEST(LocationHint, MissingOrWrongHintIsRepaired) {
  RunWithoutCollection([](CollectionFixture& fixture) {
    for (const char* region : {"", "ap", "eu", "unknown"}) {
      SCOPED_TRACE(region);
      SetLocationHint(fixture, "eu",
                      *region ? std::optional<LocationHint>({region, region}) : std::nullopt);
      EXPECT_GT(MeasureFirstQuery(fixture, "eu-0").value().cross_region_round_count, 1);
      EXPECT_EQ(MeasureFirstQuery(fixture, "eu-0").value().cross_region_round_count, 1);
    }
    ASSERT_OK(fixture.DeleteDatabase("db"));
    SetLocationHint(fixture, "eu", LocationHint{"us", "us"});
    EXPECT_TRUE(fixture.cluster.ExecuteSql("eu-0", {kCountItems}).HasError(ErrorCode::kNotFound));
  });
}

TEST(Relocation, WakeNeedsOnlyTheNewBucket) {
  RunWithoutCollection([](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    ASSERT_OK(MeasureFirstQuery(fixture, "us-0"));
    const QueryTiming before = MeasureFirstQuery(fixture, "us-0").value();
    ASSERT_OK(RelocateDatabase(fixture, "db", "eu"));
    const QueryTiming after = MeasureFirstQuery(fixture, "eu-0").value();
    EXPECT_EQ(after.cross_region_round_count, 0);
    EXPECT_EQ(after.store_round_count, before.store_round_count);

    // That region has the catalog too.
    cluster.KillNode("us-0");
    fixture.bucket.SetOutage(true);
    for (const char* node_id : {"eu-0", "ap-0"}) {
      cluster.KillNode(node_id);
      cluster.StartNode(node_id);
    }
    ASSERT_OK(cluster.ExecuteSql("eu-0", {kInsertItem}));
    EXPECT_EQ(cluster.ExecuteSql("ap-0", {kCountItems}).value().GetInteger(), 41);
    // It needs format level 2.
    EXPECT_OK(cluster.CallAdministration("eu-0", &Administration::RevokeTokens, "db"));
  });
}

TEST(Relocation, KeepsTokensAndHistoryThroughRepeatedMoves) {
  TestClusterOptions options = MakeRegionOptions();
  options.database.collection.retention_period = 24h;
  const auto test = [](CollectionFixture& fixture) {
    std::vector<std::pair<CommitToken, std::string>> states;
    for (const char* region : {"eu", "us", "ap", "eu"}) {
      ASSERT_OK(fixture.UpdateRow("db"));
      auto& [token, file] = states.emplace_back();
      file = fixture.ExportDatabase("db", &token).value();
      ASSERT_OK(fixture.ReplaceAllLayers("db"));
      ASSERT_OK(RelocateDatabase(fixture, "db", region));
    }
    SleepFor(1min);
    fixture.ExpectNoDatabaseObjects();
    EXPECT_EQ(CountObjects(fixture, "ap", "layers/"), 0);
    for (const auto& [token, file] : states) {
      const std::string name = fmt::format("restored-{}", token.lsn);
      ASSERT_OK(fixture.ForkDatabase(name, {"db", token}));
      EXPECT_TRUE(fixture.HasContent(name, file));
    }
    EXPECT_OK(fixture.cluster.CallAdministration("ap-0", &Administration::RestoreDatabase,
                                                 ForkSource{"db", states[0].first}));
  };
  RunWithRegions(test, options);
}

TEST(Relocation, ForksAreIndependentOfTheirSourcesBucket) {
  RunWithRegions([](CollectionFixture& fixture) {
    const std::string file = fixture.ExportDatabase("db").value();
    ASSERT_OK(fixture.ForkDatabase("local", {"db"}));
    ASSERT_OK(fixture.cluster.CallAdministration("us-0", &Administration::ForkDatabase, "remote",
                                                 ForkSource{"db"}, DatabaseSettings{"ap"}));
    ASSERT_OK(WaitForRelocation(fixture, "remote"));
    ASSERT_OK(RelocateDatabase(fixture, "db", "eu"));
    ASSERT_OK(fixture.ForkDatabase("later", {"db"}));
    ASSERT_OK(fixture.DeleteDatabase("db"));
    SleepFor(1min);
    for (const char* name : {"local", "later", "remote"}) {
      EXPECT_TRUE(fixture.HasContent(name, file));
      ASSERT_OK(fixture.DeleteDatabase(name));
      SleepFor(1min);
      fixture.ExpectNoDatabaseObjects();
    }
    EXPECT_EQ(CountObjects(fixture, "eu", "layers/") + CountObjects(fixture, "ap", "layers/"), 0);
  });
}

TEST(Relocation, ForkBetweenFlushesOfARelocatedSourceOwnsItsReplayedLayer) {
  RunWithRegions([](CollectionFixture& fixture) {
    ASSERT_OK(RelocateDatabase(fixture, "db", "eu"));
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.UpdateRow("db"));
    ASSERT_OK(fixture.UpdateRow("db"));
    ASSERT_OK(fixture.ForkDatabase("fork", {"db", token}));
    const std::string file = fixture.ExportDatabase("fork").value();
    ASSERT_OK(fixture.ReplaceAllLayers("db"));
    WaitForCollection();
    EXPECT_TRUE(fixture.HasContent("fork", file));
  });
}

TEST(Relocation, CollectsCopiedLayersThatAreDropped) {
  RunWithRegions([](CollectionFixture& fixture) {
    // The fork's epochs are then below those of its layers.
    for (int epoch = 0; epoch < 5; ++epoch) {
      ASSERT_OK(fixture.SleepDatabase("db"));
      ASSERT_OK(fixture.UpdateRow("db"));
    }
    ASSERT_OK(RelocateDatabase(fixture, "db", "eu"));
    ASSERT_OK(fixture.ForkDatabase("fork", {"db"}));
    ASSERT_OK(RelocateDatabase(fixture, "fork", "us"));
    ASSERT_OK(fixture.ReplaceAllLayers("fork"));
    WaitForCollection();
    EXPECT_EQ(fixture.ListPaths("layers/"), fixture.ListLivePaths({"fork"}));
  });
}

TEST(Relocation, FailsNoRequestOfABusyDatabase) {
  RunWithRegions([](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    bool is_done = false;
    int64_t row_count = 40;
    TaskGroup clients;
    for (const char* node_id : {"us-0", "eu-0", "eu-0", "ap-0"}) {
      clients.SpawnTask([&, node_id] {
        for (; !is_done; ++row_count) {
          ASSERT_OK(cluster.ExecuteSql(node_id, {kInsertItem}));
          ASSERT_OK(cluster.ExecuteSql(node_id, {kCountItems}, {1s}));
        }
      });
    }
    for (const char* region : {"eu", "ap", "us"})
      EXPECT_OK(RelocateDatabase(fixture, "db", region));
    is_done = true;
    clients.JoinAll();
    SleepFor(2s);
    EXPECT_EQ(cluster.CountOnReplica({1s}), row_count);
  });
}

// Each transaction holds the write lock for a round trip, so the queue takes about 5 s to drain.
TEST(Relocation, WaitsForALongWriteQueue) {
  RunWithRegions([](CollectionFixture& fixture) {
    bool is_done = false;
    TaskGroup clients;
    ASSERT_OK(MoveDatabase(fixture, "db", "eu"));
    for (int index = 0; index < 25; ++index) {
      clients.SpawnTask([&] {
        TestCluster::Client client(fixture.cluster, "ap-0", "db");
        while (!is_done) {
          ASSERT_OK(client.ExecuteSql({"BEGIN IMMEDIATE", kInsertItem}));
          ASSERT_OK(client.ExecuteSql({"COMMIT"}));
        }
      });
    }
    EXPECT_OK(WaitForRelocation(fixture, "db"));
    is_done = true;
    clients.JoinAll();
  });
}

// The queue takes about 9 s to drain, so the hand-off makes some writes time out.
TEST(Relocation, DelaysNoWriteBeyondRequestTimeout) {
  RunWithRegions([](CollectionFixture& fixture) {
    bool is_done = false;
    Duration max_duration{};
    TaskGroup clients;
    ASSERT_OK(MoveDatabase(fixture, "db", "eu"));
    for (int index = 0; index < 45; ++index) {
      clients.SpawnTask([&] {
        while (!is_done) {
          TestCluster::Client client(fixture.cluster, "ap-0", "db");
          const TimePoint start_time = GetTime();
          const auto result = client.ExecuteSql({"BEGIN IMMEDIATE", kInsertItem});
          max_duration = std::max(max_duration, GetTime() - start_time);
          ASSERT_TRUE(result ? client.ExecuteSql({"COMMIT"}).has_value()
                             : IsRetryable(result.error().code));
        }
      });
    }
    EXPECT_OK(WaitForRelocation(fixture, "db"));
    is_done = true;
    clients.JoinAll();
    EXPECT_GT(max_duration, DatabaseOptions().request_timeout - 1s);
    EXPECT_LT(max_duration, DatabaseOptions().request_timeout + 1s);
  });
}

TEST(Relocation, SurvivesACrashBeforeEachWrite) {
  int put_count = 0;
  // The last run has no crash.
  for (int crash_index = 1; crash_index <= put_count + 1; ++crash_index) {
    SCOPED_TRACE(crash_index);
    put_count = 0;
    RunWithoutCollection([&](CollectionFixture& fixture) {
      TestCluster& cluster = fixture.cluster;
      ASSERT_OK(MoveDatabase(fixture, "db", "eu"));
      for (const char* region : {"us", "eu"}) {
        cluster.GetBucket(region).SetInterceptor([&](const InterceptedRequest& request, auto&) {
          if (!IsPut(request, "") || request.priority == StorePriority::kCommit ||
              IsPut(request, "streams/"))
            return;
          if (++put_count != crash_index) return;
          cluster.KillNode("eu-0");
          SleepFor(3s);
        });
      }
      SleepFor(8s);
      for (const char* region : {"us", "eu"}) cluster.GetBucket(region).SetInterceptor(nullptr);
      if (!cluster.IsRunning("eu-0")) cluster.StartNode("eu-0");
      ASSERT_OK(cluster.ExecuteSql("ap-0", {kInsertItem}));
      ASSERT_OK(WaitForRelocation(fixture, "db"));
      ASSERT_OK(RelocateDatabase(fixture, "db", "us"));
      EXPECT_EQ(cluster.ExecuteSql("eu-0", {kCountItems}).value().GetInteger(), 41);
    });
  }
  // Three records, a layer, three manifests and the catalog entry.
  EXPECT_GE(put_count, 8);
}

TEST(Relocation, CancellationAfterTheFreezeReturnsToTheSource) {
  RunWithoutCollection([](CollectionFixture& fixture) {
    ASSERT_OK(MoveDatabase(fixture, "db", "eu"));
    fixture.HoldRequests(StoreOperation::kPut, "manifests/db");
    fixture.WaitForHeldRequest();
    fixture.cluster.KillNode("eu-0");
    const auto target = OpenBucket(fixture, "eu");
    ASSERT_OK(SwapManifest(*target, "db", ReadManifest(*target, "db", {kNoDeadline}).value(),
                           {kNoDeadline}));
    fixture.ReleaseRequests();
    SleepFor(1s);
    ASSERT_TRUE(fixture.GetManifest("db").relocation);
    EXPECT_EQ(fixture.cluster.InspectDatabase("ap-0").data_region, "us");
    EXPECT_TRUE(fixture.GetManifest("db").IsLive());
    fixture.cluster.StartNode("eu-0");
    EXPECT_EQ(fixture.cluster.ExecuteSql("ap-0", {kCountItems}).value().GetInteger(), 40);
    EXPECT_OK(WaitForRelocation(fixture, "db"));
  });
}

TEST(Relocation, NodeWithoutTheTargetsBucketDoesNotUnfreezeTheSource) {
  RunWithoutCollection([](CollectionFixture& fixture) {
    ASSERT_OK(MoveDatabase(fixture, "db", "eu"));
    fixture.HoldRequests(StoreOperation::kPut, "catalog/db");
    fixture.WaitForHeldRequest();
    RegionalStores current{fixture.store, {{"eu", OpenBucket(fixture, "eu")}}};
    ASSERT_TRUE(
        ReadManifest(current.GetStore("eu"), "db", {kNoDeadline}).value().manifest.IsLive());
    ASSERT_OK(RegionRegistry(current, "eu").RegisterRegion("eu", {kNoDeadline}));
    RegionalStores outdated{fixture.store};
    outdated.registry = std::make_shared<RegionRegistry>(outdated, "us");
    ASSERT_OK_AND_ASSIGN(const auto frozen, ReadManifest(*fixture.store, "db", {kNoDeadline}));
    EXPECT_ERROR(FinishRelocation(outdated, "db", frozen, {kNoDeadline}), ErrorCode::kUnavailable,
                 "region_store");
    EXPECT_TRUE(fixture.GetManifest("db").relocation);
    fixture.ReleaseRequests();
  });
}

TEST(Relocation, ReturnKeepsTheObjectsThatWereLeftForTheGracePeriod) {
  TestClusterOptions options = MakeRegionOptions();
  options.database.collection.grace_period = 10min;
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.SleepDatabase("db"));
    const std::string prefix = "layers/" + fixture.GetManifest("db").database_id.ToString();
    const size_t layer_count = CountObjects(fixture, "us", prefix);
    ASSERT_GT(layer_count, 0);
    for (const char* region : {"eu", "us"}) ASSERT_OK(RelocateDatabase(fixture, "db", region));
    SleepFor(9min);
    EXPECT_EQ(CountObjects(fixture, "us", prefix), layer_count);
    WaitForCollection();
    EXPECT_EQ(CountObjects(fixture, "us", prefix), 0);
  };
  RunWithRegions(test, options);
}

TEST(Relocation, LogOfARelocatedDatabaseIsNotTrimmedBeforeRecovery) {
  TestClusterOptions options = MakeRegionOptions();
  options.database.collection.pass_interval = 24h;
  options.database.flush_interval = 1min;
  options.database.max_inline_tail_bytes = 0;
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(RelocateDatabase(fixture, "db", "eu"));
    ASSERT_OK(fixture.cluster.ExecuteSql("eu-0", {kInsertItem}));
    fixture.cluster.KillNode("eu-0");
    fixture.cluster.StartNode("eu-0");
    SleepFor(1min);
    EXPECT_FALSE(fixture.cluster.InspectDatabase("us-0").owner_node_id);
    EXPECT_EQ(fixture.cluster.ExecuteSql("eu-0", {kCountItems}).value().GetInteger(), 41);
  };
  RunWithRegions(test, options);
}

TEST(Relocation, LogIsNotTrimmedBeforeRecoveryIfARelocationRecordIsMissing) {
  for (const auto [is_first_id_retired, loses_both] :
       {std::pair(false, false), std::pair(true, false), std::pair(true, true)}) {
    SCOPED_TRACE(is_first_id_retired);
    TestClusterOptions options = MakeRegionOptions();
    options.database.collection.pass_interval = 10min;
    options.database.flush_interval = 1min;
    options.database.max_inline_tail_bytes = 0;
    const auto test = [&](CollectionFixture& fixture) {
      for (const char* region : {"eu", "us"}) ASSERT_OK(RelocateDatabase(fixture, "db", region));
      while (is_first_id_retired && CountObjects(fixture, "us", "retired/") == 0) SleepFor(10s);
      ASSERT_EQ(CountObjects(fixture, "us", "retired/"), is_first_id_retired ? 1 : 0);
      const std::string record_path = GetRelocationRecordPath(fixture);
      ASSERT_OK(DeletePath(fixture, "us", record_path));
      if (loses_both) {
        ASSERT_OK(DeletePath(fixture, "eu", record_path));
      }
      ASSERT_OK(fixture.cluster.ExecuteSql("us-0", {kInsertItem}));
      fixture.cluster.KillNode("us-0");
      fixture.cluster.StartNode("us-0");
      SleepFor(1min);
      EXPECT_FALSE(fixture.GetManifest("db").owner);
      EXPECT_EQ(fixture.cluster.ExecuteSql("us-0", {kCountItems}).value().GetInteger(), 41);
    };
    RunWithRegions(test, options);
  }
}

TEST(Relocation, PurgeErasesEveryBucketIfTheRelocationRecordOfTheHomeIsMissing) {
  RunWithoutCollection([](CollectionFixture& fixture) {
    ASSERT_OK(RelocateDatabase(fixture, "db", "eu"));
    ASSERT_OK(DeletePath(fixture, "eu", GetRelocationRecordPath(fixture)));
    ASSERT_OK(
        fixture.cluster.CallAdministration("us-0", &Administration::DeleteAndPurgeDatabase, "db"));
    for (const char* region : {"us", "eu"}) EXPECT_EQ(CountObjects(fixture, region, "layers/"), 0);
  });
}

TEST(Relocation, ReplacedTombstoneDoesNotRepeatACancelledStorageId) {
  for (const bool resets_revision : {false, true}) {
    SCOPED_TRACE(resets_revision);
    RunWithRegions([&](CollectionFixture& fixture) {
      const auto replace_tombstone = [&] {
        return resets_revision ? ResetTombstone(fixture, "eu", "db")
                               : DeletePath(fixture, "eu", "manifests/db");
      };
      const std::string file = fixture.ExportDatabase("db").value();
      SleepFor(2s);
      ASSERT_OK(replace_tombstone());
      ASSERT_OK(MoveDatabase(fixture, "db", "eu"));
      while (CountObjects(fixture, "eu", "layers/") == 0) SleepFor(10ms);
      fixture.cluster.KillNode("eu-0");
      ASSERT_OK(MoveDatabase(fixture, "db", "us"));
      fixture.cluster.StartNode("eu-0");
      WaitForCollection();
      ASSERT_EQ(CountObjects(fixture, "eu", "retired/"), 1);
      ASSERT_OK(replace_tombstone());
      ASSERT_OK(RelocateDatabase(fixture, "db", "eu"));
      WaitForCollection();
      EXPECT_GT(CountObjects(fixture, "eu", "layers/"), 0);
      EXPECT_TRUE(fixture.HasContent("db", file));
    });
  }
}

TEST(LocationHint, ReplacementExceedsTheLostRevision) {
  RunWithoutCollection([](CollectionFixture& fixture) {
    const auto read_revision = [&] {
      SleepFor(2s);
      return ReadManifest(*OpenBucket(fixture, "eu"), "db", {kNoDeadline})
          .value()
          .manifest.revision;
    };
    const uint64_t lost_revision = read_revision();
    ASSERT_OK(DeletePath(fixture, "eu", "manifests/db"));
    ASSERT_OK(fixture.cluster.ExecuteSql("eu-0", {kCountItems}));
    EXPECT_GT(read_revision(), lost_revision);
  });
}

TEST(LocationHint, ReplacementOfALostRelocatedManifestKeepsItsLayers) {
  for (const bool has_lower_revision : {false, true}) {
    SCOPED_TRACE(has_lower_revision);
    RunWithRegions([&](CollectionFixture& fixture) {
      const std::string expected_file = fixture.ExportDatabase("db").value();
      ASSERT_OK(RelocateDatabase(fixture, "db", "eu"));
      SleepFor(2s);
      ASSERT_OK(fixture.SleepDatabase("db"));
      const auto bucket = OpenBucket(fixture, "eu");
      const VersionedManifest lost = ReadManifest(*bucket, "db", {kNoDeadline}).value();
      VersionedManifest hint{MakeInitialTombstone(), lost.etag};
      hint.manifest.location_hint = {"us", "us"};
      if (has_lower_revision) hint.manifest.revision = 0;
      ASSERT_OK(SwapManifest(*bucket, "db", hint, {kNoDeadline}));
      WaitForCollection();
      ASSERT_OK(bucket->PutObject(MakeManifestKey("db"), ShareBytes(EncodeObject(lost.manifest)),
                                  {}, {kNoDeadline}));
      EXPECT_TRUE(fixture.HasContent("db", expected_file));
    });
  }
}

TEST(LocationHint, PurgeOfADamagedManifestExceedsARevisionFromAClockThatWasAhead) {
  RunWithoutCollection([](CollectionFixture& fixture) {
    SleepFor(2s);
    const auto bucket = OpenBucket(fixture, "eu");
    VersionedManifest hint = ReadManifest(*bucket, "db", {kNoDeadline}).value();
    hint.manifest.revision = (GetWallTime() + 24h).time_since_epoch().count();
    ASSERT_OK(SwapManifest(*bucket, "db", hint, {kNoDeadline}));
    ASSERT_OK(RelocateDatabase(fixture, "db", "eu"));
    SleepFor(2s);
    const Manifest lost = ReadManifest(*bucket, "db", {kNoDeadline}).value().manifest;
    ASSERT_OK(bucket->PutObject(MakeManifestKey("db"), ShareBytes("damaged"), {}, {kNoDeadline}));
    ASSERT_OK(
        fixture.cluster.CallAdministration("eu-0", &Administration::DeleteAndPurgeDatabase, "db"));
    EXPECT_GT(ReadManifest(*bucket, "db", {kNoDeadline}).value().manifest.revision, lost.revision);
  });
}

TEST(LocationHint, LowerRevisionDoesNotPurgeADeletedForkWithItsSource) {
  RunWithoutCollection([](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    const std::string file = fixture.ExportDatabase("db").value();
    ASSERT_OK(fixture.ForkDatabase("fork", {"db"}));
    ASSERT_OK(fixture.DeleteDatabase("fork"));
    ASSERT_OK(ResetTombstone(fixture, "us", "fork"));
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::DeleteAndPurgeDatabase, "db"));
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::UndeleteDatabase,
                                         UndeleteRequest{{"fork"}}));
    EXPECT_TRUE(fixture.HasContent("fork", file));
  });
}

TEST(Relocation, DeletionIsRestorableAndPurgeErasesEveryBucket) {
  RunWithoutCollection([](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    const std::string file = fixture.ExportDatabase("db").value();
    ASSERT_OK(RelocateDatabase(fixture, "db", "eu"));
    ASSERT_OK(MoveDatabase(fixture, "db", "ap"));
    while (CountObjects(fixture, "ap", "layers/") == 0) SleepFor(10ms);
    cluster.KillNode("ap-0");
    ASSERT_OK(fixture.DeleteDatabase("db"));
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::UndeleteDatabase,
                                         UndeleteRequest{{"db"}}));
    EXPECT_TRUE(fixture.HasContent("db", file));
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::DeleteAndPurgeDatabase, "db"));
    for (const char* region : {"us", "eu", "ap"}) {
      for (const char* prefix : {"layers/", "packs/", "tree-packs/", "deleted/"})
        EXPECT_EQ(CountObjects(fixture, region, prefix), 0) << region << ' ' << prefix;
    }
  });
}

TEST(Relocation, PurgeBeforeTheCatalogUpdateDoesNotUnfreezeTheSource) {
  for (const bool has_owner : {false, true}) {
    SCOPED_TRACE(has_owner);
    RunWithoutCollection([&](CollectionFixture& fixture) {
      TestCluster& cluster = fixture.cluster;
      const auto target = OpenBucket(fixture, "eu");
      const auto is_target_deleted = [&] {
        return ReadManifest(*target, "db", {kNoDeadline}).value().manifest.is_tombstone;
      };
      const auto crash_at_catalog_request = [&](StoreOperation operation) {
        fixture.bucket.SetInterceptor([&, operation](const auto& request, auto& behavior) {
          if (request.operation != operation || !request.key.contains(kCatalogPrefix)) return;
          behavior.fault = StoreFault::kSlowDown;
          // An owner also reads the catalog in the background, possibly before the deletion.
          if (operation == StoreOperation::kGet && !is_target_deleted()) return;
          if (cluster.IsRunning("eu-0")) cluster.KillNode("eu-0");
        });
      };
      const auto restart_node = [&] {
        fixture.bucket.SetInterceptor(nullptr);
        ASSERT_FALSE(cluster.IsRunning("eu-0"));
        cluster.StartNode("eu-0");
      };
      // Between M3 and M4.
      crash_at_catalog_request(StoreOperation::kPut);
      ASSERT_OK(MoveDatabase(fixture, "db", "eu"));
      SleepFor(10s);
      restart_node();
      if (has_owner) {
        ASSERT_OK(cluster.ExecuteSql("eu-0", {kInsertItem}));
      }
      // After the tombstone is stored.
      crash_at_catalog_request(StoreOperation::kGet);
      ASSERT_FALSE(
          cluster.CallAdministration("eu-0", &Administration::DeleteAndPurgeDatabase, "db"));
      restart_node();
      ASSERT_TRUE(is_target_deleted());
      ASSERT_TRUE(fixture.GetManifest("db").relocation);
      EXPECT_ERROR(cluster.ExecuteSql("us-0", {kCountItems}), ErrorCode::kNotFound, "db");
    });
  }
}

TEST(Relocation, DeletionIsRestorableAfterAReturnToTheFirstBucket) {
  RunWithRegions([](CollectionFixture& fixture) {
    const std::string file = fixture.ExportDatabase("db").value();
    ASSERT_OK(RelocateDatabase(fixture, "db", "eu"));
    SleepFor(1min);
    // The first storage id, which equals the database's id.
    ASSERT_EQ(CountObjects(fixture, "us", "purged/"), 1);
    ASSERT_OK(RelocateDatabase(fixture, "db", "us"));
    ASSERT_OK(fixture.DeleteDatabase("db"));
    ASSERT_OK(fixture.cluster.CallAdministration("us-0", &Administration::UndeleteDatabase,
                                                 UndeleteRequest{{"db"}}));
    EXPECT_TRUE(fixture.HasContent("db", file));
  });
}

TEST(Relocation, WakeBeforeTheFormatLevelIsKnownResumesIt) {
  RunWithoutCollection([](CollectionFixture& fixture) {
    ASSERT_OK(fixture.SleepDatabase("db"));
    const auto set_interceptors = [&](const auto& interceptor) {
      for (const char* region : {"us", "eu"})
        fixture.cluster.GetBucket(region).SetInterceptor(interceptor);
    };
    set_interceptors([](const InterceptedRequest& request, RequestBehavior&) {
      if (request.key == kFormatLevelKey) SleepUntil(kNoDeadline);
    });
    // The crash loses the move's request for a relocation.
    fixture.cluster.KillNode("eu-0");
    ASSERT_OK(MoveDatabase(fixture, "db", "eu"));
    SleepFor(30s);
    fixture.cluster.StartNode("eu-0");
    ASSERT_OK(fixture.cluster.ExecuteSql("eu-0", {kCountItems}));
    EXPECT_OK(WaitForRelocation(fixture, "db"));
  });
}

TEST(Relocation, DamagedCopyIsNotAdopted) {
  RunWithRegions([](CollectionFixture& fixture) {
    const std::string file = fixture.ExportDatabase("db").value();
    MemoryStore& target = fixture.cluster.GetBucket("eu");
    target.SetInterceptor([&](const InterceptedRequest& request, RequestBehavior&) {
      if (!IsPut(request, "layers/") || request.priority != StorePriority::kBackground) return;
      std::string bytes = *request.bytes;
      bytes[100] ^= 1;
      std::ignore = target.PutObject(request.key, ShareBytes(bytes), {}, {kNoDeadline});
    });
    EXPECT_TRUE(RelocateDatabase(fixture, "db", "eu").HasError(ErrorCode::kTimeout));
    EXPECT_TRUE(fixture.HasContent("db", file));
    EXPECT_EQ(CountObjects(fixture, "eu", "layers/"), 0);
  });
}

}  // namespace
}  // namespace wakedb
