#pragma once

#include "http/server.h"
#include "runtime/simulation/simulation.h"
#include "tests/support/assertions.h"

namespace wakedb {

// Responds with the request body and the header "Echo: METHOD PATH QUERY". Some paths differ.
inline void HandleEchoRequest(HttpExchange& exchange) {
  const HttpRequestHead& request = exchange.GetRequest();
  if (request.path == "/deny") return exchange.SendResponse(403, {}, "denied");
  if (request.path == "/slow") SleepFor(5s);
  const auto body = exchange.ReadBody(request.path == "/limited" ? 4 : 64 * kMiB);
  if (!body) return exchange.SendResponse(400, {}, GetErrorCodeName(body.error().code));
  const std::string echo = fmt::format("{} {} {}", request.method, request.path, request.query);
  const HttpHeaderView headers[] = {{"Echo", echo}};
  if (request.path != "/stream" && request.path != "/truncate")
    return exchange.SendResponse(200, headers, *body);
  EXPECT_OK(exchange.BeginResponse(200, headers, std::nullopt));
  EXPECT_OK(exchange.WriteResponseChunk(body->substr(0, body->size() / 2)));
  EXPECT_OK(exchange.WriteResponseChunk(body->substr(body->size() / 2)));
  if (request.path == "/truncate") return;
  EXPECT_OK(exchange.FinishResponse());
}

inline const Address kServerAddress = {"main", 8000};

inline void RunWithServer(const std::function<void(HttpServer&)>& test_body,
                          HttpServerOptions options = {},
                          const HttpHandler& handler = HandleEchoRequest) {
  options.address = kServerAddress;
  RunSimulation(1, [&](Simulation&) {
    test_body(*StartHttpServer(options, handler).value());
    SleepFor(10min);  // Lets the connection fibers finish.
  });
}

}  // namespace wakedb
