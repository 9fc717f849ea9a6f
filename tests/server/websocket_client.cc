#include "tests/server/websocket_client.h"

#include "runtime/runtime.h"

namespace wakedb {
namespace {

constexpr Duration kTimeout = 5min;

}  // namespace

WebSocketClient::WebSocketClient(const Address& address, std::string_view header_lines,
                                 std::string_view database_name)
    : socket_(GetRuntime().GetNetwork().Connect(address, GetTime() + kTimeout).value()) {
  const std::string head = fmt::format(
      "GET /db/{}/ HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
      "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n{}\r\n",
      database_name, header_lines);
  socket_->WriteBytes(head, GetTime() + kTimeout).value();
  while (!response_head_.ends_with("\r\n\r\n")) response_head_ += ReadBytes(1);
}

void WebSocketClient::SendFrame(uint8_t first_byte, std::string_view payload) {
  const size_t size = payload.size();
  const int length_size = size < 126 ? 0 : size < 65536 ? 2 : 8;
  std::string frame(1, static_cast<char>(first_byte));
  frame += static_cast<char>(0x80 | (length_size == 0 ? size : length_size == 2 ? 126 : 127));
  for (int index = length_size - 1; index >= 0; --index)
    frame += static_cast<char>(size >> (8 * index));
  constexpr char kMaskByte = 0x5a;
  frame.append(4, kMaskByte);
  for (const char byte : payload) frame += static_cast<char>(byte ^ kMaskByte);
  socket_->WriteBytes(frame, GetTime() + kTimeout).value();
}

std::pair<uint8_t, std::string> WebSocketClient::ReceiveFrame() {
  const uint8_t opcode = ReadBigEndian(1) & 0x0f;
  uint64_t size = ReadBigEndian(1);
  if (size >= 126) size = ReadBigEndian(size == 126 ? 2 : 8);
  return {opcode, ReadBytes(size)};
}

int WebSocketClient::ReceiveCloseCode() {
  while (true) {
    const auto [opcode, payload] = ReceiveFrame();
    if (opcode == kClose)
      return static_cast<uint8_t>(payload.at(0)) << 8 | static_cast<uint8_t>(payload.at(1));
  }
}

Json WebSocketClient::SendHello(std::string_view token) {
  SendFrame(kFinalBit | kText, Json{{"type", "hello"}, {"jwt", token}}.dump());
  return Json::parse(ReceiveFrame().second);
}

int WebSocketClient::SendRequest(Json request, int stream_id) {
  request["stream_id"] = stream_id;
  SendFrame(
      kFinalBit | kText,
      Json{{"type", "request"}, {"request_id", next_request_id_}, {"request", request}}.dump());
  return next_request_id_++;
}

Json WebSocketClient::WaitForResponse(int request_id) {
  while (!responses_.contains(request_id)) {
    const auto [opcode, payload] = ReceiveFrame();
    if (opcode == kPing) continue;
    const Json message = Json::parse(payload);
    responses_[message.at("request_id")] = message;
  }
  return responses_.extract(request_id).mapped();
}

std::string WebSocketClient::ReadBytes(size_t size) {
  std::string bytes(size, '\0');
  for (std::span<char> remaining = bytes; !remaining.empty();) {
    const size_t count = socket_->ReadSome(remaining, GetTime() + kTimeout).value();
    if (count == 0) throw std::runtime_error("the server closed the connection");
    remaining = remaining.subspan(count);
  }
  return bytes;
}

uint64_t WebSocketClient::ReadBigEndian(size_t size) {
  uint64_t value = 0;
  for (const uint8_t byte : ReadBytes(size)) value = value << 8 | byte;
  return value;
}

}  // namespace wakedb
