#pragma once

#include <map>

#include "runtime/network.h"
#include "tests/server/hrana_json.h"

namespace wakedb {

// A minimal Hrana client with its own framing. Its calls throw on a transport error.
class WebSocketClient {
 public:
  static constexpr uint8_t kFinalBit = 0x80;
  static constexpr uint8_t kText = 1;
  static constexpr uint8_t kBinary = 2;
  static constexpr uint8_t kClose = 8;
  static constexpr uint8_t kPing = 9;
  static constexpr uint8_t kPong = 10;

  // Each of `header_lines` ends with CRLF.
  explicit WebSocketClient(const Address& address, std::string_view header_lines = "",
                           std::string_view database_name = "shop");

  const std::string& GetResponseHead() const { return response_head_; }

  void SendFrame(uint8_t first_byte, std::string_view payload);
  // Returns the opcode and the payload.
  std::pair<uint8_t, std::string> ReceiveFrame();
  // Skips other frames.
  int ReceiveCloseCode();

  Json SendHello(std::string_view token);
  // Returns the request id.
  int SendRequest(Json request, int stream_id = 1);
  Json WaitForResponse(int request_id);
  Json ExecuteRequest(const Json& request, int stream_id = 1) {
    return WaitForResponse(SendRequest(request, stream_id));
  }

 private:
  std::string ReadBytes(size_t size);
  uint64_t ReadBigEndian(size_t size);

  std::unique_ptr<Socket> socket_;
  std::string response_head_;
  int next_request_id_ = 0;
  std::map<int, Json> responses_;
};

}  // namespace wakedb
