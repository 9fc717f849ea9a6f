// What a node corrects or refuses for libsql and @tursodatabase/serverless, and a proxy's
// repetition of their requests.

#include "server/hrana/driver_guards.h"

#include "sql/argument_order_guard.h"
#include "tests/server/node_fixture.h"

namespace wakedb {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view kInsert = "INSERT INTO t VALUES (NULL)";
const Json kGetAutocommit = {{"type", "get_autocommit"}};

class DriverGuardsTest : public NodeFixture {
 protected:
  DriverGuardsTest() { options.hrana.public_url = "https://h"; }

  void UseLibsql() { extra_headers = {{"x-libsql-client-version", "libsql-remote-0.9.30"}}; }

  HttpResponse SendVersion3(const std::vector<Json>& requests, const Json& baton = nullptr) {
    return SendRequest("POST", base_path + "v3/pipeline", MakePipeline(requests, baton).dump());
  }

  // As @tursodatabase/serverless does. Replaces `baton`, and returns the entries.
  std::string SendProbedCursor(const std::string& sql, Json& baton) {
    Json batch = MakeBatch({sql, "SELECT 1"});
    batch["steps"][1]["stmt"]["want_rows"] = false;
    batch["steps"][1]["condition"] = {{"type", "is_autocommit"}};
    const std::string body = SendRequest("POST", base_path + "v3/cursor",
                                         Json{{"baton", baton}, {"batch", batch}}.dump())
                                 .body;
    baton = Json::parse(body.substr(0, body.find('\n'))).at("baton");
    return body;
  }
};

Json MakeDescribe(std::string_view sql) { return {{"type", "describe"}, {"sql", sql}}; }

TEST(LimitClauseTest, HasACommaOnlyAtItsOwnDepth) {
  for (const std::string_view sql :
       {"SELECT 1 limit 1,2", "SELECT (SELECT 1 LIMIT ?, ?)", "SELECT 1 LIMIT max(1, 2), 3",
        "SELECT 1 LIMIT (SELECT 1 LIMIT 1) /* ; */, 2", "SELECT 1; SELECT 1 LIMIT 1, 2"}) {
    EXPECT_TRUE(HasCommaInLimitClause(sql)) << sql;
  }
  for (const std::string_view sql :
       {"SELECT (SELECT 1 LIMIT 1), 2", "SELECT 1 LIMIT max(1, 2) OFFSET 3", "))) LIMIT (",
        "SELECT 'LIMIT 1, 2', \"limit\", :limit, 2 -- LIMIT 1, 2", "SELECT 1 LIMIT 1; SELECT 1, 2",
        "INSERT INTO t SELECT 1 LIMIT 1 RETURNING a, b",
        "INSERT INTO t SELECT 1 LIMIT 1 ON CONFLICT DO UPDATE SET a = 1, b = 2"}) {
    EXPECT_FALSE(HasCommaInLimitClause(sql)) << sql;
  }
}

TEST(ParameterNumberTest, MustEqualTheIndexOfANamedParameter) {
  const auto is_misnumbered = [](std::string sql, int64_t last_value = 3) {
    return HasMisnumberedParameter(
        {.sql = std::move(sql), .positional_arguments = {int64_t{1}, int64_t{1}, last_value}});
  };
  for (const char* sql : {"$2, $1, $3", ":1, :3, :2", "?, @1, ?", "?2, $1", "$1, :1, ?"})
    EXPECT_TRUE(is_misnumbered(sql)) << sql;
  for (const char* sql :
       {"$1, $2, $1, $3", "?3, ?2, ?1", "?, $2, :name", "?2, $3", "'$2', ?, ?, ?"})
    EXPECT_FALSE(is_misnumbered(sql)) << sql;
  EXPECT_FALSE(is_misnumbered("$2, $1, $3", /*last_value=*/1));
}

TEST_F(DriverGuardsTest, RefusedStepsKeepTheirTransaction) {
  RunWithNodes([&] {
    Json baton = GetBodyField(SendVersion3({MakeExecute("BEGIN"), MakeExecute(kInsert)}), "/baton");
    Json batch = MakeBatch({"INSERT INTO t VALUES ($2 - $1)"});
    batch["steps"][0]["stmt"]["args"] = {MakeInteger(1), MakeInteger(2)};
    HttpResponse response =
        SendVersion3({{{"type", "batch"}, {"batch", batch}}, kGetAutocommit}, baton);
    EXPECT_EQ(GetBodyField(response, "/results/0/response/result/step_errors/0/message"),
              kMisnumberedParameterMessage);
    const Json describe = MakeDescribe("SELECT n FROM t LIMIT 1, 2");
    response = SendVersion3({describe}, GetBodyField(response, "/baton"));
    EXPECT_EQ(GetBodyField(response, "/results/0/type"), "ok");
    UseLibsql();
    response = SendVersion3({describe}, GetBodyField(response, "/baton"));
    EXPECT_THAT(GetBodyField(response, "/results/0/error/message").dump(), HasSubstr("swaps"));
    SendVersion3({MakeExecute("COMMIT")}, GetBodyField(response, "/baton"));
    EXPECT_EQ(CountRows(), 1);
  });
}

TEST_F(DriverGuardsTest, HintThatLibsqlDescribesLowersTheDefaultBoundOfItsUrl) {
  RunWithNodes([&] {
    const std::string min_token = GetHeader(ExecuteSql(kInsert), "Wakedb-Commit-Token");
    UseLibsql();
    const auto expect_segments = [&](const std::string& hint, const std::string& expected) {
      const Json url =
          GetBodyField(SendVersion3({MakeDescribe("/*+ " + hint + " */ SELECT 1")}), "/base_url");
      EXPECT_THAT(url.get<std::string>(), StartsWith("https://h/db/shop/" + expected + "stream/"));
    };
    expect_segments("max_staleness_ms=0", "");
    base_path += "max-staleness-ms/500/extended-error-codes/";
    expect_segments("max_staleness_ms=900", "max-staleness-ms/500/extended-error-codes/");
    expect_segments("max_staleness_ms=20", "max-staleness-ms/20/extended-error-codes/");
    expect_segments("min_token=" + min_token, "max-staleness-ms/0/extended-error-codes/");
    base_path = "/db/shop/";
    token = SignClaims({{"max_staleness_ms", 500}});
    expect_segments("max_staleness_ms=0", "max-staleness-ms/0/");
  });
}

TEST_F(DriverGuardsTest, CursorOfLibsqlBeginsNoTransaction) {
  RunWithNodes([&] {
    UseLibsql();
    const auto send_cursor = [&](const std::string& sql, const Json& baton) {
      const Json body = {{"baton", baton}, {"batch", MakeBatch({sql})}};
      return SendRequest("POST", base_path + "v3/cursor", body.dump());
    };
    for (const char* sql : {"BEGIN IMMEDIATE", "SAVEPOINT s"}) {
      const Json baton = GetBodyField(SendVersion3({MakeDescribe(sql)}), "/baton");
      EXPECT_TRUE(IsHttpError(send_cursor(sql, baton), 400, "does not notice a transaction"));
      EXPECT_EQ(send_cursor(std::string(kInsert), baton).status, 200);
    }
    EXPECT_EQ(CountRows(), 2);
    const Json baton = GetBodyField(SendVersion3({MakeExecute("BEGIN")}), "/baton");
    EXPECT_THAT(send_cursor("SAVEPOINT s", baton).body, HasSubstr("step_end"));
  });
}

TEST_F(DriverGuardsTest, OneRollbackSucceedsAfterAConflictOnAnyNode) {
  RunWithNodes([&] {
    for (const size_t rollback_node_index : {0, 1}) {
      node_index = 0;
      Json baton;
      for (const char* sql :
           {"BEGIN CONCURRENT", "SELECT count(*) FROM t", "INSERT INTO t VALUES (NULL)"})
        SendProbedCursor(sql, baton);
      ExecuteSql(kInsert);
      EXPECT_THAT(SendProbedCursor("COMMIT", baton), HasSubstr("SQLITE_BUSY_SNAPSHOT"));
      baton = GetBodyField(SendVersion3({kGetAutocommit}, baton), "/baton");
      node_index = rollback_node_index;
      EXPECT_THAT(SendProbedCursor("ROLLBACK", baton), Not(HasSubstr("error")));
      EXPECT_THAT(SendProbedCursor("ROLLBACK", baton), HasSubstr("no transaction is active"));
    }
  });
}

TEST_F(DriverGuardsTest, BatonOfAStoppedNodeRunsOneWrite) {
  RunWithNodes([&] {
    node_index = 1;
    const Json baton = GetBodyField(SendPipeline({MakeExecute("SELECT 1")}), "/baton");
    nodes[1].should_drain = true;
    while (!nodes[1].is_drained) SleepFor(1s);
    nodes[1].process->SetPaused(true);
    SleepFor(10s);
    node_index = 0;
    EXPECT_EQ(SendPipeline({MakeExecute(kInsert)}, baton).status, 200);
    EXPECT_TRUE(IsHttpError(SendPipeline({MakeExecute(kInsert)}, baton), 400, "already used"));
    EXPECT_EQ(CountRows(), 1);
  });
}

TEST_F(DriverGuardsTest, WriteIsNotRepeatedAfterItsNodeHasStopped) {
  // One of the two nodes is also the primary.
  for (const size_t stream_node_index : {0, 1}) {
    nodes = {};
    node_index = 0;
    RunWithNodes([&] {
      UseLibsql();
      node_index = stream_node_index;
      const Json baton = GetBodyField(SendVersion3({MakeExecute("SELECT 1")}), "/baton");
      EXPECT_EQ(SendVersion3({MakeExecute(kInsert)}, baton).status, 200);
      nodes[node_index].process->SetPaused(true);
      SleepFor(10s);
      node_index = 1 - node_index;
      const HttpResponse response = SendVersion3({MakeExecute(kInsert)}, baton);
      EXPECT_EQ(GetBodyField(response, "/results/0/error/code"), "OUTCOME_UNKNOWN");
      EXPECT_EQ(CountRows(), 1);
      // The driver continues with the baton of the refusal.
      SendVersion3({MakeExecute(kInsert)}, GetBodyField(response, "/baton"));
      EXPECT_EQ(CountRows(), 2);
    });
  }
}

TEST_F(DriverGuardsTest, UsedBatonIsRefusedAfterItsStreamHasExpired) {
  // With the second node, the write moves the stream, which closes it on the first.
  for (const size_t write_node_index : {0, 1}) {
    nodes = {};
    node_index = 0;
    RunWithNodes([&] {
      const Json used_baton = GetBodyField(SendVersion3({MakeExecute("SELECT 1")}), "/baton");
      node_index = write_node_index;
      const Json baton = GetBodyField(SendVersion3({MakeExecute(kInsert)}, used_baton), "/baton");
      SleepFor(RecentRequests::kRetentionTime - 10s);
      // The key of its commit would give OUTCOME_UNKNOWN, but can be evicted.
      for (node_index = 0; node_index < 2; ++node_index) {
        EXPECT_EQ(GetBodyField(SendVersion3({MakeExecute(kInsert)}, used_baton), "/code"),
                  "STREAM_EXPIRED");
      }
      node_index = write_node_index;
      EXPECT_EQ(SendVersion3({MakeExecute(kInsert)}, baton).status, 200);
      EXPECT_EQ(CountRows(), 2);
    });
  }
}

TEST_F(DriverGuardsTest, BatonOfALostTransactionRunsOneWriteOnAllNodes) {
  RunWithNodes([&] {
    // Enough streams for each node to record some batons.
    for (int expected_count = 1; expected_count <= 8; ++expected_count) {
      const Json used_baton = GetBodyField(SendVersion3({MakeExecute("BEGIN")}), "/baton");
      SendVersion3({MakeExecute("SELECT 1")}, used_baton);
      const Json baton = GetBodyField(
          SendVersion3({MakeExecute("SELECT 1"), kGetAutocommit}, used_baton), "/baton");
      const std::vector requests = {MakeExecute("ROLLBACK"), MakeExecute(kInsert)};
      EXPECT_EQ(SendVersion3(requests, baton).status, 200);
      for (int repetition_index = 0; repetition_index < 2; ++repetition_index) {
        node_index = 1 - node_index;
        EXPECT_TRUE(IsHttpError(SendVersion3(requests, baton), 400, "already used"));
      }
      EXPECT_EQ(CountRows(), expected_count);
    }
  });
}

}  // namespace
}  // namespace wakedb
