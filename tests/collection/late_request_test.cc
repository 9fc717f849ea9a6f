#include "tests/collection/collection_fixture.h"

namespace wakedb {
namespace {

template <typename Method, typename... Arguments>
auto CallWithConditions(CollectionFixture& fixture, const std::string& node_id,
                        const RequestConditions& conditions, Method method,
                        const Arguments&... arguments) {
  return fixture.cluster.CallService(node_id, [&](DatabaseService& service) {
    return std::invoke(method, service.GetAdministration().BindConditions(conditions),
                       arguments...);
  });
}

TEST(LateRequest, CancelledRequestChangesNothing) {
  RunWithFixture(
      [](CollectionFixture& fixture) {
        ASSERT_OK(fixture.CreateDatabase("db"));
        ASSERT_OK(fixture.DeleteDatabase("db"));
        ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.CreateDatabase("db"));
        ASSERT_OK(fixture.UpdateRow("db"));
        ASSERT_OK(fixture.SleepDatabase("db"));
        const uint64_t revision = fixture.GetManifest("db").revision;
        const std::stop_source source;
        source.request_stop();
        const auto expect_refusal = [&](auto method, const auto&... arguments) {
          const auto result =
              CallWithConditions(fixture, "us-0", {source.get_token()}, method, arguments...);
          ASSERT_FALSE(result);
          EXPECT_TRUE(result.error().message.contains("cancelled")) << result.error().message;
        };
        expect_refusal(&Administration::DeleteDatabase, "db");
        expect_refusal(&Administration::DeleteAndPurgeDatabase, "db");
        expect_refusal(&Administration::PurgeDeletedDatabases, "db", std::nullopt);
        expect_refusal(&Administration::RestoreDatabase, ForkSource{"db", token});
        expect_refusal(&Administration::UpdateDatabase, "db",
                       DatabaseSettings{.max_size_bytes = 1});
        expect_refusal(&Administration::RevokeTokens, "db");
        EXPECT_EQ(fixture.GetManifest("db").revision, revision);
        EXPECT_EQ(fixture.ListPaths("deleted/").size(), 1);
      },
      {});
}

TEST(LateRequest, DeletionWithAnIdSkipsTheNextDatabaseOfTheName) {
  RunWithFixture([](CollectionFixture& fixture) {
    ASSERT_OK_AND_ASSIGN(const CommitToken token, fixture.CreateDatabase("db"));
    const RequestConditions conditions{.database_id = token.database_id};
    ASSERT_OK(CallWithConditions(fixture, "us-0", conditions,
                                 &Administration::DeleteAndPurgeDatabase, "db"));
    ASSERT_OK(fixture.CreateDatabase("db"));
    const auto expect_not_found = [&](auto method) {
      EXPECT_ERROR(CallWithConditions(fixture, "us-0", conditions, method, "db"),
                   ErrorCode::kNotFound, token.database_id.ToString());
    };
    expect_not_found(&Administration::DeleteDatabase);
    expect_not_found(&Administration::DeleteAndPurgeDatabase);
    EXPECT_OK(fixture.UpdateRow("db"));
  });
}

TEST(LateRequest, RestoreThatIsCancelledWhileItWaitsForTheWriteLockCommitsNothing) {
  RunWithFixture(
      [](CollectionFixture& fixture) {
        TestCluster& cluster = fixture.cluster;
        ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
        const DatabaseStatus status = cluster.InspectDatabase("us-0");
        TestCluster::Client writer(cluster, "us-0", "db");
        ASSERT_OK(writer.ExecuteSql({"BEGIN IMMEDIATE", kInsertItem}));
        const std::stop_source source;
        TaskGroup group;
        group.SpawnTask([&] {
          EXPECT_ERROR(
              CallWithConditions(fixture, cluster.GetOtherNodeId(status.owner_node_id.value()),
                                 {source.get_token()}, &Administration::RestoreDatabase,
                                 ForkSource{"db", status.token}),
              ErrorCode::kUnavailable, "cancelled");
        });
        SleepFor(1s);
        source.request_stop();
        SleepFor(100ms);
        ASSERT_OK(writer.ExecuteSql({"COMMIT"}));
        group.JoinAll();
        ASSERT_OK_AND_ASSIGN(const QueryResult result, cluster.ExecuteSql("us-0", {kCountItems}));
        EXPECT_EQ(result.GetInteger(), 1);
      },
      {});
}

TEST(LateRequest, StatusWithoutTheOwnersAnswerHasNoCurrentToken) {
  RunWithCluster({}, [](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    const DatabaseStatus status = cluster.InspectDatabase("us-0");
    EXPECT_TRUE(status.has_current_token);
    const std::string owner_id = status.owner_node_id.value();
    cluster.KillNode(owner_id);
    EXPECT_FALSE(cluster.InspectDatabase(cluster.GetOtherNodeId(owner_id)).has_current_token);
  });
}

}  // namespace
}  // namespace wakedb
