// D5 and J4: a deletion, purge or patch takes effect only while its conditions hold.

#include "tests/collection/collection_fixture.h"

namespace wakedb {
namespace {

using enum FleetJobKind;

constexpr size_t kDatabaseCount = 6;
const Labels kClosedLabels = {{"account", "closed"}};
const Labels kOpenLabels = {{"account", "open"}};

TestClusterOptions MakeOptions(std::vector<std::string> regions = {"us"}) {
  TestClusterOptions options{std::move(regions), 2, "express"};
  options.database.collection.grace_period = 20s;
  // The commits stay in the log until a release.
  options.database.flush_interval = 1h;
  return options;
}

std::string MakeName(size_t index) { return fmt::format("app-{}", index); }

Status UpdateDatabase(CollectionFixture& fixture, const std::string& name,
                      const DatabaseSettings& settings) {
  RETURN_IF_ERROR(
      fixture.cluster.CallAdministration("us-0", &Administration::UpdateDatabase, name, settings));
  return {};
}

// Each database is awake, and has kClosedLabels and one row.
void CreateFleet(CollectionFixture& fixture, size_t count, const std::string& region = "us") {
  for (size_t index = 0; index < count; ++index) {
    ASSERT_OK(fixture.cluster.CallAdministration(
        "us-0", &Administration::CreateDatabase, MakeName(index),
        DatabaseSettings{.primary_region = region, .labels = kClosedLabels}));
    ASSERT_OK(fixture.ExecuteSql(MakeName(index), "CREATE TABLE items AS SELECT 1 AS value"));
  }
}

// Returns -1 if the database does not exist.
int64_t CountItems(CollectionFixture& fixture, const std::string& name) {
  const auto result = TestCluster::Client(fixture.cluster, "us-0", name).ExecuteSql({kCountItems});
  return result.HasError(ErrorCode::kNotFound) ? -1 : result.value().GetInteger();
}

// A patch sets `max_size_bytes` to 1 GiB, and a migration adds a row.
JobId StartJob(CollectionFixture& fixture, FleetJobKind kind, const std::string& node_id = "us-0") {
  const FleetJobRequest request{.kind = kind,
                                .selector = {.labels = kClosedLabels},
                                .migration = {"add-row", kInsertItem},
                                .settings = {.max_size_bytes = kGiB}};
  return fixture.cluster.CallAdministration(node_id, &Administration::StartJob, request).value().id;
}

void ExpectNoEffect(CollectionFixture& fixture, const std::string& name, int64_t row_count = 1) {
  EXPECT_EQ(CountItems(fixture, name), row_count) << name;
  const auto status =
      fixture.cluster.CallAdministration("us-0", &Administration::InspectDatabase, name);
  EXPECT_TRUE(status && status->max_size_bytes != kGiB) << name;
}

Status DeleteFirstDatabase(CollectionFixture& fixture, bool purges,
                           const RequestConditions& conditions = {}) {
  return fixture.cluster.CallService("us-0", [&](DatabaseService& service) -> Status {
    const auto administration = service.GetAdministration().BindConditions(conditions);
    if (!purges) return administration->DeleteDatabase("app-0");
    RETURN_IF_ERROR(administration->DeleteAndPurgeDatabase("app-0"));
    return {};
  });
}

TEST(ActionConditions, OwnerKeepsADatabaseThatIsProtectedDuringItsDeletion) {
  for (const bool purges : {false, true}) {
    const auto test = [&](CollectionFixture& fixture) {
      CreateFleet(fixture, 1);
      TestCluster::Client writer(fixture.cluster, "us-0", "app-0");
      ASSERT_OK(writer.ExecuteSql({"BEGIN IMMEDIATE", kInsertItem}));
      TaskGroup requests;
      requests.SpawnTask(
          [&] { EXPECT_ERROR(DeleteFirstDatabase(fixture, purges), ErrorCode::kAlreadyExists); });
      SleepFor(500ms);
      requests.SpawnTask(
          [&] { EXPECT_OK(UpdateDatabase(fixture, "app-0", {.has_delete_protection = true})); });
      SleepFor(500ms);
      EXPECT_OK(writer.ExecuteSql({"COMMIT"}));
      requests.JoinAll();
      ExpectNoEffect(fixture, "app-0", 2);
    };
    RunWithFixture(test, MakeOptions());
  }
}

TEST(ActionConditions, OwnerKeepsADatabaseWhoseExpiryIsPostponedDuringItsDeletion) {
  const auto test = [](CollectionFixture& fixture) {
    CreateFleet(fixture, 1);
    const WallTime expiry_time = GetWallTime() + 1h;
    ASSERT_OK(UpdateDatabase(fixture, "app-0", {.expiry_time = expiry_time}));
    TestCluster::Client writer(fixture.cluster, "us-0", "app-0");
    ASSERT_OK(writer.ExecuteSql({"BEGIN IMMEDIATE", kInsertItem}));
    TaskGroup deletion;
    deletion.SpawnTask([&] {
      EXPECT_ERROR(DeleteFirstDatabase(fixture, false, {.expiry_time = expiry_time}),
                   ErrorCode::kInvalidArgument, "has not expired");
    });
    SleepFor(500ms);
    EXPECT_OK(UpdateDatabase(fixture, "app-0", {.expiry_time = expiry_time + 1h}));
    deletion.JoinAll();
    ExpectNoEffect(fixture, "app-0");
  };
  RunWithFixture(test, MakeOptions());
}

TEST(ActionConditions, RefusalIsFinalAlthoughAnEarlierAttemptReachedTheOwner) {
  TestClusterOptions options = MakeOptions({"us", "eu"});
  options.database.request_timeout = 2s;
  options.database.idle_transaction_timeout = 20s;
  const auto test = [](CollectionFixture& fixture) {
    CreateFleet(fixture, 1, "eu");
    TestCluster::Client writer(fixture.cluster, "eu-0", "app-0");
    ASSERT_OK(writer.ExecuteSql({"BEGIN IMMEDIATE", kInsertItem}));
    TaskGroup protection;
    protection.SpawnTask([&] {
      SleepFor(1500ms);
      EXPECT_OK(UpdateDatabase(fixture, "app-0", {.has_delete_protection = true}));
    });
    EXPECT_ERROR(DeleteFirstDatabase(fixture, /*purges=*/true), ErrorCode::kAlreadyExists);
    EXPECT_OK(UpdateDatabase(fixture, "app-0", {.has_delete_protection = false}));
    SleepFor(1min);
    ExpectNoEffect(fixture, "app-0");
  };
  RunWithFixture(test, options);
}

class JobConditions : public testing::TestWithParam<FleetJobKind> {};

TEST_P(JobConditions, SkipsADatabaseThatNoLongerMatches) {
  const auto test = [](CollectionFixture& fixture) {
    CreateFleet(fixture, 3);
    fixture.HoldRequests(StoreOperation::kGet, "job-selections/");
    const JobId id = StartJob(fixture, GetParam());
    fixture.WaitForHeldRequest();
    for (const char* name : {"app-0", "app-1"})
      ASSERT_OK(UpdateDatabase(fixture, name, {.labels = kOpenLabels}));
    ASSERT_OK(fixture.DeleteDatabase("app-1"));
    fixture.ReleaseRequests();
    ASSERT_OK_AND_ASSIGN(const Job job, fixture.WaitForJob(id));
    EXPECT_EQ(job.state, JobState::kSucceeded);
    EXPECT_EQ(job.done_count, 3);
    ASSERT_OK(fixture.cluster.CallAdministration("us-0", &Administration::UndeleteDatabase,
                                                 UndeleteRequest{{"app-1"}}));
    for (const char* name : {"app-0", "app-1"}) ExpectNoEffect(fixture, name);
    const int64_t expected_counts[] = {2, 1, -1, -1};
    EXPECT_EQ(CountItems(fixture, "app-2"), expected_counts[std::to_underlying(GetParam())]);
  };
  RunWithFixture(test, MakeOptions());
}

TEST_P(JobConditions, CancelledJobRetriesNothing) {
  const auto test = [](CollectionFixture& fixture) {
    CreateFleet(fixture, kDatabaseCount, "eu");
    fixture.HoldRequests(StoreOperation::kGet, "job-selections/");
    const JobId id = StartJob(fixture, GetParam());
    fixture.WaitForHeldRequest();
    fixture.cluster.SetRegionsPartitioned("us", "eu", true);
    SleepFor(10s);
    fixture.ReleaseRequests();
    SleepFor(3s);
    ASSERT_OK(fixture.cluster.CallAdministration("us-0", &Administration::CancelJob, id));
    SleepFor(30s);
    fixture.cluster.SetRegionsPartitioned("us", "eu", false);
    SleepFor(3min);
    for (size_t index = 0; index < kDatabaseCount; ++index)
      ExpectNoEffect(fixture, MakeName(index));
  };
  RunWithFixture(test, MakeOptions({"us", "eu"}));
}

INSTANTIATE_TEST_SUITE_P(Kinds, JobConditions, testing::Values(kMigrate, kPatch, kDelete, kPurge));

TEST(ActionConditions, OwnerChecksTheSelectorAndTheJobAfterItsLastCommit) {
  for (const bool cancels_job : {false, true}) {
    const auto test = [&](CollectionFixture& fixture) {
      CreateFleet(fixture, 1);
      TestCluster::Client writer(fixture.cluster, "us-0", "app-0");
      ASSERT_OK(writer.ExecuteSql({"BEGIN IMMEDIATE", kInsertItem}));
      const JobId id = StartJob(fixture, kPurge);
      SleepFor(1s);
      TaskGroup change;
      change.SpawnTask([&] {
        if (cancels_job) {
          EXPECT_OK(fixture.cluster.CallAdministration("us-0", &Administration::CancelJob, id));
        } else {
          EXPECT_OK(UpdateDatabase(fixture, "app-0", {.labels = kOpenLabels}));
        }
      });
      SleepFor(200ms);
      EXPECT_OK(writer.ExecuteSql({"COMMIT"}));
      SleepFor(1min);
      ExpectNoEffect(fixture, "app-0", 2);
    };
    RunWithFixture(test, MakeOptions());
  }
}

// Pauses us-1 at store request number `step` of a job. Returns whether the job makes that many.
bool RunWithPause(FleetJobKind kind, const std::string& worker_id, int step) {
  bool was_paused = false;
  const auto test = [&](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    CreateFleet(fixture, kDatabaseCount);
    fixture.HoldRequests(StoreOperation::kGet, "job-selections/");
    const JobId id = StartJob(fixture, kind, worker_id);
    fixture.WaitForHeldRequest();
    fixture.ReleaseRequests();
    Future<bool> is_reached;
    int request_count = 0;
    fixture.bucket.SetInterceptor([&](const InterceptedRequest& request, RequestBehavior&) {
      if (request.key.contains("manifests/") && request_count++ == step) is_reached.SetValue(true);
    });
    was_paused = is_reached.WaitForValue(GetTime() + 1s) != nullptr;
    fixture.bucket.SetInterceptor(nullptr);
    cluster.GetProcess("us-1").SetPaused(true);
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::CancelJob, id));
    std::vector<std::string> intact_names;
    for (size_t index = 0; index < kDatabaseCount; ++index) {
      const Status reverted = UpdateDatabase(fixture, MakeName(index), {.max_size_bytes = kMiB});
      if (reverted.HasError(ErrorCode::kNotFound)) continue;
      ASSERT_OK(reverted);
      intact_names.push_back(MakeName(index));
    }
    cluster.GetProcess("us-1").SetPaused(false);
    SleepFor(1min);
    for (const std::string& name : intact_names) ExpectNoEffect(fixture, name);
  };
  RunWithFixture(test, MakeOptions());
  return was_paused;
}

TEST(ActionConditions, PausedNodeUndoesNoChangeThatFollowsTheEndOfItsJob) {
  for (const FleetJobKind kind : {kPatch, kDelete, kPurge}) {
    for (const char* worker_id : {"us-0", "us-1"}) {
      for (int step = 0; step < 15 && !HasFailure(); step += 2) {
        SCOPED_TRACE(
            fmt::format("kind {}, worker {}, step {}", std::to_underlying(kind), worker_id, step));
        EXPECT_TRUE(RunWithPause(kind, worker_id, step));
      }
    }
  }
}

TEST(ActionConditions, PatchThatChangesItsOwnSelectorIsFinishedByTheNextWorker) {
  const auto test = [](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    CreateFleet(fixture, 1);
    fixture.HoldRequests(StoreOperation::kPut, "manifests/");
    const FleetJobRequest request{
        .kind = kPatch,
        .selector = {.labels = kClosedLabels},
        .settings = {.expiry_time = GetWallTime() + 1min, .labels = kOpenLabels}};
    ASSERT_OK_AND_ASSIGN(const Job job,
                         cluster.CallAdministration("us-0", &Administration::StartJob, request));
    fixture.WaitForHeldRequest();
    for (const std::string& node_id : cluster.ListNodeIds()) cluster.KillNode(node_id);
    fixture.ReleaseRequests();
    SleepFor(1s);
    ASSERT_EQ(fixture.GetManifest("app-0").policy.labels, kOpenLabels);
    for (const std::string& node_id : cluster.ListNodeIds()) cluster.StartNode(node_id);
    EXPECT_EQ(fixture.WaitForJob(job.id).value().state, JobState::kSucceeded);
    // The marker of the expiry follows the manifest.
    SleepFor(90s);
    EXPECT_EQ(CountItems(fixture, "app-0"), -1);
  };
  RunWithFixture(test, MakeOptions());
}

}  // namespace
}  // namespace wakedb
