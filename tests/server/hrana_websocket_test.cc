#include "tests/server/node_fixture.h"
#include "tests/server/websocket_client.h"

namespace wakedb {
namespace {

using Client = WebSocketClient;
using testing::HasSubstr;

Json MakeOpenStream() { return {{"type", "open_stream"}}; }
Json MakeCloseCursor() { return {{"type", "close_cursor"}, {"cursor_id", 1}}; }
Json MakeFetchCursor() { return {{"type", "fetch_cursor"}, {"cursor_id", 1}, {"max_count", 100}}; }

Json MakeOpenCursor(const std::vector<std::string>& statements) {
  return {{"type", "open_cursor"}, {"cursor_id", 1}, {"batch", MakeBatch(statements)}};
}

Json GetFirstValue(const Json& message) {
  return message.value("/response/result/rows/0/0"_json_pointer, message);
}

class HranaWebSocketTest : public NodeFixture {
 protected:
  // Returns an authenticated connection with streams 1 and 2.
  Client OpenConnection(std::string_view header_lines = "") {
    Client client(nodes[node_index].address, header_lines);
    EXPECT_EQ(client.SendHello(token)["type"], "hello_ok");
    for (const int stream_id : {1, 2})
      EXPECT_EQ(client.ExecuteRequest(MakeOpenStream(), stream_id)["type"], "response_ok");
    return client;
  }
};

TEST_F(HranaWebSocketTest, NegotiatesNewestJsonVersion) {
  RunWithNodes([&] {
    const auto negotiate_protocol = [&](const std::string& offer) {
      return Client(nodes[0].address, "Sec-WebSocket-Protocol: " + offer + "\r\n")
          .GetResponseHead();
    };
    EXPECT_THAT(negotiate_protocol("hrana3-protobuf, hrana2, hrana3"), HasSubstr(": hrana3\r\n"));
    // The example of RFC 6455, section 1.3.
    EXPECT_THAT(negotiate_protocol("hrana1"), HasSubstr("s3pPLMBiTxaQ9kYGzzhZRbK+xOo="));
    EXPECT_THAT(negotiate_protocol("hrana3-protobuf"), HasSubstr(" 400 "));
  });
}

TEST_F(HranaWebSocketTest, ConnectionsOfOneDatabaseLeaveSomeForOthers) {
  options.http.max_connection_count = 20;
  RunWithNodes([&] {
    ASSERT_EQ(SendRequest("PUT", "/admin/v1/databases/other").status, 201);
    std::vector<Client> websockets;
    while (websockets.size() < 7) websockets.push_back(OpenConnection());
    std::vector<std::unique_ptr<HttpClient>> http_clients;
    const auto execute_on_new_connection = [&] {
      http_clients.push_back(
          std::exchange(nodes[0].client, CreateHttpClient({.address = nodes[0].address}).value()));
      return ExecuteSql("SELECT 1");
    };
    for (int index = 0; index < 7; ++index) EXPECT_EQ(execute_on_new_connection().status, 200);
    // A refused connection is closed.
    for (int index = 0; index < 10; ++index, SleepFor(10ms))
      EXPECT_TRUE(IsHttpError(execute_on_new_connection(), 429, "holds 15 client connections"));
    Client refused(nodes[0].address);
    refused.SendFrame(Client::kFinalBit | Client::kText,
                      Json{{"type", "hello"}, {"jwt", token}}.dump());
    EXPECT_THAT(refused.ReceiveFrame().second, HasSubstr("holds 15 client connections"));
    base_path = "/db/other/";
    EXPECT_EQ(execute_on_new_connection().status, 200);
  });
}

TEST_F(HranaWebSocketTest, ReassemblesFragmentsAroundPing) {
  RunWithNodes([&] {
    Client client(nodes[0].address);
    client.SendFrame(Client::kText, R"({"type":"hello","jwt":")");
    client.SendFrame(Client::kFinalBit | Client::kPing, "abc");
    client.SendFrame(Client::kFinalBit, token + "\"}");
    EXPECT_THAT(client.ReceiveFrame(), testing::Pair(Client::kPong, "abc"));
    EXPECT_THAT(client.ReceiveFrame().second, HasSubstr("hello_ok"));
  });
}

TEST_F(HranaWebSocketTest, FramesPipelinedResponsesOfEachLengthEncoding) {
  RunWithNodes([&] {
    Client client = OpenConnection();
    std::map<int, size_t> sizes_by_request_id;
    // The messages have every size around 65,536 bytes, and small ones lie between them.
    for (size_t large_size = 65000; large_size < 65300; ++large_size) {
      for (const size_t size : {large_size, size_t{1}}) {
        sizes_by_request_id[client.SendRequest(
            MakeExecute("SELECT printf('%.*c', ?, 'x')", {MakeInteger(size)}))] = size;
      }
    }
    for (const auto& [request_id, size] : sizes_by_request_id) {
      ASSERT_EQ(GetFirstValue(client.WaitForResponse(request_id))["value"], std::string(size, 'x'));
    }
  });
}

TEST_F(HranaWebSocketTest, ClosesOnProtocolViolation) {
  options.hrana.max_request_bytes = 200 * kKiB;
  RunWithNodes([&] {
    const std::tuple<uint8_t, std::string, int> cases[] = {
        {Client::kText, "{", 1002},
        {Client::kBinary, "{}", 1003},
        {Client::kText, "\xff", 1007},
        {Client::kText, std::string(201 * kKiB, ' '), 1009}};
    for (const auto& [opcode, payload, expected_code] : cases) {
      Client client = OpenConnection();
      client.SendFrame(Client::kFinalBit | opcode, payload);
      EXPECT_EQ(client.ReceiveCloseCode(), expected_code);
    }
    for (const auto& [padding_size, expected_code] : {std::pair(0, 1002), {150000, 1009}}) {
      Client client_without_hello(nodes[0].address);
      client_without_hello.SendRequest(MakeExecute(std::string(padding_size, ' ')));
      EXPECT_EQ(client_without_hello.ReceiveCloseCode(), expected_code);
    }
    EXPECT_EQ(Client(nodes[0].address).ReceiveCloseCode(), 1008);
  });
}

TEST_F(HranaWebSocketTest, AnswersAMalformedPingWithACloseFrame) {
  RunWithNodes([&] {
    for (const auto& [final_bit, size] :
         {std::pair<uint8_t, size_t>(0, 1), {Client::kFinalBit, 126}}) {
      Client client = OpenConnection();
      client.SendFrame(final_bit | Client::kPing, std::string(size, 'x'));
      EXPECT_EQ(client.ReceiveFrame().first, Client::kClose);
    }
  });
}

TEST_F(HranaWebSocketTest, FetchesDuringTheEncodingOfALargeRowGetWholeEntries) {
  RunWithNodes([&] {
    Client client = OpenConnection();
    client.SendRequest(MakeOpenCursor({"SELECT hex(zeroblob(4000000))"}));
    std::vector<int> request_ids(3);
    for (int& request_id : request_ids) request_id = client.SendRequest(MakeFetchCursor());
    std::vector<std::string> types;
    for (const int request_id : request_ids) {
      const Json message = client.WaitForResponse(request_id);
      for (const Json& entry : message.at("response").at("entries")) types.push_back(entry["type"]);
    }
    EXPECT_THAT(types, testing::ElementsAre("step_begin", "row", "step_end"));
  });
}

TEST_F(HranaWebSocketTest, DisconnectsClientThatAnswersNoPing) {
  RunWithNodes([&] {
    Client client = OpenConnection();
    EXPECT_EQ(client.ReceiveFrame().first, Client::kPing);
    EXPECT_THROW(client.ReceiveFrame(), std::runtime_error);
  });
}

TEST_F(HranaWebSocketTest, StreamsRunConcurrentlyAndEachInOrder) {
  options.hrana.max_websocket_requests = 4;
  RunWithNodes([&] {
    Client client = OpenConnection();
    client.ExecuteRequest(MakeExecute("BEGIN IMMEDIATE"), 2);
    client.SendRequest(MakeStoreSql(1, "INSERT INTO t SELECT count(*) FROM t RETURNING n"));
    std::vector<int> request_ids{client.SendRequest(MakeExecuteStored(1))};
    // Stream 1 is waiting for the write lock that this releases.
    EXPECT_EQ(client.ExecuteRequest(MakeExecute("COMMIT"), 2)["type"], "response_ok");
    while (request_ids.size() < 50) request_ids.push_back(client.SendRequest(MakeExecuteStored(1)));
    client.SendRequest({{"type", "close_sql"}, {"sql_id", 1}});
    client.SendRequest({{"type", "close_stream"}});
    for (size_t index = 0; index < request_ids.size(); ++index) {
      EXPECT_EQ(GetFirstValue(client.WaitForResponse(request_ids[index])), MakeInteger(index));
    }
  });
}

TEST_F(HranaWebSocketTest, TransactionKeepsItsSnapshotAfterACommitOnAnotherStream) {
  RunWithNodes([&] {
    for (node_index = 0; node_index < nodes.size(); ++node_index) {
      Client client = OpenConnection();
      const auto count_rows = [&] {
        return GetFirstValue(client.ExecuteRequest(MakeExecute("SELECT count(*) FROM t")));
      };
      client.ExecuteRequest(MakeExecute("BEGIN TRANSACTION READONLY"));
      EXPECT_EQ(count_rows(), MakeInteger(node_index));
      client.ExecuteRequest(MakeExecute("INSERT INTO t VALUES (NULL)"), 2);
      EXPECT_EQ(count_rows(), MakeInteger(node_index));
      EXPECT_EQ(client.ExecuteRequest(MakeExecute("COMMIT"))["type"], "response_ok");
      EXPECT_EQ(count_rows(), MakeInteger(node_index + 1));
    }
  });
}

TEST_F(HranaWebSocketTest, DisconnectCancelsAWriteEvenUnderBackpressure) {
  options.hrana.max_websocket_requests = 2;
  options.database.sql.write_statement_timeout = 2s;
  RunWithNodes([&] {
    for (const int request_count : {1, 3}) {
      for (node_index = 0; node_index < nodes.size(); ++node_index) {
        std::optional<Client> client = OpenConnection();
        for (int index = 0; index < request_count; ++index)
          client->SendRequest(MakeExecute(kEndlessInsert));
        SleepFor(50ms);
        client.reset();
        const TimePoint start_time = GetTime();
        EXPECT_EQ(ExecuteSql("INSERT INTO t VALUES (NULL)").status, 200);
        EXPECT_LT(GetTime() - start_time, 200ms);
      }
    }
  });
}

TEST_F(HranaWebSocketTest, StreamThatFailedToOpenKeepsConnectionUsable) {
  options.hrana.max_websocket_streams = 2;
  RunWithNodes([&] {
    Client client = OpenConnection();
    EXPECT_EQ(client.ExecuteRequest(MakeOpenStream(), 3)["error"]["code"], "LIMIT_EXCEEDED");
    EXPECT_EQ(client.ExecuteRequest(MakeExecute("SELECT 1"), 3)["type"], "response_error");
    EXPECT_EQ(client.ExecuteRequest({{"type", "close_stream"}}, 3)["type"], "response_ok");
    EXPECT_EQ(GetFirstValue(client.ExecuteRequest(MakeExecute("SELECT 1"))), MakeInteger(1));
  });
}

TEST_F(HranaWebSocketTest, UpgradeHeadersAreDefaultsAndStreamsShareSession) {
  RunWithNodes([&] {
    Client client =
        OpenConnection("Wakedb-Min-Token: " + CommitToken{{1, 1}, 1}.ToString() + "\r\n");
    EXPECT_EQ(client.ExecuteRequest(MakeExecute("SELECT 1"))["error"]["code"], "INVALID_ARGUMENT");
    client = OpenConnection("Wakedb-Max-Staleness-Ms: 3600000\r\n");
    for (int count = 1; count <= 20; ++count) {
      const Json written = client.ExecuteRequest(MakeExecute("INSERT INTO t VALUES (NULL)"));
      const Json read = client.ExecuteRequest(MakeExecute("SELECT count(*) FROM t"), 2);
      EXPECT_EQ(GetFirstValue(read), MakeInteger(count));
      EXPECT_EQ(read.at("commit_token"), written.at("commit_token"));
    }
  });
}

TEST_F(HranaWebSocketTest, CursorAdvancesOnlyAsItIsFetched) {
  RunWithNodes([&] {
    constexpr int kRowCount = 50000;
    Client client = OpenConnection();
    client.ExecuteRequest(MakeOpenCursor({MakeSeriesQuery(kRowCount), "INSERT INTO t VALUES (1)"}));
    SleepFor(3s);
    EXPECT_EQ(CountRows(), 0);
    EXPECT_EQ(client.ExecuteRequest(MakeExecute("SELECT 1"))["type"], "response_error");
    int row_count = 0;
    for (bool is_done = false; !is_done;) {
      const Json response = client.ExecuteRequest(MakeFetchCursor()).at("response");
      ASSERT_LE(response["entries"].size(), 100);
      for (const Json& entry : response["entries"]) {
        if (entry["type"] != "row") continue;
        ASSERT_EQ(entry["row"][0], MakeInteger(++row_count));
      }
      is_done = response["done"];
    }
    EXPECT_EQ(row_count, kRowCount);
    EXPECT_EQ(CountRows(), 1);
  });
}

TEST_F(HranaWebSocketTest, ClosingCursorCancelsReadButCompletesWrite) {
  RunWithNodes([&] {
    for (node_index = 0; node_index < nodes.size(); ++node_index) {
      Client client = OpenConnection();
      client.SendRequest(MakeOpenCursor({MakeSeriesQuery(INT32_MAX)}));
      EXPECT_EQ(client.ExecuteRequest(MakeFetchCursor())["response"]["done"], false);
      client.SendRequest(MakeCloseCursor());
      client.SendRequest(MakeOpenCursor({MakeSeriesQuery(20000), "INSERT INTO t VALUES (NULL)"}));
      client.SendRequest(MakeCloseCursor());
      EXPECT_EQ(GetFirstValue(client.ExecuteRequest(MakeExecute("SELECT count(*) FROM t"))),
                MakeInteger(node_index + 1));
    }
  });
}

TEST_F(HranaWebSocketTest, ClosingCursorKeepsTemporaryTables) {
  RunWithNodes([&] {
    Client client = OpenConnection();
    client.SendRequest(MakeExecute("CREATE TEMP TABLE kept AS SELECT 7"));
    client.SendRequest(MakeOpenCursor({MakeSeriesQuery(20000)}));
    EXPECT_EQ(client.ExecuteRequest(MakeFetchCursor())["response"]["done"], false);
    client.SendRequest(MakeCloseCursor());
    EXPECT_EQ(GetFirstValue(client.ExecuteRequest(MakeExecute("SELECT * FROM kept"))),
              MakeInteger(7));
  });
}

TEST_F(HranaWebSocketTest, ReusedSqlIdDoesNotRunTheEarlierText) {
  RunWithNodes([&] {
    Client client = OpenConnection();
    client.SendRequest(MakeStoreSql(1, "INSERT INTO t VALUES (1)"));
    client.SendRequest(MakeStoreSql(1, "SELECT 1"));
    client.SendRequest(MakeExecuteStored(1));
    EXPECT_EQ(client.ReceiveCloseCode(), 1002);
    SleepFor(1s);
    EXPECT_EQ(CountRows(), 0);
  });
}

TEST_F(HranaWebSocketTest, DisconnectRollsBackAtOnce) {
  RunWithNodes([&] {
    OpenConnection().ExecuteRequest(
        {{"type", "sequence"}, {"sql", "BEGIN; INSERT INTO t VALUES (1)"}});
    const TimePoint start_time = GetTime();
    ExecuteSql("INSERT INTO t VALUES (2)");
    EXPECT_LT(GetTime() - start_time, 500ms);
    EXPECT_EQ(CountRows(), 1);
  });
}

TEST_F(HranaWebSocketTest, HelloReplacesTokenAndExpiryCloses) {
  RunWithNodes([&] {
    Client client = OpenConnection();
    client.SendHello(SignClaims({{"a", "ro"}, {"exp", GetWallTime().time_since_epoch() / 1s + 5}}));
    EXPECT_EQ(client.ExecuteRequest(MakeExecute("DROP TABLE t"))["error"]["code"],
              "SQLITE_READONLY");
    EXPECT_EQ(client.ReceiveCloseCode(), 1008);
    client = OpenConnection();
    EXPECT_EQ(client.SendHello(token + "\n")["type"], "hello_ok");
    EXPECT_EQ(client.SendHello(SignClaims({{"id", "other"}}))["error"]["code"],
              "PERMISSION_DENIED");
    client.SendRequest(MakeExecute("INSERT INTO t VALUES (1)"));
    EXPECT_EQ(client.ReceiveCloseCode(), 1008);
    SleepFor(1s);
    EXPECT_EQ(CountRows(), 0);
  });
}

TEST_F(HranaWebSocketTest, DrainClosesIdleConnection) {
  RunWithNodes([&] {
    Client client = OpenConnection();
    nodes[0].should_drain = true;
    EXPECT_EQ(client.ReceiveCloseCode(), 1001);
    SleepFor(3s);
    EXPECT_TRUE(nodes[0].is_drained);
  });
}

TEST_F(HranaWebSocketTest, StoredSqlAboveItsShareIsRefusedOnlyDuringTheOverload) {
  options.hrana.max_stored_sql_bytes = 3000;
  RunWithNodes([&] {
    const auto make_store_sql = [](int sql_id, size_t size) {
      return Json{{"type", "store_sql"},
                  {"sql_id", sql_id},
                  {"sql", "SELECT 1 --" + std::string(size, 'x')}};
    };
    const Json statement = {{"type", "execute"}, {"stmt", {{"sql_id", 2}}}};
    Client client = OpenConnection();
    for (const int sql_id : {1, 2})
      EXPECT_EQ(client.ExecuteRequest(make_store_sql(sql_id, 2000))["type"], "response_ok");
    EXPECT_EQ(client.ExecuteRequest(statement)["error"]["code"], "OVERLOADED");
    client.ExecuteRequest({{"type", "close_sql"}, {"sql_id", 1}});
    EXPECT_EQ(client.ExecuteRequest(statement, 2)["type"], "response_ok");
    client.SendRequest(make_store_sql(3, kMiB));
    EXPECT_EQ(client.ReceiveCloseCode(), 1013);
  });
}

class PausedNodeTest : public HranaWebSocketTest {
 protected:
  // Sends 200 kB per write, and resumes the node after 2 s. Returns the last request id.
  int SendWritesDuringPause(Client& client, int write_count) {
    nodes[0].process->SetPaused(true);
    SpawnFiber([&] {
      SleepFor(2s);
      nodes[0].process->SetPaused(false);
    });
    const Json request = MakeExecute("INSERT INTO t VALUES (NULL) --" + std::string(200000, 'x'));
    int request_id = 0;
    for (int index = 0; index < write_count; ++index) request_id = client.SendRequest(request);
    return request_id;
  }
};

TEST_F(PausedNodeTest, DiscardsTheWritesBeforeACloseFrame) {
  RunWithNodes([&] {
    for (const int write_count : {1, 20}) {
      Client client = OpenConnection();
      SendWritesDuringPause(client, write_count);
      // An unsolicited pong does not end the backlog.
      client.SendFrame(Client::kFinalBit | Client::kPong, "");
      SleepFor(500ms);
      client.SendFrame(Client::kFinalBit | Client::kClose, "");
      SleepFor(10s);
      EXPECT_EQ(CountRows(), 0);
    }
  });
}

TEST_F(PausedNodeTest, ExecutesTheWritesOfAClientThatWaits) {
  RunWithNodes([&] {
    Client client = OpenConnection();
    for (const bool sends_pong : {false, true}) {
      const int request_id = SendWritesDuringPause(client, 20);
      if (sends_pong)
        client.SendFrame(Client::kFinalBit | Client::kPong, client.ReceiveFrame().second);
      EXPECT_EQ(client.WaitForResponse(request_id)["type"], "response_ok");
    }
    EXPECT_EQ(CountRows(), 40);
  });
}

TEST_F(PausedNodeTest, ClosesAConnectionWhoseBacklogExceedsTheLimit) {
  options.hrana.max_request_bytes = 1 * kMiB;
  RunWithNodes([&] {
    Client client = OpenConnection();
    SendWritesDuringPause(client, 20);
    EXPECT_EQ(client.ReceiveCloseCode(), 1013);
    EXPECT_EQ(CountRows(), 0);
  });
}

TEST_F(PausedNodeTest, QueuedRequestsContinueUnderBackpressureAndDuringADrain) {
  options.hrana.max_websocket_requests = 4;
  RunWithNodes([&] {
    for (const bool drains : {false, true}) {
      Client client = OpenConnection();
      nodes[0].process->SetAdmissionDelay(drains ? 300ms : 20ms);
      std::vector<int> request_ids;
      while (request_ids.size() < (drains ? 3 : 10))
        request_ids.push_back(client.SendRequest(MakeExecute("SELECT 1")));
      SleepFor(5ms);
      nodes[0].should_drain = drains;
      if (drains) SleepFor(200ms);
      client.SendRequest(MakeOpenStream(), 3);
      SleepFor(5ms);
      SendWritesDuringPause(client, 0);
      for (const int request_id : request_ids)
        EXPECT_EQ(client.WaitForResponse(request_id)["type"], "response_ok");
    }
  });
}

TEST_F(PausedNodeTest, CancelsAnHttpRequestWhoseLastBytesAreRecent) {
  RunWithNodes([&] {
    const std::string body =
        MakePipeline({MakeExecute("INSERT INTO t VALUES (NULL)")}, nullptr).dump();
    for (const bool disconnects : {true, false}) {
      const auto socket = GetRuntime().GetNetwork().Connect(nodes[0].address, kNoDeadline).value();
      nodes[0].process->SetPaused(true);
      ASSERT_OK(socket->WriteBytes(
          fmt::format("POST /db/shop/v2/pipeline HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer "
                      "{}\r\nContent-Length: {}\r\n\r\n",
                      token, body.size()),
          kNoDeadline));
      SleepFor(2s);
      ASSERT_OK(socket->WriteBytes(body, kNoDeadline));
      if (disconnects) socket->Close();
      SleepFor(100ms);
      nodes[0].process->SetPaused(false);
      SleepFor(10s);
      EXPECT_EQ(CountRows(), disconnects ? 0 : 1);
    }
  });
}

TEST_F(HranaWebSocketTest, RefusesAnInvalidHandshakeAndNamesItsVersion) {
  RunWithNodes([&] {
    for (const auto& [key, version] :
         {std::pair{"dGhlIHNhbXBsZSBub25jZQ==", "8"}, {"YQ==", "13"}}) {
      extra_headers = {{"Upgrade", "websocket"},
                       {"Connection", "Upgrade"},
                       {"Sec-WebSocket-Key", key},
                       {"Sec-WebSocket-Version", version}};
      const HttpResponse response = SendRequest("GET", base_path);
      EXPECT_TRUE(IsHttpError(response, 400, "Sec-WebSocket-Key"));
      EXPECT_EQ(GetHeader(response, "Sec-WebSocket-Version"), "13");
    }
  });
}

TEST_F(HranaWebSocketTest, UpgradeNeedsTheConnectionHeaderAndADatabase) {
  RunWithNodes([&] {
    extra_headers = {{"Upgrade", "websocket"},
                     {"Sec-WebSocket-Key", "dGhlIHNhbXBsZSBub25jZQ=="},
                     {"Sec-WebSocket-Version", "13"}};
    EXPECT_TRUE(IsHttpError(SendRequest("GET", base_path), 400, "Connection: Upgrade"));
    extra_headers.clear();
    const std::string authorization = "Authorization: Bearer " + token + "\r\n";
    ASSERT_EQ(SendRequest("POST", "/admin/v1/databases/shop/sleep").status, 200);
    EXPECT_THAT(Client(nodes[0].address, authorization).GetResponseHead(), HasSubstr(" 101 "));
    EXPECT_EQ(GetBodyField(SendRequest("GET", "/admin/v1/databases/shop"), "/state"), "sleeping");
    ASSERT_EQ(SendRequest("DELETE", "/admin/v1/databases/shop").status, 200);
    for (const TestNode& node : nodes) {
      EXPECT_THAT(Client(node.address, authorization).GetResponseHead(), HasSubstr(" 404 "));
    }
    // An upgrade without a token must not reveal which databases exist.
    EXPECT_EQ(OpenConnection().ExecuteRequest(MakeExecute("SELECT 1"))["error"]["code"],
              "NOT_FOUND");
  });
}

}  // namespace
}  // namespace wakedb
