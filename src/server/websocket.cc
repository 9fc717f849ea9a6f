#include "server/websocket.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/sha.h>
#include <wslay/wslay.h>

#include "server/text.h"

namespace wakedb {
namespace {

constexpr size_t kReadBufferSize = 16 * kKiB;
constexpr size_t kMaxQueuedBytes = 1 * kMiB;
constexpr size_t kMaxCopiedBytes = 64 * kKiB;
constexpr Duration kWriteTimeout = 30s;
constexpr size_t kBytesPerWriteTimeout = 256 * kKiB;
constexpr Duration kPingInterval = 30s;
constexpr Duration kSilenceTimeout = 120s;
constexpr Duration kLingerTimeout = 1s;
constexpr Duration kMaxUncheckedInputAge = 1s;
constexpr Duration kReadAheadTimeout = 300ms;
constexpr size_t kMaxReadAheadBytes = 1 * kMiB;
constexpr Duration kPauseBacklogTimeout = 10s;
constexpr Duration kPongTimeout = 1s;

std::string ComputeAcceptKey(std::string_view key) {
  const std::string input = std::string(key) + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
  unsigned char digest[SHA_DIGEST_LENGTH];
  SHA1(reinterpret_cast<const unsigned char*>(input.data()), input.size(), digest);
  return absl::Base64Escape(std::string(digest, std::end(digest)));
}

// RFC 6455, section 5.2.
std::string EncodeTextFrameHeader(uint64_t payload_size) {
  constexpr char kFinalTextFrame = '\x81';
  const int length_bytes = payload_size < 126 ? 0 : payload_size <= UINT16_MAX ? 2 : 8;
  const uint8_t length_code = length_bytes == 0 ? payload_size : length_bytes == 2 ? 126 : 127;
  std::string header{kFinalTextFrame, static_cast<char>(length_code)};
  for (int index = length_bytes - 1; index >= 0; --index) {
    header += static_cast<char>(payload_size >> (8 * index));
  }
  return header;
}

std::vector<std::string_view> ListHeaderTokens(std::span<const HttpHeaderView> headers,
                                               std::string_view name) {
  std::vector<std::string_view> tokens;
  for (const auto& [header_name, value] : headers) {
    if (!EqualsIgnoringCase(header_name, name)) continue;
    for (const auto token :
         absl::StrSplit(ToAbslView(value), absl::ByAnyChar(", \t"), absl::SkipEmpty())) {
      tokens.push_back(ToStdView(token));
    }
  }
  return tokens;
}

}  // namespace

bool IsWebSocketUpgrade(const HttpRequestHead& head) {
  const std::string_view protocol = FindHeader(head.headers, "Upgrade").value_or("");
  return head.method == "GET" && absl::EqualsIgnoreCase(ToAbslView(protocol), "websocket");
}

Result<std::unique_ptr<Socket>> AcceptWebSocket(HttpExchange& exchange,
                                                std::span<const std::string_view> subprotocols) {
  const std::span<const HttpHeaderView> request_headers = exchange.GetRequest().headers;
  const auto key = FindHeader(request_headers, "Sec-WebSocket-Key");
  std::string nonce;
  if (!key || !absl::Base64Unescape(ToAbslView(*key), &nonce) || nonce.size() != 16 ||
      FindHeader(request_headers, "Sec-WebSocket-Version") != "13") {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a WebSocket upgrade needs a Sec-WebSocket-Key of 16 bytes in base64 and "
                     "Sec-WebSocket-Version: 13");
  }
  if (std::ranges::none_of(ListHeaderTokens(request_headers, "Connection"),
                           std::bind_front(EqualsIgnoringCase, "Upgrade"))) {
    return MakeError(ErrorCode::kInvalidArgument, "a WebSocket upgrade needs Connection: Upgrade");
  }
  const auto offered = ListHeaderTokens(request_headers, "Sec-WebSocket-Protocol");
  const std::string accept_key = ComputeAcceptKey(*key);
  std::vector<HttpHeaderView> headers{
      {"Upgrade", "websocket"}, {"Connection", "Upgrade"}, {"Sec-WebSocket-Accept", accept_key}};
  if (!offered.empty()) {
    const auto selected = std::ranges::find_first_of(subprotocols, offered);
    if (selected == subprotocols.end()) {
      return MakeError(ErrorCode::kInvalidArgument, "Sec-WebSocket-Protocol must offer one of {}",
                       fmt::join(subprotocols, ", "));
    }
    headers.emplace_back("Sec-WebSocket-Protocol", *selected);
  }
  return exchange.UpgradeConnection(headers);
}

WebSocket::WebSocket(std::unique_ptr<Socket> socket, size_t max_message_bytes)
    : socket_(std::move(socket)),
      max_message_bytes_(max_message_bytes),
      read_buffer_(kReadBufferSize, '\0') {
  // wslay only moves bytes between buffers, so no callback suspends.
  wslay_event_callbacks callbacks{};
  callbacks.recv_callback = [](wslay_event_context* context, uint8_t* buffer, size_t capacity, int,
                               void* self) -> ssize_t {
    std::string_view& input = static_cast<WebSocket*>(self)->unparsed_input_;
    if (input.empty()) {
      wslay_event_set_error(context, WSLAY_ERR_WOULDBLOCK);
      return -1;
    }
    const size_t size = input.copy(reinterpret_cast<char*>(buffer), capacity);
    input.remove_prefix(size);
    return size;
  };
  callbacks.send_callback = [](wslay_event_context*, const uint8_t* bytes, size_t size, int,
                               void* self) -> ssize_t {
    static_cast<WebSocket*>(self)->AppendOutput({reinterpret_cast<const char*>(bytes), size});
    return size;
  };
  callbacks.on_frame_recv_start_callback =
      [](wslay_event_context*, const wslay_event_on_frame_recv_start_arg* frame, void* self) {
        WebSocket& websocket = *static_cast<WebSocket*>(self);
        websocket.is_receiving_data_frame_ = !wslay_is_ctrl_frame(frame->opcode);
        if (frame->opcode == WSLAY_TEXT_FRAME) websocket.receive_report_time_ = GetTime();
      };
  callbacks.on_msg_recv_callback = [](wslay_event_context*,
                                      const wslay_event_on_msg_recv_arg* message, void* self) {
    WebSocket& websocket = *static_cast<WebSocket*>(self);
    websocket.is_receiving_data_frame_ = false;
    const std::string_view payload(reinterpret_cast<const char*>(message->msg),
                                   message->msg_length);
    websocket.is_last_ping_answered_ |=
        message->opcode == WSLAY_PONG && payload == std::to_string(websocket.ping_count_);
    websocket.has_received_binary_ |= message->opcode == WSLAY_BINARY_FRAME;
    if (message->opcode != WSLAY_TEXT_FRAME || websocket.has_received_binary_) return;
    websocket.has_received_message_ = true;
    std::string& text = websocket.received_messages_.emplace_back();
    text.reserve(message->msg_length + kMessagePadding);
    text.append(payload);
  };
  WAKEDB_CHECK(wslay_event_context_server_init(&context_, &callbacks, this) == 0);
  wslay_event_config_set_max_recv_msg_length(context_, max_message_bytes);
  writer_.SpawnTask([this] { WriteFrames(); });
}

WebSocket::~WebSocket() {
  is_destroying_ = true;
  output_available_.NotifyAll();
  writer_.JoinAll();
  // Closing a socket with unread input resets it, which can discard the last messages.
  const TimePoint deadline = GetTime() + kLingerTimeout;
  while (!wslay_event_get_close_received(context_) && GetTime() < deadline &&
         ReadFrames(deadline)) {
    received_messages_.clear();
  }
  wslay_event_context_free(context_);
}

Result<std::string> WebSocket::ReceiveMessage(TimePoint deadline) {
  while (true) {
    const TimePoint pause_end_time = GetRuntime().DetectLastPauseEnd();
    if (!received_messages_.empty()) {
      if (pause_end_time == checked_pause_end_time_) break;
      CheckInputAfterPause();
      continue;
    }
    if (has_received_binary_)
      Close(CloseCode::kUnsupportedData, "binary messages are not supported");
    if (!has_received_message_ && received_bytes_ > kMaxFirstMessageBytes) {
      Close(CloseCode::kMessageTooBig,
            fmt::format("the first message exceeds {} bytes", kMaxFirstMessageBytes));
    }
    if (received_bytes_ == 0) reservation_.ReleaseAll();
    if (const Status reserved = ReserveRequestMemory(reservation_, received_bytes_); !reserved)
      Close(CloseCode::kTryAgainLater, reserved.error().message);
    if (!IsOpen()) return MakeError(ErrorCode::kUnavailable, "the WebSocket is closed");
    WaitForSendCapacity();  // Each ping queues a pong.
    const Status status = ReadFrames(deadline);
    if (status.HasError(ErrorCode::kTimeout)) {
      if (!is_receiving_data_frame_) checked_pause_end_time_ = pause_end_time;
      CheckLiveness();
    }
    RETURN_IF_ERROR(status);
    if (has_old_input_ && !HasUncheckedPause()) DetectAbandonedInput();
  }
  std::string text = std::move(received_messages_.front());
  received_messages_.pop_front();
  received_bytes_ = 0;
  return text;
}

// wslay would copy the payload twice (journal/hrana-pipeline.md). Its own queue is always empty
// here.
void WebSocket::SendMessage(std::string text) {
  if (!IsOpen()) return;
  if (output_.empty()) expects_more_output_ = !received_messages_.empty();
  AppendOutput(EncodeTextFrameHeader(text.size()));
  if (text.size() <= kMaxCopiedBytes) return AppendOutput(text);
  output_bytes_ += text.size();
  output_.push_back(std::move(text));
}

void WebSocket::AppendOutput(std::string_view bytes) {
  if (output_.empty() || output_.back().size() > kMaxCopiedBytes) output_.emplace_back();
  output_.back() += bytes;
  output_bytes_ += bytes.size();
  output_available_.NotifyAll();
}

void WebSocket::WaitForSendCapacity() {
  capacity_available_.WaitUntil(
      [&] { return output_bytes_ < kMaxQueuedBytes || is_disconnected_; });
}

void WebSocket::Close(CloseCode code, std::string_view reason) {
  if (!IsOpen()) return;
  constexpr size_t kMaxReasonSize = 123;
  size_t size = std::min(reason.size(), kMaxReasonSize);
  while (size > 0 && size < reason.size() && (reason[size] & 0xc0) == 0x80) --size;
  wslay_event_queue_close(context_, std::to_underlying(code),
                          reinterpret_cast<const uint8_t*>(reason.data()), size);
  EncodeControlFrames();
}

bool WebSocket::IsOpen() const {
  return !is_disconnected_ && !wslay_event_get_close_sent(context_);
}

Status WebSocket::ReadFrames(TimePoint deadline) {
  const Result<size_t> size = socket_->ReadSome(read_buffer_, deadline);
  if (size.HasError(ErrorCode::kTimeout)) return std::unexpected(size.error());
  unparsed_input_ = {read_buffer_.data(), size.value_or(0)};
  if (unparsed_input_.empty()) {
    Disconnect();
    return MakeError(ErrorCode::kUnavailable, "the WebSocket client disconnected");
  }
  has_old_input_ = GetTime() - last_receive_time_ >= kMaxUncheckedInputAge &&
                   socket_->ReadInputAge() >= kMaxUncheckedInputAge;
  if (wslay_event_recv(context_) != 0) {
    EncodeControlFrames();  // wslay has queued a close frame.
    return MakeError(ErrorCode::kUnavailable, "the WebSocket client sent a malformed frame");
  }
  received_bytes_ += *size;
  last_receive_time_ = GetTime();
  is_ping_pending_ = false;
  EncodeControlFrames();
  if (is_receiving_data_frame_) ReportProgress(receive_report_time_);
  return {};
}

void WebSocket::SetProgressHandler(Duration interval, std::function<void()> handler) {
  progress_interval_ = interval;
  progress_handler_ = std::move(handler);
}

void WebSocket::ReportProgress(TimePoint& report_time) {
  if (!progress_handler_ || GetTime() < report_time + progress_interval_) return;
  report_time = GetTime();
  progress_handler_();
}

// The end of the connection can wait behind any number of messages in the client's kernel. That
// kernel answers a ping with a reset. A close frame is found only by reading the messages before
// it.
void WebSocket::DetectAbandonedInput() {
  if (!ReadBacklog(kMaxReadAheadBytes, kReadAheadTimeout)) WaitForDisconnect(*socket_);
  if (!IsOpen()) received_messages_.clear();
}

bool WebSocket::CheckInputAfterPause() {
  const TimePoint pause_end_time = GetRuntime().DetectLastPauseEnd();
  if (!ReadBacklog(max_message_bytes_ + kMaxReadAheadBytes, kPauseBacklogTimeout)) {
    Close(CloseCode::kTryAgainLater,
          "the node was paused, and cannot read all requests that were sent meanwhile");
  }
  if (!IsOpen()) {
    received_messages_.clear();
    return false;
  }
  checked_pause_end_time_ = pause_end_time;
  return true;
}

bool WebSocket::ReadBacklog(size_t max_bytes, Duration timeout) {
  SendPing();
  const TimePoint deadline = GetTime() + timeout;
  if (!has_received_message_) max_bytes = kMaxFirstMessageBytes;
  size_t queued_bytes = 0;
  for (const std::string& text : received_messages_) queued_bytes += text.size();
  received_bytes_ = std::max(received_bytes_, queued_bytes);
  while (IsOpen() && !is_last_ping_answered_) {
    const size_t size_bytes = received_bytes_ + received_messages_.size() * kMessagePadding;
    if (size_bytes >= max_bytes || !ReserveRequestMemory(reservation_, size_bytes)) return false;
    // After `deadline`, a busy node still reads the input that has arrived.
    const bool is_expired = GetTime() >= deadline;
    const Status status =
        ReadFrames(is_expired ? deadline : GetTime() + std::min(timeout, kPongTimeout));
    if (status) continue;
    if (is_expired || !status.HasError(ErrorCode::kTimeout)) return !IsOpen();
    // A synchronous client answers a ping only when it next reads.
    if (!is_receiving_data_frame_) break;
  }
  return true;
}

void WebSocket::CheckLiveness() {
  const Duration silence = GetTime() - last_receive_time_;
  if (silence >= kSilenceTimeout && is_ping_pending_) return Disconnect();
  if (silence < kPingInterval || std::exchange(is_ping_pending_, true)) return;
  // Time spent not reading, under backpressure, does not count against the client.
  last_receive_time_ = GetTime() - kPingInterval;
  SendPing();
}

void WebSocket::SendPing() {
  is_last_ping_answered_ = false;
  const std::string payload = std::to_string(++ping_count_);
  const wslay_event_msg ping{WSLAY_PING, reinterpret_cast<const uint8_t*>(payload.data()),
                             payload.size()};
  wslay_event_queue_msg(context_, &ping);
  EncodeControlFrames();
}

void WebSocket::EncodeControlFrames() {
  if (wslay_event_send(context_) != 0) Disconnect();
}

void WebSocket::WriteFrames() {
  while (true) {
    writing_bytes_ = 0;
    output_available_.WaitUntil([&] { return !output_.empty() || is_destroying_; });
    if (output_.empty()) return;
    // A driver sends open_stream with its statement, and a write costs as much as a lookup.
    if (std::exchange(expects_more_output_, false)) YieldFiber();
    const std::vector<std::string> buffers = std::exchange(output_, {});
    writing_bytes_ = std::exchange(output_bytes_, 0);
    capacity_available_.NotifyAll();
    TimePoint report_time = GetTime();
    for (const std::string_view buffer : buffers) {
      for (size_t offset = 0; offset < buffer.size(); offset += kBytesPerWriteTimeout) {
        const std::string_view part = buffer.substr(offset, kBytesPerWriteTimeout);
        if (!socket_->WriteBytes(part, GetTime() + kWriteTimeout)) return Disconnect();
        ReportProgress(report_time);
      }
    }
  }
}

void WebSocket::Disconnect() {
  is_disconnected_ = true;
  socket_->Close();
  capacity_available_.NotifyAll();
}

}  // namespace wakedb
