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

std::string FormatStreamRequest(int32_t request_id, int32_t stream_id, std::string_view fields) {
  return fmt::format(R"({{"type":"request","request_id":{},"request":{{{},"stream_id":{}}}}})",
                     request_id, fields, stream_id);
}

Result<WebSocketClient> WebSocketClient::ConnectToDatabase(const Endpoint& node,
                                                           std::string_view database,
                                                           std::string_view token,
                                                           TimePoint deadline) {
  ASSIGN_OR_RETURN(const HttpUrl url, ParseHttpUrl(node.GetUrl()));
  WebSocketClient client;
  ASSIGN_OR_RETURN(client.socket_, GetRuntime().GetNetwork().Connect(url.address, deadline));
  if (url.uses_tls) {
    static const Result<std::shared_ptr<TlsContext>> kTls = CreateTlsContext({});
    if (!kTls) return std::unexpected(kTls.error());
    ASSIGN_OR_RETURN(client.socket_, (*kTls)->HandshakeAsClient(std::move(client.socket_),
                                                                url.address.host, deadline));
  }
  RETURN_IF_ERROR(client.socket_->WriteBytes(
      fmt::format("GET /db/{}/ HTTP/1.1\r\nHost: {}\r\nUpgrade: websocket\r\n"
                  "Connection: Upgrade\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
                  "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Protocol: hrana3\r\n\r\n",
                  database, FormatHostHeader(url)),
      deadline));
  std::string head;
  while (!head.ends_with("\r\n\r\n")) {
    ASSIGN_OR_RETURN(const std::string byte, client.ReadBytes(1, deadline));
    head += byte;
  }
  if (!head.starts_with("HTTP/1.1 101"))
    return MakeError(ErrorCode::kUnavailable, "the WebSocket upgrade got {:.12}", head);
  RETURN_IF_ERROR(
      client.SendMessages({fmt::format(R"({{"type":"hello","jwt":"{}"}})", token)}, deadline));
  ASSIGN_OR_RETURN(const std::string answer, client.ReceiveMessage(deadline));
  if (!answer.contains("hello_ok"))
    return MakeError(ErrorCode::kUnauthenticated, "the WebSocket hello got {}", answer);
  return client;
}

Result<WebSocketClient> WebSocketClient::OpenStream(const Endpoint& node,
                                                    std::string_view database) {
  ASSIGN_OR_RETURN(WebSocketClient client,
                   ConnectToDatabase(node, database, node.GetBearerToken(), GetDeadline()));
  RETURN_IF_ERROR(client.SendRequest(R"("type":"open_stream")"));
  return client;
}

Result<std::string> WebSocketClient::SendRequest(std::string_view fields) {
  RETURN_IF_ERROR(SendMessages({FormatStreamRequest(1, 1, fields)}, GetDeadline()));
  return ReceiveMessage(GetDeadline());
}

Status WebSocketClient::SendMessages(std::initializer_list<std::string_view> texts,
                                     TimePoint deadline) {
  std::string frames;
  for (const std::string_view text : texts) {
    const uint8_t length_code =
        text.size() > UINT16_MAX ? kEightByteLength : std::min<size_t>(text.size(), kTwoByteLength);
    frames += {kFinalTextFrame, static_cast<char>(kMaskFlag | length_code)};
    for (int index = CountLengthBytes(length_code); index-- > 0;) {
      frames += static_cast<char>(text.size() >> (8 * index));
    }
    frames.append(4, '\0').append(text);  // A zero mask leaves the text unchanged.
  }
  return socket_->WriteBytes(frames, deadline);
}

Result<std::string> WebSocketClient::ReceiveMessage(TimePoint deadline) {
  while (true) {
    ASSIGN_OR_RETURN(const std::string header, ReadBytes(2, deadline));
    ASSIGN_OR_RETURN(const std::string length_bytes,
                     ReadBytes(CountLengthBytes(header[1]), deadline));
    size_t size = length_bytes.empty() ? static_cast<uint8_t>(header[1]) : 0;
    for (const uint8_t byte : length_bytes) size = size << 8 | byte;
    Result<std::string> payload = ReadBytes(size, deadline);
    if (!payload || header[0] == kFinalTextFrame) return payload;
  }
}

Result<std::string> WebSocketClient::ReadBytes(size_t size, TimePoint deadline) {
  std::array<char, 64 * kKiB> buffer;
  while (input_.size() < size) {
    ASSIGN_OR_RETURN(const size_t count, socket_->ReadSome(buffer, deadline));
    if (count == 0) return MakeError(ErrorCode::kUnavailable, "the node closed the WebSocket");
    input_.append(buffer.data(), count);
  }
  std::string bytes = input_.substr(0, size);
  input_.erase(0, size);
  return bytes;
}

}  // namespace wakedb::bench
