#include "server/hrana/url_options.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "tests/server/node_fixture.h"
#include "tests/server/websocket_client.h"

namespace wakedb {
namespace {

using testing::StartsWith;

class UrlOptionsTest : public NodeFixture {};

RC_GTEST_PROP(UrlOptionsProperty, ParsesItsOwnSegments,
              (bool has_bound, uint32_t bound_ms, bool has_extended_codes)) {
  UrlOptions options{.has_extended_error_codes = has_extended_codes};
  if (has_bound) options.max_staleness = bound_ms * 1ms;
  const std::string text = options.FormatSegments() + "v3/pipeline";
  std::string_view path = text;
  RC_ASSERT(SerializeValue(ConsumeUrlOptions(path).value()) == SerializeValue(options));
  RC_ASSERT(path == "v3/pipeline");
}

TEST_F(UrlOptionsTest, RefusesMalformedSegmentsAndClaims) {
  RunWithNodes([&] {
    for (const std::string bound : {"-1/", "1.5/", "5s/", "99999999999999999999/", ""}) {
      base_path = "/db/shop/max-staleness-ms/" + bound;
      EXPECT_TRUE(IsHttpError(ExecuteSql("SELECT 1"), 400, "trailing slash")) << bound;
    }
    for (const std::string segments :
         {"max-staleness-ms/1/max-staleness-ms/2/", "extended-error-codes2/"}) {
      base_path = "/db/shop/" + segments;
      EXPECT_TRUE(IsHttpError(ExecuteSql("SELECT 1"), 404, "unknown path")) << segments;
    }
    base_path = "/db/shop/max-staleness-ms/18446744073709551615//";
    token = SignClaims({{"max_staleness_ms", UINT64_MAX}});
    EXPECT_EQ(CountRows(), 0);
    for (const Json& bound : {Json(-1), Json(1.5), Json("500"), Json(true)}) {
      token = SignClaims({{"max_staleness_ms", bound}});
      EXPECT_TRUE(IsHttpError(ExecuteSql("SELECT 1"), 401, "max_staleness_ms")) << bound;
    }
  });
}

TEST_F(UrlOptionsTest, StreamUrlKeepsOnlyTheOptionsOfItsRequest) {
  options.hrana.public_url = "https://h";
  RunWithNodes([&] {
    token = SignClaims({{"max_staleness_ms", 7}});
    Json baton;
    for (const std::string segments : {"max-staleness-ms/500/extended-error-codes/", ""}) {
      const HttpResponse response =
          SendRequest("POST", base_path + segments + "v3/pipeline",
                      MakePipeline({MakeExecute("SELECT 1")}, baton).dump());
      EXPECT_THAT(GetBodyField(response, "/base_url").get<std::string>(),
                  StartsWith("https://h/db/shop/" + segments + "stream/"));
      baton = GetBodyField(response, "/baton");
      node_index = 1;
    }
  });
}

TEST_F(UrlOptionsTest, ExtendsConstraintCodesOnlyOnRequest) {
  RunWithNodes([&] {
    ExecuteSql("CREATE TABLE u(id INTEGER PRIMARY KEY, n NOT NULL CHECK (n > 0) REFERENCES t(n))");
    const std::pair<std::string, std::string> cases[] = {
        {"INSERT INTO t VALUES (1), (1)", "SQLITE_CONSTRAINT_UNIQUE"},
        {"INSERT INTO u VALUES (1, 1), (1, 1)", "SQLITE_CONSTRAINT_UNIQUE"},
        {"INSERT INTO u VALUES (1, NULL)", "SQLITE_CONSTRAINT_NOTNULL"},
        {"INSERT INTO u VALUES (1, 0)", "SQLITE_CONSTRAINT_CHECK"},
        {"INSERT INTO u VALUES (1, 1)", "SQLITE_CONSTRAINT_FOREIGNKEY"}};
    WebSocketClient websocket(nodes[0].address, "", "shop/extended-error-codes");
    websocket.SendHello(token);
    websocket.ExecuteRequest({{"type", "open_stream"}});
    for (const auto& [sql, expected_code] : cases) {
      base_path = "/db/shop/";
      node_index = 0;
      EXPECT_EQ(GetBodyField(ExecuteSql(sql), "/results/0/error/code"), "SQLITE_CONSTRAINT");
      // Stored SQL makes the other node forward the request.
      const Json baton = GetBodyField(SendPipeline({MakeStoreSql(1, sql)}), "/baton");
      base_path += "extended-error-codes/";
      node_index = 1;
      EXPECT_EQ(GetBodyField(SendPipeline({MakeExecuteStored(1)}, baton), "/results/0/error/code"),
                expected_code);
      const Json cursor = {{"batch", MakeBatch({sql})}};
      EXPECT_THAT(SendRequest("POST", base_path + "v3/cursor", cursor.dump()).body,
                  testing::HasSubstr(expected_code));
      EXPECT_EQ(websocket.ExecuteRequest(MakeExecute(sql))["error"]["code"], expected_code);
    }
  });
}

}  // namespace
}  // namespace wakedb
