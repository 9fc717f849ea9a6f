#pragma once

#include <map>

#include "bench/core/measurements.h"
#include "bench/core/websocket_client.h"
#include "runtime/sync.h"

namespace wakedb::bench {

// Concurrent requests on one WebSocket, which the first of them opens. As in @libsql/client, each
// opens a stream, executes and closes the stream without waiting in between. It stays on one
// worker.
class WebSocketSession {
 public:
  WebSocketSession(const Endpoint& node, std::string database, std::string token)
      : node_(node), database_(std::move(database)), token_(std::move(token)) {}
  ~WebSocketSession() { Close(); }

  bool IsClosed() const { return is_closed_; }

  // Returns the response in the form of a pipeline's, and sets the token and role of `outcome`.
  // Errors are those of Endpoint::SendRequest().
  Result<std::string> SendRequest(std::string_view fields, TimePoint deadline, Outcome& outcome);

 private:
  Status SendMessages(int32_t request_id, std::string_view fields, TimePoint deadline);
  void ReceiveResponses();
  void Close();

  const Endpoint& node_;
  std::string database_;
  std::string token_;
  std::optional<WebSocketClient> client_;
  bool is_closed_ = false;
  int32_t last_request_id_ = 0;
  // An empty response means that the connection was closed.
  std::map<int32_t, Future<std::string>> responses_;
  FiberMutex send_mutex_;
  TaskGroup receiver_;
};

}  // namespace wakedb::bench
