#include <thread>

#include "http/client.h"
#include "runtime/real/real_runtime.h"
#include "tests/http/echo_server.h"
#include "tests/support/test_certificate.h"

namespace wakedb {
namespace {

// Answers with its worker's index, after blocking that worker if the query names it.
void HandleBlockingRequest(HttpExchange& exchange) {
  const std::string worker_index = std::to_string(GetRuntime().GetWorkerIndex());
  if (exchange.GetRequest().query == worker_index) std::this_thread::sleep_for(5ms);
  exchange.SendResponse(200, {}, worker_index);
}

TEST(ConnectionMigration, MovesAConnectionAwayFromEachBusyWorker) {
  const TestCertificate certificate;
  ASSERT_OK_AND_ASSIGN(const auto tls_context, CreateTlsContext(certificate.GetTlsOptions()));
  for (const auto& tls : {tls_context, std::shared_ptr<TlsContext>()}) {
    RunOnRealRuntime({.worker_count = 2, .low_priority_worker_count = 2}, [&] {
      ASSERT_OK_AND_ASSIGN(const auto server,
                           StartHttpServer({{"127.0.0.1", 0}, tls}, HandleBlockingRequest));
      // It cannot open a second connection.
      const auto client =
          CreateHttpClient({tls != nullptr, server->GetAddress()},
                           {.tls = tls, .max_connect_burst = 1, .min_connect_interval = 1h})
              .value();
      const TimePoint deadline = GetTime() + 60s;
      std::string worker_index = "0";
      for (int migration_count = 0; migration_count < 10;) {
        ASSERT_OK_AND_ASSIGN(const HttpResponse response,
                             client->SendRequest({"GET", "/?" + worker_index}, deadline));
        ASSERT_THAT(response.body, testing::AnyOf("0", "1"));
        migration_count += std::exchange(worker_index, response.body) != response.body;
      }
    });
  }
}

TEST(ConnectionMigration, KeepsPipelinedRequests) {
  RunOnRealRuntime({.worker_count = 2}, [] {
    ASSERT_OK_AND_ASSIGN(const auto server,
                         StartHttpServer({{"127.0.0.1", 0}}, HandleBlockingRequest));
    const TimePoint deadline = GetTime() + 60s;
    ASSERT_OK_AND_ASSIGN(const auto socket,
                         GetRuntime().GetNetwork().Connect(server->GetAddress(), deadline));
    for (int round = 0; round < 10; ++round) {
      ASSERT_OK(socket->WriteBytes(
          "GET /?0 HTTP/1.1\r\nHost: h\r\n\r\nGET /?1 HTTP/1.1\r\nHost: h\r\n\r\n", deadline));
      // Only a status line contains a slash.
      for (ptrdiff_t response_count = 0; response_count < 2;) {
        std::array<char, 4096> buffer{};
        ASSERT_OK_AND_ASSIGN(const size_t size, socket->ReadSome(buffer, deadline));
        ASSERT_GT(size, 0);
        response_count += std::ranges::count(buffer, '/');
      }
    }
  });
}

}  // namespace
}  // namespace wakedb
