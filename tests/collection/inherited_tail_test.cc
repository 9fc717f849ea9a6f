#include "tests/collection/collection_fixture.h"

namespace wakedb {
namespace {

// Database "db" has two rows. Both commits are only in its inherited tail, and `token` names the
// first.
void RunWithInheritedTail(
    const std::function<void(CollectionFixture&, const CommitToken& token)>& test) {
  TestClusterOptions options = MakeShortPeriodOptions();
  options.regions = {"us", "eu"};
  options.nodes_per_region = 1;
  options.database.flush_interval = options.database.idle_timeout = 1h;
  options.database.collection.retention_period = 1min;
  const auto run_test = [&](CollectionFixture& fixture) {
    ASSERT_OK(fixture.cluster.CreateItemsDatabase("us-0"));
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.ExecuteSql("db", kInsertItem));
    ASSERT_OK(fixture.ExecuteSql("db", kInsertItem));
    fixture.cluster.KillNode("us-0");
    // A collector that still sees the failed owner puts the database to sleep, which flushes it.
    const auto takeover = std::make_shared<Future<bool>>();
    fixture.cluster.GetBucket("us").SetInterceptor([takeover](const auto& request, auto&) {
      if (request.priority == StorePriority::kBackground) takeover->WaitForValue();
    });
    fixture.cluster.StartNode("us-0");
    ASSERT_OK(fixture.ExecuteSql("db", kCountItems));
    takeover->SetValue(true);
    ASSERT_TRUE(fixture.GetManifest("db").inherited_tail);
    test(fixture, token);
  };
  RunWithFixture(run_test, options);
}

int64_t CountItems(CollectionFixture& fixture, const std::string& name) {
  return TestCluster::Client(fixture.cluster, "us-0", name)
      .ExecuteSql({kCountItems})
      .value()
      .GetInteger();
}

TEST(InheritedTail, IsInAFork) {
  RunWithInheritedTail([](CollectionFixture& fixture, const CommitToken& token) {
    ASSERT_OK(fixture.ForkDatabase("fork", {"db", token}));
    EXPECT_EQ(CountItems(fixture, "fork"), 1);
  });
}

TEST(InheritedTail, IsRestorableInPlace) {
  RunWithInheritedTail([](CollectionFixture& fixture, const CommitToken& token) {
    ASSERT_OK(fixture.cluster.CallAdministration("eu-0", &Administration::RestoreDatabase,
                                                 ForkSource{"db", token}));
    EXPECT_EQ(CountItems(fixture, "db"), 1);
  });
}

TEST(InheritedTail, IsInAnUndeletedDatabase) {
  RunWithInheritedTail([](CollectionFixture& fixture, const CommitToken&) {
    ASSERT_OK(fixture.DeleteDatabase("db"));
    ASSERT_OK(fixture.cluster.CallAdministration("eu-0", &Administration::UndeleteDatabase,
                                                 UndeleteRequest{{"db"}}));
    EXPECT_EQ(CountItems(fixture, "db"), 2);
  });
}

TEST(InheritedTail, IsInARelocatedDatabase) {
  RunWithInheritedTail([](CollectionFixture& fixture, const CommitToken&) {
    ASSERT_OK(fixture.cluster.CallAdministration("us-0", &Administration::UpdateDatabase, "db",
                                                 DatabaseSettings{"eu"}));
    SleepFor(1min);
    fixture.ExpectNoDatabaseObjects();
    EXPECT_EQ(CountItems(fixture, "db"), 2);
  });
}

TEST(InheritedTail, SurvivesGarbageCollection) {
  RunWithInheritedTail([](CollectionFixture& fixture, const CommitToken&) {
    WaitForCollection();
    ASSERT_TRUE(fixture.GetManifest("db").inherited_tail);
    fixture.cluster.KillNode("us-0");
    fixture.cluster.StartNode("us-0");
    EXPECT_EQ(CountItems(fixture, "db"), 2);
  });
}

}  // namespace
}  // namespace wakedb
