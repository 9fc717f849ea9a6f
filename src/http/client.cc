#include "http/client.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "http/connection_pool.h"
#include "runtime/sync.h"

namespace wakedb {
namespace {

constexpr size_t kTypicalHeadSize = 768;
constexpr size_t kStreamBufferSize = 256 * kKiB;
// A body of up to this size fits the socket buffers, so writing it cannot delay an early response.
constexpr size_t kMaxInlineBodySize = 32 * kKiB;
// Each read of a body waits for the worker's other fibers, so a wake pack should need few.
constexpr size_t kMaxReadSize = kMiB;
// A larger abandoned body costs the origin and the link more than a handshake.
constexpr size_t kMaxDrainedBodySize = 64 * kKiB;
// A faster exchange does not pay the system call that measures RequestProgress::read_delay.
constexpr Duration kMinMeasuredDuration = 100ms;

// After a 307, the host name may resolve to another address. MinIO closes the connection after a
// 412 without sending "Connection: close".
bool EndsConnection(const HttpResponse& response) {
  return response.status == 307 ||
         (response.status == 412 &&
          FindHeader(response.headers, "Server").value_or("").starts_with("MinIO"));
}

// One attempt to send a request on one connection.
class ClientExchange {
 public:
  ClientExchange(ClientConnection& connection, const HttpRequest& request, TimePoint deadline)
      : socket_(*connection.socket),
        reader_(connection.reader),
        request_(request),
        deadline_(deadline) {}

  Result<HttpResponse> RunExchange(std::string_view head, size_t max_response_bytes,
                                   bool may_drain) {
    const std::stop_callback abort_on_stop(request_.stop_token, [&] { socket_.Abort(); });
    // A write error is not reported: the server may have responded and then closed, and otherwise
    // the read fails too.
    const auto upload = [&] { is_request_sent_ = WriteRequest(head).has_value(); };
    TaskGroup uploader;
    if (request_.body_source || request_.body.size() > kMaxInlineBodySize) {
      uploader.SpawnTask(upload);
    } else {
      upload();
    }
    Result<HttpResponse> response = ReadResponse(max_response_bytes);
    if (response && request_.progress != nullptr)
      request_.progress->read_delay =
          std::max(request_.progress->head_read_delay, MeasureReadDelay());
    is_reusable_ = is_request_sent_ && KeepsConnection(response);
    is_response_pending_ = may_drain && is_request_sent_ && !has_response_head_ &&
                           response.HasError(ErrorCode::kTimeout) &&
                           !request_.stop_token.stop_requested();
    if (!is_reusable_ && !is_response_pending_) socket_.Abort();
    uploader.JoinAll();
    if (!response) RETURN_IF_ERROR(source_status_);
    return response;
  }

  // Receives the response to an earlier exchange. Returns whether the connection is then reusable.
  bool DiscardResponse() { return KeepsConnection(ReadResponse(kMaxDrainedBodySize)); }

  // Whether the exchange has timed out, and left its connection open for DiscardResponse().
  bool IsResponsePending() const { return is_response_pending_; }
  bool HasResponseHead() const { return has_response_head_; }
  bool IsConnectionReusable() const { return is_reusable_; }

 private:
  bool KeepsConnection(const Result<HttpResponse>& response) const {
    return response && !EndsConnection(*response) && reader_.GetHead().keep_alive &&
           reader_.GetBufferedBytes().empty();
  }

  Duration MeasureReadDelay() {
    const Duration duration = GetTime() - start_time_;
    return duration < kMinMeasuredDuration ? Duration()
                                           : std::min(duration, socket_.ReadInputAge());
  }

  Status WriteBufferedRequest(std::string_view head) {
    const bool extends_deadline =
        request_.progress != nullptr && request_.progress->extends_deadline_by_upload;
    std::string_view body = request_.body;
    do {
      const TimePoint start_time = GetTime();
      const std::string_view part = extends_deadline ? body.substr(0, kStreamBufferSize) : body;
      const std::string_view buffers[] = {std::exchange(head, {}), part};
      RETURN_IF_ERROR(socket_.WriteBuffers(buffers, deadline_));
      body.remove_prefix(part.size());
      // The factor leaves time for the bytes that are still in the buffers of a slow link.
      if (extends_deadline) deadline_ += 2 * (GetTime() - start_time);
    } while (!body.empty());
    return {};
  }

  // The upload may postpone the deadline during the wait.
  Status ReadResponseHead() {
    while (true) {
      const TimePoint deadline = deadline_;
      Status status = reader_.ReadHead(deadline, std::nullopt);
      if (!status.HasError(ErrorCode::kTimeout) || deadline == deadline_) return status;
    }
  }

  Status WriteRequest(std::string_view head) {
    if (!request_.body_source) return WriteBufferedRequest(head);
    RETURN_IF_ERROR(socket_.WriteBytes(head, deadline_));
    const bool is_chunked = !request_.body_source_size;
    std::vector<char> buffer(kStreamBufferSize);
    for (uint64_t remaining = request_.body_source_size.value_or(UINT64_MAX); remaining > 0;) {
      Result<size_t> size =
          request_.body_source({buffer.data(), std::min(buffer.size(), remaining)});
      if (size && *size == 0) {
        if (is_chunked) return WriteChunk(socket_, "", deadline_);
        size = MakeError(ErrorCode::kInvalidArgument,
                         "request body ended {} bytes before its declared size", remaining);
      }
      if (!size) {
        source_status_ = std::unexpected(size.error());
        socket_.Close();
        return source_status_;
      }
      const std::string_view bytes(buffer.data(), *size);
      RETURN_IF_ERROR(is_chunked ? WriteChunk(socket_, bytes, deadline_)
                                 : socket_.WriteBytes(bytes, deadline_));
      remaining -= *size;
      YieldFiber();  // Lets the reader see an early response even if no write suspends.
    }
    return {};
  }

  Result<HttpResponse> ReadResponse(size_t max_response_bytes) {
    const MessageHead& head = reader_.GetHead();
    do {
      RETURN_IF_ERROR(ReadResponseHead());
    } while (head.status < 200);
    has_response_head_ = true;
    if (request_.progress != nullptr) request_.progress->head_read_delay = MeasureReadDelay();
    HttpResponse response{head.status, HttpHeaders(head.headers.begin(), head.headers.end())};
    if (request_.method == "HEAD" || !CanStatusHaveBody(head.status)) return response;
    if (head.status < 300 && !AcceptsBody()) {
      RETURN_IF_ERROR(DiscardBody());
      return response;
    }
    RETURN_IF_ERROR(request_.response_sink && head.status < 300
                        ? CopyBodyToSink()
                        : ReadBody(response.body, max_response_bytes));
    return response;
  }

  Status ReadBody(std::string& body, size_t max_size) {
    const std::optional<uint64_t> size = reader_.GetRemainingBodySize();
    if (!size || *size > max_size)
      return reader_.ReadWholeBody(body, max_size, [&] { return deadline_; });
    body.resize_and_overwrite(*size, [&](char*, size_t) { return *size; });
    const Duration stall_timeout =
        request_.progress != nullptr ? request_.progress->download_stall_timeout : Duration::zero();
    std::span<char> rest = body;
    for (size_t read_count = 0; !rest.empty(); ++read_count) {
      // The buffered bytes, and then those that arrived with them, are taken without suspending.
      const bool may_suspend = read_count >= 2;
      const Result<size_t> read_size =
          reader_.ReadBodyChunk(rest.first(std::min(rest.size(), kMaxReadSize)),
                                may_suspend ? deadline_ : TimePoint::min());
      if (may_suspend || !read_size.HasError(ErrorCode::kTimeout)) RETURN_IF_ERROR(read_size);
      rest = rest.subspan(read_size.value_or(0));
      if (request_.progress != nullptr) request_.progress->last_download_time = GetTime();
      if (stall_timeout > Duration::zero())
        deadline_ = std::max(deadline_, GetTime() + stall_timeout);
    }
    return {};
  }

  bool AcceptsBody() const {
    const std::optional<uint64_t> size = reader_.GetRemainingBodySize();
    return !size || request_.progress == nullptr || !request_.progress->accept_body ||
           request_.progress->accept_body(*size);
  }

  Status DiscardBody() {
    const auto buffer = std::make_unique_for_overwrite<char[]>(kStreamBufferSize);
    while (true) {
      ASSIGN_OR_RETURN(const size_t size,
                       reader_.ReadBodyChunk({buffer.get(), kStreamBufferSize}, deadline_));
      if (size == 0) return {};
    }
  }

  Status CopyBodyToSink() {
    std::vector<char> buffer(kStreamBufferSize);
    while (true) {
      ASSIGN_OR_RETURN(const size_t size, reader_.ReadBodyChunk(buffer, deadline_));
      if (size == 0) return {};
      RETURN_IF_ERROR(request_.response_sink({buffer.data(), size}));
    }
  }

  Socket& socket_;
  MessageReader& reader_;
  const HttpRequest& request_;
  const TimePoint start_time_ = GetTime();
  TimePoint deadline_;
  Status source_status_;
  bool is_request_sent_ = false;
  bool has_response_head_ = false;
  bool is_reusable_ = false;
  bool is_response_pending_ = false;
};

bool DiscardLateResponse(TimePoint deadline, ClientConnection& connection) {
  const HttpRequest request;
  return ClientExchange(connection, request, deadline).DiscardResponse();
}

class PooledClient final : public HttpClient {
 public:
  PooledClient(const HttpUrl& origin, const HttpClientOptions& options)
      : max_response_bytes_(options.max_response_bytes),
        drain_timeout_(options.drain_timeout),
        host_header_(FormatHostHeader(origin)),
        pools_(GetRuntime().GetWorkerCount()) {
    const auto reserve = std::make_shared<ConnectionReserve>(options);
    for (auto& pool : pools_) pool = std::make_shared<ConnectionPool>(origin, options, reserve);
  }

  // Only its own worker may destroy a socket while the runtime runs.
  ~PooledClient() override {
    for (size_t index = 0; index < pools_.size(); ++index) {
      const auto close_connections = [pool = pools_[index]] { pool->Close(); };
      if (current_runtime == nullptr || index == GetRuntime().GetWorkerIndex()) {
        close_connections();
      } else {
        GetRuntime().SpawnFiber(index, close_connections);
      }
    }
  }

  Result<HttpResponse> SendRequest(const HttpRequest& request, TimePoint deadline) override {
    ASSIGN_OR_RETURN(const std::string head, FormatRequestHead(request));
    const auto make_error = [&](ErrorCode code, std::string_view cause) {
      return MakeError(code, "{} {}{} failed: {}", request.method, host_header_, request.target,
                       cause);
    };
    if (GetTime() >= deadline) return make_error(ErrorCode::kUnavailable, "deadline exceeded");

    const std::shared_ptr<ConnectionPool>& pool = pools_[GetRuntime().GetWorkerIndex()];
    // The server can close a pooled connection while the request is in flight.
    bool can_retry = request.IsRead() && !request.body_source;
    for (ErrorCode error_code = ErrorCode::kUnavailable;;) {
      const TimePoint wait_start_time = GetTime();
      Result<ConnectionPool::Connection> connection = pool->AcquireConnection(
          request, request.progress != nullptr ? std::min(deadline, request.progress->send_deadline)
                                               : deadline);
      if (request.progress != nullptr)
        request.progress->is_unsent = !connection && error_code == ErrorCode::kUnavailable;
      if (!connection) return make_error(error_code, connection.error().message);
      if (request.stop_token.stop_requested()) {
        pool->ReleaseConnection(request, std::move(*connection));
        return make_error(error_code, "cancelled");
      }
      if (request.extends_deadline_by_wait && deadline != kNoDeadline)
        deadline += GetTime() - wait_start_time;
      error_code = ErrorCode::kOutcomeUnknown;
      ClientExchange exchange(**connection, request, deadline);
      Result<HttpResponse> response =
          exchange.RunExchange(head, max_response_bytes_, CanDrain(request));
      if (exchange.IsResponsePending()) {
        pool->DrainConnection(std::move(*connection),
                              std::bind_front(DiscardLateResponse, GetTime() + drain_timeout_));
      }
      if (!exchange.IsConnectionReusable()) connection->reset();
      pool->ReleaseConnection(request, std::move(*connection));
      if (response) return response;
      if (request.stop_token.stop_requested()) {
        pool->RefundConnect();  // Cancellation must not take the rate from waiting requests.
        return make_error(error_code, "cancelled");
      }
      if (!std::exchange(can_retry, false) || exchange.HasResponseHead() || GetTime() >= deadline) {
        return make_error(error_code, response.error().message);
      }
    }
  }

  bool ProbeForIdleConnection() override {
    return pools_[GetRuntime().GetWorkerIndex()]->ProbeForIdleConnection();
  }

 private:
  // The response to a HEAD has a length and no body.
  bool CanDrain(const HttpRequest& request) const {
    return drain_timeout_ > Duration::zero() && request.method != "HEAD";
  }

  Result<std::string> FormatRequestHead(const HttpRequest& request) const {
    if (!request.target.starts_with('/') ||
        !std::ranges::all_of(request.target, absl::ascii_isgraph)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "HTTP request target '{}' must start with '/' and be percent-encoded",
                       EncodePercent(request.target, "/?&=% "));
    }
    std::string head;
    head.reserve(kTypicalHeadSize);
    head.append(request.method).append(" ").append(request.target).append(" HTTP/1.1\r\n");
    if (!FindHeader(request.headers, "Host")) AppendHeader(head, "Host", host_header_);
    for (const auto& [name, value] : request.headers) AppendHeader(head, name, value);
    const std::optional<uint64_t> body_size =
        request.body_source ? request.body_source_size : request.body.size();
    if (!body_size) {
      AppendHeader(head, "Transfer-Encoding", "chunked");
    } else if (*body_size > 0 || !request.IsRead()) {
      AppendHeader(head, "Content-Length", std::to_string(*body_size));
    }
    head.append("\r\n");
    return head;
  }

  const size_t max_response_bytes_;
  const Duration drain_timeout_;
  const std::string host_header_;
  // Indexed by worker.
  std::vector<std::shared_ptr<ConnectionPool>> pools_;
};

}  // namespace

Result<std::unique_ptr<HttpClient>> CreateHttpClient(const HttpUrl& origin,
                                                     HttpClientOptions options) {
  if (origin.uses_tls && !options.tls) {
    ASSIGN_OR_RETURN(options.tls, CreateTlsContext({}));
  }
  return std::make_unique<PooledClient>(origin, options);
}

}  // namespace wakedb
