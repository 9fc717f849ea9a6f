#pragma once

#include <array>

#include "server/hrana/http_endpoint.h"
#include "server/hrana/websocket_endpoint.h"

namespace wakedb {

inline constexpr std::array<std::string_view, 3> kMonitoringPaths = {"/healthz", "/readyz",
                                                                     "/metrics"};

// It does not parse `body`, so it misses a key with escape sequences.
bool MayHaveBaton(std::string_view body);

// A node's whole client API: passes each HTTP request to its endpoint, and answers errors. It lives
// as long as the process. Thread-safe.
class ApiRouter {
 public:
  // The references must outlive the router.
  ApiRouter(DatabaseService& databases, PeerNetwork& peers, Membership& membership,
            const HranaOptions& hrana_options, AuthenticationOptions authentication,
            std::string cluster_secret);

  // Returns the database of an authorized pipeline or cursor request without a baton. Such a
  // request holds no lock, so it can wait for admission before it is decoded. Never suspends.
  std::optional<std::string> FindDatabaseOfNewStream(const HttpRequestHead& head,
                                                     std::string_view body);
  void HandleRequest(HttpExchange& exchange);

  // Makes /readyz fail from now on.
  void MarkDraining() { is_draining_ = true; }
  void DrainWebSockets(TimePoint deadline) { websocket_endpoint_.DrainConnections(deadline); }

 private:
  // Both set `endpoint` as soon as they know it. After an error, no response has been sent.
  Status RouteRequest(HttpExchange& exchange, Endpoint& endpoint);
  Status RouteSqlRequest(HttpExchange& exchange, Endpoint& endpoint);
  Status ServeMonitoringRequest(HttpExchange& exchange);

  Membership& membership_;
  Authenticator authenticator_;
  RequestMetrics metrics_;
  HranaContext context_;
  HranaHttpEndpoint http_endpoint_;
  HranaWebSocketEndpoint websocket_endpoint_;
  std::atomic<bool> is_draining_ = false;
};

}  // namespace wakedb
