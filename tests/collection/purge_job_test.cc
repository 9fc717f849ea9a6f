#include "database/jobs/job_store.h"
#include "storage/deleted_manifest.h"
#include "storage/layer_key.h"
#include "store/partitioned_keys.h"
#include "tests/collection/collection_fixture.h"

namespace wakedb {
namespace {

constexpr Duration kGracePeriod = 20s;

// Jobs are the only thing that deletes objects: no scan of garbage collection runs, but that of
// logs.
TestClusterOptions MakeJobOptions() {
  TestClusterOptions options{.nodes_per_region = 1, .store_profile = "express"};
  options.database.flush_interval = 1h;
  options.database.collection.grace_period = kGracePeriod;
  options.database.collection.pass_interval = 24h;
  options.database.collection.stream_pass_interval = 24h;
  return options;
}

TestClusterOptions MakeCollectorOptions() {
  TestClusterOptions options = MakeJobOptions();
  options.database.collection.step_interval = 100ms;
  options.database.collection.pass_interval = 10s;
  return options;
}

Result<std::vector<Job>> DeleteAndPurge(CollectionFixture& fixture,
                                        const std::string& name = "db") {
  return fixture.cluster.CallAdministration("us-0", &Administration::DeleteAndPurgeDatabase, name);
}

Result<Job> InspectJob(CollectionFixture& fixture, JobId id) {
  return fixture.cluster.CallAdministration("us-0", &Administration::InspectJob, id);
}

size_t CountRunningJobObjects(CollectionFixture& fixture) {
  return fixture.store->ListObjects("running-jobs/", "", 100, {kNoDeadline})->objects.size();
}

// Objects by key, for PUTs that arrive again.
using StoredObjects = std::map<std::string, std::string>;

StoredObjects ReadObjects(CollectionFixture& fixture, std::initializer_list<const char*> prefixes) {
  StoredObjects objects;
  for (const char* prefix : prefixes) {
    const PathSet paths = fixture.ListPaths(prefix);
    EXPECT_FALSE(paths.empty()) << prefix;
    for (const std::string& path : paths) {
      const std::string key = MakePartitionedKey(path);
      objects[key] = fixture.store->GetObject(key, std::nullopt, {kNoDeadline}).value().bytes;
    }
  }
  return objects;
}

void PutObjects(CollectionFixture& fixture, const StoredObjects& objects) {
  for (const auto& [key, bytes] : objects)
    ASSERT_OK(fixture.store->PutObject(key, ShareBytes(std::string(bytes)), {}, {kNoDeadline}));
}

// Leaves a fork that has stored its pin and a layer of its own, and whose node has crashed.
void CrashDuringFork(CollectionFixture& fixture) {
  ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.UpdateRow("db"));
  ASSERT_OK(fixture.UpdateRow("db"));
  fixture.HoldRequests(StoreOperation::kPut, "catalog/unfinished");
  TaskGroup creator;
  creator.SpawnTask([&] { EXPECT_FALSE(fixture.ForkDatabase("unfinished", {"db", token})); });
  fixture.WaitForHeldRequest();
  fixture.cluster.KillNode("us-0");
  fixture.ReleaseRequests();
  creator.JoinAll();
  fixture.cluster.StartNode("us-0");
}

TEST(PurgeJob, IsPendingUntilItHasRemovedEveryKindOfLatePut) {
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.CreateDatabase("db"));
    const DatabaseId id = token.database_id;
    ASSERT_OK(fixture.SleepDatabase("db"));
    ASSERT_OK(fixture.ExecuteSql("db", "SELECT sum(length(value)) FROM items"));
    ASSERT_OK(fixture.SleepDatabase("db"));
    CrashDuringFork(fixture);
    ASSERT_OK(fixture.UpdateRow("db"));
    ASSERT_OK(fixture.DeleteDatabase("db"));
    const StoredObjects objects =
        ReadObjects(fixture, {"layers/", "packs/", "deleted/", "restorable/", "log/"});
    const WallTime start_time = GetWallTime();
    ASSERT_OK_AND_ASSIGN(const std::vector<Job> jobs, DeleteAndPurge(fixture));
    fixture.ExpectNoDatabaseObjects();
    ASSERT_EQ(jobs.size(), 1);
    EXPECT_EQ(jobs[0].id, id);
    EXPECT_EQ(std::get<PurgeTask>(jobs[0].task).locations.size(), 2);

    SleepFor(kGracePeriod - 2s);
    PutObjects(fixture, objects);
    ASSERT_GT(fixture.CountReadableChunks(id), 0);
    EXPECT_TRUE(InspectJob(fixture, id).value().IsRunning());
    ASSERT_OK_AND_ASSIGN(const Job job, fixture.WaitForJob(id));
    EXPECT_EQ(job.state, JobState::kSucceeded);
    EXPECT_EQ(job.done_count, 1);
    EXPECT_GE(job.due_time, start_time + kGracePeriod);
    fixture.ExpectNoDatabaseObjects();
    EXPECT_EQ(fixture.CountReadableChunks(id), 0);
  };
  RunWithFixture(test, MakeJobOptions());
}

// Kills the node when the store receives its write number `step`, and never repeats the request.
// Returns whether the purge has that many writes.
bool RunWithKill(int step) {
  bool was_killed = false;
  const auto test = [&](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    ASSERT_OK(fixture.CreateDatabase("neighbor"));
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.CreateDatabase("db"));
    const DatabaseId id = token.database_id;
    CrashDuringFork(fixture);
    ASSERT_OK(fixture.ExecuteSql("neighbor", kInsertItem));
    ASSERT_OK(fixture.ExecuteSql("db", kInsertItem));

    Future<bool> is_reached;
    int write_count = 0;
    fixture.bucket.SetInterceptor([&](const InterceptedRequest& request, RequestBehavior&) {
      const bool is_other_work = request.priority == StorePriority::kCommit ||
                                 request.key.contains("neighbor") || request.key.contains("trim");
      if (IsWrite(request.operation) && !is_other_work && write_count++ == step)
        is_reached.SetValue(true);
    });
    TaskGroup request;
    request.SpawnTask([&] { std::ignore = DeleteAndPurge(fixture); });
    was_killed = is_reached.WaitForValue(GetTime() + 3 * kGracePeriod) != nullptr;
    cluster.KillNode("us-0");
    fixture.bucket.SetInterceptor(nullptr);
    request.JoinAll();
    cluster.StartNode("us-0");

    const bool is_deleted = fixture.GetManifest("db").is_tombstone;
    if (is_deleted) {
      ASSERT_OK(fixture.CreateDatabase("db"));
      ASSERT_OK(fixture.WaitForJob(id));
      SleepFor(2 * kGracePeriod);
      EXPECT_EQ(fixture.CountReadableChunks(id), 0);
      EXPECT_EQ(CountRunningJobObjects(fixture), 0);
      const DatabaseId live_ids[] = {fixture.GetManifest("db").database_id,
                                     fixture.GetManifest("neighbor").database_id};
      for (const char* prefix : {"layers/", "databases/", "pins/", "purge-hints/"}) {
        for (const std::string& path : fixture.ListPaths(prefix)) {
          const auto is_in_path = [&](DatabaseId live) { return path.contains(live.ToString()); };
          EXPECT_TRUE(std::ranges::any_of(live_ids, is_in_path)) << path;
        }
      }
    } else {
      SleepFor(3 * kGracePeriod);
      EXPECT_ERROR(InspectJob(fixture, id), ErrorCode::kNotFound);
    }
    EXPECT_EQ(cluster.ExecuteSql("us-0", {kCountItems}).value().GetInteger(), is_deleted ? 40 : 41);
    TestCluster::Client neighbor(cluster, "us-0", "neighbor");
    EXPECT_EQ(neighbor.ExecuteSql({kCountItems}).value().GetInteger(), 41);
  };
  RunWithFixture(test, MakeCollectorOptions());
  return was_killed;
}

TEST(PurgeJob, SurvivesAKillAtEveryWrite) {
  int step = 0;
  for (; !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    if (!RunWithKill(step)) break;
  }
  EXPECT_GT(step, 30);
}

TEST(PurgeJob, ForksCopyTheirPagesAndKeepTheirHistory) {
  TestClusterOptions options = MakeCollectorOptions();
  options.database.collection.retention_period = 4min;
  options.database.storage.base_layer_bytes = 8 * kKiB;
  const auto test = [](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.CreateDatabase("db"));
    const std::string source_file = fixture.ExportDatabase("db").value();
    for (const char* name : {"idle", "written", "deleted"})
      ASSERT_OK(fixture.ForkDatabase(name, {"db"}));
    ASSERT_OK(fixture.ForkDatabase("grandchild", {"deleted"}));
    ASSERT_OK(fixture.DeleteDatabase("deleted"));
    ASSERT_OK(fixture.UpdateRow("written"));
    const std::string written_file = fixture.ExportDatabase("written").value();
    ASSERT_OK(DeleteAndPurge(fixture));

    SleepFor(3min);
    ASSERT_OK_AND_ASSIGN(const Job pending, InspectJob(fixture, token.database_id));
    EXPECT_TRUE(pending.IsRunning());
    EXPECT_EQ(std::get<PurgeTask>(pending.task).fork_count, 2);
    const CommitToken first_token{fixture.GetManifest("written").database_id, token.lsn};
    ASSERT_OK(fixture.ForkDatabase("restored", {"written", first_token}));
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::UndeleteDatabase,
                                         UndeleteRequest{{"deleted"}}));

    ASSERT_OK(fixture.WaitForJob(token.database_id));
    EXPECT_EQ(fixture.ListPaths("layers/" + token.database_id.ToString()), PathSet());
    for (const char* name : {"idle", "grandchild", "restored", "deleted"})
      EXPECT_TRUE(fixture.HasContent(name, source_file));
    EXPECT_TRUE(fixture.HasContent("written", written_file));
    EXPECT_OK(cluster.CallAdministration("us-0", &Administration::VerifyDatabase, "written", true));
  };
  RunWithFixture(test, options);
}

TEST(PurgeJob, ExpiryOfARelocatedDatabaseErasesABucketWithoutNodesAndCopiesNoFork) {
  TestClusterOptions options = MakeCollectorOptions();
  options.regions = {"us", "eu"};
  options.database.collection.retention_period = 1min;
  const auto test = [](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    ASSERT_OK(cluster.CreateItemsDatabase("eu-0"));
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::UpdateDatabase, "db",
                                         DatabaseSettings{"us"}));
    SleepFor(5s);
    ASSERT_EQ(cluster.InspectDatabase("us-0").data_region, "us");
    cluster.KillNode("eu-0");
    const auto store = CreateScheduledStore({std::shared_ptr<void>(), &cluster.GetBucket("eu")});
    const auto count_layers = [&] {
      return ListPartitionedPaths(*store, "layers/", "", 100, {kNoDeadline})->objects.size();
    };
    ASSERT_GT(count_layers(), 0);
    ASSERT_OK(fixture.ForkDatabase("fork", {"db"}));
    const PathSet shared_paths = fixture.ListLivePaths({"fork"});
    ASSERT_OK(fixture.DeleteDatabase("db"));
    SleepFor(4min);
    EXPECT_EQ(count_layers(), 0);
    EXPECT_EQ(CountRunningJobObjects(fixture), 0);
    EXPECT_EQ(fixture.ListLivePaths({"fork"}), shared_paths);
    EXPECT_OK(fixture.ExportDatabase("fork"));
  };
  RunWithFixture(test, options);
}

TEST(PurgeJob, ReportsItsErrorAndEndsAfterTheRepair) {
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.ForkDatabase("fork", {"db"}));
    const StoredObjects pins = ReadObjects(fixture, {"pins/"});
    PutObjects(fixture, {{pins.begin()->first, "damaged"}});
    EXPECT_ERROR(DeleteAndPurge(fixture), ErrorCode::kCorrupt, "pins/");
    SleepFor(5 * kGracePeriod);
    ASSERT_OK_AND_ASSIGN(const JobListing listing, fixture.cluster.CallAdministration(
                                                       "us-0", &Administration::ListJobs, "", 10));
    ASSERT_EQ(listing.jobs.size(), 1);
    EXPECT_THAT(listing.jobs[0].last_error, testing::HasSubstr("pins/"));
    PutObjects(fixture, pins);
    ASSERT_OK_AND_ASSIGN(const Job job, fixture.WaitForJob(token.database_id));
    EXPECT_EQ(job.last_error, "");
    EXPECT_OK(fixture.ExportDatabase("fork"));
  };
  RunWithFixture(test, MakeJobOptions());
}

TEST(PurgeJob, StaysEndedAfterALatePutOfItsOwnObject) {
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.CreateDatabase("db"));
    ASSERT_OK(DeleteAndPurge(fixture));
    const std::string key = "running-jobs/" + token.database_id.ToString();
    const std::string bytes = fixture.store->GetObject(key, std::nullopt, {kNoDeadline})->bytes;
    ASSERT_OK(fixture.WaitForJob(token.database_id));
    SleepFor(1s);
    ASSERT_EQ(CountRunningJobObjects(fixture), 0);
    PutObjects(fixture, {{key, bytes}});
    EXPECT_EQ(InspectJob(fixture, token.database_id).value().state, JobState::kSucceeded);
    SleepFor(2 * kGracePeriod);
    EXPECT_EQ(CountRunningJobObjects(fixture), 0);
  };
  RunWithFixture(test, MakeJobOptions());
}

TEST(PurgeJob, DamagedJobIsReportedAndReplacedByTheNextRequest) {
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.CreateDatabase("db"));
    const std::string key = "running-jobs/" + token.database_id.ToString();
    PutObjects(fixture, {{key, "damaged"}});
    EXPECT_ERROR(InspectJob(fixture, token.database_id), ErrorCode::kCorrupt, key);
    EXPECT_OK(fixture.cluster.CallAdministration("us-0", &Administration::ListJobs, "", 10));
    ASSERT_OK(DeleteAndPurge(fixture));
    EXPECT_OK(fixture.WaitForJob(token.database_id));
  };
  RunWithFixture(test, MakeJobOptions());
}

TEST(PurgeJob, ListsANodeThatIsDownWithoutWaitingForIt) {
  TestClusterOptions options = MakeJobOptions();
  options.nodes_per_region = 2;
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.CreateDatabase("db"));
    ASSERT_OK(DeleteAndPurge(fixture));
    fixture.cluster.KillNode("us-1");
    ASSERT_OK_AND_ASSIGN(const Job job, fixture.WaitForJob(token.database_id));
    EXPECT_THAT(std::get<PurgeTask>(job.task).absent_node_ids, testing::ElementsAre("us-1"));
  };
  RunWithFixture(test, options);
}

TEST(PurgeJob, HintOfAFailedRequestSparesALaterRestorableDeletion) {
  TestClusterOptions options = MakeCollectorOptions();
  options.regions = {"us", "eu"};
  options.database.collection.grace_period = 1h;
  for (const char* region : {"us", "eu"}) {
    const auto test = [&](CollectionFixture& fixture) {
      TestCluster& cluster = fixture.cluster;
      ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.CreateDatabase("db"));
      const std::string expected_file = fixture.ExportDatabase("db").value();
      ASSERT_OK(WritePurgeHint(*fixture.store, "db", GetInitialStorageId(token.database_id),
                               {kNoDeadline}));
      ASSERT_OK(cluster.CallAdministration("us-0", &Administration::UpdateDatabase, "db",
                                           DatabaseSettings{region}));
      SleepFor(1min);
      ASSERT_EQ(cluster.InspectDatabase("us-0").data_region, region);
      ASSERT_OK(fixture.DeleteDatabase("db"));
      SleepFor(1min);
      ASSERT_OK(fixture.CreateDatabase("db"));
      SleepFor(1min);
      EXPECT_ERROR(InspectJob(fixture, token.database_id), ErrorCode::kNotFound);
      ASSERT_OK(cluster.CallAdministration("us-0", &Administration::UndeleteDatabase,
                                           UndeleteRequest{.source = {"db"}, .new_name = "copy"}));
      EXPECT_TRUE(fixture.HasContent("copy", expected_file));
    };
    RunWithFixture(test, options);
  }
}

TEST(PurgeJob, LevelThreeStoresNoJobAndStillFinishesAnInterruptedPurge) {
  TestClusterOptions options = MakeCollectorOptions();
  options.database.collection.grace_period = 1h;
  options.get_format_level = [](const std::string&) { return FormatLevel::kV3; };
  const auto test = [](CollectionFixture& fixture) {
    for (const char* name : {"db", "interrupted"}) {
      ASSERT_OK(fixture.CreateDatabase(name));
      ASSERT_OK(fixture.SleepDatabase(name));
    }
    EXPECT_TRUE(DeleteAndPurge(fixture).value().empty());
    fixture.HoldRequests(StoreOperation::kList, "former-regions/");
    TaskGroup request;
    request.SpawnTask([&] { EXPECT_FALSE(DeleteAndPurge(fixture, "interrupted")); });
    fixture.WaitForHeldRequest();
    fixture.cluster.KillNode("us-0");
    fixture.ReleaseRequests();
    request.JoinAll();
    fixture.cluster.StartNode("us-0");
    SleepFor(1min);
    fixture.ExpectNoDatabaseObjects();
    EXPECT_EQ(fixture.ListPaths("jobs/"), PathSet());
    EXPECT_EQ(CountRunningJobObjects(fixture), 0);
  };
  RunWithFixture(test, options);
}

TEST(PurgeJob, ErasesACrashedImportAndSparesARunningOne) {
  TestClusterOptions options = MakeJobOptions();
  options.regions = {"us", "eu"};
  const auto test = [](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    ASSERT_OK(fixture.CreateDatabase("source"));
    const std::string file = fixture.ExportDatabase("source").value();
    ASSERT_OK(DeleteAndPurge(fixture, "source"));
    const auto import_file = [&](const std::string& region) {
      std::string_view remaining = file;
      const ByteSource source = [&](std::span<char> buffer) {
        const size_t size = remaining.copy(buffer.data(), buffer.size());
        remaining.remove_prefix(size);
        return size;
      };
      return cluster.CallAdministration("eu-0", &Administration::ImportDatabase, "db", source,
                                        DatabaseSettings{region});
    };
    // The second attempt is in another bucket, so it does not cancel the first.
    fixture.bucket.SetInterceptor([&](const InterceptedRequest& request, RequestBehavior&) {
      if (IsPut(request, "layers/") && cluster.IsRunning("eu-0")) cluster.KillNode("eu-0");
    });
    ASSERT_FALSE(import_file("us"));
    fixture.bucket.SetInterceptor(nullptr);
    cluster.StartNode("eu-0");
    ASSERT_OK(import_file("eu"));
    ASSERT_FALSE(fixture.ListPaths("layers/").empty());
    EXPECT_EQ(DeleteAndPurge(fixture).value().size(), 2);
    fixture.ExpectNoDatabaseObjects();

    fixture.HoldRequests(StoreOperation::kPut, "layers/");
    TaskGroup importer;
    importer.SpawnTask([&] { EXPECT_OK(import_file("us")); });
    fixture.WaitForHeldRequest();
    EXPECT_ERROR(DeleteAndPurge(fixture), ErrorCode::kNotFound);
    fixture.ReleaseRequests();
    importer.JoinAll();
    SleepFor(3 * kGracePeriod);
    EXPECT_EQ(cluster.ExecuteSql("us-0", {kCountItems}).value().GetInteger(), 40);
  };
  RunWithFixture(test, options);
}

TEST(PurgeJob, FirstPassListsNoOtherBucket) {
  TestClusterOptions options = MakeJobOptions();
  options.regions = {"us", "eu", "ap"};
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(fixture.SleepDatabase("db"));
    // A hedge repeats its prefix.
    std::map<std::string, PathSet> prefixes;
    for (const std::string region : {"us", "eu", "ap"}) {
      fixture.cluster.GetBucket(region).SetInterceptor(
          [&prefixes, region](const InterceptedRequest& request, RequestBehavior&) {
            if (request.operation == StoreOperation::kList && request.key[1] == '/')
              prefixes[region].insert(request.key);
          });
    }
    ASSERT_OK(DeleteAndPurge(fixture));
    EXPECT_EQ(prefixes.size(), 1);
    // Former regions, log slots, layers and pins, and the name's imports.
    EXPECT_EQ(prefixes["us"].size(), 4 * kPartitionCount + 1);
    for (const char* region : {"us", "eu", "ap"})
      fixture.cluster.GetBucket(region).SetInterceptor(nullptr);
  };
  RunWithFixture(test, options);
}

}  // namespace
}  // namespace wakedb
