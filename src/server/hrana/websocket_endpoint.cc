#include "server/hrana/websocket_endpoint.h"

#include "base/metrics.h"
#include "server/freshness_hints.h"
#include "server/hrana/websocket_connection.h"
#include "server/websocket.h"

namespace wakedb {
namespace {

constexpr std::string_view kSubprotocols[] = {"hrana3", "hrana2", "hrana1"};
constexpr Duration kExistenceCheckTimeout = 2s;

// RFC 6455, section 4.2.2. A client that authenticates only in its hello must not learn which names
// exist, so its first statement reports an unknown database instead.
Status RefuseUnknownDatabase(HranaContext& context, const HttpRequestHead& head,
                             std::string_view database_name) {
  if (!context.authenticator.AuthorizeDatabase(FindBearerToken(head.headers), database_name))
    return {};
  Status status = context.databases.CheckDatabaseExists(std::string(database_name),
                                                        GetTime() + kExistenceCheckTimeout);
  return status.HasError(ErrorCode::kNotFound) ? status : Status();
}

}  // namespace

Status HranaWebSocketEndpoint::ServeConnection(HttpExchange& exchange,
                                               std::string_view database_name,
                                               const UrlOptions& url_options) {
  static auto& gauge = RegisterGauge("wakedb_websocket_connections", "Open WebSocket connections.");
  ASSIGN_OR_RETURN(const FreshnessHints hints,
                   ParseFreshnessHeaders(exchange.GetRequest().headers));
  RETURN_IF_ERROR(RefuseUnknownDatabase(context_, exchange.GetRequest(), database_name));
  ASSIGN_OR_RETURN(std::unique_ptr<Socket> socket, AcceptWebSocket(exchange, kSubprotocols));
  ++connection_count_;
  gauge.Increment();
  ServeHranaConnection(context_, exchange, std::string(database_name), hints, url_options,
                       std::move(socket), is_draining_);
  gauge.Decrement();
  --connection_count_;
  return {};
}

void HranaWebSocketEndpoint::DrainConnections(TimePoint deadline) {
  is_draining_ = true;
  while (connection_count_ > 0 && GetTime() < deadline) SleepFor(10ms);
}

}  // namespace wakedb
