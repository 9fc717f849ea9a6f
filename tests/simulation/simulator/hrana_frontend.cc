#include "tests/simulation/simulator/hrana_frontend.h"

#include "server/api_router.h"
#include "tests/simulation/simulator/random_choice.h"

namespace wakedb {
namespace {

class HranaFrontend final : public TestFrontend {
 public:
  HranaFrontend(DatabaseService& service, PeerNetwork& peers, Membership& membership,
                const HranaOptions& options)
      : router_(service, peers, membership, options, {.is_insecure_dev = true},
                "a secret for the batons of the simulation") {}

  Status StartServer(const std::string& host) {
    ASSIGN_OR_RETURN(server_,
                     StartHttpServer({.address = {host, kHranaPort}},
                                     std::bind_front(&ApiRouter::HandleRequest, &router_)));
    return {};
  }

  void DrainConnections(TimePoint deadline) override {
    TaskGroup tasks;
    tasks.SpawnTask([&] { router_.DrainWebSockets(deadline); });
    server_->DrainConnections(deadline);
  }

 private:
  ApiRouter router_;
  std::unique_ptr<HttpServer> server_;
};

}  // namespace

void AddHranaFrontend(TestClusterOptions& options) {
  // No driver sends its time, which the guarantees require after a pause that both clocks miss.
  options.sends_request_time = false;
  HranaOptions hrana{.idle_transaction_timeout = options.database.idle_transaction_timeout};
  if (DrawOneIn(2)) hrana.stream_idle_timeout = 500ms;
  // One database can use half of them, which is one per application on HTTP.
  if (DrawOneIn(10)) hrana.max_streams = 12;
  options.start_frontend = [hrana](
                               DatabaseService& service, PeerNetwork& peers,
                               Membership& membership) -> Result<std::unique_ptr<TestFrontend>> {
    auto frontend = std::make_unique<HranaFrontend>(service, peers, membership, hrana);
    RETURN_IF_ERROR(frontend->StartServer(peers.GetLocalNode()->id));
    return frontend;
  };
}

}  // namespace wakedb
