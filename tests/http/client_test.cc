#include "http/client.h"

#include "runtime/real/real_runtime.h"
#include "runtime/sync.h"
#include "tests/http/echo_server.h"
#include "tests/support/test_certificate.h"

namespace wakedb {
namespace {

std::unique_ptr<HttpClient> CreateClient(HttpClientOptions options = {}) {
  return CreateHttpClient({.address = kServerAddress}, std::move(options)).value();
}

ByteSource CreateSource(std::string_view bytes) {
  return [bytes](std::span<char> buffer) mutable {
    const size_t size = bytes.copy(buffer.data(), buffer.size());
    bytes.remove_prefix(size);
    return size;
  };
}

TEST(HttpClient, RoundTripsEveryBodyFraming) {
  RunWithServer([](HttpServer&) {
    const auto client = CreateClient();
    for (const size_t size : {0, 1, 9000, 1'000'000}) {
      std::string body(size, '\0');
      std::ranges::generate(body, GenerateRandom);
      for (const char* target : {"/", "/stream"}) {
        std::string streamed;
        const auto sink = [&](std::string_view bytes) {
          streamed += bytes;
          return Status();
        };
        const HttpRequest requests[] = {{"PUT", target, {}, body},
                                        {"PUT", target, {}, "", CreateSource(body)},
                                        {"PUT", target, {}, "", CreateSource(body), size, sink}};
        for (const HttpRequest& request : requests) {
          ASSERT_OK_AND_ASSIGN(const auto response, client->SendRequest(request, kNoDeadline));
          EXPECT_EQ(FindHeader(response.headers, "echo"), fmt::format("PUT {}", target));
          EXPECT_TRUE((request.response_sink ? streamed : response.body) == body);
        }
      }
    }
  });
}

TEST(HttpClient, DiscardsARefusedBodyAndKeepsTheConnection) {
  RunWithServer([](HttpServer&) {
    const auto client = CreateClient({.max_connect_burst = 1, .min_connect_interval = 1h});
    const std::string body(1'000'000, 'x');
    for (const bool accepts_body : {false, true}) {
      RequestProgress progress{.accept_body = [&](uint64_t body_bytes) {
        EXPECT_EQ(body_bytes, body.size());
        return accepts_body;
      }};
      ASSERT_OK_AND_ASSIGN(
          const auto response,
          client->SendRequest({.method = "PUT", .target = "/", .body = body, .progress = &progress},
                              GetTime() + 10s));
      EXPECT_EQ(response.body.size(), accepts_body ? body.size() : 0);
    }
  });
}

TEST(HttpClient, DistinguishesUnsentFromUnknown) {
  RunWithServer([](HttpServer& server) {
    const auto client = CreateClient({.max_response_bytes = 5});
    const auto send = [&](const HttpRequest& request) {
      return client->SendRequest(request, GetTime() + 1s);
    };
    EXPECT_OK(send({"HEAD", "/deny"}));
    EXPECT_ERROR(send({"GET", "/a\r\nb"}), ErrorCode::kInvalidArgument);
    EXPECT_ERROR(send({"GET", "/deny"}), ErrorCode::kOutcomeUnknown, "5 bytes");
    EXPECT_ERROR(send({"GET", "/slow"}), ErrorCode::kOutcomeUnknown);
    EXPECT_ERROR(send({"PUT", "/truncate", {}, "ab"}), ErrorCode::kOutcomeUnknown);
    EXPECT_ERROR(send({"PUT", "/", {}, "", CreateSource("ab"), 3}), ErrorCode::kOutcomeUnknown,
                 "declared size");
    server.DrainConnections(kNoDeadline);
    EXPECT_ERROR(send({"PUT", "/"}), ErrorCode::kUnavailable);
  });
}

TEST(HttpClient, WaitsForAnIdleConnectionAtTheConnectRateLimit) {
  RunWithServer([](HttpServer&) {
    const auto client = CreateClient({.max_connect_burst = 2, .min_connect_interval = 60s});
    const auto send = [&](const char* target) {
      return client->SendRequest({"POST", target}, GetTime() + 1s);
    };
    TaskGroup requests;
    for (int i = 0; i < 20; ++i) requests.SpawnTask([&] { EXPECT_OK(send("/")); });
    requests.JoinAll();
    // Each timeout closes a connection.
    for (int i = 0; i < 2; ++i) EXPECT_ERROR(send("/slow"), ErrorCode::kOutcomeUnknown);
    EXPECT_ERROR(send("/"), ErrorCode::kUnavailable, "limit on connections");
    SleepFor(60s);
    EXPECT_OK(send("/"));
  });
}

TEST(HttpClient, ClosesIdleConnectionsForAnotherClientOfTheBudget) {
  RunWithServer([](HttpServer&) {
    const auto budget = std::make_shared<ConnectionBudget>(1);
    const auto first = CreateClient({.connection_budget = budget});
    const auto second = CreateClient({.connection_budget = budget});
    EXPECT_OK(first->SendRequest({"POST", "/"}, kNoDeadline));
    EXPECT_ERROR(second->SendRequest({"POST", "/"}, GetTime() + 100ms), ErrorCode::kUnavailable,
                 "limit on connections");
    EXPECT_OK(second->SendRequest({"POST", "/"}, GetTime() + 2s));
    SleepFor(2s);
    EXPECT_EQ(budget->open_count, 0);
  });
}

TEST(HttpClient, DetectsClosedPooledConnection) {
  RunWithServer(
      [](HttpServer&) {
        const auto client = CreateClient();
        EXPECT_OK(client->SendRequest({"POST", "/"}, kNoDeadline));
        SleepFor(3s);
        EXPECT_OK(client->SendRequest({"POST", "/"}, kNoDeadline));
      },
      {.idle_timeout = 1s});
}

TEST(HttpClient, UnsolicitedResponseNeverReachesAWaitingRequest) {
  const TestCertificate certificate;
  ASSERT_OK_AND_ASSIGN(const auto tls_context, CreateTlsContext(certificate.GetTlsOptions()));
  for (const auto& tls : {tls_context, std::shared_ptr<TlsContext>()}) {
    RunOnRealRuntime({}, [&] {
      // The body exceeds MessageReader's buffer, so the 412 stays in the socket.
      const std::string responses = fmt::format(
          "HTTP/1.1 200 OK\r\nContent-Length: 30000\r\n\r\n{:30000}"
          "HTTP/1.1 412 Precondition Failed\r\nContent-Length: 0\r\n\r\n",
          "");
      size_t handler_count = 0;
      const auto serve_connection = [&](std::unique_ptr<Socket> socket) -> Status {
        if (tls) {
          ASSIGN_OR_RETURN(socket, tls->HandshakeAsServer(std::move(socket), kNoDeadline));
        }
        std::array<char, kKiB> request;
        while (socket->ReadSome(request, kNoDeadline).value_or(0) > 0)
          RETURN_IF_ERROR(socket->WriteBytes(responses, kNoDeadline));
        return {};
      };
      const auto listener = GetRuntime().GetNetwork().Listen({"127.0.0.1", 0}, [&](auto socket) {
        ++handler_count;
        std::ignore = serve_connection(std::move(socket));
        --handler_count;
      });
      auto client =
          CreateHttpClient({tls != nullptr, listener.value()->GetAddress()},
                           {.tls = tls, .connection_budget = std::make_shared<ConnectionBudget>(1)})
              .value();
      EXPECT_OK(RunConcurrently(2, 2, [&](size_t) -> Status {
        ASSIGN_OR_RETURN(const auto response, client->SendRequest({"PUT", "/"}, kNoDeadline));
        EXPECT_EQ(response.status, 200);
        return {};
      }));
      client.reset();
      while (handler_count > 0) SleepFor(1ms);
    });
  }
}

TEST(HttpClient, ResendsOnlyReadsOnReusedConnection) {
  int request_count = 0;
  RunWithServer(
      [&](HttpServer&) {
        const auto client = CreateClient();
        EXPECT_OK(client->SendRequest({"GET", "/"}, kNoDeadline));
        EXPECT_OK(client->SendRequest({"GET", "/"}, kNoDeadline));
        EXPECT_EQ(request_count, 3);
        EXPECT_ERROR(client->SendRequest({"PUT", "/"}, kNoDeadline), ErrorCode::kOutcomeUnknown);
        EXPECT_EQ(request_count, 4);
      },
      {},
      [&](HttpExchange& exchange) {
        if (++request_count % 2 == 1) exchange.SendResponse(204, {}, "");
      });
}

TEST(HttpClient, OnlyAnUploadThatMakesProgressPostponesItsDeadline) {
  const auto read_slowly = [](HttpExchange& exchange) {
    std::vector<char> buffer(64 * kKiB);
    if (exchange.GetRequest().path == "/stall") SleepFor(1min);
    while (const size_t size = exchange.ReadBodyChunk(buffer).value_or(0))
      SleepFor(Duration(1us) * static_cast<int64_t>(size));
    exchange.SendResponse(200, {}, "");
  };
  RunWithServer(
      [](HttpServer&) {
        const std::string body(32 * kMiB, 'x');
        const auto upload_body = [&](const char* target, bool extends_deadline) {
          RequestProgress progress{.extends_deadline_by_upload = extends_deadline};
          return CreateClient()->SendRequest(
              {.method = "PUT", .target = target, .body = body, .progress = &progress},
              GetTime() + 2s);
        };
        EXPECT_OK(upload_body("/", true));
        const TimePoint start_time = GetTime();
        EXPECT_TRUE(upload_body("/", false).HasError(ErrorCode::kOutcomeUnknown));
        EXPECT_TRUE(upload_body("/stall", true).HasError(ErrorCode::kOutcomeUnknown));
        EXPECT_LT(GetTime() - start_time, 5s);
      },
      {}, read_slowly);
}

TEST(HttpClient, OnlyADownloadThatMakesProgressPostponesItsDeadline) {
  const auto write_slowly = [](HttpExchange& exchange) {
    constexpr size_t kPartCount = 10;
    const std::string part(64 * kKiB, 'x');
    const Duration delay = exchange.GetRequest().path == "/stall" ? 1min : 1s;
    if (!exchange.BeginResponse(200, {}, kPartCount * part.size())) return;
    for (size_t index = 0; index < kPartCount && exchange.WriteResponseChunk(part); ++index)
      SleepFor(delay);
    std::ignore = exchange.FinishResponse();
  };
  RunWithServer(
      [](HttpServer&) {
        const auto download_body = [](const char* target, Duration stall_timeout) {
          RequestProgress progress{.download_stall_timeout = stall_timeout};
          return CreateClient()->SendRequest(
              {.method = "GET", .target = target, .progress = &progress}, GetTime() + 2s);
        };
        EXPECT_OK(download_body("/", 3s));
        const TimePoint start_time = GetTime();
        EXPECT_FALSE(download_body("/", 0s));
        EXPECT_FALSE(download_body("/stall", 3s));
        EXPECT_LT(GetTime() - start_time, 6s);
      },
      {}, write_slowly);
}

TEST(HttpClient, StopsUploadAtEarlyResponse) {
  RunWithServer([](HttpServer&) {
    size_t sent_size = 0;
    const auto source = [&](std::span<char> buffer) {
      sent_size += buffer.size();
      return buffer.size();
    };
    ASSERT_OK_AND_ASSIGN(
        const auto response,
        CreateClient()->SendRequest({"PUT", "/deny", {}, "", source, kGiB}, kNoDeadline));
    EXPECT_EQ(response.body, "denied");
    EXPECT_LT(sent_size, 64 * kMiB);
  });
}

TEST(HttpClient, StopRequestResetsAndReplacesTheConnection) {
  const TestCertificate certificate;
  ASSERT_OK_AND_ASSIGN(const auto tls_context, CreateTlsContext(certificate.GetTlsOptions()));
  for (const auto& tls : {tls_context, std::shared_ptr<TlsContext>()}) {
    RunOnRealRuntime({.worker_count = 1}, [&] {
      const std::stop_source stop_source;
      Future<Status> write_status;
      const auto handle_request = [&](HttpExchange& exchange) {
        if (exchange.GetRequest().path != "/endless") return HandleEchoRequest(exchange);
        Status status = exchange.BeginResponse(200, {}, std::nullopt);
        stop_source.request_stop();
        while (status) status = exchange.WriteResponseChunk("chunk");
        write_status.SetValue(status);
      };
      ASSERT_OK_AND_ASSIGN(const auto server,
                           StartHttpServer({{"127.0.0.1", 0}, tls}, handle_request));
      // The rate limit leaves the second request no connection but the replacement.
      const auto client =
          CreateHttpClient({tls != nullptr, server->GetAddress()},
                           {.tls = tls, .max_connect_burst = 1, .min_connect_interval = 1h})
              .value();
      EXPECT_ERROR(client->SendRequest(
                       {.target = "/endless", .stop_token = stop_source.get_token()}, kNoDeadline),
                   ErrorCode::kOutcomeUnknown, "cancelled");
      EXPECT_ERROR(*write_status.WaitForValue(), ErrorCode::kUnavailable, "reset");
      EXPECT_OK(client->SendRequest({"POST", "/"}, GetTime() + 10s));
    });
  }
}

TEST(HttpClient, StopRequestEndsTheWaitForAConnection) {
  RunWithServer([](HttpServer&) {
    const auto client = CreateClient({.connection_budget = std::make_shared<ConnectionBudget>(0)});
    const std::stop_source stop_source;
    TaskGroup tasks;
    tasks.SpawnTask([&] {
      SleepFor(1s);
      stop_source.request_stop();
    });
    const TimePoint start_time = GetTime();
    EXPECT_ERROR(client->SendRequest({.target = "/", .stop_token = stop_source.get_token()},
                                     start_time + 5s),
                 ErrorCode::kUnavailable, "cancelled");
    EXPECT_LT(GetTime() - start_time, 1100ms);
  });
}

TEST(HttpClient, CancelledResponseNeverReachesAnotherRequest) {
  const TestCertificate certificate;
  ASSERT_OK_AND_ASSIGN(const auto tls_context, CreateTlsContext(certificate.GetTlsOptions()));
  for (const auto& tls : {tls_context, std::shared_ptr<TlsContext>()}) {
    RunOnRealRuntime({.worker_count = 1}, [&] {
      const std::string body(300 * kKiB, 'x');
      const auto handle_request = [&](HttpExchange& exchange) {
        if (exchange.GetRequest().method != "GET") return HandleEchoRequest(exchange);
        exchange.SendResponse(200, {}, body);
      };
      ASSERT_OK_AND_ASSIGN(const auto server,
                           StartHttpServer({{"127.0.0.1", 0}, tls}, handle_request));
      const auto budget = std::make_shared<ConnectionBudget>(1);
      const auto client = CreateHttpClient({tls != nullptr, server->GetAddress()},
                                           {.tls = tls, .connection_budget = budget})
                              .value();
      // Cancels at each suspension of the exchange, until the response is complete first.
      int yield_count = 0;
      for (bool is_complete = false; !is_complete; ++yield_count) {
        const std::stop_source stop_source;
        TaskGroup tasks;
        tasks.SpawnTask([&] {
          for (int i = 0; i < yield_count; ++i) YieldFiber();
          stop_source.request_stop();
        });
        const auto response = client->SendRequest(
            {.target = "/", .stop_token = stop_source.get_token()}, kNoDeadline);
        is_complete = response.has_value();
        ASSERT_TRUE(is_complete ? response->body == body
                                : response.error().message.contains("cancelled"));
        ASSERT_OK_AND_ASSIGN(const auto next_response,
                             client->SendRequest({"POST", "/", {}, "next"}, GetTime() + 60s));
        ASSERT_EQ(next_response.body, "next");
        ASSERT_EQ(budget->open_count, 1);
      }
      EXPECT_GT(yield_count, 2);
      server->DrainConnections(kNoDeadline);
    });
  }
}

TEST(HttpClient, UsesTls) {
  const TestCertificate certificate;
  ASSERT_OK_AND_ASSIGN(const auto tls, CreateTlsContext(certificate.GetTlsOptions()));
  RunOnRealRuntime({}, [&] {
    ASSERT_OK_AND_ASSIGN(const auto server,
                         StartHttpServer({{"127.0.0.1", 0}, tls}, HandleEchoRequest));
    const HttpUrl url = {true, server->GetAddress()};
    const auto client = CreateHttpClient(url, {tls}).value();
    const std::string body(16 * kMiB, 'a');
    EXPECT_TRUE(client->SendRequest({"PUT", "/", {}, body}, kNoDeadline).value().body == body);
    EXPECT_EQ(client->SendRequest({"PUT", "/deny", {}, body}, kNoDeadline).value().status, 403);
    EXPECT_ERROR(CreateHttpClient(url).value()->SendRequest({"GET", "/"}, kNoDeadline),
                 ErrorCode::kUnavailable, "certificate");
  });
}

}  // namespace
}  // namespace wakedb
