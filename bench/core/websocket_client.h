#pragma once

#include <memory>
#include <string>

#include "bench/core/endpoint.h"

namespace wakedb::bench {

// `fields` are those of a Hrana request, without its braces and stream id.
std::string FormatStreamRequest(int32_t request_id, int32_t stream_id, std::string_view fields);

// A Hrana WebSocket connection. At most one fiber sends and one receives at a time.
class WebSocketClient {
 public:
  // Returns after the node has accepted `token`.
  static Result<WebSocketClient> ConnectToDatabase(const Endpoint& node, std::string_view database,
                                                   std::string_view token, TimePoint deadline);
  // Also opens the stream 1, which SendRequest() uses.
  static Result<WebSocketClient> OpenStream(const Endpoint& node, std::string_view database);

  Result<std::string> SendRequest(std::string_view fields);

  Status SendMessages(std::initializer_list<std::string_view> texts, TimePoint deadline);
  Result<std::string> ReceiveMessage(TimePoint deadline);
  void Close() { socket_->Close(); }

 private:
  Result<std::string> ReadBytes(size_t size, TimePoint deadline);

  std::unique_ptr<Socket> socket_;
  std::string input_;
};

}  // namespace wakedb::bench
