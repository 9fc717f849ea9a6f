#include "storage/database_file.h"
#include "storage/manifest.h"
#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

Result<QueryResult> CountItems(TestCluster& cluster, const std::string& node_id,
                               WallTime issue_time, Duration max_staleness = {}) {
  return TestCluster::Client(cluster, node_id, "db")
      .SendRequest({.program = MakeProgram({kCountItems}),
                    .freshness = {max_staleness},
                    .token_issue_time = issue_time});
}

void ExpectRevokedOnEveryNode(TestCluster& cluster, WallTime issue_time) {
  for (const std::string& node_id : cluster.ListNodeIds()) {
    for (const Duration max_staleness : {1h, 0h}) {
      EXPECT_ERROR(CountItems(cluster, node_id, issue_time, max_staleness),
                   ErrorCode::kUnauthenticated, "revoked");
      EXPECT_OK(CountItems(cluster, node_id, GetWallTime(), max_staleness));
    }
  }
}

// Runs a read of 40 chunks, and calls `handle_chunk` with the index of each.
Status StreamRead(TestCluster& cluster, const std::string& node_id,
                  std::optional<WallTime> issue_time,
                  const std::function<void(int chunk_index)>& handle_chunk) {
  int chunk_count = 0;
  const ResultSink sink{[&](std::string_view) {
    handle_chunk(chunk_count++);
    return Status();
  }};
  const std::vector<std::string> statements(40, "SELECT zeroblob(100000)");
  RETURN_IF_ERROR(TestCluster::Client(cluster, node_id, "db")
                      .ExecuteQuery({.program = MakeProgram(statements),
                                     .freshness = {20s},
                                     .token_issue_time = issue_time},
                                    &sink));
  return {};
}

TEST(Revocation, StopsAStreamingReadAtItsNextChunk) {
  for (const char* node_id : {"us-0", "us-1", "eu-0"}) {
    RunWithCluster({.regions = {"us", "eu"}, .nodes_per_region = 2}, [&](TestCluster& cluster) {
      ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
      ASSERT_EQ(cluster.CountOnReplica({1h}), 0);
      const auto revoke_tokens = [&](int chunk_index) {
        ASSERT_EQ(chunk_index, 0);
        ASSERT_OK(cluster.CallAdministration("us-0", &Administration::RevokeTokens, "db"));
      };
      EXPECT_ERROR(StreamRead(cluster, node_id, GetWallTime(), revoke_tokens),
                   ErrorCode::kUnauthenticated, "revoked");
      // The token is for all databases. The second deletion must not displace the first.
      const auto delete_twice = [&](int chunk_index) {
        ASSERT_EQ(chunk_index, 0);
        ASSERT_OK(cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db",
                                             CacheDrop::kNone));
        ASSERT_OK(cluster.CallAdministration("us-0", &Administration::DeleteDatabase, "db"));
        ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
        ASSERT_OK(cluster.CallAdministration("us-0", &Administration::DeleteDatabase, "db"));
      };
      EXPECT_ERROR(StreamRead(cluster, node_id, std::nullopt, delete_twice), ErrorCode::kNotFound,
                   "deleted");
    });
  }
}

TEST(Revocation, ReadOfADeletedDatabaseIsRetryableBeforeItsFirstRows) {
  for (const bool has_sink : {false, true}) {
    RunWithCluster({}, [&](TestCluster& cluster) {
      const DatabaseId deleted_id =
          cluster.CreateItemsDatabase("us-0").value().response.token.database_id;
      // The node knows of the deletion, but a copy still answers.
      cluster.CallService("us-1", [&](DatabaseService& service) {
        service.GetRevocations().RecordNotice("db", {.deleted_database_id = deleted_id});
        return true;
      });
      const ResultSink sink{[](std::string_view) { return Status(); }};
      const QueryRequest request{.program = MakeProgram({"SELECT zeroblob(100000)", kCountItems})};
      TestCluster::Client client(cluster, "us-1", "db");
      EXPECT_ERROR(client.ExecuteQuery(request, has_sink ? &sink : nullptr),
                   ErrorCode::kUnavailable, "deleted");
      ASSERT_OK(cluster.CallAdministration("us-0", &Administration::DeleteDatabase, "db"));
      ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
      const auto response = client.ExecuteQuery(request, has_sink ? &sink : nullptr);
      ASSERT_OK(response);
      EXPECT_NE(response->token.database_id, deleted_id);
    });
  }
}

TEST(Revocation, StreamingReadOnAnUnreachableNodeStopsWithinTheMaximumDelay) {
  for (const bool is_revocable : {false, true}) {
    RunWithCluster({.regions = {"us", "eu"}, .nodes_per_region = 1}, [&](TestCluster& cluster) {
      ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
      ASSERT_EQ(cluster.CountOnReplica({1h}), 0);
      TimePoint response_time = kNoDeadline;
      const auto end_access = [&](int chunk_index) {
        if (chunk_index > 0) {
          EXPECT_LE(ToSeconds(GetTime() - response_time), ToSeconds(kMaxRevocationDelay));
          return SleepFor(2s);
        }
        cluster.SetRegionsPartitioned("us", "eu", true);
        if (is_revocable) {
          ASSERT_OK(cluster.CallAdministration("us-0", &Administration::RevokeTokens, "db"));
        } else {
          ASSERT_OK(cluster.CallAdministration("us-0", &Administration::DeleteDatabase, "db"));
        }
        response_time = GetTime();
      };
      const auto issue_time = is_revocable ? std::optional(GetWallTime()) : std::nullopt;
      EXPECT_ERROR(StreamRead(cluster, "eu-0", issue_time, end_access),
                   is_revocable ? ErrorCode::kUnauthenticated : ErrorCode::kNotFound,
                   "database db");
    });
  }
}

Status CheckAccess(TestCluster& cluster, const std::string& node_id, WallTime issue_time) {
  return cluster.CallService(node_id, [&](DatabaseService& service) {
    return service.GetRevocations().CheckAccess("db", issue_time);
  });
}

TEST(Revocation, UnreachableNodeNeitherFailsItNorKeepsItFromTheOthers) {
  RunWithCluster({.regions = {"ap", "eu", "us"}, .nodes_per_region = 1}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    cluster.SetRegionsPartitioned("us", "ap", true);
    for (int round = 0; round < 2; ++round) {
      const WallTime issue_time = GetWallTime();
      EXPECT_OK(CheckAccess(cluster, "eu-0", issue_time));
      const TimePoint start_time = GetTime();
      ASSERT_OK(cluster.CallAdministration("us-0", &Administration::RevokeTokens, "db"));
      EXPECT_LT(ToSeconds(GetTime() - start_time), 5);
      EXPECT_ERROR(CheckAccess(cluster, "eu-0", issue_time), ErrorCode::kUnauthenticated,
                   "revoked");
    }
  });
}

TEST(Revocation, RepeatedDeletionSendsTheNoticeOfAnInterruptedOne) {
  RunWithCluster({}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_OK(
        cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kNone));
    const WallTime issue_time = GetWallTime();
    VersionedManifest stored = ReadManifest(cluster.GetBucket("us"), "db", {kNoDeadline}).value();
    ConvertToTombstone(stored.manifest, DeletionMode::kRestorable);
    ASSERT_OK(SwapManifest(cluster.GetBucket("us"), "db", stored, {kNoDeadline}));
    EXPECT_ERROR(cluster.CallAdministration("us-0", &Administration::DeleteDatabase, "db"),
                 ErrorCode::kNotFound, "db");
    EXPECT_ERROR(CheckAccess(cluster, "us-1", issue_time), ErrorCode::kUnauthenticated, "revoked");
  });
}

TEST(Revocation, DeletionByAnOwnerWithASlowClockCoversATokenOfTheSameMoment) {
  RunWithCluster({.store_profile = "local"}, [](TestCluster& cluster) {
    for (const std::string& node_id : cluster.ListNodeIds())
      cluster.GetProcess(node_id).ShiftWallClock(-30s);
    for (int round = 0; round < 6; ++round) {
      const std::string owner_id = cluster.CreateItemsDatabase("us-0").value().response.node_id;
      // The owner's last reading of the store's clock falls behind.
      cluster.GetProcess(owner_id).SetClockRate(0.95);
      SleepFor(20s);
      const WallTime issue_time = std::chrono::ceil<std::chrono::seconds>(GetWallTime());
      SleepFor(issue_time - GetWallTime());
      ASSERT_OK(cluster.CallAdministration(cluster.GetOtherNodeId(owner_id),
                                           &Administration::DeleteDatabase, "db"));
      EXPECT_GT(
          ReadManifest(cluster.GetBucket("us"), "db", {kNoDeadline})->manifest.GetRevocationTime(),
          issue_time);
    }
  });
}

TEST(Revocation, ReachesReplicasAndSurvivesSleepAndTakeover) {
  for (const bool replicates_through_store : {false, true}) {
    TestClusterOptions options{.regions = {"us", "eu"}};
    options.database.replicate_through_store = replicates_through_store;
    RunWithCluster(options, [](TestCluster& cluster) {
      ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
      const WallTime issue_time = GetWallTime();
      ASSERT_EQ(cluster.CountOnReplica({1h}), 0);
      EXPECT_TRUE(CountItems(cluster, "eu-0", issue_time, 1h).value().response.is_replica);
      ASSERT_OK(cluster.CallAdministration("us-1", &Administration::RevokeTokens, "db"));
      ExpectRevokedOnEveryNode(cluster, issue_time);
      ASSERT_EQ(cluster.CountOnReplica({1h}), 0);
      ExpectRevokedOnEveryNode(cluster, issue_time);

      const std::string owner_id = cluster.InspectDatabase("us-0").owner_node_id.value();
      cluster.KillNode(owner_id);
      cluster.StartNode(owner_id);
      ExpectRevokedOnEveryNode(cluster, issue_time);
    });
  }
}

TEST(Revocation, CoversATokenOfTheSameMomentDespiteSlowClocks) {
  RunWithCluster({}, [](TestCluster& cluster) {
    for (const std::string& node_id : cluster.ListNodeIds())
      cluster.GetProcess(node_id).ShiftWallClock(-30s);
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    WallTime issue_time;
    const auto issue_token = [&] {
      issue_time = std::chrono::ceil<std::chrono::seconds>(GetWallTime());
      SleepFor(issue_time - GetWallTime());
    };
    issue_token();
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::RevokeTokens, "db"));
    ExpectRevokedOnEveryNode(cluster, issue_time);
    const std::string owner_id = cluster.InspectDatabase("us-0").owner_node_id.value();
    issue_token();
    ASSERT_OK(cluster.CallAdministration(cluster.GetOtherNodeId(owner_id),
                                         &Administration::DeleteDatabase, "db"));
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ExpectRevokedOnEveryNode(cluster, issue_time);
  });
}

TEST(Revocation, FastClockDoesNotRevokeLaterTokens) {
  RunWithCluster({}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    const WallTime issue_time = GetWallTime();
    cluster.GetProcess("us-0").ShiftWallClock(1h);
    EXPECT_ERROR(cluster.CallAdministration("us-0", &Administration::RevokeTokens, "db"),
                 ErrorCode::kUnavailable, "ahead of the store");
    EXPECT_ERROR(cluster.CallAdministration("us-0", &Administration::DeleteDatabase, "db"),
                 ErrorCode::kUnavailable, "ahead of the store");
    cluster.GetProcess("us-0").ShiftWallClock(5s - 1h);
    EXPECT_ERROR(cluster.CallAdministration("us-0", &Administration::RevokeTokens, "db"),
                 ErrorCode::kUnavailable, "ahead of the store");
    ASSERT_OK(cluster.CallAdministration("us-1", &Administration::RevokeTokens, "db"));
    ExpectRevokedOnEveryNode(cluster, issue_time);
  });
}

TEST(Revocation, ReportsWhenItTakesEffectOnANodeThatItMissed) {
  RunWithCluster({.regions = {"us", "eu"}, .nodes_per_region = 1}, [](TestCluster& cluster) {
    const auto revoke_tokens = [&] {
      EXPECT_OK(cluster.CallAdministration("us-0", &Administration::RevokeTokens, "db"));
      return cluster.CallService("us-0", [](DatabaseService& service) {
        return service.GetRevocations().FindMissedNotice("db");
      });
    };
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_EQ(cluster.CountOnReplica({1h}), 0);
    cluster.SetRegionsPartitioned("us", "eu", true);
    const WallTime request_time = GetWallTime();
    const std::optional<MissedNotice> missed_notice = revoke_tokens();
    ASSERT_TRUE(missed_notice);
    EXPECT_THAT(missed_notice->node_ids, testing::ElementsAre("eu-0"));
    EXPECT_GE(missed_notice->effective_time, request_time + 2 * kMaxRevocationDelay);
    EXPECT_LE(missed_notice->effective_time, GetWallTime() + 2 * kMaxRevocationDelay);
    cluster.SetRegionsPartitioned("us", "eu", false);
    SleepFor(10s);
    EXPECT_FALSE(revoke_tokens());
  });
}

TEST(Revocation, RestartedNodeLearnsOfItFromARefusedQuery) {
  RunWithCluster({}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    const WallTime issue_time = GetWallTime();
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::RevokeTokens, "db"));
    cluster.KillNode("us-1");
    cluster.StartNode("us-1");
    EXPECT_ERROR(CountItems(cluster, "us-1", issue_time), ErrorCode::kUnauthenticated, "revoked");
    SleepFor(1s);
    EXPECT_ERROR(CheckAccess(cluster, "us-1", issue_time), ErrorCode::kUnauthenticated, "revoked");
  });
}

TEST(Revocation, AddsNoStoreRequestToAWake) {
  RunWithCluster({.store_profile = "local"}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_OK(
        cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kAll));
    const QueryTiming expected = cluster.ExecuteSql("us-0", {kCountItems}).value().response.timing;
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::RevokeTokens, "db"));
    const QueryTiming actual = CountItems(cluster, "us-0", GetWallTime()).value().response.timing;
    EXPECT_GT(actual.store_round_count, 0);
    EXPECT_LE(actual.store_round_count, expected.store_round_count);
    EXPECT_LE(actual.store_request_count, expected.store_request_count);
  });
}

TEST(Revocation, DeletionEndsTokensWhereverTheNameIsReused) {
  RunWithCluster({.regions = {"us", "eu", "ap"}, .nodes_per_region = 1}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    EXPECT_OK(CountItems(cluster, "us-0", WallTime()));
    for (const char* node_id : {"us-0", "eu-0", "ap-0", "us-0"}) {
      const WallTime issue_time = GetWallTime();
      ASSERT_OK(cluster.CallAdministration("eu-0", &Administration::DeleteDatabase, "db"));
      const WallTime later_issue_time = GetWallTime();
      ASSERT_OK(cluster.CreateItemsDatabase(node_id));
      ExpectRevokedOnEveryNode(cluster, issue_time);
      EXPECT_OK(CountItems(cluster, "us-0", later_issue_time));
    }
  });
}

TEST(Revocation, ImportThatOverlapsADeletionInAnotherBucketIsCancelled) {
  RunWithCluster({.regions = {"us", "eu"}}, [](TestCluster& cluster) {
    std::string file = MakeEmptyDatabaseFile(4096);
    const ByteSource source = [&](std::span<char> buffer) -> Result<size_t> {
      if (file.size() == 4096) {
        EXPECT_OK(cluster.CreateItemsDatabase("eu-0"));
        EXPECT_OK(cluster.CallAdministration("eu-0", &Administration::DeleteDatabase, "db"));
      }
      const size_t size = file.copy(buffer.data(), buffer.size());
      file.erase(0, size);
      return size;
    };
    EXPECT_ERROR(cluster.CallAdministration("us-0", &Administration::ImportDatabase, "db", source,
                                            DatabaseSettings{}),
                 ErrorCode::kUnavailable, "cancelled");
  });
}

}  // namespace
}  // namespace wakedb
