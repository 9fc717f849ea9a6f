#include <absl/time/time.h>
#include <rapidcheck.h>

#include "runtime/sync.h"
#include "tests/http/echo_server.h"

namespace wakedb {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

std::unique_ptr<Socket> ConnectAndSend(std::string_view bytes) {
  auto socket = GetRuntime().GetNetwork().Connect(kServerAddress, kNoDeadline).value();
  EXPECT_OK(socket->WriteBytes(bytes, kNoDeadline));
  return socket;
}

// Returns what arrives within `duration`, followed by "<EOF>" if the connection ends.
std::string ReadBytesFor(Socket& socket, Duration duration) {
  const TimePoint deadline = GetTime() + duration;
  std::string received;
  for (std::array<char, 4096> buffer{};;) {
    const Result<size_t> size = socket.ReadSome(buffer, deadline);
    if (size.HasError(ErrorCode::kTimeout)) return received;
    if (size.value_or(0) == 0) return received + "<EOF>";
    received.append(buffer.data(), *size);
  }
}

// The same without Date headers.
std::string ReadFor(Socket& socket, Duration duration = 10s) {
  std::string received = ReadBytesFor(socket, duration);
  for (size_t offset = 0; (offset = received.find("\r\nDate: ", offset)) != received.npos;) {
    received.erase(offset, received.find('\r', offset + 1) - offset);
  }
  return received;
}

std::string ExchangeBytes(std::string_view request) { return ReadFor(*ConnectAndSend(request)); }

std::string FormatEchoResponse(std::string_view echo, std::string_view body) {
  return fmt::format("HTTP/1.1 200 OK\r\nEcho: {}\r\nContent-Length: {}\r\n\r\n{}", echo,
                     body.size(), body);
}

TEST(HttpServer, AnswersPipelinedRequestsAtAnyFragmentation) {
  EXPECT_TRUE(rc::check([] {
    const auto generate_size = [] {
      return *rc::gen::inRange<size_t>(1, *rc::gen::element(4, 200, 20000));
    };
    std::string requests;
    std::string expected;
    for (char letter = 'a'; letter < 'f'; ++letter) {
      const std::string body(generate_size(), letter);
      const std::string query(generate_size(), letter);
      requests += fmt::format("POST /p?{} HTTP/1.1\r\nHost: h\r\nEmpty:\r\n", query);
      requests +=
          *rc::gen::arbitrary<bool>()
              ? fmt::format("Content-Length: {}\r\n\r\n{}", body.size(), body)
              : fmt::format("Transfer-Encoding: chunked\r\n\r\n{:x};a=b\r\n{}\r\n0\r\nA: b\r\n\r\n",
                            body.size(), body);
      expected += FormatEchoResponse("POST /p " + query, body);
    }
    const size_t fragment_size = generate_size();
    std::string received;
    RunWithServer([&](HttpServer&) {
      const auto socket = ConnectAndSend("");
      TaskGroup reader;
      reader.SpawnTask([&] { received = ReadFor(*socket, 1h); });
      for (size_t offset = 0; offset < requests.size(); offset += fragment_size) {
        ASSERT_OK(socket->WriteBytes(requests.substr(offset, fragment_size), kNoDeadline));
        SleepFor(1ms);
      }
    });
    RC_ASSERT(received == expected + "<EOF>");
  }));
}

TEST(HttpServer, RejectsMalformedRequestsWithJson) {
  RunWithServer([](HttpServer&) {
    for (const char* request :
         {"\x16\x03\x01", "GET /\r\n\r\n", "GET / HTTP/1.1\r\nHost: h\r\nA:\rxB: c\r\n\r\n",
          "GET / HTTP/1.1\r\nHost: h\r\nA: b\nC: d\r\n\r\n",
          "PUT / HTTP/1.1\r\nHost: h\r\nContent-Length : 0\r\n\r\n",
          "GET / HTTP/1.1\r\nHost: h\r\nA b: c\r\n\r\n",
          "GET / HTTP/1.1\r\nHost: h\r\nA: b\r\n c\r\n\r\n",
          "GET / HTTP/1.1\r\nHost: h\r\n: b\r\n\r\n",
          "PUT / HTTP/1.1\r\nHost: h\r\nContent-Length: -1\r\n\r\n",
          "PUT / HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n",
          "PUT / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: gzip\r\n\r\n",
          "PUT / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: gzip, chunked\r\n\r\n",
          ("PUT / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: gzip\r\nTransfer-Encoding: "
           "chunked\r\n\r\n"),
          "PUT / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n",
          "GET / HTTP/1.1\r\nHost: a\r\nhost: b\r\n\r\n",
          "PUT / HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n"}) {
      EXPECT_THAT(ExchangeBytes(request),
                  AllOf(StartsWith("HTTP/1.1 400"), HasSubstr(R"({"code":"INVALID_ARGUMENT")"),
                        EndsWith("\"}<EOF>")))
          << request;
    }
    EXPECT_THAT(ExchangeBytes("GET /" + std::string(40000, 'a')), StartsWith("HTTP/1.1 414"));
    EXPECT_THAT(ExchangeBytes("GET / HTTP/1.1\r\nHost: " + std::string(40000, 'a')),
                StartsWith("HTTP/1.1 431"));
  });
}

TEST(HttpServer, RequiresAValidHostFromHttp11) {
  RunWithServer([](HttpServer&) {
    for (const char* head :
         {"GET / HTTP/1.1", "GET http://a/ HTTP/1.1", "GET / HTTP/1.1\r\nHost: a b",
          "GET / HTTP/1.1\r\nHost: a.b/c", "GET http://a.b@c.d/ HTTP/1.1\r\nHost: h"}) {
      EXPECT_THAT(ExchangeBytes(std::string(head) + "\r\n\r\n"),
                  AllOf(StartsWith("HTTP/1.1 400"), HasSubstr("Host")))
          << head;
    }
    for (const char* head :
         {"GET / HTTP/1.0", "GET / HTTP/1.1\r\nHost:", "GET / HTTP/1.1\r\nHost: [::1]:80"}) {
      EXPECT_THAT(ExchangeBytes(std::string(head) + "\r\n\r\n"), StartsWith("HTTP/1.1 200"))
          << head;
    }
  });
}

TEST(HttpServer, SendsTheCurrentDate) {
  RunWithServer([](HttpServer&) {
    for (const char* request : {"GET / HTTP/1.1\r\nHost: h\r\n\r\n", "malformed"}) {
      SleepFor(25h + 100ms - GetWallTime().time_since_epoch() % 1s);
      const std::string expected =
          absl::FormatTime("\r\nDate: %a, %d %b %Y %H:%M:%S GMT\r\n",
                           absl::FromChrono(GetWallTime()), absl::UTCTimeZone());
      EXPECT_THAT(ReadBytesFor(*ConnectAndSend(request), 1s), HasSubstr(expected));
    }
  });
}

TEST(HttpServer, TakesHostAndPathFromAnAbsoluteTarget) {
  const auto echo_url = [](HttpExchange& exchange) {
    const HttpRequestHead& head = exchange.GetRequest();
    exchange.SendResponse(
        200, {},
        fmt::format("[{} {} {}]", *FindHeader(head.headers, "Host"), head.path, head.query));
  };
  const auto send_requests = [](HttpServer&) {
    EXPECT_THAT(ExchangeBytes("GET http://a:1/p?q HTTP/1.1\r\nHost: b\r\n\r\n"),
                EndsWith("[a:1 /p q]"));
    EXPECT_THAT(ExchangeBytes("GET http://a?q HTTP/1.1\r\nHost: a\r\n\r\n"), EndsWith("[a / q]"));
  };
  RunWithServer(send_requests, {}, echo_url);
}

TEST(HttpServer, AnswersEveryMutatedRequest) {
  RunWithServer([](HttpServer&) {
    constexpr std::string_view kInsertions[] = {"",   "\r", "\n", "\r\n", ":",   " ",
                                                "\t", ";",  "\"", "f",    "\xff"};
    for (int iteration = 0; iteration < 20000; ++iteration) {
      std::string request =
          "PUT /p?q HTTP/1.1\r\nHost: h\r\nA:\r\nB: c\r\nTransfer-Encoding: chunked\r\n\r\n"
          "1;a=b\r\nx\r\n0\r\nD: e\r\n\r\n";
      for (uint64_t count = 1 + GenerateRandom() % 3; count > 0; --count) {
        request.replace(GenerateRandom() % request.size(), GenerateRandom() % 3,
                        kInsertions[GenerateRandom() % std::size(kInsertions)]);
      }
      ASSERT_THAT(ReadFor(*ConnectAndSend(request), 1h),
                  AllOf(StartsWith("HTTP/1.1 "), EndsWith("<EOF>")))
          << request;
    }
  });
}

TEST(HttpServer, ReportsInvalidAndOversizedBodies) {
  RunWithServer([](HttpServer&) {
    const std::string head =
        "PUT /limited HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n";
    EXPECT_THAT(ExchangeBytes(head + "4\r\nabcd\r\n0\r\n\r\n"), EndsWith("abcd"));
    EXPECT_THAT(ExchangeBytes(head + "5\r\nabcde\r\n"), EndsWith("LIMIT_EXCEEDED<EOF>"));
    EXPECT_THAT(ExchangeBytes(head + "z\r\n"), EndsWith("INVALID_ARGUMENT<EOF>"));
    EXPECT_THAT(ReadFor(*ConnectAndSend(head + "2\r\na"), 1min), EndsWith("TIMEOUT<EOF>"));
  });
}

TEST(HttpServer, OmitsBodyForHeadAndClosesForHttp10) {
  RunWithServer([](HttpServer&) {
    EXPECT_THAT(ExchangeBytes("HEAD /deny HTTP/1.1\r\nHost: h\r\n\r\n"),
                EndsWith("Length: 6\r\n\r\n"));
    EXPECT_THAT(ExchangeBytes("PUT /stream HTTP/1.0\r\nContent-Length: 2\r\n\r\nab"),
                EndsWith("close\r\n\r\nab<EOF>"));
  });
}

TEST(HttpServer, ClosesTheConnectionIfAnErrorFollowsTheStartOfAResponse) {
  RunWithServer(
      [](HttpServer&) {
        EXPECT_THAT(ExchangeBytes("GET / HTTP/1.1\r\nHost: h\r\n\r\n"),
                    AllOf(StartsWith("HTTP/1.1 200"), EndsWith("chunked\r\n\r\n<EOF>")));
      },
      {},
      [](HttpExchange& exchange) {
        EXPECT_OK(exchange.BeginResponse(200, {}, std::nullopt));
        EXPECT_FALSE(exchange.BeginResponse(500, {}, std::nullopt));
        EXPECT_FALSE(exchange.UpgradeConnection({}));
        exchange.SendResponse(500, {}, "error");
      });
}

TEST(HttpServer, NeverTellsFetchThatAChunkedBodyEndsWithItsConnection) {
  RunWithServer([](HttpServer&) {
    const std::string head = "PUT /stream HTTP/1.1\r\nHost: h\r\nConnection: close\r\n";
    EXPECT_THAT(ExchangeBytes(head + "\r\n"), HasSubstr("chunked\r\nConnection: close\r\n"));
    EXPECT_THAT(ExchangeBytes(head + "Sec-Fetch-Mode: cors\r\n\r\n"),
                EndsWith("chunked\r\nKeep-Alive: timeout=0\r\n\r\n0\r\n\r\n<EOF>"));
  });
}

TEST(HttpServer, RefusalAfterADrainHasARequestId) {
  RunWithServer(
      [](HttpServer& server) {
        const std::string request = "GET / HTTP/1.1\r\nHost: h\r\n\r\n";
        const auto socket = ConnectAndSend(request);
        EXPECT_THAT(ReadFor(*socket, 1s), StartsWith("HTTP/1.1 200"));
        server.DrainConnections(GetTime() + 1s);
        ASSERT_OK(socket->WriteBytes(request, kNoDeadline));
        EXPECT_THAT(ReadFor(*socket, 1s),
                    AllOf(StartsWith("HTTP/1.1 503"), HasSubstr("Wakedb-Request-Id: ")));
      },
      {.sends_request_id = true});
}

TEST(HttpServer, SplitsNoBodyNextToALineEnd) {
  const std::string_view body = "{first}\n{second}\n";
  for (size_t max_size = 4; max_size < body.size(); ++max_size) {
    const size_t size = FindPartSize(body, max_size);
    EXPECT_THAT(size, AllOf(testing::Le(max_size), testing::Ge(max_size - 2)));
    EXPECT_FALSE(body.substr(size - 1, 2).contains('\n')) << max_size;
  }
  EXPECT_EQ(FindPartSize(body, body.size()), body.size());
}

TEST(HttpServer, SendsOnlyCompleteBodiesToHttp10) {
  RunWithServer([](HttpServer&) {
    EXPECT_THAT(ExchangeBytes("PUT /stream HTTP/1.0\r\nContent-Length: 2\r\n\r\nab"),
                HasSubstr("Content-Length: 2\r\n"));
    EXPECT_EQ(ExchangeBytes("PUT /truncate HTTP/1.0\r\nContent-Length: 2\r\n\r\nab"), "<EOF>");
  });
  RunWithServer(
      [](HttpServer&) {
        EXPECT_THAT(ExchangeBytes("GET / HTTP/1.0\r\n\r\n"),
                    AllOf(StartsWith("HTTP/1.1 504"), HasSubstr("must use HTTP/1.1")));
      },
      {},
      [](HttpExchange& exchange) {
        EXPECT_OK(exchange.BeginResponse(200, {}, std::nullopt));
        EXPECT_FALSE(exchange.WriteResponseChunk(std::string(33 * kMiB, 'x')));
        EXPECT_FALSE(exchange.FinishResponse());
      });
}

TEST(HttpServer, ServesAnExemptBodyPastTheConnectionLimit) {
  RunWithServer(
      [](HttpServer&) {
        const std::string head = "PUT / HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\n\r\n";
        EXPECT_THAT(ExchangeBytes(head + "a"),
                    AllOf(StartsWith("HTTP/1.1 200"), EndsWith("\r\na<EOF>")));
        EXPECT_THAT(ExchangeBytes(head + "b"), StartsWith("HTTP/1.1 503"));
      },
      {.max_connection_count = 0,
       .is_exempt_body = [](std::string_view body) { return body == "a"; }});
}

TEST(HttpServer, ServesALateLargeOrChunkedExemptBody) {
  RunWithServer(
      [](HttpServer&) {
        const std::string body = "a" + std::string(20000, 'b') + "c";
        for (const bool is_chunked : {false, true}) {
          const auto socket =
              ConnectAndSend("PUT / HTTP/1.1\r\nHost: h\r\n" +
                             (is_chunked ? "Transfer-Encoding: chunked"
                                         : fmt::format("Content-Length: {}", body.size())) +
                             "\r\n\r\n");
          SleepFor(10s);
          ASSERT_OK(socket->WriteBytes(
              is_chunked ? fmt::format("{:x}\r\n{}\r\n0\r\n\r\n", body.size(), body) : body,
              kNoDeadline));
          EXPECT_THAT(ReadFor(*socket), AllOf(StartsWith("HTTP/1.1 200"), HasSubstr(body)));
        }
      },
      {.max_connection_count = 0,
       .is_exempt_body = [](std::string_view body) { return body.starts_with('a'); }});
}

TEST(HttpServer, IgnoresUpgradeFromHttp10) {
  RunWithServer(
      [](HttpServer&) {
        EXPECT_THAT(ExchangeBytes("GET / HTTP/1.0\r\nUpgrade: websocket\r\n\r\n"),
                    EndsWith("absent<EOF>"));
      },
      {},
      [](HttpExchange& exchange) {
        exchange.SendResponse(
            200, {}, FindHeader(exchange.GetRequest().headers, "Upgrade").value_or("absent"));
      });
}

TEST(HttpServer, SendsContinueOnlyWhenBodyIsRead) {
  RunWithServer([](HttpServer&) {
    const std::string suffix =
        " HTTP/1.1\r\nHost: h\r\nexpect: 100-Continue \r\nContent-Length: 5\r\n\r\n";
    const auto socket = ConnectAndSend("PUT /" + suffix);
    EXPECT_EQ(ReadFor(*socket), "HTTP/1.1 100 Continue\r\n\r\n");
    ASSERT_OK(socket->WriteBytes("hello", kNoDeadline));
    EXPECT_EQ(ReadFor(*socket), FormatEchoResponse("PUT / ", "hello"));
    for (const char* prefix : {"PUT /deny", "PUT /limited"}) {
      EXPECT_THAT(ExchangeBytes(prefix + suffix),
                  AllOf(StartsWith("HTTP/1.1 40"), EndsWith("<EOF>")));
    }
  });
}

TEST(HttpServer, DoesNotParseUnreadBodyAsRequest) {
  RunWithServer([](HttpServer&) {
    EXPECT_THAT(
        ExchangeBytes("PUT /deny HTTP/1.1\r\nHost: h\r\nContent-Length: 28\r\n\r\n"
                      "GET /a HTTP/1.1\r\nHost: h\r\n\r\nGET /b HTTP/1.1\r\nHost: h\r\n\r\n"),
        EndsWith("denied" + FormatEchoResponse("GET /b ", "")));
  });
}

TEST(HttpServer, AppliesOneTimeoutToWholeHead) {
  RunWithServer([](HttpServer&) {
    const auto socket = ConnectAndSend("GET /");
    EXPECT_EQ(ReadFor(*socket, 20s), "");
    ASSERT_OK(socket->WriteBytes("a", kNoDeadline));
    EXPECT_THAT(ReadFor(*socket, 20s), StartsWith("HTTP/1.1 408"));
  });
}

TEST(HttpServer, RefusesConnectionsPastLimit) {
  RunWithServer(
      [](HttpServer&) {
        auto first = ConnectAndSend("");
        SleepFor(1s);
        EXPECT_THAT(ExchangeBytes("GET / HTTP/1.1\r\nHost: h\r\n\r\n"),
                    AllOf(StartsWith("HTTP/1.1 503"), HasSubstr("Retry-After")));
        first.reset();
        SleepFor(1s);
        EXPECT_THAT(ExchangeBytes("GET / HTTP/1.1\r\nHost: h\r\n\r\n"), StartsWith("HTTP/1.1 200"));
      },
      {.max_connection_count = 1});
}

TEST(HttpServer, AnswersHealthChecksAndClosesIdleConnectionsAtLimit) {
  RunWithServer(
      [](HttpServer&) {
        const auto first = ConnectAndSend("");
        EXPECT_EQ(ReadFor(*first, 60s), "");
        const auto second = ConnectAndSend("");
        SleepFor(1s);
        EXPECT_THAT(ExchangeBytes("GET /readyz HTTP/1.1\r\nHost: a\r\n\r\n"),
                    AllOf(StartsWith("HTTP/1.1 200"), HasSubstr("Connection: close")));
        EXPECT_EQ(ReadFor(*first, 6s), "<EOF>");
      },
      {.max_connection_count = 2, .monitoring_paths = {"/readyz"}});
}

TEST(HttpServer, RequestsAdmissionForEachPipelinedRequest) {
  std::vector<std::string> bodies;
  const auto request_admission = [&](const HttpRequestHead&, std::string_view body) {
    bodies.emplace_back(body);
    return AdmissionRequest{{WorkClass::kRead, MakeTenantId("tenant")}, kNoDeadline};
  };
  RunWithServer(
      [](HttpServer&) {
        const std::string head = "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\n";
        EXPECT_EQ(
            ExchangeBytes(head + "\r\na" + head + "\r\nb" + head + "Expect: 100-continue\r\n\r\n"),
            FormatEchoResponse("POST / ", "a") + FormatEchoResponse("POST / ", "b") +
                "HTTP/1.1 100 Continue\r\n\r\n");
      },
      {.request_admission = request_admission});
  EXPECT_THAT(bodies, testing::ElementsAre("a", "b"));
}

TEST(HttpServer, CancelsAStalledRequestWhoseDisconnectFollowsItsBody) {
  std::vector<bool> cancellations;
  RunWithServer(
      [](HttpServer&) {
        for (const size_t body_size : {10, 100000}) {
          for (const Duration close_delay : {100ms, 1000ms}) {
            const auto socket = ConnectAndSend(
                fmt::format("POST / HTTP/1.1\r\nHost: h\r\nContent-Length: {}\r\n\r\n", body_size));
            SleepFor(2s);
            ASSERT_OK(socket->WriteBytes(std::string(body_size, 'x'), kNoDeadline));
            SleepFor(close_delay);
          }
        }
      },
      {},
      [&](HttpExchange& exchange) {
        ASSERT_OK(exchange.ReadBody(kMiB));
        cancellations.push_back(exchange.GetStopToken().stop_requested());
      });
  EXPECT_THAT(cancellations, testing::ElementsAre(true, false, true, false));
}

TEST(HttpServer, DrainWaitsForRunningHandler) {
  RunWithServer([](HttpServer& server) {
    const auto socket = ConnectAndSend("GET /slow HTTP/1.1\r\nHost: h\r\n\r\n");
    SleepFor(1s);
    server.DrainConnections(kNoDeadline);
    EXPECT_THAT(ReadFor(*socket, 1s), EndsWith("Connection: close\r\n\r\n<EOF>"));
    EXPECT_FALSE(GetRuntime().GetNetwork().Connect(kServerAddress, GetTime() + 1s));
  });
}

TEST(HttpServer, IdleConnectionStartsNoRequestAfterADrain) {
  RunWithServer([](HttpServer& server) {
    const std::string request = "GET / HTTP/1.1\r\nHost: h\r\n\r\n";
    const auto socket = ConnectAndSend(request);
    EXPECT_THAT(ReadFor(*socket, 1s), testing::StartsWith("HTTP/1.1 200"));
    server.DrainConnections(kNoDeadline);
    ASSERT_OK(socket->WriteBytes(request, kNoDeadline));
    EXPECT_THAT(ReadFor(*socket, 1s), testing::StartsWith("HTTP/1.1 503"));
  });
}

TEST(HttpServer, UpgradeKeepsBufferedBytesAndSanitizesHeaders) {
  RunWithServer(
      [](HttpServer&) {
        EXPECT_EQ(
            ExchangeBytes(
                "GET / HTTP/1.1\r\nHost: h\r\nConnection: upgrade\r\nUpgrade: x\r\n\r\nframe"),
            "HTTP/1.1 101 Switching Protocols\r\nUpgrade: x  A: b\r\n\r\nframe<EOF>");
      },
      {},
      [](HttpExchange& exchange) {
        const HttpHeaderView headers[] = {{"Upgrade", "x\r\nA: b"}};
        ASSERT_OK_AND_ASSIGN(const auto socket, exchange.UpgradeConnection(headers));
        EXPECT_OK(socket->WriteBytes(ReadFor(*socket, 1s), kNoDeadline));
      });
}

constexpr std::string_view kAllowedOriginLines =
    "Vary: Origin\r\nAccess-Control-Allow-Origin: https://a.example\r\n"
    "Access-Control-Expose-Headers: *\r\n";

std::string FormatPreflight(std::string_view origin) {
  return fmt::format(
      "OPTIONS /deny HTTP/1.1\r\nHost: h\r\nOrigin: {}\r\nAccess-Control-Request-Method: "
      "POST\r\n\r\n",
      origin);
}

std::string FormatCrossOriginRequest(std::string_view path, std::string_view origin) {
  return fmt::format("GET {} HTTP/1.1\r\nHost: h\r\nOrigin: {}\r\n\r\n", path, origin);
}

TEST(HttpServer, SharesResponsesOnlyWithAllowedOrigins) {
  RunWithServer(
      [](HttpServer&) {
        EXPECT_THAT(ExchangeBytes(FormatPreflight("https://a.example")),
                    AllOf(StartsWith("HTTP/1.1 204"), HasSubstr(kAllowedOriginLines),
                          HasSubstr("Allow-Headers: Authorization, *\r\n")));
        for (const char* path : {"/", "/deny", "/stream"}) {
          EXPECT_THAT(ExchangeBytes(FormatCrossOriginRequest(path, "https://a.example")),
                      HasSubstr(kAllowedOriginLines));
        }
        for (const char* origin : {"http://a.example", "https://a.example.org", "null", "*"}) {
          for (const std::string& request :
               {FormatPreflight(origin), FormatCrossOriginRequest("/deny", origin)}) {
            EXPECT_THAT(ExchangeBytes(request),
                        AllOf(StartsWith("HTTP/1.1 403"), HasSubstr("Vary: Origin"),
                              testing::Not(HasSubstr("Access-Control"))));
          }
        }
      },
      {.cors_allowed_origins = {"https://b.example", "https://a.example"}});
  RunWithServer([](HttpServer&) {
    EXPECT_EQ(ExchangeBytes(FormatPreflight("https://a.example")),
              "HTTP/1.1 403 Forbidden\r\nContent-Length: 6\r\n\r\ndenied");
  });
  RunWithServer(
      [](HttpServer&) {
        EXPECT_THAT(ExchangeBytes(FormatPreflight("null")), HasSubstr("Allow-Origin: *\r\n"));
      },
      {.cors_allowed_origins = {"*"}});
}

TEST(HttpServer, SharesItsOwnRefusalsWithAllowedOrigins) {
  RunWithServer(
      [](HttpServer& server) {
        const std::string request = FormatCrossOriginRequest("/", "https://a.example");
        const auto is_shared_refusal =
            AllOf(StartsWith("HTTP/1.1 503"), HasSubstr(kAllowedOriginLines));
        const auto first_socket = ConnectAndSend("");
        SleepFor(100ms);
        EXPECT_THAT(ReadFor(*ConnectAndSend(FormatPreflight("https://a.example")), 1s),
                    StartsWith("HTTP/1.1 204"));
        EXPECT_THAT(ReadFor(*ConnectAndSend(request), 1s), is_shared_refusal);
        server.DrainConnections(GetTime());
        ASSERT_OK(first_socket->WriteBytes(request, kNoDeadline));
        EXPECT_THAT(ReadFor(*first_socket), is_shared_refusal);
      },
      {.max_connection_count = 1, .cors_allowed_origins = {"https://a.example"}});
}

TEST(HttpServer, SendsInterimResponsesOnlyToFetch) {
  const std::string interim = "HTTP/1.1 102 Processing\r\n\r\n";
  const std::string response = FormatEchoResponse("GET /slow ", "");
  const std::string fetch_request = "GET /slow HTTP/1.1\r\nHost: h\r\nSec-Fetch-Mode: cors\r\n\r\n";
  RunWithServer(
      [&](HttpServer&) {
        EXPECT_EQ(ExchangeBytes(fetch_request),
                  interim + interim +
                      "HTTP/1.1 200 OK\r\nEcho: GET /slow \r\nContent-Length: 0\r\n"
                      "Connection: close\r\n\r\n<EOF>");
        EXPECT_EQ(ExchangeBytes("GET /slow HTTP/1.1\r\nHost: h\r\nSec-Fetch-Mode: cors\r\n"
                                "Sec-Fetch-Site: cross-site\r\n\r\n"),
                  response);
        EXPECT_EQ(ExchangeBytes("GET /slow HTTP/1.1\r\nHost: h\r\n\r\n"), response);
        EXPECT_THAT(ExchangeBytes("GET /slow HTTP/1.0\r\nSec-Fetch-Mode: cors\r\n\r\n"),
                    StartsWith("HTTP/1.1 200"));
      },
      {.progress_interval = 1500ms});
  RunWithServer([&](HttpServer&) { EXPECT_EQ(ExchangeBytes(fetch_request), response); },
                {.progress_interval = 0s});
  const auto stream_slowly = [](HttpExchange& exchange) {
    EXPECT_OK(exchange.BeginResponse(200, {}, 1));
    SleepFor(5s);
    EXPECT_OK(exchange.WriteResponseChunk("a"));
    EXPECT_OK(exchange.FinishResponse());
  };
  RunWithServer(
      [&](HttpServer&) {
        EXPECT_EQ(ExchangeBytes(fetch_request), "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\na");
      },
      {.progress_interval = 1500ms}, stream_slowly);
}

}  // namespace
}  // namespace wakedb
