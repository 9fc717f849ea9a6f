#pragma once

#include <atomic>

#include "http/message_reader.h"
#include "http/server.h"

namespace wakedb {

// The state that a server keeps between the requests of one connection.
struct ServerConnection {
  ServerConnection(std::unique_ptr<Socket> accepted_socket, const HttpServerOptions& options)
      : socket(std::move(accepted_socket)),
        reader(*socket, HTTP_REQUEST, options.max_head_bytes),
        io_timeout(options.io_timeout),
        cancellation_delay(options.cancellation_delay),
        should_close(options.should_close_connection),
        cors_allowed_origins(options.cors_allowed_origins),
        next_request_id(options.sends_request_id ? GenerateRandom() / 2 + 1 : 0) {}

  // Starts loading the request that `reader` holds, and the response buffer, into the CPU's caches.
  void PrefetchRequest() const;

  // Null after an upgrade.
  std::unique_ptr<Socket> socket;
  MessageReader reader;
  Duration io_timeout;
  Duration cancellation_delay;
  decltype(HttpServerOptions::should_close_connection) should_close;
  std::span<const std::string> cors_allowed_origins;
  // It starts at a random value, so that no request needs a random number. Zero sends none.
  uint64_t next_request_id;
  size_t request_count = 0;
  ResourceCharge charge{Resource::kClientConnections};
  // Whether it was accepted near the connection limit, so that `charge` can be refused.
  bool is_near_limit = false;
  // Whether a part of the current request may have waited in the socket for `cancellation_delay`.
  bool is_request_old = false;
  // When the last write of a response began. A time after the write could follow a pause of the
  // process, during which the client has sent and abandoned its next request.
  TimePoint last_write_time = TimePoint::min();
  // Reused, so that a response needs no allocation.
  std::string response_head;
  // Likewise, until it is stopped.
  std::stop_source stop_source;
};

// `message` is never client text, so it needs no JSON escaping.
std::string FormatErrorBody(ErrorCode code, std::string_view message);

// Replaces `head` with the status line, Date and `headers`, without the final empty line.
void FormatResponseHead(std::string& head, int status, std::span<const HttpHeaderView> headers);
// Appends the header Wakedb-Request-Id, unless `id` is zero.
void AppendRequestId(std::string& head, uint64_t id);

// Only fetch() and browsers send this header.
inline bool IsFromFetch(std::span<const HttpHeaderView> headers) {
  return FindHeader(headers, "Sec-Fetch-Mode").has_value();
}

// The exchange for the request whose head `connection.reader` has just read.
class ServerExchange final : public HttpExchange {
 public:
  enum class NextAction : uint8_t { kReadRequest, kLinger, kClose };

  ServerExchange(ServerConnection& connection, const std::atomic<bool>& is_draining);

  const HttpRequestHead& GetRequest() const override { return request_; }
  std::stop_token GetStopToken() const override { return connection_.stop_source.get_token(); }
  std::stop_token GetDisconnectToken() override {
    return connection_.stop_source.stop_requested() ? GetStopToken()
                                                    : connection_.socket->GetDisconnectToken();
  }
  Status ChargeConnection(std::string_view database_name) override;
  Result<std::string_view> ReadBody(size_t max_size) override;
  Result<size_t> ReadBodyChunk(std::span<char> buffer) override;
  std::string_view PeekBody(size_t size) override;
  bool IsBodyComplete() const override;
  void MarkBodyResident() override { body_reservation_.MarkResident(); }
  void SendResponse(int status, std::span<const HttpHeaderView> headers,
                    std::string_view body) override;
  Status BeginResponse(int status, std::span<const HttpHeaderView> headers,
                       std::optional<uint64_t> content_length) override;
  Status WriteResponseChunk(std::string_view bytes) override;
  Status FinishResponse() override;
  Result<std::unique_ptr<Socket>> UpgradeConnection(
      std::span<const HttpHeaderView> headers) override;

  // Sends 100 Continue if the client awaits it.
  Status BeginBodyRead();
  // Sends 102 Processing from another fiber of the handler's worker, if the request is complete and
  // its response has not started.
  void SendInterimResponse();
  // Called after the handler returns. Discards a small unread body.
  NextAction FinishExchange();
  // Called between the handler and FinishExchange().
  void SendBufferedResponse();

 private:
  enum class ResponseState : uint8_t { kNotStarted, kBuffered, kStreaming, kComplete, kAborted };

  // HTTP/1.0 has no chunks, so its client could not tell a streamed body from a truncated one. The
  // response is therefore sent when it is complete.
  struct DeferredResponse {
    int status = 0;
    HttpHeaders headers;
    std::string body;
    MemoryReservation reservation;
  };

  TimePoint GetIoDeadline() const;
  // Returns the deadline of a write of the response.
  TimePoint BeginWrite();
  bool IsClientAwaitingContinue() const;
  // First waits for an interim response that is being written.
  bool CanStartResponse();
  void PrepareResponse(int status, std::span<const HttpHeaderView> headers,
                       std::optional<uint64_t> content_length);
  template <typename T>
  Result<T> RecordRead(Result<T> result);
  Status RecordWrite(Status status, ResponseState state_on_success);
  void WriteResponse(std::string_view body);
  Status CheckStreaming() const;
  Status AppendDeferredChunk(std::string_view bytes);
  void SendDeferredResponse();

  ServerConnection& connection_;
  const std::atomic<bool>& is_draining_;
  HttpRequestHead request_;
  bool has_begun_body_read_ = false;
  std::optional<std::string_view> body_;
  // Holds a body that does not fit the reader's buffer.
  std::string large_body_;
  MemoryReservation body_reservation_{kExemptRequestBytes};

  bool keep_alive_;
  bool is_writing_interim_response_ = false;
  ResponseState response_state_ = ResponseState::kNotStarted;
  bool response_has_body_ = false;
  bool is_response_chunked_ = false;
  std::optional<uint64_t> remaining_response_size_;
  std::unique_ptr<DeferredResponse> deferred_response_;
};

}  // namespace wakedb
