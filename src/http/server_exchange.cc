#include "http/server_exchange.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <boost/beast/http/status.hpp>

#include "base/prefetch.h"
#include "http/cors.h"
#include "runtime/runtime.h"

namespace wakedb {
namespace {

static_assert(MessageReader::kPadding >= HttpExchange::kBodyPadding);

// Discarding an unread body of up to this size is cheaper than a new connection.
constexpr size_t kMaxDiscardedBodySize = 256 * kKiB;
constexpr size_t kMaxBufferedBodySize = 16 * kKiB;
// An idle connection keeps no larger response buffer.
constexpr size_t kMaxRetainedBufferSize = 4 * kKiB;
// Each write of up to this size has its own timeout, so that only a stalled download fails.
constexpr size_t kMaxWriteSize = 256 * kKiB;
constexpr size_t kMaxDeferredBodySize = 32 * kMiB;

std::unexpected<Error> MakeNotWritableError() {
  return MakeError(ErrorCode::kUnavailable, "the HTTP response is not open for writing");
}

Status WriteInParts(std::string_view bytes, const auto& write_part) {
  do {
    const std::string_view part = bytes.substr(0, FindPartSize(bytes, kMaxWriteSize));
    RETURN_IF_ERROR(write_part(part));
    bytes.remove_prefix(part.size());
  } while (!bytes.empty());
  return {};
}

// Returns `prefix` before the bytes of `socket`.
class PrefixedSocket final : public Socket {
 public:
  PrefixedSocket(std::string_view prefix, std::unique_ptr<Socket> socket)
      : prefix_(prefix), socket_(std::move(socket)) {}

  Result<size_t> ReadSome(std::span<char> buffer, TimePoint deadline) override {
    if (prefix_.empty()) return socket_->ReadSome(buffer, deadline);
    const size_t size = prefix_.copy(buffer.data(), buffer.size());
    prefix_.erase(0, size);
    return size;
  }

  Status WriteBuffers(std::span<const std::string_view> buffers, TimePoint deadline) override {
    return socket_->WriteBuffers(buffers, deadline);
  }

  void Close() override {
    prefix_.clear();
    socket_->Close();
  }

  std::stop_token GetDisconnectToken() override { return socket_->GetDisconnectToken(); }
  Duration ReadInputAge() override { return socket_->ReadInputAge(); }
  bool PollDisconnect() override { return socket_->PollDisconnect(); }

 private:
  std::string prefix_;
  std::unique_ptr<Socket> socket_;
};

// RFC 9110, section 6.6.1. The text is a function of the second alone, so simulated nodes can share
// the cache.
std::string_view GetDateHeaderLine() {
  thread_local constinit time_t cached_second = -1;
  thread_local constinit std::array<char, sizeof("Date: Thu, 01 Jan 1970 00:00:00 GMT\r\n") - 1>
      line{};
  const time_t second = GetWallTime().time_since_epoch() / 1s;
  if (std::exchange(cached_second, second) != second) {
    fmt::format_to_n(line.data(), line.size(), "Date: {:%a, %d %b %Y %T} GMT\r\n",
                     fmt::gmtime(second));
  }
  return {line.data(), line.size()};
}

}  // namespace

void AppendRequestId(std::string& head, uint64_t id) {
  if (id == 0) return;
  constexpr std::string_view kLine = "Wakedb-Request-Id: 0000000000000000\r\n";
  head.append(kLine);
  for (char* digit = &head.back() - 2; id != 0; id /= 16) *digit-- = "0123456789abcdef"[id % 16];
}

size_t FindPartSize(std::string_view bytes, size_t max_size) {
  if (bytes.size() <= max_size) return bytes.size();
  return bytes.substr(max_size - 1, 2).contains('\n') ? max_size - 2 : max_size;
}

std::string FormatErrorBody(ErrorCode code, std::string_view message) {
  return fmt::format(R"({{"code":"{}","message":"{}"}})", GetErrorCodeName(code), message);
}

void FormatResponseHead(std::string& head, int status, std::span<const HttpHeaderView> headers) {
  const auto reason = obsolete_reason(boost::beast::http::int_to_status(status));
  head.assign("HTTP/1.1 ").append(fmt::format_int(status).c_str()).append(" ");
  head.append(reason.data(), reason.size()).append("\r\n");
  if (!FindHeader(headers, "Date")) head.append(GetDateHeaderLine());
  for (const auto& [name, value] : headers) AppendHeader(head, name, value);
}

void ServerConnection::PrefetchRequest() const {
  constexpr size_t kMaxBytes = 4 * kKiB;
  PrefetchMemory(this, sizeof(*this));
  const MessageHead& head = reader.GetHead();
  PrefetchMemory(head.headers.data(), std::span(head.headers).size_bytes());
  PrefetchMemory(head.target.data(),
                 std::min<size_t>(reader.GetBufferedBytes().end() - head.target.data(), kMaxBytes));
  PrefetchMemory(response_head.data(), std::min(response_head.size(), kMaxBytes));
}

ServerExchange::ServerExchange(ServerConnection& connection, const std::atomic<bool>& is_draining)
    : connection_(connection),
      is_draining_(is_draining),
      keep_alive_(connection.reader.GetHead().keep_alive) {
  const MessageHead& head = connection.reader.GetHead();
  const size_t separator = head.target.find('?');
  request_ = {.method = head.method,
              .path = head.target.substr(0, separator),
              .query = separator == head.target.npos ? "" : head.target.substr(separator + 1),
              .headers = head.headers,
              .content_length = head.content_length,
              .arrival_time = GetTime()};
  if (connection.next_request_id != 0) request_.id = connection.next_request_id++;
  // Only a target in absolute form can have no path.
  if (request_.path.empty()) request_.path = "/";
}

TimePoint ServerExchange::GetIoDeadline() const { return GetTime() + connection_.io_timeout; }

TimePoint ServerExchange::BeginWrite() {
  connection_.last_write_time = GetTime();
  return connection_.last_write_time + connection_.io_timeout;
}

bool ServerExchange::IsClientAwaitingContinue() const {
  if (has_begun_body_read_ || request_.content_length == 0) return false;
  return !connection_.reader.GetHead().is_http_1_0 &&
         EqualsIgnoringCase(FindHeader(request_.headers, "Expect").value_or(""), "100-continue");
}

Status ServerExchange::BeginBodyRead() {
  const bool sends_continue =
      response_state_ == ResponseState::kNotStarted && IsClientAwaitingContinue();
  has_begun_body_read_ = true;
  if (!sends_continue) return {};
  return RecordRead(
      connection_.socket->WriteBytes("HTTP/1.1 100 Continue\r\n\r\n", GetIoDeadline()));
}

void ServerExchange::SendInterimResponse() {
  if (response_state_ != ResponseState::kNotStarted || !IsBodyComplete()) return;
  // nginx relays all later bytes as the body of this response, until the connection closes.
  keep_alive_ = false;
  is_writing_interim_response_ = true;
  std::ignore = RecordWrite(
      connection_.socket->WriteBytes("HTTP/1.1 102 Processing\r\n\r\n", GetIoDeadline()),
      ResponseState::kNotStarted);
  is_writing_interim_response_ = false;
}

bool ServerExchange::CanStartResponse() {
  // That write blocks only if the client has not read the responses to its earlier requests.
  while (is_writing_interim_response_) SleepFor(10ms);
  return response_state_ == ResponseState::kNotStarted;
}

template <typename T>
Result<T> ServerExchange::RecordRead(Result<T> result) {
  if (!result) keep_alive_ = false;
  return result;
}

Result<std::string_view> ServerExchange::ReadBody(size_t max_size) {
  if (body_) return *body_;
  MessageReader& reader = connection_.reader;
  const bool is_too_large = request_.content_length > max_size;
  if (!is_too_large) RETURN_IF_ERROR(BeginBodyRead());
  const bool is_in_place = !is_too_large && large_body_.empty() && reader.CanReadBodyInPlace();
  const bool is_buffered =
      is_in_place && reader.GetRemainingBodySize() <= reader.GetBufferedBytes().size();
  // The process can also be paused between two reads.
  TimePoint read_time = request_.arrival_time;
  const auto record_read_time = [&] {
    const TimePoint previous_time = std::exchange(read_time, GetTime());
    connection_.is_request_old |= read_time - previous_time >= connection_.cancellation_delay;
  };
  if (is_in_place) {
    ASSIGN_OR_RETURN(
        body_, RecordRead(reader.ReadBodyInPlace(is_buffered ? TimePoint() : GetIoDeadline())));
  } else {
    const auto prepare_read = [&]() -> Result<TimePoint> {
      RETURN_IF_ERROR(ReserveRequestMemory(body_reservation_, large_body_.size()));
      ReportProgress(large_body_);
      record_read_time();
      return GetIoDeadline();
    };
    RETURN_IF_ERROR(RecordRead(reader.ReadWholeBody(large_body_, max_size, prepare_read)));
    large_body_.reserve(large_body_.size() + kBodyPadding);
    body_ = large_body_;
  }
  if (!is_buffered) record_read_time();
  // The end of the connection can wait behind the body in the client's kernel.
  if (connection_.is_request_old && (is_buffered ? connection_.socket->PollDisconnect()
                                                 : WaitForDisconnect(*connection_.socket))) {
    connection_.stop_source.request_stop();
  }
  return *body_;
}

Result<size_t> ServerExchange::ReadBodyChunk(std::span<char> buffer) {
  RETURN_IF_ERROR(BeginBodyRead());
  // PeekBody() has read these bytes.
  if (const size_t size = large_body_.copy(buffer.data(), buffer.size()); size > 0) {
    large_body_.erase(0, size);
    return size;
  }
  return RecordRead(connection_.reader.ReadBodyChunk(buffer, GetIoDeadline()));
}

std::string_view ServerExchange::PeekBody(size_t size) {
  const TimePoint deadline = GetIoDeadline();
  while (large_body_.size() < size && !IsClientAwaitingContinue()) {
    std::array<char, 512> buffer{};
    const size_t count = RecordRead(connection_.reader.ReadBodyChunk(buffer, deadline)).value_or(0);
    if (count == 0) break;
    large_body_.append(buffer.data(), count);
  }
  return large_body_;
}

bool ServerExchange::IsBodyComplete() const {
  return connection_.reader.GetRemainingBodySize() == 0;
}

Status ServerExchange::ChargeConnection(std::string_view database_name) {
  if (!connection_.is_near_limit) connection_.charge.SetAmount(1, database_name);
  Status status = connection_.charge.GrowTo(1, database_name);
  if (!status) keep_alive_ = false;
  return status;
}

void ServerExchange::PrepareResponse(int status, std::span<const HttpHeaderView> headers,
                                     std::optional<uint64_t> content_length) {
  const bool is_http_1_0 = connection_.reader.GetHead().is_http_1_0;
  if (is_draining_ ||
      (connection_.should_close && connection_.should_close(++connection_.request_count, status)) ||
      (is_http_1_0 && !content_length) || IsClientAwaitingContinue() ||
      connection_.reader.GetRemainingBodySize().value_or(SIZE_MAX) > kMaxDiscardedBodySize) {
    keep_alive_ = false;
  }
  response_has_body_ = CanStatusHaveBody(status) && request_.method != "HEAD";
  is_response_chunked_ = response_has_body_ && !content_length && !is_http_1_0;
  if (response_has_body_) remaining_response_size_ = content_length;

  std::string& head = connection_.response_head;
  FormatResponseHead(head, status, headers);
  AppendRequestId(head, request_.id);
  AppendCorsHeaders(head, connection_.cors_allowed_origins, request_.headers);
  if (content_length && CanStatusHaveBody(status)) {
    head.append("Content-Length: ").append(fmt::format_int(*content_length).c_str()).append("\r\n");
  }
  if (is_response_chunked_) head.append("Transfer-Encoding: chunked\r\n");
  if (!keep_alive_) {
    // After "Connection: close", Node's fetch() takes a broken connection for the last chunk.
    const bool needs_last_chunk = is_response_chunked_ && IsFromFetch(request_.headers);
    head.append(needs_last_chunk ? "Keep-Alive: timeout=0\r\n" : "Connection: close\r\n");
  }
  if (keep_alive_ && is_http_1_0) head.append("Connection: keep-alive\r\n");
  head.append("\r\n");
}

Status ServerExchange::RecordWrite(Status status, ResponseState state_on_success) {
  response_state_ = status ? state_on_success : ResponseState::kAborted;
  return status;
}

void ServerExchange::SendResponse(int status, std::span<const HttpHeaderView> headers,
                                  std::string_view body) {
  // A handler may report the error of a response that has begun. The connection is then closed.
  if (!CanStartResponse()) return;
  PrepareResponse(status, headers, body.size());
  if (!response_has_body_) body = {};
  if (body.size() > kMaxBufferedBodySize) return WriteResponse(body);
  connection_.response_head += body;
  response_state_ = ResponseState::kBuffered;
}

void ServerExchange::SendBufferedResponse() {
  if (response_state_ == ResponseState::kBuffered) WriteResponse({});
  std::string& buffer = connection_.response_head;
  if (buffer.capacity() > kMaxRetainedBufferSize) std::string().swap(buffer);
}

void ServerExchange::WriteResponse(std::string_view body) {
  std::string_view head = connection_.response_head;
  const auto write_part = [&](std::string_view part) {
    if (!part.empty()) ReportProgress(body);
    const std::string_view buffers[] = {std::exchange(head, {}), part};
    return connection_.socket->WriteBuffers({buffers, part.empty() ? 1U : 2U}, BeginWrite());
  };
  std::ignore = RecordWrite(WriteInParts(body, write_part), ResponseState::kComplete);
}

Status ServerExchange::BeginResponse(int status, std::span<const HttpHeaderView> headers,
                                     std::optional<uint64_t> content_length) {
  if (!CanStartResponse()) return MakeNotWritableError();
  if (!content_length && connection_.reader.GetHead().is_http_1_0) {
    deferred_response_ = std::make_unique<DeferredResponse>();
    deferred_response_->status = status;
    deferred_response_->headers = HttpHeaders(headers.begin(), headers.end());
    response_state_ = ResponseState::kStreaming;
    return {};
  }
  PrepareResponse(status, headers, content_length);
  return RecordWrite(connection_.socket->WriteBytes(connection_.response_head, BeginWrite()),
                     ResponseState::kStreaming);
}

Status ServerExchange::CheckStreaming() const {
  if (response_state_ == ResponseState::kStreaming) return {};
  return MakeNotWritableError();
}

Status ServerExchange::AppendDeferredChunk(std::string_view bytes) {
  DeferredResponse& response = *deferred_response_;
  const size_t size = response.body.size() + bytes.size();
  // A string's capacity doubles.
  if (size <= kMaxDeferredBodySize && response.reservation.GrowTo(2 * size)) {
    response.body += bytes;
    return {};
  }
  // The request may have taken effect.
  constexpr ErrorCode kCode = ErrorCode::kOutcomeUnknown;
  constexpr std::string_view kMessage =
      "the response is too large for HTTP/1.0: the client or its proxy must use HTTP/1.1";
  response.status = 504;
  response.headers = {{"Content-Type", "application/json"}};
  response.body = FormatErrorBody(kCode, kMessage);
  SendDeferredResponse();
  return MakeError(kCode, "{}", kMessage);
}

void ServerExchange::SendDeferredResponse() {
  const std::unique_ptr<DeferredResponse> response = std::move(deferred_response_);
  const std::vector<HttpHeaderView> headers(response->headers.begin(), response->headers.end());
  response_state_ = ResponseState::kNotStarted;
  SendResponse(response->status, headers, response->body);
}

Status ServerExchange::WriteResponseChunk(std::string_view bytes) {
  RETURN_IF_ERROR(CheckStreaming());
  if (deferred_response_) return AppendDeferredChunk(bytes);
  if (bytes.empty() || !response_has_body_) return {};
  if (remaining_response_size_) {
    if (bytes.size() > *remaining_response_size_) {
      response_state_ = ResponseState::kAborted;
      return MakeError(ErrorCode::kInternal, "the HTTP response exceeds its content_length");
    }
    *remaining_response_size_ -= bytes.size();
  }
  Socket& socket = *connection_.socket;
  const auto write_part = [&](std::string_view part) {
    ReportProgress(bytes);
    return is_response_chunked_ ? WriteChunk(socket, part, BeginWrite())
                                : socket.WriteBytes(part, BeginWrite());
  };
  return RecordWrite(WriteInParts(bytes, write_part), ResponseState::kStreaming);
}

Status ServerExchange::FinishResponse() {
  RETURN_IF_ERROR(CheckStreaming());
  if (deferred_response_) {
    SendDeferredResponse();
    return {};
  }
  Status status;
  if (remaining_response_size_ > 0) {
    status =
        MakeError(ErrorCode::kInternal, "the HTTP response is {} bytes below its content_length",
                  *remaining_response_size_);
  } else if (is_response_chunked_) {
    status = WriteChunk(*connection_.socket, "", BeginWrite());
  }
  return RecordWrite(std::move(status), ResponseState::kComplete);
}

Result<std::unique_ptr<Socket>> ServerExchange::UpgradeConnection(
    std::span<const HttpHeaderView> headers) {
  if (!CanStartResponse()) return MakeNotWritableError();
  response_state_ = ResponseState::kAborted;
  FormatResponseHead(connection_.response_head, 101, headers);
  AppendRequestId(connection_.response_head, request_.id);
  connection_.response_head.append("\r\n");
  RETURN_IF_ERROR(connection_.socket->WriteBytes(connection_.response_head, GetIoDeadline()));
  return std::make_unique<PrefixedSocket>(connection_.reader.GetBufferedBytes(),
                                          std::move(connection_.socket));
}

ServerExchange::NextAction ServerExchange::FinishExchange() {
  if (response_state_ != ResponseState::kComplete) return NextAction::kClose;
  MessageReader& reader = connection_.reader;
  const bool is_body_consumed = reader.GetRemainingBodySize() == 0;
  if (!keep_alive_) {
    return is_body_consumed && reader.GetBufferedBytes().empty() ? NextAction::kClose
                                                                 : NextAction::kLinger;
  }
  if (is_body_consumed) return NextAction::kReadRequest;
  const TimePoint deadline = GetIoDeadline();
  large_body_.clear();
  return reader.ReadWholeBody(large_body_, kMaxDiscardedBodySize, [&] { return deadline; })
             ? NextAction::kReadRequest
             : NextAction::kClose;
}

}  // namespace wakedb
