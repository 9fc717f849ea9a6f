#pragma once

#include <memory>
#include <string>

#include "bench/core/endpoint.h"

namespace wakedb::bench {

// A Hrana WebSocket connection with the open stream 1. One fiber uses it.
class WebSocketClient {
 public:
  static Result<WebSocketClient> OpenStream(const Endpoint& node, std::string_view database);

  // `fields` are those of a Hrana request, without its braces and stream id.
  Result<std::string> SendRequest(std::string_view fields);

 private:
  Result<std::string> ExchangeMessage(std::string_view text);
  Result<std::string> ReadBytes(size_t size);

  std::unique_ptr<Socket> socket_;
  std::string input_;
};

}  // namespace wakedb::bench
