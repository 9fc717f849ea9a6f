#include "server/authenticator.h"
#include "storage/manifest.h"
#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

class ClockTest : public testing::TestWithParam<TimestampRounding> {
 protected:
  static TestClusterOptions MakeOptions(size_t node_count = 3) {
    return {.nodes_per_region = node_count,
            .store_profile = "express",
            .timestamp_rounding = GetParam()};
  }
};

std::string FormatRounding(const testing::TestParamInfo<TimestampRounding>& info) {
  return std::array{"None", "Down", "Up"}[std::to_underlying(info.param)];
}

INSTANTIATE_TEST_SUITE_P(Roundings, ClockTest,
                         testing::Values(TimestampRounding::kNone, TimestampRounding::kDown,
                                         TimestampRounding::kUp),
                         FormatRounding);

// The store runs in the test's process, so its clock is slow if all nodes are ahead.
void ShiftNodeClocks(TestCluster& cluster, Duration offset) {
  for (const std::string& node_id : cluster.ListNodeIds())
    cluster.GetProcess(node_id).ShiftWallClock(offset);
}

// Commits through `node_id`, and expects a fork at the time after each commit to have just that
// one.
void ExpectExactTimestampForks(TestCluster& cluster, const std::string& node_id,
                               Duration clock_offset = {}) {
  std::map<Lsn, WallTime> times;
  for (int index = 0; index < 10; ++index, SleepFor(100ms)) {
    ASSERT_OK_AND_ASSIGN(const QueryResult result, cluster.ExecuteSql(node_id, {kInsertItem}));
    times[result.response.token.lsn] =
        GetWallTime() + std::chrono::floor<WallTime::duration>(clock_offset);
  }
  for (const auto& [lsn, time] : times) {
    ASSERT_OK_AND_ASSIGN(
        const DatabaseStatus fork,
        cluster.CallAdministration(node_id, &Administration::ForkDatabase, fmt::format("f{}", lsn),
                                   ForkSource{"db", {}, time}, DatabaseSettings{}));
    EXPECT_EQ(fork.token.lsn, lsn);
  }
}

TEST_P(ClockTest, TimestampForkHasExactlyTheEarlierCommits) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ExpectExactTimestampForks(cluster, "us-0");
  });
}

TEST_P(ClockTest, MajorityOfNodesDatesTheCommitsOfAWrongClock) {
  for (const Duration offset : std::initializer_list<Duration>{1500ms, 300ms, -300ms, -60s}) {
    RunWithCluster(MakeOptions(), [&](TestCluster& cluster) {
      const std::string owner_id = cluster.CreateItemsDatabase("us-0").value().response.node_id;
      SleepFor(2s);
      cluster.GetProcess(owner_id).ShiftWallClock(offset);
      ExpectExactTimestampForks(cluster, cluster.GetOtherNodeId(owner_id));
    });
  }
}

TEST_P(ClockTest, OneWrongPeerDoesNotMisdateCommits) {
  for (const size_t node_count : {2, 3, 4}) {
    for (const Duration offset : {500ms, -500ms}) {
      RunWithCluster(MakeOptions(node_count), [&](TestCluster& cluster) {
        const std::string owner_id = cluster.CreateItemsDatabase("us-0").value().response.node_id;
        cluster.GetProcess(cluster.GetOtherNodeId(owner_id)).ShiftWallClock(offset);
        SleepFor(2s);
        ExpectExactTimestampForks(cluster, owner_id);
      });
    }
  }
}

TEST_P(ClockTest, RevocationEndsEarlierTokensAndNoLaterOne) {
  for (const auto clock_offset : {0ms, -900ms, -30000ms, 1500ms}) {
    RunWithCluster(MakeOptions(), [&](TestCluster& cluster) {
      ShiftNodeClocks(cluster, clock_offset);
      const auto read_items = [&](WallTime issue_time) {
        return TestCluster::Client(cluster, "us-1", "db")
            .SendRequest({.program = MakeProgram({"SELECT 1"}), .token_issue_time = issue_time});
      };
      ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
      for (int round = 0; round < 20; ++round, SleepFor(round * 53ms)) {
        const WallTime issue_time = GetWallTime();
        const bool deletes = round % 2 == 0;
        if (deletes) {
          ASSERT_OK(cluster.CallAdministration("us-0", &Administration::DeleteDatabase, "db"));
        } else {
          ASSERT_OK(cluster.CallAdministration("us-0", &Administration::RevokeTokens, "db"));
        }
        const Duration delay = cluster.CallService("us-0", [](DatabaseService& service) {
          return Authenticator({}, &service.GetRevocations()).GetReissueDelay("db");
        });
        SleepFor(delay);
        // An issuer whose clock is more than 250 ms behind the nodes' has no guarantee.
        const auto reissue_time =
            std::chrono::floor<std::chrono::seconds>(GetWallTime() + std::max(clock_offset, 0ms));
        if (deletes) {
          ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
        }
        EXPECT_ERROR(read_items(issue_time), ErrorCode::kUnauthenticated, "revoked");
        EXPECT_OK(read_items(reissue_time));
        if (clock_offset == 0s) {
          EXPECT_LE(delay, 2250ms);
        }
      }
    });
  }
}

TEST_P(ClockTest, DeletionsWithinASecondKeepTheirOrder) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    for (int round = 0; round < 5; ++round) {
      ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
      const WallTime request_time = GetWallTime();
      ASSERT_OK(cluster.CallAdministration("us-0", &Administration::DeleteDatabase, "db"));
      const WallTime deletion_time =
          ReadManifest(cluster.GetBucket("us"), "db", {kNoDeadline})->manifest.GetDeletionTime();
      EXPECT_GT(deletion_time, request_time);
      EXPECT_LT(deletion_time, GetWallTime());
    }
  });
}

TEST_P(ClockTest, FastOwnerCommitsNothingAndItsDatabaseMoves) {
  for (const Duration lead : std::initializer_list<Duration>{2200ms, 20s, 48h}) {
    RunWithCluster(MakeOptions(), [&](TestCluster& cluster) {
      const std::string fast_id = cluster.CreateItemsDatabase("us-0").value().response.node_id;
      TestCluster::Client client(cluster, fast_id, "db");
      ASSERT_OK(client.ExecuteSql({"BEGIN", kInsertItem}));
      cluster.GetProcess(fast_id).ShiftWallClock(lead);
      EXPECT_ERROR(client.ExecuteSql({"COMMIT"}), ErrorCode::kUnavailable, "max_clock_lead");
      for (const std::string& node_id : cluster.ListNodeIds()) {
        ASSERT_OK_AND_ASSIGN(const QueryResult result, cluster.ExecuteSql(node_id, {kInsertItem}));
        EXPECT_NE(result.response.node_id, fast_id);
      }
      EXPECT_ERROR(cluster.CallAdministration(fast_id, &Administration::CreateDatabase, "other",
                                              DatabaseSettings{}),
                   ErrorCode::kUnavailable, "max_clock_lead");
      const std::string other_id = cluster.GetOtherNodeId(fast_id);
      ExpectExactTimestampForks(cluster, other_id);

      cluster.GetProcess(fast_id).ShiftWallClock(-lead);
      ASSERT_OK(cluster.CallAdministration(other_id, &Administration::SleepDatabase, "db",
                                           CacheDrop::kAll));
      SleepFor(1s);
      EXPECT_EQ(cluster.ExecuteSql(other_id, {kInsertItem}).value().response.node_id, fast_id);
    });
  }
}

TEST_P(ClockTest, FastOwnerStoresNoBulkCommit) {
  TestClusterOptions options = MakeOptions();
  options.database.storage.max_write_set_memory_bytes = 64 * kKiB;
  RunWithCluster(options, [](TestCluster& cluster) {
    const std::string fast_id = cluster.CreateItemsDatabase("us-0").value().response.node_id;
    TestCluster::Client client(cluster, fast_id, "db");
    ASSERT_OK(client.ExecuteSql({"BEGIN", kInsertBulk}));
    cluster.GetProcess(fast_id).ShiftWallClock(20s);
    EXPECT_ERROR(client.ExecuteSql({"COMMIT"}), ErrorCode::kUnavailable, "max_clock_lead");
  });
}

TEST_P(ClockTest, OnlyNodeOfAClusterIsComparedWithTheStoreAlone) {
  RunWithCluster(MakeOptions(1), [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ShiftNodeClocks(cluster, 1900ms);
    ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
    ShiftNodeClocks(cluster, 2300ms);
    EXPECT_ERROR(cluster.ExecuteSql("us-0", {kInsertItem}), ErrorCode::kUnavailable,
                 "max_clock_lead");
    ShiftNodeClocks(cluster, -4200ms);
    ExpectExactTimestampForks(cluster, "us-0");
  });
}

TEST_P(ClockTest, SlowStoreStopsNoNodeEvenAfterItsPeersHaveFailed) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    ShiftNodeClocks(cluster, 5min);
    SleepFor(2s);
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    cluster.KillNode("us-1");
    cluster.KillNode("us-2");
    SleepFor(15min);
    ExpectExactTimestampForks(cluster, "us-0", 5min);
  });
}

TEST_P(ClockTest, SlowPeersStopNoNodeThatAgreesWithTheStore) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    const std::string owner_id = cluster.CreateItemsDatabase("us-0").value().response.node_id;
    ShiftNodeClocks(cluster, -5min);
    cluster.GetProcess(owner_id).ShiftWallClock(5min);
    for (int round = 0; round < 60; ++round, SleepFor(10s)) {
      ASSERT_EQ(cluster.ExecuteSql(owner_id, {kInsertItem}).value().response.node_id, owner_id);
    }
  });
}

}  // namespace
}  // namespace wakedb
