#include "log/stream_objects.h"
#include "storage/database_record.h"
#include "storage/deleted_manifest.h"
#include "store/partitioned_keys.h"
#include "tests/collection/collection_fixture.h"

namespace wakedb {
namespace {

// Neither flushes nor garbage collection remove anything during a test.
TestClusterOptions MakePurgeOptions() {
  TestClusterOptions options{.nodes_per_region = 1};
  options.database.flush_interval = 1h;
  options.database.collection.pass_interval = 24h;
  options.database.collection.stream_pass_interval = 24h;
  return options;
}

Status DeleteAndPurge(CollectionFixture& fixture, const std::string& name) {
  return fixture.cluster.DeleteDatabase("us-0", name, /*purges=*/true);
}

void DamageObject(ObjectStore& store, const std::string& key) {
  std::string bytes = store.GetObject(key, {}, {kNoDeadline}).value().bytes;
  bytes[10] ^= 1;
  ASSERT_OK(store.PutObject(key, ShareBytes(std::move(bytes)), {}, {kNoDeadline}));
}

void DamageRecord(CollectionFixture& fixture, StorageId storage_id) {
  DamageObject(*fixture.store, MakePartitionedKey(MakeDatabaseRecordPath(storage_id)));
}

std::string GetPinKey(CollectionFixture& fixture, const std::string& fork_name) {
  const auto state = ReadDatabaseState(
      *fixture.store, fixture.GetManifest(fork_name).GetStorageId(), {kNoDeadline});
  return MakePartitionedKey(state.value().record.pin_path);
}

void DamagePin(CollectionFixture& fixture, const std::string& fork_name) {
  DamageObject(*fixture.store, GetPinKey(fixture, fork_name));
}

// Leaves unflushed commits of "db" and "neighbor" in shared slots. Returns the id of "db".
DatabaseId WriteSharedSlots(CollectionFixture& fixture) {
  TaskGroup writers;
  for (const char* name : {"neighbor", "db"}) {
    writers.SpawnTask([&fixture, name] {
      ASSERT_OK(fixture.CreateDatabase(name));
      for (int index = 0; index < 20; ++index)
        ASSERT_OK(fixture.ExecuteSql(name, "INSERT INTO items VALUES (randomblob(100))"));
    });
  }
  writers.JoinAll();
  return fixture.GetManifest("db").database_id;
}

int64_t CountItems(CollectionFixture& fixture, const std::string& name) {
  return TestCluster::Client(fixture.cluster, "us-0", name)
      .ExecuteSql({kCountItems})
      .value()
      .GetInteger();
}

void RestartNode(CollectionFixture& fixture) {
  fixture.cluster.KillNode("us-0");
  fixture.cluster.StartNode("us-0");
}

TEST(Purge, ErasesTheRecordsInTheStreamOfACrashedNodeAndKeepsTheOthers) {
  const auto test = [](CollectionFixture& fixture) {
    const DatabaseId database_id = WriteSharedSlots(fixture);
    RestartNode(fixture);
    ASSERT_GT(fixture.CountReadableChunks(database_id), 20);
    const DatabaseId neighbor_id = fixture.GetManifest("neighbor").database_id;
    const int neighbor_chunk_count = fixture.CountReadableChunks(neighbor_id);
    ASSERT_OK(DeleteAndPurge(fixture, "db"));
    EXPECT_EQ(fixture.CountReadableChunks(database_id), 0);
    EXPECT_EQ(fixture.CountReadableChunks(neighbor_id), neighbor_chunk_count);
    RestartNode(fixture);
    EXPECT_EQ(CountItems(fixture, "neighbor"), 60);
  };
  RunWithFixture(test, MakePurgeOptions());
}

// On some stores, the rewrite creates such a slot again.
TEST(Purge, DeletesARewrittenSlotBelowTheTrimMark) {
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    const StreamObjects objects(*fixture.store, fixture.GetManifest("db").owner->stream_id);
    RestartNode(fixture);
    fixture.HoldRequests(StoreOperation::kPut, MakeSlotKey(objects.GetId(), 0));
    TaskGroup purge;
    purge.SpawnTask([&] { EXPECT_OK(DeleteAndPurge(fixture, "db")); });
    fixture.WaitForHeldRequest();
    EXPECT_OK(objects.RaiseTrimMark(1, {kNoDeadline}));
    fixture.ReleaseRequests();
    purge.JoinAll();
    EXPECT_EQ(objects.ReadSlot(0, {kNoDeadline}).value().kind, SlotKind::kEmpty);
  };
  RunWithFixture(test, MakePurgeOptions());
}

TEST(Purge, NeedsNoFlushOfANeighborAndNoLaterSlotCopiesTheRecords) {
  const auto test = [](CollectionFixture& fixture) {
    const DatabaseId database_id = WriteSharedSlots(fixture);
    // At least one of these is not yet in a summary slot.
    for (int index = 0; index < 3; ++index) ASSERT_OK(fixture.UpdateRow("db"));
    fixture.HoldRequests(StoreOperation::kPut, "layers/");
    ASSERT_OK(DeleteAndPurge(fixture, "db"));
    for (int index = 0; index < 20; ++index)
      ASSERT_OK(fixture.ExecuteSql("neighbor", "INSERT INTO items VALUES (1)"));
    EXPECT_EQ(fixture.CountReadableChunks(database_id), 0);
    fixture.ReleaseRequests();
    RestartNode(fixture);
    EXPECT_EQ(CountItems(fixture, "neighbor"), 80);
  };
  RunWithFixture(test, MakePurgeOptions());
}

TEST(Purge, WaitsForARunningCompaction) {
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    bool is_compacting = false;
    fixture.bucket.SetInterceptor([&](const InterceptedRequest& request, RequestBehavior&) {
      if (!IsPut(request, "layers/") || request.priority != StorePriority::kBackground) return;
      is_compacting = true;
      SleepFor(3s);
    });
    for (int index = 0; index < 200 && !is_compacting; ++index) {
      ASSERT_OK(fixture.UpdateRow("db"));
      ASSERT_OK(fixture.ExportDatabase("db"));
    }
    ASSERT_TRUE(is_compacting);
    ASSERT_OK(DeleteAndPurge(fixture, "db"));
    SleepFor(10s);
    fixture.ExpectNoDatabaseObjects();
  };
  RunWithFixture(test, MakePurgeOptions());
}

TEST(Purge, CancelsAnUnfinishedForkAndKeepsARestorableOne) {
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    const std::string expected_file = fixture.ExportDatabase("db").value();
    for (const char* name : {"reused", "deleted"}) {
      ASSERT_OK(fixture.ForkDatabase(name, {"db"}));
      ASSERT_OK(fixture.DeleteDatabase(name));
    }
    ASSERT_OK(fixture.CreateDatabase("reused"));
    fixture.HoldRequests(StoreOperation::kPut, "catalog/unfinished");
    TaskGroup creator;
    creator.SpawnTask([&] {
      EXPECT_ERROR(fixture.ForkDatabase("unfinished", {"db"}), ErrorCode::kUnavailable,
                   "cancelled");
    });
    fixture.WaitForHeldRequest();
    EXPECT_OK(DeleteAndPurge(fixture, "db"));
    EXPECT_EQ(fixture.ListPaths("pins/").size(), 4);
    fixture.ReleaseRequests();
    creator.JoinAll();
    for (const std::string name : {"reused", "deleted"}) {
      ASSERT_OK(fixture.cluster.CallAdministration(
          "us-0", &Administration::UndeleteDatabase,
          UndeleteRequest{.source = {name}, .new_name = name + "-copy"}));
      EXPECT_TRUE(fixture.HasContent(name + "-copy", expected_file));
    }
  };
  RunWithFixture(test, MakePurgeOptions());
}

TEST(Purge, ErasesTheLayersOfADatabaseWhoseRecordIsLost) {
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.SleepDatabase("db"));
    ASSERT_OK(fixture.store->DeleteObject(
        MakePartitionedKey(*fixture.ListPaths("databases/").begin()), {kNoDeadline}));
    ASSERT_OK(DeleteAndPurge(fixture, "db"));
    fixture.ExpectNoDatabaseObjects();
  };
  RunWithFixture(test, MakePurgeOptions());
}

TEST(Purge, DamagedRecordsKeepALiveForkAndDoNotHideItsPurgedAncestors) {
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    const std::string expected_file = fixture.ExportDatabase("db").value();
    ASSERT_OK(fixture.ForkDatabase("child", {"db"}));
    ASSERT_OK(fixture.ForkDatabase("grandchild", {"child"}));
    const DatabaseId child_id = fixture.GetManifest("child").database_id;
    for (const char* name : {"db", "child", "grandchild"})
      DamageRecord(fixture, fixture.GetManifest(name).GetStorageId());
    for (const char* name : {"db", "child"}) ASSERT_OK(DeleteAndPurge(fixture, name));
    EXPECT_TRUE(fixture.HasContent("grandchild", expected_file));
    DamageRecord(fixture, GetInitialStorageId(child_id));
    ASSERT_OK(DeleteAndPurge(fixture, "grandchild"));
    fixture.ExpectNoDatabaseObjects();
  };
  RunWithFixture(test, MakePurgeOptions());
}

TEST(Purge, HintWithADamagedRecordSelectsOnlyADeletedDatabase) {
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.SleepDatabase("db"));
    VersionedManifest stored = ReadManifest(*fixture.store, "db", {kNoDeadline}).value();
    const DatabaseId deleted_id = stored.manifest.database_id;
    ConvertToTombstone(stored.manifest, DeletionMode::kPermanent, GetWallTime());
    ASSERT_OK(SwapManifest(*fixture.store, "db", stored, {kNoDeadline}));
    ASSERT_OK(fixture.CreateDatabase("db"));
    for (const DatabaseId id : {deleted_id, fixture.GetManifest("db").database_id}) {
      ASSERT_OK(WritePurgeHint(*fixture.store, "db", GetInitialStorageId(id), {kNoDeadline}));
      DamageRecord(fixture, GetInitialStorageId(id));
    }
    ASSERT_OK(fixture.ExecuteSql("db", kInsertItem));
    ASSERT_OK(fixture.cluster.CallAdministration("us-0", &Administration::PurgeDeletedDatabases,
                                                 "db", std::nullopt));
    EXPECT_EQ(fixture.ListPaths("layers/" + deleted_id.ToString()), PathSet());
    RestartNode(fixture);
    EXPECT_EQ(CountItems(fixture, "db"), 41);
  };
  RunWithFixture(test, MakePurgeOptions());
}

TEST(Purge, DamagedPinOfALiveForkDeletesNoLayer) {
  RunWithFixture([](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    const std::string expected_file = fixture.ExportDatabase("db").value();
    ASSERT_OK(fixture.ForkDatabase("fork", {"db"}));
    DamagePin(fixture, "fork");
    const PathSet expected_paths = fixture.ListPaths("layers/");
    EXPECT_ERROR(DeleteAndPurge(fixture, "db"), ErrorCode::kCorrupt, "pins/");
    WaitForCollection();
    EXPECT_EQ(fixture.ListPaths("layers/"), expected_paths);
    EXPECT_TRUE(fixture.HasContent("fork", expected_file));
  });
}

TEST(Purge, FailsAfterTheCollectorHasFoundTheMissingPinOfAForkOrItsAncestor) {
  for (const std::string name : {"child", "grandchild"}) {
    RunWithFixture([&](CollectionFixture& fixture) {
      ASSERT_OK(fixture.CreateDatabase("db"));
      const std::string expected_file = fixture.ExportDatabase("db").value();
      ASSERT_OK(fixture.ForkDatabase("child", {"db"}));
      ASSERT_OK(fixture.ForkDatabase("grandchild", {"child"}));
      const std::string key = GetPinKey(fixture, name);
      const auto pin = fixture.store->GetObject(key, std::nullopt, {kNoDeadline}).value();
      const bool is_ancestor = name == "child";
      ASSERT_OK(DeleteAndPurge(fixture, is_ancestor ? "child" : "db"));
      ASSERT_OK(fixture.store->DeleteObject(key, {kNoDeadline}));
      WaitForCollection();
      EXPECT_ERROR(DeleteAndPurge(fixture, is_ancestor ? "db" : "child"), ErrorCode::kCorrupt, key);
      WaitForCollection();
      ASSERT_OK(
          fixture.store->PutObject(key, ShareBytes(std::string(pin.bytes)), {}, {kNoDeadline}));
      EXPECT_TRUE(fixture.HasContent("grandchild", expected_file));
      ASSERT_OK(DeleteAndPurge(fixture, "grandchild"));
      fixture.ExpectNoDatabaseObjects();
    });
  }
}

TEST(Purge, KeepsARestorableForkOfAReusedNameWhileOneOfItsObjectsIsMissing) {
  for (size_t path_index = 0; path_index < 4; ++path_index) {
    RunWithFixture([&](CollectionFixture& fixture) {
      ASSERT_OK(fixture.CreateDatabase("db"));
      const std::string expected_file = fixture.ExportDatabase("db").value();
      ASSERT_OK(fixture.ForkDatabase("fork", {"db"}));
      ASSERT_OK(fixture.DeleteDatabase("fork"));
      ASSERT_OK(fixture.CreateDatabase("fork"));
      std::vector<std::string> paths;
      for (const char* prefix : {"deleted/", "pins/", "restorable/"})
        std::ranges::copy(fixture.ListPaths(prefix), std::back_inserter(paths));
      ASSERT_LT(path_index, paths.size());
      const std::string key = MakePartitionedKey(paths[path_index]);
      SCOPED_TRACE(key);
      const auto object = fixture.store->GetObject(key, std::nullopt, {kNoDeadline}).value();
      ASSERT_OK(fixture.store->DeleteObject(key, {kNoDeadline}));
      ASSERT_OK(DeleteAndPurge(fixture, "db"));
      SleepFor(10s);
      ASSERT_OK(
          fixture.store->PutObject(key, ShareBytes(std::string(object.bytes)), {}, {kNoDeadline}));
      ASSERT_OK(fixture.cluster.CallAdministration(
          "us-0", &Administration::UndeleteDatabase,
          UndeleteRequest{.source = {"fork"}, .new_name = "copy"}));
      EXPECT_TRUE(fixture.HasContent("copy", expected_file));
    });
  }
}

TEST(Purge, KeepsAForkThatLostItsPinAfterTheCollectorHasStoredItsCopy) {
  RunWithFixture([](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    const std::string expected_file = fixture.ExportDatabase("db").value();
    ASSERT_OK(fixture.ForkDatabase("fork", {"db"}));
    const PathSet paths = fixture.ListPaths("pins/");
    const std::string& copy_path = *paths.begin();
    ASSERT_THAT(copy_path, testing::HasSubstr("-copy/"));
    // As after release 0.2.0.
    ASSERT_OK(fixture.store->DeleteObject(MakePartitionedKey(copy_path), {kNoDeadline}));
    WaitForCollection();
    EXPECT_EQ(fixture.ListPaths("pins/"), paths);
    ASSERT_OK(fixture.store->DeleteObject(MakePartitionedKey(*paths.rbegin()), {kNoDeadline}));
    std::ignore = DeleteAndPurge(fixture, "db");
    EXPECT_FALSE(fixture.ListPaths("layers/").empty());
    EXPECT_TRUE(fixture.HasContent("fork", expected_file));
  });
}

TEST(Purge, DamagedPinOfARestorableForkDeletesNoLayer) {
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.ForkDatabase("fork", {"db"}));
    DamagePin(fixture, "fork");
    ASSERT_OK(fixture.DeleteDatabase("fork"));
    const PathSet expected_paths = fixture.ListPaths("layers/");
    EXPECT_ERROR(DeleteAndPurge(fixture, "db"), ErrorCode::kCorrupt, "pins/");
    EXPECT_EQ(fixture.ListPaths("layers/"), expected_paths);
    ASSERT_OK(DeleteAndPurge(fixture, "fork"));
    fixture.ExpectNoDatabaseObjects();
  };
  RunWithFixture(test, MakePurgeOptions());
}

TEST(Purge, StopsTheOwnerOfADamagedManifestAndKeepsItsOtherDatabases) {
  const auto test = [](CollectionFixture& fixture) {
    const DatabaseId database_id = WriteSharedSlots(fixture);
    ASSERT_OK(fixture.ExportDatabase("db"));
    DamageObject(*fixture.store, MakeManifestKey("db"));
    const auto purge_other_id = [](DatabaseService& service) {
      return service.GetAdministration()
          .BindConditions({.database_id = GenerateUniqueId()})
          ->DeleteAndPurgeDatabase("db");
    };
    EXPECT_ERROR(fixture.cluster.CallService("us-0", purge_other_id), ErrorCode::kNotFound, "id");
    ASSERT_OK(fixture.UpdateRow("db"));
    ASSERT_OK(DeleteAndPurge(fixture, "db"));
    EXPECT_ERROR(fixture.UpdateRow("db"), ErrorCode::kNotFound, "db");
    EXPECT_EQ(fixture.CountReadableChunks(database_id), 0);
    EXPECT_EQ(fixture.ListPaths("layers/" + database_id.ToString()), PathSet());
    EXPECT_EQ(CountItems(fixture, "neighbor"), 60);
    ASSERT_OK(fixture.CreateDatabase("db"));
    EXPECT_EQ(CountItems(fixture, "db"), 40);
  };
  RunWithFixture(test, MakePurgeOptions());
}

TEST(Purge, FencesThePausedOwnerOfADamagedManifest) {
  TestClusterOptions options = MakePurgeOptions();
  options.nodes_per_region = 3;
  RunWithCluster(options, [](TestCluster& cluster) {
    CollectionFixture fixture(cluster);
    const std::string owner_id = cluster.CreateItemsDatabase("us-0").value().response.node_id;
    DamageObject(*fixture.store, MakeManifestKey("db"));
    cluster.GetProcess(owner_id).SetPaused(true);
    SleepFor(10s);
    ASSERT_OK(cluster.CallAdministration(cluster.GetOtherNodeId(owner_id),
                                         &Administration::DeleteAndPurgeDatabase, "db"));
    cluster.GetProcess(owner_id).SetPaused(false);
    EXPECT_FALSE(cluster.ExecuteSql(owner_id, {kInsertItem}));
  });
}

TEST(Purge, ClosesTheStreamPerDatabaseOfThePausedOwnerOfADamagedManifest) {
  TestClusterOptions options = MakePurgeOptions();
  options.nodes_per_region = 3;
  options.database.stream_per_database = true;
  RunWithCluster(options, [](TestCluster& cluster) {
    CollectionFixture fixture(cluster);
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    const std::string owner_id = fixture.GetManifest("db").owner->node_id;
    DamageObject(*fixture.store, MakeManifestKey("db"));
    cluster.GetProcess(owner_id).SetPaused(true);
    SleepFor(10s);
    EXPECT_OK(cluster.CallAdministration(cluster.GetOtherNodeId(owner_id),
                                         &Administration::DeleteAndPurgeDatabase, "db"));
    cluster.GetProcess(owner_id).SetPaused(false);
    EXPECT_FALSE(cluster.ExecuteSql(owner_id, {kInsertItem}));
  });
}

TEST(Purge, KeepsADamagedManifestUntilADamagedTrimMarkIsRestored) {
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    const Manifest manifest = fixture.GetManifest("db");
    const std::string mark_key = MakeTrimMarkKey(manifest.owner->stream_id);
    RestartNode(fixture);
    DamageObject(*fixture.store, MakeManifestKey("db"));
    const auto mark = fixture.store->GetObject(mark_key, std::nullopt, {kNoDeadline}).value();
    DamageObject(*fixture.store, mark_key);
    EXPECT_ERROR(DeleteAndPurge(fixture, "db"), ErrorCode::kCorrupt, mark_key);
    ASSERT_OK(
        fixture.store->PutObject(mark_key, ShareBytes(std::string(mark.bytes)), {}, {kNoDeadline}));
    ASSERT_OK(DeleteAndPurge(fixture, "db"));
    EXPECT_EQ(fixture.CountReadableChunks(manifest.database_id), 0);
  };
  RunWithFixture(test, MakePurgeOptions());
}

TEST(Purge, ByIdSkipsALiveDatabaseThatHasLeftABucketAndADatabaseOfAnotherName) {
  TestClusterOptions options = MakePurgeOptions();
  options.regions = {"us", "eu"};
  const auto test = [](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    ASSERT_OK(fixture.CreateDatabase("db"));
    const std::optional<DatabaseId> database_id = fixture.GetManifest("db").database_id;
    const auto expect_no_purge = [&](const std::string& name) {
      const PathSet expected_paths = fixture.ListPaths("layers/");
      EXPECT_ERROR(cluster.CallAdministration("us-0", &Administration::PurgeDeletedDatabases, name,
                                              database_id),
                   ErrorCode::kNotFound, "no deleted database");
      EXPECT_EQ(fixture.ListPaths("layers/"), expected_paths);
    };
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::UpdateDatabase, "db",
                                         DatabaseSettings{.primary_region = "eu"}));
    SleepFor(30s);
    ASSERT_EQ(cluster.InspectDatabase("us-0").data_region, "eu");
    expect_no_purge("db");
    ASSERT_OK(fixture.DeleteDatabase("db"));
    expect_no_purge("other");
  };
  RunWithFixture(test, options);
}

TEST(Purge, IgnoresTheHintOfADatabaseThatIsStillLive) {
  TestClusterOptions options = MakePurgeOptions();
  options.regions = {"us", "eu"};
  const auto test = [](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    ASSERT_OK(fixture.CreateDatabase("db"));
    const std::string expected_file = fixture.ExportDatabase("db").value();
    ASSERT_OK(WritePurgeHint(*fixture.store, "db", fixture.GetManifest("db").GetStorageId(),
                             {kNoDeadline}));
    for (const char* region : {"us", "eu", "us"}) {
      ASSERT_OK(cluster.CallAdministration("us-0", &Administration::UpdateDatabase, "db",
                                           DatabaseSettings{.primary_region = region}));
      SleepFor(30s);
      ASSERT_EQ(cluster.InspectDatabase("us-0").data_region, region);
      EXPECT_ERROR(cluster.CallAdministration("us-0", &Administration::PurgeDeletedDatabases, "db",
                                              std::nullopt),
                   ErrorCode::kNotFound, "no deleted database");
      EXPECT_TRUE(fixture.HasContent("db", expected_file));
    }
    ASSERT_OK(DeleteAndPurge(fixture, "db"));
    fixture.ExpectNoDatabaseObjects();
  };
  RunWithFixture(test, options);
}

TEST(Purge, CollectionOfAHintKeepsTheLogOfALiveDatabase) {
  TestClusterOptions options = MakePurgeOptions();
  options.regions = {"us", "eu"};
  options.database.collection = MakeShortPeriodOptions().database.collection;
  options.database.collection.grace_period = 40s;
  options.database.idle_timeout = 1h;
  const auto test = [](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(WritePurgeHint(*fixture.store, "db", fixture.GetManifest("db").GetStorageId(),
                             {kNoDeadline}));
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::UpdateDatabase, "db",
                                         DatabaseSettings{.primary_region = "eu"}));
    SleepFor(30s);
    ASSERT_OK(fixture.ExecuteSql("db", kInsertItem));
    ASSERT_FALSE(fixture.ListPaths("purge-hints/").empty());
    SleepFor(30s);
    ASSERT_TRUE(fixture.ListPaths("purge-hints/").empty());
    cluster.KillNode("eu-0");
    cluster.StartNode("eu-0");
    const auto result = cluster.ExecuteSql("eu-0", {kCountItems});
    ASSERT_OK(result);
    EXPECT_EQ(result->GetInteger(), 41);
  };
  RunWithFixture(test, options);
}

TEST(Purge, ErasesEveryBucketOfARelocatedDatabaseWithADamagedManifest) {
  TestClusterOptions options = MakePurgeOptions();
  options.regions = {"us", "eu"};
  for (const bool is_deleted : {false, true}) {
    const auto test = [&](CollectionFixture& fixture) {
      TestCluster& cluster = fixture.cluster;
      ASSERT_OK(cluster.CreateItemsDatabase("eu-0"));
      ASSERT_OK(cluster.CallAdministration("us-0", &Administration::UpdateDatabase, "db",
                                           DatabaseSettings{.primary_region = "us"}));
      SleepFor(30s);
      ASSERT_EQ(cluster.InspectDatabase("us-0").data_region, "us");
      const StorageId storage_id = fixture.GetManifest("db").GetStorageId();
      ASSERT_OK(is_deleted ? fixture.DeleteDatabase("db") : Status());
      DamageObject(*fixture.store,
                   is_deleted ? MakePartitionedKey(MakeDeletedManifestPath("db", storage_id))
                              : MakeManifestKey("db"));
      const auto count_source_layers = [&] {
        const auto store =
            CreateScheduledStore({std::shared_ptr<void>(), &cluster.GetBucket("eu")});
        return ListPartitionedPaths(*store, "layers/", "", 100, {kNoDeadline})->objects.size();
      };
      ASSERT_GT(count_source_layers(), 0);
      ASSERT_OK(DeleteAndPurge(fixture, "db"));
      fixture.ExpectNoDatabaseObjects();
      EXPECT_EQ(count_source_layers(), 0);
    };
    RunWithFixture(test, options);
  }
}

}  // namespace
}  // namespace wakedb
