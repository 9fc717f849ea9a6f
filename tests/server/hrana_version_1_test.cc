#include "tests/server/node_fixture.h"

namespace wakedb {
namespace {

class HranaVersion1Test : public NodeFixture {
 protected:
  HttpResponse SendExecute(std::string_view sql, const std::vector<Json>& arguments = {}) {
    const Json body = {{"stmt", MakeExecute(sql, arguments)["stmt"]}};
    return SendRequest("POST", base_path + "v1/execute", body.dump());
  }
  HttpResponse SendBatch(const std::vector<std::string>& statements) {
    return SendRequest("POST", base_path + "v1/batch",
                       Json{{"batch", MakeBatch(statements)}}.dump());
  }
};

TEST_F(HranaVersion1Test, ExecutesEachRequestOnItsOwnStream) {
  RunWithNodes([&] {
    const HttpResponse inserted =
        SendExecute("INSERT INTO t VALUES (?) RETURNING n", {MakeInteger(7)});
    EXPECT_EQ(GetBodyField(inserted, "").size(), 1);
    EXPECT_EQ(GetBodyField(inserted, "/result/rows/0/0"), MakeInteger(7));
    EXPECT_NE(GetHeader(inserted, "Wakedb-Commit-Token"), "");
    EXPECT_TRUE(IsHttpError(SendExecute("INSERT INTO t VALUES (7)"), 400, "SQLITE_CONSTRAINT"));

    node_index = 1;
    const HttpResponse batch =
        SendBatch({"BEGIN", "INSERT INTO t VALUES (8)", "INSERT INTO t VALUES (7)"});
    EXPECT_EQ(GetBodyField(batch, "/result/step_results/1/affected_row_count"), 1);
    EXPECT_EQ(GetBodyField(batch, "/result/step_errors/2/code"), "SQLITE_CONSTRAINT");
    EXPECT_TRUE(IsHttpError(SendExecute("COMMIT"), 400, "no transaction"));
    EXPECT_EQ(CountRows(), 1);
    // A large result takes another path through the encoder.
    EXPECT_EQ(GetBodyField(SendExecute(MakeSeriesQuery(5000)), "/result/rows").size(), 5000);
  });
}

TEST_F(HranaVersion1Test, RefusesInvalidRequests) {
  RunWithNodes([&] {
    const Json batch = {{"batch", MakeBatch({"SELECT 1"})}};
    EXPECT_TRUE(
        IsHttpError(SendRequest("POST", base_path + "v1/execute", batch.dump()), 400, "stmt"));
    EXPECT_TRUE(IsHttpError(SendRequest("POST", base_path + "v1/batch", "{"), 400, "JSON"));
    EXPECT_TRUE(IsHttpError(
        SendRequest("POST", base_path + "v1/execute", R"({"stmt":{"sql_id":1}})"), 400, "sql_id"));
    EXPECT_EQ(SendRequest("GET", base_path + "v1/execute").status, 405);
    token = SignClaims({{"id", "shop"}, {"a", "ro"}});
    EXPECT_TRUE(IsHttpError(SendExecute("INSERT INTO t VALUES (1)"), 400, "SQLITE_READONLY"));
    token = SignClaims({{"id", "other"}});
    EXPECT_EQ(SendBatch({"SELECT 1"}).status, 403);
    token.clear();
    EXPECT_EQ(SendExecute("SELECT 1").status, 401);
  });
}

}  // namespace
}  // namespace wakedb
