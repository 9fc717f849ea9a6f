#include <thread>

#include "http/client.h"
#include "runtime/real/real_runtime.h"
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
    TimePoint end_time = GetTime() + kHandshakeDuration + path_delay;
    if (server_cpu_time > 0s)
      end_time = idle_time = std::max(idle_time + server_cpu_time, end_time);
    SleepUntil(std::min(end_time, deadline));
    if (end_time > deadline) return MakeError(ErrorCode::kTimeout, "the handshake timed out");
    return socket;
  }
  Result<std::unique_ptr<Socket>> HandshakeAsServer(std::unique_ptr<Socket> socket,
                                                    TimePoint) override {
    return socket;
  }

  std::atomic<size_t> handshake_count = 0;
  size_t stall_count = 0;
  Duration path_delay{};
  // The server spends this on one handshake at a time, also on those that have timed out.
  Duration server_cpu_time{};
  TimePoint idle_time;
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

// Without the limit, the 10 spare connections for the burst are replaced every 4 s.
TEST_F(ConnectionPoolTest, SparseRequestsEarnFewSpareConnections) {
  options_.limits_spare_connects = true;
  RunWithClient([&] {
    for (int burst_index = 0; burst_index < 10; ++burst_index) {
      SendRequests(8);
      for (int index = 0; index < 8; ++index, SleepFor(2500ms)) SendRequests(1);
    }
    EXPECT_LE(tls_->handshake_count, 10 * 8 + 160 / 32);
  });
}

TEST_F(ConnectionPoolTest, FrequentRequestsEarnTheReplacementOfClosedConnections) {
  options_.limits_spare_connects = true;
  RunWithClient([&] {
    SendRequests(1);
    for (int index = 0; index < 350; ++index) ASSERT_LT(SendRequests(1), kMaxWarmLatency) << index;
  });
}

TEST(ConnectionReserveTest, WorkersShareIdleConnections) {
  constexpr size_t kWorkerCount = 4;
  RunOnRealRuntime({.worker_count = kWorkerCount}, [] {
    ASSERT_OK_AND_ASSIGN(const auto server, StartHttpServer({{"127.0.0.1", 0}}, HandleEchoRequest));
    const auto tls = std::make_shared<FakeTls>();
    const HttpClientOptions options{.tls = tls,
                                    .idle_timeout = 1h,
                                    .keeps_spare_connections = true,
                                    .limits_spare_connects = true};
    auto client = CreateHttpClient({true, server->GetAddress()}, options).value();
    for (size_t index = 0; index < 3 * kWorkerCount; ++index) {
      EXPECT_OK(RunOnWorker(index % kWorkerCount, {}, [&] {
        return client->SendRequest({index % 3 == 0 ? "GET" : "PUT", "/"}, kNoDeadline);
      }));
      // A slow machine can duplicate the first connect.
      if (index == 0) tls->handshake_count = 0;
    }
    EXPECT_EQ(tls->handshake_count, 0);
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

TEST_F(ConnectionPoolTest, BulkRequestsLeaveNoSpareConnections) {
  RunWithClient([&] {
    TaskGroup tasks;
    tasks.SpawnTask([&] { SendRequests(320, {.target = "/", .is_bulk = true}); });
    SleepFor(150ms);
    SendRequests(1);
    tasks.JoinAll();
    const size_t initial_count = tls_->handshake_count;
    SleepFor(40s);
    // Two spares for the urgent request, every 4 s.
    EXPECT_LE(tls_->handshake_count - initial_count, 16);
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

TEST_F(ConnectionPoolTest, SaturatedOriginGetsFewHandshakes) {
  options_.connect_timeout = 3s;
  options_.limits_slow_connects = true;
  RunWithClient([&] {
    SendRequests(1);
    tls_->server_cpu_time = 100ms;
    // Each request times out, which closes its connection.
    const HttpRequest request{.target = "/", .extends_deadline_by_wait = true};
    TaskGroup tasks;
    const TimePoint end_time = GetTime() + 30s;
    for (int index = 0; index < 100; ++index) {
      tasks.SpawnTask([&] {
        while (GetTime() < end_time) std::ignore = client_->SendRequest(request, GetTime() + 20ms);
      });
    }
    tasks.JoinAll();
    // The origin completes 300 handshakes in that time.
    EXPECT_LT(tls_->handshake_count, 400);
    tls_->server_cpu_time = 0s;
    SleepFor(9s);
    EXPECT_LT(SendRequests(50), 2 * kMaxWarmLatency);
  });
}

// The origin completes 700 handshakes a second, and also computes those that have timed out.
TEST_F(ConnectionPoolTest, FleetRecoversFromAPauseOfItsOrigin) {
  constexpr size_t kClientCount = 40;
  options_.connect_timeout = 3s;
  options_.limits_slow_connects = true;
  tls_->server_cpu_time = 1400us;
  RunWithClient([&] {
    const TimePoint pause_time = GetTime() + 5s;
    const TimePoint check_time = pause_time + 5s + 10s;
    size_t slow_count = 0;
    TaskGroup clients;
    for (size_t index = 0; index < kClientCount; ++index) {
      clients.SpawnTask([&] {
        const auto client = CreateHttpClient({true, kServerAddress}, options_).value();
        TaskGroup requests;
        for (; GetTime() < check_time + 2s; SleepFor(AddJitter(40ms))) {
          requests.SpawnTask([&] {
            const TimePoint start_time = GetTime();
            // The origin answers no request while it has a backlog.
            for (bool is_answered = false; !is_answered && GetTime() < start_time + 10s;) {
              const Duration timeout = tls_->idle_time > GetTime() + 1s ? 20ms : 1s;
              is_answered = client
                                ->SendRequest({.target = "/", .extends_deadline_by_wait = true},
                                              GetTime() + timeout)
                                .has_value();
            }
            if (start_time > check_time && GetTime() - start_time > 200ms) ++slow_count;
          });
        }
      });
    }
    SleepUntil(pause_time);
    tls_->idle_time = pause_time + 5s;
    clients.JoinAll();
    fmt::print("{} handshakes, {} slow requests\n", tls_->handshake_count.load(), slow_count);
    EXPECT_EQ(slow_count, 0);
  });
}

TEST_F(ConnectionPoolTest, SlowPathLimitsConnectsOnlyBriefly) {
  options_.connect_timeout = 3s;
  options_.limits_slow_connects = true;
  RunWithClient([&] {
    SendRequests(1);
    tls_->path_delay = 1500ms;
    // Each request times out, which closes its connection.
    const HttpRequest request{.target = "/", .extends_deadline_by_wait = true};
    TaskGroup tasks;
    const TimePoint end_time = GetTime() + 15s;
    for (int index = 0; index < 20; ++index) {
      tasks.SpawnTask([&] {
        while (GetTime() < end_time) std::ignore = client_->SendRequest(request, GetTime() + 20ms);
      });
    }
    tasks.JoinAll();
    EXPECT_GT(tls_->handshake_count, 120);
  });
}

TEST_F(ConnectionPoolTest, OneStalledAddressLimitsNoConnect) {
  options_.limits_slow_connects = true;
  RunWithClient([&] {
    tls_->stall_count = 1;
    SendRequests(2);
    SleepFor(2s);
    EXPECT_LT(SendRequests(50), 2 * kMaxWarmLatency);
  });
}

TEST_F(ConnectionPoolTest, TimeoutKeepsItsConnectionAndDiscardsTheResponse) {
  options_.keeps_spare_connections = false;
  options_.drain_timeout = 1s;
  RunWithClient([&] {
    SendRequests(1);
    for (const char* method : {"GET", "PUT"}) {
      EXPECT_ERROR(client_->SendRequest({method, "/refuse"}, GetTime() + kResponseDelay / 2),
                   ErrorCode::kOutcomeUnknown);
      SleepFor(kResponseDelay);
      ASSERT_OK_AND_ASSIGN(const auto response, client_->SendRequest({method, "/"}, kNoDeadline));
      EXPECT_EQ(response.status, 200);
    }
    EXPECT_EQ(tls_->handshake_count, 1);
  });
}

TEST_F(ConnectionPoolTest, ConnectionWithoutAResponseIsClosedAfterDrainTimeout) {
  options_.keeps_spare_connections = false;
  options_.drain_timeout = kResponseDelay / 4;
  RunWithClient([&] {
    SendRequests(1);
    EXPECT_ERROR(client_->SendRequest({"GET", "/"}, GetTime() + kResponseDelay / 4),
                 ErrorCode::kOutcomeUnknown);
    SleepFor(kResponseDelay);
    EXPECT_EQ(options_.connection_budget->open_count, 0);
  });
}

TEST_F(ConnectionPoolTest, LostHandshakesDoNotDelayTheRecoveryUntilTheirTimeout) {
  options_.connect_timeout = 1min;
  options_.limits_slow_connects = true;
  RunWithClient([&] {
    SendRequests(1);
    SleepFor(40s);
    tls_->stall_count = SIZE_MAX;
    TaskGroup tasks;
    tasks.SpawnTask([&] { EXPECT_LT(SendRequests(1), 10s + 5s); });
    SleepFor(10s);
    tls_->stall_count = 0;
  });
}

TEST(ReadDelayTest, ResponseThatWaitsForABusyWorkerReportsThatTime) {
  RunOnRealRuntime({.worker_count = 1}, [] {
    const auto respond_and_block = [](std::unique_ptr<Socket> socket) {
      std::array<char, kKiB> request{};
      EXPECT_OK(socket->ReadSome(request, kNoDeadline));
      EXPECT_OK(socket->WriteBytes("HTTP/1.1 204 No Content\r\n\r\n", kNoDeadline));
      std::this_thread::sleep_for(400ms);
    };
    ASSERT_OK_AND_ASSIGN(const auto server,
                         GetRuntime().GetNetwork().Listen({"127.0.0.1", 0}, respond_and_block));
    const auto client = CreateHttpClient({false, server->GetAddress()}).value();
    RequestProgress progress;
    ASSERT_OK(client->SendRequest({.target = "/", .progress = &progress}, kNoDeadline));
    EXPECT_GT(progress.read_delay, 100ms);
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
