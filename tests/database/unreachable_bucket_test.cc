// One bucket answers nothing, and requests reach a node of another region.

#include "store/partitioned_keys.h"
#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

constexpr Duration kMaxResponseTime = 7s;

class UnreachableBucket : public testing::TestWithParam<bool> {
 protected:
  // Region "us" has the catalog. Each region has two databases, and requests go to "ap-0".
  void RunWithOutage(const std::string& failed_region, const std::function<void()>& test) {
    RunWithCluster({.regions = {"us", "eu", "ap"}, .nodes_per_region = 1},
                   [&](TestCluster& cluster) {
                     cluster_ = &cluster;
                     for (const char* name : {"us-a", "us-b", "eu-a", "eu-b", "ap-a", "ap-b"})
                       ASSERT_OK(CreateDatabase(name));
                     SleepFor(2s);
                     SetOutage(failed_region, true);
                     test();
                     SetOutage(failed_region, false);
                     EXPECT_OK(Call(&Administration::ListDatabases, "", 100));
                   });
  }

  // The parameter selects a bucket that drops requests instead of refusing them.
  void SetOutage(const std::string& region, bool is_failing) {
    MemoryStore& bucket = cluster_->GetBucket(region);
    if (!GetParam()) return bucket.SetOutage(is_failing);
    bucket.SetInterceptor([is_failing](const auto&, RequestBehavior& behavior) {
      if (is_failing) behavior = {.first_byte_delay = 1h, .fault = StoreFault::kInternalError};
    });
  }

  template <typename Value, typename... Parameters>
  Value Call(Value (Administration::*method)(Parameters...), const auto&... arguments) {
    const TimePoint start_time = GetTime();
    Value value = cluster_->CallAdministration("ap-0", method, arguments...);
    EXPECT_LT(GetTime() - start_time, kMaxResponseTime);
    return value;
  }

  Result<DatabaseStatus> CreateDatabase(const std::string& name) {
    return Call(&Administration::CreateDatabase, name, DatabaseSettings{name.substr(0, 2)});
  }

  TestCluster* cluster_ = nullptr;
};

TEST_P(UnreachableBucket, RefusesWhatNeedsItAndNamesIt) {
  const std::vector<std::function<Error()>> requests = {
      [&] { return Call(&Administration::ListDatabases, "", 100).error(); },
      [&] {
        return Call(&Administration::ListMatchingDatabases, ListingFilter{{.region = "eu"}}, "",
                    100)
            .error();
      },
      [&] { return Call(&Administration::ListDeletedDatabases, "", "", 100).error(); },
      [&] { return CreateDatabase("eu-c").error(); },
      [&] { return Call(&Administration::VerifyDatabase, "eu-a", false).error(); },
      [&] {
        return Call(&Administration::RestoreDatabase, ForkSource{"eu-a", {}, GetWallTime()})
            .error();
      },
      [&] { return Call(&Administration::InspectDatabase, "eu-a").error(); },
      [&] { return Call(&Administration::UpdateDatabase, "eu-a", DatabaseSettings{"ap"}).error(); },
      [&] { return Call(&Administration::DeleteAndPurgeDatabase, "eu-a").error(); },
      [&] {
        return Call(&Administration::ForkDatabase, "ap-c", ForkSource{"eu-a"}, DatabaseSettings{})
            .error();
      },
  };
  // Each one is the first to meet the outage.
  for (const auto& request : requests) {
    RunWithOutage("eu", [&] {
      const Error error = request();
      EXPECT_TRUE(IsRetryable(error.code) || error.code == ErrorCode::kOutcomeUnknown);
      EXPECT_TRUE(error.message.contains("bucket bucket-eu")) << error.message;
    });
  }
}

TEST_P(UnreachableBucket, ServesWhatDoesNotNeedIt) {
  RunWithOutage("eu", [&] {
    const ListingFilter filter{{.region = "ap"}};
    EXPECT_THAT(
        Call(&Administration::ListMatchingDatabases, filter, "", 100).value().unreachable_regions,
        testing::IsEmpty());
    // Only its manifest then shows a database's region, as for one of an earlier release.
    const auto catalog =
        CreateScheduledStore({std::shared_ptr<void>(), &cluster_->GetBucket("us")});
    ASSERT_OK(
        VisitPartitionedPaths(*catalog, "index/eu-", 1, {kNoDeadline}, [&](const auto& marker) {
          return catalog->DeleteObject(MakePartitionedKey(marker.key), {kNoDeadline});
        }));
    ASSERT_OK_AND_ASSIGN(const auto listing,
                         Call(&Administration::ListMatchingDatabases, filter, "", 100));
    ASSERT_EQ(listing.databases.size(), 2);
    EXPECT_EQ(listing.databases[0].name, "ap-a");
    EXPECT_EQ(listing.unreachable_regions, std::vector<std::string>{"eu"});
    EXPECT_OK(CreateDatabase("ap-c"));
    EXPECT_OK(Call(&Administration::ForkDatabase, "us-c", ForkSource{"us-a"}, DatabaseSettings{}));
    EXPECT_OK(Call(&Administration::DeleteAndPurgeDatabase, "ap-a"));
    // An earlier database of a reused name can be in any bucket.
    ASSERT_OK(Call(&Administration::DeleteDatabase, "ap-b"));
    ASSERT_OK(CreateDatabase("ap-b"));
    EXPECT_ERROR(Call(&Administration::DeleteAndPurgeDatabase, "ap-b"), ErrorCode::kOutcomeUnknown,
                 "bucket-eu");
  });
}

TEST_P(UnreachableBucket, OutageOfTheCatalogRefusesCreationsListingsAndPurges) {
  RunWithOutage("us", [&] {
    EXPECT_ERROR(CreateDatabase("ap-c"), ErrorCode::kUnavailable, "bucket-us");
    EXPECT_ERROR(
        Call(&Administration::ListMatchingDatabases, ListingFilter{{.region = "ap"}}, "", 100),
        ErrorCode::kUnavailable, "bucket-us");
    EXPECT_ERROR(Call(&Administration::PurgeDeletedDatabases, "ap-c", std::nullopt),
                 ErrorCode::kUnavailable, "bucket-us");
    EXPECT_OK(Call(&Administration::InspectDatabase, "ap-a"));
  });
}

TEST_P(UnreachableBucket, WriteIsRefusedWithoutEffectOnceTheOutageIsKnown) {
  RunWithOutage("eu", [&] {
    ASSERT_OK(cluster_->CreateItemsDatabase("ap-0"));
    SetOutage("ap", true);
    SleepFor(7s);
    EXPECT_ERROR(cluster_->ExecuteSql("ap-0", {kInsertItem}), ErrorCode::kUnavailable);
    SetOutage("ap", false);
    EXPECT_EQ(cluster_->ExecuteSql("ap-0", {kCountItems}).value().GetInteger(), 0);
  });
}

INSTANTIATE_TEST_SUITE_P(Outages, UnreachableBucket, testing::Bool(),
                         [](const auto& info) { return info.param ? "Dropping" : "Refusing"; });

TEST(StalledRequest, IsNoOutage) {
  RunWithCluster({.regions = {"us", "eu"}, .nodes_per_region = 1}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    cluster.GetBucket("us").SetInterceptor([](const auto& request, RequestBehavior& behavior) {
      if (request.key.contains("catalog/")) behavior.first_byte_delay += 8s;
    });
    ASSERT_OK_AND_ASSIGN(const auto listing, cluster.CallAdministration(
                                                 "eu-0", &Administration::ListDatabases, "", 10));
    EXPECT_EQ(listing.databases.size(), 1);
  });
}

}  // namespace
}  // namespace wakedb
