#include "bench/core/websocket_client.h"

#include "runtime/runtime.h"

namespace wakedb::bench {
namespace {

constexpr char kFinalTextFrame = '\x81';
constexpr uint8_t kMaskFlag = 0x80;
constexpr uint8_t kTwoByteLength = 126;
constexpr uint8_t kEightByteLength = 127;

TimePoint GetDeadline() { return GetTime() + Endpoint::kRequestTimeout; }

int CountLengthBytes(uint8_t code) {
  return code == kEightByteLength ? 8 : code == kTwoByteLength ? 2 : 0;
}

}  // namespace

Result<WebSocketClient> WebSocketClient::OpenStream(const Endpoint& node,
                                                    std::string_view database) {
  const std::string authority = node.GetUrl().substr(node.GetUrl().find("//") + 2);
  ASSIGN_OR_RETURN(const Address address, Address::ParseHostPort(authority));
  WebSocketClient client;
  ASSIGN_OR_RETURN(client.socket_, GetRuntime().GetNetwork().Connect(address, GetDeadline()));
  RETURN_IF_ERROR(client.socket_->WriteBytes(
      fmt::format("GET /db/{}/ HTTP/1.1\r\nHost: {}\r\nUpgrade: websocket\r\n"
                  "Connection: Upgrade\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
                  "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Protocol: hrana3\r\n\r\n",
                  database, authority),
      GetDeadline()));
  for (std::string head; !head.ends_with("\r\n\r\n");) {
    ASSIGN_OR_RETURN(const std::string byte, client.ReadBytes(1));
    head += byte;
  }
  RETURN_IF_ERROR(client.ExchangeMessage(
      fmt::format(R"({{"type":"hello","jwt":"{}"}})", node.GetBearerToken())));
  RETURN_IF_ERROR(client.SendRequest(R"("type":"open_stream")"));
  return client;
}

Result<std::string> WebSocketClient::SendRequest(std::string_view fields) {
  return ExchangeMessage(
      fmt::format(R"({{"type":"request","request_id":1,"request":{{{},"stream_id":1}}}})", fields));
}

Result<std::string> WebSocketClient::ExchangeMessage(std::string_view text) {
  const uint8_t length_code =
      text.size() > UINT16_MAX ? kEightByteLength : std::min<size_t>(text.size(), kTwoByteLength);
  std::string frame{kFinalTextFrame, static_cast<char>(kMaskFlag | length_code)};
  for (int index = CountLengthBytes(length_code); index-- > 0;) {
    frame += static_cast<char>(text.size() >> (8 * index));
  }
  frame.append(4, '\0').append(text);  // A zero mask leaves the text unchanged.
  RETURN_IF_ERROR(socket_->WriteBytes(frame, GetDeadline()));
  while (true) {
    ASSIGN_OR_RETURN(const std::string header, ReadBytes(2));
    ASSIGN_OR_RETURN(const std::string length_bytes, ReadBytes(CountLengthBytes(header[1])));
    size_t size = length_bytes.empty() ? static_cast<uint8_t>(header[1]) : 0;
    for (const uint8_t byte : length_bytes) size = size << 8 | byte;
    Result<std::string> payload = ReadBytes(size);
    if (!payload || header[0] == kFinalTextFrame) return payload;
  }
}

Result<std::string> WebSocketClient::ReadBytes(size_t size) {
  std::array<char, 64 * kKiB> buffer;
  while (input_.size() < size) {
    ASSIGN_OR_RETURN(const size_t count, socket_->ReadSome(buffer, GetDeadline()));
    if (count == 0) return MakeError(ErrorCode::kUnavailable, "the node closed the WebSocket");
    input_.append(buffer.data(), count);
  }
  std::string bytes = input_.substr(0, size);
  input_.erase(0, size);
  return bytes;
}

}  // namespace wakedb::bench
