#include "http/client.h"
#include "runtime/sync.h"
#include "tests/http/echo_server.h"

namespace wakedb {
namespace {

constexpr Duration kHandshakeDuration = 40ms;
constexpr Duration kResponseDelay = 30ms;
// Allows for the simulated network's delay, but not for a handshake.
constexpr Duration kMaxWarmLatency = 50ms;

// Counts and delays handshakes, and encrypts nothing.
struct FakeTls final : TlsContext {
  Result<std::unique_ptr<Socket>> HandshakeAsClient(std::unique_ptr<Socket> socket,
                                                    const std::string&,
                                                    TimePoint deadline) override {
    ++handshake_count;
    if (stall_count > 0) {
      --stall_count;
      SleepUntil(deadline);
      return MakeError(ErrorCode::kTimeout, "the handshake timed out");
    }
    SleepFor(kHandshakeDuration);
    return socket;
  }
  Result<std::unique_ptr<Socket>> HandshakeAsServer(std::unique_ptr<Socket> socket,
                                                    TimePoint) override {
    return socket;
  }

  size_t handshake_count = 0;
  size_t stall_count = 0;
};

class ConnectionPoolTest : public testing::Test {
 protected:
  void RunWithClient(const std::function<void()>& test_body) {
    RunWithServer(
        [&](HttpServer&) {
          client_ = CreateHttpClient({true, kServerAddress}, options_).value();
          test_body();
          client_.reset();
        },
        {.idle_timeout = 5s,
         .should_close_connection = [](size_t number, int) { return number == 100; }},
        [](HttpExchange& exchange) {
          SleepFor(kResponseDelay);
          const HttpHeaderView headers[] = {{"Server", exchange.GetRequest().query}};
          exchange.SendResponse(exchange.GetRequest().path == "/refuse" ? 412 : 200, headers, "");
        });
  }

  // Returns the time until `count` concurrent requests have been answered.
  Duration SendRequests(size_t count, const HttpRequest& request = {"GET", "/"}) {
    const TimePoint start_time = GetTime();
    EXPECT_OK(RunConcurrently(count, count, [&](size_t) -> Status {
      RETURN_IF_ERROR(client_->SendRequest(request, start_time + 60s));
      return {};
    }));
    return GetTime() - start_time;
  }

  const std::shared_ptr<FakeTls> tls_ = std::make_shared<FakeTls>();
  HttpClientOptions options_{.tls = tls_,
                             .idle_timeout = 4s,
                             .keeps_spare_connections = true,
                             .max_connect_burst = 64,
                             .min_connect_interval = 1ms};
  std::unique_ptr<HttpClient> client_;
};

TEST_F(ConnectionPoolTest, ReplacesClosedConnectionsBeforeTheyAreNeeded) {
  RunWithClient([&] {
    SendRequests(1);
    for (int index = 0; index < 350; ++index) ASSERT_LT(SendRequests(1), kMaxWarmLatency) << index;
    EXPECT_LE(tls_->handshake_count, 5);
  });
}

TEST_F(ConnectionPoolTest, KeepsConnectionsForARecentBurstAndNoneWhenIdle) {
  RunWithClient([&] {
    SendRequests(40);
    SleepFor(11s);
    EXPECT_LT(SendRequests(40), kMaxWarmLatency);
    SleepFor(40s);
    EXPECT_EQ(options_.connection_budget->open_count, 0);
  });
}

TEST_F(ConnectionPoolTest, SpareConnectionsDoNotMakeTheBudgetScarce) {
  options_.connection_budget->max_count = 120;
  RunWithClient([&] {
    for (int index = 0; index < 5; ++index, SleepFor(1s)) SendRequests(85);
    EXPECT_LE(tls_->handshake_count, 90);
  });
}

TEST_F(ConnectionPoolTest, ReplacesFewConnectionsAfterALargeBurst) {
  RunWithClient([&] {
    SendRequests(1000);
    const size_t initial_count = tls_->handshake_count;
    SleepFor(6s);
    EXPECT_LE(tls_->handshake_count - initial_count, 50);
  });
}

TEST_F(ConnectionPoolTest, LightTrafficKeepsSpareConnectionsFromExpiring) {
  RunWithClient([&] {
    SendRequests(40);
    for (int index = 0; index < 400; ++index) SendRequests(1);
    EXPECT_LE(tls_->handshake_count, 52);
  });
}

TEST_F(ConnectionPoolTest, BulkRequestsOpenFewConnectionsAndAreOvertaken) {
  RunWithClient([&] {
    TaskGroup tasks;
    tasks.SpawnTask([&] { SendRequests(320, {.target = "/", .is_bulk = true}); });
    SleepFor(150ms);
    EXPECT_LT(SendRequests(1), kMaxWarmLatency);
    tasks.JoinAll();
    EXPECT_LT(tls_->handshake_count, 80);
  });
}

TEST_F(ConnectionPoolTest, LongQueueClosesNoConnection) {
  options_.connection_budget->max_count = 1;
  RunWithClient([&] {
    TaskGroup tasks;
    for (int index = 0; index < 300; ++index, SleepFor(10ms)) {
      tasks.SpawnTask([&] {
        std::ignore =
            client_->SendRequest({.target = "/", .extends_deadline_by_wait = true}, GetTime() + 1s);
      });
    }
    EXPECT_EQ(tls_->handshake_count, 1);
  });
}

TEST_F(ConnectionPoolTest, StalledConnectIsDuplicated) {
  options_.keeps_spare_connections = false;
  RunWithClient([&] {
    SendRequests(1);
    SleepFor(10s);
    tls_->stall_count = 1;
    EXPECT_LT(SendRequests(1), 4 * kHandshakeDuration + 2 * kMaxWarmLatency);
  });
}

TEST_F(ConnectionPoolTest, UnreachableOriginGetsFewConnectsAndRecoversAtOnce) {
  RunWithClient([&] {
    tls_->stall_count = SIZE_MAX;
    EXPECT_ERROR(client_->SendRequest({"PUT", "/"}, kNoDeadline), ErrorCode::kUnavailable,
                 "timed out");
    SleepFor(60s);
    EXPECT_LE(tls_->handshake_count, 4);
    tls_->stall_count = 0;
    EXPECT_LT(SendRequests(1), kHandshakeDuration + kMaxWarmLatency);
  });
}

TEST_F(ConnectionPoolTest, ReconnectsAfter412OnlyToMinio) {
  options_.keeps_spare_connections = false;
  RunWithClient([&] {
    for (int index = 0; index < 3; ++index) SendRequests(1, {"PUT", "/refuse?AmazonS3"});
    EXPECT_EQ(tls_->handshake_count, 1);
    for (int index = 0; index < 3; ++index) SendRequests(1, {"PUT", "/refuse?MinIO"});
    EXPECT_EQ(tls_->handshake_count, 3);
  });
}

}  // namespace
}  // namespace wakedb
