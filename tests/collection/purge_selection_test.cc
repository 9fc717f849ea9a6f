// Which deleted databases and cancelled imports a purge finds.

#include "database/common/catalog_entry.h"
#include "database/purge/import_markers.h"
#include "store/partitioned_keys.h"
#include "tests/collection/collection_fixture.h"

namespace wakedb {
namespace {

// No scan of garbage collection runs.
TestClusterOptions MakeOptions() {
  TestClusterOptions options{{"us", "eu"}, 1, "express"};
  options.database.collection = {.retention_period = 20s, .grace_period = 5s};
  options.database.collection.pass_interval = 24h;
  return options;
}

Result<Job> StartPurgeJob(CollectionFixture& fixture, bool is_dry_run = false) {
  return fixture.cluster.CallAdministration(
      "us-0", &Administration::StartJob,
      FleetJobRequest{.kind = FleetJobKind::kPurge, .selector = {"d"}, .is_dry_run = is_dry_run});
}

size_t CountLayers(CollectionFixture& fixture, const std::string& region) {
  const auto store =
      CreateScheduledStore({std::shared_ptr<void>(), &fixture.cluster.GetBucket(region)});
  return ListPartitionedPaths(*store, "layers/", "", 1000, {kNoDeadline}).value().objects.size();
}

void DeleteDatabaseAndRemoveItsRegion(CollectionFixture& fixture) {
  ASSERT_OK(fixture.cluster.CreateItemsDatabase("eu-0"));
  ASSERT_OK(fixture.DeleteDatabase("db"));
  fixture.cluster.StopNode("eu-0", 10s);
  ASSERT_GT(CountLayers(fixture, "eu"), 0);
}

TEST(PurgeSelection, JobErasesADatabaseWhoseRetentionPeriodHasEnded) {
  const auto test = [](CollectionFixture& fixture) {
    DeleteDatabaseAndRemoveItsRegion(fixture);
    SleepFor(1min);
    ASSERT_OK_AND_ASSIGN(const Job job, fixture.WaitForJob(StartPurgeJob(fixture).value().id));
    EXPECT_EQ(job.state, JobState::kSucceeded);
    EXPECT_EQ(job.done_count, 1);
    EXPECT_EQ(CountLayers(fixture, "eu"), 0);
  };
  RunWithFixture(test, MakeOptions());
}

TEST(PurgeSelection, AnotherRegionEndsTheRetentionInABucketWithoutNodes) {
  TestClusterOptions options = MakeOptions();
  options.database.collection.retention_period = 30min;
  options.database.collection.pass_interval = 1min;
  const auto test = [](CollectionFixture& fixture) {
    DeleteDatabaseAndRemoveItsRegion(fixture);
    SleepFor(29min);
    EXPECT_GT(CountLayers(fixture, "eu"), 0);
    SleepFor(10min);
    EXPECT_EQ(CountLayers(fixture, "eu"), 0);
  };
  RunWithFixture(test, options);
}

TEST(PurgeSelection, JobCountsADatabaseOnceIfItIsDeletedDuringTheSelection) {
  for (const bool is_dry_run : {false, true}) {
    const auto test = [&](CollectionFixture& fixture) {
      for (const char* name : {"db-1", "db-2", "db-3"}) ASSERT_OK(fixture.CreateDatabase(name));
      ASSERT_OK(fixture.DeleteDatabase("db-3"));
      fixture.HoldRequests(StoreOperation::kList, "deleted/");
      ASSERT_OK_AND_ASSIGN(const Job started, StartPurgeJob(fixture, is_dry_run));
      fixture.WaitForHeldRequest();
      ASSERT_OK(fixture.DeleteDatabase("db-1"));
      fixture.ReleaseRequests();
      ASSERT_OK_AND_ASSIGN(const Job job, fixture.WaitForJob(started.id));
      EXPECT_EQ(job.total_count, 3);
      EXPECT_EQ(job.done_count, is_dry_run ? 0 : 3);
    };
    RunWithFixture(test, MakeOptions());
  }
}

Result<Job> StartJobByLabel(CollectionFixture& fixture, const std::string& account) {
  return fixture.cluster.CallAdministration(
      "us-0", &Administration::StartJob,
      FleetJobRequest{.kind = FleetJobKind::kPurge,
                      .selector = {.labels = {{"account", account}}}});
}

Status SetAccountLabel(CollectionFixture& fixture, const std::string& account) {
  RETURN_IF_ERROR(
      fixture.cluster.CallAdministration("eu-0", &Administration::UpdateDatabase, "db",
                                         DatabaseSettings{.labels = Labels{{"account", account}}}));
  return {};
}

TEST(PurgeSelection, JobSparesARelocatedDatabaseThatLosesItsLabelAndIsDeletedDuringTheSearch) {
  for (const bool reuses_name : {false, true}) {
    const auto test = [&](CollectionFixture& fixture) {
      TestCluster& cluster = fixture.cluster;
      ASSERT_OK(cluster.CreateItemsDatabase("eu-0"));
      const CommitToken token = cluster.InspectDatabase("us-0").token;
      ASSERT_OK(SetAccountLabel(fixture, "closed"));
      ASSERT_OK(cluster.CallAdministration("us-0", &Administration::UpdateDatabase, "db",
                                           DatabaseSettings{"us"}));
      while (cluster.InspectDatabase("us-0").data_region != "us") SleepFor(1s);
      SleepFor(10s);
      fixture.HoldRequests(StoreOperation::kGet, "job-selections/");
      ASSERT_OK_AND_ASSIGN(const Job started, StartJobByLabel(fixture, "closed"));
      fixture.WaitForHeldRequest();
      ASSERT_OK(SetAccountLabel(fixture, "open"));
      fixture.ReleaseRequests();
      fixture.HoldRequests(StoreOperation::kGet, "relocated/");
      fixture.WaitForHeldRequest();
      ASSERT_OK(fixture.DeleteDatabase("db"));
      if (reuses_name) ASSERT_OK(fixture.CreateDatabase("db"));
      fixture.ReleaseRequests();
      EXPECT_EQ(fixture.WaitForJob(started.id).value().state, JobState::kSucceeded);
      EXPECT_THAT(fixture.ListPaths("deleted/"), testing::SizeIs(1));
      EXPECT_ERROR(fixture.cluster.CallAdministration("us-0", &Administration::InspectJob,
                                                      token.database_id),
                   ErrorCode::kNotFound, "");
    };
    RunWithFixture(test, MakeOptions());
  }
}

// The first job is cancelled between its tombstone and the job of the purge, or after that.
TEST(PurgeSelection, RepeatedJobWaitsForThePurgeThatACancelledJobHasBegun) {
  for (const bool has_first_pass : {false, true}) {
    for (const bool reuses_name : {false, true}) {
      TestClusterOptions options = MakeOptions();
      options.database.collection.grace_period = 3min;
      const auto test = [&](CollectionFixture& fixture) {
        TestCluster& cluster = fixture.cluster;
        ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.CreateDatabase("db"));
        ASSERT_OK(SetAccountLabel(fixture, "closed"));
        fixture.bucket.SetInterceptor([&](const InterceptedRequest& request, RequestBehavior&) {
          if (!has_first_pass && IsPut(request, "running-jobs/" + token.database_id.ToString()) &&
              cluster.IsRunning("us-0"))
            cluster.KillNode("us-0");
        });
        ASSERT_OK_AND_ASSIGN(const Job first, StartJobByLabel(fixture, "closed"));
        SleepFor(3s);
        ASSERT_OK(cluster.CallAdministration("eu-0", &Administration::CancelJob, first.id));
        fixture.bucket.SetInterceptor(nullptr);
        if (!cluster.IsRunning("us-0")) cluster.StartNode("us-0");
        SleepFor(10s);
        if (reuses_name) ASSERT_OK(fixture.CreateDatabase("db"));

        ASSERT_OK_AND_ASSIGN(const Job other, StartJobByLabel(fixture, "open"));
        EXPECT_EQ(fixture.WaitForJob(other.id).value().total_count, 0);
        ASSERT_OK_AND_ASSIGN(const Job second, StartJobByLabel(fixture, "closed"));
        EXPECT_EQ(fixture.WaitForJob(second.id).value().total_count, 1);
        ASSERT_OK_AND_ASSIGN(
            const Job purge,
            cluster.CallAdministration("us-0", &Administration::InspectJob, token.database_id));
        EXPECT_EQ(purge.state, JobState::kSucceeded);
      };
      RunWithFixture(test, options);
    }
  }
}

TEST(PurgeSelection, JobReportsADamagedDeletedManifest) {
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.DeleteDatabase("db"));
    ASSERT_OK(fixture.store->PutObject(MakePartitionedKey(*fixture.ListPaths("deleted/").begin()),
                                       ShareBytes("damaged"), {}, {kNoDeadline}));
    ASSERT_OK_AND_ASSIGN(const Job job, fixture.WaitForJob(StartPurgeJob(fixture).value().id));
    ASSERT_EQ(job.state, JobState::kFailed);
    EXPECT_EQ(std::get<FleetTask>(job.task).failures.at(0).database_name, "db");
  };
  RunWithFixture(test, MakeOptions());
}

TEST(PurgeSelection, ErasesTheCancelledFirstImportOfAName) {
  for (const bool uses_id : {false, true}) {
    const auto test = [&](CollectionFixture& fixture) {
      TestCluster& cluster = fixture.cluster;
      ASSERT_OK(fixture.CreateDatabase("source"));
      const std::string file = fixture.ExportDatabase("source").value();
      const PathSet other_layers = fixture.ListPaths("layers/");
      std::string_view remaining = file;
      const ByteSource source = [&](std::span<char> buffer) {
        const size_t size = remaining.copy(buffer.data(), buffer.size());
        remaining.remove_prefix(size);
        return size;
      };
      fixture.bucket.SetInterceptor([&](const InterceptedRequest& request, RequestBehavior&) {
        if (IsPut(request, "layers/") && cluster.IsRunning("eu-0")) cluster.KillNode("eu-0");
      });
      ASSERT_FALSE(cluster.CallAdministration("eu-0", &Administration::ImportDatabase, "db", source,
                                              DatabaseSettings{"us"}));
      SleepFor(1s);
      fixture.bucket.SetInterceptor(nullptr);
      ASSERT_NE(fixture.ListPaths("layers/"), other_layers);
      // G5: a collector cancels the import.
      ASSERT_OK(SwapManifest(*fixture.store, "db",
                             ReadManifest(*fixture.store, "db", {kNoDeadline}).value(),
                             {kNoDeadline}));
      const StorageId storage_id =
          ListImportMarkers({fixture.store}, "db", {kNoDeadline}).value().at(0).storage_id;
      EXPECT_OK(cluster.CallAdministration(
          "us-0", &Administration::PurgeDeletedDatabases, "db",
          uses_id ? std::optional(GetUnrelocatedDatabaseId(storage_id)) : std::nullopt));
      EXPECT_EQ(fixture.ListPaths("layers/"), other_layers);
    };
    RunWithFixture(test, MakeOptions());
  }
}

TEST(PurgeSelection, SparesARelocatedImportWhoseCatalogEntryIsLost) {
  const auto test = [](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.CreateDatabase("db"));
    ASSERT_OK(WriteImportMarker({fixture.store}, "db",
                                {"us", GetInitialStorageId(token.database_id)}, {kNoDeadline}));
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::UpdateDatabase, "db",
                                         DatabaseSettings{"eu"}));
    while (cluster.InspectDatabase("us-0").data_region != "eu") SleepFor(1s);
    SleepFor(10s);
    ASSERT_OK(
        fixture.store->DeleteObject(MakePartitionedKey(MakeCatalogPath("db")), {kNoDeadline}));
    EXPECT_ERROR(cluster.CallAdministration("us-0", &Administration::PurgeDeletedDatabases, "db",
                                            std::nullopt),
                 ErrorCode::kCorrupt, "catalog entry");
    EXPECT_EQ(cluster.ExecuteSql("eu-0", {kCountItems}).value().GetInteger(), 40);
  };
  RunWithFixture(test, MakeOptions());
}

}  // namespace
}  // namespace wakedb
