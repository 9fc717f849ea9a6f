#include "tests/server/node_fixture.h"

namespace wakedb {
namespace {

class TopStatementsTest : public NodeFixture {
 protected:
  HttpResponse RequestTop(const std::string& query = "") {
    SleepFor(1s);  // The endpoint's rate limit.
    return SendRequest("GET", base_path + "top-statements" + query);
  }
};

TEST_F(TopStatementsTest, ListsStatementsWithoutValuesOnEveryNodeAfterASleep) {
  RunWithNodes([&] {
    for (int index = 0; index < 10; ++index)
      SendPipeline(
          {MakeExecute("INSERT INTO t VALUES (?)", {MakeInteger(123456 + index)}), MakeClose()});
    for (int index = 0; index < 3; ++index)
      ExecuteSql(fmt::format("SELECT max(n + 0), 'secret' /* secret */, {} FROM t", index));
    ASSERT_EQ(SendRequest("POST", "/admin/v1/databases/shop/sleep").status, 200);
    token = SignClaims({{"id", "shop"}, {"a", "ro"}});
    for (node_index = 0; node_index < nodes.size(); ++node_index) {
      const Json reads = GetBodyField(RequestTop("?sort=rows_read&limit=1"), "/statements");
      ASSERT_EQ(reads.size(), 1);
      EXPECT_EQ(reads[0]["sql"], "SELECT max(n + ?), ? , ? FROM t");
      EXPECT_EQ(reads[0]["executions"], 3);
      EXPECT_EQ(reads[0]["rows_read"], 30);
      const HttpResponse writes = RequestTop("?sort=rows_written");
      EXPECT_EQ(GetBodyField(writes, "/statements/0/sql"), "INSERT INTO t VALUES (?)");
      EXPECT_EQ(GetBodyField(writes, "/statements/0/rows_written"), 10);
      EXPECT_EQ(GetBodyField(writes, "/missing_nodes"), Json::array());
    }
  });
}

TEST_F(TopStatementsTest, IncludesAStatementThatIsRunningOrHasTimedOut) {
  options.database.sql.write_statement_timeout = 3s;
  RunWithNodes([&] {
    TaskGroup writer;
    writer.SpawnTask([&] { ExecuteSql(kEndlessInsert); });
    const Json running = GetBodyField(RequestTop(), "/statements/0");
    EXPECT_EQ(running["executions"], 0);
    EXPECT_GT(running["duration_ms"], 500);
    writer.JoinAll();
    const Json ended = GetBodyField(RequestTop(), "/statements/0");
    EXPECT_EQ(ended["executions"], 1);
    EXPECT_NEAR(ended["duration_ms"].get<double>(), 3000, 100);
  });
}

TEST_F(TopStatementsTest, ShowsNothingOfAnotherOrAnEarlierDatabase) {
  RunWithNodes([&] {
    const std::string admin_token = token;
    const std::string old_token = SignClaims({{"id", "shop"}});
    token = SignClaims({{"id", "other"}});
    EXPECT_EQ(RequestTop().status, 403);
    token = admin_token;
    ASSERT_EQ(SendRequest("DELETE", "/admin/v1/databases/shop").status, 200);
    EXPECT_EQ(RequestTop().status, 404);
    ASSERT_EQ(SendRequest("PUT", "/admin/v1/databases/shop").status, 201);
    EXPECT_EQ(GetBodyField(RequestTop(), "/statements"), Json::array());
    token = old_token;
    EXPECT_EQ(RequestTop().status, 401);
  });
}

TEST_F(TopStatementsTest, RefusesInvalidAndFrequentRequests) {
  RunWithNodes([&] {
    for (const char* query : {"?sort=sql", "?limit=0", "?limit=101", "?limit=x", "?other=1"})
      EXPECT_EQ(RequestTop(query).status, 400) << query;
    for (const int expected_status : {200, 200, 200, 429})
      EXPECT_EQ(SendRequest("GET", base_path + "top-statements").status, expected_status);
  });
}

}  // namespace
}  // namespace wakedb
