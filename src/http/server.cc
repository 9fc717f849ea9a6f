#include "http/server.h"

#include <algorithm>
#include <atomic>

#include "base/metrics.h"
#include "base/prefetch.h"
#include "http/cors.h"
#include "http/server_exchange.h"
#include "runtime/sync.h"

namespace wakedb {
namespace {

constexpr Duration kLingerIdleTimeout = 2s;
// Replaces the idle timeout while the server is near its connection limit.
constexpr Duration kShortIdleTimeout = 5s;
constexpr size_t kExemptionPrefixBytes = 4 * kKiB;
// A proxy can keep its connection open after its client has left, so an older request is cancelled.
constexpr Duration kMaxUnreadRequestAge = 10s;
// How long a resumed process may take to read the requests that arrived during its pause.
constexpr Duration kPauseBacklogDuration = 2s;
constexpr Duration kDisconnectWaitTimeout = 300ms;

// Closing a socket with unread input sends a reset, which can destroy the response before the
// client reads it. Discarding input until the client closes avoids that.
void LingerBeforeClose(ServerConnection& connection) {
  const TimePoint deadline = GetTime() + connection.io_timeout;
  std::vector<char> buffer(16 * kKiB);
  for (TimePoint now = GetTime(); now < deadline; now = GetTime()) {
    if (connection.socket->ReadSome(buffer, now + kLingerIdleTimeout).value_or(0) == 0) return;
  }
}

// `request_headers` is empty if the request's head is incomplete.
void RejectRequest(ServerConnection& connection, int status, ErrorCode code,
                   std::string_view message, std::span<const HttpHeaderView> request_headers = {},
                   uint64_t request_id = 0) {
  RegisterCounter("wakedb_http_rejected_requests_total", "Requests rejected before any handler.",
                  {{"status", std::to_string(status)}})
      .Increment();
  const std::string body = FormatErrorBody(code, message);
  std::string response;
  FormatResponseHead(response, status,
                     {{{"Content-Type", "application/json"},
                       {"Content-Length", std::to_string(body.size())},
                       {"Connection", "close"}}});
  AppendRequestId(response, request_id);
  AppendCorsHeaders(response, connection.cors_allowed_origins, request_headers);
  if (status == 503) AppendHeader(response, "Retry-After", "1");
  response.append("\r\n").append(body);
  if (connection.socket->WriteBytes(response, GetTime() + connection.io_timeout)) {
    LingerBeforeClose(connection);
  }
}

void RejectInvalidHead(ServerConnection& connection, const Error& error) {
  if (error.code == ErrorCode::kInvalidArgument) {
    RejectRequest(connection, 400, error.code, error.message);
  } else if (error.code == ErrorCode::kLimitExceeded) {
    const bool is_in_target = connection.reader.GetHead().headers.empty();
    RejectRequest(connection, is_in_target ? 414 : 431, error.code, error.message);
  } else if (error.code == ErrorCode::kTimeout && !connection.reader.GetBufferedBytes().empty()) {
    RejectRequest(
        connection, 408, error.code,
        fmt::format("HTTP head is incomplete after {} s", ToSeconds(connection.io_timeout)));
  }
}

// Shared with the connections' fibers, which can outlive the server.
struct ServerState : std::enable_shared_from_this<ServerState> {
  ServerState(HttpServerOptions options, HttpHandler handler)
      : options(std::move(options)), handler(std::move(handler)) {}

  // One cache line per worker, so that counting requests does not contend.
  struct alignas(64) WorkerState {
    std::atomic<size_t> running_handler_count = 0;
  };

  const HttpServerOptions options;
  const HttpHandler handler;
  std::vector<WorkerState> workers{GetRuntime().GetWorkerCount()};
  std::atomic<size_t> connection_count = 0;
  prometheus::Gauge& connection_gauge =
      RegisterGauge("wakedb_http_connections", "Open inbound HTTP connections.");
  std::atomic<bool> is_draining = false;
  std::atomic<bool> is_stopped = false;
};

// Counts one open connection, and keeps the server's state alive for it.
class ConnectionRegistration {
 public:
  explicit ConnectionRegistration(ServerState& state)
      : state_(state.shared_from_this()), initial_count_(++state.connection_count) {
    state_->connection_gauge.Increment();
  }
  ConnectionRegistration(ConnectionRegistration&&) = default;

  ~ConnectionRegistration() {
    if (!state_) return;
    --state_->connection_count;
    state_->connection_gauge.Decrement();
  }

  ServerState& GetState() const { return *state_; }
  // The number of open connections when this one was added.
  size_t GetInitialCount() const { return initial_count_; }

 private:
  std::shared_ptr<ServerState> state_;
  size_t initial_count_;
};

Status ReadRequestHead(const ServerState& state, ServerConnection& connection) {
  TimePoint now = GetTime();
  for (const TimePoint deadline = now + state.options.idle_timeout;;) {
    Status status = connection.reader.ReadHead(std::min(deadline, now + kShortIdleTimeout),
                                               connection.io_timeout);
    if (!status.HasError(ErrorCode::kTimeout) || !connection.reader.GetBufferedBytes().empty())
      return status;
    now = GetTime();
    if (now >= deadline || 10 * state.connection_count > 9 * state.options.max_connection_count)
      return status;
  }
}

// Cancels a request that has waited in the socket of a paused process for so long that its client
// may have sent later writes elsewhere. The wait for earlier responses does not count, so a busy
// connection needs no system call.
void CancelAbandonedRequest(const HttpServerOptions& options, ServerConnection& connection,
                            TimePoint read_time) {
  const TimePoint idle_start_time = connection.last_write_time;
  Socket& socket = *connection.socket;
  const Duration age =
      idle_start_time > read_time - options.cancellation_delay
          ? Duration::zero()
          : read_time - std::max(idle_start_time, read_time - socket.ReadInputAge());
  // `age` is that of the newest bytes, which can be the end of the body or a TLS close_notify.
  const TimePoint pause_end_time = GetRuntime().DetectLastPauseEnd();
  connection.is_request_old =
      age >= options.cancellation_delay ||
      pause_end_time > std::max(idle_start_time, read_time - kPauseBacklogDuration);
  if (age >= kMaxUnreadRequestAge || (connection.is_request_old && socket.PollDisconnect()))
    connection.stop_source.request_stop();
}

// Returns when the request needs its next interim response. Some clients other than fetch() take
// it for the final one. A browser, which sends Sec-Fetch-Site, needs none, and nginx resets its
// HTTP/2 stream after one.
TimePoint GetProgressTime(const HttpServerOptions& options, const MessageHead& head) {
  const bool needs_progress = options.progress_interval > Duration::zero() && !head.is_http_1_0 &&
                              IsFromFetch(head.headers) &&
                              !FindHeader(head.headers, "Sec-Fetch-Site");
  return needs_progress ? GetTime() + options.progress_interval : kNoDeadline;
}

// With a fiber for each handler, a busy worker receives a batch of requests, handles them all on
// one recently used stack, and then sends all responses. Each stage stays in the CPU's caches
// (journal/warm-path.md).
void RunHandler(const ServerState& state, ServerConnection& connection, ServerExchange& exchange) {
  Future<bool> finished;
  const auto handle_request = [&] {
    state.handler(exchange);
    finished.SetValue(true);
  };
  // Small enough for a Task to need no allocation.
  const auto task = [&connection, &exchange, &handle_request] {
    PrefetchMemory(&handle_request, sizeof(handle_request));
    PrefetchMemory(&exchange, sizeof(ServerExchange));
    connection.PrefetchRequest();
    handle_request();
  };
  const HttpRequestHead& head = exchange.GetRequest();
  const std::string_view body =
      connection.reader.GetBufferedBytes().substr(0, head.content_length.value_or(0));
  const std::optional<AdmissionRequest> admission =
      head.content_length == body.size() ? state.options.request_admission(head, body)
                                         : std::nullopt;
  admission ? GetRuntime().SpawnFiberAfterAdmission(*admission, task) : SpawnFiber(task);
  if (finished.WaitForValue(head.arrival_time + state.options.cancellation_delay)) return;
  const std::stop_token disconnect_token =
      connection.socket ? connection.socket->GetDisconnectToken() : std::stop_token();
  while (!disconnect_token.stop_requested()) {
    const TimePoint progress_time = GetProgressTime(state.options, connection.reader.GetHead());
    if (finished.WaitForValue(progress_time, disconnect_token)) return;
    if (!disconnect_token.stop_requested()) exchange.SendInterimResponse();
  }
  connection.stop_source.request_stop();
  finished.WaitForValue();
}

// Returns whether the connection can serve another request.
bool RunExchange(ServerState& state, ServerConnection& connection, ServerExchange& exchange) {
  auto& running_handler_count = state.workers[GetRuntime().GetWorkerIndex()].running_handler_count;
  // First, so that a drain either waits for this request or has already set `is_stopped`.
  ++running_handler_count;
  const HttpRequestHead& head = exchange.GetRequest();
  if (IsAllowedPreflight(connection.cors_allowed_origins, head.method, head.headers)) {
    exchange.SendResponse(204, kPreflightHeaders, "");
  } else if (state.is_stopped) {
    --running_handler_count;
    RejectRequest(connection, 503, ErrorCode::kUnavailable, "the server has stopped", head.headers,
                  head.id);
    return false;
  } else {
    RunHandler(state, connection, exchange);
  }
  if (connection.stop_source.stop_requested()) connection.stop_source = {};
  exchange.SendBufferedResponse();
  --running_handler_count;
  const ServerExchange::NextAction next_action = exchange.FinishExchange();
  if (next_action == ServerExchange::NextAction::kLinger) LingerBeforeClose(connection);
  return next_action == ServerExchange::NextAction::kReadRequest;
}

bool IsExemptFromConnectionLimit(const HttpServerOptions& options, ServerExchange& exchange) {
  const HttpRequestHead& head = exchange.GetRequest();
  if (std::ranges::count(options.monitoring_paths, head.path) > 0) return true;
  // A browser hides the status of a refused preflight request from its script.
  if (IsAllowedPreflight(options.cors_allowed_origins, head.method, head.headers)) return true;
  return head.method != "GET" && exchange.BeginBodyRead().has_value() &&
         options.is_exempt_body(exchange.PeekBody(kExemptionPrefixBytes));
}

void ServeExcessConnection(ServerState& state, ServerConnection& connection) {
  const bool has_head =
      connection.reader.ReadHead(GetTime() + kLingerIdleTimeout, kLingerIdleTimeout).has_value();
  if (has_head && !state.is_stopped) {
    const std::atomic<bool> closes_connection = true;
    ServerExchange exchange(connection, closes_connection);
    CancelAbandonedRequest(state.options, connection, exchange.GetRequest().arrival_time);
    if (IsExemptFromConnectionLimit(state.options, exchange)) {
      RunExchange(state, connection, exchange);
      return;
    }
  }
  RejectRequest(connection, 503, ErrorCode::kOverloaded,
                fmt::format("the server is at its limit of {} connections",
                            state.options.max_connection_count),
                has_head ? connection.reader.GetHead().headers : std::span<const HttpHeaderView>());
}

// A client that reuses its most recently released connection prefers those of the slowest worker,
// until that worker is saturated (journal/worker-balance.md). If the result is a worker's index,
// the connection's socket is detached.
std::optional<size_t> BeginMigration(ServerConnection& connection) {
  static auto& migration_count = RegisterCounter(
      "wakedb_http_migrations_total", "Connections moved from a busy thread to an idle one.");
  if (!connection.reader.GetBufferedBytes().empty()) return std::nullopt;
  const std::optional<size_t> worker_index = GetRuntime().SelectMigrationTarget();
  if (!worker_index || !connection.socket->DetachFromWorker()) return std::nullopt;
  migration_count.Increment();
  return worker_index;
}

void ServeRequests(ConnectionRegistration registration, std::unique_ptr<Socket> socket,
                   size_t request_count, ResourceCharge charge) {
  ServerState& state = registration.GetState();
  ServerConnection connection(std::move(socket), state.options);
  connection.request_count = request_count;
  connection.charge = std::move(charge);
  connection.is_near_limit =
      4 * (registration.GetInitialCount() - 1) >= 3 * state.options.max_connection_count;
  while (true) {
    const Status status = ReadRequestHead(state, connection);
    if (!status) return RejectInvalidHead(connection, status.error());
    ServerExchange exchange(connection, state.is_draining);
    CancelAbandonedRequest(state.options, connection, exchange.GetRequest().arrival_time);
    if (!RunExchange(state, connection, exchange)) return;
    if (const std::optional<size_t> worker_index = BeginMigration(connection)) {
      return GetRuntime().SpawnFiber(
          *worker_index,
          [registration = std::move(registration), socket = std::move(connection.socket),
           count = connection.request_count, charge = std::move(connection.charge)]() mutable {
            socket->AttachToWorker();
            ServeRequests(std::move(registration), std::move(socket), count, std::move(charge));
          });
    }
  }
}

void ServeConnection(ServerState& state, std::unique_ptr<Socket> socket) {
  ConnectionRegistration registration(state);
  const size_t connection_count = registration.GetInitialCount();
  const HttpServerOptions& options = state.options;
  if (connection_count > options.max_connection_count + options.max_refused_connection_count)
    return;
  if (options.tls) {
    options.before_handshake();
    auto tls_socket =
        options.tls->HandshakeAsServer(std::move(socket), GetTime() + options.io_timeout);
    if (!tls_socket) return;
    socket = std::move(*tls_socket);
  }
  if (connection_count <= options.max_connection_count)
    return ServeRequests(std::move(registration), std::move(socket),
                         /*request_count=*/0, ResourceCharge(Resource::kClientConnections));
  ServerConnection connection(std::move(socket), options);
  ServeExcessConnection(state, connection);
}

class ListeningServer final : public HttpServer {
 public:
  ListeningServer(std::shared_ptr<ServerState> state, std::unique_ptr<Listener> listener)
      : state_(std::move(state)),
        address_(listener->GetAddress()),
        listener_(std::move(listener)) {}
  ~ListeningServer() override { state_->is_stopped = true; }

  Address GetAddress() const override { return address_; }

  void DrainConnections(TimePoint deadline) override {
    state_->is_draining = true;
    listener_.reset();
    WaitForHandlers(deadline);
    // Nothing would wait for a later request of an idle connection, which could still commit.
    state_->is_stopped = true;
    WaitForHandlers(deadline);
  }

 private:
  void WaitForHandlers(TimePoint deadline) const {
    const auto is_busy = [](const auto& worker) { return worker.running_handler_count > 0; };
    while (GetTime() < deadline && std::ranges::any_of(state_->workers, is_busy)) {
      SleepUntil(std::min(deadline, GetTime() + 5ms));
    }
  }

  const std::shared_ptr<ServerState> state_;
  const Address address_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

bool WaitForDisconnect(Socket& socket) {
  Future<std::monostate>().WaitForValue(GetTime() + kDisconnectWaitTimeout,
                                        socket.GetDisconnectToken());
  return socket.PollDisconnect();
}

Result<std::unique_ptr<HttpServer>> StartHttpServer(HttpServerOptions options,
                                                    HttpHandler handler) {
  auto state = std::make_shared<ServerState>(std::move(options), std::move(handler));
  const auto accept_connection = [state](std::unique_ptr<Socket> socket) {
    ServeConnection(*state, std::move(socket));
  };
  ASSIGN_OR_RETURN(auto listener,
                   GetRuntime().GetNetwork().Listen(state->options.address, accept_connection));
  return std::make_unique<ListeningServer>(std::move(state), std::move(listener));
}

}  // namespace wakedb
