#include "storage/deleted_manifest.h"
#include "tests/collection/collection_fixture.h"

namespace wakedb {
namespace {

TestClusterOptions MakeLongRetentionOptions() {
  TestClusterOptions options = MakeShortPeriodOptions();
  options.regions = {"us", "eu"};
  options.nodes_per_region = 2;
  options.database.collection.retention_period = 2min;
  options.database.flush_interval = 1h;
  return options;
}

void RunWithLongRetention(const std::function<void(CollectionFixture&)>& test) {
  RunWithFixture(test, MakeLongRetentionOptions());
}

Result<DatabaseStatus> UndeleteDatabase(CollectionFixture& fixture,
                                        const UndeleteRequest& request) {
  return fixture.cluster.CallAdministration("us-0", &Administration::UndeleteDatabase, request);
}

Result<std::vector<Job>> PurgeDatabases(CollectionFixture& fixture,
                                        std::optional<DatabaseId> database_id = {}) {
  return fixture.cluster.CallAdministration("us-0", &Administration::PurgeDeletedDatabases, "db",
                                            database_id);
}

TEST(Deletion, DatabaseAndItsHistoryAreRestorableAfterItsNameIsReusedInEitherBucket) {
  for (const std::string node_id : {"us-0", "eu-0"}) {
    RunWithLongRetention([&](CollectionFixture& fixture) {
      ASSERT_OK_AND_ASSIGN(const CommitToken first_token, fixture.CreateDatabase("db"));
      ASSERT_OK_AND_ASSIGN(const std::string first_file, fixture.ExportDatabase("db"));
      ASSERT_OK(fixture.ReplaceAllLayers("db"));
      ASSERT_OK_AND_ASSIGN(const CommitToken unflushed_token, fixture.UpdateRow("db"));
      ASSERT_OK(fixture.DeleteDatabase("db"));
      ASSERT_OK(fixture.cluster.CreateItemsDatabase(node_id));
      SleepFor(100s);
      EXPECT_ERROR(UndeleteDatabase(fixture, {{"db"}}), ErrorCode::kAlreadyExists, "db");
      ASSERT_OK_AND_ASSIGN(const auto last, UndeleteDatabase(fixture, {{"db"}, {}, "last"}));
      EXPECT_EQ(last.token.lsn, unflushed_token.lsn);
      ASSERT_OK(UndeleteDatabase(fixture, {{"db", first_token}, {}, "first"}));

      SleepFor(1min);
      EXPECT_ERROR(UndeleteDatabase(fixture, {{"db"}, {}, "late"}), ErrorCode::kNotFound,
                   "retention period");
      EXPECT_EQ(fixture.ListPaths("deleted/"), PathSet());
      EXPECT_TRUE(fixture.HasContent("first", first_file));
      EXPECT_OK(fixture.ExportDatabase("last"));
    });
  }
}

TEST(Deletion, KeepsTheLogTailOfAFailedOwner) {
  RunWithLongRetention([](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    SleepFor(1s);
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.UpdateRow("db"));
    ASSERT_LT(fixture.GetManifest("db").snapshot.commit.lsn, token.lsn);
    TestCluster& cluster = fixture.cluster;
    cluster.KillNode(fixture.GetManifest("db").owner.value().node_id);
    ASSERT_OK(cluster.CallAdministration("eu-0", &Administration::DeleteDatabase, "db"));
    ASSERT_OK_AND_ASSIGN(const auto status,
                         cluster.CallAdministration("eu-0", &Administration::UndeleteDatabase,
                                                    UndeleteRequest{{"db"}}));
    EXPECT_EQ(status.token.lsn, token.lsn);
    EXPECT_EQ(status.primary_region, "us");
  });
}

// The connection to the owner times out, and the tombstone lands at each step of the retry.
TEST(Deletion, SucceedsIfItsFirstRequestToTheOwnerCompletesDuringTheSecond) {
  for (int step = 0; step < 40; ++step) {
    SCOPED_TRACE(step);
    const bool purges = step % 2 == 1;
    RunWithLongRetention([&](CollectionFixture& fixture) {
      TestCluster& cluster = fixture.cluster;
      ASSERT_OK(fixture.CreateDatabase("db"));
      ASSERT_OK(fixture.ExportDatabase("db"));
      SleepFor(1s);
      const std::string owner_id = fixture.GetManifest("db").owner.value().node_id;
      fixture.HoldRequests(StoreOperation::kPut, "manifests/");
      TaskGroup group;
      group.SpawnTask([&] { EXPECT_OK(cluster.DeleteDatabase("eu-0", "db", purges)); });
      fixture.WaitForHeldRequest();
      cluster.GetSimulation().SetLinkBlocked(owner_id, "eu-0", true);
      SleepFor(2200ms);
      cluster.GetSimulation().SetLinkBlocked(owner_id, "eu-0", false);
      SleepFor(step * 25ms);
      fixture.ReleaseRequests();
      group.JoinAll();
      EXPECT_ERROR(fixture.DeleteDatabase("db"), ErrorCode::kNotFound, "does not exist");
      if (purges) {
        EXPECT_EQ(fixture.ListPaths("layers/"), PathSet());
      }
    });
  }
}

TEST(Deletion, TombstoneOfAnInterruptedDeletionIsArchivedByACreatorOrCollector) {
  for (const bool reuses_name : {false, true}) {
    RunWithLongRetention([&](CollectionFixture& fixture) {
      ASSERT_OK(fixture.CreateDatabase("db"));
      ASSERT_OK_AND_ASSIGN(const std::string file, fixture.ExportDatabase("db"));
      ASSERT_OK(fixture.SleepDatabase("db"));
      ASSERT_OK_AND_ASSIGN(auto stored, ReadManifest(*fixture.store, "db", {kNoDeadline}));
      ConvertToTombstone(stored.manifest, DeletionMode::kRestorable);
      ASSERT_OK(SwapManifest(*fixture.store, "db", stored, {kNoDeadline}));
      if (reuses_name) {
        ASSERT_OK(fixture.CreateDatabase("db"));
      }
      SleepFor(1min);
      EXPECT_EQ(
          fixture.ListPaths("deleted/"),
          PathSet{MakeDeletedManifestPath("db", GetInitialStorageId(stored.manifest.database_id))});
      ASSERT_OK(UndeleteDatabase(fixture, {{"db"}, {}, "copy"}));
      EXPECT_TRUE(fixture.HasContent("copy", file));
    });
  }
}

TEST(Deletion, SeveralDatabasesOfOneNameAreListedInPagesAndSelectedById) {
  RunWithLongRetention([](CollectionFixture& fixture) {
    std::set<DatabaseId> ids;
    for (const char* node_id : {"us-0", "eu-0", "us-0"}) {
      ids.insert(fixture.cluster.CreateItemsDatabase(node_id).value().response.token.database_id);
      ASSERT_OK(fixture.DeleteDatabase("db"));
    }
    std::vector<DatabaseId> listed_ids;
    for (std::optional<std::string> cursor = ""; cursor;) {
      ASSERT_OK_AND_ASSIGN(const auto page, fixture.cluster.CallAdministration(
                                                "eu-0", &Administration::ListDeletedDatabases, "",
                                                *cursor, size_t{1}));
      for (const auto& status : page.databases) listed_ids.push_back(status.token.database_id);
      cursor = page.next_cursor;
    }
    EXPECT_EQ(listed_ids, std::vector(ids.begin(), ids.end()));
    EXPECT_ERROR(UndeleteDatabase(fixture, {{"db"}}), ErrorCode::kInvalidArgument, "by its id");
    ASSERT_OK(PurgeDatabases(fixture, *ids.begin()));
    EXPECT_ERROR(UndeleteDatabase(fixture, {{"db"}, *ids.begin()}), ErrorCode::kNotFound, "db");
    EXPECT_OK(UndeleteDatabase(fixture, {{"db"}, *ids.rbegin()}));
  });
}

TEST(Deletion, PurgeErasesAtOnceWhatNoForkNeeds) {
  TestClusterOptions options = MakeLongRetentionOptions();
  options.database.collection.pass_interval = 1h;
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    EXPECT_ERROR(PurgeDatabases(fixture), ErrorCode::kNotFound, "no deleted database");
    ASSERT_OK(fixture.DeleteDatabase("db"));
    ASSERT_OK(UndeleteDatabase(fixture, {{"db"}}));
    ASSERT_OK(fixture.UpdateRow("db"));
    ASSERT_OK(fixture.SleepDatabase("db"));
    ASSERT_OK(
        fixture.cluster.CallAdministration("eu-0", &Administration::DeleteAndPurgeDatabase, "db"));
    fixture.ExpectNoDatabaseObjects();

    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.ForkDatabase("fork", {"db"}));
    ASSERT_OK(fixture.ReplaceAllLayers("db"));
    ASSERT_OK(fixture.DeleteDatabase("db"));
    ASSERT_OK(PurgeDatabases(fixture));
    EXPECT_EQ(fixture.ListPaths("layers/"), fixture.ListLivePaths({"fork"}));
  };
  RunWithFixture(test, options);
}

TEST(Deletion, UndeletionWhosePinLandsAfterAPurgeIsRefused) {
  RunWithLongRetention([](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.DeleteDatabase("db"));
    fixture.HoldRequests(StoreOperation::kPut, "pins/");
    TaskGroup group;
    group.SpawnTask([&] {
      EXPECT_ERROR(UndeleteDatabase(fixture, {{"db"}}), ErrorCode::kUnavailable, "expired");
    });
    fixture.WaitForHeldRequest();
    EXPECT_OK(PurgeDatabases(fixture));
    fixture.ReleaseRequests();
  });
}

}  // namespace
}  // namespace wakedb
