#include "tests/server/node_fixture.h"

namespace wakedb {
namespace {

class AdminSettingsTest : public NodeFixture {
 protected:
  HttpResponse SendAdmin(std::string_view method, const std::string& path,
                         std::string_view body = "") {
    return SendRequest(method, "/admin/v1/" + path, body);
  }

  std::vector<std::string> ListNames(const std::string& path) {
    std::vector<std::string> names;
    for (const Json& database : GetBodyField(SendAdmin("GET", path), "/databases"))
      names.push_back(database.at("name"));
    return names;
  }
};

TEST_F(AdminSettingsTest, StoresShowsAndResetsEachSetting) {
  RunWithNodes([&] {
    const Json settings = Json::parse(R"({
        "allowed_regions": ["us"], "idle_timeout_ms": 1500, "retention_period_ms": 0,
        "delete_protection": true, "expires_at": "2999-01-31T08:00:00.000000Z", "read_only": true,
        "max_requests_per_second": 500, "labels": {"a/b": "x:\"y", "c": ""}, "backup": false})");
    const Json defaults = GetBodyField(SendAdmin("GET", "databases/shop"), "");
    const std::string file = SendAdmin("GET", "databases/shop/export").body;
    Json nulls;
    for (const HttpResponse& response :
         {SendAdmin("PUT", "databases/new", settings.dump()),
          SendAdmin("POST", "databases/copy/import?settings=" + EncodePercent(settings.dump()),
                    file),
          SendAdmin("PATCH", "databases/shop", settings.dump()),
          SendAdmin("PATCH", "databases/shop", "{}"), SendAdmin("GET", "databases/shop")}) {
      for (const auto& [name, value] : settings.items()) {
        EXPECT_EQ(GetBodyField(response, "/" + name), value);
        nulls[name] = nullptr;
      }
    }
    EXPECT_THAT(ListNames("databases?prefix=s&region=us&label=" + EncodePercent("a/b:x:\"y")),
                testing::ElementsAre("shop"));
    EXPECT_THAT(ListNames("databases?label=c:x"), testing::IsEmpty());
    EXPECT_THAT(ListNames("monthly-usage?label=c:"), testing::ElementsAre("shop"));
    EXPECT_EQ(GetBodyField(ExecuteSql("INSERT INTO t VALUES (1)"), "/results/0/error/code"),
              "SQLITE_READONLY");
    EXPECT_TRUE(IsHttpError(SendAdmin("DELETE", "databases/shop"), 409, "DELETE_PROTECTED"));
    const HttpResponse reset = SendAdmin("PATCH", "databases/shop", nulls.dump());
    for (const auto& [name, value] : settings.items()) {
      EXPECT_EQ(GetBodyField(reset, "/" + name), defaults.at(name));
      EXPECT_NE(value, defaults.at(name));
    }
  });
}

TEST_F(AdminSettingsTest, RefusesARepeatedParameterOrKey) {
  RunWithNodes([&] {
    for (const HttpResponse& response :
         {SendAdmin("GET", "databases?label=env:preview&label=team:shop"),
          SendAdmin("GET", "monthly-usage?prefix=a&prefix=s"),
          SendAdmin("DELETE", "databases/shop?purge=false&purge=true"),
          SendAdmin("POST", "jobs",
                    R"({"kind": "delete", "selector": {"prefix": "x", "prefix": "s"}})")}) {
      EXPECT_EQ(response.status, 400);
      EXPECT_THAT(response.body, testing::HasSubstr("is repeated"));
    }
    EXPECT_THAT(ListNames("databases"), testing::Contains("shop"));
  });
}

TEST_F(AdminSettingsTest, RefusesDeeplyNestedJson) {
  RunWithNodes([&] {
    const auto nest_arrays = [](size_t depth) {
      return std::string(depth, '[') + std::string(depth, ']');
    };
    const std::string settings = R"({"labels": )" + nest_arrays(1000) + "}";
    for (const HttpResponse& response :
         {SendAdmin("POST", "jobs",
                    R"({"kind": "delete", "selector": {"labels": )" + nest_arrays(100'000) + "}}"),
          SendAdmin("PATCH", "databases/shop", settings),
          SendAdmin("POST", "databases/copy/import?settings=" + EncodePercent(settings))}) {
      EXPECT_EQ(response.status, 400);
      EXPECT_THAT(response.body, testing::HasSubstr("nested deeper than 64 levels"));
    }
  });
}

TEST_F(AdminSettingsTest, NamesTheFieldOfAnInvalidValue) {
  RunWithNodes([&] {
    Json many_labels;
    for (int index = 0; index < 17; ++index) many_labels[std::to_string(index)] = "";
    const std::pair<std::string, std::vector<Json>> cases[] = {
        {"allowed_regions", {Json::array(), "us", Json::array({1})}},
        {"idle_timeout_ms", {0, -1, 1.5, "1", UINT64_MAX}},
        {"retention_period_ms", {-1, UINT64_MAX}},
        {"max_requests_per_second", {0, UINT64_MAX}},
        {"expires_at", {"tomorrow", 5, "1969-01-01T00:00:00Z", "999999999-01-01T00:00:00Z"}},
        {"read_only", {1}},
        {"labels", {"a", Json::array({"a"}), Json{{"a", 1}}, many_labels}}};
    for (const auto& [name, values] : cases) {
      for (const Json& value : values) {
        const std::string body = Json{{name, value}}.dump();
        EXPECT_TRUE(IsHttpError(SendAdmin("PATCH", "databases/shop", body), 400,
                                value == "tomorrow" ? "timestamp" : name))
            << body;
      }
    }
    for (const char* body : {R"({"labels":{"a:b":"c"}})", R"({"labels":{"a":"\n"}})"})
      EXPECT_TRUE(IsHttpError(SendAdmin("PUT", "databases/new", body), 400, "label"));
    for (const char* query : {"label=a", "label=:a", "prefix=a%2F", "cursor=a.b", "cursor=a..b"})
      EXPECT_EQ(SendAdmin("GET", fmt::format("databases?{}", query)).status, 400) << query;
    for (const char* month : {"2030", "2030-13", "2030-1", "1960-01", "2030-01-01"})
      EXPECT_TRUE(IsHttpError(SendAdmin("GET", fmt::format("monthly-usage?month={}", month)), 400,
                              "month"));
    EXPECT_TRUE(IsHttpError(
        SendAdmin("POST", "jobs", R"({"kind":"delete","selector":{"labels":{}}})"), 400, "empty"));
  });
}

TEST_F(AdminSettingsTest, LimitsATokenToItsPrefix) {
  RunWithNodes([&] {
    for (const char* name : {"s", "t", "t-gone", "u"}) {
      ASSERT_EQ(SendAdmin("PUT", fmt::format("databases/{}", name)).status, 201);
      ASSERT_EQ(SendAdmin("DELETE", fmt::format("databases/{}", name)).status, 200);
    }
    const auto make_job = [](const Json& selector) {
      return Json{{"kind", "purge"}, {"selector", selector}}.dump();
    };
    const std::string other_job =
        GetBodyField(SendAdmin("POST", "jobs", make_job({{"prefix", "u"}})), "/id");
    const std::string full_token =
        std::exchange(token, SignClaims({{"admin", {{"prefix", "t-"}}}}));
    EXPECT_EQ(SendAdmin("PUT", "databases/t-1").status, 201);
    const std::tuple<const char*, std::string, std::string> refused[] = {
        {"GET", "databases/shop", ""},
        {"GET", "databases/shop/export", ""},
        {"PUT", "databases/t", ""},
        {"DELETE", "databases/shop", ""},
        {"PUT", "databases/t-2", R"({"fork_from":{"database":"shop"}})"},
        {"POST", "databases/t-gone/undelete", R"({"new_name":"other"})"},
        {"GET", "databases?prefix=s", ""},
        {"GET", "deleted-databases?name=s", ""},
        {"PUT", "databases/t-2", R"({"from_backup":{"database":"shop"}})"},
        {"GET", "backups?name=s", ""},
        {"GET", "nodes", ""},
        {"POST", "jobs", make_job({{"prefix", "t"}})},
        {"POST", "jobs", make_job({{"region", "us"}})}};
    for (const auto& [method, path, body] : refused)
      EXPECT_TRUE(IsHttpError(SendAdmin(method, path, body), 403, "prefix")) << path << body;
    EXPECT_EQ(ExecuteSql("SELECT 1").status, 403);
    EXPECT_THAT(ListNames("databases"), testing::ElementsAre("t-1"));
    EXPECT_THAT(ListNames("databases?cursor=a"), testing::ElementsAre("t-1"));
    EXPECT_THAT(ListNames("monthly-usage"), testing::IsEmpty());
    EXPECT_THAT(ListNames("deleted-databases"), testing::ElementsAre("t-gone"));
    EXPECT_EQ(GetBodyField(SendAdmin("GET", "jobs"), "/jobs"), Json::array());
    EXPECT_EQ(SendAdmin("GET", "jobs/" + other_job).status, 404);
    EXPECT_EQ(SendAdmin("POST", "jobs/" + other_job + "/cancel").status, 404);
    const std::string own_job =
        GetBodyField(SendAdmin("POST", "jobs", make_job({{"prefix", "t-g"}})), "/id");
    EXPECT_EQ(SendAdmin("GET", "jobs/" + own_job).status, 200);

    for (const Json& claim : {Json::object(), Json{{"prefix", ""}}, Json{{"prefix", 1}},
                              Json{{"prefix", "t-"}, {"region", "us"}}}) {
      token = SignClaims({{"admin", claim}});
      EXPECT_EQ(SendAdmin("GET", "databases").status, 401) << claim;
    }
    token = full_token;
    EXPECT_EQ(GetBodyField(SendAdmin("GET", "jobs/" + other_job), "/state"), "running");
  });
}

}  // namespace
}  // namespace wakedb
