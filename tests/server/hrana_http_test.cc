#include "runtime/sync.h"
#include "tests/server/node_fixture.h"

namespace wakedb {
namespace {

using testing::HasSubstr;
using testing::MatchesRegex;

class HranaHttpTest : public NodeFixture {
 protected:
  Json OpenStream(const std::vector<Json>& requests = {}) {
    return GetBodyField(SendPipeline(requests), "/baton");
  }

  std::vector<Json> ReadCursor(const std::vector<std::string>& statements, const Json& baton) {
    const Json body = {{"baton", baton}, {"batch", MakeBatch(statements)}};
    cursor_response = SendRequest("POST", "/db/shop/v3/cursor", body.dump());
    std::istringstream text(cursor_response.body);
    std::vector<Json> lines;
    for (std::string line; std::getline(text, line);) lines.push_back(Json::parse(line));
    return lines;
  }

  // That of the last ReadCursor().
  HttpResponse cursor_response;
};

TEST_F(HranaHttpTest, AnswersEveryRequestTypeInOnePipeline) {
  RunWithNodes([&] {
    Json batch = MakeBatch({"INSERT INTO t VALUES (1)", "SELECT 'skipped'", "SELECT 'ran'"});
    batch["steps"][1]["condition"] = {{"type", "ok"}, {"step", 0}};
    batch["steps"][2]["condition"] = {{"type", "error"}, {"step", 0}};
    const HttpResponse response =
        SendPipeline({{{"type", "sequence"}, {"sql", "INSERT INTO t VALUES (1); BEGIN"}},
                      {{"type", "batch"}, {"batch", batch}},
                      {{"type", "describe"}, {"sql", "SELECT n FROM t WHERE n IN (?, :a)"}},
                      MakeExecute("SELEC"),
                      MakeExecute("INSERT INTO t VALUES (?)", {MakeInteger(2)}),
                      {{"type", "get_autocommit"}},
                      MakeClose()});
    EXPECT_EQ(GetBodyField(response, "/baton"), nullptr);
    EXPECT_THAT(GetBodyField(response, "/results/1/response/result/step_errors/0/code").dump(),
                HasSubstr("SQLITE_CONSTRAINT"));
    EXPECT_EQ(GetBodyField(response, "/results/1/response/result/step_results/1"), nullptr);
    EXPECT_EQ(GetBodyField(response, "/results/1/response/result/step_results/2/rows/0/0/value"),
              "ran");
    EXPECT_EQ(GetBodyField(response, "/results/2/response/result"), Json::parse(R"({
      "cols": [{"name": "n", "decltype": "INT"}], "params": [{"name": null}, {"name": ":a"}],
      "is_explain": false, "is_readonly": true})"));
    EXPECT_EQ(GetBodyField(response, "/results/3/type"), "error");
    EXPECT_EQ(GetBodyField(response, "/results/4/response/result/affected_row_count"), 1);
    EXPECT_EQ(GetBodyField(response, "/results/5/response/is_autocommit"), false);
    EXPECT_EQ(CountRows(), 1);  // Closing the stream rolled back.
  });
}

TEST_F(HranaHttpTest, ReturnsExactValues) {
  RunWithNodes([&] {
    EXPECT_THAT(
        ExecuteSql("SELECT 9223372036854775807, -9e999, CAST(x'6100ff' AS TEXT), x'ff', NULL").body,
        HasSubstr(R"([{"type":"integer","value":"9223372036854775807"},)"
                  R"({"type":"float","value":-1e999},{"type":"text","value":"a\u0000)"
                  "\uFFFD"
                  R"("},{"type":"blob","base64":"/w=="},{"type":"null"}])"));
  });
}

TEST_F(HranaHttpTest, ReturnsLargeAndSmallResultsInAnyOrder) {
  RunWithNodes([&] {
    for (int large_mask = 0; large_mask < 16; ++large_mask) {
      const auto get_size = [&](int index) { return (large_mask >> index) % 2 == 1 ? 300000 : 3; };
      const auto make_sql = [&](int index) {
        return fmt::format("SELECT printf('%.*c', {}, '{}')", get_size(index), index);
      };
      const HttpResponse response = SendPipeline(
          {MakeExecute(make_sql(0)),
           {{"type", "batch"}, {"batch", MakeBatch({make_sql(1), "SELEC", make_sql(2)})}},
           MakeExecute(make_sql(3))});
      int index = 0;
      for (const std::string path : {"0/response/result", "1/response/result/step_results/0",
                                     "1/response/result/step_results/2", "2/response/result"}) {
        EXPECT_TRUE(GetBodyField(response, "/results/" + path + "/rows/0/0/value") ==
                    std::string(get_size(index), '0' + index))
            << large_mask << " " << path;
        ++index;
      }
    }
  });
}

TEST_F(HranaHttpTest, FindsDatabaseByPathNamespaceOrHost) {
  RunWithNodes([&] {
    EXPECT_EQ(SendRequest("GET", "/db/shop/v3").status, 200);
    EXPECT_EQ(SendRequest("GET", "/db/shop/v3-protobuf").status, 404);
    EXPECT_TRUE(IsHttpError(SendRequest("GET", "/db/shop/v3/pipeline"), 405, "POST"));
    base_path = "/db/missing/";
    EXPECT_TRUE(IsHttpError(ExecuteSql("SELECT 1"), 404, "missing"));
    for (const char* path : {"/db/", "/"}) {
      base_path = path;
      EXPECT_TRUE(IsHttpError(ExecuteSql("SELECT 1"), 404, "trailing slash"));
    }
    extra_headers = {{"Host", "shop.example.test:8080"}};
    EXPECT_EQ(CountRows(), 0);
    extra_headers = {{"Host", "missing.example.test"}, {"X-Namespace", "shop"}};
    EXPECT_EQ(CountRows(), 0);
    extra_headers = {{"x-namespace", "../shop"}};
    EXPECT_TRUE(IsHttpError(ExecuteSql("SELECT 1"), 400, "database name"));
  });
}

TEST_F(HranaHttpTest, ReportsTokensAndTiming) {
  RunWithNodes([&] {
    const std::string first_token = GetHeader(ExecuteSql("SELECT * FROM t"), "Wakedb-Commit-Token");
    const HttpResponse written = ExecuteSql("INSERT INTO t VALUES (1)");
    const std::string second_token = GetHeader(written, "Wakedb-Commit-Token");
    EXPECT_LT(first_token, second_token);
    EXPECT_THAT(GetHeader(written, "Wakedb-Served-By"),
                MatchesRegex("node=node[01]; region=us; role=primary"));
    ASSERT_EQ(
        SendRequest("POST", "/admin/v1/databases/shop/sleep", R"({"drop_cache":true})").status,
        200);
    extra_headers = {{"Wakedb-Min-Token", second_token}};
    EXPECT_THAT(GetHeader(ExecuteSql("SELECT * FROM t"), "Server-Timing"),
                MatchesRegex("total;dur=[0-9.]+, cpu;dur=[0-9.]+, "
                             "wake;dur=[0-9.]+, pages;dur=[0-9.]+, commit;dur=[0-9.]+, "
                             "rounds;desc=[0-9]+, gets;desc=[1-9][0-9]*, cross-region;desc=0"));
    CommitToken future_token = CommitToken::ParseText(second_token).value();
    ++future_token.lsn;
    EXPECT_TRUE(IsHttpError(ExecuteSql("/*+ min_token=" + future_token.ToString() + " */ SELECT 1"),
                            400, "token"));
  });
}

TEST_F(HranaHttpTest, TransactionContinuesThroughAnyNode) {
  RunWithNodes([&] {
    Json baton = OpenStream({MakeExecute("BEGIN"), MakeStoreSql(1, "INSERT INTO t VALUES (NULL)")});
    for (const size_t index : {1, 0, 1}) {
      node_index = index;
      baton = GetBodyField(SendPipeline({MakeExecuteStored(1)}, baton), "/baton");
    }
    EXPECT_EQ(CountRows(), 0);
    EXPECT_NE(
        GetHeader(SendPipeline({MakeExecute("COMMIT"), MakeClose()}, baton), "Wakedb-Commit-Token"),
        "");
    EXPECT_EQ(CountRows(), 3);
  });
}

TEST_F(HranaHttpTest, BatonIsSingleUseBoundToDatabaseAndExpires) {
  RunWithNodes([&] {
    const Json first_baton = OpenStream({MakeStoreSql(1, "SELECT 1")});
    const Json second_baton = GetBodyField(SendPipeline({}, first_baton), "/baton");
    node_index = 1;
    EXPECT_TRUE(IsHttpError(SendPipeline({}, first_baton), 400, "already used"));
    base_path = "/db/other/";
    EXPECT_TRUE(IsHttpError(SendPipeline({}, second_baton), 400, "not issued"));
    base_path = "/db/shop/";
    SleepFor(options.hrana.stream_idle_timeout + 2s);
    EXPECT_TRUE(IsHttpError(SendPipeline({}, second_baton), 400, "STREAM_EXPIRED"));
  });
}

TEST_F(HranaHttpTest, ConcurrentUsesOfOneBatonExecuteOnce) {
  RunWithNodes([&] {
    const Json baton = OpenStream();
    std::multiset<int> statuses;
    ASSERT_OK(RunConcurrently(3, 3, [&](size_t) {
      statuses.insert(SendPipeline({MakeExecute("INSERT INTO t VALUES (NULL)")}, baton).status);
      return Status();
    }));
    EXPECT_THAT(statuses, testing::ElementsAre(200, 400, 400));
    EXPECT_EQ(CountRows(), 1);
  });
}

TEST_F(HranaHttpTest, StreamWithStoredSqlExpiresWithItsNode) {
  RunWithNodes([&] {
    const Json baton = OpenStream({MakeStoreSql(1, "SELECT 1")});
    nodes[0].process->Kill();
    SleepFor(10s);
    node_index = 1;
    EXPECT_TRUE(IsHttpError(SendPipeline({}, baton), 400, "STREAM_EXPIRED"));
  });
}

TEST_F(HranaHttpTest, RefusedRequestHasNoEffect) {
  options.hrana = {.max_request_bytes = 4000, .max_streams = 4, .max_stored_sql_bytes = 3000};
  RunWithNodes([&] {
    const std::string long_sql(2000, ' ');
    const Json first_baton = OpenStream({MakeStoreSql(1, long_sql)});
    const Json second_baton = OpenStream();
    const HttpResponse refused = SendPipeline({MakeExecute("INSERT INTO t VALUES (1)")});
    EXPECT_TRUE(IsHttpError(refused, 429, "max_streams"));
    EXPECT_EQ(GetHeader(refused, "Retry-After"), "1");
    const std::vector<Json> requests = {MakeStoreSql(1, "INSERT INTO t VALUES (2)"),
                                        MakeExecuteStored(1), MakeStoreSql(2, long_sql)};
    EXPECT_TRUE(IsHttpError(SendPipeline(requests, second_baton), 429, "max_stored_sql_bytes"));
    EXPECT_EQ(CountRows(), 0);
    EXPECT_EQ(SendPipeline({MakeClose()}, first_baton).status, 200);
    EXPECT_EQ(SendPipeline(requests, second_baton).status, 200);
    EXPECT_EQ(CountRows(), 1);
    EXPECT_TRUE(IsHttpError(ExecuteSql(long_sql + long_sql), 413, "4000"));
  });
}

TEST_F(HranaHttpTest, UnansweredCommitHasUnknownOutcome) {
  options.membership.failure_timeout = 1h;
  RunWithNodes([&] {
    const bool is_first_owner =
        GetBodyField(SendRequest("GET", "/admin/v1/databases/shop"), "/owner") == "node0";
    node_index = is_first_owner ? 1 : 0;
    const Json baton = OpenStream({MakeExecute("BEGIN"), MakeExecute("INSERT INTO t VALUES (1)")});
    nodes[1 - node_index].process->SetPaused(true);
    const HttpResponse response = SendPipeline({MakeExecute("COMMIT")}, baton);
    EXPECT_TRUE(IsHttpError(response, 504, "OUTCOME_UNKNOWN"));
    EXPECT_EQ(GetHeader(response, "Retry-After"), "");
  });
}

TEST_F(HranaHttpTest, CursorStreamsThroughAnyNodeAndEndsWithToken) {
  options.database.sql.max_result_bytes = 256 * kKiB;
  RunWithNodes([&] {
    Json baton;
    for (const auto& [index, row_count] : {std::pair(0, 20000), {1, 20000}, {1, 1}}) {
      node_index = index;
      std::vector<Json> lines = ReadCursor({"SELEC", MakeSeriesQuery(row_count)}, baton);
      ASSERT_EQ(lines.size(), row_count + 4);
      EXPECT_EQ(lines[1]["type"], "step_error");
      for (int row = 1; row <= row_count; ++row)
        ASSERT_EQ(lines[row + 2]["row"][0], MakeInteger(row));
      EXPECT_EQ(lines.back()["type"], "step_end");
      EXPECT_OK(CommitToken::ParseText(lines.back().value("commit_token", "")));
      EXPECT_EQ(GetHeader(cursor_response, "Wakedb-Commit-Token"),
                lines.back().value("commit_token", ""));
      baton = lines[0]["baton"];
    }
  });
}

TEST_F(HranaHttpTest, HeadersOfALargeCursorCoverItsWrites) {
  RunWithNodes([&] {
    const std::string insert = "INSERT INTO t VALUES (NULL)";
    for (node_index = 0; node_index < nodes.size(); ++node_index) {
      for (const std::string& last_sql : {std::string("SELECT 1"), insert, std::string("COMMIT")}) {
        const Json baton =
            last_sql == "COMMIT" ? OpenStream({MakeExecute("BEGIN"), MakeExecute(insert)}) : Json();
        const Json last_line = ReadCursor({MakeSeriesQuery(5000), last_sql}, baton).back();
        EXPECT_EQ(GetHeader(cursor_response, "Transfer-Encoding") == "chunked",
                  last_sql == "SELECT 1");
        EXPECT_EQ(GetHeader(cursor_response, "Wakedb-Served-By"),
                  last_line.at("served_by").get<std::string>());
        EXPECT_EQ(GetHeader(cursor_response, "Wakedb-Commit-Token"),
                  GetHeader(ExecuteSql("SELECT 1"), "Wakedb-Commit-Token"));
      }
    }
    node_index = 0;
    EXPECT_EQ(CountRows(), 4);
  });
}

TEST_F(HranaHttpTest, PipelineWithoutStatementsHasATokenAndNeedsADatabase) {
  RunWithNodes([&] {
    const HttpResponse written = SendPipeline({MakeExecute("INSERT INTO t VALUES (1)")});
    for (const HttpResponse& response :
         {SendPipeline({}), SendPipeline({MakeClose()}),
          SendPipeline({MakeClose()}, GetBodyField(written, "/baton"))}) {
      for (const char* name : {"Wakedb-Commit-Token", "Wakedb-Served-By"}) {
        EXPECT_EQ(GetHeader(response, name), GetHeader(written, name));
      }
    }
    extra_headers = {{"Wakedb-Min-Token", CommitToken{{1, 1}, 1}.ToString()}};
    EXPECT_TRUE(IsHttpError(SendPipeline({}), 400, "does not belong"));
    base_path = "/db/missing/";
    EXPECT_TRUE(IsHttpError(SendPipeline({}), 404, "missing"));
    EXPECT_TRUE(
        IsHttpError(SendPipeline({MakeStoreSql(1, "SELECT 1"), MakeClose()}), 404, "missing"));
  });
}

TEST_F(HranaHttpTest, EnforcesTokenScopeOnEachRequestOfStream) {
  RunWithNodes([&] {
    const Json baton = OpenStream({MakeExecute("BEGIN")});
    node_index = 1;
    token = "";
    EXPECT_TRUE(IsHttpError(SendPipeline({}, baton), 401, "no bearer token"));
    EXPECT_TRUE(IsHttpError(SendRequest("GET", "/admin/v1/nodes"), 401, "no bearer token"));
    token = SignClaims({{"id", "other"}});
    EXPECT_TRUE(IsHttpError(SendPipeline({}, baton), 403, "shop"));
    token = SignClaims({{"a", "ro"}, {"exp", GetWallTime().time_since_epoch() / 1s + 5}});
    EXPECT_EQ(
        GetBodyField(SendPipeline({MakeExecute("DROP TABLE t")}, baton), "/results/0/error/code"),
        "SQLITE_READONLY");
    SleepFor(5s);
    EXPECT_TRUE(IsHttpError(ExecuteSql("SELECT 1"), 401, "expired"));
    token = SignClaims(Json::object());
    EXPECT_EQ(CountRows(), 0);
    EXPECT_TRUE(IsHttpError(SendRequest("DELETE", "/admin/v1/databases/shop"), 403, "--admin"));
  });
}

TEST_F(HranaHttpTest, InsecureDevRejectsForeignHostAndOrigin) {
  options.authentication.is_insecure_dev = true;
  extra_headers = {{"Host", "localhost"}};
  RunWithNodes([&] {
    token = "";
    for (const std::string host : {"127.0.0.1:8080", "[::1]:8080", "shop.localhost"}) {
      extra_headers = {{"Host", host}, {"Origin", "http://" + host}};
      EXPECT_EQ(CountRows(), 0);
    }
    for (const std::string host :
         {"example.test", "localhost.example.test", "127.0.0.1.example.test", "null"}) {
      extra_headers = {{"Host", host}};
      EXPECT_TRUE(IsHttpError(ExecuteSql("SELECT 1"), 403, "Host"));
      extra_headers = {{"Host", "localhost"}, {"Origin", "http://" + host}};
      EXPECT_TRUE(IsHttpError(SendRequest("GET", "/admin/v1/nodes"), 403, "Origin"));
    }
  });
}

}  // namespace
}  // namespace wakedb
