#include "tests/server/node_fixture.h"

namespace wakedb {
namespace {

class AdminTest : public NodeFixture {
 protected:
  HttpResponse SendAdmin(std::string_view method, const std::string& path,
                         std::string_view body = "") {
    return SendRequest(method, "/admin/v1/" + path, body);
  }
};

TEST_F(AdminTest, ManagesDatabaseLifecycle) {
  RunWithNodes([&] {
    EXPECT_TRUE(IsHttpError(SendAdmin("PUT", "databases/shop"), 409, "ALREADY_EXISTS"));
    EXPECT_EQ(GetBodyField(SendAdmin("GET", "databases/shop"), "/state"), "awake");
    EXPECT_EQ(GetBodyField(SendAdmin("PATCH", "databases/shop", R"({"max_size_bytes":1048576})"),
                           "/max_size_bytes"),
              1048576);
    EXPECT_EQ(SendAdmin("POST", "databases/shop/sleep").status, 200);
    const HttpResponse sleeping = SendAdmin("GET", "databases/shop");
    EXPECT_EQ(GetBodyField(sleeping, "/state"), "sleeping");
    EXPECT_EQ(GetBodyField(sleeping, "/owner"), nullptr);
    extra_headers = {{"If-Match", R"("1")"}};
    EXPECT_TRUE(IsHttpError(SendAdmin("DELETE", "databases/shop"), 412, "If-Match"));
    extra_headers.clear();
    EXPECT_EQ(SendAdmin("DELETE", "databases/shop").status, 200);
    EXPECT_TRUE(IsHttpError(SendAdmin("GET", "databases/shop"), 404, "shop"));
    EXPECT_TRUE(IsHttpError(SendAdmin("GET", "databases/shop/export"), 404, "shop"));
    EXPECT_TRUE(IsHttpError(ExecuteSql("SELECT 1"), 404, "shop"));
  });
}

TEST_F(AdminTest, ExportsImportsForksAndLists) {
  RunWithNodes([&] {
    const std::string commit_token =
        GetHeader(ExecuteSql("INSERT INTO t VALUES (1), (2)"), "Wakedb-Commit-Token");
    const HttpResponse file = SendAdmin("GET", "databases/shop/export");
    EXPECT_EQ(GetHeader(file, "Wakedb-Commit-Token"), commit_token);
    EXPECT_EQ(GetBodyField(SendAdmin("POST", "databases/shop/verify"), ""),
              (Json{{"name", "shop"},
                    {"token", commit_token},
                    {"size_bytes", file.body.size()},
                    {"damaged_wake_packs", Json::array()}}));
    EXPECT_EQ(SendAdmin("POST", "databases/shop/verify?history=false").status, 200);
    EXPECT_TRUE(IsHttpError(SendAdmin("POST", "databases/shop/verify?history=0"), 400, "history"));
    EXPECT_EQ(SendAdmin("POST", "databases/copy/import?primary_region=us", file.body).status, 201);
    EXPECT_EQ(SendAdmin("POST", "databases/truncated/import", file.body.substr(0, 5000)).status,
              400);
    EXPECT_EQ(SendAdmin("PUT", "databases/fork", R"({"fork_from":{"database":"copy"}})").status,
              201);
    base_path = "/db/fork/";
    EXPECT_EQ(CountRows(), 2);

    const HttpResponse first_page = SendAdmin("GET", "databases?limit=2");
    EXPECT_EQ(GetBodyField(first_page, "/databases/1/name"), "fork");
    const std::string cursor = GetBodyField(first_page, "/next_cursor");
    const HttpResponse last_page = SendAdmin("GET", "databases?cursor=" + cursor);
    EXPECT_EQ(GetBodyField(last_page, "/databases").size(), 1);
    EXPECT_EQ(GetBodyField(last_page, "/next_cursor"), nullptr);
  });
}

TEST_F(AdminTest, StoresCachePolicy) {
  RunWithNodes([&] {
    const auto get_policy = [&](std::string_view method, const std::string& path,
                                std::string_view body = "") {
      return GetBodyField(SendAdmin(method, "databases/" + path, body), "/cache_policy");
    };
    EXPECT_EQ(get_policy("GET", "shop"), "auto");
    EXPECT_EQ(get_policy("PATCH", "shop", R"({"cache_policy":"never"})"), "never");
    EXPECT_EQ(ExecuteSql("INSERT INTO t VALUES (1)").status, 200);
    EXPECT_EQ(get_policy("PATCH", "shop", R"({"max_size_bytes":1048576})"), "never");
    EXPECT_EQ(get_policy("PUT", "fork", R"({"fork_from":{"database":"shop"}})"), "never");
    EXPECT_EQ(get_policy("PUT", "new", R"({"cache_policy":"always"})"), "always");
    EXPECT_EQ(get_policy("POST", "copy/import?cache_policy=always",
                         SendAdmin("GET", "databases/shop/export").body),
              "always");
    EXPECT_EQ(SendAdmin("POST", "databases/shop/sleep", R"({"drop_cache":"memory"})").status, 200);
    EXPECT_TRUE(IsHttpError(SendAdmin("POST", "databases/shop/sleep", R"({"drop_cache":"disk"})"),
                            400, "drop_cache"));
    EXPECT_EQ(get_policy("GET", "shop"), "never");
  });
}

TEST_F(AdminTest, StoresTransactionMode) {
  RunWithNodes([&] {
    const auto get_mode = [&](std::string_view method, const std::string& path,
                              std::string_view body = "") {
      return GetBodyField(SendAdmin(method, "databases/" + path, body), "/transaction_mode");
    };
    EXPECT_EQ(get_mode("GET", "shop"), "locking");
    EXPECT_EQ(get_mode("PATCH", "shop", R"({"transaction_mode":"concurrent"})"), "concurrent");
    EXPECT_EQ(get_mode("PUT", "fork", R"({"fork_from":{"database":"shop"}})"), "concurrent");
    EXPECT_TRUE(IsHttpError(SendAdmin("PATCH", "databases/shop", R"({"transaction_mode":"on"})"),
                            400, "locking, concurrent"));
  });
}

TEST_F(AdminTest, ErrorsNameTheInvalidInput) {
  RunWithNodes([&] {
    const std::pair<std::string_view, std::string_view> cases[] = {
        {"{\xff", "not JSON"},
        {"[]", "JSON object"},
        {R"({"primary_regoin":"us"})", "primary_regoin"},
        {R"({"max_size_bytes":-1})", "max_size_bytes"},
        {R"({"cache_policy":"on"})", "auto, always, never"},
        {R"({"fork_from":{"database":"shop","time":1}})", "time"},
        {R"({"fork_from":{"database":"a/b"}})", "database name"},
        {R"({"fork_from":{"database":"shop","token":"7"}})", "commit token"},
        {R"({"fork_from":{"database":"shop","timestamp":"2030-01-01T00:00:00"}})", "time zone"}};
    for (const auto& [body, expected] : cases) {
      EXPECT_TRUE(IsHttpError(SendAdmin("PUT", "databases/new", body), 400, expected));
    }
    EXPECT_TRUE(IsHttpError(SendAdmin("GET", "databases?limt=1"), 400, "limt"));
    EXPECT_TRUE(IsHttpError(SendAdmin("GET", "databases?limit=0"), 400, "limit"));
    EXPECT_TRUE(IsHttpError(SendAdmin("GET", "databases/shop/sleep"), 405, "POST"));
    EXPECT_TRUE(IsHttpError(SendAdmin("GET", "databases/shop/slep"), 404, "slep"));
  });
}

TEST_F(AdminTest, ServesMetrics) {
  RunWithNodes([&] {
    EXPECT_THAT(SendRequest("GET", "/metrics").body,
                testing::ContainsRegex(R"(wakedb_requests_total\{endpoint="pipeline"\} [1-9])"));
  });
}

TEST_F(AdminTest, DrainFailsReadinessAndKeepsServingUntilItEnds) {
  options.drain_delay = 2s;
  RunWithNodes([&] {
    const size_t owner_index =
        GetBodyField(SendAdmin("GET", "databases/shop"), "/owner") == "node0" ? 0 : 1;
    node_index = owner_index;
    EXPECT_EQ(SendRequest("GET", "/readyz").status, 200);
    nodes[owner_index].should_drain = true;
    for (int count = 0; count < 20; ++count)
      EXPECT_EQ(ExecuteSql("INSERT INTO t VALUES (NULL)").status, 200);
    EXPECT_TRUE(IsHttpError(SendRequest("GET", "/readyz"), 503, "draining"));
    EXPECT_EQ(SendRequest("GET", "/healthz").status, 200);
    SleepFor(5s);
    ASSERT_TRUE(nodes[owner_index].is_drained);
    node_index = 1 - owner_index;
    EXPECT_EQ(GetBodyField(SendAdmin("GET", "nodes"), fmt::format("/nodes/{}/state", owner_index)),
              "down");
    EXPECT_EQ(CountRows(), 20);
  });
}

TEST_F(AdminTest, ImportsTheExportOfAnEmptyDatabase) {
  RunWithNodes([&] {
    ASSERT_EQ(SendAdmin("PUT", "databases/empty").status, 201);
    const HttpResponse file = SendAdmin("GET", "databases/empty/export");
    ASSERT_EQ(SendAdmin("POST", "databases/copy/import", file.body).status, 201);
    base_path = "/db/copy/";
    ExecuteSql("CREATE TABLE t AS SELECT 1");
    EXPECT_EQ(CountRows(), 1);
    EXPECT_EQ(GetBodyField(ExecuteSql("PRAGMA integrity_check"),
                           "/results/0/response/result/rows/0/0/value"),
              "ok");
  });
}

}  // namespace
}  // namespace wakedb
