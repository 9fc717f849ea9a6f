// The limit of R1: a minimal epoll server that answers the generator's point read with fixed bytes.

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <thread>

#include "bench/core/arrivals.h"
#include "bench/core/hrana.h"
#include "bench/core/thread_cpu_time.h"
#include "bench/scenarios/scenarios.h"
#include "runtime/runtime.h"

namespace wakedb::bench {
namespace {

// Treats each read as one request. Returns the thread's CPU time in seconds.
double ServeFixedResponse(int listener, const std::string& response, const std::stop_token& stop) {
  const int poller = epoll_create1(0);
  const auto watch_descriptor = [&](int descriptor, uint32_t flags) {
    epoll_event event{EPOLLIN | flags, {.fd = descriptor}};
    WAKEDB_CHECK(epoll_ctl(poller, EPOLL_CTL_ADD, descriptor, &event) == 0);
  };
  watch_descriptor(listener, 0);
  std::array<epoll_event, 128> events;
  std::array<char, 4096> buffer;
  while (!stop.stop_requested()) {
    const int event_count = epoll_wait(poller, events.data(), events.size(), /*timeout=*/100);
    for (int index = 0; index < event_count; ++index) {
      const int descriptor = events[index].data.fd;
      if (descriptor == listener) {
        watch_descriptor(accept(listener, nullptr, nullptr), EPOLLET);
      } else if (const ssize_t size = recv(descriptor, buffer.data(), buffer.size(), MSG_DONTWAIT);
                 size > 0) {
        send(descriptor, response.data(), response.size(), MSG_NOSIGNAL);
      } else if (size == 0) {
        close(descriptor);
      }
    }
  }
  close(poller);
  return ToSeconds(ReadThreadCpuTime());
}

Status RunRoofline(const ArrivalOptions& arrivals, ScenarioContext& context) {
  const Operation operation =
      context.dataset.BuildOperation(OperationKind::kPrimaryKeyLookup, context.seed, context.seed);
  const auto send_read = [&](const Endpoint& endpoint) {
    uint64_t retry_count = 0;
    return endpoint.SendRequest({.method = "POST",
                                 .target = fmt::format("/db/{}/v2/pipeline", context.source),
                                 .body = EncodePipeline(operation.queries)},
                                retry_count);
  };
  ASSIGN_OR_RETURN(const HttpResponse sample, send_read(context.cluster.GetNode(0)));
  std::string response = "HTTP/1.1 200 OK\r\n";
  for (const auto& [name, value] : sample.headers) AppendHeader(response, name, value);
  response += "\r\n" + sample.body;

  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const int is_enabled = 1;
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t address_size = sizeof(address);
  WAKEDB_CHECK(setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(int)) == 0 &&
               bind(listener, generic_address, address_size) == 0 &&
               listen(listener, SOMAXCONN) == 0 &&
               getsockname(listener, generic_address, &address_size) == 0);
  ASSIGN_OR_RETURN(
      const Endpoint endpoint,
      Endpoint::CreateFromUrl(fmt::format("http://127.0.0.1:{}", ntohs(address.sin_port)), ""));

  double cpu_seconds = 0;
  std::jthread server([&](const std::stop_token& stop) {
    cpu_seconds = ServeFixedResponse(listener, response, stop);
  });
  Recorder recorder;
  const double seconds = ToSeconds(RunArrivals(arrivals, [&](const Arrival& arrival) {
    const Result<HttpResponse> answer = send_read(endpoint);
    Outcome outcome;
    outcome.status = answer ? CheckPipelineResponse(answer->body, operation.queries)
                            : std::unexpected(answer.error());
    outcome.latency = GetTime() - arrival.scheduled_time;
    recorder.RecordOutcome(outcome);
  }));
  server = {};
  close(listener);
  const Measurements measurements = recorder.MergeWorkers();
  context.report.AddMeasurements("closed_loop", measurements);
  context.report.sections["headline"] = {
      {"reads_per_second", measurements.GetSuccessCount() / seconds},
      {"reads_per_server_core", measurements.GetSuccessCount() / cpu_seconds}};
  return {};
}

}  // namespace

Scenario ConfigureRoofline(CLI::App& command) {
  auto arrivals =
      std::make_shared<ArrivalOptions>(ArrivalOptions{.concurrency = 64, .seconds = 10});
  command.description("The point read against one thread that only receives and sends");
  AddNumberOption(command, "--seconds", arrivals->seconds, 0.1, "Duration of the measurement");
  AddNumberOption(command, "--concurrency", arrivals->concurrency, 1, "Requests in flight");
  return [arrivals](ScenarioContext& context) { return RunRoofline(*arrivals, context); };
}

}  // namespace wakedb::bench
