#include "tests/collection/backup_fixture.h"

namespace wakedb {
namespace {

using Regions = std::vector<std::string>;

TestClusterOptions MakeTwoRegionOptions() {
  TestClusterOptions options = MakeQuietOptions();
  options.nodes_per_region = 1;
  options.regions = {"us", "eu"};
  options.database.collection.stream_pass_interval = 5s;
  return options;
}

// Returns its last commit, which its backup has.
Result<CommitToken> CreateInRegion(BackupFixture& fixture, const std::string& name,
                                   const DatabaseSettings& settings) {
  RETURN_IF_ERROR(
      fixture.cluster.CallAdministration("us-0", &Administration::CreateDatabase, name, settings));
  ASSIGN_OR_RETURN(const CommitToken token, fixture.ExecuteSql(name, "CREATE TABLE items(value)"));
  SleepFor(kMaxLag);
  return token;
}

void LoseRegion(BackupFixture& fixture, const std::string& region) {
  fixture.cluster.GetBucket(region).SetOutage(true);
  fixture.cluster.KillNode(region + "-0");
}

Result<bool> DeleteBackup(BackupFixture& fixture, const BackupDeletion& deletion) {
  return fixture.cluster.CallAdministration("us-0", &Administration::DeleteBackup, deletion);
}

BackupRecord ReadRecord(BackupFixture& fixture, DatabaseId database_id) {
  return ReadBackup(*fixture.backup_store, database_id, {kNoDeadline}).value().record;
}

std::map<std::string, Regions> ListUnavailableRegions(BackupFixture& fixture) {
  const auto listing = fixture.cluster.CallAdministration(
      "us-0", &Administration::ListBackups, std::string(), std::string(), size_t{100}, true);
  std::map<std::string, Regions> regions_by_name;
  for (const BackupDescription& backup : listing.value().backups)
    regions_by_name[backup.name] = backup.unavailable_regions;
  return regions_by_name;
}

TEST(BackupDeletion, IsRefusedDuringAnOutageAlsoAfterATestRestore) {
  RunWithBackups(MakeTwoRegionOptions(), [](BackupFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const CommitToken token, CreateInRegion(fixture, "db", {"eu"}));
    ASSERT_OK(fixture.RestoreBackup("db-restored", {"db"}));
    SleepFor(20s);
    EXPECT_ERROR(DeleteBackup(fixture, {"db", token.database_id, {}, /*is_forced=*/true}),
                 ErrorCode::kAlreadyExists, "is live");
    fixture.cluster.GetBucket("eu").SetOutage(true);
    EXPECT_ERROR(DeleteBackup(fixture, {"db", token.database_id}), ErrorCode::kPreconditionFailed,
                 "has not been restored");
    fixture.cluster.GetBucket("eu").SetOutage(false);
    EXPECT_EQ(fixture.FindLastCommit("db").value(), token);
  });
}

TEST(BackupDeletion, WaitsUntilTheReplacementHasItsLayersAndItsBackup) {
  RunWithBackups(MakeTwoRegionOptions(), [](BackupFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const CommitToken token, CreateInRegion(fixture, "db", {"eu"}));
    ASSERT_OK_AND_ASSIGN(const std::string file, fixture.ExportDatabase("db"));
    SleepFor(kMaxLag);
    LoseRegion(fixture, "eu");
    const BackupDeletion deletion{"db", token.database_id};
    const auto release_copies = HoldPuts(fixture.bucket, "/0-");
    const auto release_backup = HoldPuts(fixture.backup_bucket, "/layers/");
    ASSERT_OK(fixture.RestoreBackup("db-restored", {"db"}));
    EXPECT_ERROR(DeleteBackup(fixture, deletion), ErrorCode::kPreconditionFailed, "all its layers");
    release_copies->SetValue(true);
    SleepFor(20s);
    EXPECT_ERROR(DeleteBackup(fixture, deletion), ErrorCode::kPreconditionFailed,
                 "no complete backup");
    release_backup->SetValue(true);
    SleepFor(20s);
    ASSERT_OK(DeleteBackup(fixture, {"db", token.database_id, {}, false, /*is_dry_run=*/true}));
    EXPECT_TRUE(ReadRecord(fixture, token.database_id).IsActive());
    ASSERT_OK(DeleteBackup(fixture, deletion));
    EXPECT_FALSE(ReadRecord(fixture, token.database_id).IsActive());
    EXPECT_TRUE(fixture.HasBackup({"db-restored"}, file));
  });
}

TEST(BackupDeletion, IsRefusedIfTheReplacementIsOlderOrDeleted) {
  RunWithBackups(MakeTwoRegionOptions(), [](BackupFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const CommitToken token, CreateInRegion(fixture, "db", {"eu"}));
    const WallTime first_time = GetWallTime();
    ASSERT_OK(fixture.ExecuteSql("db", kInsertItem));
    ASSERT_OK(CreateInRegion(fixture, "other", {}));
    LoseRegion(fixture, "eu");
    BackupDeletion deletion{"db", token.database_id};
    ASSERT_OK(fixture.RestoreBackup("complete", {"db"}));
    ASSERT_OK(fixture.DeleteDatabase("complete"));
    ASSERT_OK(CreateInRegion(fixture, "complete", {}));
    EXPECT_ERROR(DeleteBackup(fixture, deletion), ErrorCode::kPreconditionFailed,
                 "not a live database");
    ASSERT_OK(fixture.RestoreBackup("older", {"db", {}, first_time}));
    SleepFor(20s);
    EXPECT_ERROR(DeleteBackup(fixture, deletion), ErrorCode::kPreconditionFailed, "only copy");
    deletion.is_forced = true;
    EXPECT_OK(DeleteBackup(fixture, deletion));
  });
}

TEST(BackupDeletion, HasAnUnknownOutcomeAfterItsMarkAndIsFinishedByARepetition) {
  RunWithBackups(MakeQuietOptions(), [](BackupFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const CommitToken token, CreateInRegion(fixture, "db", {}));
    ASSERT_OK(fixture.DeleteDatabase("db"));
    SleepFor(20s);
    fixture.backup_bucket.SetInterceptor(
        [](const InterceptedRequest& request, RequestBehavior& behavior) {
          if (request.operation == StoreOperation::kList)
            behavior.fault = StoreFault::kInternalError;
        });
    const BackupDeletion deletion{"db", token.database_id};
    EXPECT_ERROR(DeleteBackup(fixture, deletion), ErrorCode::kOutcomeUnknown);
    fixture.backup_bucket.SetInterceptor(nullptr);
    SleepFor(20s);
    ASSERT_NE(fixture.ListBackupPaths("layers/"), PathSet());
    EXPECT_ERROR(DeleteBackup(fixture, {"other", token.database_id}), ErrorCode::kNotFound);
    EXPECT_OK(DeleteBackup(fixture, deletion));
    EXPECT_EQ(fixture.ListBackupPaths("layers/"), PathSet());
    EXPECT_EQ(fixture.CountBackupChunks(token.database_id), 0);
    EXPECT_ERROR(DeleteBackup(fixture, deletion), ErrorCode::kNotFound);
  });
}

TEST(BackupTimestamp, FailsWhileTheBackupLacksAnEarlierCommit) {
  enum class Variant : uint8_t { kLive, kDeleted, kLost };
  for (const Variant variant : {Variant::kLive, Variant::kDeleted, Variant::kLost}) {
    RunWithBackups(MakeTwoRegionOptions(), [&](BackupFixture& fixture) {
      ASSERT_OK_AND_ASSIGN(const CommitToken first, CreateInRegion(fixture, "db", {"eu"}));
      const WallTime first_time = GetWallTime();
      const auto release = HoldPuts(fixture.backup_bucket, "/layers/");
      SleepFor(1s);
      ASSERT_OK_AND_ASSIGN(
          const CommitToken bulk,
          fixture.ExecuteSql(
              "db", "INSERT INTO items SELECT randomblob(1000) FROM generate_series(1, 500)"));
      // Only this commit shows the gap to a cluster without the original.
      if (variant == Variant::kLost) {
        ASSERT_OK(fixture.ExecuteSql("db", kInsertItem));
      }
      SleepFor(kMaxLag);
      const BackupSelection selection{"db", first.database_id, GetWallTime()};
      if (variant == Variant::kDeleted) {
        ASSERT_OK(fixture.DeleteDatabase("db"));
      }
      if (variant == Variant::kLost) LoseRegion(fixture, "eu");
      EXPECT_ERROR(fixture.RestoreBackup("copy", selection), ErrorCode::kUnavailable,
                   "a timestamp up to");
      EXPECT_EQ(fixture.FindLastCommit("db").value(), first);
      if (variant == Variant::kLost) return;

      ASSERT_OK_AND_ASSIGN(const auto earlier,
                           fixture.RestoreBackup("earlier", {"db", {}, first_time}));
      EXPECT_EQ(earlier.restored_commit->token, first);
      release->SetValue(true);
      ASSERT_OK_AND_ASSIGN(const auto status, fixture.RestoreBackup("copy", selection));
      EXPECT_EQ(status.restored_commit->token, bulk);
    });
  }
}

TEST(BackupTimestamp, WaitsForTheCommitsOfTheLastInterval) {
  RunWithBackups(MakeQuietOptions(), [](BackupFixture& fixture) {
    ASSERT_OK(CreateInRegion(fixture, "db", {}));
    for (int index = 0; index < 4; ++index) {
      ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.ExecuteSql("db", kInsertItem));
      ASSERT_OK_AND_ASSIGN(const auto status, fixture.RestoreBackup(fmt::format("copy-{}", index),
                                                                    {"db", {}, GetWallTime()}));
      EXPECT_EQ(status.restored_commit->token, token);
    }
  });
}

TEST(BackupScan, CopiesSleepingDatabasesToAnEmptiedBackupStore) {
  TestClusterOptions options = MakeQuietOptions();
  options.database.backup.scan_interval = options.database.collection.stream_pass_interval = 5s;
  RunWithBackups(options, [](BackupFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const CommitToken token, CreateInRegion(fixture, "db", {}));
    ASSERT_OK(fixture.SleepDatabase("db"));
    for (int count = 0; count < 2; ++count) {
      SleepFor(1min);
      ASSERT_OK_AND_ASSIGN(const ObjectListing listing,
                           fixture.backup_store->ListObjects("", "", 1000, {kNoDeadline}));
      for (const ObjectInfo& object : listing.objects)
        ASSERT_OK(fixture.backup_store->DeleteObject(object.key, {kNoDeadline}));
      SleepFor(30s);
      EXPECT_EQ(fixture.InspectDatabase("db").backup->token, token);
    }
  });
}

TEST(BackupCollection, ContinuesAfterTheLossOfARegionAndItsBucket) {
  TestClusterOptions options = MakeCollectingOptions();
  options.regions = {"us", "eu"};
  RunWithBackups(options, [](BackupFixture& fixture) {
    constexpr int kDatabaseCount = 16;
    std::vector<DatabaseId> database_ids;
    for (int index = 0; index < kDatabaseCount; ++index) {
      ASSERT_OK_AND_ASSIGN(const auto token,
                           CreateInRegion(fixture, std::to_string(index), {"eu"}));
      database_ids.push_back(token.database_id);
    }
    for (int index = 0; index < kDatabaseCount; ++index)
      ASSERT_OK(fixture.DeleteDatabase(std::to_string(index)));
    SleepFor(kMaxLag);
    LoseRegion(fixture, "eu");
    WaitForCollection();
    for (const DatabaseId id : database_ids) EXPECT_FALSE(ReadRecord(fixture, id).IsActive());
  });
}

TEST(BackupCluster, AnotherClustersBackupIsNeitherPreferredNorErased) {
  RunWithBackups(MakeQuietOptions(), [](BackupFixture& fixture) {
    TestClusterOptions options = MakeQuietOptions();
    options.regions = {"other"};
    options.backup_store = fixture.cluster.GetBackupStore();
    TestCluster other(fixture.cluster.GetSimulation(), options);
    ASSERT_OK(other.CreateItemsDatabase("other-0"));
    const DatabaseId other_id = other.InspectDatabase("other-0").token.database_id;
    ASSERT_OK(CreateInRegion(fixture, "db", {}));
    ASSERT_OK(fixture.DeleteDatabase("db"));
    SleepFor(kMaxLag);
    EXPECT_ERROR(fixture.RestoreBackup("copy", {"db"}), ErrorCode::kInvalidArgument, "by its id");

    BackupDeletion deletion{"db", other_id, ReadRecord(fixture, other_id).cluster.FormatId()};
    EXPECT_ERROR(DeleteBackup(fixture, deletion), ErrorCode::kPreconditionFailed, "only copy");
    ASSERT_OK(fixture.RestoreBackup("copy", {"db", other_id}));
    SleepFor(20s);
    EXPECT_ERROR(DeleteBackup(fixture, {"db", other_id, {}, /*is_forced=*/true}),
                 ErrorCode::kPreconditionFailed, "another cluster");
    EXPECT_OK(DeleteBackup(fixture, deletion));
  });
}

TEST(BackupCluster, BelowLevel5RestoresNoBackupOfThatLevel) {
  RunWithBackups(MakeQuietOptions(), [](BackupFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const CommitToken token, CreateInRegion(fixture, "db", {}));
    TestClusterOptions options = MakeQuietOptions();
    options.regions = {"old"};
    options.backup_store = fixture.cluster.GetBackupStore();
    options.get_format_level = [](const std::string&) { return FormatLevel::kV4; };
    TestCluster cluster(fixture.cluster.GetSimulation(), options);
    EXPECT_ERROR(
        cluster.CallAdministration("old-0", &Administration::RestoreBackup, "db",
                                   BackupSelection{"db", token.database_id}, DatabaseSettings()),
        ErrorCode::kUnavailable, "needs format level 5");
  });
}

TEST(BackupCluster, IsRecordedOnceEveryNodeIsUpgraded) {
  TestClusterOptions options = MakeQuietOptions();
  options.database.backup.scan_interval = 5s;
  const auto level = std::make_shared<FormatLevel>(FormatLevel::kV4);
  options.get_format_level = [=](const std::string& node_id) {
    return node_id == "us-1" ? FormatLevel::kNewest : *level;
  };
  RunWithBackups(options, [&](BackupFixture& fixture) {
    std::vector<DatabaseId> database_ids;
    for (int index = 0; index < 8; ++index) {
      ASSERT_OK_AND_ASSIGN(const auto token, CreateInRegion(fixture, std::to_string(index), {}));
      ASSERT_OK(fixture.SleepDatabase(std::to_string(index)));
      database_ids.push_back(token.database_id);
    }
    SleepFor(30s);
    for (const DatabaseId id : database_ids)
      EXPECT_FALSE(ReadRecord(fixture, id).cluster.IsKnown());
    *level = FormatLevel::kNewest;
    fixture.cluster.KillNode("us-0");
    fixture.cluster.StartNode("us-0");
    SleepFor(1min);
    for (const DatabaseId id : database_ids) EXPECT_TRUE(ReadRecord(fixture, id).cluster.IsKnown());
  });
}

TEST(BackupProbe, FindsTheLostDatabasesWhateverTheirPrimaryRegion) {
  RunWithBackups(MakeTwoRegionOptions(), [](BackupFixture& fixture) {
    for (const char* name : {"lost", "moved"}) ASSERT_OK(CreateInRegion(fixture, name, {"eu"}));
    for (const char* name : {"intact", "arriving", "awake"}) {
      ASSERT_OK(CreateInRegion(fixture, name, {"us"}));
    }
    // No relocation ends.
    for (const char* region : {"us", "eu"}) {
      fixture.cluster.GetBucket(region).SetInterceptor(
          [](const InterceptedRequest& request, RequestBehavior& behavior) {
            if (IsPut(request, "/relocated/")) behavior.fault = StoreFault::kInternalError;
          });
    }
    ASSERT_OK(fixture.UpdateDatabase("moved", {"us"}));
    for (const char* name : {"arriving", "awake"}) ASSERT_OK(fixture.UpdateDatabase(name, {"eu"}));
    ASSERT_OK(fixture.ExecuteSql("awake", kInsertItem));
    ASSERT_OK(fixture.SleepDatabase("arriving"));
    ASSERT_OK(fixture.cluster.CallAdministration("us-0", &Administration::ForkDatabase, "fork",
                                                 ForkSource{"lost"}, DatabaseSettings{"us"}));
    SleepFor(kMaxLag);
    LoseRegion(fixture, "eu");
    const std::map<std::string, Regions> expected = {{"arriving", {}}, {"awake", {"eu"}},
                                                     {"fork", {"eu"}}, {"intact", {}},
                                                     {"lost", {"eu"}}, {"moved", {"eu"}}};
    EXPECT_EQ(ListUnavailableRegions(fixture), expected);
  });
}

// Deletes and reuses a name during an outage of `backup_store` that outlasts the node's process.
void ExpectDeletionIsRecorded(Duration scan_interval, bool has_later_backup) {
  TestClusterOptions options = MakeQuietOptions();
  options.nodes_per_region = 1;
  options.database.backup.scan_interval = scan_interval;
  RunWithBackups(options, [&](BackupFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const CommitToken former, CreateInRegion(fixture, "db", {}));
    fixture.backup_bucket.SetOutage(true);
    ASSERT_OK(fixture.DeleteDatabase("db"));
    ASSERT_OK(CreateInRegion(fixture, "db", {.allows_backup = has_later_backup}));
    fixture.cluster.KillNode("us-0");
    // The first scan finds nothing.
    fixture.bucket.SetInterceptor([](const InterceptedRequest& request, RequestBehavior& behavior) {
      if (request.key.contains("deleted/") && request.operation == StoreOperation::kList)
        behavior.fault = StoreFault::kInternalError;
    });
    fixture.backup_bucket.SetOutage(false);
    fixture.cluster.StartNode("us-0");
    if (!has_later_backup) fixture.bucket.SetInterceptor(nullptr);
    ASSERT_OK(fixture.ExecuteSql("db", kInsertItem));
    SleepFor(15s);
    EXPECT_NE(ReadRecord(fixture, former.database_id).deletion_time, WallTime());
  });
}

TEST(BackupSelection, NewBackupRecordsTheDeletionOfTheNamesFormerDatabase) {
  ExpectDeletionIsRecorded(24h, /*has_later_backup=*/true);
}

TEST(BackupSelection, ScanRecordsTheDeletionOfAReusedName) {
  ExpectDeletionIsRecorded(5s, /*has_later_backup=*/false);
}

TEST(BackupSelection, NameNeedsAnIdAfterALaterDatabaseWasDeletedOrPurged) {
  RunWithBackups(MakeQuietOptions(), [](BackupFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const CommitToken former, CreateInRegion(fixture, "db", {}));
    ASSERT_OK(fixture.DeleteDatabase("db"));
    SleepFor(kMaxLag);
    EXPECT_EQ(fixture.FindLastCommit("db").value(), former);
    for (const bool purges : {false, true}) {
      ASSERT_OK_AND_ASSIGN(const auto later,
                           CreateInRegion(fixture, "db", {.allows_backup = purges}));
      ASSERT_OK(fixture.DeleteDatabase("db"));
      if (purges) {
        ASSERT_OK(fixture.cluster.CallAdministration("us-0", &Administration::PurgeDeletedDatabases,
                                                     "db", std::optional(later.database_id)));
      }
      SleepFor(kMaxLag);
      EXPECT_ERROR(fixture.RestoreBackup("copy", {"db"}), ErrorCode::kInvalidArgument, "by its id");
    }
    // A new cluster has no tombstone that would show the later databases.
    TestClusterOptions options = MakeQuietOptions();
    options.regions = {"new"};
    options.backup_store = fixture.cluster.GetBackupStore();
    TestCluster cluster(fixture.cluster.GetSimulation(), options);
    EXPECT_ERROR(cluster.CallAdministration("new-0", &Administration::RestoreBackup, "db",
                                            BackupSelection{"db"}, DatabaseSettings()),
                 ErrorCode::kInvalidArgument, "by its id");
    EXPECT_OK(fixture.RestoreBackup("copy", {"db", former.database_id}));
  });
}

TEST(BackupStatus, FollowsARestartOfTheBackupByAnotherNode) {
  RunWithBackups(MakeQuietOptions(), [](BackupFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.CreateDatabase("db"));
    SleepFor(kMaxLag);
    const std::string node_id =
        fixture.cluster.GetOtherNodeId(fixture.GetManifest("db").owner->node_id);
    ASSERT_OK(fixture.ExportDatabase("db"));
    // Each status keeps the owner's view of the backup.
    const auto poll_status = [&] {
      for (int count = 0; count < 6; ++count, SleepFor(500ms)) {
        EXPECT_OK(fixture.ExecuteSql("db", kCountItems));
        fixture.InspectDatabase("db");
      }
      return fixture.InspectDatabase("db").backup.value();
    };
    ASSERT_EQ(poll_status().token, token);
    const auto release = HoldPuts(fixture.backup_bucket, "/layers/");
    for (const bool allows_backup : {false, true}) {
      ASSERT_OK(
          fixture.cluster.CallAdministration(node_id, &Administration::UpdateDatabase, "db",
                                             DatabaseSettings{.allows_backup = allows_backup}));
      poll_status();
    }
    EXPECT_EQ(poll_status().state, BackupState::kCopying);
    release->SetValue(true);
    poll_status();
    const BackupStatus status = poll_status();
    EXPECT_EQ(status.token, token);
    EXPECT_EQ(status.lag, Duration());
  });
}

TEST(BackupErasure, StopsALargeCopyAndDeletesItsLayers) {
  TestClusterOptions options = MakeQuietOptions();
  options.nodes_per_region = 1;
  options.database.storage.upload_part_bytes = 1 * kMiB;
  RunWithBackups(options, [](BackupFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const CommitToken token, CreateInRegion(fixture, "db", {}));
    // Otherwise a small copy would precede the large one, and delay the erasure.
    ASSERT_OK(fixture.ExportDatabase("db"));
    SleepFor(kMaxLag);
    std::set<std::string> sent_keys;
    Future<bool> release;
    fixture.backup_bucket.SetInterceptor([&](const InterceptedRequest& request, RequestBehavior&) {
      if (!IsPut(request, "/layers/")) return;
      sent_keys.insert(request.key);
      release.WaitForValue();
    });
    ASSERT_OK(fixture.ExecuteSql(
        "db", "INSERT INTO items SELECT randomblob(4000) FROM generate_series(1, 6000)"));
    SleepFor(kMaxLag);
    ASSERT_OK(fixture.UpdateDatabase("db", {.allows_backup = false}));
    SleepFor(kMaxLag);
    ASSERT_FALSE(ReadRecord(fixture, token.database_id).IsActive());
    const size_t sent_count = sent_keys.size();
    ASSERT_GT(sent_count, 0);
    ASSERT_LT(sent_count, fixture.GetManifest("db").snapshot.layers.size());
    release.SetValue(true);
    SleepFor(10s);
    EXPECT_EQ(sent_keys.size(), sent_count);
    EXPECT_EQ(fixture.ListBackupPaths("layers/"), PathSet());
    fixture.backup_bucket.SetInterceptor(nullptr);
  });
}

TEST(BackupSettings, AllowedRegionsMayNameABackupRegionWithoutNodes) {
  TestClusterOptions options = MakeQuietOptions();
  options.database.backup.region = "paris";
  RunWithBackups(options, [](BackupFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(
        const CommitToken token,
        CreateInRegion(fixture, "db", {.allowed_regions = Regions{"paris", "us"}}));
    EXPECT_EQ(fixture.FindLastCommit("db").value(), token);
    EXPECT_ERROR(fixture.UpdateDatabase("db", {"paris"}), ErrorCode::kInvalidArgument, "no node");
    EXPECT_ERROR(fixture.UpdateDatabase("db", {.allowed_regions = Regions{"rome", "us"}}),
                 ErrorCode::kInvalidArgument, "no node");
  });
}

}  // namespace
}  // namespace wakedb
