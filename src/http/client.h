#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <stop_token>

#include "base/bytes.h"
#include "http/message.h"
#include "http/request_progress.h"
#include "http/url.h"
#include "runtime/tls.h"

namespace wakedb {

struct HttpRequest {
  std::string_view method = "GET";
  // Encoded path and query.
  std::string target;
  // The client adds Content-Length, and Host unless it is present.
  HttpHeaders headers;
  std::string_view body;
  // If set, replaces `body`. It is sent chunked unless `body_source_size` is given.
  ByteSource body_source;
  std::optional<uint64_t> body_source_size;
  // If set, receives the body of a 2xx response instead of HttpResponse::body.
  ByteSink response_sink;
  // A stop request, which must come from the sender's worker, fails the call. If the request has
  // been sent, it also resets the connection.
  std::stop_token stop_token;
  // It waits for a connection behind other requests, and new ones are opened for it less often.
  bool is_bulk = false;
  // The wait for a connection extends the deadline. Otherwise each request of a long queue is sent
  // just before its deadline, and its timeout closes another connection.
  bool extends_deadline_by_wait = false;
  // If set, it is updated during the call.
  RequestProgress* progress = nullptr;

  bool IsRead() const { return method == "GET" || method == "HEAD"; }
};

struct HttpResponse {
  int status = 0;
  HttpHeaders headers;
  std::string body;
};

// Bounds the descriptors of the clients that share it.
struct ConnectionBudget {
  size_t max_count = SIZE_MAX;
  // Includes idle connections and those that are being opened.
  std::atomic<size_t> open_count = 0;
};

struct HttpClientOptions {
  // For an https origin. Null trusts the system's authorities.
  std::shared_ptr<TlsContext> tls;
  size_t max_idle_connections_per_worker = 512;
  // Below the idle timeout of the server, so that a request rarely races with a close.
  Duration idle_timeout = 15s;
  // For one connect with its handshake. It is independent of the deadlines of requests.
  Duration connect_timeout = 10s;
  // After a request has timed out, its connection waits this long for the response, and is then
  // reused if the body is small. Otherwise a stall of the origin costs it a handshake per request.
  Duration drain_timeout{};
  // Keeps as many connections open as requests have recently needed at once, and shares the idle
  // ones between the workers.
  bool keeps_spare_connections = false;
  // At most one connection for which no request waits is opened per 32 responses.
  bool limits_spare_connects = false;
  // While connects are slow, it limits their rate, and how many are pending.
  bool limits_slow_connects = false;
  // After a burst of `max_connect_burst`, each worker opens one connection per
  // `min_connect_interval`; 0 means no limit. The rate and the burst shrink in proportion if
  // handshakes would otherwise take over half of its time.
  size_t max_connect_burst = 4096;
  Duration min_connect_interval{};
  std::shared_ptr<ConnectionBudget> connection_budget = std::make_shared<ConnectionBudget>();
  size_t max_response_bytes = 512 * kMiB;
};

// HTTP/1.1 client for one origin, with a connection pool per worker. Callable from any worker.
class HttpClient {
 public:
  virtual ~HttpClient() = default;

  // Any complete response is a success. Fails with kUnavailable if no byte of the request was
  // sent, and otherwise with kOutcomeUnknown. Only a GET or HEAD is ever sent a second time.
  // A response that arrives before the whole body is sent ends the upload.
  virtual Result<HttpResponse> SendRequest(const HttpRequest& request, TimePoint deadline) = 0;
  // Whether a request of the caller's worker would be sent at once. If not, the pool grows,
  // provided that it keeps spare connections.
  virtual bool ProbeForIdleConnection() = 0;
};

Result<std::unique_ptr<HttpClient>> CreateHttpClient(const HttpUrl& origin,
                                                     HttpClientOptions options = {});

}  // namespace wakedb
