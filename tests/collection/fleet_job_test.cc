#include "database/jobs/migration.h"
#include "tests/collection/collection_fixture.h"

namespace wakedb {
namespace {

constexpr size_t kDatabaseCount = 6;

TestClusterOptions MakeFleetOptions() {
  TestClusterOptions options{.nodes_per_region = 2, .store_profile = "express"};
  options.database.collection.grace_period = 20s;
  return options;
}

std::string MakeName(size_t index) { return fmt::format("app-{}", index); }

// Also creates "other", which no selector matches.
void CreateFleet(CollectionFixture& fixture, size_t count = kDatabaseCount) {
  ASSERT_OK(fixture.CreateDatabase("other"));
  ASSERT_OK(fixture.SleepDatabase("other"));
  ASSERT_OK(RunConcurrently(count, 64, [&](size_t index) -> Status {
    RETURN_IF_ERROR(fixture.ForkDatabase(MakeName(index), {"other"}));
    return {};
  }));
}

// The migration adds one row each time that it is applied.
FleetJobRequest MakeRequest(FleetJobKind kind) {
  return {
      .kind = kind, .selector = {"app-"}, .migration = {"add-row", kInsertItem}, .concurrency = 2};
}

Result<Job> StartJob(CollectionFixture& fixture, const FleetJobRequest& request) {
  return fixture.cluster.CallAdministration("us-0", &Administration::StartJob, request);
}

Job RunJob(CollectionFixture& fixture, const FleetJobRequest& request) {
  return fixture.WaitForJob(StartJob(fixture, request).value().id).value();
}

// Returns -1 if the database does not exist.
int64_t CountItems(CollectionFixture& fixture, const std::string& name) {
  const auto result = TestCluster::Client(fixture.cluster, "us-0", name).ExecuteSql({kCountItems});
  return result.HasError(ErrorCode::kNotFound) ? -1 : result.value().GetInteger();
}

void ExpectCounts(const Job& job, JobState state, uint64_t done_count, uint64_t failed_count = 0) {
  EXPECT_EQ(job.state, state) << job.last_error;
  EXPECT_EQ(job.total_count, done_count + failed_count);
  EXPECT_EQ(job.done_count, done_count);
  EXPECT_EQ(job.failed_count, failed_count);
}

// Kills the job's node when the store receives write number `step`. Returns whether there is one.
bool RunWithKill(FleetJobKind kind, int step) {
  constexpr size_t kCount = 3;
  bool was_killed = false;
  const auto test = [&](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    CreateFleet(fixture, kCount);
    FleetJobRequest request = MakeRequest(kind);
    request.settings.max_size_bytes = kGiB;
    ASSERT_OK_AND_ASSIGN(const Job started, StartJob(fixture, request));
    Future<bool> is_reached;
    int write_count = 0;
    fixture.bucket.SetInterceptor([&](const InterceptedRequest& write, RequestBehavior&) {
      if (IsWrite(write.operation) && !write.key.starts_with("nodes/") && write_count++ == step)
        is_reached.SetValue(true);
    });
    was_killed = is_reached.WaitForValue(GetTime() + 5s) != nullptr;
    cluster.KillNode("us-0");
    fixture.bucket.SetInterceptor(nullptr);
    cluster.StartNode("us-0");

    ASSERT_OK_AND_ASSIGN(const Job job, fixture.WaitForJob(started.id));
    ExpectCounts(job, JobState::kSucceeded, kCount);
    for (size_t index = 0; index < kCount; ++index) {
      const int64_t expected_counts[] = {41, 40, -1, -1};
      EXPECT_EQ(CountItems(fixture, MakeName(index)), expected_counts[std::to_underlying(kind)]);
      if (kind == FleetJobKind::kPatch) {
        EXPECT_EQ(fixture.GetManifest(MakeName(index)).max_size_bytes, kGiB);
      }
    }
    EXPECT_EQ(fixture.ListPaths("deleted/").size(), kind == FleetJobKind::kDelete ? kCount : 0);
    if (kind == FleetJobKind::kPurge) {
      EXPECT_EQ(fixture.ListPaths("pins/"), PathSet());
    }
    EXPECT_EQ(CountItems(fixture, "other"), 40);
  };
  RunWithFixture(test, MakeFleetOptions());
  return was_killed;
}

class FleetJobKill : public testing::TestWithParam<FleetJobKind> {};

TEST_P(FleetJobKill, SurvivesAKillAtEveryWrite) {
  int step = 0;
  for (; !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    if (!RunWithKill(GetParam(), step)) break;
  }
  EXPECT_GT(step, 8);
}

INSTANTIATE_TEST_SUITE_P(Kinds, FleetJobKill,
                         testing::Values(FleetJobKind::kMigrate, FleetJobKind::kPatch,
                                         FleetJobKind::kDelete, FleetJobKind::kPurge));

TEST(FleetJob, WaitingPurgeJobsHoldNoSlotAndStillFinish) {
  constexpr size_t kCount = 70;
  TestClusterOptions options = MakeFleetOptions();
  options.database.collection.grace_period = 5min;
  const auto test = [&](CollectionFixture& fixture) {
    std::vector<JobId> ids;
    for (size_t index = 0; index < kCount; ++index, SleepFor(1s)) {
      const std::string name = MakeName(100 + index);
      ASSERT_OK(fixture.CreateDatabase(name));
      ASSERT_OK_AND_ASSIGN(const Job job,
                           StartJob(fixture, {.kind = FleetJobKind::kPurge, .selector = {name}}));
      ids.push_back(job.id);
    }
    ASSERT_TRUE(fixture.cluster.CallAdministration("us-0", &Administration::InspectJob, ids[0])
                    ->IsRunning());
    SleepFor(15min);
    for (const JobId id : ids)
      ExpectCounts(fixture.WaitForJob(id).value(), JobState::kSucceeded, 1);
  };
  RunWithFixture(test, options);
}

TEST(FleetJob, StalledJobsOfTenantsDelayNoJobOfTheOperator) {
  TestClusterOptions options = MakeFleetOptions();
  options.database.memory_limit_bytes = 100 * kMiB;
  const auto test = [&](CollectionFixture& fixture) {
    CreateFleet(fixture, 20);
    fixture.bucket.SetInterceptor([](const InterceptedRequest& request, RequestBehavior& behavior) {
      if (IsPut(request, "manifests/app-")) behavior.first_byte_delay = 1h;
    });
    const auto fill_slots = [&](const std::string& token_prefix) {
      FleetJobRequest request = MakeRequest(FleetJobKind::kMigrate);
      request.concurrency = 20;
      request.token_prefix = token_prefix;
      size_t count = 0;
      while (count < 100 && StartJob(fixture, request)) ++count;
      return count;
    };
    EXPECT_EQ(fill_slots("app-"), 32);
    EXPECT_EQ(fill_slots("app"), 32);
    EXPECT_EQ(fill_slots("ap"), 0);
    SleepFor(1s);
    FleetJobRequest request = MakeRequest(FleetJobKind::kMigrate);
    request.selector = {"other"};
    const TimePoint start_time = GetTime();
    ExpectCounts(RunJob(fixture, request), JobState::kSucceeded, 1);
    EXPECT_LT(GetTime() - start_time, 3s);
    fixture.bucket.SetInterceptor(nullptr);
  };
  RunWithFixture(test, options);
}

TEST(FleetJob, MemoryLimitBoundsTheMigrationsThatRunOnEachNode) {
  constexpr size_t kCount = 60;
  TestClusterOptions options = MakeFleetOptions();
  options.database.memory_limit_bytes = 100 * kMiB;
  const auto test = [&](CollectionFixture& fixture) {
    CreateFleet(fixture, kCount);
    FleetJobRequest request = MakeRequest(FleetJobKind::kMigrate);
    request.migration.sql =
        fmt::format("INSERT INTO items(value) VALUES ('{}')", std::string(200'000, 'x'));
    request.concurrency = kCount;
    // A migration starts with the claim of its database.
    std::set<std::string> claimed_keys;
    Future<bool> release;
    fixture.bucket.SetInterceptor([&](const InterceptedRequest& write, RequestBehavior&) {
      if (!IsPut(write, "manifests/app-")) return;
      claimed_keys.insert(write.key);
      release.WaitForValue();
    });
    ASSERT_OK_AND_ASSIGN(const Job job, StartJob(fixture, request));
    SleepFor(1s);
    // Three of 2 MiB fit in a sixteenth of each node's limit.
    EXPECT_EQ(claimed_keys.size(), 6);
    release.SetValue(true);
    ExpectCounts(fixture.WaitForJob(job.id).value(), JobState::kSucceeded, kCount);
    fixture.bucket.SetInterceptor(nullptr);
    for (size_t index = 0; index < kCount; ++index)
      EXPECT_EQ(CountItems(fixture, MakeName(index)), 41);
  };
  RunWithFixture(test, options);
}

TEST(FleetJob, PausedWorkerAppliesAndCountsNothingTwice) {
  for (int delay_ms = 0; delay_ms < 200; delay_ms += 20) {
    const auto test = [&](CollectionFixture& fixture) {
      TestCluster& cluster = fixture.cluster;
      CreateFleet(fixture);
      ASSERT_OK_AND_ASSIGN(const Job started,
                           cluster.CallAdministration("us-1", &Administration::StartJob,
                                                      MakeRequest(FleetJobKind::kMigrate)));
      SleepFor(std::chrono::milliseconds(delay_ms));
      cluster.GetProcess("us-1").SetPaused(true);
      ASSERT_OK(fixture.WaitForJob(started.id));
      // The paused worker may have selected this name.
      ASSERT_OK(fixture.DeleteDatabase(MakeName(kDatabaseCount - 1)));
      ASSERT_OK(fixture.CreateDatabase(MakeName(kDatabaseCount - 1)));
      cluster.GetProcess("us-1").SetPaused(false);
      SleepFor(30s);
      ExpectCounts(fixture.WaitForJob(started.id).value(), JobState::kSucceeded, kDatabaseCount);
      for (size_t index = 0; index < kDatabaseCount; ++index)
        EXPECT_EQ(CountItems(fixture, MakeName(index)), index + 1 == kDatabaseCount ? 40 : 41);
    };
    RunWithFixture(test, MakeFleetOptions());
  }
}

TEST(FleetJob, MigrationIsAppliedOnceAfterACommitWithAnUnknownOutcome) {
  TestClusterOptions options = MakeFleetOptions();
  options.store_profile = "faulty";
  for (uint64_t run_index = 0; run_index < 20; ++run_index) {
    const uint64_t seed = 1 + run_index / 2;
    const bool is_inline = run_index % 2 == 1;
    options.database.max_inline_tail_bytes = is_inline ? 64 * kKiB : 0;
    const auto test = [&](CollectionFixture& fixture) {
      CreateFleet(fixture);
      fixture.HoldRequests(StoreOperation::kPut, is_inline ? "manifests/" : "/log/");
      ASSERT_OK_AND_ASSIGN(const Job started,
                           StartJob(fixture, MakeRequest(FleetJobKind::kMigrate)));
      fixture.WaitForHeldRequest();
      SleepFor(options.database.commit_timeout + 5s);
      fixture.ReleaseRequests();
      ExpectCounts(fixture.WaitForJob(started.id).value(), JobState::kSucceeded, kDatabaseCount);
      for (size_t index = 0; index < kDatabaseCount; ++index)
        EXPECT_EQ(CountItems(fixture, MakeName(index)), 41);
    };
    RunWithFixture(test, options, seed);
  }
}

TEST(FleetJob, SparesALaterDatabaseOfASelectedName) {
  for (const FleetJobKind kind : {FleetJobKind::kMigrate, FleetJobKind::kPatch,
                                  FleetJobKind::kDelete, FleetJobKind::kPurge}) {
    const auto test = [&](CollectionFixture& fixture) {
      CreateFleet(fixture);
      FleetJobRequest request = MakeRequest(kind);
      request.settings.max_size_bytes = kGiB;
      fixture.HoldRequests(StoreOperation::kGet, "job-selections/");
      ASSERT_OK_AND_ASSIGN(const Job started, StartJob(fixture, request));
      fixture.WaitForHeldRequest();
      ASSERT_OK(fixture.DeleteDatabase("app-0"));
      ASSERT_OK(fixture.CreateDatabase("app-0"));
      fixture.ReleaseRequests();
      ExpectCounts(fixture.WaitForJob(started.id).value(), JobState::kSucceeded, kDatabaseCount);
      EXPECT_EQ(CountItems(fixture, "app-0"), 40);
      EXPECT_NE(fixture.GetManifest("app-0").max_size_bytes, kGiB);
    };
    RunWithFixture(test, MakeFleetOptions());
  }
}

TEST(FleetJob, FailedMigrationCommitsNothingAndCanBeRepeated) {
  const auto test = [](CollectionFixture& fixture) {
    CreateFleet(fixture);
    ASSERT_OK(fixture.ExecuteSql("app-2", "CREATE TABLE notes (body)"));
    FleetJobRequest request = MakeRequest(FleetJobKind::kMigrate);
    request.migration.sql += "; CREATE TABLE notes (body)";
    const Job job = RunJob(fixture, request);
    ExpectCounts(job, JobState::kFailed, kDatabaseCount - 1, 1);
    const JobFailure& failure = std::get<FleetTask>(job.task).failures.at(0);
    EXPECT_EQ(failure.database_name, "app-2");
    EXPECT_THAT(failure.error, testing::HasSubstr("already exists"));
    EXPECT_EQ(CountItems(fixture, "app-2"), 40);

    ASSERT_OK(fixture.ExecuteSql("app-2", "DROP TABLE notes"));
    ExpectCounts(RunJob(fixture, request), JobState::kSucceeded, kDatabaseCount);
    for (size_t index = 0; index < kDatabaseCount; ++index)
      EXPECT_EQ(CountItems(fixture, MakeName(index)), 41);
  };
  RunWithFixture(test, MakeFleetOptions());
}

TEST(FleetJob, PurgeSelectsDeletedDatabasesAndWaitsForItsSecondPasses) {
  const auto test = [](CollectionFixture& fixture) {
    CreateFleet(fixture);
    for (const char* name : {"app", "apq"}) ASSERT_OK(fixture.CreateDatabase(name));
    for (const char* name : {"app", "app-1", "apq"}) ASSERT_OK(fixture.DeleteDatabase(name));
    FleetJobRequest request = MakeRequest(FleetJobKind::kPurge);
    request.is_dry_run = true;
    const Job dry_run = RunJob(fixture, request);
    EXPECT_THAT(std::get<FleetTask>(dry_run.task).selected_names,
                testing::ElementsAre("app-0", "app-2", "app-3", "app-4", "app-5", "app-1"));
    EXPECT_EQ(fixture.ListPaths("purged/"), PathSet());

    request.is_dry_run = false;
    const Job job = RunJob(fixture, request);
    ExpectCounts(job, JobState::kSucceeded, kDatabaseCount);
    EXPECT_GT(job.due_time - job.creation_time, 20s);
    EXPECT_EQ(fixture.ListPaths("purged/").size(), kDatabaseCount);
    EXPECT_EQ(fixture.ListPaths("deleted/").size(), 2);
  };
  RunWithFixture(test, MakeFleetOptions());
}

TEST(FleetJob, PatchEvacuatesARegion) {
  TestClusterOptions options = MakeFleetOptions();
  options.regions = {"us", "eu"};
  const auto test = [](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    ASSERT_OK(fixture.CreateDatabase("other"));
    ASSERT_OK(cluster.CreateItemsDatabase("eu-0"));
    const Job job = RunJob(
        fixture, {.kind = FleetJobKind::kPatch, .selector = {.region = "eu"}, .settings = {"us"}});
    ExpectCounts(job, JobState::kSucceeded, 1);
    SleepFor(30s);
    EXPECT_EQ(cluster.InspectDatabase("us-0").data_region, "us");
  };
  RunWithFixture(test, options);
}

TEST(FleetJob, SpansSeveralPagesAndStopsWhenCancelled) {
  const auto test = [](CollectionFixture& fixture) {
    constexpr size_t kCount = 1100;
    CreateFleet(fixture, kCount);
    FleetJobRequest request = MakeRequest(FleetJobKind::kDelete);
    ASSERT_OK_AND_ASSIGN(const Job started, StartJob(fixture, request));
    while (fixture.ListPaths("deleted/").empty()) SleepFor(100ms);
    ASSERT_OK(fixture.cluster.CallAdministration("us-1", &Administration::CancelJob, started.id));
    SleepFor(5s);
    const size_t deleted_count = fixture.ListPaths("deleted/").size();
    SleepFor(30s);
    EXPECT_EQ(fixture.ListPaths("deleted/").size(), deleted_count);
    ASSERT_LT(deleted_count, 100);
    EXPECT_EQ(fixture.WaitForJob(started.id).value().state, JobState::kCancelled);

    request.concurrency = 64;
    ExpectCounts(RunJob(fixture, request), JobState::kSucceeded, kCount - deleted_count);
    EXPECT_EQ(fixture.ListPaths("deleted/").size(), kCount);
  };
  RunWithFixture(test, MakeFleetOptions());
}

TEST(FleetJob, NeedsFormatLevelFour) {
  TestClusterOptions options = MakeFleetOptions();
  options.get_format_level = [](const std::string&) { return FormatLevel::kV3; };
  const auto test = [](CollectionFixture& fixture) {
    EXPECT_ERROR(StartJob(fixture, MakeRequest(FleetJobKind::kDelete)), ErrorCode::kUnavailable,
                 "format level 4");
  };
  RunWithFixture(test, options);
}

TEST(Migration, CannotEndItsTransaction) {
  for (const char* sql : {"", " -- x\n;", "BEGIN; SELECT 1", "SELECT 1;; commit",
                          "END TRANSACTION t", "SELECT 1; /* x */ ROLLBACK; SELECT 2"}) {
    EXPECT_ERROR(ValidateMigration({"name", sql}), ErrorCode::kInvalidArgument) << sql;
  }
  for (const char* sql : {"SELECT ';COMMIT'", "SAVEPOINT a; ROLLBACK TO a; RELEASE a",
                          "CREATE TRIGGER t AFTER INSERT ON a BEGIN SELECT 1; END; SELECT 2;"}) {
    EXPECT_OK(ValidateMigration({"name", sql})) << sql;
  }
}

// Starts a `patch` job on databases of "eu" and then one of "us". The bucket of "eu" fails at the
// job's first change of a manifest.
Job StartJobBeforeOutage(CollectionFixture& fixture) {
  for (size_t index = 0; index < kDatabaseCount; ++index) {
    const DatabaseSettings settings{.primary_region = index + 1 < kDatabaseCount ? "eu" : "us"};
    EXPECT_OK(fixture.cluster.CallAdministration("us-0", &Administration::CreateDatabase,
                                                 MakeName(index), settings));
  }
  SleepFor(5s);
  MemoryStore& bucket = fixture.cluster.GetBucket("eu");
  bucket.SetInterceptor([&bucket](const InterceptedRequest& request, RequestBehavior&) {
    if (IsPut(request, "manifests/app-")) bucket.SetOutage(true);
  });
  FleetJobRequest request = MakeRequest(FleetJobKind::kPatch);
  request.settings.max_size_bytes = kGiB;
  request.concurrency = 1;
  return StartJob(fixture, request).value();
}

TEST(FleetJob, RetriesAnUnreachableBucketForOneTimeoutOfItsRegion) {
  TestClusterOptions options = MakeFleetOptions();
  options.regions = {"us", "eu"};
  const auto test_short_outage = [](CollectionFixture& fixture) {
    const JobId id = StartJobBeforeOutage(fixture).id;
    SleepFor(90s);
    fixture.cluster.GetBucket("eu").SetInterceptor(nullptr);
    fixture.cluster.GetBucket("eu").SetOutage(false);
    ExpectCounts(fixture.WaitForJob(id).value(), JobState::kSucceeded, kDatabaseCount);
  };
  RunWithFixture(test_short_outage, options);
  const auto test_long_outage = [](CollectionFixture& fixture) {
    const JobId id = StartJobBeforeOutage(fixture).id;
    const TimePoint start_time = GetTime();
    ExpectCounts(fixture.WaitForJob(id).value(), JobState::kFailed, 1, kDatabaseCount - 1);
    EXPECT_LT(GetTime() - start_time, 4min);
  };
  RunWithFixture(test_long_outage, options);
}

}  // namespace
}  // namespace wakedb
