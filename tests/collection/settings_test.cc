#include "tests/collection/collection_fixture.h"

namespace wakedb {
namespace {

Result<DatabaseStatus> UpdateSettings(TestCluster& cluster, const DatabaseSettings& settings,
                                      const std::string& name = "db") {
  return cluster.CallAdministration("us-0", &Administration::UpdateDatabase, name, settings);
}

bool IsLive(CollectionFixture& fixture, const std::string& name) {
  return fixture.GetManifest(name).IsLive();
}

void ExpectReadOnly(TestCluster& cluster, const std::string& node_id) {
  ASSERT_OK_AND_ASSIGN(
      const QueryResult result,
      TestCluster::Client(cluster, node_id, "db").SendRequest({MakeProgram({kInsertItem})}));
  EXPECT_EQ(result.steps.at(0).error_code, "SQLITE_READONLY");
}

// The owner is awake, has retained its claim, or has only a cached manifest.
TEST(ReadOnlySetting, HoldsOnEveryKindOfOwnerOnceItIsSet) {
  for (const Duration idle_time : {0s, 60s, 700s}) {
    RunWithCluster({.regions = {"us", "eu"}, .nodes_per_region = 2}, [&](TestCluster& cluster) {
      ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
      ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
      SleepFor(idle_time);
      ASSERT_OK(cluster.CallAdministration("eu-0", &Administration::UpdateDatabase, "db",
                                           DatabaseSettings{.is_read_only = true}));
      for (const char* node_id : {"us-0", "us-1", "eu-0"}) ExpectReadOnly(cluster, node_id);
      ASSERT_OK_AND_ASSIGN(const QueryResult count,
                           cluster.ExecuteSql("eu-0", {"BEGIN", kCountItems}));
      EXPECT_EQ(count.GetInteger(), 1);
      EXPECT_ERROR(cluster.CallAdministration("us-0", &Administration::RestoreDatabase,
                                              ForkSource{"db", count.response.token}),
                   ErrorCode::kInvalidArgument, "read_only");
      ASSERT_OK(UpdateSettings(cluster, {.is_read_only = false}));
      EXPECT_OK(cluster.ExecuteSql("us-1", {kInsertItem}));
    });
  }
}

TEST(ReadOnlySetting, StopsATransactionThatAReplicaHasOpen) {
  RunWithCluster({.regions = {"us", "eu"}, .nodes_per_region = 1}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_EQ(cluster.CountOnReplica({500ms}), 0);
    TestCluster::Client client(cluster, "eu-0", "db");
    ASSERT_OK_AND_ASSIGN(
        const QueryResult opened,
        client.ExecuteSql({"BEGIN CONCURRENT", "INSERT INTO items VALUES (7, 7)"}));
    ASSERT_TRUE(opened.response.is_replica);
    ASSERT_OK(UpdateSettings(cluster, {.is_read_only = true}));
    EXPECT_ERROR(client.ExecuteSql({"COMMIT"}), ErrorCode::kStreamExpired, "read_only");
    EXPECT_EQ(cluster.ExecuteSql("us-0", {kCountItems}).value().GetInteger(), 0);
  });
}

TEST(RequestLimit, RefusesTheExcessOnThePrimaryAndOnAReplica) {
  RunWithCluster({.regions = {"us", "eu"}, .nodes_per_region = 1}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_OK(UpdateSettings(cluster, {.max_requests_per_second = 20}));
    ASSERT_EQ(cluster.CountOnReplica({500ms}), 0);
    for (const char* node_id : {"us-0", "eu-0"}) {
      SleepFor(2s);
      int answer_count = 0;
      for (const TimePoint end_time = GetTime() + 5s; GetTime() < end_time; SleepFor(5ms)) {
        const auto result = cluster.ExecuteSql(node_id, {kCountItems}, {500ms});
        if (!result) {
          EXPECT_ERROR(result, ErrorCode::kOverloaded, "max_requests_per_second=20");
        }
        answer_count += result.has_value();
      }
      EXPECT_NEAR(answer_count, 20 + 5 * 20, 1) << node_id;
    }
    SleepFor(2s);
    TestCluster::Client client(cluster, "us-0", "db");
    ASSERT_OK(client.ExecuteSql({"BEGIN"}));
    for (int count = 0; count < 50; ++count) ASSERT_OK(client.ExecuteSql({kInsertItem}));
    EXPECT_OK(client.ExecuteSql({"COMMIT"}));
  });
}

TEST(IdleTimeoutSetting, OverridesTheNodesInBothDirections) {
  TestClusterOptions options;
  options.database.ownership_timeout = 0s;
  const auto test = [](CollectionFixture& fixture) {
    const std::pair<const char*, Duration> databases[] = {{"short", 2s}, {"long", 100s}};
    for (const auto& [name, timeout] : databases) {
      ASSERT_OK(fixture.CreateDatabase(name));
      ASSERT_OK(UpdateSettings(fixture.cluster, {.idle_timeout = timeout}, name));
      ASSERT_OK(fixture.UpdateRow(name));
      SleepFor(timeout - 1s);
      EXPECT_TRUE(fixture.GetManifest(name).owner) << name;
      SleepFor(3s);
      EXPECT_FALSE(fixture.GetManifest(name).owner) << name;
    }
  };
  RunWithFixture(test, options);
}

TEST(RetentionSetting, KeepsHistoryAndADeletedDatabaseForItsOwnPeriod) {
  RunWithFixture([](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    std::map<std::string, CommitToken> tokens;
    for (const char* name : {"long", "usual"}) {
      ASSERT_OK_AND_ASSIGN(tokens[name], fixture.CreateDatabase(name));
    }
    ASSERT_OK(UpdateSettings(cluster, {.retention_period = 20min}, "long"));
    ASSERT_OK_AND_ASSIGN(const std::string file, fixture.ExportDatabase("long"));
    for (const auto& [name, token] : tokens) ASSERT_OK(fixture.ReplaceAllLayers(name));
    WaitForCollection();
    EXPECT_ERROR(fixture.ForkDatabase("fork", {"usual", tokens["usual"]}),
                 ErrorCode::kInvalidArgument, "retention period");
    for (const auto& [name, token] : tokens) ASSERT_OK(fixture.DeleteDatabase(name));
    WaitForCollection();
    const auto list_deleted = [&] {
      return cluster.CallAdministration("us-0", &Administration::ListDeletedDatabases, "", "", 10)
          .value()
          .databases;
    };
    const auto deleted = list_deleted();
    ASSERT_EQ(deleted.size(), 1);
    EXPECT_EQ(deleted[0].expiry_time - deleted[0].deletion_time, 20min);
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::UndeleteDatabase,
                                         UndeleteRequest{{"long", tokens["long"]}}));
    EXPECT_TRUE(fixture.HasContent("long", file));

    ASSERT_OK(UpdateSettings(cluster, {.retention_period = 0s}, "long"));
    ASSERT_OK(fixture.DeleteDatabase("long"));
    SleepFor(3s);
    EXPECT_EQ(list_deleted().size(), 1);
  });
}

TEST(DeleteProtection, RefusesEveryKindOfDeletion) {
  RunWithFixture([](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(
        UpdateSettings(cluster, {.has_delete_protection = true, .expiry_time = GetWallTime()}));
    for (const bool purges : {false, true}) {
      EXPECT_ERROR(cluster.DeleteDatabase("us-1", "db", purges), ErrorCode::kAlreadyExists,
                   "delete_protection");
      ASSERT_OK(fixture.UpdateRow("db"));
    }
    const FleetJobRequest request{.kind = FleetJobKind::kPurge, .selector = {"d"}};
    ASSERT_OK_AND_ASSIGN(const Job job,
                         cluster.CallAdministration("us-0", &Administration::StartJob, request));
    EXPECT_EQ(fixture.WaitForJob(job.id).value().failed_count, 1);
    EXPECT_FALSE(fixture.ForkDatabase("fork", {"db"}).value().policy.has_delete_protection);
    WaitForCollection();
    ASSERT_TRUE(IsLive(fixture, "db"));
    ASSERT_OK(UpdateSettings(cluster, {.has_delete_protection = false}));
    SleepFor(10s);
    EXPECT_FALSE(IsLive(fixture, "db"));
    EXPECT_TRUE(IsLive(fixture, "fork"));
  });
}

// The deletion has read the manifest before the change, and reaches the owner after it.
TEST(DeleteProtection, StopsADeletionThatWasDelayed) {
  TestClusterOptions options{.regions = {"us", "eu"}, .nodes_per_region = 1};
  for (Duration delay = 0ms; delay < 1200ms; delay += 25ms) {
    const auto test = [&](CollectionFixture& fixture) {
      TestCluster& cluster = fixture.cluster;
      ASSERT_OK(fixture.CreateDatabase("db"));
      Status deleted;
      TaskGroup deletion;
      deletion.SpawnTask([&] { deleted = cluster.DeleteDatabase("eu-0", "db", false); });
      SleepFor(delay);
      cluster.GetProcess("eu-0").SetPaused(true);
      const auto updated = UpdateSettings(cluster, {.has_delete_protection = true});
      cluster.GetProcess("eu-0").SetPaused(false);
      deletion.JoinAll();
      EXPECT_NE(updated.has_value(), deleted.has_value()) << ToMilliseconds(delay);
      EXPECT_EQ(IsLive(fixture, "db"), updated.has_value());
    };
    RunWithFixture(test, options);
  }
}

TEST(Expiration, DeletesRestorablyAtTheLatestTimeThatWasSet) {
  const auto test = [](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    const WallTime expiry_time = GetWallTime() + 30s;
    for (const char* name : {"busy", "extended", "cancelled", "replaced"}) {
      ASSERT_OK(fixture.CreateDatabase(name));
      ASSERT_OK(UpdateSettings(cluster, {.expiry_time = expiry_time}, name));
    }
    ASSERT_OK(UpdateSettings(cluster, {.expiry_time = expiry_time + 30s}, "extended"));
    ASSERT_OK(UpdateSettings(cluster, {.expiry_time = std::optional<WallTime>()}, "cancelled"));
    ASSERT_OK(fixture.DeleteDatabase("replaced"));
    ASSERT_OK(fixture.CreateDatabase("replaced"));
    CommitToken last_token;
    while (const auto token = fixture.UpdateRow("busy")) {
      last_token = *token;
      ASSERT_LT(GetWallTime(), expiry_time + 5s);
    }
    EXPECT_GE(GetWallTime(), expiry_time);
    cluster.KillNode("us-1");
    cluster.KillNode("us-2");
    SleepFor(20s);
    EXPECT_TRUE(IsLive(fixture, "extended"));
    SleepFor(20s);
    EXPECT_FALSE(IsLive(fixture, "extended"));
    ASSERT_OK_AND_ASSIGN(const DatabaseStatus undeleted,
                         cluster.CallAdministration("us-0", &Administration::UndeleteDatabase,
                                                    UndeleteRequest{{"busy"}}));
    EXPECT_EQ(undeleted.token.lsn, last_token.lsn);
    SleepFor(20s);
    for (const char* name : {"busy", "cancelled", "replaced"}) EXPECT_TRUE(IsLive(fixture, name));
    EXPECT_THAT(fixture.store->ListObjects("expirations/", "", 9, {kNoDeadline}).value().objects,
                testing::IsEmpty());
  };
  RunWithFixture(test, {});
}

TEST(Expiration, FollowsTheEndOfProtectionDuringTheRemovalOfItsMarker) {
  TestClusterOptions options;
  options.database.collection.pass_interval = 24h;
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(UpdateSettings(fixture.cluster, {.expiry_time = GetWallTime() + 30s}));
    ASSERT_OK(UpdateSettings(fixture.cluster, {.has_delete_protection = true}));
    fixture.HoldRequests(StoreOperation::kDelete, "expirations/");
    fixture.WaitForHeldRequest();
    ASSERT_OK(UpdateSettings(fixture.cluster, {.has_delete_protection = false}));
    fixture.ReleaseRequests();
    SleepFor(10s);
    EXPECT_FALSE(IsLive(fixture, "db"));
  };
  RunWithFixture(test, options);
}

TEST(Expiration, GarbageCollectionReplacesAMissingMarker) {
  RunWithFixture([](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    ASSERT_OK(UpdateSettings(fixture.cluster, {.expiry_time = GetWallTime() + 30s}));
    const auto markers = fixture.store->ListObjects("expirations/", "", 9, {kNoDeadline});
    ASSERT_OK(fixture.store->DeleteObject(markers.value().objects.at(0).key, {kNoDeadline}));
    SleepFor(1min);
    EXPECT_FALSE(IsLive(fixture, "db"));
  });
}

TEST(PolicySettings, NeedFormatLevelFour) {
  TestClusterOptions options;
  options.get_format_level = [](const std::string& node_id) {
    return node_id == "us-0" ? FormatLevel::kV3 : FormatLevel::kV4;
  };
  const auto test = [](CollectionFixture& fixture) {
    ASSERT_OK(fixture.CreateDatabase("db"));
    EXPECT_ERROR(UpdateSettings(fixture.cluster, {.is_read_only = true}), ErrorCode::kUnavailable,
                 "format level 4");
    ASSERT_OK(UpdateSettings(fixture.cluster, {.is_read_only = false}));
    ASSERT_OK(fixture.ForkDatabase("fork", {"db"}));
    EXPECT_FALSE(fixture.GetManifest("fork").origin);
    EXPECT_THAT(fixture.GetManifest("db").usage_months, testing::IsEmpty());
  };
  RunWithFixture(test, options);
}

}  // namespace
}  // namespace wakedb
