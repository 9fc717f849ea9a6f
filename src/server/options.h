#pragma once

#include <string>

#include "base/bytes.h"
#include "base/time.h"

namespace wakedb {

struct HranaOptions {
  // The URL under which clients reach the node's region, without a trailing slash. A host of "*"
  // stands for each request's Host. Empty means "http://*", which TLS changes to https.
  std::string public_url;
  // The node copies it from HttpServerOptions.
  bool serves_tls = false;
  // Set if `public_url` is empty although a proxy may end TLS. Hrana 3 over HTTP is then refused.
  bool lacks_public_url = false;

  // Limit on an HTTP body or a WebSocket message.
  size_t max_request_bytes = 32 * kMiB;

  // An HTTP stream without requests for this long is closed.
  Duration stream_idle_timeout = 60s;
  // The node copies it from DatabaseOptions.
  Duration idle_transaction_timeout = 5s;
  // Limits on the time that a transaction of the libsql driver waits for its client: in
  // pauses, and in total. See LibsqlTransactionLimit.
  Duration max_libsql_pause_time = 10s;
  Duration max_libsql_wait_time = 10min;
  // Limits on open HTTP streams.
  size_t max_streams = 100000;
  // Limit on the stored SQL of all streams and WebSocket connections together.
  size_t max_stored_sql_bytes = 256 * kMiB;

  // Limits per WebSocket connection.
  size_t max_websocket_streams = 1024;
  size_t max_websocket_requests = 1024;
};

}  // namespace wakedb
