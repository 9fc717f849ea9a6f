// Streams whose client follows `base_url`, and loses or discards its baton.

#include "server/hrana/stream_url.h"

#include <absl/strings/escaping.h>

#include "server/hrana/baton.h"
#include "tests/server/node_fixture.h"

namespace wakedb {
namespace {

using testing::StartsWith;

constexpr std::string_view kInsert = "INSERT INTO t VALUES (NULL)";
const Json kGetAutocommit = {{"type", "get_autocommit"}};

class StreamUrlTest : public NodeFixture {
 protected:
  StreamUrlTest() { options.hrana.public_url = "https://db.example.com/sql"; }

  void UseLibsql() { extra_headers = {{"x-libsql-client-version", "libsql-remote-0.9.30"}}; }

  // Updates `baton` and `stream_path` as libsql or @tursodatabase/serverless does. Returns the
  // first error's code, or "ok".
  std::string SendRequests(const std::vector<Json>& requests) {
    response =
        SendRequest("POST", stream_path + "v3/pipeline", MakePipeline(requests, baton).dump());
    if (response.status != 200) {
      if (extra_headers.empty()) baton = nullptr;
      return GetBodyField(response, "/code");
    }
    EXPECT_EQ(GetBodyField(response, "/results").size(), requests.size());
    baton = GetBodyField(response, "/baton");
    const std::string url = GetBodyField(response, "/base_url");
    EXPECT_THAT(url, StartsWith(options.hrana.public_url + "/db/shop/stream/"));
    stream_path = url.substr(options.hrana.public_url.size());
    return GetBodyField(response, "/results/0").value("/error/code"_json_pointer, "ok");
  }

  std::string ExecuteStatement(std::string_view sql) {
    return SendRequests({MakeExecute(sql), kGetAutocommit});
  }
  void ExpectCode(std::string_view expected, std::initializer_list<std::string_view> statements) {
    for (const std::string_view sql : statements) EXPECT_EQ(ExecuteStatement(sql), expected) << sql;
  }
  bool IsAutocommit() const { return GetBodyField(response, "/results/1/response/is_autocommit"); }
  Json SelectValue(std::string_view sql) {
    EXPECT_EQ(ExecuteStatement(sql), "ok");
    return GetBodyField(response, "/results/0/response/result/rows/0/0");
  }

  // Also waits until the old stream's transaction has released the write lock.
  void LoseBaton() {
    baton = nullptr;
    SleepFor(options.database.idle_transaction_timeout + 1s);
  }

  Json baton;
  std::string stream_path = base_path;
  HttpResponse response;
};

TEST(CheckpointCipherTest, HidesItsCheckpointAndRejectsAnyOtherText) {
  const SessionCheckpoint checkpoint{.portable = {.pragmas = {{"foreign_keys", "0"}}}};
  const CheckpointCipher cipher("secret");
  const std::string text = cipher.EncryptCheckpoint(checkpoint, "shop");
  EXPECT_EQ(cipher.DecryptCheckpoint(text, "shop").value(), checkpoint);
  EXPECT_FALSE(cipher.DecryptCheckpoint(text, "shop2"));
  EXPECT_FALSE(CheckpointCipher("secret2").DecryptCheckpoint(text, "shop"));
  EXPECT_FALSE(VerifyBaton(text, "shop", "secret"));
  std::string bytes;
  ASSERT_TRUE(absl::WebSafeBase64Unescape(text, &bytes));
  EXPECT_FALSE(bytes.contains("foreign_keys"));
  for (size_t bit = 0; bit < bytes.size() * 8; ++bit) {
    std::string damaged = bytes;
    damaged[bit / 8] ^= 1 << (bit % 8);
    EXPECT_FALSE(cipher.DecryptCheckpoint(absl::WebSafeBase64Escape(damaged), "shop"));
  }
  for (size_t size = 0; size < text.size(); ++size)
    EXPECT_FALSE(cipher.DecryptCheckpoint(text.substr(0, size), "shop"));
}

TEST(PublicUrlTest, IsNeverHttpForAClientOfHttps) {
  const HttpHeaderView host = {"Host", "db:81"};
  const HttpHeaderView proxy_headers[] = {{"X-Forwarded-Proto", "HTTPS"},
                                          {"forwarded", "for=a;proto=https"}};
  for (const std::string url : {"", "http://*"}) {
    EXPECT_EQ(FindPublicUrl({.public_url = url}, {{host}}), "http://db:81");
    EXPECT_EQ(FindPublicUrl({.public_url = url, .serves_tls = true}, {{host}}), "https://db:81");
  }
  EXPECT_EQ(FindPublicUrl({.public_url = "https://*"}, {{host}}), "https://db:81");
  EXPECT_EQ(FindPublicUrl({.public_url = "http://a/b"}, {{host}}), "http://a/b");
  for (const HttpHeaderView& header : proxy_headers) {
    EXPECT_EQ(FindPublicUrl({}, {{host, header}}), "https://db:81");
    EXPECT_ERROR(FindPublicUrl({.public_url = "http://a"}, {{host, header}}),
                 ErrorCode::kInvalidArgument, "public_url");
    EXPECT_EQ(FindPublicUrl({.public_url = "https://a"}, {{host, header}}), "https://a");
  }
  const HttpHeaderView plain_header = {"Forwarded", "host=httpserver;proto=http"};
  EXPECT_EQ(FindPublicUrl({}, {{host, plain_header}}), "http://db:81");
  const HttpHeaderView quoted_header = {"Forwarded", "for=a, for=b; Proto=\"https\""};
  EXPECT_EQ(FindPublicUrl({}, {{host, quoted_header}}), "https://db:81");
  for (const std::string_view invalid_host : {"", "a@b", "a/b", "a\"b"})
    EXPECT_EQ(FindPublicUrl({}, {{{"Host", invalid_host}}}), "");
}

TEST_F(StreamUrlTest, IsAbsentBelowLevel4AndInVersion2) {
  for (const size_t level : {3, 4}) {
    nodes = {};
    options.max_format_level = level;
    RunWithNodes([&] {
      const std::string body = MakePipeline({MakeExecute("SELECT 1")}).dump();
      const auto get_url = [&](std::string_view endpoint) {
        return GetBodyField(SendRequest("POST", base_path + std::string(endpoint), body),
                            "/base_url");
      };
      EXPECT_EQ(get_url("v2/pipeline"), nullptr);
      EXPECT_EQ(get_url("v3/pipeline").is_null(), level == 3);
    });
  }
}

TEST_F(StreamUrlTest, ClosedStreamContinuesWithItsPragmasAndCountersOnAnyNode) {
  RunWithNodes([&] {
    UseLibsql();
    for (const std::string_view sql :
         {"PRAGMA foreign_keys = OFF", "INSERT INTO t(rowid) VALUES (7)"}) {
      EXPECT_EQ(SendRequests({MakeExecute(sql), kGetAutocommit, MakeClose()}), "ok");
      EXPECT_EQ(baton, nullptr);
      node_index = 1 - node_index;
    }
    EXPECT_EQ(SelectValue("SELECT last_insert_rowid() * 10 + changes()"), MakeInteger(71));
    EXPECT_EQ(SelectValue("PRAGMA foreign_keys"), MakeInteger(0));
  });
}

TEST_F(StreamUrlTest, CloseThatRollsBackResetsDeferForeignKeys) {
  RunWithNodes([&] {
    UseLibsql();
    const Json batch = MakeBatch({"BEGIN", "PRAGMA defer_foreign_keys = ON", "SELECT absent"});
    SendRequests({{{"type", "batch"}, {"batch", batch}}, kGetAutocommit, MakeClose()});
    EXPECT_EQ(SelectValue("PRAGMA defer_foreign_keys"), MakeInteger(0));
  });
}

TEST_F(StreamUrlTest, BatonWinsOverAnOldUrl) {
  RunWithNodes([&] {
    ExpectCode("ok", {"PRAGMA foreign_keys = OFF", "BEGIN"});
    const std::string old_path = stream_path;
    ExpectCode("ok", {"COMMIT", "PRAGMA foreign_keys = ON"});
    stream_path = old_path;
    EXPECT_EQ(SelectValue("PRAGMA foreign_keys"), MakeInteger(1));
  });
}

TEST_F(StreamUrlTest, TransactionWithoutItsBatonRunsNoStatementUntilItEnds) {
  RunWithNodes([&] {
    int expected_count = 0;
    for (const std::string_view last_sql : {"ROLLBACK", "COMMIT", "BEGIN"}) {
      for (const bool loses_each_baton : {false, true}) {
        ExpectCode("ok", {"BEGIN"});
        node_index = 1 - node_index;
        ExpectCode("ok", {kInsert});
        LoseBaton();
        for (int index = 0; index < 3; ++index) {
          ExpectCode("STREAM_EXPIRED", {kInsert});
          EXPECT_FALSE(IsAutocommit());
          const Json batch = MakeBatch({"BEGIN", std::string(kInsert), "COMMIT"});
          EXPECT_EQ(SendRequests({{{"type", "batch"}, {"batch", batch}}, kGetAutocommit}),
                    "STREAM_EXPIRED");
          if (loses_each_baton) baton = nullptr;
        }
        ExpectCode(last_sql == "COMMIT" ? "OUTCOME_UNKNOWN" : "ok", {last_sql});
        ExpectCode("ok", {kInsert});
        if (last_sql == "BEGIN") ExpectCode("ok", {"COMMIT"});
        EXPECT_EQ(CountRows(), ++expected_count);
      }
    }
  });
}

TEST_F(StreamUrlTest, RepeatedCommitNeverReportsARollback) {
  RunWithNodes([&] {
    ExpectCode("ok", {"BEGIN", kInsert});
    const std::string old_path = stream_path;
    ExpectCode("ok", {"COMMIT"});
    stream_path = old_path;
    LoseBaton();
    ExpectCode("OUTCOME_UNKNOWN", {"COMMIT", "COMMIT", "END"});
    ExpectCode("ok", {"ROLLBACK"});
    EXPECT_EQ(CountRows(), 1);
  });
}

TEST_F(StreamUrlTest, FailedBeginLeavesATransactionInDoubt) {
  options.database.request_timeout = 1s;
  RunWithNodes([&] {
    ExpectCode("ok", {"BEGIN", kInsert});
    baton = nullptr;
    ExpectCode("OVERLOADED", {"BEGIN IMMEDIATE", "BEGIN IMMEDIATE"});
    ExpectCode("STREAM_EXPIRED", {kInsert});
    SleepFor(options.database.idle_transaction_timeout);
    ExpectCode("ok", {"BEGIN IMMEDIATE", "COMMIT"});
    EXPECT_EQ(CountRows(), 0);
  });
}

TEST_F(StreamUrlTest, UnknownCommitBlocksNeitherRollbackNorOtherStatements) {
  for (const std::string_view first_sql : {"SELECT 1", "PRAGMA foreign_keys = OFF"}) {
    for (const std::string_view next_sql : {"ROLLBACK", "SELECT 1"}) {
      nodes = {};
      node_index = 0;
      baton = nullptr;
      stream_path = base_path;
      RunWithNodes([&] {
        ExpectCode("ok", {first_sql, "BEGIN", kInsert});
        node_index = 1;
        ExpectCode("ok", {kInsert});
        nodes[0].process->SetPaused(true);
        ExpectCode("OUTCOME_UNKNOWN", {"COMMIT"});
        EXPECT_TRUE(IsAutocommit());
        SleepFor(10s);
        ExpectCode("ok", {next_sql, kInsert});
      });
    }
  }
}

TEST_F(StreamUrlTest, RollbackWithoutABatonSucceedsUnlessItClosesItsStream) {
  RunWithNodes([&] {
    // Its client may have sent BEGIN and a write on other streams, which has committed.
    EXPECT_EQ(GetBodyField(ExecuteSql("ROLLBACK"), "/results/0/error/code"), "SQLITE_ERROR");
    ExpectCode("ok", {"ROLLBACK"});
    ExpectCode("SQLITE_ERROR", {"ROLLBACK"});
  });
}

TEST_F(StreamUrlTest, LossOfTemporaryObjectsIsReportedOnce) {
  RunWithNodes([&] {
    const std::function<void()> faults[] = {
        [&] { LoseBaton(); }, [&] { SleepFor(options.hrana.stream_idle_timeout + 5s); }};
    int expected_count = 0;
    ExpectCode("ok", {"PRAGMA foreign_keys = OFF"});
    for (const auto& inject_fault : faults) {
      for (const bool has_transaction : {false, true}) {
        ExpectCode("ok", {"CREATE TEMP TABLE t(n)"});
        if (has_transaction) ExpectCode("ok", {"BEGIN"});
        inject_fault();
        if (has_transaction) {
          ExpectCode("STREAM_EXPIRED", {kInsert, kInsert});
          const std::string code = ExecuteStatement("ROLLBACK");
          if (code == "ok") ExpectCode("STREAM_EXPIRED", {kInsert});
        } else {
          ExpectCode("STREAM_EXPIRED", {kInsert});
        }
        ExpectCode("ok", {kInsert});
        EXPECT_EQ(CountRows(), ++expected_count);
      }
    }
    EXPECT_EQ(SelectValue("PRAGMA foreign_keys"), MakeInteger(0));
  });
}

TEST_F(StreamUrlTest, CheckpointDoesNotApplyToTheNextDatabaseOfItsName) {
  RunWithNodes([&] {
    for (const bool is_libsql : {false, true}) {
      if (is_libsql) UseLibsql();
      std::vector<Json> requests = {MakeExecute("PRAGMA foreign_keys = OFF"), kGetAutocommit};
      if (is_libsql) requests.push_back(MakeClose());
      EXPECT_EQ(SendRequests(requests), "ok");
      ASSERT_EQ(SendRequest("DELETE", "/admin/v1/databases/shop?purge=true").status, 200);
      ASSERT_EQ(SendRequest("PUT", "/admin/v1/databases/shop").status, 201);
      EXPECT_EQ(SendRequests(requests), "STREAM_EXPIRED");
      EXPECT_EQ(SelectValue("PRAGMA foreign_keys"), MakeInteger(1));
    }
  });
}

TEST_F(StreamUrlTest, TransactionDoesNotContinueOnTheNextDatabaseOfItsName) {
  RunWithNodes([&] {
    ExpectCode("ok", {"BEGIN", kInsert});
    LoseBaton();
    ASSERT_EQ(SendRequest("DELETE", "/admin/v1/databases/shop?purge=true").status, 200);
    ASSERT_EQ(SendRequest("PUT", "/admin/v1/databases/shop").status, 201);
    EXPECT_EQ(SendRequests({{{"type", "describe"}, {"sql", "SELECT 1"}}}), "STREAM_EXPIRED");
    ExpectCode("STREAM_EXPIRED", {"CREATE TABLE t(n)"});
    ExpectCode("ok", {"ROLLBACK", "CREATE TABLE t(n)"});
  });
}

TEST_F(StreamUrlTest, GrantsNoAccess) {
  RunWithNodes([&] {
    ExpectCode("ok", {"SELECT 1"});
    baton = nullptr;
    ASSERT_EQ(SendRequest("PUT", "/admin/v1/databases/mall").status, 201);
    stream_path.replace(stream_path.find("shop"), 4, "mall");
    ExpectCode("INVALID_ARGUMENT", {"SELECT 1"});
    stream_path.replace(stream_path.find("mall"), 4, "shop");
    token.clear();
    ExpectCode("UNAUTHENTICATED", {"SELECT 1"});
  });
}

TEST_F(StreamUrlTest, UndecodedPipelineGetsAStatusAndLosesItsTransaction) {
  options.hrana.max_request_bytes = 64 * kKiB;
  RunWithNodes([&] {
    const Json invalid_requests[] = {{{"type", "unknown"}},
                                     MakeExecute(std::string(100 * kKiB, ' '))};
    for (const bool is_libsql : {false, true}) {
      if (is_libsql) UseLibsql();
      for (const Json& invalid_request : invalid_requests) {
        ExpectCode("ok", {"BEGIN", kInsert});
        SendRequests({MakeExecute(kInsert), invalid_request, kGetAutocommit});
        EXPECT_EQ(response.status / 100, 4);
        ExpectCode("STREAM_EXPIRED", {kInsert});
        ExpectCode("ok", {"ROLLBACK"});
      }
    }
    EXPECT_EQ(CountRows(), 0);
  });
}

TEST_F(StreamUrlTest, WriteTransactionOfLibsqlHasLimitedWaits) {
  options.hrana.max_libsql_wait_time = 30s;
  RunWithNodes([&] {
    UseLibsql();
    // Returns how long statements succeed, up to a minute.
    const auto measure_lifetime = [&](std::string_view sql, Duration first_wait, Duration wait) {
      baton = nullptr;
      stream_path = base_path;
      ExpectCode("ok", {"BEGIN"});
      const TimePoint start_time = GetTime();
      for (SleepFor(first_wait); GetTime() < start_time + 1min && ExecuteStatement(sql) == "ok";)
        SleepFor(wait);
      const Duration lifetime = GetTime() - start_time;
      ExpectCode("ok", {"ROLLBACK"});
      return lifetime / 1s;
    };
    EXPECT_EQ(measure_lifetime(kInsert, 0ms, 500ms), 10);
    // A distant client does not pause.
    EXPECT_EQ(measure_lifetime(kInsert, 200ms, 300ms), 30);
    EXPECT_EQ(measure_lifetime("SELECT 1", 0ms, 500ms), 60);
    // Nor does one that transfers a large request or response.
    EXPECT_EQ(measure_lifetime(fmt::format("{}{:100000}", kInsert, ""), 0ms, 500ms), 30);
    const std::string large_result_sql = fmt::format("{} RETURNING zeroblob(100000)", kInsert);
    EXPECT_EQ(measure_lifetime(large_result_sql, 0ms, 500ms), 30);
    EXPECT_EQ(measure_lifetime(large_result_sql, 0ms, 2s), 10);
    extra_headers.clear();
    EXPECT_EQ(measure_lifetime(kInsert, 0ms, 500ms), 60);
    EXPECT_EQ(CountRows(), 0);
  });
}

TEST_F(StreamUrlTest, PausesOfLibsqlEndWithTheirTransaction) {
  options.hrana.max_libsql_pause_time = 3s;
  RunWithNodes([&] {
    UseLibsql();
    ExpectCode("ok", {"BEGIN"});
    const auto run_transaction = [&](const std::string& end_sql) {
      ExpectCode("ok", {kInsert});
      SleepFor(2s);
      return SendRequests(
          {{{"type", "batch"}, {"batch", MakeBatch({end_sql, "BEGIN"})}}, kGetAutocommit});
    };
    for (const char* end_sql : {"COMMIT", "ROLLBACK", "COMMIT", "COMMIT"})
      EXPECT_EQ(run_transaction(end_sql), "ok");
    EXPECT_EQ(CountRows(), 3);
    // A COMMIT that fails ends nothing.
    run_transaction("COMMIT misspelled");
    SleepFor(2s);
    ExpectCode("STREAM_EXPIRED", {kInsert});
  });
}

TEST_F(StreamUrlTest, ReadTransactionOfLibsqlServesNoOldSnapshotAfterItsPauses) {
  options.hrana.max_libsql_pause_time = 3s;
  RunWithNodes([&] {
    UseLibsql();
    constexpr std::string_view kCount = "SELECT count(*) FROM t";
    ExpectCode("ok", {"BEGIN", kCount});
    ASSERT_EQ(ExecuteSql(kInsert).status, 200);
    SleepFor(2s);
    EXPECT_EQ(SelectValue(kCount), MakeInteger(0));
    SleepFor(2s);
    ExpectCode("INVALID_ARGUMENT", {kCount});
    EXPECT_THAT(response.body, testing::HasSubstr("max_libsql_pause_time"));
    ExpectCode("STREAM_EXPIRED", {kCount});
    ExpectCode("ok", {"ROLLBACK"});
    EXPECT_EQ(SelectValue(kCount), MakeInteger(1));
  });
}

TEST_F(StreamUrlTest, LibsqlCommitsAfterTheLimitButNotAfterASecondBegin) {
  options.hrana.max_libsql_pause_time = 1s;
  RunWithNodes([&] {
    UseLibsql();
    ExpectCode("ok", {"BEGIN", kInsert});
    SleepFor(2s);
    ExpectCode("ok", {"COMMIT", "BEGIN", kInsert});
    ExpectCode("SQLITE_ERROR", {"BEGIN"});
    ExpectCode("STREAM_EXPIRED", {kInsert, "COMMIT"});
    EXPECT_EQ(CountRows(), 1);
  });
}

}  // namespace
}  // namespace wakedb
