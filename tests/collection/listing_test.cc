#include "database/common/monthly_usage.h"
#include "store/partitioned_keys.h"
#include "tests/collection/collection_fixture.h"

namespace wakedb {
namespace {

using Names = std::vector<std::string>;

TestClusterOptions MakeOptions() {
  TestClusterOptions options{.regions = {"us", "eu"}, .nodes_per_region = 2};
  // Its scans would add to the counted requests.
  options.database.collection.pass_interval = 24h;
  return options;
}

// Sends each page's request to another node, as a load balancer does.
std::vector<DatabaseStatus> ListAllPages(TestCluster& cluster, const ListingFilter& filter,
                                         size_t page_size = 1000) {
  const Names node_ids = cluster.ListNodeIds();
  std::vector<DatabaseStatus> databases;
  for (std::optional<std::string> cursor = ""; cursor;) {
    const auto page = cluster.CallAdministration(node_ids[GenerateRandom() % node_ids.size()],
                                                 &Administration::ListMatchingDatabases, filter,
                                                 *cursor, page_size);
    EXPECT_OK(page);
    if (!page) break;
    if (!filter.month_index) {
      EXPECT_LE(page->databases.size(), page_size);
    }
    std::ranges::copy(page->databases, std::back_inserter(databases));
    cursor = page->next_cursor;
  }
  return databases;
}

Names ListNames(TestCluster& cluster, const DatabaseSelector& selector, size_t page_size = 1000) {
  Names names;
  for (const DatabaseStatus& status : ListAllPages(cluster, {selector}, page_size))
    names.push_back(status.name);
  return names;
}

Result<DatabaseStatus> CreateDatabase(TestCluster& cluster, const std::string& name,
                                      const DatabaseSettings& settings) {
  return cluster.CallAdministration("us-0", &Administration::CreateDatabase, name, settings);
}

// Database N is in "eu" if N is odd, and has the label "tier" with the value N % 10.
void CreateFleet(TestCluster& cluster, size_t count) {
  ASSERT_OK(RunConcurrently(count, 64, [&](size_t index) -> Status {
    RETURN_IF_ERROR(CreateDatabase(cluster, fmt::format("db{}", index),
                                   {.primary_region = index % 2 == 1 ? "eu" : "us",
                                    .labels = Labels{{"tier", std::to_string(index % 10)}}}));
    return {};
  }));
  SleepFor(5s);
}

// Returns the names whose manifests `function` reads. Hedges repeat some.
std::set<std::string> RecordManifestReads(TestCluster& cluster,
                                          const std::function<void()>& function) {
  std::set<std::string> keys;
  for (const char* region : {"us", "eu"}) {
    cluster.GetBucket(region).SetInterceptor([&, region](const InterceptedRequest& request, auto&) {
      if (request.operation == StoreOperation::kGet && request.key.contains("manifests/"))
        keys.insert(region + request.key);
    });
  }
  function();
  for (const char* region : {"us", "eu"}) cluster.GetBucket(region).SetInterceptor(nullptr);
  return keys;
}

TEST(Listing, ReadsOnlyTheMatchingManifestsInTheirOwnBuckets) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    CreateFleet(cluster, 400);
    const std::pair<DatabaseSelector, size_t> cases[] = {
        {{}, 400},
        {{.prefix = "db3"}, 111},
        {{.region = "eu"}, 200},
        {{.labels = {{"tier", "3"}}}, 40},
        {{"db3", "eu", {{"tier", "3"}}}, 12},
        {{.region = "us", .labels = {{"tier", "3"}}}, 0}};
    for (const auto& [selector, expected_count] : cases) {
      Names names;
      const auto keys =
          RecordManifestReads(cluster, [&] { names = ListNames(cluster, selector, 7); });
      EXPECT_EQ(names.size(), expected_count);
      EXPECT_EQ(keys.size(), expected_count);
      EXPECT_EQ(std::ranges::adjacent_find(names, std::greater_equal()), names.end());
    }
  });
}

TEST(Listing, ContinuesAfterTheNodeWithItsPagesHasFailed) {
  RunWithCluster(MakeOptions(), [](TestCluster& cluster) {
    CreateFleet(cluster, 60);
    std::set<std::string> names;
    size_t page_count = 0;
    for (std::optional<std::string> cursor = ""; cursor; ++page_count) {
      if (page_count == 3) cluster.KillNode("eu-0");
      ASSERT_OK_AND_ASSIGN(const DatabaseListing page,
                           cluster.CallAdministration(page_count < 3 ? "eu-0" : "us-0",
                                                      &Administration::ListDatabases, *cursor, 5));
      for (const DatabaseStatus& status : page.databases)
        EXPECT_TRUE(names.insert(status.name).second);
      cursor = page.next_cursor;
    }
    EXPECT_EQ(names.size(), 60);
  });
}

TEST(Listing, IndexesTheDatabasesOfAnOlderRelease) {
  bool is_upgraded = false;
  TestClusterOptions options = MakeOptions();
  options.get_format_level = [&](const std::string& node_id) {
    return is_upgraded || node_id != "us-0" ? FormatLevel::kV4 : FormatLevel::kV3;
  };
  RunWithCluster(options, [&](TestCluster& cluster) {
    for (const char* name : {"a", "a-1", "b"}) {
      ASSERT_OK(cluster.CallAdministration("us-1", &Administration::CreateDatabase, name,
                                           DatabaseSettings()));
    }
    // This node writes no marker.
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::UpdateDatabase, "a",
                                         DatabaseSettings{"eu"}));
    EXPECT_EQ(ListNames(cluster, {.region = "eu"}, 1), Names{"a"});
    is_upgraded = true;
    cluster.StopNode("us-0", 10s);
    cluster.StartNode("us-0");
    SleepFor(30s);
    for (const bool is_indexed : {false, true}) {
      const auto keys = RecordManifestReads(
          cluster, [&] { EXPECT_EQ(ListNames(cluster, {.region = "eu"}), Names{"a"}); });
      EXPECT_EQ(keys.size() == 1, is_indexed);
    }
  });
}

// Every listing must agree with the manifests, also after requests that failed at any step.
TEST(Listing, AgreesWithTheManifestsAfterRandomChangesAndKills) {
  const Names names = {"a", "a-", "a-b", "a_", "ab", "b"};
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    const auto test = [&](TestCluster& cluster) {
      const auto select_one = [](const Names& values) {
        return values[GenerateRandom() % values.size()];
      };
      for (int step = 0; step < 40 && !testing::Test::HasFailure(); ++step) {
        const std::string name = select_one(names);
        const DatabaseSettings settings{.primary_region = select_one({"us", "eu"}),
                                        .labels = Labels{{"tier", select_one({"1", "2"})}}};
        TaskGroup request;
        request.SpawnTask([&, kind = GenerateRandom() % 5] {
          const auto method =
              kind < 2 ? &Administration::CreateDatabase : &Administration::UpdateDatabase;
          if (kind < 4) std::ignore = cluster.CallAdministration("eu-1", method, name, settings);
          if (kind == 4) std::ignore = cluster.DeleteDatabase("eu-1", name, /*purges=*/false);
        });
        if (GenerateRandom() % 2 == 0) {
          SleepFor(AddJitter(500ms));
          cluster.KillNode("eu-1");
          cluster.StartNode("eu-1");
        }
        request.JoinAll();
        SleepFor(10s);
        const DatabaseSelector selector{select_one({"", "a", "a-"}),
                                        select_one({"", "us", "eu"}),
                                        {{"tier", select_one({"1", "2"})}}};
        Names expected;
        for (const std::string& candidate : names) {
          const auto status =
              cluster.CallAdministration("us-0", &Administration::InspectDatabase, candidate);
          if (status && selector.Matches(candidate, status->primary_region, status->policy.labels))
            expected.push_back(candidate);
        }
        EXPECT_EQ(ListNames(cluster, selector, 1 + GenerateRandom() % 3), expected);
      }
    };
    RunWithCluster(MakeOptions(), test, seed);
  }
}

TEST(Listing, RemovesOutdatedMarkersAndReplacesLostOnes) {
  TestClusterOptions options{.nodes_per_region = 1};
  options.database.collection.pass_interval = 24h;
  const auto test = [](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    for (const char* name : {"changed", "deleted", "lost"})
      ASSERT_OK(CreateDatabase(cluster, name, {}));
    // More than one page of a listing shows.
    for (int value = 0; value < 400; ++value) {
      ASSERT_OK(cluster.CallAdministration(
          "us-0", &Administration::UpdateDatabase, "changed",
          DatabaseSettings{.labels = Labels{{"tier", std::to_string(value)}}}));
    }
    ASSERT_OK(fixture.DeleteDatabase("deleted"));
    for (const std::string& path : fixture.ListPaths("index/lost"))
      ASSERT_OK(fixture.store->DeleteObject(MakePartitionedKey(path), {kNoDeadline}));
    const Names expected = {"changed", "lost"};
    EXPECT_EQ(ListNames(cluster, {}, 1), expected);
    EXPECT_GT(fixture.ListPaths("index/").size(), 400);
    SleepFor(61min);
    EXPECT_EQ(ListNames(cluster, {}), expected);
    EXPECT_EQ(fixture.ListPaths("index/").size(), 3);
    EXPECT_EQ(ListNames(cluster, {.labels = {{"tier", "399"}}}), Names{"changed"});
    ASSERT_OK(CreateDatabase(cluster, "deleted", {}));
    EXPECT_EQ(ListNames(cluster, {.prefix = "d", .region = "us"}), Names{"deleted"});
  };
  RunWithFixture(test, options);
}

TEST(Listing, JobSelectsByLabelAlsoAmongDeletedDatabases) {
  const auto test = [](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    CreateFleet(cluster, 24);
    for (const char* name : {"db13", "db14"}) ASSERT_OK(fixture.DeleteDatabase(name));
    const FleetJobRequest request{
        .kind = FleetJobKind::kPurge, .selector = {.labels = {{"tier", "3"}}}, .is_dry_run = true};
    ASSERT_OK_AND_ASSIGN(const Job job,
                         cluster.CallAdministration("us-0", &Administration::StartJob, request));
    EXPECT_EQ(std::get<FleetTask>(fixture.WaitForJob(job.id).value().task).selected_names,
              (Names{"db23", "db3", "db13"}));
  };
  RunWithFixture(test, MakeOptions());
}

TEST(MonthlyUsage, IsCountedOnceInItsMonthAndSurvivesDeletionsAndReuse) {
  const auto test = [](CollectionFixture& fixture) {
    TestCluster& cluster = fixture.cluster;
    const auto send_requests = [&](const std::string& name, int count) {
      for (; count > 0; --count) ASSERT_OK(fixture.ExecuteSql(name, "SELECT 1"));
      ASSERT_OK(fixture.SleepDatabase(name));
    };
    const auto list_usage = [&](uint32_t month_index, const DatabaseSelector& selector = {}) {
      Names entries;
      for (const DatabaseStatus& status : ListAllPages(cluster, {selector, month_index}, 1)) {
        entries.push_back(fmt::format("{}={}{}", status.name, status.usage.request_count,
                                      status.deletion_time == WallTime() ? "" : " deleted"));
      }
      return entries;
    };
    const uint32_t first_month = GetMonthIndex(GetWallTime());
    for (const char* name : {"idle", "moved", "purged", "reused"})
      ASSERT_OK(CreateDatabase(cluster, name, {.labels = Labels{{"team", name}}}));
    send_requests("moved", 1);
    send_requests("purged", 2);
    send_requests("reused", 3);
    ASSERT_OK(cluster.DeleteDatabase("us-0", "purged", /*purges=*/true));
    ASSERT_OK(fixture.DeleteDatabase("reused"));
    ASSERT_OK(CreateDatabase(cluster, "reused", {"eu"}));
    send_requests("reused", 4);
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::UpdateDatabase, "moved",
                                         DatabaseSettings{"eu"}));
    const Names first_usage = {"moved=1", "purged=2 deleted", "reused=3 deleted", "reused=4"};
    EXPECT_EQ(list_usage(first_month), first_usage);

    for (const std::string& node_id : cluster.ListNodeIds())
      cluster.GetProcess(node_id).ShiftWallClock(std::chrono::days(31));
    SleepFor(20s);
    const uint32_t second_month = GetMonthIndex(GetWallTime() + std::chrono::days(31));
    send_requests("moved", 5);
    EXPECT_EQ(list_usage(second_month), Names{"moved=5"});
    EXPECT_EQ(list_usage(first_month), first_usage);
    EXPECT_EQ(list_usage(first_month, {.labels = {{"team", "reused"}}}), Names{"reused=3 deleted"});
    EXPECT_ERROR(cluster.CallAdministration("us-0", &Administration::ListMatchingDatabases,
                                            ListingFilter{{}, second_month - 13}, "", 1),
                 ErrorCode::kInvalidArgument, "12 months");
  };
  RunWithFixture(test, MakeOptions());
}

}  // namespace
}  // namespace wakedb
