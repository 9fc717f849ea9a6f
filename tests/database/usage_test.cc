#include "database/common/monthly_usage.h"
#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

TEST(Usage, CrashOfAReadOnlyPrimaryLosesAtMostFiveMinutes) {
  RunWithCluster({.nodes_per_region = 2}, [](TestCluster& cluster) {
    const std::string owner_id = cluster.CreateItemsDatabase("us-0").value().response.node_id;
    for (int index = 0; index < 45; ++index, SleepFor(10s))
      ASSERT_OK(cluster.ExecuteSql("us-0", {kCountItems}));
    cluster.KillNode(owner_id);
    const std::string survivor_id = cluster.GetOtherNodeId(owner_id);
    SleepFor(5s);
    ASSERT_OK(cluster.ExecuteSql(survivor_id, {kCountItems}));
    const Usage usage = cluster.InspectDatabase(survivor_id).usage;
    EXPECT_THAT(usage.request_count, testing::AllOf(testing::Ge(47 - 30), testing::Le(47)));
    EXPECT_EQ(usage.wake_count, 2);
  });
}

TEST(Usage, TotalsThatAStatusHasShownSurviveACrash) {
  for (const bool blocks_manifest : {false, true}) {
    RunWithCluster({.nodes_per_region = 2}, [&](TestCluster& cluster) {
      const std::string owner_id = cluster.CreateItemsDatabase("us-0").value().response.node_id;
      for (int index = 0; index < 45; ++index) ASSERT_OK(cluster.ExecuteSql("us-0", {kCountItems}));
      cluster.GetBucket("us").SetInterceptor([&](const InterceptedRequest& request, auto&) {
        if (blocks_manifest && IsPut(request, "manifests/")) SleepFor(1h);
      });
      const DatabaseStatus status = cluster.InspectDatabase("us-0");
      EXPECT_TRUE(status.has_current_token);
      EXPECT_EQ(status.usage.request_count == 46, !blocks_manifest);
      cluster.KillNode(owner_id);
      cluster.GetBucket("us").SetInterceptor(nullptr);
      const std::string survivor_id = cluster.GetOtherNodeId(owner_id);
      SleepFor(5s);
      EXPECT_EQ(cluster.InspectDatabase(survivor_id).usage, status.usage);
      ASSERT_OK(cluster.ExecuteSql(survivor_id, {kCountItems}));
      EXPECT_EQ(cluster.InspectDatabase(survivor_id).usage.request_count,
                status.usage.request_count + 1);
    });
  }
}

TEST(Usage, ReplicaOfASleepingDatabaseStoresItsOwn) {
  RunWithCluster({.regions = {"us", "eu"}, .nodes_per_region = 1}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_EQ(cluster.CountOnReplica({1min}), 0);
    SleepFor(2s);
    ASSERT_OK(
        cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db", CacheDrop::kNone));
    const uint64_t initial_count = cluster.InspectDatabase("us-0").usage.request_count;
    for (int index = 0; index < 35; ++index, SleepFor(10s))
      ASSERT_TRUE(cluster.ExecuteSql("eu-0", {kCountItems}, {1min}).value().response.is_replica);
    EXPECT_GT(cluster.InspectDatabase("us-0").usage.request_count, initial_count + 25);
    SleepFor(1min);
    const DatabaseStatus status = cluster.InspectDatabase("us-0");
    EXPECT_EQ(status.usage.request_count, initial_count + 35);
    EXPECT_FALSE(status.owner_node_id);
  });
}

const TestClusterOptions kThreeRegions{.regions = {"us", "eu", "ap"}, .nodes_per_region = 1};

// Returns the requests of this month for each database that has had the name "db".
std::vector<uint64_t> ListMonthlyRequestCounts(TestCluster& cluster) {
  // It stores the owner's totals, if the database exists.
  std::ignore = cluster.CallAdministration("us-0", &Administration::InspectDatabase, "db");
  const ListingFilter filter{.month_index = GetMonthIndex(GetWallTime())};
  const auto listing = cluster.CallService("us-0", [&](DatabaseService& service) {
    return service.GetAdministration().ListMatchingDatabases(filter, "", 10);
  });
  std::vector<uint64_t> counts;
  for (const DatabaseStatus& status : listing.value().databases)
    counts.push_back(status.usage.request_count);
  return counts;
}

// Lets two replicas serve the sleeping database, and then expects that `operation`, which sends
// `query_count` queries to that database, loses none of their requests.
void ExpectReplicaUsageSurvives(const std::function<void(TestCluster&)>& operation,
                                uint64_t query_count = 0) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    const auto run_test = [&](TestCluster& cluster) {
      ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
      uint64_t sent_count = 1 + query_count;
      const auto read_on_replicas = [&] {
        for (int index = 0; index < 10; ++index, SleepFor(200ms), sent_count += 2) {
          for (const char* node_id : {"eu-0", "ap-0"})
            ASSERT_OK(cluster.ExecuteSql(node_id, {kCountItems}, {1min}));
        }
      };
      read_on_replicas();
      SleepFor(2s);
      ASSERT_OK(cluster.CallAdministration("us-0", &Administration::SleepDatabase, "db",
                                           CacheDrop::kNone));
      read_on_replicas();
      operation(cluster);
      SleepFor(2min);
      EXPECT_EQ(ListMonthlyRequestCounts(cluster).at(0), sent_count);
    };
    RunWithCluster(kThreeRegions, run_test, seed);
  }
}

TEST(Usage, ReplicasOfADeletedDatabaseAddToItsFinalUsage) {
  for (const bool purges : {false, true}) {
    ExpectReplicaUsageSurvives(
        [&](TestCluster& cluster) { ASSERT_OK(cluster.DeleteDatabase("us-0", "db", purges)); });
  }
}

TEST(Usage, ReplicasDoNotChargeTheNextDatabaseOfTheirName) {
  ExpectReplicaUsageSurvives([](TestCluster& cluster) {
    // The reports succeed only after the creation.
    cluster.GetBucket("us").SetInterceptor(
        [&](const InterceptedRequest& request, RequestBehavior& behavior) {
          if (IsPut(request, "final-usage/") && std::ranges::count(request.key, '.') > 1)
            behavior.fault = StoreFault::kSlowDown;
        });
    ASSERT_OK(cluster.DeleteDatabase("us-0", "db", /*purges=*/false));
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    SleepFor(15s);
    cluster.GetBucket("us").SetInterceptor(nullptr);
    SleepFor(2min);
    EXPECT_THAT(ListMonthlyRequestCounts(cluster), testing::ElementsAre(testing::_, 1));
  });
}

TEST(Usage, ReplicasThatCloseTogetherBothReport) {
  ExpectReplicaUsageSurvives([](TestCluster& cluster) {
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::RevokeTokens, "db"));
  });
}

TEST(Usage, ReportWithAnUnknownOutcomeCountsOnce) {
  for (const StoreFault fault : {StoreFault::kSlowDown, StoreFault::kReplyLost}) {
    ExpectReplicaUsageSurvives([&](TestCluster& cluster) {
      // The replicas close after `idle_timeout`, and each attempt lasts `request_timeout`.
      cluster.GetBucket("us").SetInterceptor(
          [&](const InterceptedRequest& request, RequestBehavior& behavior) {
            if (IsPut(request, "manifests/")) behavior.fault = fault;
          });
      SleepFor(90s);
      cluster.GetBucket("us").SetInterceptor(nullptr);
    });
  }
}

TEST(Usage, ClosedReplicaReportsToALaterOwner) {
  ExpectReplicaUsageSurvives(
      [](TestCluster& cluster) {
        ASSERT_OK(cluster.CallAdministration("us-0", &Administration::UpdateDatabase, "db",
                                             DatabaseSettings{.max_size_bytes = kGiB}));
        ASSERT_OK(cluster.ExecuteSql("us-0", {kInsertItem}));
      },
      /*query_count=*/1);
}

TEST(Usage, ReadThatIsRepeatedAfterAPartitionCountsOnce) {
  // Only the first blocks the responses, so the primary executes each read twice.
  for (const auto& [source_id, destination_id] :
       {std::pair("us-0", "eu-0"), std::pair("eu-0", "us-0")}) {
    RunWithCluster({.regions = {"us", "eu"}, .nodes_per_region = 1}, [&](TestCluster& cluster) {
      ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
      ASSERT_OK(cluster.ExecuteSql("eu-0", {kCountItems}));
      SleepFor(1s);
      cluster.GetSimulation().SetLinkBlocked(source_id, destination_id, true);
      // A read is repeated only if no byte arrives after it was sent.
      SleepFor(200ms);
      TaskGroup reads;
      for (int index = 0; index < 100; ++index)
        reads.SpawnTask([&] { EXPECT_OK(cluster.ExecuteSql("eu-0", {kCountItems})); });
      SleepFor(4s);
      cluster.GetSimulation().SetLinkBlocked(source_id, destination_id, false);
      reads.JoinAll();
      SleepFor(5s);
      EXPECT_EQ(cluster.InspectDatabase("us-0").usage.request_count, 102);
    });
  }
}

TEST(RequestTickets, EachCountsOnceInAnyOrder) {
  RunSimulation(1, [](Simulation&) {
    RequestTickets tickets;
    const UniqueId target = GenerateUniqueId();
    std::vector<RequestTicket> issued(RequestTickets::kWindowSize - 64);
    for (int round = 0; round < 3; ++round) {
      for (RequestTicket& ticket : issued) ticket = tickets.SelectTicket({}, target);
      const auto redeem_ticket = std::bind_front(&RequestTickets::RedeemTicket, &tickets);
      EXPECT_TRUE(std::all_of(issued.rbegin(), issued.rend(), redeem_ticket));
      EXPECT_TRUE(std::ranges::none_of(issued, redeem_ticket));
    }
    const TicketState state{.unanswered_incarnation = target, .unanswered = issued.back()};
    EXPECT_EQ(tickets.SelectTicket(state, target), issued.back());
    EXPECT_FALSE(tickets.RedeemTicket(tickets.SelectTicket(state, GenerateUniqueId())));
    EXPECT_FALSE(tickets.RedeemTicket(state.GetLocalTicket()));
  });
}

}  // namespace
}  // namespace wakedb
