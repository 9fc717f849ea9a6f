// Transactions whose requests or responses take longer than idle_transaction_timeout to transfer.

#include "tests/server/node_fixture.h"
#include "tests/server/websocket_client.h"

namespace wakedb {
namespace {

constexpr uint64_t kBytesPerSecond = 1 * kMiB;
constexpr size_t kTransferBytes = 15 * kBytesPerSecond;
constexpr std::string_view kInsert = "INSERT INTO t VALUES (NULL)";
const std::string kLargeQuery = fmt::format("SELECT hex(zeroblob({}))", kTransferBytes / 2);

Json MakeLargeRequest() {
  return MakeExecute("SELECT length(?)",
                     {{{"type", "text"}, {"value", std::string(kTransferBytes, 'x')}}});
}

class SlowTransferTest : public NodeFixture {
 protected:
  void LimitBandwidth() {
    for (const TestNode& node : nodes) {
      running_simulation->SetLinkBandwidth("main", node.address.host, kBytesPerSecond);
      running_simulation->SetLinkBandwidth(node.address.host, "main", kBytesPerSecond);
    }
  }

  Json BeginTransaction() {
    return GetBodyField(SendPipeline({MakeExecute("BEGIN"), MakeExecute(kInsert)}), "/baton");
  }

  // Returns a connection whose stream 1 has a transaction.
  WebSocketClient BeginWebSocketTransaction() {
    WebSocketClient client(nodes[node_index].address);
    client.SendHello(token);
    for (const Json& request :
         {Json{{"type", "open_stream"}}, MakeExecute("BEGIN"), MakeExecute(kInsert)}) {
      EXPECT_EQ(client.ExecuteRequest(request)["type"], "response_ok");
    }
    return client;
  }
};

TEST_F(SlowTransferTest, HttpTransactionSurvivesThroughAnyNodes) {
  RunWithNodes([&] {
    LimitBandwidth();
    int expected_count = 0;
    for (const auto& [stream_index, entry_index] : {std::pair(0, 0), {0, 1}, {1, 0}, {1, 1}}) {
      node_index = stream_index;
      Json baton = BeginTransaction();
      node_index = entry_index;
      const TimePoint start_time = GetTime();
      for (const Json& request :
           {MakeLargeRequest(), MakeExecute(kLargeQuery), MakeExecute("COMMIT")}) {
        const HttpResponse response = SendPipeline({request}, baton);
        ASSERT_EQ(response.status, 200) << response.body;
        baton = GetBodyField(response, "/baton");
      }
      EXPECT_GT(GetTime() - start_time, 4 * options.database.idle_transaction_timeout);
      EXPECT_EQ(CountRows(), ++expected_count);
    }
  });
}

TEST_F(SlowTransferTest, StalledUploadIsIdle) {
  RunWithNodes([&] {
    const Json baton = BeginTransaction();
    const auto socket = GetRuntime().GetNetwork().Connect(nodes[0].address, kNoDeadline).value();
    const std::string body = MakePipeline({MakeLargeRequest()}, baton).dump();
    ASSERT_OK(socket->WriteBytes(
        fmt::format("POST /db/shop/v2/pipeline HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer "
                    "{}\r\nContent-Length: {}\r\n\r\n{}",
                    token, body.size(), body.substr(0, kMiB)),
        kNoDeadline));
    SleepFor(options.database.idle_transaction_timeout + 2s);
    EXPECT_TRUE(IsHttpError(SendPipeline({MakeExecute("COMMIT")}, baton), 400, "STREAM_EXPIRED"));
  });
}

TEST_F(SlowTransferTest, WebSocketTransactionSurvives) {
  RunWithNodes([&] {
    LimitBandwidth();
    for (node_index = 0; node_index < nodes.size(); ++node_index) {
      WebSocketClient client = BeginWebSocketTransaction();
      for (const Json& request : {MakeLargeRequest(), MakeExecute(kLargeQuery)})
        ASSERT_EQ(client.ExecuteRequest(request)["type"], "response_ok");
      client.ExecuteRequest({{"type", "open_cursor"},
                             {"cursor_id", 1},
                             {"batch", MakeBatch({kLargeQuery, kLargeQuery})}});
      const Json fetch = {{"type", "fetch_cursor"}, {"cursor_id", 1}, {"max_count", 100}};
      while (client.ExecuteRequest(fetch).at("response").at("done") == false) {
      }
      client.ExecuteRequest({{"type", "close_cursor"}, {"cursor_id", 1}});
      EXPECT_EQ(client.ExecuteRequest(MakeExecute("COMMIT"))["type"], "response_ok");
      EXPECT_EQ(CountRows(), node_index + 1);
    }
  });
}

TEST_F(SlowTransferTest, WebSocketPingsAndSmallRequestsOfOtherStreamsAreIdle) {
  RunWithNodes([&] {
    WebSocketClient client = BeginWebSocketTransaction();
    client.ExecuteRequest({{"type", "open_stream"}}, 2);
    const TimePoint end_time = GetTime() + options.database.idle_transaction_timeout + 2s;
    while (GetTime() < end_time) {
      SleepFor(1s);
      client.SendFrame(WebSocketClient::kFinalBit | WebSocketClient::kPing, "");
      EXPECT_EQ(client.ReceiveFrame().first, WebSocketClient::kPong);
      EXPECT_EQ(client.ExecuteRequest(MakeExecute("SELECT 1"), 2)["type"], "response_ok");
    }
    EXPECT_EQ(client.ExecuteRequest(MakeExecute("COMMIT"))["error"]["code"], "STREAM_EXPIRED");
  });
}

TEST_F(SlowTransferTest, WebSocketWriteTimeoutAppliesOnlyToAStalledClient) {
  RunWithNodes([&] {
    WebSocketClient client(nodes[0].address);
    client.SendHello(token);
    client.ExecuteRequest({{"type", "open_stream"}});
    // The message takes a minute, which is twice the write timeout.
    running_simulation->SetLinkBandwidth(nodes[0].address.host, "main", kTransferBytes / 60);
    EXPECT_EQ(client.ExecuteRequest(MakeExecute(kLargeQuery))["type"], "response_ok");
    const int request_id = client.SendRequest(MakeExecute(kLargeQuery));
    SleepFor(50s);
    EXPECT_ANY_THROW(client.WaitForResponse(request_id));
  });
}

}  // namespace
}  // namespace wakedb
