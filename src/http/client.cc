#include "http/client.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <deque>

#include "base/metrics.h"
#include "http/message_reader.h"
#include "runtime/backoff.h"
#include "runtime/sync.h"

namespace wakedb {
namespace {

constexpr size_t kMaxResponseHeadBytes = 64 * kKiB;
constexpr size_t kStreamBufferSize = 256 * kKiB;
// A body of up to this size fits the socket buffers, so writing it cannot delay an early response.
constexpr size_t kMaxInlineBodySize = 32 * kKiB;
// Each read of a body waits for the worker's other fibers, so a wake pack should need few.
constexpr size_t kMaxReadSize = kMiB;
constexpr Duration kMaxPoolPollInterval = 20ms;

// Also the idle timeout while more than three quarters of the connection budget are in use.
constexpr Duration kIdleCheckInterval = 500ms;

// One unit of ConnectionBudget::open_count, until its destruction.
using BudgetCharge = std::shared_ptr<void>;

struct ClientConnection {
  ClientConnection(BudgetCharge budget_charge, std::unique_ptr<Socket> connected_socket)
      : charge(std::move(budget_charge)),
        socket(std::move(connected_socket)),
        reader(*socket, HTTP_RESPONSE, kMaxResponseHeadBytes) {}

  BudgetCharge charge;
  std::unique_ptr<Socket> socket;
  MessageReader reader;
  TimePoint last_use_time;
};

// The idle connections of one worker.
struct IdleConnectionPool {
  // Runs until the pool is empty.
  void CloseExpiredConnections(Duration idle_timeout, const ConnectionBudget& budget) {
    while (!connections.empty()) {
      SleepFor(kIdleCheckInterval);
      const bool is_near_limit = budget.open_count > budget.max_count / 4 * 3;
      const TimePoint min_use_time =
          GetTime() - (is_near_limit ? kIdleCheckInterval : idle_timeout);
      while (!connections.empty() && connections.front()->last_use_time <= min_use_time) {
        connections.pop_front();
      }
    }
    has_expiry_fiber = false;
  }

  // Least recently used first.
  std::deque<std::unique_ptr<ClientConnection>> connections;
  bool has_expiry_fiber = false;
};

bool IsReadMethod(std::string_view method) { return method == "GET" || method == "HEAD"; }

// One attempt to send a request on one connection.
class ClientExchange {
 public:
  ClientExchange(ClientConnection& connection, const HttpRequest& request, TimePoint deadline)
      : socket_(*connection.socket),
        reader_(connection.reader),
        request_(request),
        deadline_(deadline) {}

  Result<HttpResponse> RunExchange(std::string_view head, size_t max_response_bytes) {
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
    // MinIO closes the connection after a 412 without sending "Connection: close". After a 307,
    // the host name must be resolved again.
    is_reusable_ = response && response->status != 412 && response->status != 307 &&
                   is_request_sent_ && reader_.GetHead().keep_alive &&
                   reader_.GetBufferedBytes().empty();
    if (!is_reusable_) socket_.Close();
    uploader.JoinAll();
    if (!response) RETURN_IF_ERROR(source_status_);
    return response;
  }

  bool HasResponseHead() const { return has_response_head_; }
  bool IsConnectionReusable() const { return is_reusable_; }

 private:
  Status WriteRequest(std::string_view head) {
    if (!request_.body_source) {
      const std::string_view buffers[] = {head, request_.body};
      return socket_.WriteBuffers(buffers, deadline_);
    }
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
      RETURN_IF_ERROR(reader_.ReadHead(deadline_, std::nullopt));
    } while (head.status < 200);
    has_response_head_ = true;
    HttpResponse response{head.status, HttpHeaders(head.headers.begin(), head.headers.end())};
    if (request_.method == "HEAD" || !CanStatusHaveBody(head.status)) return response;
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
    std::span<char> rest = body;
    for (size_t read_count = 0; !rest.empty(); ++read_count) {
      // The buffered bytes, and then those that arrived with them, are taken without suspending.
      const bool may_suspend = read_count >= 2;
      const Result<size_t> read_size =
          reader_.ReadBodyChunk(rest.first(std::min(rest.size(), kMaxReadSize)),
                                may_suspend ? deadline_ : TimePoint::min());
      if (may_suspend || !read_size.HasError(ErrorCode::kTimeout)) RETURN_IF_ERROR(read_size);
      rest = rest.subspan(read_size.value_or(0));
    }
    return {};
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
  const TimePoint deadline_;
  Status source_status_;
  bool is_request_sent_ = false;
  bool has_response_head_ = false;
  bool is_reusable_ = false;
};

class PooledClient final : public HttpClient {
 public:
  PooledClient(HttpUrl origin, HttpClientOptions options)
      : origin_(std::move(origin)),
        options_(std::move(options)),
        host_header_(FormatHostHeader(origin_)),
        pools_(GetRuntime().GetWorkerCount()) {
    for (auto& pool : pools_) pool = std::make_shared<IdleConnectionPool>();
  }

  // Only its own worker may destroy a socket while the runtime runs.
  ~PooledClient() override {
    for (size_t index = 0; index < pools_.size(); ++index) {
      const auto close_connections = [pool = pools_[index]] { pool->connections.clear(); };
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

    std::unique_ptr<ClientConnection> connection = TakeIdleConnection();
    BudgetCharge charge;
    for (Backoff backoff(kMaxPoolPollInterval); !connection; connection = TakeIdleConnection()) {
      if (request.stop_token.stop_requested())
        return make_error(ErrorCode::kUnavailable, "cancelled");
      charge = TryChargeConnect();
      if (charge) break;
      if (!backoff.WaitBeforeRetry(deadline)) {
        return make_error(ErrorCode::kUnavailable,
                          "the limit on connections or their rate is reached");
      }
    }
    // The server can close a pooled connection while the request is in flight.
    bool can_retry = connection && IsReadMethod(request.method) && !request.body_source;
    ErrorCode error_code = ErrorCode::kUnavailable;
    while (true) {
      if (!connection) {
        auto socket = ConnectToOrigin(deadline);
        if (!socket) {
          AdjustConnectCharge(-1);  // It occupies no port, and an outage must not delay recovery.
          return make_error(error_code, socket.error().message);
        }
        connection =
            std::make_unique<ClientConnection>(std::exchange(charge, nullptr), std::move(*socket));
      }
      if (request.stop_token.stop_requested()) {
        AddIdleConnection(std::move(connection));
        return make_error(error_code, "cancelled");
      }
      error_code = ErrorCode::kOutcomeUnknown;
      ClientExchange exchange(*connection, request, deadline);
      Result<HttpResponse> response = exchange.RunExchange(head, options_.max_response_bytes);
      if (response) {
        if (exchange.IsConnectionReusable()) AddIdleConnection(std::move(connection));
        return response;
      }
      charge = std::exchange(connection, nullptr)->charge;
      if (request.stop_token.stop_requested()) continue;  // A reset connection occupies no port.
      if (!std::exchange(can_retry, false) || exchange.HasResponseHead() || GetTime() >= deadline) {
        return make_error(error_code, response.error().message);
      }
      AdjustConnectCharge(1);
    }
  }

 private:
  Result<std::string> FormatRequestHead(const HttpRequest& request) const {
    if (!request.target.starts_with('/') ||
        !std::ranges::all_of(request.target, absl::ascii_isgraph)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "HTTP request target '{}' must start with '/' and be percent-encoded",
                       EncodePercent(request.target, "/?&=% "));
    }
    std::string head = fmt::format("{} {} HTTP/1.1\r\n", request.method, request.target);
    if (!FindHeader(request.headers, "Host")) AppendHeader(head, "Host", host_header_);
    for (const auto& [name, value] : request.headers) AppendHeader(head, name, value);
    const std::optional<uint64_t> body_size =
        request.body_source ? request.body_source_size : request.body.size();
    if (!body_size) {
      AppendHeader(head, "Transfer-Encoding", "chunked");
    } else if (*body_size > 0 || !IsReadMethod(request.method)) {
      AppendHeader(head, "Content-Length", std::to_string(*body_size));
    }
    head.append("\r\n");
    return head;
  }

  // Returns null if no connection may be opened now.
  BudgetCharge TryChargeConnect() {
    const std::lock_guard lock(mutex_);
    const TimePoint now = GetTime();
    const TimePoint refill_time =
        std::max(connect_refill_time_, now) + options_.min_connect_interval;
    if (refill_time - now >
        options_.min_connect_interval * static_cast<int64_t>(options_.max_connect_burst))
      return nullptr;
    const auto& budget = options_.connection_budget;
    BudgetCharge charge(budget.get(), [budget](void*) { --budget->open_count; });
    if (++budget->open_count > budget->max_count) return nullptr;
    connect_refill_time_ = refill_time;
    return charge;
  }

  void AdjustConnectCharge(int connect_count) {
    const std::lock_guard lock(mutex_);
    connect_refill_time_ += connect_count * options_.min_connect_interval;
  }

  Result<std::unique_ptr<Socket>> ConnectToOrigin(TimePoint deadline) const {
    static auto& connect_count = RegisterCounter("wakedb_http_client_connects_total",
                                                 "Attempts to open a connection to the store.");
    connect_count.Increment();
    ASSIGN_OR_RETURN(auto socket, GetRuntime().GetNetwork().Connect(origin_.address, deadline));
    if (!origin_.uses_tls) return socket;
    return options_.tls->HandshakeAsClient(std::move(socket), origin_.address.host, deadline);
  }

  std::unique_ptr<ClientConnection> TakeIdleConnection() {
    auto& pool = pools_[GetRuntime().GetWorkerIndex()]->connections;
    const TimePoint now = GetTime();
    while (!pool.empty()) {
      std::unique_ptr<ClientConnection> connection = std::move(pool.back());
      pool.pop_back();
      // An open idle connection has nothing to read: no data, end of stream or reset.
      char byte = 0;
      if (connection->socket->ReadSome({&byte, 1}, now).HasError(ErrorCode::kTimeout)) {
        return connection;
      }
    }
    return nullptr;
  }

  void AddIdleConnection(std::unique_ptr<ClientConnection> connection) {
    const auto& pool = pools_[GetRuntime().GetWorkerIndex()];
    connection->last_use_time = GetTime();
    pool->connections.push_back(std::move(connection));
    if (pool->connections.size() > options_.max_idle_connections_per_worker)
      pool->connections.pop_front();
    if (std::exchange(pool->has_expiry_fiber, true)) return;
    SpawnFiber([pool, timeout = options_.idle_timeout, budget = options_.connection_budget] {
      pool->CloseExpiredConnections(timeout, *budget);
    });
  }

  const HttpUrl origin_;
  const HttpClientOptions options_;
  const std::string host_header_;
  // Indexed by worker.
  std::vector<std::shared_ptr<IdleConnectionPool>> pools_;

  std::mutex mutex_;
  // When the token bucket of new connections is full again.
  TimePoint connect_refill_time_;
};

}  // namespace

Result<std::unique_ptr<HttpClient>> CreateHttpClient(const HttpUrl& origin,
                                                     HttpClientOptions options) {
  if (origin.uses_tls && !options.tls) {
    ASSIGN_OR_RETURN(options.tls, CreateTlsContext({}));
  }
  return std::make_unique<PooledClient>(origin, std::move(options));
}

}  // namespace wakedb
