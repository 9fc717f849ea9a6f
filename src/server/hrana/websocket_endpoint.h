#pragma once

#include "http/server.h"
#include "server/hrana/context.h"
#include "server/hrana/url_options.h"

namespace wakedb {

// Hrana over WebSocket. It lives as long as the process. Thread-safe.
class HranaWebSocketEndpoint {
 public:
  explicit HranaWebSocketEndpoint(HranaContext& context) : context_(context) {}

  // Upgrades the connection and serves it until it closes. After an error, no response has been
  // sent.
  Status ServeConnection(HttpExchange& exchange, std::string_view database_name,
                         const UrlOptions& url_options);

  // Closes each connection once it has no request in progress and no open transaction.
  void DrainConnections(TimePoint deadline);

 private:
  HranaContext& context_;
  std::atomic<bool> is_draining_ = false;
  std::atomic<size_t> connection_count_ = 0;
};

}  // namespace wakedb
