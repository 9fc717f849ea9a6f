// HTTP streams after idleness, a failure, the loss of their node and the client's disconnection.

#include "tests/server/node_fixture.h"

namespace wakedb {
namespace {

constexpr std::string_view kInsert = "INSERT INTO t VALUES (NULL)";
const Json kGetAutocommit = {{"type", "get_autocommit"}};

class HttpStreamLifetimeTest : public NodeFixture {
 protected:
  // Like the `libsql` driver, it keeps `baton` after an HTTP error.
  HttpResponse ContinueStream(std::string_view sql) {
    HttpResponse response = SendPipeline({MakeExecute(sql)}, baton);
    if (response.status == 200) baton = GetBodyField(response, "/baton");
    return response;
  }

  // Like `@tursodatabase/serverless`, it drops `baton` after an HTTP error. Returns the error code.
  std::string ExecuteLikeServerless(std::string_view sql) {
    const HttpResponse response = SendPipeline({MakeExecute(sql), kGetAutocommit}, baton);
    baton = response.status == 200 ? GetBodyField(response, "/baton") : Json();
    if (response.status != 200) return GetBodyField(response, "/code");
    EXPECT_NE(GetHeader(response, "Wakedb-Commit-Token"), "") << sql;
    return GetBodyField(response, "/results/0").value("/error/code"_json_pointer, "ok");
  }

  void ExpectSuccess(std::initializer_list<std::string_view> statements) {
    for (const std::string_view sql : statements)
      EXPECT_EQ(GetBodyField(ContinueStream(sql), "/results/0/type"), "ok") << sql;
  }

  void ExpectExpiry(std::initializer_list<std::string_view> statements) {
    for (const std::string_view sql : statements)
      EXPECT_TRUE(IsHttpError(ContinueStream(sql), 400, "STREAM_EXPIRED")) << sql;
  }

  Json SelectValue(std::string_view sql) {
    return GetBodyField(ContinueStream(sql), "/results/0/response/result/rows/0/0");
  }

  std::unique_ptr<Socket> StartRequest(std::string_view endpoint, const Json& body) {
    auto socket = GetRuntime().GetNetwork().Connect(nodes[node_index].address, kNoDeadline).value();
    const std::string text = body.dump();
    EXPECT_OK(socket->WriteBytes(
        fmt::format("POST /db/shop/v3/{} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {}\r\n"
                    "Content-Length: {}\r\n\r\n{}",
                    endpoint, token, text.size(), text),
        kNoDeadline));
    return socket;
  }

  // Disconnects as soon as the baton has arrived.
  void DropCursor(int row_count) { OpenCursor(row_count); }

  // Reads only the baton.
  std::unique_ptr<Socket> OpenCursor(int row_count) {
    return OpenCursor(MakeSeriesQuery(row_count));
  }
  std::unique_ptr<Socket> OpenCursor(const std::string& sql) {
    auto socket = StartRequest("cursor", {{"baton", baton}, {"batch", MakeBatch({sql})}});
    std::string text;
    for (char byte = 0; byte != '}' && socket->ReadSome({&byte, 1}, kNoDeadline) == 1;)
      text += byte;
    baton = Json::parse(text.substr(text.find('{'))).at("baton");
    return socket;
  }

  // Reads the rest of a chunked response.
  static std::string ReadResponse(Socket& socket) {
    std::string text;
    for (std::string buffer(64 * kKiB, 0); !text.ends_with("\r\n0\r\n\r\n");)
      text.append(buffer, 0, socket.ReadSome(buffer, GetTime() + 10s).value());
    return text;
  }

  // The malformed chunk follows the JSON after `delay`. Returns the start of the status line.
  std::string SendCommitInMalformedBody(const TestNode& entry_node, Duration delay) {
    const auto socket = GetRuntime().GetNetwork().Connect(entry_node.address, kNoDeadline).value();
    const std::string body = MakePipeline({MakeExecute("COMMIT")}, baton).dump();
    EXPECT_OK(socket->WriteBytes(
        fmt::format(
            "POST /db/shop/v3/pipeline HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {}\r\n"
            "Transfer-Encoding: chunked\r\n\r\n{:x}\r\n{}\r\n",
            token, body.size(), body),
        kNoDeadline));
    SleepFor(delay);
    EXPECT_OK(socket->WriteBytes("not a chunk size\r\n", kNoDeadline));
    std::string status_line(12, 0);
    for (char& byte : status_line) EXPECT_OK(socket->ReadSome({&byte, 1}, kNoDeadline));
    return status_line;
  }

  Json baton;
};

TEST_F(HttpStreamLifetimeTest, RefusedStatementLosesItsTransaction) {
  RunWithNodes([&] {
    const std::string valid_token = token;
    const std::function<void()> refusals[] = {
        [&] { token = "expired"; }, [&] { extra_headers = {{"Wakedb-Min-Token", "malformed"}}; }};
    for (const size_t refusing_index : {0, 1}) {
      for (const auto& prepare_refusal : refusals) {
        ExpectSuccess({"BEGIN", kInsert});
        node_index = refusing_index;
        prepare_refusal();
        EXPECT_EQ(ContinueStream(kInsert).status / 100, 4);
        node_index = 0;
        token = valid_token;
        extra_headers.clear();
        ExpectExpiry({kInsert, "COMMIT", "ROLLBACK; SELECT 1", kInsert});
        ExpectSuccess({"ROLLBACK"});
      }
    }
    EXPECT_EQ(CountRows(), 0);
  });
}

TEST_F(HttpStreamLifetimeTest, RefusedCursorInATransactionGetsANewBaton) {
  options.hrana.max_request_bytes = 64 * kKiB;
  RunWithNodes([&] {
    const std::string batches[] = {"7", MakeBatch({"/*+ min_token=x */ SELECT 1"}).dump(),
                                   MakeBatch({std::string(100 * kKiB, ' ')}).dump()};
    for (const size_t refusing_index : {0, 1}) {
      for (const std::string& batch : batches) {
        ExpectSuccess({"BEGIN", kInsert});
        node_index = refusing_index;
        const HttpResponse response =
            SendRequest("POST", base_path + "v3/cursor",
                        fmt::format(R"({{"baton":{},"batch":{}}})", baton.dump(), batch));
        ASSERT_EQ(response.status, 200) << response.body;
        EXPECT_TRUE(response.body.contains(R"({"type":"error")"));
        baton = Json::parse(response.body.substr(0, response.body.find('\n'))).at("baton");
        node_index = 0;
        ExpectExpiry({kInsert, "COMMIT"});
        ExpectSuccess({"ROLLBACK"});
      }
    }
    EXPECT_EQ(CountRows(), 0);
  });
}

TEST_F(HttpStreamLifetimeTest, StatelessStreamSurvivesIdlenessAndTheLossOfItsNode) {
  const std::function<void()> faults[] = {[&] { SleepFor(options.hrana.stream_idle_timeout + 5s); },
                                          [&] { nodes[0].process->Kill(); },
                                          [&] { nodes[0].process->SetPaused(true); },
                                          [&] {
                                            nodes[0].should_drain = true;
                                            while (!nodes[0].is_drained) SleepFor(10ms);
                                          }};
  for (const auto& inject_fault : faults) {
    nodes = {};
    node_index = 0;
    baton = nullptr;
    RunWithNodes([&] {
      ExpectSuccess({"PRAGMA foreign_keys = OFF", "INSERT INTO t(rowid) VALUES (7)"});
      inject_fault();
      node_index = 1;
      EXPECT_EQ(SelectValue("SELECT last_insert_rowid() FROM t"), MakeInteger(7));
      EXPECT_EQ(SelectValue("PRAGMA foreign_keys"), MakeInteger(0));
    });
  }
}

TEST_F(HttpStreamLifetimeTest, ResumedStreamKeepsItsCommitToken) {
  RunWithNodes([&] {
    for (const bool uses_cursor : {false, true}) {
      baton = nullptr;
      uses_cursor ? DropCursor(10000) : ExpectSuccess({kInsert});
      SleepFor(options.hrana.stream_idle_timeout + 5s);
      ASSERT_EQ(SendRequest("DELETE", "/admin/v1/databases/shop?purge=true").status, 200);
      ASSERT_EQ(SendRequest("PUT", "/admin/v1/databases/shop").status, 201);
      EXPECT_TRUE(IsHttpError(ContinueStream("SELECT 1"), 400, "does not belong"));
      ExpectSuccess({"SELECT 1"});
    }
  });
}

TEST_F(HttpStreamLifetimeTest, UsedBatonDoesNotResumeItsStream) {
  RunWithNodes([&] {
    ExpectSuccess({kInsert});
    SleepFor(options.hrana.stream_idle_timeout + 5s);
    const Json used_baton = baton;
    ExpectSuccess({kInsert});
    EXPECT_TRUE(IsHttpError(SendPipeline({}, used_baton), 400, "already used"));
    EXPECT_EQ(SendPipeline({MakeClose()}, baton).status, 200);
    ExpectExpiry({kInsert});
  });
}

TEST_F(HttpStreamLifetimeTest, StreamWithTemporaryObjectsIsNeverResumed) {
  RunWithNodes([&] {
    ExpectSuccess({"CREATE TEMP TABLE t(n)", "BEGIN"});
    SleepFor(options.database.idle_transaction_timeout + 1s);
    ExpectExpiry({"ROLLBACK", "BEGIN", kInsert});
    SleepFor(options.hrana.stream_idle_timeout + 5s);
    ExpectExpiry({"ROLLBACK", "BEGIN", kInsert});
  });
}

TEST_F(HttpStreamLifetimeTest, LostTemporaryObjectsEndTheStreamOnceNoTransactionIsOpen) {
  options.database.idle_session_timeout = options.database.idle_transaction_timeout;
  RunWithNodes([&] {
    int expected_count = 0;
    for (const Duration idle_time :
         {options.database.idle_session_timeout, options.hrana.stream_idle_timeout}) {
      for (const bool has_transaction : {false, true}) {
        EXPECT_EQ(ExecuteLikeServerless("CREATE TEMP TABLE staging(n)"), "ok");
        if (has_transaction) ExpectSuccess({"BEGIN"});
        SleepFor(idle_time + 2s);
        EXPECT_EQ(ExecuteLikeServerless(kInsert), "STREAM_EXPIRED");
        if (has_transaction) {
          for (const std::string_view sql : {kInsert, {"COMMIT"}, kInsert, {"ROLLBACK"}})
            EXPECT_EQ(ExecuteLikeServerless(sql), "STREAM_EXPIRED") << sql;
        }
        EXPECT_EQ(ExecuteLikeServerless(kInsert), "ok");
        EXPECT_EQ(CountRows(), ++expected_count);
      }
    }
  });
}

TEST_F(HttpStreamLifetimeTest, RollbackThatClosesItsStreamSucceedsWithoutACheckpoint) {
  RunWithNodes([&] {
    const std::function<void()> faults[] = {
        [&] { SleepFor(options.database.idle_transaction_timeout + 1s); },
        [&] { SleepFor(options.hrana.stream_idle_timeout + 5s); },
        [&] { nodes[std::exchange(node_index, 1)].process->SetPaused(true); }};
    for (const auto& inject_fault : faults) {
      baton = nullptr;
      ExpectSuccess({"BEGIN", "CREATE TEMP TABLE staging(n)", kInsert});
      inject_fault();
      const HttpResponse response = SendPipeline({MakeExecute("ROLLBACK"), MakeClose()}, baton);
      EXPECT_EQ(GetBodyField(response, "/results/0/type"), "ok");
      EXPECT_EQ(GetBodyField(response, "/baton"), nullptr);
      EXPECT_NE(GetHeader(response, "Wakedb-Commit-Token"), "");
    }
    EXPECT_EQ(CountRows(), 0);
  });
}

TEST_F(HttpStreamLifetimeTest, UnknownOutcomeKeepsTheBatonUnlessItsRequestEndsTheTransaction) {
  for (const std::string_view sql : {"RELEASE s", "ROLLBACK TRANSACTION TO s", "COMMIT"}) {
    nodes = {};
    node_index = 0;
    baton = nullptr;
    RunWithNodes([&] {
      ExpectSuccess({"BEGIN", "SAVEPOINT s", kInsert});
      node_index = 1;
      ExpectSuccess({kInsert});
      nodes[0].process->SetPaused(true);
      EXPECT_EQ(ExecuteLikeServerless(sql),
                sql.starts_with("ROLLBACK") ? "STREAM_EXPIRED" : "OUTCOME_UNKNOWN");
      ASSERT_EQ(baton.is_null(), sql == "COMMIT") << sql;
      if (baton.is_null()) return;
      EXPECT_EQ(ExecuteLikeServerless(kInsert), "STREAM_EXPIRED");
      EXPECT_EQ(ExecuteLikeServerless("ROLLBACK"), "ok");
      EXPECT_EQ(CountRows(), 0);
    });
  }
}

TEST_F(HttpStreamLifetimeTest, UnknownCommitKeepsThePragmasThatOutliveItsTransaction) {
  RunWithNodes([&] {
    ExpectSuccess({"PRAGMA foreign_keys = OFF", "BEGIN", "PRAGMA defer_foreign_keys = ON"});
    node_index = 1;
    ExpectSuccess({kInsert});
    nodes[0].process->SetPaused(true);
    EXPECT_EQ(ExecuteLikeServerless("COMMIT"), "OUTCOME_UNKNOWN");
    EXPECT_EQ(ExecuteLikeServerless("ROLLBACK"), "ok");
    SleepFor(10s);
    EXPECT_EQ(SelectValue("PRAGMA defer_foreign_keys"), MakeInteger(0));
    EXPECT_EQ(SelectValue("PRAGMA foreign_keys"), MakeInteger(0));
  });
}

TEST_F(HttpStreamLifetimeTest, UnknownOutcomeKeepsTheBatonIfItsRequestBeginsAnotherTransaction) {
  RunWithNodes([&] {
    ExpectSuccess({"BEGIN"});
    node_index = 1;
    ExpectSuccess({kInsert});
    nodes[0].process->SetPaused(true);
    const HttpResponse response =
        SendPipeline({MakeExecute("COMMIT"), MakeExecute("BEGIN"), kGetAutocommit}, baton);
    ASSERT_EQ(response.status, 200);
    EXPECT_EQ(GetBodyField(response, "/results/0/error/code"), "OUTCOME_UNKNOWN");
    baton = GetBodyField(response, "/baton");
    EXPECT_EQ(ExecuteLikeServerless(kInsert), "STREAM_EXPIRED");
  });
}

TEST_F(HttpStreamLifetimeTest, LibsqlContinuesAfterALostResponseWithoutRepeatingAWrite) {
  RunWithNodes([&] {
    extra_headers = {{"x-libsql-client-version", "libsql-remote-0.9.30"}};
    int expected_count = 0;
    for (const size_t entry_index : {0, 1}) {
      for (const bool closes_stream : {false, true}) {
        node_index = 0;
        baton = nullptr;
        ExpectSuccess({"SELECT 1"});
        const Json used_baton = baton;
        SendPipeline({MakeExecute(kInsert), closes_stream ? MakeClose() : kGetAutocommit}, baton);
        node_index = entry_index;
        EXPECT_EQ(GetBodyField(ContinueStream(kInsert), "/results/0/error/code"), "STREAM_EXPIRED");
        EXPECT_EQ(CountRows(), ++expected_count);
        ExpectSuccess({kInsert});
        baton = used_baton;
        EXPECT_EQ(SelectValue("SELECT count(*) FROM t"), MakeInteger(++expected_count));
      }
    }
    ExpectSuccess({"BEGIN"});
    SendPipeline({MakeExecute(kInsert)}, baton);
    for (const std::string_view sql : {{"SELECT 1"}, kInsert, {"COMMIT"}})
      EXPECT_TRUE(ContinueStream(sql).body.contains("STREAM_EXPIRED")) << sql;
    ExpectSuccess({"ROLLBACK", "SELECT 1"});
    EXPECT_EQ(CountRows(), expected_count);
  });
}

TEST_F(HttpStreamLifetimeTest, LostTransactionBlocksItsStreamUntilRollback) {
  RunWithNodes([&] {
    const std::function<void()> faults[] = {
        [&] { SleepFor(options.database.idle_transaction_timeout + 1s); },
        [&] { SleepFor(options.hrana.stream_idle_timeout + 5s); },
        [&] { EXPECT_EQ(ContinueStream("/*+ min_token=x */ SELECT 1").status, 400); },
        [&] {
          nodes[std::exchange(node_index, 1 - node_index)].process->SetPaused(true);
          SleepFor(10s);
        }};
    int expected_count = 0;
    for (const auto& inject_fault : faults) {
      for (const bool tries_commit : {true, false}) {
        ExpectSuccess({"BEGIN", kInsert});
        inject_fault();
        if (tries_commit) ExpectExpiry({kInsert, "BEGIN", "COMMIT", "ROLLBACK TO s", kInsert});
        ExpectSuccess({"ROLLBACK", kInsert});
        EXPECT_EQ(CountRows(), ++expected_count);
        nodes[1 - node_index].process->SetPaused(false);
        SleepFor(10s);
        baton = nullptr;
      }
    }
  });
}

TEST_F(HttpStreamLifetimeTest, RefusedWriteCanBeRepeatedWithItsBaton) {
  options.database.request_timeout = 1s;
  RunWithNodes([&] {
    ExpectSuccess({"SELECT 1"});
    const Json lock_baton = GetBodyField(SendPipeline({MakeExecute("BEGIN IMMEDIATE")}), "/baton");
    node_index = 1;
    EXPECT_TRUE(IsHttpError(ContinueStream(kInsert), 429, "write lock"));
    SendPipeline({MakeClose()}, lock_baton);
    ExpectSuccess({kInsert});
    EXPECT_EQ(CountRows(), 1);
  });
}

TEST_F(HttpStreamLifetimeTest, BatonOfADroppedCursorContinuesItsStreamAndTransaction) {
  RunWithNodes([&] {
    for (node_index = 0; node_index < nodes.size(); ++node_index) {
      DropCursor(INT_MAX);
      ExpectSuccess({"BEGIN", kInsert});
      DropCursor(50000);
      ExpectSuccess({"COMMIT"});
      EXPECT_EQ(CountRows(), node_index + 1);
    }
  });
}

TEST_F(HttpStreamLifetimeTest, StatelessStreamContinuesBesideItsUnreadCursor) {
  RunWithNodes([&] {
    for (const size_t entry_index : {0, 1}) {
      node_index = 0;
      const auto socket = OpenCursor(50000);
      const Json used_baton = baton;
      node_index = entry_index;
      ExpectSuccess({kInsert});
      std::string text;
      for (std::string buffer(64 * kKiB, 0); !text.ends_with("\r\n0\r\n\r\n");)
        text.append(buffer, 0, socket->ReadSome(buffer, GetTime() + 10s).value());
      EXPECT_TRUE(text.contains(R"("value":"50000")") && text.contains("commit_token"));
      EXPECT_TRUE(IsHttpError(SendPipeline({}, used_baton), 400, "STREAM_EXPIRED"));
      EXPECT_EQ(SelectValue("SELECT count(*) FROM t"), MakeInteger(entry_index + 1));
    }
  });
}

TEST_F(HttpStreamLifetimeTest, RollbackBehindAnUnreadCursorReleasesTheWriteLock) {
  RunWithNodes([&] {
    for (const auto& [stream_index, entry_index] : {std::pair(0, 0), {0, 1}, {1, 0}, {1, 1}}) {
      node_index = stream_index;
      baton = nullptr;
      ExpectSuccess({"BEGIN", kInsert});
      node_index = entry_index;
      const auto socket = OpenCursor(INT_MAX);
      ExpectSuccess({"ROLLBACK"});
      const TimePoint start_time = GetTime();
      const Json used_baton = baton;
      ExpectSuccess({kInsert});
      EXPECT_LT(GetTime() - start_time, 1s);
      EXPECT_TRUE(
          IsHttpError(SendPipeline({MakeExecute(kInsert)}, used_baton), 400, "STREAM_EXPIRED"));
      EXPECT_TRUE(ReadResponse(*socket).contains(R"({"type":"error")"));
    }
    EXPECT_EQ(CountRows(), 4);
  });
}

TEST_F(HttpStreamLifetimeTest, UnreadCursorLosesOnlyAWriteTransaction) {
  RunWithNodes([&] {
    for (const auto& [stream_index, entry_index] : {std::pair(0, 0), {0, 1}, {1, 0}, {1, 1}}) {
      for (const bool writes : {true, false}) {
        node_index = stream_index;
        baton = nullptr;
        ExpectSuccess({"BEGIN", writes ? kInsert : "SELECT 1", "SELECT 2"});
        node_index = entry_index;
        const auto socket =
            OpenCursor("SELECT hex(zeroblob(5000)) FROM (" + MakeSeriesQuery(1000) + ")");
        SleepFor(options.database.idle_transaction_timeout + 2s);
        const TimePoint start_time = GetTime();
        EXPECT_EQ(ExecuteSql(kInsert).status, 200);
        EXPECT_LT(GetTime() - start_time, 1s);
        EXPECT_EQ(ReadResponse(*socket).contains("STREAM_EXPIRED"), writes);
        writes ? ExpectExpiry({kInsert, "COMMIT"}) : ExpectSuccess({"COMMIT"});
      }
    }
    EXPECT_EQ(CountRows(), 8);
  });
}

TEST_F(HttpStreamLifetimeTest, WriteTransactionSurvivesTheSlowTransferOfACursorRow) {
  RunWithNodes([&] {
    for (const TestNode& node : nodes)
      running_simulation->SetLinkBandwidth(node.address.host, "main", kMiB);
    for (const auto& [stream_index, entry_index] : {std::pair(0, 0), {0, 1}, {1, 0}, {1, 1}}) {
      node_index = stream_index;
      baton = nullptr;
      ExpectSuccess({"BEGIN", kInsert});
      node_index = entry_index;
      const auto socket = OpenCursor("SELECT hex(zeroblob(5000000)) FROM (VALUES (1), (2))");
      EXPECT_FALSE(ReadResponse(*socket).contains("STREAM_EXPIRED"));
      ExpectSuccess({"COMMIT"});
    }
    EXPECT_EQ(CountRows(), 4);
  });
}

TEST_F(HttpStreamLifetimeTest, CompleteJsonInAMalformedBodyRunsOnNoNode) {
  RunWithNodes([&] {
    for (const auto& entry_node : nodes) {
      ExpectSuccess({"BEGIN", kInsert});
      EXPECT_EQ(SendCommitInMalformedBody(entry_node, 10ms), "HTTP/1.1 400");
      ExpectSuccess({"ROLLBACK"});
    }
    EXPECT_EQ(CountRows(), 0);
  });
}

TEST_F(HttpStreamLifetimeTest, MalformedBodyIsNotForwardedAfterAnAccessError) {
  RunWithNodes([&] {
    ExpectSuccess({"BEGIN", kInsert});
    node_index = 1;
    // The token becomes valid while the entry node waits for the body.
    const auto start_time = std::chrono::ceil<std::chrono::seconds>(GetWallTime() + 500ms);
    token = SignClaims({{"admin", true}, {"nbf", start_time.time_since_epoch().count()}});
    EXPECT_EQ(SendCommitInMalformedBody(nodes[1], 2s), "HTTP/1.1 401");
    ExpectSuccess({"ROLLBACK"});
    EXPECT_EQ(CountRows(), 0);
  });
}

TEST_F(HttpStreamLifetimeTest, RequestThatIsRefusedForMemoryKeepsItsBatonWithoutAUrl) {
  options.max_format_level = 3;
  options.database.memory_limit_bytes = kGiB;
  RunWithNodes([&] {
    ExpectSuccess({"BEGIN", kInsert});
    nodes[1].process->SetResidentBytes(kGiB);
    SleepFor(1s);
    node_index = 1;
    const HttpResponse response = SendRequest(
        "POST", base_path + "v3/pipeline",
        MakePipeline({MakeExecute(std::string(kMiB, ' ')), kGetAutocommit}, baton).dump());
    ASSERT_EQ(GetBodyField(response, "/results/0/error/code"), "OVERLOADED");
    baton = GetBodyField(response, "/baton");
    node_index = 0;
    ExpectExpiry({kInsert, "COMMIT"});
  });
}

TEST_F(HttpStreamLifetimeTest, DisconnectCancelsAWriteThroughAnyNodes) {
  options.http.cancellation_delay = 50ms;
  options.database.sql.write_statement_timeout = 2s;
  RunWithNodes([&] {
    for (const auto& [stream_index, entry_index] : {std::pair(0, 0), {0, 1}, {1, 0}, {1, 1}}) {
      node_index = stream_index;
      baton = nullptr;
      ExpectSuccess({"SELECT 1"});
      node_index = entry_index;
      StartRequest("pipeline", MakePipeline({MakeExecute(kEndlessInsert)}, baton));
      SleepFor(20ms);
      const TimePoint start_time = GetTime();
      EXPECT_EQ(ExecuteSql(kInsert).status, 200);
      EXPECT_LT(GetTime() - start_time, 200ms);
    }
  });
}

}  // namespace
}  // namespace wakedb
