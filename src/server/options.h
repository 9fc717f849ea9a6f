#pragma once

#include "base/bytes.h"
#include "base/time.h"

namespace wakedb {

struct HranaOptions {
  // Limit on an HTTP body or a WebSocket message.
  size_t max_request_bytes = 32 * kMiB;

  // An HTTP stream without requests for this long is closed.
  Duration stream_idle_timeout = 60s;
  // The node copies it from DatabaseOptions.
  Duration idle_transaction_timeout = 5s;
  // Limits on open HTTP streams.
  size_t max_streams = 100000;
  // Limit on the stored SQL of all streams and WebSocket connections together.
  size_t max_stored_sql_bytes = 256 * kMiB;

  // Limits per WebSocket connection.
  size_t max_websocket_streams = 1024;
  size_t max_websocket_requests = 1024;
};

}  // namespace wakedb
