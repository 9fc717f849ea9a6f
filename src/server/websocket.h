#pragma once

// The server side of RFC 6455, for text messages.

#include <deque>

#include "http/server.h"
#include "server/worker_condition.h"

struct wslay_event_context;

namespace wakedb {

enum class CloseCode : uint16_t {
  kGoingAway = 1001,
  kProtocolError = 1002,
  kUnsupportedData = 1003,
  kPolicyViolation = 1008,
  kMessageTooBig = 1009,
  kTryAgainLater = 1013,
};

bool IsWebSocketUpgrade(const HttpRequestHead& head);

// Completes the handshake with the first of `subprotocols` that the client offers. A client that
// offers none at all is accepted too.
Result<std::unique_ptr<Socket>> AcceptWebSocket(HttpExchange& exchange,
                                                std::span<const std::string_view> subprotocols);

// Used by the fibers of the socket's worker. One of them receives; any may send.
class WebSocket {
 public:
  // The first message arrives before the client is authenticated.
  static constexpr size_t kMaxFirstMessageBytes = 64 * kKiB;
  // Spare capacity of each received message, for parsers that read past the end.
  static constexpr size_t kMessagePadding = 64;

  WebSocket(std::unique_ptr<Socket> socket, size_t max_message_bytes);
  // Suspends until queued messages are written or the client is gone.
  ~WebSocket();

  // Fails with kTimeout at `deadline`, and with kUnavailable once the connection is closed. Call it
  // every few seconds at least: it also pings a silent client, and disconnects one that stays so.
  Result<std::string> ReceiveMessage(TimePoint deadline);

  // Whether the client may have closed the connection during a pause of the process.
  bool HasUncheckedPause() const {
    return GetRuntime().DetectLastPauseEnd() != checked_pause_end_time_;
  }
  // Discards the received messages and closes the connection, unless the input that arrived during
  // a pause of the process can be read to its end and has no close frame. Returns whether the
  // connection is open. For the receiving fiber; ReceiveMessage() also calls it.
  bool CheckInputAfterPause();

  // Queues the message without suspending. Messages queued together share one write.
  void SendMessage(std::string text);
  // Suspends while the client is behind on reading. Call it before producing a message.
  void WaitForSendCapacity();
  size_t GetUnsentBytes() const { return output_bytes_ + writing_bytes_; }

  // `handler` is called at most once per `interval` while a message that has been in transfer for
  // that long makes progress, in either direction. It must not suspend. Null removes it.
  void SetProgressHandler(Duration interval, std::function<void()> handler);

  // Queues a close frame behind the messages. `reason` is UTF-8.
  void Close(CloseCode code, std::string_view reason);

  std::stop_token GetDisconnectToken() { return socket_->GetDisconnectToken(); }

 private:
  bool IsOpen() const;
  Status ReadFrames(TimePoint deadline);
  // If the client has left, discards the received messages or stops the disconnect token.
  void DetectAbandonedInput();
  // Sends a ping and queues the messages before its pong. Returns false if it reaches `max_bytes`,
  // `timeout` or the memory limit before the end of the input.
  bool ReadBacklog(size_t max_bytes, Duration timeout);
  void CheckLiveness();
  void SendPing();
  // `report_time` is when the transfer began or was last reported.
  void ReportProgress(TimePoint& report_time);
  void AppendOutput(std::string_view bytes);
  void EncodeControlFrames();
  void WriteFrames();
  void Disconnect();

  const std::unique_ptr<Socket> socket_;
  const size_t max_message_bytes_;
  wslay_event_context* context_ = nullptr;

  std::string read_buffer_;
  std::string_view unparsed_input_;
  std::deque<std::string> received_messages_;
  bool has_received_message_ = false;
  bool has_received_binary_ = false;
  // Since the previous message was returned.
  size_t received_bytes_ = 0;
  MemoryReservation reservation_{kExemptRequestBytes};
  TimePoint last_receive_time_ = GetTime();
  // The last read returned input that had waited in the socket, as under backpressure.
  bool has_old_input_ = false;
  // A pause that ended by this time has left no unchecked input.
  TimePoint checked_pause_end_time_ = GetRuntime().DetectLastPauseEnd();
  // The payload of each ping is its number.
  uint64_t ping_count_ = 0;
  bool is_last_ping_answered_ = false;
  bool is_ping_pending_ = false;
  bool is_receiving_data_frame_ = false;
  TimePoint receive_report_time_;
  Duration progress_interval_{};
  std::function<void()> progress_handler_;

  // Encoded frames. Small ones are appended to the last buffer, and a large payload has its own.
  std::vector<std::string> output_;
  size_t output_bytes_ = 0;
  // Whether other received messages were unhandled when the first one of `output_` was queued.
  bool expects_more_output_ = false;
  // Of the buffers that the writer has taken from `output_`.
  size_t writing_bytes_ = 0;
  bool is_disconnected_ = false;
  bool is_destroying_ = false;
  WorkerCondition output_available_;
  WorkerCondition capacity_available_;
  TaskGroup writer_;
};

}  // namespace wakedb
